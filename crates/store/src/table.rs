//! Tables: immutable files that index slices by tag, and may hold their bytes too.
//!
//! A *block* is a run of one tag's items. A *section* lists blocks, in order of tag. Only the
//! outline of each section is kept in memory and in the manifest, so a read costs one section, one
//! block and the slices themselves, and memory hardly grows with the log.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tagline_log::{SliceMeta, Stamp, Tag};

use super::FileName;
use super::index_entry::{self, IndexEntry};
use super::page::Place;
use super::shard_meta::ShardGeneration;

/// Sums of [`IndexEntry::weight`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Weights {
    /// Of slices whose bytes are in the table.
    pub moved: u64,
    /// Of slices whose bytes are in segments.
    pub in_place: u64,
    /// The part of `in_place` that is costly to read there.
    pub scattered: u64,
}

impl Weights {
    pub fn total(self) -> u64 {
        self.moved + self.in_place
    }

    pub fn add(&mut self, layout: Layout, weight: u64) {
        match layout {
            Layout::Moved => self.moved += weight,
            Layout::Dense | Layout::Scattered => self.in_place += weight,
        }
        if layout == Layout::Scattered {
            self.scattered += weight;
        }
    }
}

/// The outline of a table.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Table {
    pub number: u32,
    pub pages: u32,
    pub weights: Weights,
    /// The segments that it points into, and the weight that it has in each.
    pub segments: BTreeMap<u32, u64>,
    pub sections: Vec<Section>,
}

impl Table {
    pub fn file(&self) -> FileName {
        FileName::Table(self.number)
    }

    /// Its own file, and the segments that it points into.
    pub fn files(&self) -> impl Iterator<Item = FileName> {
        self.segments.keys().map(|&number| FileName::Segment(number)).chain([self.file()])
    }

    pub fn place_of(&self, section: &Section) -> Place {
        Place { file: self.file(), offset: section.offset, len: section.len }
    }
}

/// The outline of a section.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Section {
    pub tenancy: ShardGeneration,
    pub tags: RangeInclusive<Tag>,
    pub first: Stamp,
    pub last: Stamp,
    offset: u32,
    len: u32,
}

impl Section {
    pub fn decode(bytes: &[u8]) -> Option<Vec<Block>> {
        postcard::from_bytes(bytes).ok()
    }

    /// The blocks whose entries lie wholly within the first bytes of a section.
    pub fn decode_start(bytes: &[u8]) -> Vec<Block> {
        let (count, mut rest) = postcard::take_from_bytes::<usize>(bytes).unwrap_or_default();
        let next = |_| {
            let block;
            (block, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(block)
        };
        (0..count).map_while::<Block, _>(next).collect()
    }

    /// The blocks whose entries lie wholly within the last bytes of a section.
    ///
    /// Every entry is the same number of varints, and only a varint's last byte is below 128. So entries can be counted off from the end.
    pub fn decode_end(bytes: &[u8]) -> Vec<Block> {
        let mut starts = (1..=bytes.len()).rev().filter(|&at| bytes[at - 1] < 128);
        // The first of them is the section's end.
        starts.next();
        let starts = starts.skip(Block::VARINTS - 1).step_by(Block::VARINTS);
        starts.map_while(|at| Some(postcard::take_from_bytes(&bytes[at..]).ok()?.0)).collect()
    }
}

/// Where a block's slices are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Layout {
    /// In the table, one after another.
    Moved,
    /// In segments, large or close together.
    Dense,
    /// In segments, small and far apart.
    Scattered,
}

/// A section's entry for one block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Block {
    pub tag: Tag,
    pub first: Stamp,
    pub last: SliceMeta,
    pub layout: Layout,
    pub weight: u64,
    offset: u32,
    len: u32,
}

impl Block {
    /// How many its encoding is made of. [`Section::decode_end`] relies on that.
    const VARINTS: usize = 14;

    pub fn place_in(&self, file: FileName) -> Place {
        Place { file, offset: self.offset, len: self.len }
    }

    /// The kind of file that its items point into.
    pub fn kind(&self) -> fn(u32) -> FileName {
        if self.layout == Layout::Moved { FileName::Table } else { FileName::Segment }
    }

    /// An estimate of the weight above `trimmed`. It is zero only if that is certain.
    pub fn weight_above(&self, trimmed: Stamp) -> u64 {
        let span = self.last.stamp.0 - self.first.0 + 1;
        let left = self.last.stamp.0.saturating_sub(trimmed.0).min(span);
        (u128::from(self.weight) * u128::from(left)).div_ceil(span.into()) as u64
    }
}

/// Lays out a table's payload from slices given in order of tenancy and tag.
pub(super) struct TableBuilder {
    table: Table,
    page_bytes: u32,
    block_len: usize,
    /// Payload that has not been written yet.
    pub pending: Vec<u8>,
    /// How much payload came before `pending`.
    pub pending_offset: usize,
    /// What the block being built is of, and whether its slices are moved.
    current: Option<(ShardGeneration, Tag, bool)>,
    items: Vec<IndexEntry>,
    blocks: Vec<Block>,
}

