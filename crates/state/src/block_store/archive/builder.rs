//! Making a [segment](super::segment), in steps that each take well under a millisecond.
//!
//! Entries are first dealt into groups by their fingerprints, and those wait in the local cache. Each group is then
//! sorted and cut into pages. Nothing refers to a page until all are saved, so a successor simply starts again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use tagline_log::{Position, Tag};

use super::super::blocks::{checksum, read_cached};
use super::super::entry::{Entry, Header, entry_at};
use super::segment::{PageBuilder, Segment, add_to_filter, encode_head, new_filter};
use crate::cache::Extent;
use crate::encoding::{Time, take_bytes};
use crate::memory::Memory;

const GROUP_BITS: u32 = 6;
/// A group goes to the cache in chunks of this many blocks.
const CHUNK_BLOCKS: usize = 2;
/// About how many blocks make a page. A marker carries only one page of an archive, and a lookup reads a whole one.
pub(super) const PAGE_BLOCKS: usize = 4;
/// Expiries are counted in stretches of this part of the period of archiving.
const STRETCHES_PER_PERIOD: Time = 8;
/// The entries of a stretch are stragglers if they are fewer than this, and than one such part of all.
const DENSE_ENTRIES: (usize, usize) = (4096, 64);
/// So are those of a stretch for which this many segments must be read already. That bounds a lookup's reads.
const MAX_DENSE_SEGMENTS: usize = 4;

/// Each entry follows its fingerprint.
#[derive(Default)]
struct Group {
    chunks: Vec<(Extent, (u32, u32))>,
    rest: Vec<u8>,
}

pub(super) struct Builder {
    memory: Memory,
    segment: Segment,
    /// What its entries' times are counted from, once it has one.
    header: Option<(Header, Vec<u8>)>,
    groups: VecDeque<Group>,
    stretch_ms: Time,
    /// How many entries each stretch has, by its number.
    counts: BTreeMap<Time, usize>,
    /// The expiries of the stretch of the last entry, and how many of its entries are not counted there yet.
    last_stretch: (RangeInclusive<Time>, usize),
    filter: Vec<u8>,
    entry: Vec<u8>,
    page: Option<PageBuilder>,
    full_pages: VecDeque<Vec<u8>>,
    /// The first fingerprint of each page, and the positions of those that are saved. The head's comes last.
    firsts: Vec<u32>,
    positions: Vec<Position>,
    /// How many pages it has given out.
    given: usize,
}

impl Builder {
    pub fn new(memory: Memory, tag: Tag, seed: u64, period_ms: Time) -> Self {
        let none = || RangeInclusive::new(Time::MAX, Time::MIN);
        let (ends, dense, stragglers, bytes, is_shared) = Default::default();
        let (expiries, births) = (none(), none());
        Self {
            memory,
            segment: Segment {
                seed,
                tag,
                ends,
                bytes,
                expiries,
                births,
                dense,
                stragglers,
                is_shared,
            },
            header: None,
            groups: (0..1 << GROUP_BITS).map(|_| Group::default()).collect(),
            stretch_ms: period_ms / STRETCHES_PER_PERIOD + 1,
            counts: BTreeMap::new(),
            last_stretch: (none(), 0),
            filter: Vec::new(),
            entry: Vec::new(),
            page: None,
            full_pages: VecDeque::new(),
            firsts: Vec::new(),
            positions: Vec::new(),
            given: 0,
        }
    }

    /// The segment as far as it is known.
    pub fn segment(&self) -> &Segment {
        &self.segment
    }

    /// Adds an entry. Of those with one key and one expiry, the youngest counts, and then the last.
    #[inline]
    pub fn add(&mut self, fingerprint: u32, entry: Entry<'_>) {
        let Entry { expiry, born, .. } = entry;
        let (header, _) = self.header.get_or_insert_with(|| {
            let bytes = Header::encode(self.segment.seed, expiry, born);
            (Header::of(&bytes).expect("it was just made"), bytes.to_vec())
        });
        self.entry.clear();
        self.entry.extend(fingerprint.to_le_bytes());
        entry.put(&mut self.entry, *header, false);
        let Group { chunks, rest } = &mut self.groups[(fingerprint >> (32 - GROUP_BITS)) as usize];
        if rest.len() + self.entry.len() > CHUNK_BLOCKS * self.memory.sizes().block_bytes
            && !rest.is_empty()
            && let Some(extent) = self.memory.cache().write(rest)
        {
            chunks.push((extent, (rest.len() as u32, checksum(rest))));
            rest.clear();
        }
        rest.extend_from_slice(&self.entry);
        let widen =
            |it: &RangeInclusive<Time>, time: Time| time.min(*it.start())..=time.max(*it.end());
        self.segment.expiries = widen(&self.segment.expiries, expiry);
        self.segment.births = widen(&self.segment.births, born);
        if !self.last_stretch.0.contains(&expiry) {
            self.count_last_stretch();
            self.last_stretch.0 = self.stretch(expiry.div_euclid(self.stretch_ms));
        }
        self.last_stretch.1 += 1;
    }

    fn stretch(&self, number: Time) -> RangeInclusive<Time> {
        let start = |number: Time| number.saturating_mul(self.stretch_ms);
        start(number)..=start(number + 1).saturating_sub(1).max(start(number))
    }

    fn count_last_stretch(&mut self) {
        let (number, count) =
            (self.last_stretch.0.end().div_euclid(self.stretch_ms), &mut self.last_stretch.1);
        if *count > 0 {
            *self.counts.entry(number).or_default() += std::mem::take(count);
        }
    }

