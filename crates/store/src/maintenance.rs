//! Background work: which chore comes next, and what follows from each.
//!
//! One chore runs at a time, and only chores change the table_set. So when a manifest has been saved,
//! the tables in it are still exactly those in use.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use tagline_log::Tag;

use super::io_job::{IoFailure, MaintenanceJob, SpaceScan};
use super::memtable::Run;
use super::page::Unreadable;
use super::parity::Parity;
use super::scrub::Scrubber;
use super::shard_meta::{Gap, Shard, ShardGeneration, Trims};
use super::table::Table;
use super::table_compaction::{Input, Loss, TableCompaction};
use super::table_set::CompactionInputs;
use super::unreadable::KeptTable;
use super::{DiskSpace, FileName, Store, WriteSeq};

/// After a sync that took a whole tick, rewriting pauses for this many rounds if it can afford to.
const PAUSE_ROUNDS: u32 = 4;

/// A disk that stays at the edge of being full logs a change no more often than this.
const SPACE_LOG_PAUSE: Duration = Duration::from_secs(5);

pub(super) struct Maintenance {
    pub last_table: u32,
    is_busy: bool,
    /// A manifest that is ready, and what must be synced before it is saved. No other chore runs meanwhile.
    pub waiting_save: Option<(WriteSeq, MaintenanceJob)>,
    /// Set after a full disk, until the next round.
    pub is_resting: bool,

    /// How much room there was when that was last logged, and when the next line may follow.
    logged_space: (DiskSpace, Duration),
    next_round_at: Duration,
    is_survey_due: bool,
    is_choice_due: bool,
    /// The replacing of tables, between steps.
    pub rewrite: Option<Box<TableCompaction>>,
    /// Whether such a replacing has begun, and has neither ended nor been given up.
    is_rewriting: bool,
    /// How much a rewrite may write before it has to wait.
    allowance_bytes: i64,
    synced_bytes_at_tick: u64,
    /// How far the log was synced at the last tick, if more was waiting then.
    stuck_at: Option<WriteSeq>,
    paused_until: Duration,
    pub rewritten_bytes: u64,
    /// Files in use in which damage was seen or a read failed, each with the time when that began.
    pub suspects: BTreeMap<FileName, Duration>,
    pub kept: BTreeMap<u32, KeptTable>,
    pub scrubber: Scrubber,
}

impl Maintenance {
    pub fn new(last_table: u32) -> Self {
        Self {
            last_table,
            is_busy: false,
            waiting_save: None,
            is_resting: false,
            logged_space: (DiskSpace::Plenty, Duration::ZERO),
            next_round_at: Duration::ZERO,
            is_survey_due: false,
            is_choice_due: false,
            rewrite: None,
            is_rewriting: false,
            allowance_bytes: 0,
            synced_bytes_at_tick: 0,
            stuck_at: None,
            paused_until: Duration::ZERO,
            rewritten_bytes: 0,
            suspects: BTreeMap::new(),
            kept: BTreeMap::new(),
            scrubber: Scrubber::default(),
        }
    }
}

impl Store {
    pub(super) fn tick_maintenance(&mut self, elapsed: Duration) {
        self.log_space();
        let (now, upkeep) = (self.now, &mut self.maintenance);
        if now >= upkeep.next_round_at {
            upkeep.next_round_at = now + self.config.round_interval;
            (upkeep.is_survey_due, upkeep.is_resting) = (true, false);
            self.logs.all_mut().for_each(|log| log.retry());
        }
        let stuck_at = Some(self.logs.synced).filter(|&synced| synced < self.logs.wal.written);
        if std::mem::replace(&mut upkeep.stuck_at, stuck_at)
            .is_some_and(|mark| Some(mark) == stuck_at)
        {
            upkeep.paused_until = now + PAUSE_ROUNDS * self.config.round_interval;
        }
        let base = (self.config.rewrite_bytes_per_second as f64 * elapsed.as_secs_f64()) as i64;
        let synced_bytes: u64 = self.logs.all().map(|log| log.synced_bytes).sum();
        let streamed =
            synced_bytes - std::mem::replace(&mut upkeep.synced_bytes_at_tick, synced_bytes);
        let earned = base.max(base.saturating_mul(3) - streamed as i64);
        let most = 2 * self.config.step_bytes as i64;
        upkeep.allowance_bytes = upkeep.allowance_bytes.saturating_add(earned).min(most);
    }

