//! Makes the folders of a new cluster from a backup.
//!
//! The new cluster has the same shards, since tags and positions name them, on any number of nodes.
//! Every replica of a shard begins with the same slices and the same state, so they elect a leader
//! as after a power cut. Nothing here depends on the time or on chance, so each node's folder can
//! be made on its own machine.

use std::collections::BTreeMap;
use std::sync::Arc;

use tagline_control::protocol::encode;
use tagline_control::{CATALOG_TAG, Entry, Founder, genesis};
use tagline_log::backup::{RestoredFolder, ShardSnapshot};
use tagline_log::store::{Disk, Identity, StoreConfig};
use tagline_log::{ClusterIdentity, NodeId, ShardId, Slice, Topology, WriterId};

use crate::layout::ShardFiles;
use crate::{Backup, BackupError};

/// A backup, and the cluster that is to be made from it.
pub struct Restore<'a> {
    backup: &'a Backup,
    cluster: ClusterIdentity,
    topology: Topology,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
    /// The only slice of the catalog's tag, so that no node ever hears of the old cluster's shape.
    catalog: Option<Slice>,
}

impl<'a> Restore<'a> {
    /// Places the shards on `founders`, just as if those were creating a cluster with as many.
    /// `cluster` must have an id that no other has had.
    pub fn new(
        backup: &'a Backup,
        cluster: ClusterIdentity,
        founders: &[Founder],
        replicas: usize,
    ) -> Result<Self, BackupError> {
        let (catalog, shards) = (backup.catalog()?, backup.shards());
        let first = genesis(founders, (shards.len() as u16).saturating_sub(1).max(1), replicas)?;
        let topology = Topology {
            // Above that of the topology that a founder works out from its arguments.
            version: catalog.topology_version().max(first.version) + 1,
            shards: shards.into_iter().zip(first.shards.into_values()).collect(),
            ..first
        };
        let mut snapshots = backup.read_snapshots()?;
        for (shard, snapshot) in &mut snapshots {
            snapshot.refound(&topology.shards[shard].founders, backup.manifest.highest_frontier);
        }
        let catalog = (catalog.version > 0).then(|| {
            let entry = Entry::Snapshot(catalog.restored(&cluster.name, &topology).into());
            let control = snapshots.get_mut(&ShardId::CONTROL).expect("the catalog came from it");
            control.replace_tag(WriterId::CONTROL, CATALOG_TAG, encode(&entry))
        });
        let unwritable = || BackupError::Damaged {
            path: backup.location(),
            fault: "has a catalog that no controller wrote".into(),
        };
        let catalog = catalog.map(|slice| slice.ok_or_else(unwritable)).transpose()?;
        Ok(Self { backup, cluster, topology, snapshots, catalog })
    }

    /// The new cluster's shape.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// How much of the backup goes into a node's folder.
    pub fn bytes_for(&self, node: NodeId) -> u64 {
        let bytes = |shard: &ShardFiles| {
            shard.state.len + shard.slices.iter().map(|file| file.info.len).sum::<u64>()
        };
        self.shards_of(node).map(bytes).sum()
    }

    /// Fills a node's folder, which must be empty. After a failure, no node may be started on it.
    /// `progress` is told how much of the backup has been read since it was last told.
    pub fn write_folder(
        &self,
        node: NodeId,
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        progress: &dyn Fn(u64),
    ) -> Result<(), BackupError> {
        let identity = Identity { cluster: self.cluster.clone(), node };
        let mut folder =
            RestoredFolder::create(disk, identity, config, self.backup.manifest.log_format)?;
        for &ShardFiles { shard, .. } in self.shards_of(node) {
            let import = |slices| Ok(folder.import(slices)?);
            self.backup.read_tags(shard, |tag| tag != CATALOG_TAG, progress, import)?;
            folder.import(self.catalog.iter().filter(|it| it.shard == shard).cloned().collect())?;
            folder.install(&self.snapshots[&shard])?;
        }
        Ok(folder.finish(&self.topology)?)
    }

    fn shards_of(&self, node: NodeId) -> impl Iterator<Item = &ShardFiles> {
        let shards = self.backup.manifest.shards.iter();
        shards.filter(move |files| self.topology.shards[&files.shard].replicas.contains(&node))
    }
}
