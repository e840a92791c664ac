//! The warning about shards that one rack's loss would stop.

use std::collections::BTreeSet;

use tagline_log::{NodeId, ShardId};

use crate::Catalog;

/// How the warning begins.
pub(crate) const SUBJECT: &str = "one rack holds most";

/// `shards` come with their voters. A cluster that has only ever had one or two racks was meant to be so.
pub(super) fn warning<'a>(
    catalog: &Catalog,
    shards: impl Iterator<Item = (ShardId, &'a [NodeId])>,
) -> Option<String> {
    let racks = BTreeSet::from_iter(catalog.nodes.values().map(|node| &node.rack));
    let least_racks = if catalog.removed_nodes.is_empty() { 3 } else { 2 };
    let rack_of = |node: &NodeId| Some(&catalog.nodes.get(node)?.rack).filter(|it| !it.is_empty());
    let mut exposed = shards.filter(|(_, voters)| voters.len() >= 3).filter_map(|(id, voters)| {
        let held_by = |rack| voters.iter().filter(|it| rack_of(it) == Some(rack)).count();
        let rack = voters.iter().filter_map(rack_of).find(|&it| 2 * held_by(it) > voters.len())?;
        Some((id, rack))
    });
    let (shard, rack) = exposed.next().filter(|_| racks.len() >= least_racks)?;
    let others = match exposed.count() {
        0 => String::new(),
        count => format!(", and {count} more shards are placed like that"),
    };
    Some(format!(
        "{SUBJECT} of shard {shard}'s replicas{others}. Losing rack {rack} would stop the shard, and \
         can lose acknowledged records: add nodes on other racks"
    ))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tagline_log::Topology;

    use super::*;

    fn is_warned(racks: &str, removed: &[u32], voters: &[u32]) -> bool {
        let nodes = (1..=racks.len() as u32).map(|id| (NodeId(id), format!("host:{id}"))).collect();
        let topology = Topology { nodes, ..Topology::default() };
        let mut catalog = Catalog::founded("", &topology, Default::default());
        for (id, rack) in (1..).map(NodeId).zip(racks.chars()) {
            Arc::make_mut(catalog.nodes.get_mut(&id).unwrap()).rack = rack.into();
        }
        catalog.removed_nodes.extend(removed.iter().copied().map(NodeId));
        let voters = Vec::from_iter(voters.iter().copied().map(NodeId));
        warning(&catalog, [(ShardId(1), &voters[..])].into_iter()).is_some()
    }

    #[test]
    fn a_majority_on_one_rack_is_named_unless_the_cluster_never_had_three() {
        assert!(is_warned("abca", &[], &[1, 2, 4]));
        assert!(is_warned("aba", &[9], &[1, 2, 3]), "the third rack's node was removed");
        assert!(!is_warned("abca", &[], &[1, 2, 3]));
        assert!(!is_warned("abca", &[], &[1, 2, 3, 4]), "a replica is moving within its rack");
        assert!(!is_warned("aba", &[], &[1, 2, 3]));
        assert!(!is_warned("aaa", &[9], &[1, 2, 3]));
    }
}
