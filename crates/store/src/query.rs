//! Reads and seeks as they run, on a reading thread, against a snapshot of the index.
//!
//! Sections, blocks and runs of items wait in one heap, each under the lowest stamp that it could
//! yield, and are opened only when they reach the top. So nothing beyond the end of a page is
//! read, and sources may overlap freely.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tagline_log::{Seek, ShardId, Slice, SliceMeta, Stamp, Tag};

use super::index_entry::{self, IndexEntry};
use super::io_job::IoFailure;
use super::memtable::Run;
use super::page::{Pages, Place};
use super::shard_meta::ShardGeneration;
use super::table::{Block, Section, Table};
use super::unsynced_entries::EntriesInMemory;
use super::{FileName, Page};

/// Where some tags' slices can be found.
pub(super) struct Snapshot {
    pub tenancy: ShardGeneration,
    /// Runs from memory, each with its tag and the stamp to start after.
    pub runs: Vec<(Tag, Stamp, Run)>,
    /// The tags to look for in tables, in order, each with the stamp to start after.
    pub filed: Vec<(Tag, Stamp)>,
    pub tables: Arc<Vec<Arc<Table>>>,
    pub unsynced: EntriesInMemory,
    pub through: Stamp,
}

pub(super) enum QueryError {
    Damaged(FileName),
    Setback(IoFailure),
}

impl From<io::Error> for QueryError {
    fn from(error: io::Error) -> Self {
        Self::Setback(error.into())
    }
}

impl Snapshot {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.filed.is_empty()
    }

    pub fn read(
        &self,
        pages: &Pages,
        shard: ShardId,
        max_bytes: usize,
    ) -> Result<Page, QueryError> {
        let mut merge = Merge::new(self, pages, Stamp::ZERO, None);
        let (mut slices, mut places) = (Vec::<Slice>::new(), Vec::new());
        let mut weight = 0;
        while let Some((tag, IndexEntry { mark, place })) = merge.next()? {
            if slices.last().is_some_and(|last| (last.mark.stamp, last.tag) == (mark.stamp, tag)) {
                continue;
            }
            let slice = Slice { tag, shard, mark, data: Bytes::new() };
            weight += slice.weight() + place.len as usize;
            slices.push(slice);
            places.push(place);
            if weight >= max_bytes && !merge.is_exhausted() {
                // The rest of this record still comes.
                merge.through = mark.stamp;
            }
        }
        let (mut on_disk, mut disk_places) = (Vec::new(), Vec::new());
        for (slice, place) in slices.iter_mut().zip(places) {
            if let Some(data) = self.unsynced.get(place) {
                slice.data = data;
            } else {
                on_disk.push(slice);
                disk_places.push(place);
            }
        }
        let fetched = pages.fetch(&disk_places)?;
        for ((slice, place), data) in on_disk.into_iter().zip(disk_places).zip(fetched) {
            slice.data = data.ok_or(QueryError::Damaged(place.file))?;
        }
        Ok(Page { slices, through: merge.through })
    }

    /// The slices that the index has, whose bytes are not looked at.
    pub fn list(&self, pages: &Pages) -> Result<BTreeSet<(Tag, Stamp)>, QueryError> {
        let (mut merge, mut listed) = (Merge::new(self, pages, Stamp::ZERO, None), BTreeSet::new());
        while let Some((tag, item)) = merge.next()? {
            listed.insert((tag, item.stamp()));
        }
        Ok(listed)
    }

    /// For a snapshot of one tag. Sections know only stamps, so it first bisects them by stamp.
    pub fn seek(&self, pages: &Pages, seek: Seek) -> Result<Option<SliceMeta>, QueryError> {
        let first = |after, seek| {
            Ok::<_, QueryError>(Merge::new(self, pages, after, seek).next()?.map(|(_, it)| it.mark))
        };
        let mut starts: Vec<Stamp> = self.sections().map(|(_, it)| it.first.previous()).collect();
        starts.sort_unstable();
        let (mut after, mut candidates) = (Stamp::ZERO, starts.as_slice());
        while let Some(&middle) = candidates.get(candidates.len() / 2) {
            match first(middle, None)? {
                Some(mark) if !seek.is_met_by(&mark) => {
                    after = mark.stamp;
                    candidates = &candidates[candidates.partition_point(|&it| it < after)..];
                }
                _ => candidates = &candidates[..candidates.len() / 2],
            }
        }
        first(after, Some(seek))
    }

    /// For a snapshot of one tag. It bisects for the last section or run that an item follows the
    /// start of, and reads on from there.
    pub fn last(&self, pages: &Pages) -> Result<Option<SliceMeta>, QueryError> {
        let firsts = self.sections().map(|(_, it)| it.first);
        let mut firsts = Vec::from_iter(firsts.chain(self.runs.iter().map(|(.., run)| run.first)));
        firsts.sort_unstable();
        let (mut after, mut candidates) = (Stamp::ZERO, firsts.as_slice());
        while let (earlier, [middle, later @ ..]) = candidates.split_at(candidates.len() / 2) {
            match Merge::new(self, pages, middle.previous(), None).next()? {
                Some(_) => (after, candidates) = (middle.previous(), later),
                None => candidates = earlier,
            }
        }
        let (mut merge, mut last) = (Merge::new(self, pages, after, None), None);
        while let Some((_, item)) = merge.next()? {
            last = Some(item.mark);
        }
        Ok(last)
    }

    fn sections(&self) -> impl Iterator<Item = (&Table, &Section)> {
        let tables = if self.filed.is_empty() { &[][..] } else { &self.tables };
        let all =
            tables.iter().flat_map(|table| table.sections.iter().map(move |it| (&**table, it)));
        all.filter(|(_, section)| section.tenancy == self.tenancy && self.wants(section))
    }

    fn wants(&self, section: &Section) -> bool {
        let from = self.filed.partition_point(|(tag, _)| tag < section.tags.start());
        let mut tags = self.filed[from..].iter().take_while(|(tag, _)| tag <= section.tags.end());
        section.first <= self.through && tags.any(|&(_, after)| after < section.last)
    }
}

