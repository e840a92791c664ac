//! Backups of the log nodes' disks, and restoring some or all of them under a running job.

use std::collections::BTreeMap;
use std::sync::Arc;

use tagline_log::{NodeId, Source};
use tagline_metadata::{Catalog, Job};
use tagline_store::DiskSnapshot;

use super::consumer::Consumer;
use super::{Deployment, job, tags};
use crate::{Stop, World};

/// Every node's disk at one moment.
pub struct Backup {
    disks: BTreeMap<NodeId, DiskSnapshot>,
    /// How many payments each partition had.
    payments: Vec<usize>,
    topology_version: u64,
    catalog: Catalog,
    job: Arc<Job>,
}

impl Deployment {
    /// Whether all payments so far have been saved.
    pub fn is_input_saved(&self, world: &mut World) -> bool {
        world.client(self.producer).has_saved_all()
    }

    /// Copies every disk. All payments so far must have been saved.
    pub fn back_up(&self, world: &mut World) -> Backup {
        Backup {
            disks: world.nodes().map(|node| (node, world.disk(node).snapshot())).collect(),
            payments: world.client(self.producer).sent.iter().map(Vec::len).collect(),
            topology_version: world.topology().version,
            catalog: self.catalog.clone(),
            job: self.job.clone(),
        }
    }

    /// Restarts these nodes on their disks from the backup. The producer and the consumer forget
    /// whatever the log has lost by that. The workers are not told.
    pub fn restore(&mut self, world: &mut World, backup: &Backup, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| world.stop(node, Stop::Kill));
        if world.nodes().all(|node| nodes.contains(&node)) {
            world.retract_topologies_after(backup.topology_version);
            (self.catalog, self.job) = (backup.catalog.clone(), backup.job.clone());
        }
        for &node in nodes {
            world.disk(node).restore(&backup.disks[&node]);
            world.start(node).expect("a backup can be used");
        }
        for (partition, tag) in tags(&self.job, job::PAYMENTS).into_iter().enumerate() {
            let replicas = &world.topology().shards[&tag.anchor()].replicas;
            if replicas.iter().all(|replica| nodes.contains(replica)) {
                world.client(self.producer).rewind(partition, backup.payments[partition]);
            }
        }
        world.kill(self.consumer);
        self.consumer = world.launch(|it, seed| Consumer::new(it, seed, &self.job, Source::Leader));
    }
}
