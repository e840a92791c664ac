//! The [`Store`] itself: its writes, and the loop by which it is driven.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tagline_log::{
    Identity, LogEnd, ShardId, Slice, SliceRange, Spaces, Stamp, StoredSnapshot, Tag,
};

use super::checkpoint::Checkpointer;
use super::disk::BallastedDisk;
use super::file_reuse::FilePool;
use super::io_job::{IoFailure, Outcome, Work};
use super::maintenance::Maintenance;
use super::page::{Pages, Place};
use super::quarantine::LossState;
use super::reads::Reads;
use super::recovery::{self, Opened};
use super::shard_meta::{Gap, Shards};
use super::table_set::TableSet;
use super::unsynced_entries::UnsyncedEntries;
use super::value_log::Logs;
use super::wal_frame::Head;
use super::{
    Disk, DiskSpace, DurableRaftState, Entry, Event, FileName, IoJob, IoResult, OpenError,
    Recovered, Room, StoreConfig, Usage, WriteSeq,
};

/// One node's storage, shared by all its shards so that they share their syncs.
///
/// Writes take effect in the order of the calls: after a crash, the store has all of them up to
/// some point at or beyond [`Store::synced`]. They queue until then, so the owner must bound how
/// much it has unsynced, as it must bound its unanswered reads.
///
/// ```
/// # use std::sync::Arc;
/// # use tagline_log::{ClusterIdentity, Identity, NodeId, ShardId};
/// # use tagline_store::*;
/// let (disk, shard) = (MemoryDisk::new(7), ShardId(1));
/// let identity = Identity { cluster: ClusterIdentity::new("shop", 1), node: NodeId(1) };
/// let open = || Store::open(Arc::new(disk.clone()), &identity, StoreConfig::default());
///
/// let (mut store, _) = open()?;
/// store.append(shard, vec![Entry { term: 1, index: 1, kind: 0, data: "apples".into() }]);
/// while let Some(job) = store.poll_job() {
///     store.handle_done(job.run());
/// }
/// assert_eq!(store.synced(), store.written());
///
/// disk.crash();
/// assert_eq!(open()?.1.shards[&shard].entries[0].data, "apples");
/// # Ok::<(), OpenError>(())
/// ```
pub struct Store {
    pub(super) config: StoreConfig,
    pub(super) pages: Pages,
    pub(super) shards: Shards,
    pub(super) logs: Logs,
    pub(super) unsynced_entries: UnsyncedEntries,
    pub(super) table_set: TableSet,
    pub(super) folder: FilePool,
    pub(super) reads: Reads,
    pub(super) cuts: Checkpointer,
    pub(super) maintenance: Maintenance,
    pub(super) track: LossState,
    pub(super) unsaved_processes: Vec<tagline_log::ProcessId>,
    pub(super) events: VecDeque<Event>,
    /// The time since the first tick.
    pub(super) now: Duration,
    last_tick: Option<Duration>,
    has_failed: bool,
}

impl Store {
    /// Recovers a folder, or formats an empty one. Only this and [`Store::begin_writing`] block.
    pub fn open(
        disk: Arc<dyn Disk>,
        identity: &Identity,
        config: StoreConfig,
    ) -> Result<(Self, Recovered), OpenError> {
        let disk = Arc::new(BallastedDisk::new(disk));
        let Opened {
            pages,
            manifest,
            weaker_copy,
            shards,
            next,
            next_values,
            files,
            free_bytes,
            recovered,
        } = recovery::open(disk, identity, &config)?;
        let config = StoreConfig { page_bytes: pages.page_bytes, ..config.fitted() };
        let gaps = shards
            .present
            .iter()
            .flat_map(|(&id, it)| it.gaps.iter().map(move |gap| gap.report(id)));
        let mut store = Self {
            track: if files.contains_key(&FileName::LossNote) {
                LossState::Lost
            } else {
                LossState::Kept
            },
            cuts: Checkpointer::new(&manifest, weaker_copy),
            maintenance: Maintenance::new(manifest.last_table),
            logs: Logs::new(&pages, config.segment_bytes, next, next_values),
            unsynced_entries: UnsyncedEntries::default(),
            table_set: TableSet::found(manifest.tables),
            folder: FilePool::new(files, manifest.extents, free_bytes),
            reads: Reads::default(),
            unsaved_processes: Vec::new(),
            events: gaps.collect(),
            now: Duration::ZERO,
            last_tick: None,
            has_failed: false,
            config,
            pages,
            shards,
        };
        if !store.has_lost_track() {
            // A crash may have come between the removal of the loss note and that of these files.
            store.folder.doom_all(|file| matches!(file, FileName::Aside(..)));
        }
        store.logs.wal.is_cached =
            !(store.config.is_wal_direct && store.pages.disk.writes_directly());
        store
            .cut_at_once()
            .map_err(|error| OpenError::Io { folder: store.pages.disk.location(), error })?;
        Ok((store, recovered))
    }

