//! Makes the data directories of a new cluster from a backup or a cold copy.
//!
//! The new cluster has the same shards, since tags and positions name them, on any number of nodes.
//! Every replica of a shard begins with the same slices and the same state, so they elect a leader as
//! after a power cut. Nothing here reads a clock or draws a number, so each node's directory can be
//! made on its own machine.
//!
//! Clients outlive a restore, and hold offsets, leader epochs and producer ids of a history that the
//! backup knows nothing of. Only the time says how far that history can have come. So all three go on
//! from values that rise with the time of the restore.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_controller::{InitialNode, genesis};
use tagline_log::backup::ShardSnapshot;
use tagline_log::{
    ClusterId, ClusterIdentity, DiskId, Identity, MAX_OFFSET_FLOOR, NodeId, OFFSET_FLOOR_PER_MS,
    ShardId, Stamp, Topology, WriterId, format, offset_floor,
};
use tagline_metadata::protocol::encode;
use tagline_metadata::{CATALOG_TAG, Catalog, Entry, Node};
use tagline_node::RestoredDirectory;
use tagline_store::{Disk, StoreConfig};

use crate::layout::checksum;
use crate::{BackupError, RestoreSource};

/// A restore may seem this much earlier than its backup, since clocks differ.
const MAX_CLOCK_ERROR_MS: u64 = 30 * 60_000;
/// More than an election and a backup's cut put a shard's stamps ahead of its clock.
const STAMP_LEAD_MS: u64 = 3000;
const MILLISECOND_NS: u64 = 1_000_000;

/// The cluster that a restore makes.
#[derive(Clone, Debug)]
pub struct NewCluster {
    /// No other cluster may have had its id.
    pub identity: ClusterIdentity,
    /// Its nodes. The shards are placed just as if these were creating a cluster with as many.
    pub founders: Vec<InitialNode>,
    /// Copies of each shard.
    pub replicas: usize,
    /// The time of the restore, in milliseconds since the Unix epoch.
    pub time_ms: u64,
}

/// A source, and the cluster that is to be made from it.
pub struct Restore<'a> {
    source: &'a dyn RestoreSource,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
    /// The step that follows [`Restore::write_directory`].
    pub bootstrap: Bootstrap,
}

/// The last step of a restore, which records the nodes' addresses. It needs no source, so it can wait
/// until the addresses are known.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bootstrap {
    /// The new cluster.
    pub identity: ClusterIdentity,
    /// Its shape. The addresses may be changed until the first directory is finished.
    pub topology: Topology,
    /// The offset of every partition's next record.
    pub next_offset: u64,
    old_cluster: ClusterId,
    /// As the source has it, but with the new nodes.
    catalog: Catalog,
    /// The control shard's state, before the new catalog is appended.
    control: Bytes,
}

impl<'a> Restore<'a> {
    /// Plans a restore. It writes nothing.
    pub fn new(source: &'a dyn RestoreSource, cluster: NewCluster) -> Result<Self, BackupError> {
        let NewCluster { identity, founders, replicas, time_ms } = cluster;
        let (mut catalog, old) = (source.catalog()?, source.snapshots());
        let describe = |it: &InitialNode| Node { rack: it.rack.clone(), ..Node::at(&it.address) };
        catalog.nodes = founders.iter().map(|it| (it.id, Arc::new(describe(it)))).collect();
        catalog.settings.replicas = None;
        let first = genesis(&founders, (old.len() as u16).saturating_sub(1).max(1), replicas)?;
        // The way back to the last release stays open, unless the source's cluster had closed it.
        let formats = old.values().map(ShardSnapshot::format).chain([catalog.format()]);
        let raised_format = formats.fold(format::LOWEST_RUNNING_FORMAT, u32::max);
        let mut topology = Topology {
            raised_format,
            // Above that of the topology that a founder works out from its arguments.
            version: catalog.topology_version().max(first.version) + 1,
            shards: old.keys().copied().zip(first.shards.into_values()).collect(),
            ..first
        };
        topology.declare_disks(
            &founders.iter().map(|it| (it.id, disk_id(identity.id, it.id))).collect(),
        );
        let floor = old.values().map(ShardSnapshot::offset_floor).max().unwrap_or(0);
        let then = Origin { time_ms: source.time_ms(), stamp: source.highest_stamp(), floor };
        let Origin { time_ms, stamp, floor } = then.advanced_to(time_ms)?;
        topology.shards.values_mut().for_each(|it| it.offset_floor = floor);
        let mut snapshots = BTreeMap::new();
        for (&shard, snapshot) in old {
            let mut snapshot =
                ShardSnapshot::decode(&snapshot.encode(), shard).expect("it is sound");
            snapshot.restart(&topology.shards[&shard], stamp, time_ms);
            snapshot.note_restored_jobs(catalog.jobs.values().map(|it| it.ticks().space()));
            snapshots.insert(shard, snapshot);
        }
        let control = snapshots[&ShardId::CONTROL].encode();
        let bootstrap = Bootstrap {
            identity,
            topology,
            next_offset: floor,
            old_cluster: source.cluster().id,
            catalog,
            control,
        };
        Ok(Self { source, snapshots, bootstrap })
    }

