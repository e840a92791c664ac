//! Counts of what each process has sent and received. A node's owner counts as part of the node.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::{Endpoint, World};

/// One process's use of the network, both ways together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Open ones. Nodes that have ever spoken to each other have one.
    pub connections: u64,
    /// Those that have arrived.
    pub messages: u64,
    /// Their size.
    pub bytes: u64,
}

/// The messages and bytes that have gone from each party to each other.
#[derive(Default)]
pub(crate) struct Flows(FxHashMap<(Endpoint, Endpoint), (u64, u64)>);

impl Flows {
    pub fn count(&mut self, from: Endpoint, to: Endpoint, bytes: usize) {
        let flow = self.0.entry((from, to)).or_default();
        *flow = (flow.0 + 1, flow.1 + bytes as u64);
    }
}

impl World {
    /// How many messages have arrived since the world began.
    pub fn messages(&self) -> u64 {
        self.trace.flows.0.values().map(|flow| flow.0).sum()
    }

    /// What each process has used since the world began.
    pub fn census(&self) -> BTreeMap<Endpoint, Usage> {
        let owners = BTreeMap::from_iter(self.owners.iter().map(|(&node, &it)| (it, node)));
        let process = |party| match party {
            Endpoint::Client(client) => owners.get(&client).map_or(party, |&node| node.into()),
            Endpoint::Node(_) => party,
        };
        let (mut census, mut peers) = (BTreeMap::<_, Usage>::new(), BTreeSet::new());
        for (&(from, to), &(messages, bytes)) in &self.trace.flows.0 {
            if let (Endpoint::Node(_), Endpoint::Node(_)) = (from, to) {
                peers.insert([from.min(to), from.max(to)]);
            }
            for party in [from, to] {
                let usage = census.entry(process(party)).or_default();
                (usage.messages, usage.bytes) = (usage.messages + messages, usage.bytes + bytes);
            }
        }
        for party in self.network.ends().chain(peers).flatten() {
            census.entry(process(party)).or_default().connections += 1;
        }
        census
    }
}
