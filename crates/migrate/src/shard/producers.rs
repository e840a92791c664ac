//! The sequence numbers of idempotent producers, by which a shard recognises their retries.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagline_log::{ProducerLimits, Stamp, Tag};

use super::entry::Part;

const MAX_SEQUENCE: u32 = i32::MAX as u32;
const MAX_STORED: u32 = 1 << 30;
/// How much the copies for further owners may add to a table. Each is a small part of its limit.
const MAX_COPIED_PRODUCERS: usize = 60_000;
const MAX_COPIED_PAIRS: usize = 1_000_000;

#[derive(Default)]
pub struct Producers {
    windows: BTreeMap<u64, BTreeMap<Tag, Window>>,
    pairs: usize,
    highest_forgotten: Option<u64>,
}

/// What one producer has stored in one tag, laid out as in format 18.
#[derive(Clone, Copy, Default, Serialize)]
struct Window {
    epoch: u16,
    next: u32,
    /// So many sequence numbers before `next` are known to be stored.
    stored: u32,
    peak_ms: u64,
    /// Newest first.
    batches: [Batch; 5],
    unanswered: Option<()>,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Batch {
    count: u32,
    checksums: [Option<()>; 2],
    at: Published,
}

/// A batch's offset, and when it was logged.
type Published = (u64, u64);

impl Window {
    fn record(&mut self, Part { epoch, first, count, .. }: Part, at: Published) {
        if self.epoch != epoch {
            *self = Self { epoch, ..Self::default() };
        }
        self.batches.rotate_right(1);
        self.batches[0] = Batch { count, at, ..Batch::default() };
        self.next = first.wrapping_add(count) & MAX_SEQUENCE;
        self.stored = self.stored.saturating_add(count).min(MAX_STORED);
    }
}

impl Producers {
    /// Remembers an item's batches as stored one after another from `at`, if each is the next of its
    /// producer. Says whether they were.
    pub fn record_if_new(&mut self, tag: Tag, parts: &[Part], mut at: Published) -> bool {
        let mut changed = BTreeMap::<u64, Window>::new();
        for &part in parts {
            let stored = || self.windows.get(&part.producer)?.get(&tag);
            let known = changed.get(&part.producer).or_else(stored).copied();
            let is_next = match known {
                None => part.first == 0 || Some(part.producer) <= self.highest_forgotten,
                Some(window) if window.epoch == part.epoch => part.first == window.next,
                Some(window) => window.epoch < part.epoch && part.first == 0,
            };
            if !is_next {
                return false;
            }
            changed.entry(part.producer).or_insert(known.unwrap_or_default()).record(part, at);
            at.0 += u64::from(part.count);
        }
        changed.into_iter().for_each(|(producer, window)| self.set(producer, tag, window));
        true
    }

    fn set(&mut self, producer: u64, tag: Tag, window: Window) {
        let old = self.windows.entry(producer).or_default().insert(tag, window);
        self.pairs += usize::from(old.is_none());
    }

    /// What a full table refused or forgot is not worked out here.
    pub fn check_room<T: Table>(&self) -> Result<()> {
        ensure!(
            self.pairs < T::MAX_PAIRS && self.windows.len() < 250_000,
            "its table of producers is full. Run the old release for a minute without producers, and \
             stop it again"
        );
        Ok(())
    }

    pub fn adopt(&mut self, moved: Self, has_arrived: impl Fn(Tag) -> bool) {
        self.highest_forgotten = self.highest_forgotten.max(moved.highest_forgotten);
        for (producer, windows) in moved.windows {
            for (tag, window) in windows.into_iter().filter(|&(tag, _)| has_arrived(tag)) {
                self.set(producer, tag, window);
            }
        }
    }