    fn log_space(&mut self) {
        let (space, (logged, quiet_until)) = (self.space(), self.maintenance.logged_space);
        if space == logged || self.now < quiet_until {
            return;
        }
        self.maintenance.logged_space = (space, self.now + SPACE_LOG_PAUSE);
        let (used_bytes, free_bytes) =
            (self.folder.used_bytes(), self.folder.free_bytes(&self.config));
        match space {
            DiskSpace::Plenty => tracing::info!(used_bytes, free_bytes, "the disk has room again"),
            DiskSpace::Low | DiskSpace::VeryLow => {
                tracing::warn!(used_bytes, free_bytes, "the disk is full, so producers are refused")
            }
            DiskSpace::Critical | DiskSpace::Exhausted => {
                tracing::warn!(used_bytes, free_bytes, "the disk is full, so even jobs must wait")
            }
        }
    }

    pub(super) fn next_table(&mut self) -> u32 {
        self.maintenance.last_table =
            self.maintenance.last_table.checked_add(1).expect("table numbers last");
        self.maintenance.last_table
    }

    /// Has everything that is in a damaged file moved out of it, which finds what was lost.
    pub(super) fn suspect(&mut self, file: FileName) {
        if let Entry::Vacant(entry) = self.maintenance.suspects.entry(file) {
            entry.insert(self.now);
            tracing::warn!(folder = self.pages.disk.location(), %file, "a file is damaged");
        }
        if let FileName::Segment(segment) = file {
            if self.logs.is_active(segment) {
                self.logs.holding(segment).end_segment();
            }
            self.cuts.hasten_cut();
        }
        self.maintenance.is_choice_due = true;
    }

    pub(super) fn poll_chore(&mut self) -> Option<MaintenanceJob> {
        if self.maintenance.is_busy {
            return None;
        }
        let waiting = self.maintenance.waiting_save.take();
        let (mark, chore) = waiting.or_else(|| Some((self.written(), self.next_chore()?)))?;
        // A manifest has the latest trims and ballots, which may follow from entries that are not synced yet.
        // Only a disk that refuses those entries saves it first, since that is what makes room for them.
        if matches!(chore, MaintenanceJob::Save { .. }) && mark > self.synced() && !self.is_stuck()
        {
            self.maintenance.waiting_save = Some((mark, chore));
            return None;
        }
        self.maintenance.is_busy = true;
        Some(chore)
    }

    fn next_chore(&mut self) -> Option<MaintenanceJob> {
        if std::mem::take(&mut self.maintenance.is_survey_due) {
            return Some(MaintenanceJob::Survey(self.survey()));
        }
        let removal = self.folder.next_doomed().map(MaintenanceJob::Remove);
        let urgent = match removal {
            Some(removal) if self.space() > DiskSpace::Plenty => Some(removal),
            removal => self.next_cut_chore().or(removal),
        };
        if urgent.is_some() {
            return urgent;
        }
        if self.maintenance.rewrite.is_none() && std::mem::take(&mut self.maintenance.is_choice_due)
        {
            self.maintenance.rewrite = self.choose_rewrite();
            self.maintenance.is_rewriting = self.maintenance.rewrite.is_some();
        }
        let can_wait = self.folder.is_roomy(&self.config) && self.maintenance.suspects.is_empty();
        let is_paused =
            self.maintenance.is_resting || can_wait && self.now < self.maintenance.paused_until;
        let may_write = self.maintenance.allowance_bytes > 0 && !is_paused;
        self.maintenance
            .rewrite
            .take_if(|_| may_write)
            .map(MaintenanceJob::Rewrite)
            .or_else(|| self.scrub())
    }

    fn survey(&self) -> SpaceScan {
        let trims_version = self.shards.trims_version;
        let due =
            self.table_set.due_for_survey(self.now, self.config.round_interval, trims_version);
        let trims = if due.is_empty() { Trims::default() } else { self.shards.trims() };
        let tables = due.into_iter().map(|table| (table, None)).collect();
        let (reserve, used_bytes) = (self.config.reserve(), self.folder.used_bytes());
        SpaceScan { trims, trims_version, tables, reserve, used_bytes, free_bytes: 0 }
    }

    pub(super) fn is_nearly_full(&self) -> bool {
        self.space() > DiskSpace::Plenty || self.folder.is_nearly_full(&self.config)
    }

    /// Whether a little more growth would keep producers out, although waste is already freed eagerly.
    pub fn is_running_out(&self) -> bool {
        self.folder.is_within_half_the_margin(&self.config)
    }

    /// Whether room is running out because of its own files, and not because of other programs'.
    pub fn has_outgrown_its_disk(&self) -> bool {
        self.is_running_out() && !self.folder.is_crowded_out(&self.config)
    }

