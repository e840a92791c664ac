//! An arena as the back of a priority queue.
//!
//! Its watermark never moves, so nothing expires, and each entry's expiry is only the time by which it is
//! ordered. Each block's summary has the earliest such time, also in a sealed index. So the block that is
//! needed first is known without reading any.

use std::cmp::Reverse;

use super::{Arena, Entry};
use crate::Time;

/// How many blocks that are due are fetched at once.
const READ_AHEAD_BLOCKS: usize = 32;

impl Arena {
    /// An arena whose entries are taken out in order of expiry, and fetched on demand.
    pub fn ordered() -> Self {
        Self { is_ordered: true, is_on_demand: true, ..Self::new() }
    }

    /// About how many keys it has, with some that were removed.
    pub fn key_count(&self) -> usize {
        self.live_keys
    }

    /// A time that no entry is before, and the block to take next.
    #[inline]
    pub fn earliest_block(&self) -> Option<(Time, u64)> {
        let open = self.open.map(|earliest| (earliest, self.ring.live().end - 1));
        self.reviews.peek().map(|review| review.0).into_iter().chain(open).min()
    }

    /// Removes all entries of that block, and shows them to `visit`. If the block is only in the log, it
    /// asks for it instead, and for others that `watermark` has reached, and gives `false`.
    pub fn take_earliest_block(
        &mut self,
        watermark: Time,
        mut visit: impl FnMut(Entry<'_>),
    ) -> bool {
        let Some((_, number)) = self.earliest_block() else { return true };
        if self.fetch_if_absent(number) {
            // The front of a heap has most of its earliest items.
            let due = self.reviews.iter().take(READ_AHEAD_BLOCKS).filter(|it| it.0.0 <= watermark);
            for number in Vec::from_iter(due.map(|review| review.0.1)) {
                self.fetch_if_absent(number);
            }
            return false;
        }
        if self.reviews.peek().is_some_and(|&Reverse((_, first))| first == number) {
            self.reviews.pop();
        }
        self.empty_block(number, |arena, entry| {
            visit(entry);
            arena.write(Entry::removal(entry.key));
        })
    }
}
