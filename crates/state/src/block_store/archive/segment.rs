//! A segment: some minutes' worth of archived entries, which never change.
//!
//! Its pages are in the order of their keys' fingerprints, and its last page, the *head*, lists the others. Memory has
//! only a [`Segment`], which says at which expiries it is worth reading. Most of those lie close together. The few
//! entries that are far from the rest, the *stragglers*, are in a Bloom filter, so they do not cost each lookup a read.
//!
//! ```text
//! head = (first fingerprint: u32, stamp: u64) for each page
//! page = count: u32, (fingerprint: u32, offset: u32) for some entries, a block of entries
//! ```

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{Position, Stamp, Tag};

use super::super::entry::{Entry, entry_at};
use crate::encoding::Time;

/// A lookup may ask thousands of filters, so they let only one absent key in 15,000 through.
const FILTER_BITS_PER_KEY: usize = 20;
const FILTER_PROBES: u64 = 13;
/// A page gives the offset of one entry in this many.
const ENTRIES_PER_OFFSET: usize = 16;
const LISTING_BYTES: usize = 12;

/// A page's tag, and the stamp of the marker that carried it.
pub(super) type Address = (Tag, Stamp);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Segment {
    /// The key of its fingerprints.
    pub seed: u64,
    pub tag: Tag,
    /// Its last page on each shard that has some. The last of these is the head.
    pub ends: Vec<Position>,
    pub bytes: u64,
    pub expiries: RangeInclusive<Time>,
    pub births: RangeInclusive<Time>,
    /// The expiries of all but the stragglers, in order.
    pub dense: Vec<RangeInclusive<Time>>,
    pub stragglers: Bytes,
    /// Whether other tasks may have it too, since a rescale has divided its keys. No task then trims it.
    pub is_shared: bool,
}

pub(super) fn overlap(a: &RangeInclusive<Time>, b: &RangeInclusive<Time>) -> bool {
    a.start() <= b.end() && b.start() <= a.end()
}

impl Segment {
    pub fn head(&self) -> Address {
        (self.tag, self.ends.last().expect("it has a head").stamp)
    }

    pub fn is_dense_at(&self, expiries: &RangeInclusive<Time>) -> bool {
        let first = self.dense.partition_point(|it| it.end() < expiries.start());
        self.dense.get(first).is_some_and(|it| overlap(it, expiries))
    }

    /// Whether it may have an entry with this fingerprint and one of these expiries.
    pub fn may_have(&self, fingerprint: u32, expiries: &RangeInclusive<Time>) -> bool {
        let is_set = |(at, bit): (usize, u8)| self.stragglers[at] & bit != 0;
        self.is_dense_at(expiries)
            || !self.stragglers.is_empty()
                && filter_bits(fingerprint, self.stragglers.len()).all(is_set)
    }
}

/// A Bloom filter that has room for so many fingerprints.
pub(super) fn new_filter(keys: usize) -> Vec<u8> {
    vec![0; (keys * FILTER_BITS_PER_KEY).div_ceil(8)]
}

pub(super) fn add_to_filter(filter: &mut [u8], fingerprint: u32) {
    filter_bits(fingerprint, filter.len()).for_each(|(at, bit)| filter[at] |= bit);
}

/// Each byte of a filter in which the fingerprint sets a bit, and that bit.
fn filter_bits(fingerprint: u32, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (1..=FILTER_PROBES).map(move |probe| {
        let hash = (probe << 32 | u64::from(fingerprint)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
        ((((hash >> 32) * bytes as u64) >> 32) as usize, 1 << (hash >> 29 & 7))
    })
}

/// Among stretches that start with these fingerprints, those that may have one.
fn stretches_with<const N: usize>(starts: &[[u8; N]], fingerprint: u32) -> Range<usize> {
    let first = |it: &[u8; N]| u32::from_le_bytes(*it.first_chunk().expect("it starts with one"));
    starts.partition_point(|it| first(it) < fingerprint).saturating_sub(1)
        ..starts.partition_point(|it| first(it) <= fingerprint)
}

pub(super) fn encode_head(pages: impl Iterator<Item = (u32, Stamp)>) -> Vec<u8> {
    let listing =
        |(first, stamp): (u32, Stamp)| first.to_le_bytes().into_iter().chain(stamp.0.to_le_bytes());
    pages.flat_map(listing).collect()
}

/// The stamps of the pages that may have a fingerprint, or else of all.
pub(super) fn listed_pages(head: &[u8], fingerprint: Option<u32>) -> impl Iterator<Item = Stamp> {
    let listings = head.as_chunks::<LISTING_BYTES>().0;
    let wanted = fingerprint.map_or(0..listings.len(), |it| stretches_with(listings, it));
    listings[wanted].iter().map(|it| Stamp(u64::from_le_bytes(*it.last_chunk().expect("12 bytes"))))
}

/// A page that is being filled, in the order of fingerprints.
pub(super) struct PageBuilder {
    offsets: Vec<u8>,
    block: Vec<u8>,
    entries: usize,
}

impl PageBuilder {
    /// Its entries must have been encoded for a block with this header.
    pub fn new(header: &[u8], capacity: usize) -> Self {
        let mut block = Vec::with_capacity(capacity);
        block.extend_from_slice(header);
        Self { offsets: Vec::new(), block, entries: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.block.len()
    }

    #[inline]
    pub fn push(&mut self, fingerprint: u32, entry: &[u8]) {
        if self.entries.is_multiple_of(ENTRIES_PER_OFFSET) {
            self.offsets.extend(fingerprint.to_le_bytes());
            self.offsets.extend((self.block.len() as u32).to_le_bytes());
        }
        self.entries += 1;
        self.block.extend_from_slice(entry);
    }

    /// Its first fingerprint and its bytes, unless it is empty.
    pub fn finish(self) -> Option<(u32, Vec<u8>)> {
        let first = u32::from_le_bytes(*self.offsets.first_chunk()?);
        let count = (self.offsets.len() as u32 / 8).to_le_bytes();
        Some((first, [&count[..], &self.offsets, &self.block].concat()))
    }
}

/// The entries of a page that may have a fingerprint, or else all of them.
pub(super) fn entries_of(page: &[u8], fingerprint: Option<u32>) -> impl Iterator<Item = Entry<'_>> {
    let (count, rest) = page.split_first_chunk().expect("a page has a count");
    let (offsets, block) = rest.split_at(8 * u32::from_le_bytes(*count) as usize);
    let offsets = offsets.as_chunks::<8>().0;
    let wanted = fingerprint.map_or(0..offsets.len(), |it| stretches_with(offsets, it));
    let [mut offset, end] = [wanted.start, wanted.end].map(|at| {
        let offset = offsets.get(at).and_then(|it| it.last_chunk());
        offset.map_or(block.len(), |it| u32::from_le_bytes(*it) as usize)
    });
    std::iter::from_fn(move || {
        let stored = (offset < end).then(|| entry_at(block, offset).expect("a page is sound"))?;
        offset += stored.bytes;
        Some(stored.entry)
    })
}
