//! Cuts and manifests: when they are made, and what may be given up once one is saved.
//!
//! A cut is announced, so that shards can offer checkpoints; begun at the next tick; filed in a
//! table once the stream is synced up to it; and saved. Between cuts, the last one is saved again
//! whenever the tables have changed.
//!
//! A busy store's cut has megabytes to file, and a shard's replicas all come to theirs at about the same time.
//! Commits would wait behind those writes. So while nothing waits for such a cut, it writes a little at each tick.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tagline_log::{DiskId, Identity};

use super::io_job::{IoFailure, MaintenanceJob};
use super::manifest::{Manifest, StoreCheckpoint};
use super::table::Table;
use super::table_compaction::TableCompaction;
use super::value_log::LogId;
use super::wal_frame::SyncProof;
use super::{DiskSpace, Event, FileName, Store, WriteSeq};

/// The stream waits for a cut once it is this many cuts' worth ahead of the last one saved.
const MAX_CUTS_BEHIND: u64 = 8;
/// While there is room, changes to the table set wait this many rounds for a cut to save them.
const SAVE_ROUNDS: u32 = 4;
/// They wait longer if the manifest is large: a round for each this much of it.
const SAVED_BYTES_PER_ROUND: u64 = 128 << 10;

/// A cut that nothing waits for writes this part of a step at each tick,
const PACED_STEP_DIVISOR: u64 = 8;
/// for at most this part of the interval between cuts.
const PACED_TIME_DIVISOR: u32 = 4;

/// How much had been queued and indexed at some moment.
#[derive(Clone, Copy, Default)]
struct Progress {
    bytes: u64,
    items: u64,
}

/// A cut that is not yet in a manifest.
struct PendingCheckpoint {
    cut: Arc<StoreCheckpoint>,
    /// What must be synced before it is saved.
    mark: WriteSeq,
    /// The making of its tables, between steps. Each log gets its own, which dies with that log's
    /// segments and keeps no others.
    compactions: Vec<TableCompaction>,
    tables: Vec<Arc<Table>>,
    /// When its filing last wrote.
    written_at: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CheckpointNeed {
    None,
    /// Something has changed.
    Eventually,
    Soon,
    /// The shards have been asked for checkpoints.
    NextTick,
}

pub(super) struct Checkpointer {
    identity: Identity,
    pub disk_id: DiskId,
    generation: u64,
    /// The copy of the manifest to write first.
    pub weaker_copy: u32,
    /// The size of the last one that this opening has saved.
    pub manifest_bytes: u64,
    saved_cut: Arc<StoreCheckpoint>,
    /// Unset until a cut of this opening is saved. Nothing is written before that, so a replay
    /// never meets a torn batch that has successors.
    saved_progress: Option<Progress>,
    /// What the opening found beyond `saved_cut`, until there is a newer cut.
    witness: SyncProof,
    cutting: Option<PendingCheckpoint>,
    cut_need: CheckpointNeed,
    /// Whether the last cut that was announced was due only to the amount that had been written.
    is_routine: bool,
    last_cut_at: Duration,
    last_cut_progress: Progress,
    /// Whether a manifest with the same cut would differ from the saved one in a way that matters.
    has_unsaved_changes: bool,
    saved_at: Duration,
    is_save_due: bool,
}

impl Checkpointer {
    pub fn new(manifest: &Manifest, weaker_copy: u32) -> Self {
        Self {
            identity: manifest.identity.clone(),
            disk_id: manifest.disk_id,
            generation: manifest.generation,
            weaker_copy,
            manifest_bytes: 0,
            saved_cut: manifest.cut.clone(),
            saved_progress: None,
            witness: manifest.witness.clone(),
            cutting: None,
            cut_need: CheckpointNeed::None,
            is_routine: false,
            last_cut_at: Duration::ZERO,
            last_cut_progress: Progress::default(),
            has_unsaved_changes: false,
            saved_at: Duration::ZERO,
            is_save_due: false,
        }
    }

    /// Notes a change that a cut should record before long.
    pub fn note_change(&mut self) {
        self.cut_need = self.cut_need.max(CheckpointNeed::Eventually);
    }

