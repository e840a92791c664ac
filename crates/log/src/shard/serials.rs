//! Exactly-once for sources that number their own items, tag by tag: see [`Serial`].

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Mark, Published, Refusal, Serial, Spaces, Tag};

/// How many of a source's slices can still be recognised when they come again.
const REMEMBERED: usize = 5;
/// At this many pairs of tag and source, the idle and the retired are forgotten. If none is, new
/// ones wait.
pub(super) const MAX_SOURCES: usize = 200_000;
/// A forgotten source's retry would be stored again, so this is well above how long clients retry.
pub(super) const IDLE_MS: u64 = 15 * 60_000;
/// Looking for idle sources is a walk over all of them.
const SWEEP_PAUSE_MS: u64 = 1000;
/// A move must fit in a message, so it waits while more of its sources than this are not idle.
pub(super) const MAX_MOVED_SOURCES: usize = 50_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Serials {
    sources: FxHashMap<(Tag, u64), Source>,
    /// No source above this was ever forgotten, so one that is unknown must start from zero.
    highest_forgotten: Option<u64>,
    next_sweep_ms: u64,
}

/// The sources of the tags in a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MovedSerials {
    sources: Vec<((Tag, u64), Source)>,
    highest_forgotten: Option<u64>,
}

impl MovedSerials {
    pub fn len(&self) -> usize {
        self.sources.len()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Source {
    epoch: u16,
    /// Never empty.
    recent: VecDeque<Remembered>,
}

impl Source {
    fn is_idle(&self, now_ms: u64) -> bool {
        self.recent.iter().all(|it| now_ms.saturating_sub(it.at.logged_ms) >= IDLE_MS)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Remembered {
    first: u32,
    count: u32,
    at: Published,
}

pub(super) enum Verdict {
    New,
    Repeat(Published),
}

impl Serials {
    pub fn check(&self, tag: Tag, serial: Serial, count: u32) -> Result<Verdict, Refusal> {
        let expected = match self.sources.get(&(tag, serial.source)) {
            None if Some(serial.source) <= self.highest_forgotten => serial.first,
            None => 0,
            Some(source) if serial.epoch < source.epoch => return Err(Refusal::Replaced),
            Some(source) if serial.epoch > source.epoch => 0,
            Some(Source { recent, .. }) => {
                if let Some(same) =
                    recent.iter().find(|it| (it.first, it.count) == (serial.first, count))
                {
                    return Ok(Verdict::Repeat(same.at));
                }
                recent
                    .back()
                    .map_or(0, |last| last.first.wrapping_add(last.count) & i32::MAX as u32)
            }
        };
        if serial.first == expected { Ok(Verdict::New) } else { Err(Refusal::OutOfOrder) }
    }

    /// Makes sure that a slice of this source can be [recorded](Self::record).
    pub fn make_room(
        &mut self,
        tag: Tag,
        serial: Serial,
        now_ms: u64,
        retired: &Spaces,
    ) -> Result<(), Refusal> {
        if self.sources.len() < MAX_SOURCES || self.sources.contains_key(&(tag, serial.source)) {
            return Ok(());
        } else if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms.saturating_add(SWEEP_PAUSE_MS);
            self.sources.retain(|&(tag, _), _| !retired.has(tag));
            self.forget_idle(now_ms);
        }
        (self.sources.len() < MAX_SOURCES).then_some(()).ok_or(Refusal::Busy)
    }

    pub fn record(&mut self, tag: Tag, serial: Serial, mark: &Mark) {
        let source = self.sources.entry((tag, serial.source)).or_default();
        if source.epoch != serial.epoch {
            source.recent.clear();
        } else if source.recent.len() == REMEMBERED {
            source.recent.pop_front();
        }
        source.epoch = serial.epoch;
        let at = Published { offset: mark.offset, logged_ms: mark.logged_ms };
        source.recent.push_back(Remembered { first: serial.first, count: mark.count, at });
    }

    /// All that must go with `tags`, which are in order. Once they are sealed this only shrinks.
    pub fn pack(&self, tags: &[Tag], now_ms: u64) -> Result<MovedSerials, Refusal> {
        let moving = self.sources.iter().filter(|(key, _)| tags.binary_search(&key.0).is_ok());
        let (idle, mut busy): (Vec<_>, Vec<_>) = moving.partition(|(_, it)| it.is_idle(now_ms));
        if busy.len() > MAX_MOVED_SOURCES {
            return Err(Refusal::Busy);
        }
        busy.sort_unstable_by_key(|&(key, _)| key);
        Ok(MovedSerials {
            sources: busy.into_iter().map(|(&key, source)| (key, source.clone())).collect(),
            highest_forgotten: idle.iter().map(|(key, _)| key.1).max().max(self.highest_forgotten),
        })
    }

    pub fn unpack(&mut self, moved: MovedSerials, has_arrived: impl Fn(Tag) -> bool) {
        self.sources.extend(moved.sources.into_iter().filter(|(key, _)| has_arrived(key.0)));
        self.highest_forgotten = self.highest_forgotten.max(moved.highest_forgotten);
    }

    fn forget_idle(&mut self, now_ms: u64) {
        let idle = self.sources.extract_if(|_, source| source.is_idle(now_ms));
        self.highest_forgotten = idle.map(|(key, _)| key.1).max().max(self.highest_forgotten);
    }
}
