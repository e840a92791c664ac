//! Cold copies of a world's disks, and worlds whose disks were made by a restore.

use std::sync::Arc;

use rand::RngExt;
use tagline_backup::{BackupError, ColdCopy, NewCluster, Restore, RestoreSource};
use tagline_controller::InitialNode;
use tagline_log::{ClusterIdentity, NodeId};
use tagline_node::Tuning;
use tagline_store::{Disk, MemoryDisk, StoreConfig};

use super::{EPOCH, Shape, Stop, World};

impl World {
    /// What these nodes' disks would hold if the power were cut now.
    pub fn cold_copy(&mut self, nodes: &[NodeId]) -> Result<ColdCopy, BackupError> {
        let copy = |&node: &NodeId| -> Arc<dyn Disk> {
            let disk = MemoryDisk::new(self.rng.random());
            disk.restore(&self.disk(node).snapshot());
            disk.crash();
            Arc::new(disk)
        };
        ColdCopy::open("memory".into(), nodes.iter().map(copy).collect())
    }

    /// A new cluster of so many nodes, restored so long after its source was taken. The power fails
    /// during the last step for each node, which is then repeated, and again as soon as that is done.
    pub fn restored(
        source: &dyn RestoreSource,
        (nodes, replicas): (u32, u32),
        later_ms: u64,
        seed: u64,
    ) -> Result<Self, BackupError> {
        let founder =
            |id| InitialNode { id: NodeId(id), address: id.to_string(), rack: String::new() };
        let (founders, time_ms) = ((1..=nodes).map(founder).collect(), source.time_ms() + later_ms);
        let identity = ClusterIdentity::new("simulated", 1);
        let cluster = NewCluster { identity, founders, replicas: replicas as usize, time_ms };
        let restore = Restore::new(source, cluster)?;
        let topology = restore.bootstrap.topology.clone();
        let shape = Shape { nodes, shards: topology.shards.len() as u16, replicas };
        let mut world = Self::build(shape, topology, seed, None, Some(Tuning::tiny()));
        world.nodes().for_each(|node| world.stop(node, Stop::Kill));
        for node in world.nodes() {
            let disk = Arc::new(world.disk(node).clone());
            disk.wipe();
            restore.write_directory(node, disk.clone(), StoreConfig::tiny(), &|_| {})?;
            let finish =
                || restore.bootstrap.finish_directory(node, disk.clone(), StoreConfig::tiny());
            disk.crash();
            disk.fail_after(world.rng.random_range(0..100));
            drop(finish());
            disk.crash();
            finish()?;
            disk.crash();
            world.set_clock(node, time_ms as i64 - EPOCH.as_millis() as i64);
            world.start(node).expect("a restored directory can be used");
        }
        Ok(world)
    }
}
