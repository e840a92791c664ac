//! When an arena drops a block, and what becomes of the entries that are still live in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::BlockStore;
use super::blocks::{Block, Blocks, Body, Summary};
use super::cutoff::{Backlog, Cutoff};
use super::entry::{Entry, entries};
use crate::ProgressCounter;
use crate::age::Grace;
use crate::encoding::Time;

/// Entries that expire within this many milliseconds of each other are dropped together.
const CLOSE_EXPIRIES_MS: Time = 1_000;

type Queue = BinaryHeap<Reverse<(Time, u64)>>;

/// The closed blocks, in the order in which the cutoff will pass them.
#[derive(Default)]
pub(super) struct Reviews {
    by_expiry: Queue,
    /// Those whose expiry it has passed.
    by_birth: Queue,
}

impl Reviews {
    pub fn add(&mut self, review: Time, number: u64, live: Range<u64>) {
        self.by_expiry.push(Reverse((review, number)));
        // Blocks that were renewed long before their review must not leave it behind for ever.
        for queue in [&mut self.by_expiry, &mut self.by_birth] {
            if queue.len() as u64 > 2 * (live.end - live.start) {
                queue.retain(|Reverse((_, number))| live.contains(number));
            }
        }
    }

    fn pop_due(&mut self, cutoff: Cutoff, ring: &Blocks) -> Option<u64> {
        let pop_below = |queue: &mut Queue, limit| {
            queue.peek().filter(|Reverse((time, _))| *time < limit)?;
            queue.pop().map(|Reverse((_, number))| number)
        };
        while let Some(number) = pop_below(&mut self.by_expiry, cutoff.expiry) {
            self.by_birth
                .extend(ring.get(number).map(|it| Reverse((it.summary.last_born, number))));
        }
        pop_below(&mut self.by_birth, cutoff.born)
    }

    pub fn memory_bytes(&self) -> usize {
        (self.by_expiry.capacity() + self.by_birth.capacity()) * size_of::<(Time, u64)>()
    }
}

impl BlockStore {
    /// The expiry and the birth that decide which entries are still held.
    #[inline]
    pub fn cutoff(&self) -> Cutoff {
        self.clocks.cutoff
    }

