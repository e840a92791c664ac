//! Making one table, a small step at a time, from runs in memory or from other tables.
//!
//! Filing a cut, emptying segments, grouping by tag, merging and salvaging are all this. Trimmed
//! slices are left out. Whatever is damaged in a table is mended from its [parity](super::parity), since
//! no peer may have those slices either. Slices that stay damaged are left out and reported. Of a section
//! or block that stays damaged, what lies before its first bad page is kept. Of a section, so is what lies after its last.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tagline_log::{Stamp, Tag};

use super::io_job::{IoFailure, synced};
use super::memtable::Run;
use super::page::{Pages, Place};
use super::parity::{Parity, Repair};
use super::shard_meta::{ShardGeneration, Trims};
use super::table::{Block, Layout, Section, Table, TableBuilder};
use super::{FileName, StoreConfig, index_entry};

/// How many steps' worth of slices are fetched together. Scattered slices share pages, so the
/// more are fetched at once, the fewer times each page is read.
const GATHERED_STEPS: u64 = 16;
/// A cut moves the slices of its rarest tags at once, up to this fraction of all that it files.
const RARE_SHARE: u64 = 32;

/// A cut's index is written in about this many steps at most. Each waits for a sync, and writes wait for cuts.
const MAX_FILING_STEPS: u64 = 12;

/// A table to be replaced.
#[derive(Clone)]
pub(super) struct Input {
    pub table: Arc<Table>,
    /// Whether to move its dense slices out of their segments, as well as its scattered ones.
    pub moves_all: bool,
}

/// Slices that could not be read: of any of these tags, above `after` and at or below `through`.
#[derive(PartialEq)]
pub(super) struct Loss {
    pub tenancy: ShardGeneration,
    pub tags: RangeInclusive<Tag>,
    pub after: Stamp,
    pub through: Stamp,
}

/// A run of one tag's items that the new table is to have.
struct Piece {
    tenancy: ShardGeneration,
    tag: Tag,
    first: Stamp,
    weight: u64,
    moves: bool,
    source: Source,
}

enum Source {
    Memory(Bytes),
    /// A whole block's worth, none of it trimmed or to be moved. Only a busy tag has that, so it is not packed
    /// again, which would save a third of its bytes and take longer than all the rest.
    FullRun(Bytes),
    Table(Block, FileName),
}

/// A piece's packed items. Unless it is whole they break off, perhaps within an item.
struct LoadedRun {
    packed: Bytes,
    is_whole: bool,
}

pub(super) struct TableCompaction {
    pub inputs: Vec<Input>,
    /// Each tag's runs are together.
    runs: Vec<(ShardGeneration, Tag, Run)>,
    trims: Trims,
    step_bytes: u64,
    /// Set while its steps are to write no more than this.
    pub short_step_bytes: Option<u64>,
    block_slices: usize,
    /// What is left to do, last first. Listed by the first step.
    pieces: Option<Vec<Piece>>,
    builder: TableBuilder,
    /// How much of the builder's pending payload has been written.
    flushed: usize,
    /// Of the pages that have been written, if the table is to have any.
    pub parity: Option<Parity>,
    /// About how long the table will be, from when the pieces are listed until this is taken.
    pub forecast_bytes: Option<u64>,
    /// A file that is to be renamed to the table, and written over.
    pub spare: Option<FileName>,
    pub pages_written: u32,
    /// How many of those pages have been accounted for.
    pub pages_noted: u32,
    /// Whether it goes on without pages that [cannot be read](super::unreadable), and whether it has.
    pub may_skip_pages: bool,
    pub has_skipped_pages: bool,
    pub losses: Vec<Loss>,
    pub is_finished: bool,
}

impl TableCompaction {
    pub fn new(
        number: u32,
        inputs: Vec<Input>,
        runs: Vec<(ShardGeneration, Tag, Run)>,
        trims: Trims,
        config: &StoreConfig,
    ) -> Self {
        let packed_bytes: usize = runs.iter().map(|(.., run)| run.packed.len()).sum();
        Self {
            may_skip_pages: inputs.is_empty(),
            inputs,
            runs,
            trims,
            step_bytes: config.step_bytes.max(packed_bytes as u64 / MAX_FILING_STEPS),
            short_step_bytes: None,
            block_slices: config.block_slices,
            pieces: None,
            builder: TableBuilder::new(number, config.page_bytes, config.block_slices),
            flushed: 0,
            parity: None,
            forecast_bytes: None,
            spare: None,
            pages_written: 0,
            pages_noted: 0,
            has_skipped_pages: false,
            losses: Vec::new(),
            is_finished: false,
        }
    }