    /// False until a cut of this opening is saved.
    pub fn may_write(&self) -> bool {
        self.saved_progress.is_some()
    }

    pub fn hasten_cut(&mut self) {
        (self.cut_need, self.is_routine) = (self.cut_need.max(CheckpointNeed::Soon), false);
    }

    /// The number that the next cut to begin will have.
    pub fn next_cut(&self) -> u64 {
        self.cutting.as_ref().map_or(&self.saved_cut, |cutting| &cutting.cut).number + 1
    }

    pub fn note_new_tables(&mut self) {
        self.has_unsaved_changes = true;
    }

    /// Takes back a filing that has steps to go.
    pub fn resume_filing(&mut self, filing: Box<TableCompaction>) {
        self.cutting.as_mut().expect("only a cut is filed").compactions.push(*filing);
    }
}

impl Store {
    fn progress(&self) -> Progress {
        Progress {
            bytes: self.logs.all().map(|log| log.queued_bytes).sum(),
            items: self.shards.items.load(Relaxed),
        }
    }

    /// How many cuts' worth has been written since `then`.
    fn cuts_since(&self, then: Progress) -> u64 {
        let (now, config) = (self.progress(), &self.config);
        let by_bytes = (now.bytes - then.bytes) / config.cut_bytes.max(1);
        by_bytes.max((now.items - then.items) / config.cut_slices.max(1))
    }

    /// How far the stream may be written, if it has to wait for a cut. It never waits for a save that waits for it.
    pub(super) fn stream_limit(&self) -> Option<WriteSeq> {
        let is_behind = |saved| self.cuts_since(saved) >= MAX_CUTS_BEHIND;
        let cutting =
            self.cuts.cutting.as_ref().filter(|_| self.maintenance.waiting_save.is_none())?;
        self.cuts.saved_progress.is_some_and(is_behind).then_some(cutting.mark)
    }

    /// Has a cut made soon, whose manifest will list all damage so far, and returns its number.
    pub fn request_cut(&mut self) -> u64 {
        self.cuts.hasten_cut();
        self.cuts.next_cut()
    }

    /// Whether the cut of that number is durable.
    pub fn has_saved_cut(&self, number: u64) -> bool {
        self.cuts.saved_cut.number >= number
    }

    /// Whether the next tick begins a cut, which keeps all slices that are indexed by then.
    pub fn is_about_to_cut(&self) -> bool {
        self.cuts.cutting.is_none() && matches!(self.cuts.cut_need, CheckpointNeed::NextTick)
    }

    pub(super) fn tick_cuts(&mut self) {
        let (now, is_short) = (self.now, self.space() > DiskSpace::Plenty);
        if self.cuts.cutting.is_some() {
            return;
        }
        let patience = if is_short { self.config.round_interval } else { self.config.cut_interval };
        let is_due = match self.cuts.cut_need {
            CheckpointNeed::NextTick => return self.begin_cut(),
            CheckpointNeed::Soon => true,
            CheckpointNeed::Eventually => now >= self.cuts.last_cut_at + patience,
            CheckpointNeed::None => false,
        };
        if is_due || self.cuts_since(self.cuts.last_cut_progress) > 0 {
            (self.cuts.cut_need, self.cuts.is_routine) = (CheckpointNeed::NextTick, !is_due);
            let behind = self.shards.present.iter().filter(|(_, it)| !it.log.entries.is_empty());
            self.events.extend(behind.map(|(&id, _)| Event::WantsCheckpoint(id)));
        }
    }

    /// Makes a cut on this thread, so that what was recovered no longer depends on a replay. If
    /// the disk is full, only the witness is saved, and the cut is finished in the background.
    ///
    /// Without room even for that, it fails: nothing would vouch for the last batch that was
    /// recovered, and the next opening would take damage to it for a torn write.
    pub(super) fn cut_at_once(&mut self) -> io::Result<()> {
        self.begin_cut();
        (self.cuts.is_save_due, self.cuts.has_unsaved_changes) = (true, true);
        if self.config.is_read_only { Ok(()) } else { self.finish_first_cut() }
    }

    /// See [`StoreConfig::is_read_only`](super::StoreConfig::is_read_only).
    pub fn is_read_only(&self) -> bool {
        self.config.is_read_only
    }

