//! A run: an index of fingerprints that never changes, and lies in the local cache.
//!
//! It is a hash table of pages. Memory has only a Bloom filter of about 14 bits an item, which lets one
//! absent fingerprint in 500 through to its page. Asking the filter reads one cache line.
//!
//! Pages are in the order of their fingerprints' reversed bits. Each part of the
//! [index in memory](super::fingerprints) is one stretch of that order, so a run can be made from it a
//! part at a time.

use std::cmp::Reverse;
use std::ops::Range;

use super::blocks::checksum;
use crate::cache::Extent;
use crate::memory::Memory;
use crate::progress::ProgressCounter;

/// An item is a fingerprint's place in the order, above its block's distance from the run's first.
const ITEM_BYTES: usize = 8;
const LINE_ITEMS: usize = 38;
/// The end of the order of fingerprints.
pub(super) const ORDER_END: u64 = 1 << 32;

/// An item sets one bit in each word of its line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

/// A fingerprint, as any run looks for it.
pub(super) struct Probe {
    order: u64,
    bits: [u64; 8],
}

impl Probe {
    #[inline]
    pub fn new(fingerprint: u32) -> Self {
        Self::at(order_of(fingerprint))
    }

    pub fn order(&self) -> u64 {
        self.order
    }

    #[inline]
    fn at(order: u64) -> Self {
        let hash = order.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
        let bits = std::array::from_fn(|word| 1 << (hash >> (16 + 6 * word) & 63));
        Self { order, bits }
    }
}

enum Page {
    /// It is still being filled, or the cache would not take it.
    InMemory(Vec<u8>),
    InCache {
        extent: Extent,
        bytes: u32,
        checksum: u32,
    },
}

pub(super) struct Run {
    memory: Memory,
    /// All of its items point into this range.
    blocks: Range<u64>,
    filter: Vec<Line>,
    pages: Vec<Page>,
    /// How many pages are complete, and in the filter.
    stored_pages: usize,
}

impl Run {
    /// An empty run for about this many items, which point at block `first` or later.
    pub fn new(memory: Memory, first: u64, items: usize) -> Self {
        // An eighth is left free, so that few pages overflow by chance.
        let page_items = (memory.sizes().block_bytes / ITEM_BYTES * 7 / 8).max(1);
        let pages = items / page_items + 1;
        Self {
            memory,
            blocks: first..first,
            filter: vec![Line::default(); pages * page_items.div_ceil(LINE_ITEMS)],
            pages: (0..pages).map(|_| Page::InMemory(Vec::new())).collect(),
            stored_pages: 0,
        }
    }

    /// The number after the last block that it points at.
    pub fn end(&self) -> u64 {
        self.blocks.end
    }

    pub fn memory_bytes(&self) -> usize {
        let page_bytes = |page: &Page| match page {
            Page::InMemory(items) => size_of::<Page>() + items.capacity(),
            Page::InCache { .. } => size_of::<Page>(),
        };
        size_of_val(&*self.filter) + self.pages.iter().map(page_bytes).sum::<usize>()
    }

    /// Adds an item, whose page must not have been stored.
    #[inline]
    pub fn add(&mut self, fingerprint: u32, block: u64) {
        let item = item(fingerprint, block - self.blocks.start);
        let page = share(item >> 32, self.pages.len());
        assert!(page >= self.stored_pages, "items come before their page is stored");
        let Page::InMemory(items) = &mut self.pages[page] else { unreachable!("it is not stored") };
        if items.is_empty() {
            items.reserve_exact(self.memory.sizes().block_bytes);
        }
        items.extend_from_slice(&item.to_le_bytes());
        self.blocks.end = self.blocks.end.max(self.block_of(item) + 1);
    }

    /// Stores the pages that are complete, given that all items before this place in the order are in.
    pub fn store_before(&mut self, order: u64) {
        let (end, lines) = (share(order, self.pages.len()), self.filter.len());
        for page in &mut self.pages[std::mem::replace(&mut self.stored_pages, end)..end] {
            ProgressCounter::beat();
            let Page::InMemory(bytes) = page else { unreachable!("it is not stored") };
            if bytes.len() > self.memory.sizes().block_bytes {
                *bytes = without_superseded(bytes);
            }
            for item in items(bytes) {
                let Probe { order, bits, .. } = Probe::at(item >> 32);
                let Line(words) = &mut self.filter[share(order, lines)];
                words.iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
            }
            if !bytes.is_empty()
                && let Some(extent) = self.memory.cache().write(bytes)
            {
                *page =
                    Page::InCache { extent, bytes: bytes.len() as u32, checksum: checksum(bytes) };
            }
        }
    }

    /// Starts to fetch the fingerprint's line of the filter.
    #[inline]
    pub fn prefetch(&self, fingerprint: u32) {
        crate::cpu::prefetch(&self.filter[share(order_of(fingerprint), self.filter.len())]);
    }

    /// Whether the fingerprint's page is not complete, so that the filter knows nothing of it.
    pub fn is_filling_page_of(&self, probe: &Probe) -> bool {
        share(probe.order, self.pages.len()) >= self.stored_pages
    }

    #[inline]
    pub fn may_have(&self, probe: &Probe) -> bool {
        let Line(words) = &self.filter[share(probe.order, self.filter.len())];
        words.iter().zip(probe.bits).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }

    /// The last block that has the fingerprint. If the cache is damaged, the task's turn is abandoned.
    #[cold]
    pub fn get(&self, probe: &Probe) -> Option<u64> {
        let mut read = Vec::new();
        let page = match &self.pages[share(probe.order, self.pages.len())] {
            Page::InMemory(bytes) => bytes,
            &Page::InCache { extent, bytes, checksum } => {
                super::blocks::read_cached(&self.memory, extent, (bytes, checksum), &mut read);
                &read
            }
        };
        let found = items(page).filter(|item| item >> 32 == probe.order);
        found.max().map(|item| self.block_of(item))
    }

    #[inline]
    fn block_of(&self, item: u64) -> u64 {
        self.blocks.start + u64::from(item as u32)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        for page in &self.pages {
            if let &Page::InCache { extent, .. } = page {
                self.memory.cache().free(extent);
            }
        }
    }
}

#[inline]
fn order_of(fingerprint: u32) -> u64 {
    fingerprint.reverse_bits().into()
}

#[inline]
fn item(fingerprint: u32, distance: u64) -> u64 {
    order_of(fingerprint) << 32 | distance
}

/// Which of `count` equal stretches has this place in the order.
#[inline]
fn share(order: u64, count: usize) -> usize {
    ((order * count as u64) >> 32) as usize
}

#[inline]
fn items(page: &[u8]) -> impl Iterator<Item = u64> {
    page.as_chunks::<ITEM_BYTES>().0.iter().map(|&item| u64::from_le_bytes(item))
}

/// A page with only the last item of each fingerprint. A key that is written often is in many blocks.
fn without_superseded(page: &[u8]) -> Vec<u8> {
    let mut items = Vec::from_iter(items(page));
    items.sort_unstable_by_key(|&item| Reverse(item));
    items.dedup_by_key(|item| *item >> 32);
    items.into_iter().flat_map(u64::to_le_bytes).collect()
}