    pub(super) fn write(&mut self, head: Head, data: Bytes) -> Place {
        let place = self.logs.wal.push(&head, data.clone(), || self.shards.standings());
        self.shards.apply(head, &data, place);
        self.cuts.note_change();
        place
    }

    /// Adds consecutive entries to a shard's log, in place of any at or after the first's index.
    ///
    /// # Panics
    /// If that would leave a hole in the log, or replace an entry that a checkpoint covers.
    pub fn append(&mut self, shard: ShardId, entries: Vec<Entry>) {
        for Entry { term, index, kind, data } in entries {
            let head = Head::Entry { shard, end: LogEnd { term, index }, kind };
            let place = self.write(head, data.clone());
            self.unsynced_entries.push(self.written(), shard, place, data);
        }
    }

    /// As [`Store::append`], for a large entry. Its slices are expected to be trimmed at about the
    /// same age as those of other entries with this `key`, so it is stored with those alone.
    pub fn append_to_value_log(&mut self, shard: ShardId, entry: Entry, key: u32) {
        let Entry { term, index, kind, data } = entry;
        let place = self.logs.push_value(self.now, key, data.clone());
        let (end, address, len) = (LogEnd { term, index }, place.address(), place.len);
        self.write(Head::Pointer { shard, end, kind, address, len }, Bytes::new());
        self.unsynced_entries.push(self.written(), shard, place, data);
    }

    /// Records a shard's term and vote.
    pub fn set_ballot(&mut self, shard: ShardId, ballot: DurableRaftState) {
        self.write(Head::Ballot(shard, ballot), Bytes::new());
    }

    /// Records the node's topology, which means nothing to the store.
    pub fn set_topology(&mut self, topology: Bytes) {
        self.write(Head::Topology, topology);
        // A roll call does not repeat it, so it should soon be in the manifest's two copies.
        self.cuts.hasten_cut();
    }

    /// Covers every write so far.
    pub fn written(&self) -> WriteSeq {
        self.logs.wal.written
    }

    /// Every write at or below this is durable.
    pub fn synced(&self) -> WriteSeq {
        self.logs.synced
    }

    /// Offers a shard's state after an entry of its log, to be saved with the next cut. Every
    /// slice up to there must have been indexed or imported. Later entries stay.
    pub fn checkpoint(&mut self, shard: ShardId, checkpoint: StoredSnapshot) {
        self.shards.admit(shard).log.set_checkpoint(checkpoint);
        self.cuts.note_change();
    }

    /// Replaces a shard's whole log with a checkpoint, as one write. Its slices stay.
    pub fn reset(&mut self, shard: ShardId, StoredSnapshot { end, state }: StoredSnapshot) {
        let tails = self.shards.present.get(&shard).into_iter().flat_map(|shard| &shard.tails.0);
        let tags: Vec<Tag> = tails.map(|(&tag, _)| tag).collect();
        tags.into_iter().for_each(|tag| self.write_indexed(shard, tag));
        self.write(Head::Reset { shard, end }, state);
    }

    fn write_indexed(&mut self, shard: ShardId, tag: Tag) {
        let tail = self.shards.present.get(&shard).and_then(|shard| shard.tails.0.get(&tag));
        if let Some((trimmed, packed)) = tail.and_then(|it| Some((it.trimmed, it.unstreamed()?))) {
            self.write(Head::Indexed { shard, tag, trimmed }, packed.into());
        }
    }

    /// Forgets everything of a shard. It may be created anew later.
    pub fn remove_shard(&mut self, shard: ShardId) {
        self.write(Head::Remove(shard), Bytes::new());
        // A repair would put slices into its next stay, and a catch-up would resume above them.
        self.events.retain(|it| !matches!(it, Event::Damaged { shard: of, .. } if *of == shard));
        self.cuts.hasten_cut();
    }

    /// Clears a shard's [`lost_through`](super::RecoveredShard::lost_through).
    pub fn forget_loss(&mut self, shard: ShardId) {
        self.write(Head::ForgetLoss(shard), Bytes::new());
    }

    /// Writes slices that were copied from a peer. They may overlap what is here.
    pub fn import(&mut self, slices: Vec<Slice>) {
        for Slice { tag, shard, mark, data } in slices {
            if self.shards.present.get(&shard).is_none_or(|it| mark.stamp > it.trimmed(tag)) {
                self.write_indexed(shard, tag);
                self.write(Head::Import { shard, tag, mark }, data);
            }
        }
    }