enum Source<'a> {
    Section(Place),
    /// With its file, and the stamp to start after.
    Block(Block, FileName, Stamp),
    /// With the stamp to start after.
    Run(&'a Run, Stamp),
    Items(VecDeque<IndexEntry>),
}

/// A snapshot's items in order of stamp and tag, repeats included.
struct Merge<'a> {
    snapshot: &'a Snapshot,
    pages: &'a Pages,
    after: Stamp,
    through: Stamp,
    /// Items that do not meet this are passed over.
    seek: Option<Seek>,
    sources: Vec<Source<'a>>,
    /// For each source with anything left: the least that it could yield, and its index.
    heap: BinaryHeap<Reverse<(Stamp, Tag, usize)>>,
}

impl<'a> Merge<'a> {
    fn new(snapshot: &'a Snapshot, pages: &'a Pages, after: Stamp, seek: Option<Seek>) -> Self {
        let (sources, heap) = Default::default();
        let mut merge =
            Self { snapshot, pages, after, through: snapshot.through, seek, sources, heap };
        for (tag, start, run) in snapshot.runs.iter().filter(|(.., run)| run.last > after) {
            merge.add(run.first, *tag, Source::Run(run, *start));
        }
        for (table, section) in snapshot.sections().filter(|(_, section)| section.last > after) {
            merge.add(
                section.first,
                *section.tags.start(),
                Source::Section(table.place_of(section)),
            );
        }
        merge
    }

    fn add(&mut self, stamp: Stamp, tag: Tag, source: Source<'a>) {
        if stamp <= self.through {
            self.heap.push(Reverse((stamp, tag, self.sources.len())));
            self.sources.push(source);
        }
    }

    fn is_wanted(&self, mark: &SliceMeta, after: Stamp) -> bool {
        mark.stamp > after.max(self.after) && self.seek.is_none_or(|seek| seek.is_met_by(mark))
    }

    fn add_items(&mut self, tag: Tag, after: Stamp, items: impl Iterator<Item = IndexEntry>) {
        let items: VecDeque<_> = items.skip_while(|it| !self.is_wanted(&it.mark, after)).collect();
        if let Some(first) = items.front() {
            self.add(first.stamp(), tag, Source::Items(items));
        }
    }

    fn is_exhausted(&self) -> bool {
        self.heap.peek().is_none_or(|top| top.0.0 > self.through)
    }

    fn load(&self, place: Place) -> Result<Bytes, QueryError> {
        self.pages.fetch(&[place])?.pop().flatten().ok_or(QueryError::Damaged(place.file))
    }

    fn next(&mut self) -> Result<Option<(Tag, IndexEntry)>, QueryError> {
        while !self.is_exhausted()
            && let Some(Reverse((_, tag, index))) = self.heap.pop()
        {
            match &mut self.sources[index] {
                Source::Items(items) => {
                    let item = items.pop_front();
                    match items.front() {
                        Some(next) => self.heap.push(Reverse((next.stamp(), tag, index))),
                        None => items.shrink_to_fit(),
                    }
                    return Ok(item.map(|item| (tag, item)));
                }
                &mut Source::Run(run, after) => self.add_items(tag, after, run.items()),
                &mut Source::Block(block, file, after) => {
                    let packed = self.load(block.place_in(file))?;
                    self.add_items(tag, after, index_entry::unpack(block.kind(), &packed));
                }
                &mut Source::Section(place) => {
                    let filed = &self.snapshot.filed;
                    let blocks = Section::decode(&self.load(place)?);
                    for block in blocks.ok_or(QueryError::Damaged(place.file))? {
                        if let Ok(found) = filed.binary_search_by_key(&block.tag, |it| it.0)
                            && self.is_wanted(&block.last, filed[found].1)
                        {
                            let source = Source::Block(block, place.file, filed[found].1);
                            self.add(block.first, block.tag, source);
                        }
                    }
                }
            }
        }
        Ok(None)
    }
}
