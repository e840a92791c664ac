//! Which nodes a caller asks to [relay](super::relay) a connection, and how often. No I/O.
//!
//! A caller cannot tell a cut link from a dead node, so it goes on trying relays. The more nodes it
//! misses, the longer it waits between tries for each. So however many nodes die, each caller makes a
//! few tries a second, and those are spread evenly over the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{NodeId, Topology};

/// How long a call may go unanswered before the next relay is tried as well.
pub const RELAY_STAGGER: Duration = Duration::from_millis(50);
/// One of so many relays works, even if two more links or nodes are down.
const RELAYS_AT_ONCE: usize = 3;
/// The pause between two tries for one node is this, times the number of nodes that are missed.
const PAUSE_PER_MISSED_NODE: Duration = Duration::from_millis(250);
/// After so many connections have been greeted and have then fallen silent, a greeting is no proof of a link.
const DOUBTFUL_STALLS: u32 = 2;

/// What one caller knows of the nodes that it could not reach.
#[derive(Debug, Default)]
pub struct RelayChoice {
    /// The nodes whose last call failed, each with when it was last tried through relays since.
    missed: BTreeMap<NodeId, Option<Duration>>,
    /// How many connections to each node have fallen silent, since its link was last shown to carry large packets.
    stalls: BTreeMap<NodeId, u32>,
}

impl RelayChoice {
    /// The nodes through which a call to `target` may go, in the order in which to try them.
    /// `own` is the caller's node, if it is one, and `draw` is a random number.
    pub fn choose(
        &mut self,
        now: Duration,
        topology: &Topology,
        own: Option<NodeId>,
        target: NodeId,
        draw: u32,
    ) -> Vec<NodeId> {
        self.missed.retain(|node, _| topology.nodes.contains_key(node));
        self.stalls.retain(|node, _| topology.nodes.contains_key(node));
        let pause = PAUSE_PER_MISSED_NODE * self.missed.len() as u32;
        match self.missed.get_mut(&target) {
            Some(Some(tried_at)) if now < *tried_at + pause => return Vec::new(),
            Some(tried_at) => *tried_at = Some(now),
            None => {}
        }
        let count = topology.nodes.len();
        let nodes = topology.nodes.keys().copied().cycle().skip(draw as usize % count.max(1));
        let others = nodes.take(count).filter(|&node| node != target && Some(node) != own);
        let likely = others.clone().filter(|&node| !self.is_missed(node));
        likely.chain(others.filter(|&node| self.is_missed(node))).take(RELAYS_AT_ONCE).collect()
    }

    /// Whether the last call to `node` failed.
    pub fn is_missed(&self, node: NodeId) -> bool {
        self.missed.contains_key(&node)
    }

    /// Notes that a connection to `node` was answered, and then fell silent.
    pub fn note_stall(&mut self, node: NodeId) {
        *self.stalls.entry(node).or_default() += 1;
    }

    /// Whether the link to `node` may carry only small packets.
    pub fn is_doubted(&self, node: NodeId) -> bool {
        self.stalls.get(&node).is_some_and(|&it| it >= DOUBTFUL_STALLS)
    }

    /// Notes that it has just carried large ones.
    pub fn note_sound(&mut self, node: NodeId) {
        self.stalls.remove(&node);
    }

    /// Notes whether a call to `node` was answered, directly or not.
    pub fn note_outcome(&mut self, node: NodeId, is_answered: bool) {
        match is_answered {
            true => drop(self.missed.remove(&node)),
            false => drop(self.missed.entry(node).or_default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cluster(nodes: u32) -> Topology {
        let nodes = (1..=nodes).map(|id| (NodeId(id), String::new())).collect();
        Topology { nodes, ..Topology::default() }
    }

    #[test]
    fn nodes_that_were_missed_are_tried_as_relays_only_after_the_others() {
        let mut choice = RelayChoice::default();
        choice.note_outcome(NodeId(3), false);
        for draw in 0..4 {
            let relays =
                choice.choose(Duration::ZERO, &cluster(4), Some(NodeId(1)), NodeId(2), draw);
            assert_eq!(relays, [4, 3].map(NodeId));
        }
    }

    #[test]
    fn a_caller_tries_as_many_relays_for_a_dead_rack_as_for_one_dead_node() {
        let topology = cluster(1000);
        for dead in [1, 40] {
            let (mut choice, mut tries) = (RelayChoice::default(), 0);
            (1..=dead).for_each(|node| choice.note_outcome(NodeId(node), false));
            for now in (0..20_000).step_by(50).map(Duration::from_millis) {
                for node in (1..=dead).map(NodeId) {
                    tries += choice.choose(now, &topology, None, node, 7).len();
                }
            }
            assert_eq!(tries, 240, "with {dead} dead");
        }
    }
}
