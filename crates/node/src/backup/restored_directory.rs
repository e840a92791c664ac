//! Fills an empty folder, so that a node can start on it as a replica of restored shards.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tagline_log::backup::ShardSnapshot;
use tagline_log::{DataDirState, Identity, Slice, TICK, Topology, format};
use tagline_store::{Disk, DurableRaftState, Event, OpenError, Store, StoreConfig};

/// A node's folder while it is being restored. Every call blocks.
///
/// Until it is [finished](RestoredDirectory::finish), no node must be started on it. The replicas of a
/// shard must all be given the same slices and the same snapshot.
pub struct RestoredDirectory {
    store: Store,
    disk: Arc<dyn Disk>,
    identity: Identity,
    config: StoreConfig,
    /// The store's time, which passes only as it is given work.
    now: Duration,
    unsynced_bytes: u64,
}

impl RestoredDirectory {
    /// Takes a directory that must be empty.
    pub fn create(
        disk: Arc<dyn Disk>,
        identity: Identity,
        config: StoreConfig,
    ) -> Result<Self, OpenError> {
        match Store::inspect(&*disk)? {
            DataDirState::Empty => Self::open(disk, identity, config),
            _ => Err(failure(&*disk, "it is not empty")),
        }
    }

    /// Goes on with a directory that was [synced](RestoredDirectory::sync), and that no node has run on.
    pub fn reopen(
        disk: Arc<dyn Disk>,
        identity: Identity,
        config: StoreConfig,
    ) -> Result<Self, OpenError> {
        match Store::inspect(&*disk)?.owner() {
            Some(_) => Self::open(disk, identity, config),
            None => Err(failure(&*disk, "it has lost what was restored")),
        }
    }

    fn open(
        disk: Arc<dyn Disk>,
        identity: Identity,
        config: StoreConfig,
    ) -> Result<Self, OpenError> {
        let (store, _) = Store::open(disk.clone(), &identity, config.clone())?;
        Ok(Self { store, disk, identity, config, now: Duration::ZERO, unsynced_bytes: 0 })
    }

    /// Writes slices. Each tag's must come in order.
    pub fn import(&mut self, slices: Vec<Slice>) -> Result<(), OpenError> {
        self.unsynced_bytes += slices.iter().map(Slice::weight).sum::<usize>() as u64;
        self.store.import(slices);
        if self.unsynced_bytes < self.config.segment_bytes / 8 { Ok(()) } else { self.sync() }
    }

    /// Writes a shard's state. All the slices that it retains must have been imported.
    pub fn install(&mut self, snapshot: &ShardSnapshot) -> Result<(), OpenError> {
        let (shard, checkpoint) = (snapshot.shard(), snapshot.checkpoint());
        self.store.set_ballot(
            shard,
            DurableRaftState { term: checkpoint.end.term, ..DurableRaftState::default() },
        );
        self.store.reset(shard, checkpoint);
        self.sync()
    }

    /// Records the cluster's shape, and makes all of the folder durable.
    pub fn finish(mut self, topology: &Topology) -> Result<(), OpenError> {
        self.store.set_topology(format::encode(topology).into());
        self.sync()?;
        // Opening writes a manifest, which is where a starting node looks for its topology.
        let Self { store, disk, identity, config, .. } = self;
        drop(store);
        Store::open(disk.clone(), &identity, config)?;
        match Store::inspect(&*disk)? {
            DataDirState::Used(..) => Ok(()),
            _ => Err(failure(&*disk, "the disk is full")),
        }
    }

    /// Runs the store's jobs until all that was written is on disk.
    pub fn sync(&mut self) -> Result<(), OpenError> {
        self.unsynced_bytes = 0;
        loop {
            self.now += TICK;
            self.store.handle_tick(self.now);
            while let Some(job) = self.store.poll_job() {
                self.store.handle_done(job.run());
            }
            while let Some(event) = self.store.poll_event() {
                match event {
                    Event::Failed(why) => return Err(failure(&*self.disk, &why)),
                    Event::Damaged { .. } => {
                        return Err(failure(&*self.disk, "it has damaged what was just written"));
                    }
                    _ => {}
                }
            }
            if self.store.is_stuck() {
                return Err(failure(&*self.disk, "the disk is full"));
            } else if self.store.synced() >= self.store.written() {
                return Ok(());
            }
        }
    }
}

fn failure(disk: &dyn Disk, why: &str) -> OpenError {
    OpenError::Io { folder: disk.location(), error: io::Error::other(why) }
}
