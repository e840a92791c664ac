//! When a store archives its oldest blocks, and which of their entries.
//!
//! The commit that lists a new segment also forgets its blocks. So each entry is at all times in one or the other.

use std::ops::Range;
use std::time::Duration;

use tagline_log::{Position, Tag};

use super::super::blocks::{Block, Body};
use super::super::entry::{Stored, entries};
use super::super::{BlockStore, Entry};
use super::Archive;
use super::builder::{Builder, PAGE_BLOCKS};
use crate::encoding::Time;

/// An entry stays in the index for at least this part of a period, so that events that are a little late wait for no page.
const LEAST_AGE_SHARE: Time = 4;
/// A store that is kept beyond a short grace makes its segments up to this many times as often.
const MOST_HASTE: Time = 8;
/// So many pages may be on their way to the log.
const MAX_UNSAVED_PAGES: usize = 4;
/// If a block is only in the changelog, so many are asked for together.
const READ_AHEAD: u64 = 16;

/// A slice for the task to append with one of its markers.
pub struct Page {
    /// The tag that it goes to.
    pub tag: Tag,
    /// Its bytes.
    pub bytes: Vec<u8>,
    /// What to give [`BlockStore::note_page_saved`].
    pub attempt: u64,
}

/// What one step of archiving has done.
pub enum ArchiveStep {
    /// There is nothing to do, or it waits for the log.
    Idle,
    /// It has done about so many blocks' worth of work, and may have made a page.
    Done(usize, Option<Page>),
}

struct Attempt {
    builder: Builder,
    /// The blocks that have yet to be read.
    blocks: Range<u64>,
    is_closed: bool,
    /// An entry that expires after this stays in the store, since it would keep its whole segment in the log.
    last_expiry: Time,
}

#[derive(Default)]
pub(super) struct Writing {
    attempt: Option<Attempt>,
    /// How many attempts have been begun.
    attempts: u64,
    /// The age at which the next attempt begins, once that is known.
    due_age: Option<Time>,
    is_put_off: bool,
}

impl Writing {
    pub fn memory_bytes(&self) -> usize {
        self.attempt.as_ref().map_or(0, |it| it.builder.memory_bytes())
    }
}

/// Few entries of the block expire later.
fn usual_expiry(Block { summary, .. }: &Block) -> Time {
    summary.review.min(summary.last_expiry)
}

impl BlockStore {
    /// If it holds entries beyond its grace: the bytes of its first blocks that it holds only for that, and about when the
    /// oldest of the other entries was logged.
    pub fn beyond_grace(&self) -> Option<(u64, Option<Time>)> {
        let is_beyond = |it: &Block| {
            self.is_old_at(it.summary.last_born, self.clocks.age)
                && usual_expiry(it) < self.archiving_end()
        };
        let (mut blocks, mut bytes) = (self.ring.iter().map(|it| it.1).peekable(), 0);
        (self.least_age() > self.age_for_grace()).then(|| {
            while let Some(block) = blocks.next_if(|it| is_beyond(it)) {
                bytes += u64::from(block.live_bytes);
            }
            (bytes, blocks.next().map(|it| it.summary.last_born))
        })
    }

    /// How often it makes a segment. An index should not grow to many times its size for what is kept beyond the grace.
    fn archive_period_ms(&self) -> Time {
        let usual = self.sizes().archive_period_ms;
        self.clocks
            .long_hold
            .map_or(usual, |_| self.age_for_grace().clamp(usual / MOST_HASTE, usual))
    }

    fn age_for_archive(&self, archive: &Archive) -> Time {
        archive.indexed_for.saturating_add(self.clocks.lifetime)
    }

    /// Whether an entry with this birth is old enough for its archive when the age clock shows `now`.
    pub(crate) fn is_old_at(&self, born: Time, now: Time) -> bool {
        self.archive.as_ref().is_some_and(|it| born < now.saturating_sub(self.age_for_archive(it)))
    }

    /// Only the entries that expire before this may be archived.
    fn archiving_end(&self) -> Time {
        self.clocks.long_hold.map_or(Time::MAX, |_| self.clocks.passed())
    }

    /// Whether the key's entry in the index could be in the archive just as well, for an event that was logged at this age
    /// or later. The store's own age can be far behind that, since it waits for the job's slowest task.
    pub(crate) fn is_archivable(&mut self, key: &[u8], logged: Time) -> bool {
        self.get(key).map(|it| (it.expiry, it.born)).is_some_and(|(expiry, born)| {
            self.is_old_at(born, self.clocks.age.max(logged)) && expiry < self.archiving_end()
        })
    }

    /// The age from which its entries may be archived, unless they would be gone soon after that anyway.
    fn archiving_age(&self, archive: &Archive) -> Option<Time> {
        let period_ms = self.archive_period_ms();
        let age = self.age_for_archive(archive).max(period_ms / LEAST_AGE_SHARE);
        let is_worth_it = self.least_age() / 2 >= age.max(period_ms);
        (is_worth_it && archive.tag.is_some() && !archive.keeps_all_pages).then_some(age)
    }