    pub fn file(&self) -> FileName {
        self.builder.file()
    }

    /// The finished table, unless nothing was left for it.
    pub fn into_table(self) -> Option<Table> {
        self.builder.into_table(self.pages_written)
    }

    /// Writes and syncs a step's worth, or prepares to. It can be tried again after a setback.
    pub fn step(&mut self, pages: &Pages) -> Result<(), IoFailure> {
        if let Some(spare) = self.spare {
            pages.disk.rename(spare, self.file())?;
            self.spare = None;
        }
        let mut pieces = match self.pieces.take() {
            Some(pieces) => pieces,
            None => self.list(pages)?,
        };
        let result = self.advance(pages, &mut pieces);
        self.pieces = Some(pieces);
        result
    }

    fn advance(&mut self, pages: &Pages, pieces: &mut Vec<Piece>) -> Result<(), IoFailure> {
        let step_bytes = self.short_step_bytes.unwrap_or(self.step_bytes);
        let step = (pages.count_for(step_bytes as usize) * pages.payload_bytes()) as usize;
        if self.builder.pending.len() - self.flushed < step && !pieces.is_empty() {
            self.builder.pending.drain(..self.flushed);
            self.builder.pending_offset += std::mem::take(&mut self.flushed);
            return self.gather(pages, pieces);
        }
        if pieces.is_empty() {
            self.builder.finish();
        }
        let (file, rest) = (self.file(), &self.builder.pending[self.flushed..]);
        let (payload, mut buffer) = (&rest[..step.min(rest.len())], Vec::new());
        if !payload.is_empty() {
            pages.pack((file, self.pages_written), [payload], |_| 0, &mut buffer);
            let mut end = self.pages_written + pages.count_for(payload.len());
            let mut parity = self.parity.clone();
            if let Some(parity) = &mut parity {
                parity.add(payload);
                if pieces.is_empty() && payload.len() == rest.len() {
                    parity.pack(pages, (file, end), &mut buffer);
                    end += Parity::PAGES;
                }
            }
            pages.disk.write(file, pages.start_of(self.pages_written), &buffer)?;
            synced(pages.disk.sync(file))?;
            (self.pages_written, self.parity) = (end, parity);
            self.flushed += payload.len();
        }
        if pieces.is_empty() && self.flushed == self.builder.pending.len() {
            if self.pages_written > 0 {
                synced(pages.disk.sync_names())?;
            }
            (self.builder.pending, self.is_finished) = (Vec::new(), true);
        }
        Ok(())
    }

    fn list(&mut self, pages: &Pages) -> Result<Vec<Piece>, IoFailure> {
        let (mut pieces, mut losses) = (self.list_runs(pages), Vec::new());
        for Input { table, moves_all } in &self.inputs.clone() {
            let places: Vec<Place> = table.sections.iter().map(|it| table.place_of(it)).collect();
            for (section, bytes) in table.sections.iter().zip(self.fetch_mended(pages, &places)?) {
                let Section { tenancy, first, last: through, .. } = *section;
                let blocks = match bytes.as_deref().and_then(Section::decode) {
                    Some(blocks) => blocks,
                    None => {
                        let (tags, after) = (section.tags.clone(), first.previous());
                        losses.push(Loss { tenancy, tags, after, through });
                        let [start, end] = self.intact_ends(pages, table.place_of(section))?;
                        [Section::decode_start(&start), Section::decode_end(&end)].concat()
                    }
                };
                for block in blocks {
                    let Block { tag, first, weight, layout, last, .. } = block;
                    if last.stamp > self.trims.of(tenancy, tag) {
                        let moves = *moves_all || layout != Layout::Dense;
                        let source = Source::Table(block, table.file());
                        pieces.push(Piece { tenancy, tag, first, weight, moves, source });
                    }
                }
            }
        }
        self.losses = losses;
        self.forecast_bytes = Some(pieces.iter().filter(|it| it.moves).map(|it| it.weight).sum());
        pieces.sort_by_key(|piece| std::cmp::Reverse((piece.tenancy, piece.tag, piece.first)));
        Ok(pieces)
    }

