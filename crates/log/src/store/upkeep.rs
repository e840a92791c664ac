//! Background work: which chore comes next, and what follows from each.
//!
//! One chore runs at a time, and only chores change the shelf. So when a manifest has been saved,
//! the tables in it are still exactly those in use.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::frame::Witness;
use super::job::{Chore, Setback, Survey};
use super::manifest::{Cut, Manifest};
use super::rewrite::{Input, Loss, Rewrite};
use super::scrub::Scrubber;
use super::shard::{Gap, Shard, Trims};
use super::shelf::Situation;
use super::table::Table;
use super::{Event, FileName, Identity, Space, Store, WriteMark};

/// The stream waits for a cut once it is this many cuts' worth ahead of the last one saved.
const MAX_CUTS_BEHIND: u64 = 8;
/// While there is room, changes to the shelf wait this many rounds for a cut to save them.
const SAVE_ROUNDS: u32 = 4;

/// How much had been queued and indexed at some moment.
#[derive(Clone, Copy, Default)]
struct Progress {
    bytes: u64,
    items: u64,
}

/// A cut that is not yet in a manifest.
struct Cutting {
    cut: Arc<Cut>,
    /// What must be synced before it is saved.
    mark: WriteMark,
    /// The making of its table, between steps.
    filing: Option<Box<Rewrite>>,
    table: Option<Arc<Table>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CutNeed {
    None,
    /// Something has changed.
    Eventually,
    Soon,
    /// The shards have been asked for checkpoints.
    NextTick,
}

pub(super) struct Upkeep {
    identity: Identity,
    generation: u64,
    weaker_copy: u32,
    last_table: u32,
    is_busy: bool,
    /// Set after a full disk, until the next round.
    is_resting: bool,

    saved_cut: Arc<Cut>,
    /// Unset until a cut of this opening is saved. Nothing is written before that, so a replay
    /// never meets a torn batch that has successors.
    saved_progress: Option<Progress>,
    /// What the opening found beyond `saved_cut`, until there is a newer cut.
    witness: Witness,
    cutting: Option<Cutting>,
    cut_need: CutNeed,
    last_cut_at: Duration,
    last_cut_progress: Progress,
    /// Whether a manifest with the same cut would differ from the saved one in a way that matters.
    has_unsaved_changes: bool,
    saved_at: Duration,

    next_round_at: Duration,
    is_survey_due: bool,
    is_save_due: bool,
    is_choice_due: bool,
    /// The replacing of tables, between steps.
    rewrite: Option<Box<Rewrite>>,
    /// How much a rewrite may write before it has to wait.
    allowance_bytes: i64,
    synced_bytes_at_tick: u64,
    pub rewritten_bytes: u64,
    /// Files in use in which damage was seen.
    suspects: BTreeSet<FileName>,
    pub scrubber: Scrubber,
}

impl Upkeep {
    pub fn new(manifest: &Manifest, weaker_copy: u32, last_table: u32) -> Self {
        Self {
            identity: manifest.identity.clone(),
            generation: manifest.generation,
            weaker_copy,
            last_table,
            is_busy: false,
            is_resting: false,
            saved_cut: manifest.cut.clone(),
            saved_progress: None,
            witness: manifest.witness.clone(),
            cutting: None,
            cut_need: CutNeed::None,
            last_cut_at: Duration::ZERO,
            last_cut_progress: Progress::default(),
            has_unsaved_changes: false,
            saved_at: Duration::ZERO,
            next_round_at: Duration::ZERO,
            is_survey_due: false,
            is_save_due: false,
            is_choice_due: false,
            rewrite: None,
            allowance_bytes: 0,
            synced_bytes_at_tick: 0,
            rewritten_bytes: 0,
            suspects: BTreeSet::new(),
            scrubber: Scrubber::default(),
        }
    }

    /// Notes a change that a cut should record before long.
    pub fn note_change(&mut self) {
        self.cut_need = self.cut_need.max(CutNeed::Eventually);
    }

    pub fn hasten_cut(&mut self) {
        self.cut_need = self.cut_need.max(CutNeed::Soon);
    }

