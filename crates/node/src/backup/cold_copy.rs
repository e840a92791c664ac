//! Reads the data directory of a stopped node, or a copy of one, and never changes it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tagline_log::backup::ShardSnapshot;
use tagline_log::{
    CommitPoint, DiskId, Identity, LogEnd, NodeId, ShardId, Stamp, Tag, Topology, format,
};
use tagline_store::{Disk, Event, FileName, OpenError, Page, Store, StoreConfig};

use crate::replica::offline_apply;

const PAGE_BYTES: usize = 1 << 20;

/// A node's data directory, with each replica's log applied to its end. Every call blocks.
pub struct CopiedDirectory {
    /// Whose it is.
    pub identity: Identity,
    /// The replicas that can be read.
    pub replicas: BTreeMap<ShardId, CopiedReplica>,
    store: Store,
}

/// One replica in a [`CopiedDirectory`].
pub struct CopiedReplica {
    /// The state after its last entry.
    pub snapshot: ShardSnapshot,
    /// That entry.
    pub end: LogEnd,
    node: NodeId,
    disk: DiskId,
    /// How far its log may have reached before it was damaged.
    lost_through: Option<LogEnd>,
}

impl CopiedDirectory {
    /// None if the directory does not say whose it is, because it is empty or damaged.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Option<Self>, OpenError> {
        let disk = Arc::new(ReadOnly { disk, has_loss_note: false.into() });
        let Some(identity) = Store::inspect(&*disk)?.owner().cloned() else { return Ok(None) };
        let config = StoreConfig { is_read_only: true, ..StoreConfig::default() };
        let (mut store, recovered) = Store::open(disk, &identity, config)?;
        let topology: Topology =
            recovered.topology.and_then(|bytes| format::decode(&bytes).ok()).unwrap_or_default();
        let mut replicas = BTreeMap::new();
        for (shard, found) in recovered.shards {
            let lost_through =
                found.lost_through.max(store.has_lost_track().then_some(LogEnd::MAX));
            let placement = topology.shards.get(&shard).cloned().unwrap_or_default();
            if let Some((state, end)) = offline_apply::replay(shard, &placement, found, &mut store)
            {
                let (snapshot, node) = (ShardSnapshot(state), identity.node);
                replicas.insert(
                    shard,
                    CopiedReplica { snapshot, end, node, disk: store.disk_id(), lost_through },
                );
            }
        }
        Ok(Some(Self { identity, replicas, store }))
    }

    /// A tag's next slices above `after`. None if this copy lacks them, or they are damaged.
    pub fn read(&mut self, shard: ShardId, tag: Tag, after: Stamp) -> Option<Page> {
        let state = &self.replicas.get(&shard)?.snapshot.0;
        let last = state.tags.last_stamp(tag);
        let after = Some(state.losses.skip(tag, after)).filter(|&it| it < last).unwrap_or(after);
        let ticket =
            (after < last).then(|| self.store.read(shard, vec![(tag, after)], last, PAGE_BYTES))?;
        while let Some(job) = self.store.poll_read_job() {
            self.store.handle_done(job.run());
        }
        std::iter::from_fn(|| self.store.poll_event()).find_map(|event| match event {
            Event::Read { ticket: of, result } if of == ticket => result.ok(),
            _ => None,
        })
    }
}

impl CopiedReplica {
    /// Whether its log has this entry.
    pub fn includes(&self, entry: CommitPoint) -> bool {
        entry.end.index <= self.end.index && !self.snapshot.0.lineage.rules_out(self.end, entry)
    }

    /// Whether its log has all the entries of the other's.
    pub fn extends(&self, other: &Self) -> bool {
        self.includes(other.snapshot.0.lineage.name(other.end))
    }

    /// Whether the two logs cannot have come from one history of their shard.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (own, others) = (&self.snapshot.0.lineage, &other.snapshot.0.lineage);
        // Either log may end in entries that never committed, so neither counts as applied.
        let outlines = (
            own.outline(LogEnd::default(), self.end),
            others.outline(LogEnd::default(), other.end),
        );
        own.conflicts_with(&outlines.0, &outlines.1)
            || others.conflicts_with(&outlines.1, &outlines.0)
    }

    /// Whether `copies`, of which this has the newest log, prove that it has every committed entry.
    /// That takes a majority of the shard's voters, on enrolled disks that have lost no later entry.
    pub fn is_confirmed_by(&self, copies: &[&Self]) -> bool {
        let state = &self.snapshot.0;
        let counts = |copy: &Self| {
            state.disks.counts(copy.node, copy.disk) && copy.lost_through <= Some(self.end)
        };
        state.members.is_quorum(|node| copies.iter().any(|copy| copy.node == node && counts(copy)))
    }
}

/// A disk that drops every change. Opening a store saves its manifests again, and may leave a note
/// that it is damaged. Only that note is ever looked for afterwards.
struct ReadOnly {
    disk: Arc<dyn Disk>,
    has_loss_note: AtomicBool,
}

impl Disk for ReadOnly {
    fn location(&self) -> String {
        self.disk.location()
    }

    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        let note = self.has_loss_note.load(Ordering::Relaxed).then_some((FileName::LossNote, 0));
        Ok(self.disk.list()?.into_iter().chain(note).collect())
    }

    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.disk.read(file, offset, buffer)
    }

    fn write(&self, file: FileName, _: u64, _: &[u8]) -> io::Result<()> {
        self.has_loss_note.fetch_or(file == FileName::LossNote, Ordering::Relaxed);
        Ok(())
    }

    fn allocate(&self, _: FileName, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, _: FileName, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}
