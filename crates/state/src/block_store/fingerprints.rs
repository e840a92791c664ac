//! A map from 32-bit fingerprints of keys to block numbers, in about seven bytes an item.
//!
//! It never looks at a key, so it can be built from logged fingerprints alone and stays in memory
//! when the blocks do not. Nothing is removed from it one by one: items that point before the first
//! live block count as absent, and go when their part is next rebuilt.
//!
//! The low bits of a fingerprint choose a *part* (linear hashing), and are not stored. Each part is
//! a small table of buckets of one cache line, and is rebuilt by itself when it is full, so no
//! insert moves more than a few thousand items.
//!
//! A part's buckets lie in pages of the same size as a block. So memory that blocks give up is what a
//! growing index takes, and the allocator is not left with holes of sizes that nothing needs any more.

use std::ops::{Index, IndexMut, Range};

use smallvec::SmallVec;

use crate::cpu::prefetch;
use crate::index::places_of;

const BUCKET_ITEMS: usize = 12;
const PAGE_BUCKETS: usize = 64;
/// A part is split off whenever there are this many items for each.
const PART_ITEMS: usize = 4096;
/// The same for live blocks, so that a part has enough bits for their numbers.
const PART_BLOCKS: u64 = 64;
/// A part is rebuilt when its buckets have this many quarters of an item on average.
const FULL_QUARTERS: usize = 45;
/// It then gets a bucket for at most this many.
const REBUILT_QUARTERS: usize = 39;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// The eight bits of each fingerprint above those that chose the part.
    prints: [u8; BUCKET_ITEMS],
    len: u16,
    /// A Bloom filter of the prints that found this bucket full, and went on to the next.
    passed: u16,
    /// The block's number less the part's base, above the rest of the fingerprint.
    words: [u32; BUCKET_ITEMS],
}

impl Bucket {
    /// The places that have this print.
    #[inline]
    fn places(&self, print: u8) -> impl Iterator<Item = usize> + use<> {
        places_of(print, &self.prints, usize::from(self.len))
    }
}

#[derive(Default)]
struct Buckets(SmallVec<[Box<[Bucket; PAGE_BUCKETS]>; 13]>);

impl Buckets {
    #[inline]
    fn len(&self) -> usize {
        self.0.len() * PAGE_BUCKETS
    }
}

impl Index<usize> for Buckets {
    type Output = Bucket;

    #[inline]
    fn index(&self, at: usize) -> &Bucket {
        &self.0[at / PAGE_BUCKETS][at % PAGE_BUCKETS]
    }
}

impl IndexMut<usize> for Buckets {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut Bucket {
        &mut self.0[at / PAGE_BUCKETS][at % PAGE_BUCKETS]
    }
}

#[derive(Default)]
struct Part {
    /// There are none until the first item comes.
    buckets: Buckets,
    /// No item points before this block.
    base: u64,
    len: u32,
    /// How many low bits all of its fingerprints share.
    depth: u32,
}

impl Part {
    /// A part with room for `items`.
    fn new(depth: u32, base: u64, items: usize) -> Self {
        let pages = 0..(4 * items / REBUILT_QUARTERS + 1).div_ceil(PAGE_BUCKETS);
        let pages = pages.map(|_| Box::new([Bucket::default(); PAGE_BUCKETS]));
        Self { buckets: Buckets(pages.collect()), base, len: 0, depth }
    }

    #[inline]
    fn rest_bits(&self) -> u32 {
        24 - self.depth
    }