    /// Rare tags gain most from being moved, and cost least. Tags that are being trimmed can wait.
    /// So can all, if their slices would have to come from the device: they lie all over the log.
    fn list_runs(&self, pages: &Pages) -> Vec<Piece> {
        let weigh = |runs: &[(_, _, Run)]| runs.iter().map(|(.., run)| run.weight).sum::<u64>();
        let mut by_tag: Vec<_> = self.runs.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).collect();
        by_tag.sort_by_cached_key(|runs| weigh(runs));
        let mut budget = if pages.disk.is_log_cold() { 0 } else { weigh(&self.runs) / RARE_SHARE };
        let mut pieces = Vec::new();
        for runs in by_tag {
            let (tenancy, tag, ref sample) = runs[0];
            let trimmed = self.trims.of(tenancy, tag);
            let moves = trimmed == Stamp::ZERO
                && weigh(runs) <= budget
                && index_entry::is_scattered(&Vec::from_iter(sample.items()), pages.page_bytes);
            budget -= if moves { weigh(runs) } else { 0 };
            for (.., run) in runs.iter().filter(|(.., run)| run.last > trimmed) {
                let is_full =
                    run.len as usize == self.block_slices && run.first > trimmed && !moves;
                let source = if is_full { Source::FullRun } else { Source::Memory };
                let (first, weight, source) = (run.first, run.weight, source(run.packed.clone()));
                pieces.push(Piece { tenancy, tag, first, weight, moves, source });
            }
        }
        pieces
    }

    /// Hands the next pieces to the builder. Changes nothing if it fails.
    fn gather(&mut self, pages: &Pages, pieces: &mut Vec<Piece>) -> Result<(), IoFailure> {
        let mut weight = 0;
        let fits = |piece: &&Piece| {
            let before = weight;
            weight += piece.weight;
            before < GATHERED_STEPS * self.step_bytes
        };
        let chosen: Vec<&Piece> = pieces.iter().rev().take_while(fits).collect();
        let runs = self.load_runs(pages, &chosen)?;
        let trims = Vec::from_iter(chosen.iter().map(|it| self.trims.of(it.tenancy, it.tag)));
        let live = |piece: &Piece, trimmed: Stamp, packed| {
            let kind = if let Source::Table(block, _) = piece.source {
                block.kind()
            } else {
                FileName::Segment
            };
            index_entry::unpack(kind, packed).skip_while(move |item| item.stamp() <= trimmed)
        };
        let runs = || {
            chosen.iter().zip(&runs).zip(&trims).map(|((&piece, run), &trimmed)| {
                (piece, run.is_whole, live(piece, trimmed, &run.packed[..]))
            })
        };
        let moving = runs().filter(|(piece, ..)| piece.moves).flat_map(|(.., items)| items);
        let places: Vec<Place> = moving.map(|item| item.place).collect();
        let mut fetched = self.fetch_mended(pages, &places)?.into_iter();

        for (piece @ &Piece { tenancy, tag, .. }, is_whole, items) in runs() {
            if let Source::FullRun(packed) = &piece.source {
                self.builder.push_run(tenancy, tag, packed);
                continue;
            }
            let loss = |first: Stamp, through| Loss {
                tenancy,
                tags: tag..=tag,
                after: first.previous(),
                through,
            };
            if let (false, Source::Table(block, _)) = (is_whole, &piece.source) {
                self.losses.push(loss(block.first, block.last.stamp));
            }
            // A repair copies its whole range, so whatever in it was not lost is then here twice.
            // To keep gaps few, a range may span under a page of intact slices. It never spans a
            // jump in offsets, which stands for any amount that an earlier repair put in other
            // tables.
            let (mut lost, mut intact_bytes, mut next_offset) = (None::<Loss>, 0, 0);
            for item in items {
                let is_far =
                    intact_bytes >= pages.page_bytes.into() || item.mark.offset != next_offset;
                self.losses.extend(lost.take_if(|_| is_far));
                next_offset = item.mark.end_offset();
                if !piece.moves {
                    self.builder.push(tenancy, tag, item, None);
                } else if let Some(data) = fetched.next().flatten() {
                    self.builder.push(tenancy, tag, item, Some(&data));
                    intact_bytes += item.weight();
                } else if self.has_skipped_pages && matches!(piece.source, Source::Memory(_)) {
                    // A cut cannot wait, so the slice stays in its segment.
                    self.builder.push(tenancy, tag, item, None);
                } else {
                    lost.get_or_insert(loss(item.stamp(), item.stamp())).through = item.stamp();
                    intact_bytes = 0;
                }
            }
            self.losses.extend(lost);
        }
        pieces.truncate(pieces.len() - chosen.len());
        Ok(())
    }

    fn fetch(&mut self, pages: &Pages, places: &[Place]) -> Result<Vec<Option<Bytes>>, IoFailure> {
        self.read(pages, |pages| pages.fetch(places))
    }

    /// Every read goes through this, so that a page which merely cannot be read now is never given up.
    fn read<T>(
        &mut self,
        pages: &Pages,
        read: impl Fn(&Pages) -> io::Result<T>,
    ) -> Result<T, IoFailure> {
        match read(&Pages { is_strict: true, ..pages.clone() }).map_err(IoFailure::from) {
            Err(IoFailure::Unreadable(_)) if self.may_skip_pages => {
                self.has_skipped_pages = true;
                Ok(read(pages)?)
            }
            result => result,
        }
    }

    /// Fetches sections, blocks or slices, and mends what it can of those that lie in an input.
    fn fetch_mended(
        &mut self,
        pages: &Pages,
        places: &[Place],
    ) -> Result<Vec<Option<Bytes>>, IoFailure> {
        let mut fetched = self.fetch(pages, places)?;
        let mut repairs = BTreeMap::new();
        for (bytes, &place) in fetched.iter_mut().zip(places).filter(|(it, _)| it.is_none()) {
            let input = self.inputs.iter().find(|it| it.table.file() == place.file);
            // Otherwise it lies in a segment, which has no parity.
            let Some(table) = input.map(|it| it.table.clone()) else { continue };
            let repair = match repairs.entry(place.file) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    unknown.insert(self.read(pages, |it| Repair::of(it, &table))?)
                }
            };
            *bytes = self.read(pages, |it| repair.fetch(it, place))?;
        }
        Ok(fetched)
    }

    /// The bytes of a place that lie before its first damaged page, and those after its last.
    fn intact_ends(&mut self, pages: &Pages, place: Place) -> Result<[Bytes; 2], IoFailure> {
        let (mut parts, mut offset, end) = (Vec::new(), place.offset, place.offset + place.len);
        while offset < end {
            let next = (offset + 1).next_multiple_of(pages.payload_bytes()).min(end);
            parts.push(Place { offset, len: next - offset, ..place });
            offset = next;
        }
        let parts = self.fetch(pages, &parts)?;
        let mut intact = parts.split(Option::is_none);
        let ends = [intact.next(), intact.next_back()].map(Option::unwrap_or_default);
        Ok(ends.map(|parts| parts.iter().flatten().flatten().copied().collect()))
    }

    fn load_runs(&mut self, pages: &Pages, pieces: &[&Piece]) -> Result<Vec<LoadedRun>, IoFailure> {
        let place = |piece: &&Piece| match &piece.source {
            Source::Memory(_) | Source::FullRun(_) => None,
            Source::Table(block, file) => Some(block.place_in(*file)),
        };
        let places = Vec::from_iter(pieces.iter().filter_map(place));
        let mut blocks = self.fetch_mended(pages, &places)?.into_iter();
        let load = |piece: &&Piece| {
            let (packed, is_whole) = match &piece.source {
                Source::Memory(packed) | Source::FullRun(packed) => (packed.clone(), true),
                Source::Table(block, file) => match blocks.next().flatten() {
                    Some(packed) => (packed, true),
                    None => {
                        let [start, _] = self.intact_ends(pages, block.place_in(*file))?;
                        (start, false)
                    }
                },
            };
            Ok(LoadedRun { packed, is_whole })
        };
        pieces.iter().map(load).collect()
    }
}
