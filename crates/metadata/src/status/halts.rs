//! What `status` says about replicas that have halted, or whose states or histories differ.

use tagline_log::{Halt, NodeId, Placement, ReplicaStatus, ShardId};

/// The warnings about one shard, given the replicas that answered.
pub(super) fn warnings(
    shard: ShardId,
    place: &Placement,
    replicas: &[(NodeId, &ReplicaStatus)],
) -> Vec<String> {
    let mut warnings = Vec::new();
    for (node, replica) in replicas {
        if !replica.conflicts_with.is_empty() && replica.leader.is_none() {
            let peers = Vec::from_iter(replica.conflicts_with.iter().map(NodeId::to_string));
            warnings.push(format!(
                "node {node} takes no part in shard {shard}: its log is of another history than that \
                 of node {}, as after a restore from a backup. Decide which is right. Move the other \
                 folders aside, and start their nodes on empty ones",
                peers.join(" and ")
            ));
        }
        warnings.extend(replica.differs_from.iter().map(|peer| {
            format!(
                "nodes {node} and {peer} differ in their state of shard {shard}, and no majority \
                 shows which is right. Bring back the shard's other replicas, or if all are up, \
                 back up their folders and empty those that you trust least"
            )
        }));
        warnings.extend(replica.halt.map(|halt| {
            let outlook = match halt {
                Halt::Undecodable { index }
                    if replicas.iter().all(|(_, it)| it.applied < index) =>
                {
                    no_peer_can(shard, index, place, replicas)
                }
                Halt::Undecodable { .. } => "It is being mended from a peer".into(),
                Halt::Diverged { .. } => {
                    "It will be copied anew as soon as another replica leads".into()
                }
            };
            format!("node {node} has stopped serving shard {shard}: {halt}. {outlook}")
        }));
    }
    warnings
}

fn no_peer_can(
    shard: ShardId,
    index: u64,
    place: &Placement,
    replicas: &[(NodeId, &ReplicaStatus)],
) -> String {
    let command = format!("tagline shard skip {shard} {index}");
    let silent = place.holders().find(|&holder| replicas.iter().all(|&(node, _)| node != holder));
    let behind = replicas.iter().find(|(_, it)| it.halt != Some(Halt::Undecodable { index }));
    let restarted = replicas.iter().find(|(_, it)| it.may_have_applied_more);
    match (silent, behind, restarted) {
        (None, None, None) => format!(
            "No replica has got past it, so the shard has stopped. To go on without that entry, \
             whose appends were never acknowledged, run `{command}`"
        ),
        (None, None, Some((node, _))) => format!(
            "No replica has got past it, so the shard has stopped. Node {node} may have applied it \
             before a restart, so `{command}` is refused. If that node had another build or disk \
             then, go back to it. Otherwise `{command} --force` goes on without that entry, and can \
             lose whatever was acknowledged from there on"
        ),
        (None, Some((node, _)), _) => format!(
            "No replica has got past it, so the shard has stopped. If the disk of node {node} is \
             empty or old, put its latest disk back. Otherwise `{command} --force` goes on without \
             that entry, and can lose whatever that node acknowledged from there on"
        ),
        (Some(silent), ..) => format!(
            "No replica that answers has got past it, so the shard has stopped. Bring back node \
             {silent}, which may have. If you cannot, `{command} --force` goes on without that \
             entry, and can lose whatever a silent node acknowledged from there on"
        ),
    }
}
