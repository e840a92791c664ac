//! When an arena drops a block, and what becomes of the entries that are still live in it.

use std::cmp::Reverse;

use super::Arena;
use super::entry::{Stored, entries};
use super::ring::{Block, Body, Ring, Summary};
use crate::Time;

/// Entries that expire within this many milliseconds of each other are dropped together.
const CLOSE_EXPIRIES_MS: Time = 1_000;

impl Arena {
    pub(super) fn drop_body(&mut self, number: u64) {
        self.discount(number, usize::MAX);
        self.ring.set_body(number, Body::Dropped);
    }

    /// Forgets the blocks before `first`.
    pub(super) fn forget_before(&mut self, first: u64) {
        if !self.ring.live().is_empty() && first >= self.ring.live().end {
            self.open = None;
        }
        while self.ring.live().start < first
            && let Some(block) = self.ring.pop_front()
        {
            self.live_bytes -= u64::from(block.live_bytes);
            self.live_keys -= block.indexed as usize;
            self.index.shrink(self.live_keys, self.ring.live().start);
        }
        self.seals.forget_before(first);
        // An arena that was empty when its task changed hands starts again from block 0.
        if self.ring.live().is_empty() {
            self.ring = Ring::new(self.ring.memory.clone(), first);
            (self.index, self.seals, self.reviews) = Default::default();
        }
    }

    /// Expires what `watermark` is above.
    pub fn expire(&mut self, watermark: Time) {
        if watermark > self.watermark {
            (self.watermark, self.last_lookup.1) = (watermark, None);
        }
    }

    /// Drops one block, if there is one to drop.
    pub fn drop_expired_block(&mut self) -> bool {
        let is_due = |it: &&Reverse<(Time, u64)>| it.0.0 < self.watermark;
        let Some(&Reverse((_, number))) = self.reviews.peek().filter(is_due) else { return false };
        self.reviews.pop();
        self.retire(number);
        true
    }

    /// Drops a block, writing again whatever is still live in it. If it is only in the log, asks for
    /// it instead, and says so with `false`.
    pub(super) fn retire(&mut self, number: u64) -> bool {
        if number + 1 == self.ring.live().end {
            self.close_block();
        }
        let Some(Block { body, summary, .. }) = self.ring.get(number) else { return true };
        if summary.last_expiry >= self.watermark && !matches!(body, Body::Dropped) {
            if self.fetch_if_absent(number) {
                return false;
            }
            let block = self.ring.read(number).to_vec();
            for Stored { entry, .. } in self.current(&block, |key| self.leads_to(key, number)) {
                // It may have gone already, beside a key that it collides with.
                if self.leads_to(entry.key, number) {
                    self.write(entry);
                }
            }
        }
        self.drop_body(number);
        let is_kept = |(_, block): &(u64, &Block)| !matches!(block.body, Body::Dropped);
        let first = self.ring.iter().find(is_kept).map_or(self.ring.live().end, |it| it.0);
        self.unlogged.has_news |= first > self.ring.live().start;
        self.forget_before(first);
        self.last_lookup.1 = None;
        true
    }
}

/// A block waits for its last entry to expire, unless that one is far out among the others.
pub(super) fn review_time(block: &[u8], earliest: Time, summary: &Summary) -> Time {
    if summary.last_expiry.saturating_sub(earliest) <= CLOSE_EXPIRIES_MS {
        return summary.last_expiry;
    }
    let kept = entries(block).filter(|it| !it.entry.is_removal());
    let mut expiries = Vec::from_iter(kept.map(|it| it.entry.expiry));
    let count = expiries.len();
    let mut nth = |n| *expiries.select_nth_unstable(n).1;
    let (quartile, median) = (nth(count / 4), nth(count / 2));
    let slack = median.saturating_sub(quartile).saturating_mul(4).saturating_add(CLOSE_EXPIRIES_MS);
    summary.last_expiry.min(median.saturating_add(slack))
}
