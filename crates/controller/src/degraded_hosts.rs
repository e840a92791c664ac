//! The machines that tasks are kept away from, because their log node says that it is sick, or because
//! a whole crowd calls on it.
//!
//! The node has compared itself with its peers already, and says that it is well again only after a
//! while. Its workers are treated as if they were being drained, so their tasks move without a stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tagline_log::{NodeId, Symptom, Topology};
use tagline_metadata::protocol::NodeHeartbeat;
use tagline_metadata::{Catalog, Worker};

/// A task hardly uses its machine's disk, and moving it means reading all its state. So it sits out
/// a slow spell of this long.
const SLOW_DISK_GRACE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct DegradedHosts {
    /// When each sick node was first heard to be so, and whether its machine is avoided yet.
    nodes: BTreeMap<NodeId, (Duration, bool)>,
}

impl DegradedHosts {
    /// Says whether tasks should be placed again.
    pub fn handle_beat(&mut self, now: Duration, beat: &NodeHeartbeat) -> bool {
        let grace = match beat.symptom {
            Some(Symptom::LossyLinks | Symptom::SlowLinks(_) | Symptom::StarvedOfCpu) => {
                Duration::ZERO
            }
            Some(Symptom::SlowDisk) => SLOW_DISK_GRACE,
            // Workers talk to no Kafka client.
            Some(Symptom::UnreachableByClients) | None => {
                return self.nodes.remove(&beat.id).is_some_and(|(_, is_avoided)| is_avoided);
            }
        };
        let (since, is_avoided) = self.nodes.entry(beat.id).or_insert((now, false));
        let is_news = !*is_avoided && now >= *since + grace;
        if is_news {
            *is_avoided = true;
            tracing::warn!(node = %beat.id, host = beat.node.host, "a machine is sick; avoiding it");
        }
        is_news
    }

    /// The names of those machines, unless they have half of the workers. The rest might not cope.
    pub fn avoided<'a>(&self, catalog: &'a Catalog) -> BTreeSet<&'a str> {
        let sick = self.nodes.iter().filter(|(_, (_, is_avoided))| *is_avoided);
        let mut hosts = hosts_if_few(catalog, sick.map(|(&id, _)| id));
        if catalog.nodes.len() > Topology::CROWD_NODES {
            hosts.extend(hosts_if_few(catalog, catalog.topology().crowded_nodes()));
        }
        hosts
    }
}

fn hosts_if_few(catalog: &Catalog, nodes: impl Iterator<Item = NodeId>) -> BTreeSet<&str> {
    let nodes = nodes.filter_map(|id| catalog.nodes.get(&id));
    let hosts = BTreeSet::from_iter(nodes.map(|node| node.host.as_str()));
    let is_there = |worker: &&Arc<Worker>| hosts.contains(worker.host.as_str());
    let are_few = hosts.is_empty()
        || 2 * catalog.workers.values().filter(is_there).count() < catalog.workers.len();
    if are_few { hosts } else { BTreeSet::new() }
}
