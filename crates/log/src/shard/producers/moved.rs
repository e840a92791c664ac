//! The part of the producer table that goes with tags to another shard.

use serde::{Deserialize, Serialize};

use super::Producers;
use super::owners::{Forgotten, Key};
use super::window::{Summary, Window};
use crate::{Refusal, Spaces, Tag};

/// A move must fit in one message, so it waits while its summaries take more than this.
const MAX_MOVED_BYTES: usize = 4 << 20;
/// What a moved summary takes besides its own bytes.
const MOVED_OVERHEAD_BYTES: usize = 30;
/// So many windows are moved in full as well.
const MAX_MOVED_WINDOWS: usize = 20_000;

/// What the table knows of the tags in a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::shard) struct MovedProducers {
    summaries: Vec<(Key, Summary)>,
    /// Some of the same again, with their offsets.
    windows: Vec<(Key, Tag, Window)>,
    forgotten: Vec<(u64, Forgotten)>,
}

impl MovedProducers {
    /// Its size, counted in windows.
    pub fn len(&self) -> usize {
        let bytes: usize = self.summaries.iter().map(|(_, summary)| summary.bytes()).sum();
        let overhead = MOVED_OVERHEAD_BYTES * (self.summaries.len() + self.forgotten.len());
        self.windows.len() + (bytes + overhead) / 128
    }
}

impl Producers {
    /// All that must go with `tags`, which are in order. Once they are sealed this only shrinks,
    /// so a seal that is repeated is never too large.
    pub fn pack(&mut self, tags: &[Tag]) -> Result<MovedProducers, Refusal> {
        let moved = if self.are_moves_paused { None } else { self.try_pack(tags) };
        self.are_moves_paused = moved.is_none();
        moved.ok_or(Refusal::Busy)
    }

    fn try_pack(&self, tags: &[Tag]) -> Option<MovedProducers> {
        let is_moving = |(tag, _): &(Tag, Window)| tags.binary_search(tag).is_ok();
        let active = self.active.iter().map(|(&key, producer)| {
            let windows = producer.windows.iter().map(|(&tag, &window)| (tag, window));
            (key, Vec::from_iter(windows.filter(is_moving)))
        });
        let summarised = self.summarised.iter().map(|(&key, producer)| {
            (key, Vec::from_iter(producer.windows.windows().filter(is_moving)))
        });
        let (mut summaries, mut windows, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (key, mut moving) in active.chain(summarised).filter(|it| !it.1.is_empty()) {
            // The order of a hash map may differ between replicas.
            moving.sort_unstable_by_key(|&(tag, _)| tag);
            let summary = Summary::new(moving.iter().copied());
            bytes += summary.bytes() + MOVED_OVERHEAD_BYTES;
            if bytes > MAX_MOVED_BYTES {
                return None;
            }
            summaries.push((key, summary));
            if windows.len() + moving.len() <= MAX_MOVED_WINDOWS && self.active.contains_key(&key) {
                windows.extend(moving.into_iter().map(|(tag, window)| (key, tag, window)));
            }
        }
        Some(MovedProducers { summaries, windows, forgotten: self.owners.all_forgotten() })
    }

    /// Takes in the producers of the tags that have arrived. They count as heard just now.
    pub fn unpack(
        &mut self,
        MovedProducers { summaries, windows, forgotten }: MovedProducers,
        has_arrived: impl Fn(Tag) -> bool,
        now_ms: u64,
        retired: &Spaces,
    ) {
        // A producer that was never forgotten here may have been forgotten there.
        for (owner, forgotten) in forgotten {
            self.owners.note_forgotten(owner, forgotten);
            let keys = (owner, 0)..=(owner, forgotten.highest_id);
            let active = self.active.range_mut(keys.clone()).map(|it| &mut it.1.doubt_ms);
            let summarised = self.summarised.range_mut(keys).map(|it| &mut it.1.doubt_ms);
            active.chain(summarised).for_each(|it| *it = Some(forgotten.peak_ms).max(*it));
        }
        let summarised = summaries.iter().flat_map(|(key, summary)| {
            summary.windows().map(move |(tag, window)| (*key, tag, window))
        });
        let mut previous = None;
        for (key, tag, window) in summarised.chain(windows).filter(|it| has_arrived(it.1)) {
            if previous.replace(key) != Some(key) {
                self.limit_windows(retired);
                self.reactivate(key);
            }
            self.set_window(key, tag, Some(window), now_ms);
        }
    }
}