    /// The number that the next cut to begin will have.
    pub fn next_cut(&self) -> u64 {
        self.cutting.as_ref().map_or(&self.saved_cut, |cutting| &cutting.cut).number + 1
    }
}

impl Store {
    fn progress(&self) -> Progress {
        Progress { bytes: self.stream.queued_bytes, items: self.shards.items }
    }

    /// How many cuts' worth has been written since `then`.
    fn cuts_since(&self, then: Progress) -> u64 {
        let (now, config) = (self.progress(), &self.config);
        let by_bytes = (now.bytes - then.bytes) / config.cut_bytes.max(1);
        by_bytes.max((now.items - then.items) / config.cut_slices.max(1))
    }

    /// How far the stream may be written, if it has to wait for a cut.
    pub(super) fn stream_limit(&self) -> Option<WriteMark> {
        let is_behind = |saved| self.cuts_since(saved) >= MAX_CUTS_BEHIND;
        let cutting = self.upkeep.cutting.as_ref()?;
        self.upkeep.saved_progress.is_none_or(is_behind).then_some(cutting.mark)
    }

    pub(super) fn tick_upkeep(&mut self, elapsed: Duration) {
        let (now, is_short) = (self.now, self.space() > Space::Plenty);
        let upkeep = &mut self.upkeep;
        if now >= upkeep.next_round_at {
            upkeep.next_round_at = now + self.config.round_interval;
            (upkeep.is_survey_due, upkeep.is_resting) = (true, false);
            self.stream.retry();
        }
        let base = (self.config.rewrite_bytes_per_second as f64 * elapsed.as_secs_f64()) as i64;
        let streamed = self.stream.synced_bytes - upkeep.synced_bytes_at_tick;
        upkeep.synced_bytes_at_tick = self.stream.synced_bytes;
        let earned = base.max(base.saturating_mul(3) - streamed as i64);
        let most = 2 * self.config.step_bytes as i64;
        upkeep.allowance_bytes = upkeep.allowance_bytes.saturating_add(earned).min(most);

        if upkeep.cutting.is_some() {
            return;
        }
        let patience = if is_short { self.config.round_interval } else { self.config.cut_interval };
        let is_due = match upkeep.cut_need {
            CutNeed::NextTick => return self.begin_cut(),
            CutNeed::Soon => true,
            CutNeed::Eventually => now >= upkeep.last_cut_at + patience,
            CutNeed::None => false,
        };
        if is_due || self.cuts_since(self.upkeep.last_cut_progress) > 0 {
            self.upkeep.cut_need = CutNeed::NextTick;
            let behind = self.shards.present.iter().filter(|(_, it)| !it.log.entries.is_empty());
            self.events.extend(behind.map(|(&id, _)| Event::WantsCheckpoint(id)));
        }
    }

    /// Makes a cut on this thread, so that what was recovered no longer depends on a replay. If
    /// the disk is full, only the witness is saved, and the cut is finished in the background.
    pub(super) fn cut_at_once(&mut self) -> io::Result<()> {
        self.begin_cut();
        (self.upkeep.is_save_due, self.upkeep.has_unsaved_changes) = (true, true);
        while self.upkeep.cutting.is_some()
            && (!self.upkeep.is_resting || self.upkeep.is_save_due)
            && let Some(mut chore) = self.poll_chore()
        {
            match chore.run(&self.pages) {
                Err(Setback::Fatal(error)) => return Err(error),
                result => self.handle_chore(chore, result),
            }
        }
        Ok(())
    }

    fn begin_cut(&mut self) {
        let cut = Arc::new(Cut::of(&self.shards, self.upkeep.next_cut(), self.stream.close()));
        let mut runs = Vec::new();
        for shard in self.shards.present.values_mut() {
            for (&tag, tail) in &mut shard.tails {
                runs.extend(tail.begin_cut().iter().map(|it| (shard.tenancy, tag, it.clone())));
            }
        }
        let filing = (!runs.is_empty()).then(|| {
            let (number, trims) = (self.next_table(), self.shards.trims());
            Box::new(Rewrite::new(number, Vec::new(), runs, trims, &self.config))
        });
        self.upkeep.cutting = Some(Cutting { cut, mark: self.stream.written, filing, table: None });
        self.upkeep.cut_need = CutNeed::None;
        (self.upkeep.last_cut_at, self.upkeep.last_cut_progress) = (self.now, self.progress());
    }

