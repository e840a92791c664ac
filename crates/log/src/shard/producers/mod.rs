//! The producer table: recognises the retries of producers that number their items ([`Serial`]).
//!
//! Nobody can tell a producer that has ended from one that is about to retry, so none is forgotten
//! before it has been silent for [`IDLE_MS`]. To make that affordable there are two tiers. The
//! producers that wrote last are *active*, and their retries get their first offsets. The others
//! are *summarised*, and their retries are only told that they were stored. A summarised producer
//! that writes again becomes active again.

mod window;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(super) use window::Verdict;
use window::{Summary, Window};

use crate::{Capacity, Part, Published, Refusal, Serial, Spaces, Tag};

/// Above this many windows, the producers that have been silent longest are summarised.
const MAX_WINDOWS: usize = 200_000;
/// An active producer takes about as much memory as this many windows, besides its own.
const WINDOWS_PER_PRODUCER: usize = 3;
/// The table is full at this many pairs of producer and tag, or at this many producers.
const MAX_PAIRS: usize = 8_000_000;
const MAX_PRODUCERS: usize = 250_000;
/// A forgotten producer's retry would be stored again, so this is well above how long clients retry.
const IDLE_MS: u64 = 15 * 60_000;
/// Looking for idle producers is a walk over all that are summarised.
const SWEEP_PAUSE_MS: u64 = 10_000;
/// A move must fit in one message, so it waits while its summaries take more than this.
const MAX_MOVED_BYTES: usize = 4 << 20;
/// What a moved summary takes besides its own bytes.
const MOVED_OVERHEAD_BYTES: usize = 14;
/// So many windows are moved in full as well.
const MAX_MOVED_WINDOWS: usize = 20_000;

/// Producers choose their own ids, so those are kept in trees, where they cannot be made to collide.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Producers {
    active: BTreeMap<u64, Active>,
    /// None of these is active.
    summarised: BTreeMap<u64, Summarised>,
    active_pairs: usize,
    summarised_pairs: usize,
    /// No producer above this was ever forgotten, so one that is unknown must start from zero.
    highest_forgotten: Option<u64>,
    next_sweep_ms: u64,
    /// Set until the next sweep once a move was too large, since finding that out is costly.
    are_moves_paused: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Active {
    heard_ms: u64,
    windows: FxHashMap<Tag, Window>,
}

#[derive(Serialize, Deserialize)]
struct Summarised {
    heard_ms: u64,
    summary: Summary,
}

/// What the table knows of the tags in a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MovedProducers {
    summaries: Vec<(u64, Summary)>,
    /// Some of the same again, with their offsets.
    windows: Vec<(u64, Tag, Window)>,
    highest_forgotten: Option<u64>,
}

impl MovedProducers {
    /// Its size, counted in windows.
    pub fn len(&self) -> usize {
        let bytes: usize = self.summaries.iter().map(|(_, summary)| summary.bytes()).sum();
        self.windows.len() + (bytes + MOVED_OVERHEAD_BYTES * self.summaries.len()) / 128
    }
}

impl Producers {
    /// Judges an item, and has `settle` store it or not. It is remembered if it was new and stored.
    /// Doing both at once takes one lookup. Call [`Self::limit_windows`] first.
    #[inline]
    pub fn judge(
        &mut self,
        (tag, serial, count): (Tag, Serial, u32),
        now_ms: u64,
        settle: impl FnOnce(Result<Verdict, Refusal>) -> Result<Published, Refusal>,
    ) -> Result<Published, Refusal> {
        let producer = match self.active.get_mut(&serial.source) {
            Some(producer) => Some(producer),
            None => self.reactivate(serial.source),
        };
        let is_known = producer.is_some();
        if let Some(producer) = producer {
            producer.heard_ms = now_ms;
            if let Some(window) = producer.windows.get_mut(&tag) {
                let verdict = window.check(serial, count);
                let is_new = matches!(verdict, Ok(Verdict::New));
                let at = settle(verdict)?;
                if is_new {
                    window.record(serial, count, at);
                }
                return Ok(at);
            }
        }
        let at = settle(self.check_first(serial, is_known))?;
        let producer = self.active.entry(serial.source).or_default();
        producer.heard_ms = now_ms;
        producer.windows.entry(tag).or_insert(Window::EMPTY).record(serial, count, at);
        self.active_pairs += 1;
        Ok(at)
    }

