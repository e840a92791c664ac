//! Sealed indexes: what lets a task start without reading its entries.
//!
//! Every so often a delta carries the fingerprints of the blocks that have been closed and saved since
//! the last time, with the location of each block. It also says where all earlier indexes are.
//! So a successor replays the changelog only from the first block that is not sealed, fetches the
//! earlier indexes, and can then tell for any key either that it is absent or where to fetch it.
//!
//! An index lies later in the changelog than its blocks, so whatever keeps them keeps it too.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Arena;
use super::delta::Item;
use super::ring::{Body, Summary};
use crate::encoding::{Misfit, put, take};
use crate::state::{Location, SavedCommit};

/// An index is logged anyway once this many times the usual bytes of one's blocks have gone by.
const MAX_GAP: u64 = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct Seal<'a> {
    seed: u64,
    /// How many keys the arena has, so that a successor can make room for all at once.
    live_keys: usize,
    /// For each earlier index, the end of its blocks and its location, both as steps from the last.
    #[serde(borrow)]
    earlier: Raw<'a>,
    /// The number after its last block.
    end: u64,
    /// Each block's summary, its packed location, and its fingerprints in four bytes each.
    #[serde(borrow)]
    blocks: Vec<(Summary, Raw<'a>, Raw<'a>)>,
}

/// Bytes that are written all at once, where serde would write a slice byte by byte.
#[derive(Deserialize)]
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// A block that no index has yet.
pub(super) struct Unsealed {
    number: u64,
    pub fingerprints: Vec<u8>,
    /// Where those of its pieces are that have been saved.
    location: Location,
}

#[derive(Default)]
pub(super) struct Seals {
    pub unsealed: VecDeque<Unsealed>,
    /// Each saved index that has live blocks, after the end of those.
    pub saved: VecDeque<(u64, Location)>,
    /// The end of the blocks of an index that is not known to be saved.
    unsaved: Option<u64>,
    /// The place of the last index.
    last_place: Option<u64>,
    /// How many blocks the next delta's index is to have, if it is to have one.
    planned: Option<usize>,
    has_reserved: bool,
}

impl Seals {
    pub fn add_block(&mut self, number: u64) {
        let likely_bytes = self.unsealed.back().map_or(0, |last| last.fingerprints.len() + 16);
        let fingerprints = Vec::with_capacity(likely_bytes);
        self.unsealed.push_back(Unsealed { number, fingerprints, location: Location::default() });
    }

    pub fn forget_before(&mut self, first: u64) {
        while self.unsealed.pop_front_if(|block| block.number < first).is_some() {}
        while self.saved.pop_front_if(|(end, _)| *end <= first).is_some() {}
    }

    /// Whether the next delta has an index.
    pub fn is_planned(&self) -> bool {
        self.planned.is_some()
    }

    /// Notes that an index, or a piece of a block, is saved as these bytes of a commit.
    pub fn note_saved(&mut self, item: Item, commit: &SavedCommit, bytes: Range<u64>) {
        match item {
            Item::Block(number) => {
                let at = self.unsealed.binary_search_by_key(&number, |block| block.number);
                at.into_iter().for_each(|at| self.unsealed[at].location.add(commit, bytes.clone()));
            }
            Item::Index { end } if self.unsaved.take_if(|it| *it == end).is_some() => {
                if self.saved.back().is_none_or(|last| last.0 < end) {
                    let mut location = Location::default();
                    location.add(commit, bytes);
                    self.saved.push_back((end, location));
                }
            }
            Item::Index { .. } => {}
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let bytes = |it: &Unsealed| it.fingerprints.capacity() + 16 * it.location.ranges.capacity();
        self.unsealed.iter().map(bytes).sum::<usize>()
            + self.unsealed.capacity() * size_of::<Unsealed>()
            + self.saved.capacity() * size_of::<(u64, Location)>()
    }
}

impl Arena {
    /// The place from which a successor that fetches the rest must replay, unless none will do.
    pub fn recent_from(&self) -> Option<u64> {
        let Seals { unsealed, saved, unsaved, last_place, .. } = &self.seals;
        let unsealed = unsealed.front().and_then(|block| self.ring.get(block.number));
        let index = last_place.filter(|_| !saved.is_empty() || unsaved.is_some());
        unsealed.map(|block| block.summary.place).into_iter().chain(index).min()
    }