impl TableBuilder {
    pub fn new(number: u32, page_bytes: u32, block_len: usize) -> Self {
        let table = Table { number, ..Table::default() };
        let (pending, items, blocks) = Default::default();
        let (pending_offset, current) = (0, None);
        Self { table, page_bytes, block_len, pending, pending_offset, current, items, blocks }
    }

    pub fn file(&self) -> FileName {
        self.table.file()
    }

    fn offset(&self) -> u32 {
        u32::try_from(self.pending_offset + self.pending.len()).expect("a table is under 4 GiB")
    }

    /// Adds a slice. With `data` it is moved into the table; without, it stays in its segment.
    pub fn push(
        &mut self,
        tenancy: ShardGeneration,
        tag: Tag,
        mut item: IndexEntry,
        data: Option<&[u8]>,
    ) {
        let next = (tenancy, tag, data.is_some());
        let in_order = self.items.last().is_some_and(|last| last.stamp() < item.stamp());
        if Some(next) != self.current || !in_order || self.items.len() >= self.block_len {
            self.begin_block(next);
        }
        if let Some(data) = data {
            item.place = Place { file: self.file(), offset: self.offset(), len: item.place.len };
            self.pending.extend_from_slice(data);
        }
        self.items.push(item);
    }

    /// Adds a run of slices that stay in their segments, as a block that keeps its packed form.
    pub fn push_run(&mut self, tenancy: ShardGeneration, tag: Tag, packed: &[u8]) {
        self.begin_block((tenancy, tag, false));
        index_entry::unpack_into(packed, &mut self.items);
        self.end_block_with(|_, output| output.extend_from_slice(packed));
    }

    fn begin_block(&mut self, next: (ShardGeneration, Tag, bool)) {
        self.end_block();
        if self.blocks.len() >= self.block_len || self.current.is_some_and(|it| it.0 != next.0) {
            self.end_section();
        }
        self.current = Some(next);
    }

    fn end_block(&mut self) {
        self.end_block_with(|items, output| index_entry::pack(items.iter().copied(), output));
    }

    fn end_block_with(&mut self, pack: impl FnOnce(&[IndexEntry], &mut Vec<u8>)) {
        let (Some((_, tag, is_moved)), Some(last)) = (self.current, self.items.last()) else {
            return;
        };
        let layout = match is_moved {
            true => Layout::Moved,
            false if index_entry::is_scattered(&self.items, self.page_bytes) => Layout::Scattered,
            false => Layout::Dense,
        };
        let weigh = |items: &[IndexEntry]| items.iter().map(IndexEntry::weight).sum::<u64>();
        if !is_moved {
            for items in self.items.chunk_by(|a, b| a.place.file == b.place.file) {
                *self.table.segments.entry(items[0].place.file.number()).or_default() +=
                    weigh(items);
            }
        }
        let (offset, first, weight) = (self.offset(), self.items[0].stamp(), weigh(&self.items));
        let last = last.mark;
        pack(&self.items, &mut self.pending);
        self.items.clear();
        let len = self.offset() - offset;
        self.blocks.push(Block { tag, first, last, layout, weight, offset, len });
        self.table.weights.add(layout, weight);
    }

    fn end_section(&mut self) {
        let blocks = std::mem::take(&mut self.blocks);
        let (Some((tenancy, ..)), Some(low), Some(high)) =
            (self.current, blocks.first(), blocks.last())
        else {
            return;
        };
        let first = blocks.iter().map(|block| block.first).fold(Stamp::MAX, Stamp::min);
        let last = blocks.iter().map(|block| block.last.stamp).fold(Stamp::ZERO, Stamp::max);
        let offset = self.offset();
        postcard::to_io(&blocks, &mut self.pending).expect("a vector takes any section");
        let (tags, len) = (low.tag..=high.tag, self.offset() - offset);
        self.table.sections.push(Section { tenancy, tags, first, last, offset, len });
    }

    /// Completes the payload.
    pub fn finish(&mut self) {
        self.end_block();
        self.end_section();
    }

    /// The outline, unless no slice was added.
    pub fn into_table(self, pages: u32) -> Option<Table> {
        (!self.table.sections.is_empty()).then_some(Table { pages, ..self.table })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_end_of_a_section_gives_just_the_entries_that_begin_after_its_first_byte(
            entries in prop::collection::vec(prop::array::uniform14((any::<u32>(), 0..32u32)), 1..6),
        ) {
            let encode = |numbers: &[(u32, u32); 14]| {
                let mut numbers = numbers.map(|(bits, shift)| bits >> shift);
                // That one is the layout.
                numbers[10] %= 3;
                postcard::to_stdvec(&numbers).unwrap()
            };
            let entries = Vec::from_iter(entries.iter().map(encode));
            let bytes = entries.concat();
            for lost in 0..=bytes.len() {
                let is_whole = |&nth: &usize| entries[..nth].concat().len() > lost;
                let whole = (0..entries.len()).rev().filter(is_whole).map(|it| entries[it].clone());
                let found = Section::decode_end(&bytes[lost..]);
                let found = found.iter().map(|it| postcard::to_stdvec(it).unwrap());
                prop_assert_eq!(Vec::from_iter(found), Vec::from_iter(whole));
            }
        }
    }
}
