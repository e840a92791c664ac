//! Keeping out of memory what is held only for its age.
//!
//! The oldest blocks, which the watermark has passed, are *cold*: few events need them. They go to the
//! cache whatever the budget, and their fingerprints leave the index in memory for [runs](super::run).
//! A run is made eight times in the least age and is never merged. So there are about eight, however
//! long that age is, and each fingerprint is written once.
//!
//! None of this changes what a lookup finds, and runs are not logged. A successor makes its own from
//! the sealed indexes.

use std::ops::Range;

use super::BlockStore;
use super::blocks::{Block, Body};
use super::run::{ORDER_END, Probe, Run};
use crate::encoding::Time;

pub(super) const RUNS: u64 = 8;
/// How often in the least age the blocks are looked through for those that have become cold.
const SCANS: u64 = 128;
/// Nothing counts as cold unless over one block in this many does. It would save too little.
const LEAST_SHARE: u64 = 4;

#[derive(Default)]
pub(super) struct Cold {
    /// The blocks before this one are cold.
    pub end: u64,
    /// Those before this one have been offered to the cache.
    spilled_end: u64,
    /// Those before this one are found through runs, and not through the index in memory.
    runs_end: u64,
    runs: Vec<Run>,
    moving: Option<Move>,
    scanned_at: Option<Time>,
    moved_at: Option<Time>,
}

/// A run that is being made from the index in memory, which answers for its blocks until it is whole.
struct Move {
    run: Run,
    end: u64,
    /// How far it has come in the order of fingerprints.
    order: u64,
}

impl Cold {
    /// Starts the cache misses of a lookup, so that they overlap with that of the index in memory.
    #[inline]
    pub fn warm(&self, fingerprint: u32) {
        self.runs.iter().for_each(|run| run.prefetch(fingerprint));
    }

    /// The last cold block that has the fingerprint. It may have been forgotten.
    #[inline]
    pub fn get(&self, fingerprint: u32) -> Option<u64> {
        if self.runs.is_empty() {
            return None;
        }
        let probe = Probe::new(fingerprint);
        self.runs.iter().filter(|run| run.may_have(&probe)).filter_map(|run| run.get(&probe)).max()
    }

    pub fn add(&mut self, run: Run) {
        self.runs.push(run);
    }

    pub fn abandon_move(&mut self) {
        self.moving = None;
    }

    pub fn forget_before(&mut self, first: u64) {
        self.runs.retain(|run| run.end() > first);
    }

    /// Has the blocks before `end`, of which nothing is known yet, go to runs when they are loaded.
    pub fn expect(&mut self, end: u64) {
        self.runs_end = self.runs_end.max(end);
        (self.end, self.moving) = (self.end.max(end), None);
    }

    pub fn memory_bytes(&self) -> usize {
        let unfinished = self.moving.iter().map(|it| &it.run);
        self.runs.iter().chain(unfinished).map(Run::memory_bytes).sum()
    }
}

impl BlockStore {
    /// The blocks that the index in memory answers for.
    #[inline]
    pub(super) fn indexed(&self) -> Range<u64> {
        let live = self.ring.live();
        live.start.max(self.cold.runs_end)..live.end
    }

    /// How many blocks it has ever had.
    pub fn blocks_made(&self) -> u64 {
        self.ring.live().end
    }

    /// Does one small step of moving what is cold out of memory. Says whether there was one to do.
    pub fn cool(&mut self) -> bool {
        if self.enter_staged_if_all_came() {
            return true;
        } else if self.least_age() == 0 || self.is_archived_soon() {
            return false;
        }
        if self.is_due(self.cold.scanned_at, SCANS) {
            self.cold.scanned_at = Some(self.clocks.age);
            self.find_cold_blocks();
        }
        let next = self.cold.spilled_end.max(self.indexed().start);
        if next < self.cold.end {
            self.ring.spill_block(next);
            self.cold.spilled_end = next + 1;
            return true;
        }
        // A replay of the whole changelog has unknown blocks until its end, and awaits no index for them.
        if self.staged.is_some() {
            return !self.is_fetching() && self.is_move_due() && self.enter_staged_group();
        }
        let Some(moving) = self.cold.moving.take().or_else(|| self.start_move()) else {
            return false;
        };
        self.continue_move(moving);
        true
    }

    /// Whether it is time for something that is done this many times while an entry is indexed.
    fn is_due(&self, last: Option<Time>, times: u64) -> bool {
        last.is_none_or(|last| self.clocks.age.abs_diff(last) > self.indexed_age() as u64 / times)
    }

    /// Ends the cold blocks where those that the watermark has passed outnumber the others by most. So
    /// the blocks of one producer whose clock is fast or slow make no difference.
    fn find_cold_blocks(&mut self) {
        let live = self.ring.live();
        let (mut lead, mut best) = (0, (0, self.cold.end));
        for number in self.cold.end.max(live.start)..live.end - u64::from(self.open.is_some()) {
            lead += match self.ring.get(number).expect("it is live") {
                Block { body: Body::Unknown | Body::Dropped, .. } => 0,
                block if block.summary.review < self.clocks.watermark => 1,
                _ => -1,
            };
            if lead > best.0 {
                best = (lead, number + 1);
            }
        }
        let least = ((live.end - live.start) / LEAST_SHARE).max(self.sizes().index_blocks as u64);
        if best.1 > live.start + least {
            self.cold.end = best.1;
        }
    }

    fn is_move_due(&self) -> bool {
        self.cold.end >= self.indexed().start + self.sizes().index_blocks as u64
            && self.is_due(self.cold.moved_at, RUNS)
    }

    fn start_move(&mut self) -> Option<Move> {
        let (first, end) = (self.indexed().start, self.cold.end);
        if !self.is_move_due() {
            return None;
        }
        self.cold.moved_at = Some(self.clocks.age);
        let blocks = (first..end).filter_map(|number| self.ring.get(number));
        let items = blocks.map(|block| block.indexed as usize).sum();
        Some(Move { run: Run::new(self.ring.memory.clone(), first, items), end, order: 0 })
    }

    fn continue_move(&mut self, Move { mut run, end, order }: Move) {
        let first = self.indexed().start;
        let (items, order) = self.index.part_at(order, first);
        for (fingerprint, number) in items.into_iter().filter(|item| item.1 < end) {
            run.add(fingerprint, number);
        }
        run.store_before(order);
        if order < ORDER_END {
            self.cold.moving = Some(Move { run, end, order });
            return;
        }
        for number in first..end {
            let block = self.ring.get_mut(number).expect("it is live");
            self.live_keys -= std::mem::take(&mut block.indexed) as usize;
        }
        tracing::debug!(first, end, "moved the index of cold blocks to the cache");
        self.cold.runs_end = end;
        self.cold.runs.push(run);
    }
}
