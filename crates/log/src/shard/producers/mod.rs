//! The producer table: recognises the retries of producers that number their items ([`ProducerSequence`]).
//!
//! Nobody can tell a producer that has ended from one that is about to retry, so none is forgotten
//! unless its room is needed and it has long been silent. To make that affordable there are two
//! tiers. The producers that wrote last are *active*, and their retries get their first offsets. The
//! others are *summarised*, and their retries are only told that they were stored.
//!
//! The table never guesses. A producer begins a tag at zero unless it is declared unable to, and an item
//! that could be the retry of a forgotten one is not stored.
//!
//! [`ProducerSequence`]: crate::Serial

mod eviction;
mod lost;
mod moved;
mod quotas;
mod retry_filter;
mod staged;
mod window;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    EpochStart, ProducerBatch, ProducerSequence, Published, Refusal, ShardLimit, Spaces, Stamp, Tag,
};
use quotas::{Key, QuotaLeft, Quotas, Usage};
use window::{CHUNK_WINDOWS, Summary, Window};

pub(super) use moved::MovedProducers;
pub(super) use window::{BATCHES, MAX_SEQUENCE, Verdict};

/// An active producer takes about as much memory as this many windows, besides its own.
const WINDOWS_PER_PRODUCER: usize = 3;
const MAX_PAIRS: usize = 8_000_000;
const MAX_PRODUCERS: usize = 250_000;
/// Well above how long clients retry.
const IDLE_MS: u64 = 15 * 60_000;
/// Looking for idle producers is a walk over all that are summarised.
const SWEEP_PAUSE_MS: u64 = 10_000;

/// The size of a shard's table of producers. It is fixed when the shard is founded, and every
/// founder must have the same. Only a simulation has a reason to change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerLimits {
    /// Above this many windows, the producers that have been silent longest are summarised.
    pub windows: usize,
    /// The table is full at this many producers.
    pub producers: usize,
    /// No producer is forgotten before it has been silent for this long.
    pub idle_ms: u64,
}

impl Default for ProducerLimits {
    fn default() -> Self {
        Self { windows: 200_000, producers: MAX_PRODUCERS, idle_ms: IDLE_MS }
    }
}

/// Producers choose their own ids, so those are kept in trees or under a random hash, where they cannot
/// be made to collide.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Producers {
    limits: ProducerLimits,
    /// Nothing may depend on its order, which differs between replicas.
    #[serde(serialize_with = "in_order")]
    active: Active,
    /// None of these is active. One whose tags were all retired stays, with no windows. Otherwise it
    /// would have to be taken for one that may have been forgotten.
    summarised: BTreeMap<Key, Producer<Summary>>,
    active_pairs: usize,
    summarised_pairs: usize,
    owners: Quotas,
    next_sweep_ms: u64,
    /// No summary has a tag that was retired by this stamp.
    retired_through: Stamp,
}

#[derive(Serialize, Deserialize)]
struct Producer<W> {
    heard_ms: u64,
    /// Set if it may have been forgotten before: the latest time that its batches had declared then.
    doubt_ms: Option<u64>,
    windows: W,
}

type Active = foldhash::HashMap<Key, Producer<FxHashMap<Tag, Window>>>;

fn in_order<S: Serializer>(active: &Active, serializer: S) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(active).serialize(serializer)
}

fn key_of(part: ProducerBatch) -> Key {
    (part.serial.owner, part.serial.source)
}