    fn next_table(&mut self) -> u32 {
        self.upkeep.last_table = self.upkeep.last_table.checked_add(1).expect("table numbers last");
        self.upkeep.last_table
    }

    /// Has everything that is in a damaged file moved out of it, which finds what was lost.
    pub(super) fn suspect(&mut self, file: FileName) {
        if self.upkeep.suspects.insert(file) {
            tracing::warn!(folder = self.pages.disk.location(), %file, "a file is damaged");
        }
        if file == FileName::Segment(self.stream.active_segment()) {
            self.stream.end_segment();
        }
        if matches!(file, FileName::Segment(_)) {
            self.upkeep.hasten_cut();
        }
        self.upkeep.is_choice_due = true;
    }

    pub(super) fn poll_chore(&mut self) -> Option<Chore> {
        if self.upkeep.is_busy {
            return None;
        }
        let chore = self.next_chore()?;
        self.upkeep.is_busy = true;
        Some(chore)
    }

    fn next_chore(&mut self) -> Option<Chore> {
        if std::mem::take(&mut self.upkeep.is_survey_due) {
            return Some(Chore::Survey(self.survey()));
        }
        if !self.upkeep.is_resting
            && let Some(cutting) = &mut self.upkeep.cutting
            && cutting.mark <= self.stream.synced
        {
            let (cut, table) = (cutting.cut.clone(), cutting.table.clone());
            return Some(cutting.filing.take().map_or_else(|| self.save(cut, table), Chore::File));
        }
        // A full disk can hold up a cut, but not this, which is what makes room.
        if std::mem::take(&mut self.upkeep.is_save_due) && self.upkeep.has_unsaved_changes {
            return Some(self.save(self.upkeep.saved_cut.clone(), None));
        }
        if let Some(file) = self.folder.next_doomed() {
            return Some(Chore::Remove(file));
        }
        if self.upkeep.rewrite.is_none() && std::mem::take(&mut self.upkeep.is_choice_due) {
            self.upkeep.rewrite = self.choose_rewrite();
        }
        let may_write = self.upkeep.allowance_bytes > 0 && !self.upkeep.is_resting;
        self.upkeep.rewrite.take_if(|_| may_write).map(Chore::Rewrite).or_else(|| self.scrub())
    }

    fn survey(&self) -> Survey {
        let trims_version = self.shards.trims_version;
        let due = self.shelf.due_for_survey(self.now, self.config.round_interval, trims_version);
        let trims = if due.is_empty() { Trims::default() } else { self.shards.trims() };
        let tables = due.into_iter().map(|table| (table, None)).collect();
        Survey { trims, trims_version, tables, free_bytes: 0 }
    }

    fn choose_rewrite(&mut self) -> Option<Box<Rewrite>> {
        let segment_bytes = |segment| match segment == self.stream.active_segment() {
            true => 0,
            false => self.folder.len_of(FileName::Segment(segment)).unwrap_or(0),
        };
        let inputs = self.shelf.choose(&Situation {
            now: self.now,
            config: &self.config,
            is_short_of_space: self.space() > Space::Plenty,
            suspects: &self.upkeep.suspects,
            segment_bytes: &segment_bytes,
        });
        (!inputs.is_empty()).then(|| {
            let (number, trims) = (self.next_table(), self.shards.trims());
            Box::new(Rewrite::new(number, inputs, Vec::new(), trims, &self.config))
        })
    }

    fn scrub(&mut self) -> Option<Chore> {
        if !self.upkeep.scrubber.is_due(self.now) {
            return None;
        }
        let (tables, extents) = (self.shelf.tables(), &self.stream.extents);
        if self.upkeep.scrubber.is_between_passes() {
            let segments =
                extents.iter().map(|(&number, &pages)| (FileName::Segment(number), pages));
            self.upkeep
                .scrubber
                .begin_pass(segments.chain(tables.iter().map(|it| (it.file(), it.pages))));
            // The manifest is not checked but written afresh.
            self.upkeep.note_change();
        }
        let is_in_use = |file| match file {
            FileName::Segment(number) => extents.contains_key(&number),
            _ => tables.binary_search_by_key(&file, |table| table.file()).is_ok(),
        };
        let stretch = self.upkeep.scrubber.next(self.now, &self.config, is_in_use)?;
        Some(Chore::Scrub { stretch, is_intact: true })
    }