    /// Remembers the parts of one item as stored one after another from `at`, if each is new and in
    /// sequence. Otherwise it remembers none. Call [`Self::limit_windows`] first.
    pub fn record_if_all_new(
        &mut self,
        tag: Tag,
        parts: &[Part],
        mut at: Published,
        now_ms: u64,
    ) -> bool {
        // Fetching all the windows first also lets their cache misses overlap.
        let window = |part: &Part| {
            self.active_or_reactivated(part.serial.source)?.windows.get(&tag).copied()
        };
        let before = Vec::from_iter(parts.iter().map(window));
        for (done, &Part { serial, count }) in parts.iter().enumerate() {
            let if_new = |verdict| match verdict {
                Ok(Verdict::New) => Ok(at),
                _ => Err(Refusal::SendSingly),
            };
            if self.judge((tag, serial, count), now_ms, if_new).is_err() {
                for (part, window) in parts[..done].iter().zip(before) {
                    self.restore(part.serial.source, tag, window);
                }
                return false;
            }
            at.offset += u64::from(count);
        }
        true
    }

    fn active_or_reactivated(&mut self, id: u64) -> Option<&mut Active> {
        if self.summarised.contains_key(&id) {
            self.reactivate(id)
        } else {
            self.active.get_mut(&id)
        }
    }

    /// Puts back the window that a producer had on a tag, or that it had none.
    fn restore(&mut self, id: u64, tag: Tag, window: Option<Window>) {
        let Some(Active { windows, .. }) = self.active.get_mut(&id) else { return };
        match window {
            Some(window) => drop(windows.insert(tag, window)),
            None => self.active_pairs -= usize::from(windows.remove(&tag).is_some()),
        }
        if windows.is_empty() {
            self.active.remove(&id);
        }
    }

    /// Judges an item whose producer has no window on its tag.
    fn check_first(&self, serial: Serial, is_known: bool) -> Result<Verdict, Refusal> {
        if self.pairs() >= MAX_PAIRS || !is_known && self.producers() >= MAX_PRODUCERS {
            Err(Refusal::NoRoom(Capacity::Producers))
        } else if serial.first == 0 || Some(serial.source) <= self.highest_forgotten {
            Ok(Verdict::New)
        } else {
            Err(Refusal::OutOfOrder)
        }
    }

    /// How full the table is. At 100, a producer that it does not know is refused.
    pub fn percent_full(&self) -> u8 {
        let share = |used: usize, limit: usize| (100 * used.min(limit) / limit) as u8;
        share(self.pairs(), MAX_PAIRS).max(share(self.producers(), MAX_PRODUCERS))
    }

    /// Forgets the summarised producers that are idle, if it is time to look. True if it was.
    pub fn sweep(&mut self, now_ms: u64) -> bool {
        if now_ms < self.next_sweep_ms {
            return false;
        }
        (self.next_sweep_ms, self.are_moves_paused) =
            (now_ms.saturating_add(SWEEP_PAUSE_MS), false);
        let is_idle = |_: &u64, producer: &mut Summarised| {
            now_ms.saturating_sub(producer.heard_ms) >= IDLE_MS
        };
        for (id, Summarised { summary, .. }) in self.summarised.extract_if(.., is_idle) {
            self.summarised_pairs -= summary.len();
            self.highest_forgotten = self.highest_forgotten.max(Some(id));
        }
        true
    }

    /// Whether the totals are right, as they are in any table that a shard made.
    pub fn is_sound(&self) -> bool {
        let active = self.active.values().map(|producer| producer.windows.len());
        let summarised = self.summarised.values().map(|producer| producer.summary.len());
        (self.active_pairs, self.summarised_pairs) == (active.sum(), summarised.sum())
            && self.active.keys().all(|id| !self.summarised.contains_key(id))
    }

    /// All that must go with `tags`, which are in order. Once they are sealed this only shrinks,
    /// so a seal that is repeated is never too large.
    pub fn pack(&mut self, tags: &[Tag]) -> Result<MovedProducers, Refusal> {
        let moved = if self.are_moves_paused { None } else { self.try_pack(tags) };
        self.are_moves_paused = moved.is_none();
        moved.ok_or(Refusal::Busy)
    }