    /// Ends the adding of entries, and decides which are stragglers. `others` are the archive's segments.
    pub fn close<'a>(&mut self, others: impl Iterator<Item = &'a Segment> + Clone) {
        self.count_last_stretch();
        let total: usize = self.counts.values().sum();
        let (least, mut stragglers) = (DENSE_ENTRIES.0.min(total / DENSE_ENTRIES.1), 0);
        for (number, count) in std::mem::take(&mut self.counts) {
            let stretch = self.stretch(number);
            let is_crowded = || {
                others.clone().filter(|it| it.is_dense_at(&stretch)).count() >= MAX_DENSE_SEGMENTS
            };
            match self.segment.dense.last_mut() {
                _ if count < least || is_crowded() => stragglers += count,
                Some(last) if *last.end() + 1 == *stretch.start() => {
                    *last = *last.start()..=*stretch.end();
                }
                _ => self.segment.dense.push(stretch),
            }
        }
        self.filter = new_filter(stragglers);
    }

    /// How many of the pages that it has given out are not known to be saved.
    pub fn unsaved(&self) -> usize {
        self.given - self.positions.len()
    }

    /// The next page to append, unless it has to wait for some to be saved, or has no more.
    pub fn next_page(&mut self) -> Option<Vec<u8>> {
        while self.full_pages.is_empty()
            && let Some(group) = self.groups.pop_front()
        {
            self.cut(group);
        }
        if self.full_pages.is_empty() {
            self.finish_page();
        }
        let is_head_due = self.positions.len() == self.firsts.len() && self.unsaved() == 0;
        let page = self.full_pages.pop_front().or_else(|| {
            let stamps = self.positions.iter().map(|it| it.stamp);
            is_head_due.then(|| encode_head(self.firsts.iter().copied().zip(stamps)))
        })?;
        (self.given, self.segment.bytes) = (self.given + 1, self.segment.bytes + page.len() as u64);
        Some(page)
    }

    fn finish_page(&mut self) {
        if let Some((first, bytes)) = self.page.take().and_then(PageBuilder::finish) {
            self.firsts.push(first);
            self.full_pages.push_back(bytes);
        }
    }

    /// Sorts a group, and adds its entries to the pages.
    fn cut(&mut self, Group { chunks, rest }: Group) {
        let Some((_, header)) = self.header.clone() else { return };
        let (mut block, mut chunk) = (header.clone(), Vec::new());
        for (extent, written) in chunks {
            read_cached(&self.memory, extent, written, &mut chunk);
            self.memory.cache().free(extent);
            block.extend_from_slice(&chunk);
        }
        block.extend(rest);
        let sorted = sorted_entries(&block, header.len());
        let page_bytes = PAGE_BLOCKS * self.memory.sizes().block_bytes;
        let entry = |item: u64| entry_at(&block, item as u32 as usize).expect("it is sound").entry;
        let mut distinct = Vec::<u64>::new();
        for mut alike in sorted.chunk_by(|a, b| a >> 32 == b >> 32) {
            if alike.len() > 1 {
                distinct.clear();
                distinct.extend(alike);
                distinct.sort_by_key(|&item| entry(item).born);
                let last = BTreeMap::from_iter(distinct.drain(..).map(|item| {
                    let Entry { key, expiry, .. } = entry(item);
                    ((key, expiry), item)
                }));
                distinct.extend(last.into_values());
                alike = &distinct;
            }
            for &item in alike {
                let (fingerprint, start) = ((item >> 32) as u32, item as u32 as usize);
                let bytes = &block[start..end_of_entry(&block, start)];
                if self.page.as_ref().is_some_and(|it| it.bytes() + bytes.len() > page_bytes) {
                    self.finish_page();
                }
                let page = self.page.get_or_insert_with(|| PageBuilder::new(&header, page_bytes));
                page.push(fingerprint, bytes);
                if !self.filter.is_empty()
                    && let expiry = entry(item).expiry
                    && !self.segment.is_dense_at(&(expiry..=expiry))
                {
                    add_to_filter(&mut self.filter, fingerprint);
                }
            }
        }
    }

    /// Notes that the oldest unsaved page is saved.
    pub fn note_saved(&mut self, position: Position) {
        self.positions.push(position);
    }

    /// The segment, once all of it is saved.
    pub fn finish(&mut self) -> Option<Segment> {
        if self.positions.len() <= self.firsts.len() {
            return None;
        }
        let on_one_shard = self.positions.chunk_by(|a, b| a.shard == b.shard);
        let ends = on_one_shard.filter_map(<[_]>::last).copied().collect();
        Some(Segment {
            ends,
            stragglers: std::mem::take(&mut self.filter).into(),
            ..self.segment.clone()
        })
    }

    pub fn memory_bytes(&self) -> usize {
        let groups = self.groups.iter().map(|it| it.rest.capacity());
        groups.chain(self.full_pages.iter().map(Vec::len)).sum::<usize>() + self.filter.len()
    }
}

impl Drop for Builder {
    fn drop(&mut self) {
        for (extent, _) in self.groups.drain(..).flat_map(|group| group.chunks) {
            self.memory.cache().free(extent);
        }
    }
}

/// Each entry of a group from this offset on, as its fingerprint above its own offset, in order.
fn sorted_entries(group: &[u8], mut offset: usize) -> Vec<u64> {
    let mut items = Vec::new();
    while let Some(&fingerprint) = group[offset..].first_chunk() {
        items.push(u64::from(u32::from_le_bytes(fingerprint)) << 32 | (offset + 4) as u64);
        offset = end_of_entry(group, offset + 4);
    }
    items.sort_unstable();
    items
}

#[inline]
fn end_of_entry(group: &[u8], start: usize) -> usize {
    let mut rest = &group[start..];
    take_bytes(&mut rest).expect("an entry starts with its length");
    group.len() - rest.len()
}