    /// How much of the source goes into a node's directory.
    pub fn bytes_for(&self, node: NodeId) -> u64 {
        self.bootstrap.shards_of(node).map(|shard| self.source.bytes_of(shard)).sum()
    }

    /// Fills a node's directory, which must be empty. No node may be started on it until it is
    /// [finished](Bootstrap::finish_directory). `progress` is told of each part that has been read.
    pub fn write_directory(
        &self,
        node: NodeId,
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        progress: &dyn Fn(u64),
    ) -> Result<(), BackupError> {
        let config = StoreConfig { disk_id: disk_id(self.bootstrap.identity.id, node), ..config };
        let mut directory = RestoredDirectory::create(disk, self.bootstrap.owner(node), config)?;
        for shard in self.bootstrap.shards_of(node) {
            let mut import = |slices| Ok(directory.import(slices)?);
            self.source.read_tags(shard, &|tag| tag != CATALOG_TAG, progress, &mut import)?;
            directory.install(&self.snapshots[&shard])?;
        }
        Ok(directory.sync()?)
    }
}

/// The id of a restored directory. It is as random as the cluster's, and every machine works out the same.
fn disk_id(cluster: ClusterId, node: NodeId) -> DiskId {
    DiskId::drawn((cluster.0 as u64).wrapping_add(node.0.into()))
}

impl Bootstrap {
    /// Has the new cluster's controller give each shard so many replicas, as `tagline settings` would.
    pub fn grow_to_replicas(&mut self, count: u8) {
        self.catalog.settings.replicas = Some(count);
    }

    /// Its bytes, with a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = format::encode(self);
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    /// The inverse of [`Bootstrap::encode`], unless the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, _) =
            bytes.split_last_chunk().filter(|it| checksum(it.0).to_le_bytes() == *it.1)?;
        format::decode(body).ok()
    }

    /// Makes a directory that was [written](Restore::write_directory) ready for its node. After a
    /// crash it can be repeated with the same addresses, as long as no node has started.
    pub fn finish_directory(
        &self,
        node: NodeId,
        disk: Arc<dyn Disk>,
        config: StoreConfig,
    ) -> Result<(), BackupError> {
        let path = disk.location();
        let mut directory = RestoredDirectory::reopen(disk, self.owner(node), config)?;
        if self.catalog.version > 0 && self.shards_of(node).any(|it| it == ShardId::CONTROL) {
            // One snapshot replaces the catalog's entries, so no node ever dials the old cluster.
            let epoch_base = self.next_offset / OFFSET_FLOOR_PER_MS / 1000;
            let catalog = self.catalog.clone().restored(
                self.old_cluster,
                &self.identity.name,
                &self.topology,
                epoch_base,
            );
            let entry = encode(&Entry::Snapshot(catalog.into()));
            let replaced =
                ShardSnapshot::decode(&self.control, ShardId::CONTROL).and_then(|mut control| {
                    Some((control.replace_tag(WriterId::CONTROL, CATALOG_TAG, entry)?, control))
                });
            let fault = "has a catalog that no controller wrote".into();
            let (slice, control) = replaced.ok_or(BackupError::Damaged { path, fault })?;
            directory.import(vec![slice])?;
            directory.install(&control)?;
        }
        Ok(directory.finish(&self.topology)?)
    }

    fn owner(&self, node: NodeId) -> Identity {
        Identity { cluster: self.identity.clone(), node }
    }

    fn shards_of(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        let held = self.topology.shards.iter().filter(move |(_, it)| it.replicas.contains(&node));
        held.map(|(&shard, _)| shard)
    }
}

