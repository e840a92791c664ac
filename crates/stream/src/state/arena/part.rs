//! One part of the [index of fingerprints](super::fingerprints): a small table of buckets of one cache
//! line each.
//!
//! The buckets lie in pages that are all of one size, so a growing index does not leave the allocator with
//! holes of sizes that nothing needs any more.
//!
//! When memory is short, a part moves its pages to the worker's cache and never changes them there. It
//! keeps one page in memory for the items that come later, and a lookup that misses that reads 4 KiB of
//! the cache.

use std::array::from_fn;
use std::borrow::Borrow;

use smallvec::SmallVec;

use crate::state::Memory;
use crate::state::cache::{Extent, checksum};
use crate::state::index::places_of;

const BUCKET_ITEMS: usize = 12;
const BUCKET_BYTES: usize = size_of::<Bucket>();
/// Pages of twice this size would cost 7% more, since the allocator would fit only 15 in 64 KiB.
const PAGE_BUCKETS: usize = 32;
const PAGE_BYTES: usize = PAGE_BUCKETS * BUCKET_BYTES;
/// So many pages are written to the cache as one extent.
const EXTENT_PAGES: usize = 2;
const EXTENT_BUCKETS: usize = EXTENT_PAGES * PAGE_BUCKETS;
/// A part is rebuilt when its buckets have this many quarters of an item on average.
const FULL_QUARTERS: usize = 45;
/// It then gets a bucket for at most this many.
const REBUILT_QUARTERS: usize = 42;

/// A fingerprint, and the number of its block.
pub(super) type Item = (u32, u64);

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
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.prints);
        out.extend_from_slice([self.len, self.passed].map(u16::to_le_bytes).as_flattened());
        out.extend_from_slice(self.words.map(u32::to_le_bytes).as_flattened());
    }

    fn from_bytes(bytes: &[u8; BUCKET_BYTES]) -> Self {
        let (halves, words) = (bytes.as_chunks().0, bytes.as_chunks().0);
        Self {
            prints: from_fn(|place| bytes[place]),
            len: u16::from_le_bytes(halves[6]),
            passed: u16::from_le_bytes(halves[7]),
            words: from_fn(|place| u32::from_le_bytes(words[4 + place])),
        }
    }
}

/// How a table turns an item into a bucket's print and word, and back.
#[derive(Clone, Copy, Default)]
struct Coding {
    /// No item points before this block.
    base: u64,
    /// How many low bits all of its fingerprints share.
    depth: u32,
    buckets: u32,
}

impl Coding {
    #[inline]
    fn rest_bits(self) -> u32 {
        24 - self.depth
    }

    #[inline]
    fn home(self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * u64::from(self.buckets)) >> 32) as usize
    }

    #[inline]
    fn next(self, at: usize) -> usize {
        if at + 1 == self.buckets as usize { 0 } else { at + 1 }
    }

    #[inline]
    fn word(self, fingerprint: u32, block: u64) -> u32 {
        ((block - self.base) as u32) << self.rest_bits() | fingerprint >> (self.depth + 8)
    }

    #[inline]
    fn block(self, word: u32) -> u64 {
        self.base + u64::from(word >> self.rest_bits())
    }

    /// The bucket that has the fingerprint, its place there, and its block. There must be buckets.
    #[inline(always)]
    fn find<B: Borrow<Bucket>>(
        self,
        fingerprint: u32,
        bucket_at: impl Fn(usize) -> B,
    ) -> Option<(usize, usize, u64)> {
        let (print, rest) = ((fingerprint >> self.depth) as u8, fingerprint >> (self.depth + 8));
        let (mut at, mask) = (self.home(fingerprint), (1 << self.rest_bits()) - 1);
        loop {
            let bucket = bucket_at(at);
            let Bucket { prints, len, passed, words } = bucket.borrow();
            match places_of(print, prints, usize::from(*len)).find(|&it| words[it] & mask == rest) {
                None if passed & 1 << (print % 16) != 0 => at = self.next(at),
                found => return found.map(|place| (at, place, self.block(words[place]))),
            }
        }
    }

    /// The items of a bucket of the part with this `number`.
    #[inline]
    fn items(self, number: usize, bucket: &Bucket) -> impl Iterator<Item = Item> {
        let places = bucket.prints.iter().zip(&bucket.words).take(bucket.len.into());
        places.map(move |(&print, &word)| {
            let high = word << (self.depth + 8) | u32::from(print) << self.depth;
            (high | number as u32, self.block(word))
        })
    }
}