    /// The table of format 18, which keeps each user's producers apart. The old formats did not say whose
    /// a producer was, so each of the `owners` gets a copy. If those would crowd the table, the producers that
    /// have been silent longest count as forgotten. `peak_ms` gives the latest time that was declared in a tag,
    /// unless the tag is gone.
    pub fn in_format_18(
        &self,
        owners: &[u64],
        (uptime_ms, logged_ms): (u64, u64),
        peak_ms: impl Fn(Tag) -> Option<u64>,
    ) -> impl Serialize {
        let mut newest_first = Vec::from_iter(&self.windows);
        newest_first.sort_by_cached_key(|(id, windows)| {
            Reverse((windows.values().map(|it| it.batches[0].at.1).max(), **id))
        });
        let (mut active, mut producers, mut pairs) = (BTreeMap::new(), 0, 0);
        let (mut highest_forgotten, mut forgotten_ms) = (self.highest_forgotten, logged_ms);
        let copies = owners.len().saturating_sub(1);
        for (&producer, windows) in newest_first {
            let with_peak =
                |(&tag, &window)| Some((tag, Window { peak_ms: peak_ms(tag)?, ..window }));
            let windows = Vec::from_iter(windows.iter().filter_map(with_peak));
            if (producers + 1) * copies > MAX_COPIED_PRODUCERS
                || (pairs + windows.len()) * copies > MAX_COPIED_PAIRS
            {
                highest_forgotten = highest_forgotten.max(Some(producer));
                forgotten_ms = windows.iter().map(|it| it.1.peak_ms).fold(forgotten_ms, u64::max);
                continue;
            }
            (producers, pairs) = (producers + 1, pairs + windows.len());
            for &owner in owners {
                active.insert((owner, producer), (uptime_ms, None::<u64>, windows.clone()));
            }
        }
        let usage = owners.iter().map(|&owner| (owner, producers, pairs));
        let usage = Vec::from_iter(usage.filter(|_| !active.is_empty()));
        let forgotten = |&owner| Some((owner, highest_forgotten?, forgotten_ms));
        let forgotten: Vec<(u64, _, _)> = owners.iter().filter_map(forgotten).collect();
        let (summarised, excess) = (Vec::<()>::new(), Vec::<()>::new());
        let (counts, next_sweep_ms) = ((pairs * owners.len(), 0_usize), 0_u64);
        let quotas = (usage, excess, forgotten);
        (ProducerLimits::default(), active, summarised, counts, quotas, next_sweep_ms, Stamp::ZERO)
    }
}

/// One format's table, as it was stored.
pub trait Table: DeserializeOwned + Into<Producers> {
    const MAX_PAIRS: usize;
    /// The part that went with a move.
    type Moved: DeserializeOwned + Into<Producers>;
}

#[derive(Deserialize)]
pub struct Table14 {
    all: Moved14,
    _next_sweep_ms: u64,
}

#[derive(Deserialize)]
pub struct Moved14 {
    pairs: Vec<Pair14>,
    highest_forgotten: Option<u64>,
}

#[derive(Deserialize)]
struct Pair14 {
    tag: Tag,
    producer: u64,
    epoch: u16,
    /// The first sequence number and the count of each, oldest first.
    batches: Vec<(u32, u32, Published)>,
}

impl Table for Table14 {
    const MAX_PAIRS: usize = 200_000;
    type Moved = Moved14;
}

impl From<Table14> for Producers {
    fn from(table: Table14) -> Self {
        table.all.into()
    }
}

impl From<Moved14> for Producers {
    fn from(Moved14 { pairs, highest_forgotten }: Moved14) -> Self {
        let mut all = Self { highest_forgotten, ..Self::default() };
        for Pair14 { tag, producer, epoch, batches } in pairs {
            let mut window = Window::default();
            for (first, count, at) in batches {
                window.record(Part { producer, epoch, first, count }, at);
            }
            all.set(producer, tag, window);
        }
        all
    }
}

#[derive(Deserialize)]
pub struct Table15 {
    /// Each producer comes with the time at which it was last heard.
    active: BTreeMap<u64, (u64, BTreeMap<Tag, Window15>)>,
    summarised: BTreeMap<u64, (u64, Bytes)>,
    _pairs: (usize, usize),
    highest_forgotten: Option<u64>,
    _sweep: (u64, bool),
}

#[derive(Deserialize)]
pub struct Moved15 {
    summaries: Vec<(u64, Bytes)>,
    windows: Vec<(u64, Tag, Window15)>,
    highest_forgotten: Option<u64>,
}

#[derive(Deserialize)]
struct Window15 {
    epoch: u16,
    next: u32,
    /// The count of each, and whether it stands for several whose bounds are forgotten. Newest first.
    batches: [(u32, bool, Published); 5],
}

impl Table for Table15 {
    const MAX_PAIRS: usize = 8_000_000;
    type Moved = Moved15;
}

impl From<Table15> for Producers {
    fn from(Table15 { active, summarised, highest_forgotten, .. }: Table15) -> Self {
        let summaries = summarised.into_iter().map(|(id, (_, summary))| (id, summary)).collect();
        let windows = active
            .into_iter()
            .flat_map(|(id, (_, all))| all.into_iter().map(move |(tag, window)| (id, tag, window)));
        Moved15 { summaries, windows: windows.collect(), highest_forgotten }.into()
    }
}

impl From<Moved15> for Producers {
    fn from(Moved15 { summaries, windows, highest_forgotten }: Moved15) -> Self {
        let mut all = Self { highest_forgotten, ..Self::default() };
        for (producer, summary) in summaries {
            let ranges: Vec<(u64, u16, u32, u32)> =
                postcard::from_bytes(&summary).unwrap_or_default();
            let mut bits = 0;
            for (step, epoch, next, stored) in ranges {
                bits += step;
                let window = Window { epoch, next, stored, ..Window::default() };
                all.set(producer, Tag::from_bits(bits), window);
            }
        }
        for (producer, tag, Window15 { epoch, next, batches }) in windows {
            let stored = batches.iter().map(|it| it.0).fold(0, u32::saturating_add).min(MAX_STORED);
            let batches = batches.map(|(count, is_merged, at)| match is_merged {
                true => Batch::default(),
                false => Batch { count, at, ..Batch::default() },
            });
            all.set(producer, tag, Window { epoch, next, stored, batches, ..Window::default() });
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;
    use tagline_log::format::encode;

    use super::*;

    #[test]
    fn with_many_users_only_the_latest_producers_are_copied_and_the_rest_count_as_forgotten() {
        let table = |ids: std::ops::Range<u64>, highest_forgotten| {
            let mut all = Producers { highest_forgotten, ..Producers::default() };
            for producer in ids {
                let part = Part { producer, epoch: 0, first: 0, count: 1 };
                all.record_if_new(Tag::local(ShardId(1), 1, 0), &[part], (producer, producer));
            }
            encode(&all.in_format_18(&Vec::from_iter(0..=100), (0, 0), |_| Some(0)))
        };
        assert!(table(0..4_000, None) == table(3_400..4_000, Some(3_399)));
    }
}