    fn save(&mut self, cut: Arc<Cut>, new_table: Option<Arc<Table>>) -> Chore {
        let mut gaps = Vec::new();
        for shard in self.shards.all() {
            let unfilled = shard.mended.iter().filter(|it| it.0 > cut.number).map(|it| &it.1);
            gaps.extend(shard.gaps.iter().chain(unfilled).map(|&gap| (shard.tenancy, gap)));
        }
        let is_new_cut = cut.number > self.upkeep.saved_cut.number;
        self.upkeep.generation += 1;
        let manifest = Box::new(Manifest {
            generation: self.upkeep.generation,
            identity: self.upkeep.identity.clone(),
            page_bytes: self.pages.page_bytes,
            extents: self.stream.extents_before(cut.at),
            witness: if is_new_cut { Witness::default() } else { self.upkeep.witness.clone() },
            cut,
            tables: self.shelf.tables().iter().cloned().chain(new_table).collect(),
            trims: self.shards.trims(),
            gaps,
        });
        Chore::Save { manifest, weaker_copy: self.upkeep.weaker_copy, len: 0 }
    }

    pub(super) fn handle_chore(&mut self, chore: Chore, result: Result<(), Setback>) {
        self.upkeep.is_busy = false;
        if let Chore::Save { weaker_copy, .. } = chore {
            self.upkeep.weaker_copy = weaker_copy;
        }
        match (chore, result) {
            (_, Err(Setback::Fatal(error))) => self.fail(&error),
            (chore, Err(Setback::NoRoom(_))) => self.handle_no_room(chore),
            (Chore::File(filing), _) => self.handle_filing(filing),
            (Chore::Rewrite(rewrite), _) => self.handle_rewriting(rewrite),
            (Chore::Save { manifest, len, .. }, _) => self.handle_saved(&manifest, len),
            (Chore::Remove(file), _) => self.folder.handle_removed(file),
            (Chore::Survey(survey), _) => self.handle_survey(survey),
            (Chore::Scrub { stretch, is_intact: false }, _) => self.suspect(stretch.file),
            (Chore::Scrub { .. }, _) => {}
        }
    }

    fn handle_no_room(&mut self, chore: Chore) {
        self.upkeep.is_resting = true;
        // Its room is better spent on the cut and the stream.
        let abandoned = match (chore, &mut self.upkeep.cutting) {
            (Chore::Rewrite(rewrite), _) => Some(rewrite),
            (Chore::File(filing), Some(cutting)) => {
                cutting.filing = Some(filing);
                self.upkeep.rewrite.take()
            }
            _ => self.upkeep.rewrite.take(),
        };
        if let Some(rewrite) = abandoned {
            self.folder.doom(rewrite.file());
        }
    }

    /// Accounts for a step, and returns how much it wrote.
    fn note_step(&mut self, rewrite: &Rewrite) -> u64 {
        let len = self.pages.start_of(rewrite.pages_written);
        let written = len - self.folder.len_of(rewrite.file()).unwrap_or(0);
        if written > 0 {
            self.folder.grow(rewrite.file(), len);
        }
        self.upkeep.rewritten_bytes += written;
        written
    }

    fn finish_table(&mut self, mut rewrite: Box<Rewrite>) -> Option<Arc<Table>> {
        std::mem::take(&mut rewrite.losses).iter().for_each(|loss| self.note_loss(loss));
        rewrite.into_table().map(Arc::new)
    }

    fn handle_filing(&mut self, filing: Box<Rewrite>) {
        self.note_step(&filing);
        let (filing, table) = match filing.is_finished {
            true => (None, self.finish_table(filing)),
            false => (Some(filing), None),
        };
        let cutting = self.upkeep.cutting.as_mut().expect("only a cut is filed");
        (cutting.filing, cutting.table) = (filing, table);
    }