    /// Visits the entries of each block that has one which expires after `time`. Gives the greatest expiry in the others.
    pub fn visit_blocks_after(&mut self, time: Time, mut visit: impl FnMut(Entry<'_>)) -> Time {
        self.enter_all_staged();
        let mut greatest = Time::MIN;
        for number in self.ring.live() {
            match self.ring.get(number).expect("it is live") {
                Block { body: Body::Dropped, .. } => {}
                Block { summary, .. } if summary.last_expiry <= time => {
                    greatest = greatest.max(summary.last_expiry);
                }
                _ => {
                    ProgressCounter::beat();
                    self.visit_block_from(number, &mut visit);
                }
            }
        }
        greatest
    }

    /// The watermark that it was last given.
    #[inline]
    pub fn watermark(&self) -> Time {
        self.clocks.watermark
    }

    /// The watermark has passed the expiries below this.
    #[inline]
    pub(crate) fn passed(&self) -> Time {
        self.clocks.passed()
    }

    /// Has the watermark pass an expiry only once it is this much further.
    pub(crate) fn set_delay(&mut self, delay: Time) {
        self.clocks.delay = delay;
    }

    /// Has it hold each entry for at least so long, and archive only those whose hold would have ended without that.
    pub(crate) fn hold_long(&mut self, ms: Time) {
        self.clocks.long_hold = Some(ms);
    }

    /// How long an entry is held after it was written, at the least.
    #[inline]
    pub fn least_age(&self) -> Time {
        self.clocks.least_age()
    }

    /// The part of that which follows from the grace.
    pub fn age_for_grace(&self) -> Time {
        self.clocks.age_for_grace()
    }

    /// Whether the cutoff has passed births that are too young, as it has for a while after the grace
    /// is lengthened. Only their expiries then hold those entries.
    #[inline]
    pub fn is_cutoff_early(&self) -> bool {
        self.clocks.cutoff.born > self.clocks.age.saturating_sub(self.least_age())
    }

    /// The birth to give an entry whose event was logged at this age.
    #[inline]
    pub fn birth(&self, logged: Time) -> Time {
        self.clocks.birth(logged)
    }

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
            self.index.shrink(self.live_keys, self.indexed().start);
        }
        self.seals.forget_before(first);
        self.cold.forget_before(first);
        // An arena that was empty when its task changed hands starts again from block 0.
        if self.ring.live().is_empty() {
            self.ring = Blocks::new(self.ring.memory.clone(), first);
            (self.index, self.cold, self.staged, self.seals, self.reviews) = Default::default();
        }
    }

    /// Lets go of what this watermark and this age allow.
    #[inline]
    pub fn expire(&mut self, watermark: Time, age: Time) {
        self.expire_behind(watermark, age, Backlog::NONE);
    }

    /// The same, except for what this backlog holds.
    #[inline]
    pub fn expire_behind(&mut self, watermark: Time, age: Time, backlog: Backlog) {
        self.clocks.advance(watermark, age, backlog);
        self.unlogged.note_news(self.clocks.logs_samples && !self.is_empty());
        self.last_lookup.1 = None;
    }

    /// Lets go of the entries that expire at or before `floor`, as each becomes old enough.
    pub fn raise_floor(&mut self, floor: Time) {
        if floor >= self.clocks.cutoff.expiry {
            self.clocks.cutoff.expiry = floor.saturating_add(1);
            self.unlogged.note_news(true);
            self.last_lookup.1 = None;
        }
    }

    /// Lets entries that were born before `birth` go without waiting for their age.
    pub fn shed_before(&mut self, birth: Time) {
        self.clocks.shed_before(birth);
        self.unlogged.note_news(true);
        self.last_lookup.1 = None;
    }

    /// Whether it holds its entries for this grace, or this horizon.
    pub fn is_held_for(&self, grace: &Grace) -> bool {
        self.clocks.grace.is(grace)
    }

    /// Whether most of its first block has been removed or written again, so that little keeps that block in the log.
    pub(crate) fn starts_with_waste(&self) -> bool {
        let first = self.ring.get(self.ring.live().start);
        first.is_some_and(|block| 2 * block.live_bytes < block.summary.weight.max(1))
    }

    /// About when its oldest entry was logged.
    pub fn first_birth(&self) -> Option<Time> {
        self.ring.get(self.ring.live().start).map(|block| block.summary.last_born)
    }

    /// Lets nothing more go until the floor is raised again. What has not been dropped is held once more.
    pub fn reset_floor(&mut self) {
        self.clocks.cutoff.expiry = Cutoff::FIRST.expiry;
        self.unlogged.note_news(true);
        self.last_lookup.1 = None;
    }

    /// Whether there may be a block to [drop](BlockStore::drop_expired_block).
    #[inline]
    pub fn may_have_expired_block(&self) -> bool {
        let is_below = |queue: &Queue, limit| queue.peek().is_some_and(|Reverse(it)| it.0 < limit);
        let (Reviews { by_expiry, by_birth }, cutoff) = (&self.reviews, self.clocks.cutoff);
        is_below(by_expiry, cutoff.expiry) || is_below(by_birth, cutoff.born)
    }

    /// Drops one block, if there is one to drop.
    pub fn drop_expired_block(&mut self) -> bool {
        let Some(number) = self.reviews.pop_due(self.clocks.cutoff, &self.ring) else {
            return false;
        };
        if self.least_age() > 0 {
            tracing::debug!(number, "a block's grace is over");
        }
        self.retire(number);
        true
    }

    /// Drops a block, writing again whatever is still live in it. If it is only in the log, asks for
    /// it instead, and says so with `false`.
    pub(super) fn retire(&mut self, number: u64) -> bool {
        if number + 1 == self.ring.live().end {
            self.close_block();
        }
        let Some(block) = self.ring.get(number) else { return true };
        if self.may_hold_any(block) {
            if self.fetch_if_absent(number) {
                return false;
            }
            let block = self.ring.read(number).to_vec();
            for stored in self.current(&block, |_| true) {
                self.write_again(number, stored);
            }
        }
        self.drop_body(number);
        let is_kept = |(_, block): &(u64, &Block)| !matches!(block.body, Body::Dropped);
        let first = self.ring.iter().find(is_kept).map_or(self.ring.live().end, |it| it.0);
        self.unlogged.note_news(first > self.ring.live().start);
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