    /// Does the writing that a read-only opening has left out, if it has. This blocks.
    pub fn begin_writing(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.config.is_read_only) {
            self.finish_first_cut()?;
            self.save_processes();
        }
        Ok(())
    }

    fn finish_first_cut(&mut self) -> io::Result<()> {
        while self.cuts.cutting.is_some()
            && (!self.maintenance.is_resting || self.cuts.is_save_due)
            && let Some(mut chore) = self.poll_chore()
        {
            match chore.run(&self.pages) {
                Err(IoFailure::Fatal(error)) => return Err(error),
                result => self.handle_chore(chore, result),
            }
        }
        let Checkpointer { has_unsaved_changes, witness, saved_cut, .. } = &self.cuts;
        if *has_unsaved_changes && witness.next_batch > saved_cut.at.batch {
            let reason = "there is no room to note what was recovered; free a megabyte on the \
                disk, or if it is not full, raise the limit on open files";
            return Err(io::Error::new(io::ErrorKind::StorageFull, reason));
        }
        Ok(())
    }

    fn begin_cut(&mut self) {
        let (at, values_at) =
            (self.logs.wal.close(), self.logs.close_values(self.cuts.last_cut_at));
        let cut = Arc::new(StoreCheckpoint::of(&self.shards, self.cuts.next_cut(), at, values_at));
        let mut runs = BTreeMap::<LogId, Vec<_>>::new();
        for shard in self.shards.present.values_mut() {
            for (&tag, tail) in &mut shard.tails.0 {
                for run in tail.begin_cut() {
                    runs.entry(run.log()).or_default().push((shard.tenancy, tag, run.clone()));
                }
            }
        }
        let compactions = runs.into_values().map(|runs| self.begin_table(Vec::new(), runs));
        let (compactions, mark) = (compactions.collect(), self.logs.wal.written);
        let (tables, written_at) = Default::default();
        self.cuts.cutting = Some(PendingCheckpoint { cut, mark, compactions, tables, written_at });
        let may_free_values = self.logs.has_open_values();
        self.cuts.cut_need =
            if may_free_values { CheckpointNeed::Eventually } else { CheckpointNeed::None };
        (self.cuts.last_cut_at, self.cuts.last_cut_progress) = (self.now, self.progress());
    }

    /// Once a round. A manifest can be megabytes, and a busy node saves one with each cut anyway.
    pub(super) fn consider_saving(&mut self) {
        let len = self.folder.len_of(FileName::Manifest(0)).unwrap_or(0);
        let rounds = SAVE_ROUNDS.max((len / SAVED_BYTES_PER_ROUND) as u32);
        let due_at = self.cuts.saved_at + rounds * self.config.round_interval;
        self.cuts.is_save_due = self.now >= due_at || self.is_nearly_full();
    }

    /// Whether the cut that is being filed may take its time. It may not once the next one is due.
    fn is_cut_paced(&self) -> bool {
        self.cuts.is_routine
            && self.now < self.cuts.last_cut_at + self.config.cut_interval / PACED_TIME_DIVISOR
            && self.cuts_since(self.cuts.last_cut_progress) == 0
            && !self.is_nearly_full()
    }

    pub(super) fn next_cut_chore(&mut self) -> Option<MaintenanceJob> {
        let is_paced = self.cuts.cutting.is_some() && self.is_cut_paced();
        if !self.maintenance.is_resting
            && let Some(cutting) = &mut self.cuts.cutting
            && cutting.mark <= self.logs.synced
            && !(is_paced && cutting.written_at == Some(self.now))
        {
            let Some(mut filing) = cutting.compactions.pop() else {
                let (cut, tables) = (cutting.cut.clone(), cutting.tables.clone());
                return Some(self.save(cut, tables));
            };
            filing.short_step_bytes =
                is_paced.then(|| self.config.step_bytes.div_ceil(PACED_STEP_DIVISOR));
            return Some(MaintenanceJob::File(filing.into()));
        }
        // A full disk can hold up a cut, but not this, which is what makes room.
        if std::mem::take(&mut self.cuts.is_save_due) && self.cuts.has_unsaved_changes {
            return Some(self.save(self.cuts.saved_cut.clone(), Vec::new()));
        }
        None
    }

