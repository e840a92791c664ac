//! Where to dial each node, as far as one process knows.
//!
//! The topology lists every node's address, but it is changed by a commit, and nodes that have all
//! moved cannot commit anything until they have found each other. So a node that is not where it is
//! listed [says so](super::announcer), and that hint counts for a while. A wrong address costs only
//! time, since every connection begins by naming the cluster and the node that it is meant for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{NodeId, Topology};

/// A hint lapses after this long, unless it is given again.
const HINT_LIFE: Duration = Duration::from_secs(10);
/// The least time between two searches for a cluster that has been lost.
const SEARCH_PAUSE: Duration = Duration::from_millis(500);
/// The least time between two topologies that a node sends unasked.
const NEWS_PAUSE: Duration = Duration::from_secs(1);

/// Clones share what they know.
#[derive(Clone, Default)]
pub(super) struct Directory(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    /// The version of the topology that `listed` is from.
    version: u64,
    listed: BTreeMap<NodeId, String>,
    hints: BTreeMap<NodeId, (String, Instant)>,
    /// How many connections to nodes the process's clients have.
    connections: usize,
    searched_at: Option<Instant>,
}

/// Counts a connection for as long as it lives.
pub(super) struct Connected(Directory);

impl Directory {
    /// Takes the addresses of `topology`, if it is newer than any before.
    pub fn learn(&self, topology: &Topology) {
        let Known { version, listed, hints, .. } = &mut *self.0.lock();
        if topology.version > *version {
            hints.retain(|node, _| listed.get(node) == topology.nodes.get(node));
            (*version, *listed) = (topology.version, topology.nodes.clone());
        }
    }

    /// Notes that `node` is at `address`, wherever it is listed.
    pub fn hint(&self, node: NodeId, address: &str) {
        let Known { listed, hints, .. } = &mut *self.0.lock();
        match listed.get(&node).is_some_and(|listed| listed != address) {
            true => hints.insert(node, (address.into(), Instant::now() + HINT_LIFE)),
            false => hints.remove(&node),
        };
    }

    /// Drops the hint that `node` is at `address`, if there is one, since it was not found there.
    pub fn refute(&self, node: NodeId, address: &str) {
        self.0.lock().hints.retain(|&of, (hinted, _)| (of, hinted.as_str()) != (node, address));
    }

    /// The nodes that are known not to be where they are listed.
    pub fn hints(&self) -> BTreeMap<NodeId, String> {
        let (known, now) = (self.0.lock(), Instant::now());
        let live = known.hints.iter().filter(|(_, (_, until))| now < *until);
        live.map(|(&node, (address, _))| (node, address.clone())).collect()
    }

    /// Where to dial a node of `topology`.
    pub fn address(&self, node: NodeId, topology: &Topology) -> Option<String> {
        self.learn(topology);
        let known = self.0.lock();
        let hint = known.hints.get(&node).filter(|(_, until)| Instant::now() < *until);
        let newest = hint.map(|(address, _)| address).or(known.listed.get(&node));
        topology.nodes.get(&node).map(|listed| newest.unwrap_or(listed).clone())
    }

    pub fn count_connection(&self) -> Connected {
        self.0.lock().connections += 1;
        Connected(self.clone())
    }

    /// Whether the process reaches no node, and it is time to ask at its first addresses again.
    pub fn should_search(&self) -> bool {
        let mut known = self.0.lock();
        let is_due = known.searched_at.is_none_or(|at| at.elapsed() >= SEARCH_PAUSE);
        let should = known.connections == 0 && is_due;
        known.searched_at = should.then(Instant::now).or(known.searched_at);
        should
    }
}

impl Drop for Connected {
    fn drop(&mut self) {
        self.0.0.lock().connections -= 1;
    }
}

/// Says when a node's clients should be sent its topology unasked. One that heard of no new address
/// would lose the cluster once the last of the old ones was gone.
pub(super) struct AddressWatch {
    seen: Topology,
    quiet_until: Instant,
    has_had_news: bool,
}

impl AddressWatch {
    pub fn new(topology: &Topology) -> Self {
        Self { seen: topology.clone(), quiet_until: Instant::now(), has_had_news: false }
    }

    /// Whether a node has changed its address since this was last true.
    pub fn has_news(&mut self, topology: &Topology) -> bool {
        if topology.version == self.seen.version || Instant::now() < self.quiet_until {
            return false;
        }
        let before = std::mem::replace(&mut self.seen, topology.clone()).nodes;
        let has_news =
            before.iter().any(|(node, old)| topology.nodes.get(node).is_some_and(|new| new != old));
        if has_news {
            (self.quiet_until, self.has_had_news) = (Instant::now() + NEWS_PAUSE, true);
        }
        has_news
    }

    /// Whether a client that connects now may have got its topology before some news.
    pub fn has_had_news(&self) -> bool {
        self.has_had_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn listing(version: u64, address: &str) -> Topology {
        Topology { version, nodes: [(NODE, address.into())].into(), ..Topology::default() }
    }

    #[test]
    fn a_hint_counts_until_the_node_is_listed_somewhere_new() {
        let (directory, first) = (Directory::default(), listing(1, "old:1"));
        directory.learn(&first);
        directory.hint(NODE, "new:1");
        assert_eq!(directory.address(NODE, &listing(2, "old:1")).unwrap(), "new:1");
        assert_eq!(directory.address(NODE, &listing(3, "newer:1")).unwrap(), "newer:1");
        assert_eq!(directory.address(NODE, &first).unwrap(), "newer:1", "for a session that lags");
    }
}