    /// Treats a range as lost, since the owner has found slices missing from it. It is reported and
    /// mended like any other damage.
    pub fn condemn(&mut self, id: ShardId, tag: Tag, after: Stamp, through: Stamp) {
        self.condemn_all(id, [SliceRange { tag, after, through }]);
    }

    /// The same for many different ranges, with one pass over the damage that is already known.
    pub fn condemn_all(&mut self, id: ShardId, ranges: impl IntoIterator<Item = SliceRange>) {
        let Some(shard) = self.shards.present.get_mut(&id) else { return };
        let known = FxHashSet::from_iter(shard.lasting_gaps());
        for SliceRange { tag, after, through } in ranges {
            let gap = Gap { tag, after, through }.within(shard.trimmed(tag), Stamp::MAX);
            if let Some(gap) = gap.filter(|gap| !known.contains(gap)) {
                shard.inherit_doubt(gap);
                shard.gaps.push(gap);
                self.events.push_back(gap.report(id));
                self.cuts.hasten_cut();
            }
        }
    }

    /// Declares that every slice of one [`Event::Damaged`] has been imported since it was reported.
    pub fn mended(&mut self, shard: ShardId, tag: Tag, after: Stamp, through: Stamp) {
        if let Some(shard) = self.shards.present.get_mut(&shard) {
            if shard.pending_imports > 0 {
                return shard.filled_by_pending.push(Gap { tag, after, through });
            }
            let closed = shard.close_gap(Gap { tag, after, through });
            shard.mended.extend(closed.map(|gap| (self.cuts.next_cut(), gap)));
            self.cuts.note_change();
        }
    }

    /// Gives up a tag's slices at or below a stamp. A restart may forget a trim, but not one that
    /// has been acted on. One that is kept is kept with the entry that the ballot names by then.
    pub fn trim(&mut self, shard: ShardId, tag: Tag, through: Stamp) {
        if self.shards.admit(shard).trim(tag, through) {
            self.shards.trims_version += 1;
        }
    }

    /// Trims every tag of these spaces for good, and keeps nothing else about them.
    pub fn retire(&mut self, shard: ShardId, spaces: &Spaces) {
        if !spaces.ranges().is_empty() {
            self.shards.admit(shard).retire(spaces);
            self.shards.trims_version += 1;
        }
    }

    /// The stamp at or below which a tag's slices were given up.
    pub fn trimmed(&self, shard: ShardId, tag: Tag) -> Stamp {
        self.shards.present.get(&shard).map_or(Stamp::ZERO, |shard| shard.trimmed(tag))
    }

    /// The stamp of a tag's newest slice, even if that is now trimmed; zero if it never had one.
    pub fn held_through(&self, shard: ShardId, tag: Tag) -> Stamp {
        let tail = self.shards.present.get(&shard).and_then(|shard| shard.tails.0.get(&tag));
        tail.map_or(Stamp::ZERO, |tail| tail.held)
    }

    /// Each of a shard's tags, with its [trim point](Self::trimmed) and its [newest stamp](Self::held_through).
    pub fn extents(&self, shard: ShardId) -> Vec<(Tag, Stamp, Stamp)> {
        let tails = self.shards.present.get(&shard).into_iter().flat_map(|shard| &shard.tails.0);
        tails.map(|(&tag, tail)| (tag, tail.trimmed, tail.held)).collect()
    }

    /// The spaces that were [retired](Self::retire).
    pub fn retired(&self, shard: ShardId) -> Spaces {
        self.shards.present.get(&shard).map(|shard| shard.retired.clone()).unwrap_or_default()
    }

    /// How much room there is. Refusing writes in good time is up to the owner.
    pub fn space(&self) -> DiskSpace {
        self.space_after(0)
    }

    /// Whether it is lack of room that keeps producers out, and not that the store is read-only.
    pub fn is_full(&self) -> bool {
        let space =
            if self.is_read_only() { self.folder.room(&self.config).space() } else { self.space() };
        space > DiskSpace::Plenty
    }

    /// How much more can be stored before producers are kept out.
    pub fn room_bytes(&self) -> u64 {
        self.folder.room(&self.config).producers_bytes().max(0) as u64
    }

    /// How much room there will be once so many more bytes have been written.
    pub fn space_after(&self, bytes: u64) -> DiskSpace {
        self.room().after(bytes).space()
    }

    /// The room that will be left once all that it has been given is written.
    pub fn room(&self) -> Room {
        if self.is_stuck() {
            return Room::at_level(DiskSpace::Critical);
        }
        // The manifest has each shard's state, and every shard may have to log a new one before any trim.
        self.folder.room(&self.config).after(self.unwritten_bytes() + self.cuts.manifest_bytes)
    }