/// Where a cluster's counters stand.
#[derive(Clone, Copy, Debug)]
struct Origin {
    time_ms: u64,
    /// Producer ids and the epochs of batches are made from stamps.
    stamp: Stamp,
    /// The offset that the shards have skipped to. Leader epochs rise with it.
    floor: u64,
}

impl Origin {
    /// Beyond all that a cluster which went on from here can have reached by `time_ms`. Stamps or a
    /// floor that were ahead of the clock stay ahead by as much.
    fn advanced_to(self, time_ms: u64) -> Result<Self, BackupError> {
        // If the clock has yet to reach the floor, an allowance for its error would put this restore
        // ahead of one that is made once it has.
        let is_ahead = self.floor >= offset_floor(time_ms);
        if time_ms.saturating_add(MAX_CLOCK_ERROR_MS) < self.time_ms
            || is_ahead && time_ms <= self.time_ms
        {
            return Err(BackupError::ClockBehind((self.time_ms - time_ms).div_ceil(60_000)));
        }
        let elapsed_ms = time_ms.saturating_sub(self.time_ms);
        let by_clock = Stamp(time_ms.saturating_add(STAMP_LEAD_MS).saturating_mul(MILLISECOND_NS));
        let stamp = by_clock.max(self.stamp.plus(elapsed_ms.saturating_mul(MILLISECOND_NS)));
        // The clock that measures the time since the backup may be behind.
        let longest_ms = time_ms.saturating_add(MAX_CLOCK_ERROR_MS) - self.time_ms;
        let by_floor = self.floor.saturating_add(longest_ms.saturating_mul(OFFSET_FLOOR_PER_MS));
        let floor = if is_ahead { by_floor } else { offset_floor(time_ms) };
        Ok(Self { time_ms, stamp, floor: floor.min(MAX_OFFSET_FLOOR) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: u64 = 365 * 86_400_000;

    #[test]
    fn each_restore_of_a_backup_goes_further_even_if_its_counters_were_ahead_of_the_clock() {
        for (stamp_ms, floor) in [(NOW_MS, 0), (NOW_MS + YEAR_MS, offset_floor(NOW_MS + YEAR_MS))] {
            let backup = Origin { time_ms: NOW_MS, stamp: Stamp(stamp_ms * MILLISECOND_NS), floor };
            let [first, second] = [1000, 2000].map(|ms| backup.advanced_to(NOW_MS + ms).unwrap());
            for (earlier, later) in [(backup, first), (first, second)] {
                assert!(later.floor >= earlier.floor + 4_000_000, "{earlier:?} {later:?}");
                assert!(later.stamp >= earlier.stamp.plus(1000 * MILLISECOND_NS));
            }
        }
    }

    /// The cluster had been restored or recovered by a clock that was five minutes ahead of this one.
    #[test]
    fn offsets_do_not_fall_when_the_clock_passes_the_backups_floor() {
        let time_ms = NOW_MS + 300_000;
        let backup = Origin { time_ms, stamp: Stamp::ZERO, floor: offset_floor(time_ms) };
        let restores = (0..60).filter_map(|it| backup.advanced_to(NOW_MS + it * 60_000).ok());
        let floors = Vec::from_iter([backup].into_iter().chain(restores).map(|it| it.floor));
        assert!(floors.len() > 50 && floors.is_sorted_by(|a, b| a < b), "{floors:?}");
    }

    #[test]
    fn a_clock_that_is_far_behind_the_backup_is_refused() {
        let backup = Origin { time_ms: NOW_MS, stamp: Stamp::ZERO, floor: 0 };
        assert!(backup.advanced_to(NOW_MS - 60_000).is_ok());
        assert!(matches!(
            backup.advanced_to(NOW_MS - 3_600_000),
            Err(BackupError::ClockBehind(60))
        ));
    }
}