    #[inline]
    fn home(&self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn next(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    #[inline]
    fn word(&self, fingerprint: u32, block: u64) -> u32 {
        ((block - self.base) as u32) << self.rest_bits() | fingerprint >> (self.depth + 8)
    }

    #[inline]
    fn block(&self, word: u32) -> u64 {
        self.base + u64::from(word >> self.rest_bits())
    }

    /// The bucket that has the fingerprint, and its place there.
    #[inline]
    fn find(&self, fingerprint: u32) -> Option<(usize, usize)> {
        let (print, rest) = ((fingerprint >> self.depth) as u8, fingerprint >> (self.depth + 8));
        let (mut at, mask) = (self.home(fingerprint), (1 << self.rest_bits()) - 1);
        if self.len == 0 {
            return None;
        }
        loop {
            let bucket = &self.buckets[at];
            match bucket.places(print).find(|&place| bucket.words[place] & mask == rest) {
                None if bucket.passed & 1 << (print % 16) != 0 => at = self.next(at),
                found => return found.map(|place| (at, place)),
            }
        }
    }

    /// Adds a fingerprint that is not there. Some bucket must have room.
    #[inline(always)]
    fn add(&mut self, fingerprint: u32, block: u64) {
        let (print, word) = ((fingerprint >> self.depth) as u8, self.word(fingerprint, block));
        let (mut at, pages) = (self.home(fingerprint), &mut self.buckets.0[..]);
        let count = pages.len() * PAGE_BUCKETS;
        let bucket = loop {
            let bucket = &mut pages[at / PAGE_BUCKETS][at % PAGE_BUCKETS];
            if usize::from(bucket.len) < BUCKET_ITEMS {
                break bucket;
            }
            bucket.passed |= 1 << (print % 16);
            at = if at + 1 == count { 0 } else { at + 1 };
        };
        let place = usize::from(bucket.len);
        (bucket.prints[place], bucket.words[place]) = (print, word);
        bucket.len += 1;
        self.len += 1;
    }

    #[inline]
    fn has_room_for(&self, block: u64) -> bool {
        4 * (self.len as usize + 1) <= FULL_QUARTERS * self.buckets.len()
            && (block - self.base) >> (8 + self.depth) == 0
    }

    /// The items that point at `first` or later. The part has this `number`.
    fn live(&self, number: usize, first: u64) -> Vec<(u32, u64)> {
        let (mut items, mut kept) = (vec![(0, 0); self.len as usize], 0);
        for bucket in self.buckets.0.iter().flat_map(|page| page.iter()) {
            for (&print, &word) in bucket.prints.iter().zip(&bucket.words).take(bucket.len.into()) {
                let high = word << (self.depth + 8) | u32::from(print) << self.depth;
                items[kept] = (high | number as u32, self.block(word));
                kept += usize::from(self.block(word) >= first);
            }
        }
        items.truncate(kept);
        items
    }

    fn of(depth: u32, first: u64, items: &[(u32, u64)], room: usize) -> Self {
        if items.is_empty() && room == 0 {
            return Self { depth, base: first, ..Self::default() };
        }
        let mut part = Self::new(depth, first, room.max(items.len() + 1));
        for &(fingerprint, block) in items {
            part.add(fingerprint, block);
        }
        part
    }
}

/// Each call is told which blocks are live. That range must never move back.
pub(super) struct Fingerprints {
    parts: Vec<Part>,
    /// How many items it has, dead ones included.
    len: usize,
    buckets: usize,
    next_to_shrink: usize,
    /// How many items it will have once all are [loaded](Fingerprints::load).
    expected: usize,
}

impl Default for Fingerprints {
    fn default() -> Self {
        Self { parts: vec![Part::default()], len: 0, buckets: 0, next_to_shrink: 0, expected: 0 }
    }
}

impl Fingerprints {
    pub fn memory_bytes(&self) -> usize {
        self.buckets * size_of::<Bucket>() + self.parts.capacity() * size_of::<Part>()
    }

    #[inline]
    fn part(&self, fingerprint: u32) -> usize {
        let half = 1 << self.parts.len().ilog2();
        let number = fingerprint as usize & (2 * half - 1);
        if number < self.parts.len() { number } else { number - half }
    }

    #[inline]
    pub fn get(&self, fingerprint: u32, first: u64) -> Option<u64> {
        let part = &self.parts[self.part(fingerprint)];
        let (at, place) = part.find(fingerprint)?;
        Some(part.block(part.buckets[at].words[place])).filter(|&block| block >= first)
    }

    /// With their bits reversed, a part's fingerprints are one stretch of numbers. Gives the live items of
    /// the part that starts at `order`, and where the next starts. Parts are never joined, so such a
    /// start stays one.
    pub fn part_at(&self, order: u64, first: u64) -> (Vec<(u32, u64)>, u64) {
        let number = self.part((order as u32).reverse_bits());
        let part = &self.parts[number];
        (part.live(number, first), order + (1 << (32 - part.depth)))
    }

    /// Starts to fetch the fingerprint's bucket.
    #[inline]
    pub fn prefetch(&self, fingerprint: u32) {
        let part = &self.parts[self.part(fingerprint)];
        if part.len > 0 {
            prefetch(&part.buckets[part.home(fingerprint)]);
        }
    }

    /// Points the fingerprint at `block`, unless it points at a later one. Gives the live block that
    /// it pointed at.
    #[inline]
    pub fn raise(&mut self, fingerprint: u32, block: u64, live: Range<u64>) -> Option<u64> {
        if !self.parts[self.part(fingerprint)].has_room_for(block) {
            self.make_room(fingerprint, &live, 0);
        }
        let number = self.part(fingerprint);
        let part = &mut self.parts[number];
        let Some((at, place)) = part.find(fingerprint) else {
            part.add(fingerprint, block);
            self.len += 1;
            return None;
        };
        let before = part.block(part.buckets[at].words[place]);
        part.buckets[at].words[place] = part.word(fingerprint, block.max(before));
        Some(before).filter(|&before| before >= live.start)
    }

    /// The same for one of the items that it [expects](Fingerprints::expect). A part that is full gets room for
    /// all of its share, which spares rebuilding it many times.
    #[inline]
    pub fn load(&mut self, fingerprint: u32, block: u64, live: Range<u64>) -> Option<u64> {
        if !self.parts[self.part(fingerprint)].has_room_for(block) {
            self.make_room(fingerprint, &live, self.expected);
        }
        self.raise(fingerprint, block, live)
    }

    #[cold]
    fn make_room(&mut self, fingerprint: u32, live: &Range<u64>, items_in_all: usize) {
        self.split_for(self.len.min((self.parts.len() + 1) * PART_ITEMS), live);
        let number = self.part(fingerprint);
        self.rebuild(number, live.start, (items_in_all >> self.parts[number].depth).max(1));
    }

    /// Makes the parts for this many items. They take no memory until items come.
    pub fn expect(&mut self, items: usize, live: Range<u64>) {
        self.split_for(items, &live);
        self.expected = items;
    }

    /// Rebuilds one part if most items are dead, as when input has stopped.
    pub fn shrink(&mut self, live_items: usize, first: u64) {
        if self.len > 2 * live_items + PART_ITEMS {
            self.next_to_shrink = (self.next_to_shrink + 1) % self.parts.len();
            self.rebuild(self.next_to_shrink, first, 0);
        }
    }

    fn split_for(&mut self, items: usize, live: &Range<u64>) {
        let parts = (items / PART_ITEMS).max(((live.end - live.start) / PART_BLOCKS) as usize + 1);
        while self.parts.len() < parts {
            let depth = self.parts.len().ilog2();
            let number = self.parts.len() - (1 << depth);
            let items = self.parts[number].live(number, live.start).into_iter();
            let (low, high): (Vec<_>, Vec<_>) = items.partition(|it| it.0 >> depth & 1 == 0);
            self.replace(number, Part::of(depth + 1, live.start, &low, 0));
            let sibling = Part::of(depth + 1, live.start, &high, 0);
            (self.len, self.buckets) =
                (self.len + high.len(), self.buckets + sibling.buckets.len());
            self.parts.push(sibling);
        }
    }

    fn rebuild(&mut self, number: usize, first: u64, room: usize) {
        let part = &self.parts[number];
        self.replace(number, Part::of(part.depth, first, &part.live(number, first), room));
    }

    fn replace(&mut self, number: usize, part: Part) {
        let old = &self.parts[number];
        self.len = self.len + part.len as usize - old.len as usize;
        self.buckets = self.buckets + part.buckets.len() - old.buckets.len();
        self.parts[number] = part;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Checks it against a plain map while `kept` blocks are live, and gives its bytes an item.
    fn slide(items: u64, per_block: u64, kept: u64, mask: u32) -> f64 {
        let (mut index, mut model) = (Fingerprints::default(), BTreeMap::new());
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
            let bytes = slide(600_000, 160, kept, u32::MAX);
            assert!(bytes < 8.0, "{bytes}");
        }
    }

    #[test]
    fn blocks_of_one_item_are_told_apart_however_many_there_are() {
        slide(100_000, 1, 40_000, u32::MAX);
        slide(100_000, 1, 40_000, 0x0300_0003);
    }

    #[test]
    fn an_older_block_does_not_displace_a_newer_one() {
        let mut index = Fingerprints::default();
        index.raise(7, 5, 0..6);
        assert_eq!((index.raise(7, 3, 0..6), index.get(7, 0)), (Some(5), Some(5)));
    }
}