impl Producers {
    pub fn new(limits: ProducerLimits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Judges an item that declares `time_ms`, and has `settle` store it or not. It is remembered if
    /// it was new and stored. Doing both at once takes one lookup. Call [`Self::limit_windows`] first.
    #[inline]
    pub fn judge(
        &mut self,
        (tag, part, time_ms): (Tag, ProducerBatch, u64),
        now_ms: u64,
        settle: impl FnOnce(Result<Verdict, Refusal>) -> Result<Published, Refusal>,
    ) -> Result<Published, Refusal> {
        let key = key_of(part);
        if let Some(producer) = self.active.get_mut(&key)
            && let Some(window) = producer.windows.get_mut(&tag)
        {
            producer.heard_ms = now_ms;
            let verdict = window.check(part, time_ms);
            let is_new = matches!(verdict, Ok(Verdict::New));
            let at = settle(verdict)?;
            if is_new {
                window.record(part, time_ms, at);
            }
            return Ok(at);
        }
        let window = self.hear(key, tag, now_ms);
        let verdict = self.check(window, part, time_ms);
        let is_new = matches!(verdict, Ok(Verdict::New));
        let at = settle(verdict)?;
        if is_new {
            let mut window = window.unwrap_or(Window::EMPTY);
            window.record(part, time_ms, at);
            self.set_window(key, tag, Some(window), now_ms);
        }
        Ok(at)
    }

    /// Remembers the parts of one item as stored one after another from `at`, if each is new and in
    /// sequence. Otherwise it remembers none. Call [`Self::limit_windows`] first.
    pub fn record_if_all_new(
        &mut self,
        (tag, parts, time_ms): (Tag, &[ProducerBatch], u64),
        mut at: Published,
        now_ms: u64,
    ) -> bool {
        if self.claim_sequences(tag, parts) {
            for &part in parts {
                let producer = self.active.get_mut(&key_of(part)).expect("it has a window");
                producer.heard_ms = now_ms;
                producer.windows.get_mut(&tag).expect("it was claimed").record(part, time_ms, at);
                at.offset += u64::from(part.count);
            }
            return true;
        }
        let before = Vec::from_iter(parts.iter().map(|&it| self.hear(key_of(it), tag, now_ms)));
        // The item's time is that of its latest part, so it cannot show that another is no retry.
        let is_in_doubt = |(&part, window): (&ProducerBatch, &Option<Window>)| {
            window.is_none() && self.doubt_ms(key_of(part)).is_some()
        };
        if parts.iter().zip(&before).any(is_in_doubt) {
            return false;
        }
        for (done, &part) in parts.iter().enumerate() {
            let if_new = |verdict| match verdict {
                Ok(Verdict::New) => Ok(at),
                _ => Err(Refusal::SendSingly),
            };
            if self.judge((tag, part, time_ms), now_ms, if_new).is_err() {
                for (&part, window) in parts[..done].iter().zip(before) {
                    self.set_window(key_of(part), tag, window, now_ms);
                }
                return false;
            }
            at.offset += u64::from(part.count);
        }
        true
    }

    /// The usual case of a merged item, which copies no window: each part just follows on in the window
    /// of an active producer. If so, all must then be recorded. If not, nothing has changed.
    fn claim_sequences(&mut self, tag: Tag, parts: &[ProducerBatch]) -> bool {
        let fails = |&part| !self.active_window(part, tag).is_some_and(|it| it.claim(part));
        let Some(claimed) = parts.iter().position(fails) else { return true };
        for &part in parts[..claimed].iter().rev() {
            self.active_window(part, tag).expect("it was claimed").release(part);
        }
        false
    }

    #[inline]
    fn active_window(&mut self, part: ProducerBatch, tag: Tag) -> Option<&mut Window> {
        self.active.get_mut(&key_of(part))?.windows.get_mut(&tag)
    }

    /// Whether a part that begins an epoch may repeat some records that were stored in other parts.
    pub fn may_overlap(&self, tag: Tag, part: ProducerBatch, opening: &EpochStart) -> bool {
        let key = key_of(part);
        match self.window(key, tag) {
            Some(window) => window.may_overlap(part, opening),
            None => self.doubt_ms(key).is_some_and(|doubt_ms| opening.first_ms <= doubt_ms),
        }
    }

    /// Whether a part may have been stored whole under an earlier epoch.
    pub fn may_be_renumbered(&self, tag: Tag, part: ProducerBatch, time_ms: u64) -> bool {
        self.window(key_of(part), tag).is_some_and(|it| it.may_be_renumbered(part, time_ms))
    }

    /// Whether a part comes behind the first of an epoch in which nothing is known to be stored.
    pub fn follows_opening(&self, tag: Tag, part: ProducerBatch) -> bool {
        let (key, ProducerSequence { epoch, first, .. }) = (key_of(part), part.serial);
        let is_later = match self.window(key, tag) {
            Some(window) => epoch > window.epoch,
            None => epoch > 0 && self.doubt_ms(key).is_some(),
        };
        is_later && first > 0 && part.evidence.checksum.is_some()
    }

    fn window(&self, key: Key, tag: Tag) -> Option<Window> {
        match self.active.get(&key) {
            Some(producer) => producer.windows.get(&tag).copied(),
            None => self.summarised.get(&key).and_then(|producer| producer.windows.get(tag)),
        }
    }

    /// Notes that a producer has sent something, and gives its window on the tag.
    fn hear(&mut self, key: Key, tag: Tag, now_ms: u64) -> Option<Window> {
        if let Some(producer) = self.active.get_mut(&key) {
            producer.heard_ms = now_ms;
            return producer.windows.get(&tag).copied();
        }
        let room = self.limits.windows.saturating_sub(self.windows() + WINDOWS_PER_PRODUCER);
        let producer = self.summarised.get_mut(&key)?;
        producer.heard_ms = now_ms;
        let window = producer.windows.get(tag);
        // Wide producers that pushed each other out would be unpacked whole for every request.
        if producer.windows.len() <= room.max(CHUNK_WINDOWS) {
            self.reactivate(key);
        }
        window
    }

    /// Sets a producer's window on a tag, or that it has none.
    fn set_window(&mut self, key: Key, tag: Tag, window: Option<Window>, now_ms: u64) {
        let (owner, has) = (key.0, usize::from(window.is_some()));
        let had = if let Some(producer) = self.summarised.get_mut(&key) {
            let had = usize::from(producer.windows.get(tag).is_some());
            producer.windows.set(tag, window);
            self.summarised_pairs = self.summarised_pairs + has - had;
            had
        } else {
            let producer = self.active.entry(key).or_insert_with(|| {
                self.owners.charge(owner, Usage { producers: 1, pairs: 0 });
                let doubt_ms = self.owners.doubt_ms(key);
                Producer { heard_ms: now_ms, doubt_ms, windows: FxHashMap::default() }
            });
            producer.heard_ms = now_ms;
            let old = match window {
                Some(window) => producer.windows.insert(tag, window),
                None => producer.windows.remove(&tag),
            };
            self.active_pairs = self.active_pairs + has - usize::from(old.is_some());
            usize::from(old.is_some())
        };
        let is_like_a_stranger = |it: &Producer<FxHashMap<_, _>>| {
            it.windows.is_empty() && it.doubt_ms == self.owners.doubt_ms(key)
        };
        let is_gone = has == 0 && self.active.get(&key).is_some_and(is_like_a_stranger);
        if is_gone {
            self.active.remove(&key);
        }
        self.owners.charge(owner, Usage { producers: 0, pairs: has.saturating_sub(had) });
        self.owners
            .refund(owner, Usage { producers: is_gone.into(), pairs: had.saturating_sub(has) });
    }

    /// If the producer may have been forgotten, the latest time that its batches had declared.
    fn doubt_ms(&self, key: Key) -> Option<u64> {
        match (self.active.get(&key), self.summarised.get(&key)) {
            (Some(producer), _) => producer.doubt_ms,
            (_, Some(producer)) => producer.doubt_ms,
            (None, None) => self.owners.doubt_ms(key),
        }
    }

    fn check(
        &self,
        window: Option<Window>,
        part: ProducerBatch,
        time_ms: u64,
    ) -> Result<Verdict, Refusal> {
        if let Some(window) = window {
            return window.check(part, time_ms);
        }
        let key = key_of(part);
        match (self.doubt_ms(key), part.serial.first) {
            (Some(doubt_ms), _) if time_ms <= doubt_ms => Err(Refusal::MayBeStored),
            _ if !self.fits_new_window(key) => Err(Refusal::NoRoom(ShardLimit::Producers)),
            (_, 0) => Ok(Verdict::New),
            (Some(_), _) => Err(Refusal::UnknownProducer),
            (None, _) if part.evidence.may_begin_midway => Ok(Verdict::New),
            (None, _) => Err(Refusal::OutOfOrder),
        }
    }

    fn fits_new_window(&self, key: Key) -> bool {
        let room = self.room(key.0);
        let is_known = self.active.contains_key(&key) || self.summarised.contains_key(&key);
        room.for_pair && (is_known || room.for_producer)
    }

    fn room(&self, owner: u64) -> QuotaLeft {
        self.owners.room(owner, self.usage(), self.limit())
    }

    fn limit(&self) -> Usage {
        Usage { producers: self.limits.producers, pairs: MAX_PAIRS }
    }

    /// How full the table is. At 100, the new producers of an owner that has most of it are refused.
    pub fn percent_full(&self) -> u8 {
        self.percent_of(self.usage())
    }

    fn percent_of(&self, Usage { producers, pairs }: Usage) -> u8 {
        let share = |used: usize, limit: usize| (100 * used.min(limit) / limit) as u8;
        share(pairs, MAX_PAIRS).max(share(producers, self.limits.producers))
    }

    /// Whether the totals are right, as they are in any table that a shard made.
    pub fn is_sound(&self) -> bool {
        let active = || self.active.iter().map(|(&key, it)| (key, it.windows.len()));
        let summarised = || self.summarised.iter().map(|(&key, it)| (key, it.windows.len()));
        self.active_pairs == active().map(|it| it.1).sum::<usize>()
            && self.summarised_pairs == summarised().map(|it| it.1).sum::<usize>()
            && self.active.keys().all(|key| !self.summarised.contains_key(key))
            && self.owners.adds_up(active().chain(summarised()))
            && (1..=MAX_PRODUCERS).contains(&self.limits.producers)
    }

    fn usage(&self) -> Usage {
        Usage { producers: self.producers(), pairs: self.pairs() }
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

    fn reactivate(&mut self, key: Key) {
        let Some(producer) = self.summarised.remove(&key) else { return };
        let Producer { heard_ms, doubt_ms, windows: summary } = producer;
        let windows = FxHashMap::from_iter(summary.windows());
        self.summarised_pairs -= summary.len();
        self.active_pairs += windows.len();
        self.active.insert(key, Producer { heard_ms, doubt_ms, windows });
    }

    /// Summarises some producers if too many are active.
    #[inline]
    pub fn limit_windows(&mut self, retired: &Spaces) {
        if self.windows() > self.limits.windows {
            self.summarise_oldest(retired);
        }
    }

    /// Frees an eighth of the windows, so that many newcomers share the cost of the sort.
    #[cold]
    fn summarise_oldest(&mut self, retired: &Spaces) {
        let ages = self.active.iter().map(|(&key, producer)| (producer.heard_ms, key));
        let mut oldest_first = Vec::from_iter(ages);
        oldest_first.sort_unstable();
        for (_, key) in oldest_first {
            if self.windows() <= self.limits.windows / 8 * 7 {
                break;
            }
            let Producer { heard_ms, doubt_ms, windows } =
                self.active.remove(&key).expect("it was just listed");
            let had = windows.len();
            let summary = Summary::new(windows.into_iter().filter(|it| !retired.has(it.0)));
            let has = summary.len();
            self.active_pairs -= had;
            self.summarised_pairs += has;
            self.owners.refund(key.0, Usage { producers: 0, pairs: had - has });
            self.summarised.insert(key, Producer { heard_ms, doubt_ms, windows: summary });
        }
    }
}