    /// For about how long it has an entry in its index.
    pub(in super::super) fn indexed_age(&self) -> Time {
        let age = self.archive.as_ref().and_then(|it| self.archiving_age(it));
        age.map_or(self.least_age(), |it| it + self.archive_period_ms())
    }

    /// Whether its entries leave the index so soon that to move them to the cache first would be wasted. That is not so
    /// if they wait for the watermark.
    pub(in super::super) fn is_archived_soon(&self) -> bool {
        let age = self.archive.as_ref().and_then(|it| self.archiving_age(it));
        age.is_some_and(|it| it < self.archive_period_ms()) && self.clocks.long_hold.is_none()
    }

    /// Notes that a key was removed, so that its older entries are not archived.
    pub(crate) fn note_removal(&mut self) {
        if let Some(archive) = &mut self.archive {
            archive.writing.attempt = None;
            archive.directory.note_removal(self.ring.live().end);
        }
    }

    /// Notes that the oldest unsaved page of an attempt is saved.
    pub fn note_page_saved(&mut self, attempt: u64, position: Position) {
        let writing = self.archive.as_mut().map(|it| &mut it.writing);
        if let Some(it) =
            writing.filter(|it| it.attempts == attempt).and_then(|it| it.attempt.as_mut())
        {
            it.builder.note_saved(position);
        }
    }

    /// Drops the segments that have expired, and the pages that lookups no longer use.
    pub fn sweep_archive(&mut self, now: Duration) {
        let Some(archive) = &mut self.archive else { return };
        while archive.directory.starts_with_expired(self.clocks.cutoff) {
            tracing::debug!("a segment of an archive has expired");
            archive.directory.pop();
            // A successor must have the cutoff by which it was dropped.
            self.unlogged.note_news(true);
        }
        if !archive.keeps_all_pages {
            archive.pages.sweep(now);
        }
    }

    /// Has it begin no segment, or do so again.
    pub(crate) fn put_off_archiving(&mut self, is_put_off: bool) {
        self.archive.iter_mut().for_each(|it| it.writing.is_put_off = is_put_off);
    }

    /// Whether it is in the middle of making a segment.
    pub fn is_archiving(&self) -> bool {
        self.archive.iter().any(|it| it.writing.attempt.is_some())
    }

    /// Begins a segment if one is due, and does one small step of it if it `may_work`.
    pub fn archive_some(&mut self, may_work: bool) -> ArchiveStep {
        let Some(mut archive) = self.archive.take() else { return ArchiveStep::Idle };
        let attempt = archive.writing.attempt.take().or_else(|| self.begin_attempt(&mut archive));
        let step = match attempt {
            None => ArchiveStep::Idle,
            Some(mut attempt) => {
                let step = match may_work {
                    true => self.go_on_with(&mut archive, &mut attempt),
                    false => Some(ArchiveStep::Idle),
                };
                archive.writing.attempt = step.is_some().then_some(attempt);
                step.unwrap_or(ArchiveStep::Done(1, None))
            }
        };
        self.archive = Some(archive);
        step
    }

    /// How many blocks are to be archived now, if it is time for that.
    fn blocks_due(&self, archive: &mut Archive, tag: Tag) -> Option<usize> {
        let (age, archiving_age) = (self.clocks.age, self.archiving_age(archive)?);
        // Tasks differ in their periods, so that they do not all write their segments at the same time.
        let full_ms = self.archive_period_ms();
        let period_ms = full_ms - full_ms * Time::from(tag.index() % 31) / 128;
        let due_age = archive.writing.due_age.take();
        let first_born = self.ring.get(self.ring.live().start)?.summary.last_born;
        let due_age = due_age.unwrap_or(first_born.saturating_add(archiving_age + period_ms));
        if age < due_age {
            archive.writing.due_age = Some(due_age);
            return None;
        }
        let old = self.ring.iter().take_while(|it| it.1.summary.last_born < age - archiving_age);
        // Renewals mix old entries with new ones, so that no block may ever look old.
        let has_no_minimum = archive.indexed_for == 0 && self.clocks.lifetime == 0;
        let least = if has_no_minimum { self.live_blocks() as usize / 2 } else { 0 };
        let count =
            Some(self.count_mostly_passed(old.map(|it| it.1)).max(least)).filter(|&it| it > 0)?;
        let most = self.sizes().segment_blocks;
        archive.writing.due_age = Some(if count > most { age } else { age + period_ms });
        Some(count.min(most))
    }

