//! What `status` says about shards that wait for lost nodes or for `tagline recover`.

use std::collections::BTreeSet;

use tagline_log::recovery::is_stopped;
use tagline_log::{NodeId, Placement, ReplicaStatus, Role, ShardId};

/// The warning about one shard, given its replicas that answered, and whether each node did.
pub(super) fn warning(
    shard: ShardId,
    place: &Placement,
    replicas: &[(NodeId, &ReplicaStatus)],
    answers: impl Fn(NodeId) -> bool,
) -> Option<String> {
    let statuses = Vec::from_iter(replicas.iter().map(|&(_, status)| status));
    if !is_stopped(replicas, &answers) {
        return only_copy(shard, place, replicas);
    }
    // The warning about that node's disk says it all.
    if statuses.iter().any(|it| it.role == Role::Stranded && it.has_lost && !it.is_enrolled) {
        return None;
    }
    let awaited = statuses.iter().flat_map(|it| it.waiting_for.iter().copied());
    let silent = names(place.holders().chain(awaited).filter(|&node| !answers(node)));
    let those = |is_it: fn(&ReplicaStatus) -> bool| {
        names(replicas.iter().filter(|(_, status)| is_it(status)).map(|&(node, _)| node))
    };
    let cause = match (those(|it| it.has_lost), those(|it| it.role == Role::Returning), silent) {
        _ if statuses.iter().any(|it| it.is_rolled_back) => {
            "it lacks records that it had committed, so its replicas have been rolled back. Put their \
             latest disks back"
                .into()
        }
        (Some(damaged), ..) => format!(
            "node {damaged}'s disk is damaged or has come back empty, and too few others are sound to \
             tell whether acknowledged records are lost. Start every node on the disk that it last used"
        ),
        (None, Some(restarted), Some(silent)) => format!(
            "node {restarted} has restarted, and cannot vote until node {silent} confirms that its disk \
             is not out of date. Bring node {silent} back"
        ),
        (None, None, Some(silent)) => {
            format!("too few of its replicas answer. Bring node {silent} back")
        }
        // It is new, and some of its nodes have yet to hear of it.
        (None, _, None) if replicas.len() < place.replicas.len() => return None,
        (None, _, None) => "its replicas lack entries that it had, or a recovery has not finished. \
                            Start every node on the disk that it last used".into(),
    };
    Some(format!(
        "shard {shard} has stopped: {cause}. If you cannot, `tagline recover` shows what it would cost \
         to go on with what is left"
    ))
}

/// A recovery can leave a single voter, and others get votes only when all that are wanted keep up.
fn only_copy(
    shard: ShardId,
    place: &Placement,
    replicas: &[(NodeId, &ReplicaStatus)],
) -> Option<String> {
    let (node, _) =
        replicas.iter().find(|(_, it)| it.role == Role::Leader && it.voters.len() == 1)?;
    let is_absent = |wanted: &NodeId| replicas.iter().all(|(node, _)| node != wanted);
    let absent = names(place.replicas.iter().copied().filter(is_absent))?;
    (place.replicas.len() > 1).then(|| {
        format!(
            "shard {shard} acknowledges records that only node {node} has. Start node {absent} on an \
             empty folder, or add nodes to take its place"
        )
    })
}

fn names(nodes: impl Iterator<Item = NodeId>) -> Option<String> {
    let names = Vec::from_iter(BTreeSet::from_iter(nodes).iter().map(NodeId::to_string));
    (!names.is_empty()).then(|| names.join(" and node "))
}
