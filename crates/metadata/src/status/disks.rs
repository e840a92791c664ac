//! What `status` says about nodes that run on other disks than their shards know.

use tagline_log::{NodeStatus, Role};

/// The warning about one node, if some of its shards have stopped for lack of the right disks.
pub(super) fn warning(node: &NodeStatus) -> Option<String> {
    let mut stranded = node
        .replicas
        .iter()
        .filter(|it| it.role == Role::Stranded && it.has_lost && !it.is_enrolled);
    let stopped = match (stranded.next()?.shard, stranded.count()) {
        (shard, 0) => format!("shard {shard} has stopped"),
        (shard, others) => format!("shard {shard} has stopped, with {others} more"),
    };
    let NodeStatus { id, disk, .. } = node;
    Some(format!(
        "{stopped}: node {id} is not on the disk that it last used, and too few other replicas are on \
         theirs. Its folder (disk {disk}) was empty or damaged, or has been superseded. Restart it on \
         the folder that it last used, which may be on a disk that is not mounted, or beneath one that \
         is. If that is lost, `tagline recover` shows what it would cost to go on with what is left"
    ))
}