    fn save(&mut self, cut: Arc<StoreCheckpoint>, new_tables: Vec<Arc<Table>>) -> MaintenanceJob {
        let mut gaps = Vec::new();
        for shard in self.shards.all() {
            let unfilled = shard.mended.iter().filter(|it| it.0 > cut.number).map(|it| &it.1);
            gaps.extend(
                shard.lasting_gaps().iter().chain(unfilled).map(|&gap| (shard.tenancy, gap)),
            );
        }
        let is_new_cut = cut.number > self.cuts.saved_cut.number;
        self.cuts.generation += 1;
        let extent = |(&segment, &pages)| Some((segment, cut.extent_of(segment, pages)?));
        let manifest = Box::new(Manifest {
            generation: self.cuts.generation,
            identity: self.cuts.identity.clone(),
            disk_id: self.cuts.disk_id,
            page_bytes: self.pages.page_bytes,
            salts: self.pages.salts.clone(),
            extents: self.folder.extents.iter().filter_map(extent).collect(),
            witness: if is_new_cut { SyncProof::default() } else { self.cuts.witness.clone() },
            cut,
            tables: self.table_set.tables().iter().cloned().chain(new_tables).collect(),
            last_table: self.maintenance.last_table,
            trims: self.shards.trims(),
            gaps,
            has_older_format: false,
        });
        MaintenanceJob::Save { manifest, weaker_copy: self.cuts.weaker_copy, len: 0 }
    }

    pub(super) fn handle_filing(&mut self, mut filing: Box<TableCompaction>) {
        if self.note_step(&mut filing) > 0 {
            self.cuts.cutting.as_mut().expect("only a cut is filed").written_at = Some(self.now);
        }
        if !filing.is_finished {
            return self.cuts.resume_filing(filing);
        }
        let table = self.finish_table(filing);
        self.cuts.cutting.as_mut().expect("only a cut is filed").tables.extend(table);
    }

    pub(super) fn handle_saved(&mut self, manifest: &Manifest, len: u64) {
        let (cuts, cut) = (&mut self.cuts, &manifest.cut);
        cuts.manifest_bytes = len;
        let cutting = cuts.cutting.take_if(|cutting| cutting.cut.number == cut.number);
        if cutting.is_some() {
            (cuts.saved_cut, cuts.saved_progress) = (cut.clone(), Some(cuts.last_cut_progress));
            cuts.witness = SyncProof::default();
            let leaving = self.shards.leaving.len();
            self.shards.leaving.retain(|shard| cut.includes(shard.tenancy));
            self.shards.trims_version += u64::from(self.shards.leaving.len() < leaving);
            for shard in self.shards.all_mut() {
                shard.tails.0.values_mut().for_each(|tail| tail.end_cut());
                shard.mended.retain(|&(filled_by, _)| filled_by > cut.number);
            }
        }
        self.table_set.replace(
            self.now,
            &[],
            cutting.into_iter().flat_map(|cutting| cutting.tables),
        );
        (cuts.has_unsaved_changes, cuts.saved_at) = (false, self.now);

        let mut needed = manifest.files();
        let filing = cuts.cutting.iter().flat_map(|cutting| &cutting.compactions);
        needed.extend(
            filing.chain(self.maintenance.rewrite.as_deref()).map(|rewrite| rewrite.file()),
        );
        needed.extend(cuts.cutting.iter().flat_map(|it| &it.tables).map(|table| table.file()));
        let is_needed = |file| match file {
            FileName::LossNote
            | FileName::Processes
            | FileName::Owner(_)
            | FileName::Aside(..)
            | FileName::Manifest(_) => true,
            FileName::Segment(number) if number >= cut.boundary_in(number).segment => true,
            file => needed.contains(&file),
        };
        self.folder.release(is_needed, &self.config);
        self.folder.extents.retain(|&number, _| is_needed(FileName::Segment(number)));
        self.maintenance.suspects.retain(|&file, _| is_needed(file));
        [0, 1].into_iter().for_each(|copy| self.folder.grow(FileName::Manifest(copy), len));
    }
}