    /// Whether it is rewriting or removing files, which may free room.
    pub fn is_freeing_room(&self) -> bool {
        self.maintenance.is_rewriting || self.folder.next_doomed().is_some()
    }

    fn choose_rewrite(&mut self) -> Option<Box<TableCompaction>> {
        let segment_bytes = |segment| match self.logs.is_active(segment) {
            true => 0,
            false => self.folder.len_of(FileName::Segment(segment)).unwrap_or(0),
        };
        let is_short_of_space = self.space() > DiskSpace::Plenty;
        let inputs = self.table_set.choose(&CompactionInputs {
            now: self.now,
            config: &self.config,
            is_roomy: self.folder.is_roomy(&self.config),
            is_nearly_full: self.is_nearly_full(),
            is_last_chance: self.space() <= DiskSpace::Low
                && self.folder.is_within_half_the_margin(&self.config),
            is_short_of_space,
            free_bytes: self.folder.free_bytes(&self.config),
            suspects: &self.maintenance.suspects,
            waiting: &self.waiting_tables(),
            segment_bytes: &segment_bytes,
        });
        (!inputs.is_empty()).then(|| {
            let mut rewrite = self.begin_table(inputs, Vec::new());
            if let [Input { table, .. }] = &rewrite.inputs[..] {
                let since = table.files().filter_map(|it| self.maintenance.suspects.get(&it)).min();
                rewrite.may_skip_pages =
                    since.is_some_and(|&it| it + self.config.read_retry_time <= self.now);
            }
            Box::new(rewrite)
        })
    }

    fn scrub(&mut self) -> Option<MaintenanceJob> {
        if !self.maintenance.scrubber.is_due(self.now) {
            return None;
        }
        let (tables, extents) = (self.table_set.tables(), &self.folder.extents);
        if self.maintenance.scrubber.is_between_passes() {
            let segments =
                extents.iter().map(|(&number, &pages)| (FileName::Segment(number), pages));
            self.maintenance
                .scrubber
                .begin_pass(segments.chain(tables.iter().map(|it| (it.file(), it.pages))));
            // The manifest is not checked but written afresh.
            self.cuts.note_change();
        }
        let is_in_use = |file| match file {
            FileName::Segment(number) => extents.contains_key(&number),
            _ => tables.binary_search_by_key(&file, |table| table.file()).is_ok(),
        };
        let stretch = self.maintenance.scrubber.next(self.now, &self.config, is_in_use)?;
        Some(MaintenanceJob::Scrub { stretch, is_intact: true })
    }

    pub(super) fn handle_chore(&mut self, chore: MaintenanceJob, result: Result<(), IoFailure>) {
        self.maintenance.is_busy = false;
        if let MaintenanceJob::Save { weaker_copy, .. } = chore {
            self.cuts.weaker_copy = weaker_copy;
        }
        match (chore, result) {
            (_, Err(IoFailure::Fatal(error))) => self.fail(&error),
            (chore, Err(IoFailure::NoRoom(_))) => self.put_off(chore),
            (chore, Err(IoFailure::Unreadable(Unreadable(file)))) => {
                self.suspect(file);
                self.put_off(chore);
            }
            (MaintenanceJob::File(filing), _) => self.handle_filing(filing),
            (MaintenanceJob::Rewrite(rewrite), _) => self.handle_rewriting(rewrite),
            (MaintenanceJob::Save { manifest, len, .. }, _) => self.handle_saved(&manifest, len),
            (MaintenanceJob::Remove(file), _) => self.folder.handle_removed(file),
            (MaintenanceJob::Survey(survey), _) => self.handle_survey(survey),
            (MaintenanceJob::Scrub { stretch, is_intact: false }, _) => self.suspect(stretch.file),
            (MaintenanceJob::Scrub { .. }, _) => {}
        }
    }

    fn put_off(&mut self, chore: MaintenanceJob) {
        (self.maintenance.is_resting, self.maintenance.is_rewriting) = (true, false);
        // A rewrite's room is better spent on the cut and the stream.
        let mut abandoned = self.maintenance.rewrite.take();
        match chore {
            MaintenanceJob::Rewrite(rewrite) => abandoned = Some(rewrite),
            MaintenanceJob::File(filing) => self.cuts.resume_filing(filing),
            _ => {}
        }
        if let Some(rewrite) = abandoned {
            rewrite.spare.into_iter().chain([rewrite.file()]).for_each(|it| self.folder.doom(it));
        }
    }

