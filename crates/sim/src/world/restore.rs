//! A world whose disks were made from a backup.

use std::sync::Arc;

use tagline_backup::{Backup, BackupError, Restore};
use tagline_control::Founder;
use tagline_log::store::StoreConfig;
use tagline_log::{FORMAT, NodeId};

use super::{Shape, Stop, World, identity};

impl World {
    /// A new cluster of so many nodes, whose power was cut as soon as their folders were restored.
    pub fn restored(
        backup: &Backup,
        nodes: u32,
        replicas: u32,
        seed: u64,
    ) -> Result<Self, BackupError> {
        let founder = |id| Founder { id: NodeId(id), address: id.to_string(), rack: String::new() };
        let founders = Vec::from_iter((1..=nodes).map(founder));
        let restore = Restore::new(backup, identity(), &founders, replicas as usize)?;
        let topology = restore.topology().clone();
        let shape = Shape { nodes, shards: topology.shards.len() as u16, replicas };
        let mut world = Self::build(shape, topology, seed, None, true, FORMAT);
        for node in world.nodes() {
            world.stop(node, Stop::Kill);
            let disk = world.disk(node).clone();
            disk.wipe();
            restore.write_folder(node, Arc::new(disk.clone()), StoreConfig::tiny(), &|_| {})?;
            disk.crash();
            world.start(node).expect("a restored folder can be used");
        }
        Ok(world)
    }
}
