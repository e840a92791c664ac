//! The part of the producer table that goes with tags to another shard.

use serde::{Deserialize, Serialize};

use super::Producers;
use super::quotas::{EvictedBounds, Key};
use super::window::{Summary, Window};
use crate::format::encoded_len;
use crate::{Spaces, Tag};

/// The most that the producers in one handover take on the wire. The summary of a single producer
/// always fits, even with as many tags as a move can have.
const MAX_MOVED_BYTES: usize = 4 << 20;
/// What a moved summary takes besides its own bytes.
const MOVED_OVERHEAD_BYTES: usize = 30;

/// What the table knows of the tags in a move, for a range of producers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::shard) struct MovedProducers {
    summaries: Vec<(Key, Summary)>,
    /// Some of the same again, with their offsets.
    windows: Vec<(Key, Tag, Window)>,
    forgotten: Vec<(u64, EvictedBounds)>,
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
    /// What must go with `tags`, which are in order, for as many producers from `first` on as fit in
    /// a handover. Also gives the first that did not fit.
    pub fn pack(&self, tags: &[Tag], first: Key) -> (MovedProducers, Option<Key>) {
        // A producer can change tiers between two handovers, so only its key says which it is in.
        let active = self.active.keys().copied().filter(|&key| key >= first);
        let mut keys = Vec::from_iter(active.chain(self.summarised.range(first..).map(|it| *it.0)));
        keys.sort();
        let forgotten = self.owners.all_forgotten();
        let mut moved = MovedProducers { summaries: Vec::new(), windows: Vec::new(), forgotten };
        let mut total_bytes = 0;
        for key in keys {
            let moving = self.windows_on(key, tags);
            if moving.is_empty() {
                continue;
            }
            let summary = (key, Summary::new(moving.iter().copied()));
            let mut windows = Vec::new();
            if self.active.contains_key(&key) {
                windows.extend(moving.into_iter().map(|(tag, window)| (key, tag, window)));
            }
            let mut bytes = encoded_len(&(&summary, &windows));
            if bytes > MAX_MOVED_BYTES {
                (bytes, windows) = (encoded_len(&summary), Vec::new());
            }
            total_bytes += bytes;
            if total_bytes > MAX_MOVED_BYTES && !moved.summaries.is_empty() {
                return (moved, Some(key));
            }
            moved.summaries.push(summary);
            moved.windows.append(&mut windows);
        }
        (moved, None)
    }

    /// A known producer's windows on those tags, in order.
    fn windows_on(&self, key: Key, tags: &[Tag]) -> Vec<(Tag, Window)> {
        let is_moving = |(tag, _): &(Tag, Window)| tags.binary_search(tag).is_ok();
        let Some(producer) = self.active.get(&key) else {
            return self.summarised[&key].windows.windows().filter(is_moving).collect();
        };
        let windows = producer.windows.iter().map(|(&tag, &window)| (tag, window));
        let mut moving = Vec::from_iter(windows.filter(is_moving));
        // The order of a hash map may differ between replicas.
        moving.sort_unstable_by_key(|&(tag, _)| tag);
        moving
    }

    /// Takes in the producers of the tags that are arriving. They count as heard just now.
    pub fn unpack(
        &mut self,
        MovedProducers { summaries, windows, forgotten }: MovedProducers,
        is_arriving: impl Fn(Tag) -> bool,
        now_ms: u64,
        retired: &Spaces,
    ) {
        // A producer that was never forgotten here may have been forgotten there.
        for (owner, forgotten) in forgotten {
            self.owners.note_forgotten(owner, forgotten);
            let keys = (owner, 0)..=(owner, forgotten.highest_id);
            let active = self
                .active
                .iter_mut()
                .filter(|it| keys.contains(it.0))
                .map(|it| &mut it.1.doubt_ms);
            let summarised = self.summarised.range_mut(keys.clone()).map(|it| &mut it.1.doubt_ms);
            active.chain(summarised).for_each(|it| *it = Some(forgotten.peak_ms).max(*it));
        }
        let summarised = summaries.iter().flat_map(|(key, summary)| {
            summary.windows().map(move |(tag, window)| (*key, tag, window))
        });
        let mut previous = None;
        for (key, tag, window) in summarised.chain(windows).filter(|it| is_arriving(it.1)) {
            if previous.replace(key) != Some(key) {
                self.limit_windows(retired);
                self.reactivate(key);
            }
            // None may be refused, since its retries would then be stored again.
            let (before, room) = (self.owners.usage(key.0), self.room(key.0));
            self.set_window(key, tag, Some(window), now_ms);
            self.owners.note_excess(key.0, before, room);
        }
    }
}