    fn try_pack(&self, tags: &[Tag]) -> Option<MovedProducers> {
        let is_moving = |(tag, _): &(Tag, Window)| tags.binary_search(tag).is_ok();
        let active = self.active.iter().map(|(&id, producer)| {
            let windows = producer.windows.iter().map(|(&tag, &window)| (tag, window));
            (id, Vec::from_iter(windows.filter(is_moving)))
        });
        let summarised = self.summarised.iter().map(|(&id, producer)| {
            (id, Vec::from_iter(producer.summary.windows().filter(is_moving)))
        });
        let (mut summaries, mut windows, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (id, moving) in active.chain(summarised).filter(|(_, moving)| !moving.is_empty()) {
            let summary = Summary::new(moving.iter().map(|(tag, window)| (*tag, window)));
            bytes += summary.bytes() + MOVED_OVERHEAD_BYTES;
            if bytes > MAX_MOVED_BYTES {
                return None;
            }
            summaries.push((id, summary));
            if windows.len() + moving.len() <= MAX_MOVED_WINDOWS && self.active.contains_key(&id) {
                windows.extend(moving.into_iter().map(|(tag, window)| (id, tag, window)));
            }
        }
        Some(MovedProducers { summaries, windows, highest_forgotten: self.highest_forgotten })
    }

    /// Takes in the producers of the tags that have arrived. They count as heard just now.
    pub fn unpack(
        &mut self,
        moved: MovedProducers,
        has_arrived: impl Fn(Tag) -> bool,
        now_ms: u64,
        retired: &Spaces,
    ) {
        let MovedProducers { summaries, windows, highest_forgotten } = moved;
        self.highest_forgotten = self.highest_forgotten.max(highest_forgotten);
        let summarised = summaries.into_iter().flat_map(|(id, summary)| {
            summary.windows().map(move |(tag, window)| (id, tag, window))
        });
        let mut previous = None;
        for (id, tag, window) in summarised.chain(windows).filter(|&(_, tag, _)| has_arrived(tag)) {
            if previous.replace(id) != Some(id) {
                self.limit_windows(retired);
                self.reactivate(id);
            }
            let producer = self.active.entry(id).or_default();
            producer.heard_ms = now_ms;
            self.active_pairs += usize::from(producer.windows.insert(tag, window).is_none());
        }
    }

    fn pairs(&self) -> usize {
        self.active_pairs + self.summarised_pairs
    }

    fn producers(&self) -> usize {
        self.active.len() + self.summarised.len()
    }

    fn windows(&self) -> usize {
        self.active_pairs + WINDOWS_PER_PRODUCER * self.active.len()
    }

    fn reactivate(&mut self, id: u64) -> Option<&mut Active> {
        let Summarised { heard_ms, summary } = self.summarised.remove(&id)?;
        let windows = FxHashMap::from_iter(summary.windows());
        self.summarised_pairs -= summary.len();
        self.active_pairs += windows.len();
        Some(self.active.entry(id).or_insert(Active { heard_ms, windows }))
    }

    /// Summarises some producers if too many are active.
    #[inline]
    pub fn limit_windows(&mut self, retired: &Spaces) {
        if self.windows() > MAX_WINDOWS {
            self.summarise_oldest(retired);
        }
    }

    /// Frees an eighth of the windows, so that many newcomers share the cost of the sort.
    #[cold]
    fn summarise_oldest(&mut self, retired: &Spaces) {
        let ages = self.active.iter().map(|(&id, producer)| (producer.heard_ms, id));
        let mut oldest_first = Vec::from_iter(ages);
        oldest_first.sort_unstable();
        for (_, id) in oldest_first {
            if self.windows() <= MAX_WINDOWS / 8 * 7 {
                break;
            }
            let Active { heard_ms, windows } = self.active.remove(&id).expect("it was just listed");
            let live = windows.iter().filter(|&(&tag, _)| !retired.has(tag));
            let summary = Summary::new(live.map(|(&tag, window)| (tag, window)));
            self.active_pairs -= windows.len();
            self.summarised_pairs += summary.len();
            if summary.len() > 0 {
                self.summarised.insert(id, Summarised { heard_ms, summary });
            }
        }
    }
}
