//! Estimating what share of a partition's events is misplaced, and which partitioner placed them.

use std::time::Duration;

use tagline_metadata::{KeyPlacement, Partitioner};

/// The figures are those of this period and the last one that had events.
const PERIOD: Duration = Duration::from_secs(60);
/// So many events of each period are all examined.
const EXACT_EVENTS: u64 = 1024;
/// After those, one in so many is. It is a prime, so that streams that alternate all get their turn.
const STRIDE: u64 = 61;

#[derive(Default)]
pub struct KeySampler {
    present: KeyPlacement,
    previous: KeyPlacement,
    period_end: Duration,
    /// How many events the next one that is examined stands for.
    unexamined: u64,
}

impl KeySampler {
    /// Takes note of an event that was found in `partition`.
    #[inline]
    pub fn note(&mut self, key: &[u8], expected: Partitioner, partition: u32, partitions: u32) {
        self.unexamined += 1;
        if self.unexamined < STRIDE && self.present.checked >= EXACT_EVENTS {
            return;
        }
        let weight = std::mem::take(&mut self.unexamined);
        self.present.checked += weight;
        for (partitioner, misplaced) in Partitioner::ALL.iter().zip(&mut self.present.misplaced) {
            if partitioner.partition(key, partitions) != partition {
                *misplaced += weight;
            }
        }
        self.present.forwarded = self.present.misplaced[expected as usize];
    }

    pub fn estimate(&mut self, now: Duration) -> KeyPlacement {
        if now >= self.period_end && self.present.checked > 0 {
            self.previous = std::mem::take(&mut self.present);
            self.period_end = now + PERIOD;
        }
        [self.previous, self.present].into_iter().sum()
    }
}