/// A table that has moved to the cache.
struct Cached {
    memory: Memory,
    coding: Coding,
    len: u32,
    /// Where its buckets are, with the checksum of each extent.
    extents: Vec<(Extent, u32)>,
}

impl Cached {
    fn bucket(&self, at: usize) -> Bucket {
        let ((extent, checksum), mut cache) =
            (self.extents[at / EXTENT_BUCKETS], self.memory.cache());
        let bytes = cache.read(extent, EXTENT_BUCKETS * BUCKET_BYTES, checksum);
        Bucket::from_bytes(&bytes.as_chunks().0[at % EXTENT_BUCKETS])
    }

    #[cold]
    fn get(&self, fingerprint: u32) -> Option<u64> {
        self.coding.find(fingerprint, |at| self.bucket(at)).map(|(.., block)| block)
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        self.extents.iter().for_each(|&(extent, _)| self.memory.cache().free(extent));
    }
}

/// What a lookup reads comes first.
#[derive(Default)]
#[repr(C)]
pub(super) struct Part {
    coding: Coding,
    len: u32,
    /// It is rebuilt when it has this many items in memory.
    capacity: u32,
    /// Its earlier items. One in memory with the same fingerprint overrides them.
    cached: Option<Box<Cached>>,
    /// There are none until the first item comes.
    pages: SmallVec<[Box<[Bucket; PAGE_BUCKETS]>; 26]>,
}

impl Part {
    /// A part with these items, none before block `base`, and with room for at least `room` in all.
    pub fn of(depth: u32, base: u64, items: &[Item], room: usize) -> Self {
        let pages = (4 * room.max(items.len() + 1) / REBUILT_QUARTERS + 1).div_ceil(PAGE_BUCKETS);
        let mut part = Self {
            coding: Coding { base, depth, buckets: (pages * PAGE_BUCKETS) as u32 },
            len: 0,
            capacity: (pages * PAGE_BUCKETS * FULL_QUARTERS / 4) as u32,
            cached: None,
            pages: (0..pages).map(|_| Box::new([Bucket::default(); PAGE_BUCKETS])).collect(),
        };
        items.iter().for_each(|&(fingerprint, block)| part.add(fingerprint, block));
        part
    }

    pub fn depth(&self) -> u32 {
        self.coding.depth
    }

    /// How many items it has, dead and overridden ones included.
    #[inline]
    pub fn len(&self) -> usize {
        (self.len + self.cached.as_ref().map_or(0, |cached| cached.len)) as usize
    }

    pub fn memory_bytes(&self) -> usize {
        let cached = |it: &Cached| size_of::<Cached>() + size_of_val(&it.extents[..]);
        self.pages.len() * PAGE_BYTES + self.cached.as_deref().map_or(0, cached)
    }

    #[inline]
    fn bucket(&self, at: usize) -> &Bucket {
        &self.pages[at / PAGE_BUCKETS][at % PAGE_BUCKETS]
    }

    #[inline]
    fn bucket_mut(&mut self, at: usize) -> &mut Bucket {
        &mut self.pages[at / PAGE_BUCKETS][at % PAGE_BUCKETS]
    }

    #[inline(always)]
    fn find_in_memory(&self, fingerprint: u32) -> Option<(usize, usize, u64)> {
        if self.len == 0 { None } else { self.coding.find(fingerprint, |at| self.bucket(at)) }
    }

    /// The block that the fingerprint points at, which may be dead.
    #[inline]
    pub fn get(&self, fingerprint: u32) -> Option<u64> {
        let in_memory = self.find_in_memory(fingerprint).map(|(.., block)| block);
        in_memory.or_else(|| self.cached.as_ref()?.get(fingerprint))
    }