    /// How many of the first of these blocks to take, so that most of those have few entries that must stay in the index.
    /// Such entries are written again, which a silent partition must not cause for all.
    fn count_mostly_passed<'a>(&self, blocks: impl Iterator<Item = &'a Block>) -> usize {
        let (end, mut passed, mut count) = (self.archiving_end(), 0, 0);
        for (block, length) in blocks.zip(1..) {
            if end == Time::MAX || usual_expiry(block) < end {
                passed += 1;
                count = if 2 * passed >= length { length } else { count };
            }
        }
        count
    }

    fn begin_attempt(&mut self, archive: &mut Archive) -> Option<Attempt> {
        let tag = archive.tag.filter(|_| !archive.writing.is_put_off)?;
        let (live, full_ms) = (self.ring.live(), self.archive_period_ms());
        let old = self.ring.iter().take(self.blocks_due(archive, tag)?);
        let mut expiries = Vec::from_iter(old.map(|it| usual_expiry(it.1)));
        let blocks = live.start..live.start + expiries.len() as u64;
        let usual = *expiries.select_nth_unstable((blocks.end - blocks.start) as usize / 2).1;
        if blocks.end == live.end {
            self.close_block();
        }
        archive.writing.attempts += 1;
        let last_expiry = usual.max(self.clocks.watermark).saturating_add(self.least_age());
        Some(Attempt {
            builder: Builder::new(self.ring.memory.clone(), tag, self.seed, full_ms),
            blocks,
            is_closed: false,
            last_expiry: last_expiry.min(self.archiving_end().saturating_sub(1)),
        })
    }

    /// Gives nothing if the attempt is over.
    fn go_on_with(&mut self, archive: &mut Archive, attempt: &mut Attempt) -> Option<ArchiveStep> {
        attempt.blocks.start = attempt.blocks.start.max(self.ring.live().start);
        if !attempt.blocks.is_empty() {
            return Some(self.read_next_block(archive, attempt));
        }
        let Attempt { builder, blocks, is_closed, .. } = attempt;
        if !std::mem::replace(is_closed, true) {
            builder.close(archive.directory.iter());
        }
        let (expiries, births) = (&builder.segment().expiries, &builder.segment().births);
        if !self.clocks.cutoff.holds(*expiries.end(), *births.end()) {
            self.forget_archived(blocks.end);
            return None;
        } else if let Some(segment) = builder.finish() {
            tracing::debug!(bytes = segment.bytes, "archived a segment");
            archive.directory.push(segment);
            self.forget_archived(blocks.end);
            return None;
        }
        let bytes = (builder.unsaved() < MAX_UNSAVED_PAGES).then(|| builder.next_page()).flatten();
        let (tag, attempt) = (builder.segment().tag, archive.writing.attempts);
        let page = bytes.map(|bytes| Page { tag, bytes, attempt });
        Some(page.map_or(ArchiveStep::Idle, |it| ArchiveStep::Done(PAGE_BLOCKS, Some(it))))
    }

    fn read_next_block(&mut self, archive: &mut Archive, attempt: &mut Attempt) -> ArchiveStep {
        let Attempt { builder, blocks, last_expiry, .. } = attempt;
        let number = blocks.start;
        let block = self.ring.get(number).expect("it is live");
        if !self.may_hold_any(block) {
            blocks.start += 1;
            return ArchiveStep::Done(0, None);
        } else if matches!(block.body, Body::InLog) {
            (number..blocks.end.min(number + READ_AHEAD))
                .for_each(|it| _ = self.fetch_if_absent(it));
            return ArchiveStep::Idle;
        }
        let has_outliers = block.summary.last_expiry > *last_expiry;
        let (block, cutoff) = (self.ring.read(number).to_vec(), self.clocks.cutoff);
        let mut add_part = |entry: Entry<'_>| {
            if !cutoff.holds(entry.expiry, entry.born) {
                return;
            }
            let fingerprint = self.fingerprint(entry.key);
            let parts = archive.split.as_ref().map_or_else(Vec::new, |split| split(entry));
            if parts.is_empty() {
                builder.add(fingerprint, entry);
            }
            for &(expiry, form, ref value) in &parts {
                builder.add(fingerprint, Entry { expiry, form, value, ..entry });
            }
        };
        let mut add = |entry: Entry<'_>| {
            if entry.expiry <= *last_expiry {
                entry.for_each_part(&mut add_part);
            }
        };
        // To look each key up would cost more than all the rest. An entry that was only written again does no harm.
        match number < archive.directory.removals_end() {
            true => self.held_in(number, &block).into_iter().for_each(add),
            false => entries(&block).for_each(|it| add(it.entry)),
        }
        if has_outliers {
            let is_outlier = |it: &Stored<'_>| it.entry.expiry > *last_expiry;
            for stored in self.current(&block, |_| true).into_iter().filter(is_outlier) {
                self.write_again(number, stored);
            }
        }
        blocks.start += 1;
        ArchiveStep::Done(1, None)
    }

    fn forget_archived(&mut self, end: u64) {
        self.forget_before(end.max(self.ring.live().start));
        self.unlogged.note_news(true);
        self.last_lookup.1 = None;
    }
}
