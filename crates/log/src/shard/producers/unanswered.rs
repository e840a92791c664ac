//! The stored batches that a producer may still send again under a new epoch, if it does not wait
//! for one connection's answers before it goes on through another.
//!
//! It is done with a batch once five later ones have come through the same [`Pipeline`]. Any other
//! batch may be unanswered for as long as the producer likes. Memory is bounded, so the older of
//! those are remembered only roughly. A retry is never missed, but a new batch can be taken for one.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::window::BATCHES;
use crate::Pipeline;

/// Enough for each replica of three to have led while a producer's batches are in flight.
const LISTED: usize = 3 * BATCHES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unanswered {
    /// Newest first, with at most five of each pipeline.
    listed: [Option<Entry>; LISTED],
    /// A Bloom filter of the checksums for which the list had no room. Each sets one bit in each word.
    unlisted: [u64; 3],
    /// None of those batches declared a later time.
    unlisted_peak_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    via: Pipeline,
    checksum: NonZeroU32,
    time_ms: u64,
}

impl Unanswered {
    /// For batches of which only the latest time is known.
    pub fn any_until(peak_ms: u64) -> Self {
        Self { unlisted: [u64::MAX; 3], unlisted_peak_ms: peak_ms, ..Self::default() }
    }

    pub fn may_include(&self, checksum: NonZeroU32, time_ms: u64) -> bool {
        let is_in_filter =
            self.unlisted.iter().zip(bits_of(checksum)).all(|(word, bit)| word & bit != 0);
        self.listed.iter().flatten().any(|it| it.checksum == checksum)
            || is_in_filter && time_ms <= self.unlisted_peak_ms
    }

    pub fn add(&mut self, via: Pipeline, checksum: NonZeroU32, time_ms: u64) {
        let mut alike = (0..LISTED).filter(|&at| self.listed[at].is_some_and(|it| it.via == via));
        let answered = alike.nth(BATCHES - 1);
        if let (None, Some(oldest)) = (answered, self.listed[LISTED - 1]) {
            self.unlisted
                .iter_mut()
                .zip(bits_of(oldest.checksum))
                .for_each(|(word, bit)| *word |= bit);
            self.unlisted_peak_ms = self.unlisted_peak_ms.max(oldest.time_ms);
        }
        self.listed.copy_within(..answered.unwrap_or(LISTED - 1), 1);
        self.listed[0] = Some(Entry { via, checksum, time_ms });
    }
}

fn bits_of(checksum: NonZeroU32) -> [u64; 3] {
    [0, 6, 12].map(|shift| 1 << (checksum.get() >> shift & 63))
}
