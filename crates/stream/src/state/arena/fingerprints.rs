//! A map from 32-bit fingerprints of keys to block numbers, in about seven bytes an item.
//!
//! It never looks at a key, so it can be built from logged fingerprints alone. Nothing is removed from
//! it one by one: items that point before the first live block count as absent, and go when their part
//! is next rebuilt.
//!
//! The low bits of a fingerprint choose a [part](super::part) (linear hashing), and are not stored. Each
//! part is rebuilt by itself when it is full, so no insert moves more than a few thousand items. If the
//! worker's indexes are over their budget at that moment, the part goes to the cache, and otherwise it
//! comes back. So only as many lookups are slowed as the budget requires.

use std::ops::Range;

use super::part::Part;
use crate::state::Memory;

/// A part is split off whenever there are this many items for each.
const PART_ITEMS: usize = 4096;
/// The same for live blocks, so that a part has enough bits for their numbers.
const PART_BLOCKS: u64 = 64;

/// Each call is told which blocks are live. That range must never move back.
pub(super) struct Fingerprints {
    memory: Memory,
    parts: Vec<Part>,
    /// How many items it has, dead ones included.
    len: usize,
    /// What the parts have allocated.
    bytes: usize,
    next_to_shrink: usize,
    next_to_spill: usize,
}