    fn handle_rewriting(&mut self, rewrite: Box<Rewrite>) {
        self.upkeep.allowance_bytes -= self.note_step(&rewrite) as i64;
        if !rewrite.is_finished {
            self.upkeep.rewrite = Some(rewrite);
            return;
        }
        let replaced: Vec<u32> = rewrite.inputs.iter().map(|input| input.table.number).collect();
        let table = self.finish_table(rewrite);
        self.shelf.replace(self.now, &replaced, table);
        (self.upkeep.has_unsaved_changes, self.upkeep.is_choice_due) = (true, true);
    }

    fn note_loss(&mut self, loss: &Loss) {
        let note = |shard: &mut Shard| {
            let tails = shard.tails.iter().filter(|(tag, _)| loss.tags.contains(tag));
            let (after, through) = (loss.after, loss.through);
            let gaps: Vec<Gap> = tails
                .filter_map(|(&tag, tail)| {
                    Gap { tag, after, through }.within(tail.trimmed, tail.held)
                })
                .collect();
            shard.gaps.extend(&gaps);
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

    fn handle_survey(&mut self, survey: Survey) {
        self.folder.handle_measured(survey.free_bytes, &self.config);
        let mut dead = Vec::new();
        for (table, live) in survey.tables {
            let inputs = self.upkeep.rewrite.iter().flat_map(|rewrite| &rewrite.inputs);
            let is_input =
                inputs.map(|Input { table, .. }| table.number).any(|it| it == table.number);
            match live {
                None => self.suspect(table.file()),
                Some(live) if live.total() == 0 && !is_input => dead.push(table.number),
                Some(live) if live.total() == 0 => {}
                Some(live) => {
                    self.shelf.note_survey(self.now, survey.trims_version, table.number, live)
                }
            }
        }
        if !dead.is_empty() {
            self.shelf.replace(self.now, &dead, None);
            self.upkeep.has_unsaved_changes = true;
        }
        // A manifest can be megabytes, and a busy node saves one with each cut anyway.
        let has_waited =
            self.now >= self.upkeep.saved_at + SAVE_ROUNDS * self.config.round_interval;
        self.upkeep.is_save_due = has_waited || self.space() > Space::Plenty;
        self.upkeep.is_choice_due = true;
    }

    fn handle_saved(&mut self, manifest: &Manifest, len: u64) {
        let (upkeep, cut) = (&mut self.upkeep, &manifest.cut);
        let cutting = upkeep.cutting.take_if(|cutting| cutting.cut.number == cut.number);
        if cutting.is_some() {
            (upkeep.saved_cut, upkeep.saved_progress) =
                (cut.clone(), Some(upkeep.last_cut_progress));
            upkeep.witness = Witness::default();
            let leaving = self.shards.leaving.len();
            self.shards.leaving.retain(|shard| cut.includes(shard.tenancy));
            self.shards.trims_version += u64::from(self.shards.leaving.len() < leaving);
            for shard in self.shards.all_mut() {
                shard.tails.values_mut().for_each(|tail| tail.end_cut());
                shard.mended.retain(|&(filled_by, _)| filled_by > cut.number);
            }
        }
        self.shelf.replace(self.now, &[], cutting.and_then(|cutting| cutting.table));
        (upkeep.has_unsaved_changes, upkeep.saved_at) = (false, self.now);

        let mut needed = manifest.files();
        let filing = upkeep.cutting.iter().flat_map(|cutting| &cutting.filing);
        needed.extend(filing.chain(&upkeep.rewrite).map(|rewrite| rewrite.file()));
        needed.extend(upkeep.cutting.iter().flat_map(|it| &it.table).map(|table| table.file()));
        let is_needed = |file| match file {
            FileName::Manifest(_) => true,
            FileName::Segment(number) if number >= cut.at.segment => true,
            file => needed.contains(&file),
        };
        self.folder.release(is_needed);
        self.stream.extents.retain(|&number, _| is_needed(FileName::Segment(number)));
        upkeep.suspects.retain(|&file| is_needed(file));
        [0, 1].into_iter().for_each(|copy| self.folder.grow(FileName::Manifest(copy), len));
    }
}
