//! The stored batches that a producer may still send again under a new epoch, if it does not wait
//! for one connection's answers before it goes on through another.
//!
//! It is done with a batch once five later ones have come through the same [`ProducerConnection`]. Any other
//! batch may be unanswered for as long as the producer likes. Memory is bounded, so the older of
//! those are remembered only roughly. A retry is never missed, but a new batch can be taken for one.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::window::BATCHES;
use crate::ProducerConnection;

/// Enough for each replica of three to have led while a producer's batches are in flight.
const LISTED: usize = 3 * BATCHES;
/// A time that is further ahead of the log's than this may not be passed by its producer for long.
const MAX_LEAD_MS: u64 = 60 * 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RetryFilter {
    /// Newest first, with at most five of each pipeline.
    listed: [Option<Entry>; LISTED],
    /// Those for which the list had no room.
    unlisted: Filter,
    /// The same, if their times were in the future. One of them would otherwise have all that
    /// `unlisted` ever gathers held against every new batch.
    unlisted_ahead: Filter,
}

/// A Bloom filter of checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Filter {
    /// Each checksum sets one bit in each word.
    words: [u64; 3],
    /// None of its batches declared a later time.
    peak_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    via: ProducerConnection,
    checksum: NonZeroU32,
    time_ms: u64,
}

impl RetryFilter {
    /// For batches of which only the latest time is known.
    pub fn any_until(peak_ms: u64) -> Self {
        Self { unlisted: Filter { words: [u64::MAX; 3], peak_ms }, ..Self::default() }
    }

    pub fn may_include(&self, checksum: NonZeroU32, time_ms: u64) -> bool {
        self.listed.iter().flatten().any(|it| it.checksum == checksum)
            || self.unlisted.may_include(checksum, time_ms)
            || self.unlisted_ahead.may_include(checksum, time_ms)
    }

    pub fn add(
        &mut self,
        via: ProducerConnection,
        checksum: NonZeroU32,
        time_ms: u64,
        logged_ms: u64,
    ) {
        let mut alike = (0..LISTED).filter(|&at| self.listed[at].is_some_and(|it| it.via == via));
        let answered = alike.nth(BATCHES - 1);
        if let (None, Some(oldest)) = (answered, self.listed[LISTED - 1]) {
            let is_ahead = oldest.time_ms.saturating_sub(logged_ms) > MAX_LEAD_MS;
            let filter = if is_ahead { &mut self.unlisted_ahead } else { &mut self.unlisted };
            filter.add(oldest.checksum, oldest.time_ms);
        }
        self.listed.copy_within(..answered.unwrap_or(LISTED - 1), 1);
        self.listed[0] = Some(Entry { via, checksum, time_ms });
    }
}

impl Filter {
    fn may_include(&self, checksum: NonZeroU32, time_ms: u64) -> bool {
        time_ms <= self.peak_ms
            && self.words.iter().zip(bits_of(checksum)).all(|(word, bit)| word & bit != 0)
    }

    fn add(&mut self, checksum: NonZeroU32, time_ms: u64) {
        self.words.iter_mut().zip(bits_of(checksum)).for_each(|(word, bit)| *word |= bit);
        self.peak_ms = self.peak_ms.max(time_ms);
    }
}

fn bits_of(checksum: NonZeroU32) -> [u64; 3] {
    [0, 6, 12].map(|shift| 1 << (checksum.get() >> shift & 63))
}
