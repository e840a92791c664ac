//! The few other nodes that a node asks, where asking all would cost the square of the cluster's size.
//!
//! They are at the same distances from every node, so each is asked as often as any other. Those
//! distances grow geometrically, so news reaches all in a few steps, and few share a rack.

use std::collections::BTreeSet;

use tagline_log::{NodeId, Topology};

/// The nodes of `topology` and `me`, in order, and where `me` is among them.
pub(crate) fn ring(topology: &Topology, me: NodeId) -> (Vec<NodeId>, usize) {
    let nodes = Vec::from_iter(BTreeSet::from_iter(topology.nodes.keys().copied().chain([me])));
    let own = nodes.partition_point(|&node| node < me);
    (nodes, own)
}

/// So many of `nodes`, or all, other than the one at `own`.
pub(crate) fn neighbours<T>(nodes: &[T], own: usize, count: usize) -> impl Iterator<Item = &T> {
    let (all, count) = (nodes.len(), count.min(nodes.len().saturating_sub(1)));
    (0..count).scan(0, move |distance, nth| {
        let geometric = (all as f64).powf(nth as f64 / count as f64) as usize;
        *distance = geometric.min(all - count + nth).max(*distance + 1);
        Some(&nodes[(own + *distance) % all])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_has_as_many_different_neighbours_as_there_can_be_and_is_not_its_own() {
        for (all, count) in (0..40).flat_map(|all| [4, 8, 16].map(|count| (all, count))) {
            let nodes = Vec::from_iter(0..all);
            let found = BTreeSet::from_iter(neighbours(&nodes, all / 2, count));
            assert_eq!(found.len(), count.min(all.saturating_sub(1)));
            assert!(!found.contains(&(all / 2)));
        }
    }

    #[test]
    fn news_reaches_a_thousand_nodes_in_ten_rounds() {
        let (nodes, mut informed) = (Vec::from_iter(0..1000), BTreeSet::from([0]));
        for _ in 0..10 {
            let hears =
                |&&node: &&usize| neighbours(&nodes, node, 8).any(|it| informed.contains(it));
            informed.extend(Vec::from_iter(nodes.iter().filter(hears)));
        }
        assert_eq!(informed.len(), 1000);
    }
}