    pub(super) fn begin_table(
        &mut self,
        inputs: Vec<Input>,
        runs: Vec<(ShardGeneration, Tag, Run)>,
    ) -> TableCompaction {
        let (number, trims) = (self.next_table(), self.shards.trims());
        let mut table = TableCompaction::new(number, inputs, runs, trims, &self.config);
        table.parity = self.config.has_parity.then(|| Parity::new(self.pages.payload_bytes()));
        table
    }

    /// Accounts for a step, and returns how much it wrote.
    pub(super) fn note_step(&mut self, rewrite: &mut TableCompaction) -> u64 {
        let noted = std::mem::replace(&mut rewrite.pages_noted, rewrite.pages_written);
        let written = self.pages.start_of(rewrite.pages_written - noted);
        if written > 0 {
            self.folder.grow(rewrite.file(), self.pages.start_of(rewrite.pages_written));
        }
        self.maintenance.rewritten_bytes += written;
        written
    }

    pub(super) fn finish_table(&mut self, mut rewrite: Box<TableCompaction>) -> Option<Arc<Table>> {
        std::mem::take(&mut rewrite.losses).iter().for_each(|loss| self.note_loss(loss, None));
        rewrite.into_table().map(Arc::new)
    }

    fn handle_rewriting(&mut self, mut rewrite: Box<TableCompaction>) {
        self.maintenance.allowance_bytes -= self.note_step(&mut rewrite) as i64;
        if !rewrite.is_finished {
            if let Some(len) = rewrite.forecast_bytes.take().filter(|_| rewrite.pages_written == 0)
            {
                rewrite.spare = self.folder.start_table(rewrite.file(), len, &self.config);
            }
            self.maintenance.rewrite = Some(rewrite);
            return;
        }
        self.maintenance.is_choice_due = true;
        if !self.may_replace_inputs(&mut rewrite) {
            return self.folder.doom(rewrite.file());
        }
        let replaced: Vec<u32> = rewrite.inputs.iter().map(|input| input.table.number).collect();
        self.forget_tables(&replaced);
        let table = self.finish_table(rewrite);
        self.table_set.replace(self.now, &replaced, table);
        self.cuts.note_new_tables();
        // Only a saved manifest frees the inputs, and the next rewrite may need their room.
        if self.is_nearly_full() {
            self.consider_saving();
        }
    }

    /// Reports a loss, which is only a doubt if the slices' table is kept.
    pub(super) fn note_loss(&mut self, loss: &Loss, kept_table: Option<u32>) {
        let note = |shard: &mut Shard| {
            let tails = shard.tails.0.iter().filter(|(tag, _)| loss.tags.contains(tag));
            let (after, through) = (loss.after, loss.through);
            let gaps: Vec<Gap> = tails
                .filter_map(|(&tag, tail)| {
                    Gap { tag, after, through }.within(tail.trimmed, tail.held)
                })
                .collect();
            gaps.iter().for_each(|&gap| shard.gaps.push(gap));
            shard.doubts.extend(gaps.iter().filter_map(|&gap| Some((kept_table?, gap))));
            gaps
        };
        for (&id, shard) in self.shards.present.iter_mut().filter(|it| it.1.tenancy == loss.tenancy)
        {
            self.events.extend(note(shard).into_iter().map(|gap| gap.report(id)));
        }
        for shard in self.shards.leaving.iter_mut().filter(|it| it.tenancy == loss.tenancy) {
            note(shard);
        }
    }

    fn handle_survey(&mut self, survey: SpaceScan) {
        self.folder.handle_measured(survey.free_bytes, &self.config);
        let mut dead = Vec::new();
        for (table, live) in survey.tables {
            let inputs = self.maintenance.rewrite.iter().flat_map(|rewrite| &rewrite.inputs);
            let is_input =
                inputs.map(|Input { table, .. }| table.number).any(|it| it == table.number);
            match live {
                None => self.suspect(table.file()),
                Some(live) if live.total() == 0 && !is_input => dead.push(table.number),
                Some(live) if live.total() == 0 => {}
                Some(live) => {
                    self.table_set.note_survey(self.now, survey.trims_version, table.number, live)
                }
            }
        }
        if !dead.is_empty() {
            self.forget_tables(&dead);
            self.table_set.replace(self.now, &dead, None);
            self.cuts.note_new_tables();
        }
        self.consider_saving();
        // However slow surveys are, they leave a round for other chores.
        self.maintenance.next_round_at = self.now + self.config.round_interval;
        (self.maintenance.is_survey_due, self.maintenance.is_choice_due) = (false, true);
    }
}