impl Fingerprints {
    pub fn new(memory: Memory) -> Self {
        let parts = vec![Part::default()];
        Self { memory, parts, len: 0, bytes: 0, next_to_shrink: 0, next_to_spill: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.parts.capacity() * size_of::<Part>()
    }

    #[inline]
    fn part(&self, fingerprint: u32) -> usize {
        let half = 1 << self.parts.len().ilog2();
        let number = fingerprint as usize & (2 * half - 1);
        if number < self.parts.len() { number } else { number - half }
    }

    #[inline]
    pub fn get(&self, fingerprint: u32, first: u64) -> Option<u64> {
        self.parts[self.part(fingerprint)].get(fingerprint).filter(|&block| block >= first)
    }

    /// Reads each fingerprint's bucket in a loop of its own, so that the cache misses overlap.
    pub fn warm(&self, fingerprints: impl Iterator<Item = u32>) {
        let touch = |fingerprint| self.parts[self.part(fingerprint)].touch(fingerprint);
        std::hint::black_box(fingerprints.map(touch).fold(0, u16::wrapping_add));
    }

    /// Points the fingerprint at `block`, unless it points at a later one. Gives the live block that
    /// it pointed at.
    #[inline]
    pub fn raise(&mut self, fingerprint: u32, block: u64, live: Range<u64>) -> Option<u64> {
        if !self.parts[self.part(fingerprint)].has_room_for(block) {
            self.make_room(fingerprint, &live);
        }
        let number = self.part(fingerprint);
        let part = &mut self.parts[number];
        let len_before = part.len();
        let before = part.raise(fingerprint, block);
        self.len += part.len() - len_before;
        before.filter(|&before| before >= live.start)
    }

    #[cold]
    fn make_room(&mut self, fingerprint: u32, live: &Range<u64>) {
        self.split_for(self.len.min((self.parts.len() + 1) * PART_ITEMS), live);
        self.rebuild(self.part(fingerprint), live.start, 0);
    }

    /// Makes room for this many items at once, as far as the budget allows. That spares rebuilding each
    /// part many times.
    pub fn reserve(&mut self, items: usize, live: Range<u64>) {
        self.split_for(items, &live);
        for number in 0..self.parts.len() {
            if !self.memory.budget().is_exceeded_by_indexes() {
                self.rebuild(number, live.start, items >> self.parts[number].depth());
            }
        }
    }

    /// Rebuilds one part if most items are dead, as when input has stopped.
    pub fn shrink(&mut self, live_items: usize, first: u64) {
        if self.len > 2 * live_items + PART_ITEMS {
            self.next_to_shrink = (self.next_to_shrink + 1) % self.parts.len();
            self.rebuild(self.next_to_shrink, first, 0);
        }
    }

    /// Offers up to `most` parts to the cache, as far as the budget asks for that.
    pub fn spill(&mut self, most: usize) {
        for _ in 0..most.min(self.parts.len()) {
            self.next_to_spill = (self.next_to_spill + 1) % self.parts.len();
            self.spill_if_over_budget(self.next_to_spill);
        }
    }

    fn spill_if_over_budget(&mut self, number: usize) {
        if self.memory.budget().is_exceeded_by_indexes()
            && let Some(part) = self.parts[number].spilled(&self.memory)
        {
            self.replace(number, part);
        }
    }

    fn split_for(&mut self, items: usize, live: &Range<u64>) {
        let parts = (items / PART_ITEMS).max(((live.end - live.start) / PART_BLOCKS) as usize + 1);
        while self.parts.len() < parts {
            let (depth, sibling) = (self.parts.len().ilog2(), self.parts.len());
            let number = sibling - (1 << depth);
            let items = self.parts[number].live(number, live.start).into_iter();
            let (low, high): (Vec<_>, Vec<_>) = items.partition(|it| it.0 >> depth & 1 == 0);
            self.parts.push(Part::default());
            for (number, items) in [(number, low), (sibling, high)] {
                self.replace(number, Part::of(depth + 1, live.start, &items, 0));
                self.spill_if_over_budget(number);
            }
        }
    }

    fn rebuild(&mut self, number: usize, first: u64, room: usize) {
        let part = &self.parts[number];
        self.replace(number, Part::of(part.depth(), first, &part.live(number, first), room));
        self.spill_if_over_budget(number);
    }

    fn replace(&mut self, number: usize, part: Part) {
        let (old, bytes_before) = (&self.parts[number], self.bytes);
        self.len = self.len + part.len() - old.len();
        self.bytes = self.bytes + part.memory_bytes() - old.memory_bytes();
        self.memory.budget().recount_index(bytes_before, self.bytes);
        self.parts[number] = part;
    }
}

impl Drop for Fingerprints {
    fn drop(&mut self) {
        self.memory.budget().recount_index(self.bytes, 0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Budget, Sizes};

    fn with_budget(bytes: usize) -> Fingerprints {
        Fingerprints::new(Memory::new(Budget::new(bytes), Box::new(Vec::new()), Sizes::USUAL, 0))
    }

    /// Checks it against a plain map while `kept` blocks are live, and gives its bytes an item.
    fn slide(mut index: Fingerprints, items: u64, per_block: u64, kept: u64, mask: u32) -> f64 {
        let mut model = BTreeMap::new();
        let (mut rng, mut first) = (SmallRng::seed_from_u64(1), 0);
        for item in 0..items {
            let (fingerprint, block) = (rng.random::<u32>() & mask, 1_000_000 + item / per_block);
            first = block.saturating_sub(kept).max(1_000_000);
            let before = model.insert(fingerprint, block).filter(|&it| it >= first);
            assert_eq!(index.raise(fingerprint, block, first..block + 1), before);
        }
        let is_right = |(&it, &block)| index.get(it, first) == (block >= first).then_some(block);
        assert!(model.iter().all(is_right));
        index.memory_bytes() as f64 / (kept * per_block) as f64
    }

    #[test]
    fn a_sliding_set_is_all_found_in_under_eight_bytes_an_item() {
        for kept in [700, 1_000, 1_300] {
            let bytes = slide(with_budget(usize::MAX), 600_000, 160, kept, u32::MAX);
            assert!(bytes < 8.0, "{bytes}");
        }
    }

    #[test]
    fn blocks_of_one_item_are_told_apart_however_many_there_are() {
        for budget in [0, usize::MAX] {
            slide(with_budget(budget), 100_000, 1, 40_000, u32::MAX);
            slide(with_budget(budget), 100_000, 1, 40_000, 0x0300_0003);
        }
    }

    #[test]
    fn it_keeps_within_its_budget_down_to_about_a_byte_an_item() {
        for (budget, bytes_an_item) in [(0, 0.5..1.5), (480_000, 2.5..3.3)] {
            // Few bits, so that many fingerprints come again while they are in the cache.
            let bytes = slide(with_budget(budget), 400_000, 160, 1_000, 0xFFF0_07FF);
            assert!(bytes_an_item.contains(&bytes), "{bytes}");
        }
    }

    #[test]
    fn an_older_block_does_not_displace_a_newer_one() {
        let mut index = with_budget(usize::MAX);
        index.raise(7, 5, 0..6);
        assert_eq!((index.raise(7, 3, 0..6), index.get(7, 0)), (Some(5), Some(5)));
    }
}