    /// Reads something of the fingerprint's bucket, to bring that into the processor's cache.
    #[inline]
    pub fn touch(&self, fingerprint: u32) -> u16 {
        if self.pages.is_empty() { 0 } else { self.bucket(self.coding.home(fingerprint)).len }
    }

    #[inline]
    pub fn has_room_for(&self, block: u64) -> bool {
        self.len < self.capacity && (block - self.coding.base) >> (8 + self.coding.depth) == 0
    }

    /// Points the fingerprint at `block`, unless it points at a later one, and gives the block that it
    /// pointed at. There must be room.
    #[inline]
    pub fn raise(&mut self, fingerprint: u32, block: u64) -> Option<u64> {
        if let Some((at, place, before)) = self.find_in_memory(fingerprint) {
            self.bucket_mut(at).words[place] = self.coding.word(fingerprint, block.max(before));
            return Some(before);
        }
        let before = self.cached.as_ref().and_then(|cached| cached.get(fingerprint));
        if before.is_none_or(|before| before < block) {
            self.add(fingerprint, block);
        }
        before
    }

    /// Adds a fingerprint that is not in memory. Some bucket must have room.
    #[inline]
    fn add(&mut self, fingerprint: u32, block: u64) {
        let coding = self.coding;
        let (print, mut at) = ((fingerprint >> coding.depth) as u8, coding.home(fingerprint));
        while usize::from(self.bucket(at).len) == BUCKET_ITEMS {
            self.bucket_mut(at).passed |= 1 << (print % 16);
            at = coding.next(at);
        }
        let bucket = self.bucket_mut(at);
        let place = usize::from(bucket.len);
        (bucket.prints[place], bucket.words[place]) = (print, coding.word(fingerprint, block));
        bucket.len += 1;
        self.len += 1;
    }

    /// The items that point at `first` or later. The part has this `number`.
    pub fn live(&self, number: usize, first: u64) -> Vec<Item> {
        let (mut items, mut kept) = (vec![(0, 0); self.len()], 0);
        let mut offer = |item: Item| {
            items[kept] = item;
            kept += usize::from(item.1 >= first);
        };
        for bucket in self.pages.iter().flat_map(|page| page.iter()) {
            self.coding.items(number, bucket).for_each(&mut offer);
        }
        if let Some(cached) = &self.cached {
            let is_current = |&(fingerprint, _): &Item| self.find_in_memory(fingerprint).is_none();
            for bucket in (0..cached.coding.buckets).map(|at| cached.bucket(at as usize)) {
                cached.coding.items(number, &bucket).filter(is_current).for_each(&mut offer);
            }
        }
        items.truncate(kept);
        items
    }

    /// What it becomes if its items move to the cache. Gives none if they are too few to be worth that,
    /// if it has some there already, or if the cache will not take them. This never reads the cache.
    pub fn spilled(&self, memory: &Memory) -> Option<Self> {
        // With the usual sizes, what one page holds.
        let capacity =
            (memory.sizes().block_bytes.min(PAGE_BYTES) / BUCKET_BYTES * FULL_QUARTERS / 4) as u32;
        if self.cached.is_some() || self.len <= capacity.max(1) {
            return None;
        }
        let (coding, len, mut bytes) = (self.coding, self.len, Vec::new());
        let extents = Vec::with_capacity(self.pages.len().div_ceil(EXTENT_PAGES));
        let mut cached = Cached { memory: memory.clone(), coding, len, extents };
        for pages in self.pages.chunks(EXTENT_PAGES) {
            bytes.clear();
            pages.iter().flat_map(|page| page.iter()).for_each(|bucket| bucket.put(&mut bytes));
            bytes.resize(EXTENT_BUCKETS * BUCKET_BYTES, 0);
            let extent = memory.cache().write(&bytes)?;
            cached.extents.push((extent, checksum(&bytes)));
        }
        let empty = Self::of(coding.depth, coding.base, &[], 0);
        Some(Self { capacity: capacity.max(1), cached: Some(Box::new(cached)), ..empty })
    }
}
