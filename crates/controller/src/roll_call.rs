//! Which machines were lost together with the last controller.
//!
//! A new controller has heard nobody, so it waits for workers for twice its usual patience. But Raft
//! has sat out a timeout already. If a machine's node has been replaced as a leader, and no process on
//! that machine has called although busy workers elsewhere have, its workers get no second timeout.
//!
//! In a crowd, the same goes for that node's whole rack, if nobody has called from there although most workers
//! elsewhere have. The last controller's node is itself such a node, so no other need report.

use std::collections::BTreeSet;
use std::time::Duration;

use tagline_log::{NodeId, Topology};
use tagline_metadata::protocol::{NodeHeartbeat, WorkerHeartbeat};
use tagline_metadata::{Catalog, Worker, WorkerId};

/// A living worker calls within a beat and this much of the election. It began to look for a controller when the
/// followers began their election.
const MARGIN: Duration = Duration::from_millis(50);
/// By then, silence alone has shown who is gone, however patient a crowd's late beats have made the controller.
const LENGTH: Duration = Duration::from_secs(10);

pub(crate) struct RollCall {
    began: Duration,
    /// The machines from which a node or a worker has called.
    heard: BTreeSet<String>,
    heard_racks: BTreeSet<String>,
    /// The nodes that are preferred to the leader of some shard.
    replaced: BTreeSet<NodeId>,
    /// Whether tasks have work. If not, workers beat slowly, and no output waits for them.
    is_urgent: bool,
}

impl RollCall {
    pub fn new(began: Duration) -> Self {
        let (heard, heard_racks, replaced) = Default::default();
        Self { began, heard, heard_racks, replaced, is_urgent: false }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.began + LENGTH
    }

    pub fn handle_node(&mut self, catalog: &Catalog, beat: &NodeHeartbeat) {
        self.heard.insert(beat.node.host.clone());
        self.heard_racks.insert(beat.node.rack.clone());
        for place in beat.led.iter().filter_map(|(shard, _)| catalog.shards.get(shard)) {
            self.replaced.extend(place.replicas.iter().take_while(|&&node| node != beat.id));
        }
    }

    pub fn handle_worker(&mut self, beat: &WorkerHeartbeat) {
        self.heard.insert(beat.worker.host.clone());
        self.heard_racks.insert(beat.worker.rack.clone());
        self.is_urgent |= !beat.idle && !beat.reports.is_empty();
    }

    /// The workers on lost machines, if living ones beat at this `interval`.
    pub fn lost(&self, now: Duration, catalog: &Catalog, interval: Duration) -> Vec<WorkerId> {
        let is_due = self.is_urgent && now >= self.began + interval + MARGIN;
        let nodes = self.replaced.iter().filter(|_| is_due).filter_map(|it| catalog.nodes.get(it));
        let nodes = nodes.filter(|node| self.is_silent(&node.host));
        let (hosts, mut racks): (BTreeSet<_>, BTreeSet<_>) =
            nodes.map(|node| (&node.host, &node.rack)).unzip();
        racks.retain(|&rack| !self.heard_racks.contains(rack));
        if !self.has_heard_most_beyond(&racks, catalog) {
            racks.clear();
        }
        let is_lost = |worker: &Worker| {
            hosts.contains(&worker.host)
                || racks.contains(&worker.rack) && self.is_silent(&worker.host)
        };
        catalog.workers.iter().filter(|it| is_lost(it.1)).map(|it| *it.0).collect()
    }

    fn is_silent(&self, host: &str) -> bool {
        !host.is_empty() && !self.heard.contains(host)
    }

    /// Whether two thirds of a crowd's workers on other racks have called, so that the silence of these is no chance.
    fn has_heard_most_beyond(&self, racks: &BTreeSet<&String>, catalog: &Catalog) -> bool {
        let others = || catalog.workers.values().filter(|it| !racks.contains(&it.rack));
        catalog.nodes.len() > Topology::CROWD_NODES
            && 3 * others().filter(|it| self.heard.contains(&it.host)).count()
                >= 2 * others().count()
    }
}