    /// Whether a copy of another shard may grow by so many `bytes`, and stop well before room [is running out](Self::is_running_out).
    pub fn has_room_for_new_replicas(&self, bytes: u64) -> bool {
        let margin_bytes = self.folder.margin_bytes(&self.config) / 4 * 3;
        let kept_bytes =
            self.config.low_space_bytes + margin_bytes + self.unwritten_bytes() + bytes;
        !self.is_stuck() && self.folder.free_bytes(&self.config) >= kept_bytes
    }

    fn unwritten_bytes(&self) -> u64 {
        self.logs.all().map(|log| log.unsynced_bytes()).sum()
    }

    /// While space is low: how much of each stream that a job waits for may still be taken by one
    /// shard.
    pub fn awaited_input_allowance_bytes(&self) -> u64 {
        self.config.reserve().awaited_input_bytes()
    }

    /// Whether writes must wait because the disk has refused them, or the first cut of this
    /// opening. Trims still make room.
    pub fn is_stuck(&self) -> bool {
        !self.cuts.may_write() || self.logs.all().any(|log| log.is_refused())
    }

    /// Figures for an operator.
    pub fn usage(&self) -> Usage {
        Usage {
            disk_bytes: self.folder.used_bytes(),
            free_bytes: self.folder.free_bytes(&self.config),
            written_bytes: self.logs.all().map(|log| log.synced_bytes).sum(),
            rewritten_bytes: self.maintenance.rewritten_bytes,
            scrubbed_bytes: self.maintenance.scrubber.scrubbed_bytes,
            syncs: self.logs.all().map(|log| log.syncs).sum(),
            segments: self.folder.extents.len() as u64,
            tables: self.table_set.tables().len() as u64,
            damaged_ranges: self
                .shards
                .present
                .values()
                .map(|it| it.gaps.iter().count() as u64)
                .sum(),
        }
    }

    /// Tells the monotonic time. Call it about every 10 ms.
    pub fn handle_tick(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.last_tick.replace(now).unwrap_or(now));
        self.now += elapsed;
        self.logs.wal.witness_if_quiet(self.now, || self.shards.standings());
        self.reads.wake(self.logs.synced);
        self.tick_maintenance(elapsed);
        self.tick_cuts();
        self.tick_track();
    }

    /// The next work to do. Call it until there is none, after anything else was called.
    pub fn poll_job(&mut self) -> Option<IoJob> {
        if self.has_failed || self.config.is_read_only {
            return None;
        }
        let limit = self.stream_limit();
        self.folder.is_full = self.folder.room(&self.config).space() > DiskSpace::Plenty;
        let batch =
            self.cuts.may_write().then(|| self.logs.poll(limit, &mut self.folder)).flatten();
        let work = batch
            .map(|batch| Work::Write(Box::new(batch)))
            .or_else(|| self.reads.poll().map(|query| Work::Query(Box::new(query))))
            .or_else(|| {
                self.folder.poll_blank(&self.config).then_some(Work::Blank {
                    len: self.config.segment_bytes,
                    is_cached: self.folder.is_caching(),
                })
            })
            .or_else(|| self.poll_chore().map(Work::Chore))?;
        Some(IoJob { pages: self.pages.clone(), work })
    }

    /// The next job that only reads. Even a store that is read-only gives those out here.
    pub fn poll_read_job(&mut self) -> Option<IoJob> {
        let work = Work::Query(Box::new(self.reads.poll()?));
        Some(IoJob { pages: self.pages.clone(), work })
    }

    /// Takes back a job that has run.
    pub fn handle_done(&mut self, done: IoResult) {
        match done.0 {
            _ if self.has_failed => {}
            Outcome::Written(batch, Ok(())) => {
                self.logs.handle_synced(self.now, *batch, &mut self.folder);
                self.unsynced_entries.forget_through(self.logs.synced);
                self.reads.wake(self.logs.synced);
            }
            Outcome::Written(batch, Err(IoFailure::NoRoom(_))) => {
                self.logs.holding(batch.segment()).handle_refused(*batch)
            }
            Outcome::Written(_, Err(failure)) => self.fail(&failure.into_error()),
            Outcome::Queried(query, result) => self.handle_query(*query, result),
            Outcome::Blank(len) => self.folder.handle_blank_made(len),
            Outcome::Chore(chore, result) => self.handle_chore(chore, result),
        }
    }

    /// The next thing to tell. Call it until there is none, after anything else was called.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(super) fn fail(&mut self, error: &io::Error) {
        self.has_failed = true;
        let folder = self.pages.disk.location();
        self.events.push_back(Event::Failed(format!(
            "the disk under {folder} failed: {error}; check the device, then restart the node"
        )));
    }
}