    /// Decides whether the commit at `place` gets an index.
    pub(super) fn plan_seal(&mut self, place: u64) {
        let (live, sizes) = (self.ring.live(), self.ring.memory.sizes());
        let Some(recent_from) = self.recent_from().filter(|_| self.seals.unsaved.is_none()) else {
            return;
        };
        let closed_end = live.end - u64::from(self.open.is_some());
        let end = closed_end.min(self.unlogged.first_unsaved().unwrap_or(u64::MAX));
        let ready = self.seals.unsealed.front().map_or(0, |it| end.saturating_sub(it.number));
        let usual = (sizes.index_blocks as u64).max((live.end - live.start) / sizes.most_indexes());
        let gap = place.saturating_sub(recent_from);
        let is_overdue =
            gap / self.ring.memory.siblings() > MAX_GAP * usual * sizes.block_bytes as u64;
        if ready >= usual || is_overdue && (ready > 0 || self.seals.unsealed.is_empty()) {
            self.seals.planned = Some(ready as usize);
            self.unlogged.has_news = true;
        }
    }

    /// Writes the index that was planned, if any. Gives it as an item if it has blocks.
    pub(super) fn write_seal(&mut self, place: u64, out: &mut Vec<u8>) -> Option<Item> {
        let Seals { unsealed, saved, unsaved, last_place, planned, .. } = &mut self.seals;
        let sealed = Vec::from_iter(unsealed.drain(..planned.take()?).map(|block| {
            let summary = self.ring.get(block.number).expect("it is live").summary;
            let mut location = Vec::new();
            block.location.pack(summary.base(), &mut location);
            (summary, location, block.fingerprints)
        }));
        let blocks = sealed.iter().map(|(summary, at, prints)| (*summary, Raw(at), Raw(prints)));
        let end = unsealed.front().map_or(self.ring.live().end, |block| block.number);
        let (mut earlier, mut last_end, mut base) = (Vec::new(), 0, Default::default());
        for (end, location) in &*saved {
            put(&mut earlier, &(end - last_end));
            location.pack(base, &mut earlier);
            (last_end, base) = (*end, location.end());
        }
        let (earlier, blocks) = (Raw(&earlier), blocks.collect());
        put(out, &Seal { seed: self.seed, live_keys: self.live_keys, earlier, end, blocks });
        (*unsaved, *last_place) = ((!sealed.is_empty()).then_some(end), Some(place));
        unsaved.map(|end| Item::Index { end })
    }

    /// Takes in an index that a replay has come to. Gives it as an item if it has blocks.
    pub(super) fn apply_seal(
        &mut self,
        place: u64,
        seal: &Seal<'_>,
    ) -> Result<Option<Item>, Misfit> {
        if seal.end >= self.ring.live().end {
            self.close_block();
        }
        self.seed = seal.seed;
        self.ring.extend_to(seal.end);
        self.seals.saved.clear();
        let (mut earlier, mut end, mut base) = (seal.earlier.0, 0_u64, Default::default());
        while !earlier.is_empty() {
            end = end.checked_add(take(&mut earlier)?).ok_or(Misfit)?;
            let location = Location::unpack(base, &mut earlier)?;
            base = location.end();
            self.seals.saved.push_back((end, location));
        }
        self.seals.unsaved = (!seal.blocks.is_empty()).then_some(seal.end);
        self.seals.last_place = Some(place);
        while self.seals.unsealed.pop_front_if(|block| block.number < seal.end).is_some() {}
        let first = self.ring.get(self.ring.live().start);
        let lacks_most = first.is_some_and(|it| matches!(it.body, Body::Unknown));
        if !std::mem::replace(&mut self.seals.has_reserved, true) && lacks_most {
            self.index.reserve(seal.live_keys, self.ring.live());
        }
        self.load_seal(seal)?;
        Ok(self.seals.unsaved.map(|end| Item::Index { end }))
    }

    /// Enters those blocks of an index that are live, and not known yet.
    pub(super) fn load_seal(&mut self, seal: &Seal<'_>) -> Result<(), Misfit> {
        let start = seal.end.checked_sub(seal.blocks.len() as u64).ok_or(Misfit)?;
        for (number, &(summary, Raw(location), Raw(bytes))) in (start..).zip(&seal.blocks) {
            let block = self.ring.get_mut(number).filter(|it| matches!(it.body, Body::Unknown));
            let Some(block) = block else { continue };
            Location::unpack(summary.base(), &mut &location[..])?;
            (block.summary, block.live_bytes) = (summary, summary.weight);
            self.live_bytes += u64::from(summary.weight);
            self.ring.set_body(number, Body::InLog(location.into()));
            let fingerprints = || bytes.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
            self.index.warm(fingerprints());
            for fingerprint in fingerprints() {
                if let Some(earlier) = self.point(fingerprint, number) {
                    self.discount_one(earlier);
                }
            }
            if self.ring.get(number).is_some_and(|block| block.indexed == 0) {
                self.drop_body(number);
            }
        }
        Ok(())
    }
}
