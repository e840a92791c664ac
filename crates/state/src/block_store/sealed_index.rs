//! Sealed indexes: what lets a task start without reading its entries.
//!
//! Every so often a delta carries the fingerprints of the blocks that have been closed and saved since
//! the last time, with the markers that have each block. It also says where all earlier indexes are.
//! So a successor replays the changelog only from the first block that is not sealed, fetches the
//! earlier indexes, and can then tell for any key either that it is absent or where to fetch it.
//!
//! An index lies later in the changelog than its blocks, so whatever keeps them keeps it too.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tagline_log::Stamp;

use super::blocks::{Block, Body, Summary};
use super::{BlockStore, Span};
use crate::encoding::{DecodeError, Time, put, take};

/// An index has at least one in this many of the live blocks, which bounds the list of indexes.
const LIST_LENGTH: u64 = 128;
/// An index is logged anyway once this many times the usual bytes of one's blocks have gone by.
const MAX_GAP: u64 = 8;
/// The same for a store beside one of over twice its size, in that one's usual bytes. It must not lengthen a takeover's replay.
const MAX_GAP_BESIDE_LARGER: u64 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct SealedIndex<'a> {
    seed: u64,
    /// How many keys are in blocks that are not cold, so that a successor can make room for all at once.
    live_keys: usize,
    /// For each earlier index: the end of its blocks, its first stamp and its last. Each is given as
    /// the step from the number or stamp before it.
    earlier: Vec<(u64, u64, u64)>,
    /// The number after its last block.
    pub end: u64,
    /// Each block's summary, and its fingerprints in four bytes each.
    #[serde(borrow)]
    blocks: Vec<(Summary, Fingerprints<'a>)>,
    /// The blocks before this one are held only for their age.
    #[serde(skip)]
    cold_end: u64,
}

impl<'a> SealedIndex<'a> {
    /// Writes what format 18 has, and then the rest. Births are given as steps from the one before.
    fn put(&self, out: &mut Vec<u8>) {
        put(out, &(self, self.cold_end));
        let mut last: Time = 0;
        for (Summary { last_born, .. }, _) in &self.blocks {
            put(out, &last_born.wrapping_sub(std::mem::replace(&mut last, *last_born)));
        }
    }

    pub fn take(input: &mut &'a [u8], has_ages: bool) -> Result<Self, DecodeError> {
        let (mut seal, mut last): (Self, Time) = (take(input)?, 0);
        if has_ages {
            seal.cold_end = take(input)?;
            for (summary, _) in &mut seal.blocks {
                last = last.wrapping_add(take(input)?);
                summary.last_born = last;
            }
        }
        Ok(seal)
    }
}

#[derive(Deserialize)]
struct Fingerprints<'a>(&'a [u8]);

impl Serialize for Fingerprints<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

#[derive(Default)]
pub(super) struct SealedIndexes {
    /// The number and the fingerprints of each block that no index has yet.
    pub unsealed: VecDeque<(u64, Vec<u8>)>,
    /// Each saved index that has live blocks, after the end of those.
    pub saved: VecDeque<(u64, Span)>,
    /// The place of an index that is not known to be saved, and the end of its blocks.
    unsaved: Option<(u64, u64)>,
    /// The place of the last index.
    last_place: Option<u64>,
    /// How many blocks the next delta's index is to have, if it is to have one.
    planned: Option<usize>,
    /// See [`SealedIndexes::demand`].
    demanded: Option<u64>,
    has_reserved: bool,
}

impl SealedIndexes {
    pub fn is_planned(&self) -> bool {
        self.planned.is_some()
    }

    /// Has the next delta get an index, of all blocks before `end` that have none. They must be closed and saved.
    pub fn demand(&mut self, end: u64) {
        self.demanded = Some(end);
    }

    pub fn forget_before(&mut self, first: u64) {
        while self.unsealed.pop_front_if(|(number, _)| *number < first).is_some() {}
        while self.saved.pop_front_if(|(end, _)| *end <= first).is_some() {}
    }

    pub fn note_saved(&mut self, place: u64, span: Span) {
        if let Some((_, end)) = self.unsaved.take_if(|it| it.0 == place)
            && self.saved.back().is_none_or(|last| last.0 < end)
        {
            self.saved.push_back((end, span));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let lists = self.unsealed.iter().map(|(_, it)| it.capacity() + 32);
        lists.sum::<usize>() + self.saved.capacity() * size_of::<(u64, Span)>()
    }
}

impl BlockStore {
    /// The place from which a successor that fetches the rest must replay, unless none will do.
    pub fn recent_from(&self) -> Option<u64> {
        let SealedIndexes { unsealed, saved, unsaved, last_place, .. } = &self.seals;
        let unsealed = unsealed.front().and_then(|(number, _)| self.ring.get(*number));
        let index = last_place.filter(|_| !saved.is_empty() || unsaved.is_some());
        unsealed
            .map(|block| block.summary.place)
            .into_iter()
            .chain(index)
            .min()
            .or(self.floor_place())
    }

    pub(crate) fn live_blocks(&self) -> u64 {
        self.ring.live().end - self.ring.live().start
    }

    /// Decides whether the commit at `place` gets an index. The task's largest store that is fetched on demand has
    /// `most_blocks`. Says whether one is due that it may not have. One that was demanded goes anyway.
    pub(super) fn plan_seal(&mut self, place: u64, most_blocks: u64, may_seal: bool) -> bool {
        let (live, sizes) = (self.ring.live(), self.ring.memory.sizes());
        if let Some(end) = self.seals.demanded.take() {
            self.seals.planned = Some(self.seals.unsealed.partition_point(|it| it.0 < end));
            return false;
        }
        let Some(recent_from) = self.recent_from().filter(|_| self.seals.unsaved.is_none()) else {
            return false;
        };
        let closed_end = live.end - u64::from(self.open.is_some());
        let end = closed_end.min(self.unlogged.first_unsaved().unwrap_or(u64::MAX));
        let ready = self.seals.unsealed.front().map_or(0, |(first, _)| end.saturating_sub(*first));
        let usual_for = |blocks| (sizes.index_blocks as u64).max(blocks / LIST_LENGTH);
        let usual = usual_for(self.live_blocks());
        let most_gap = match self.is_on_demand && self.live_blocks() < most_blocks / 2 {
            true => MAX_GAP_BESIDE_LARGER * usual_for(most_blocks),
            false => MAX_GAP * usual,
        };
        let gap = place.saturating_sub(recent_from);
        let is_overdue = gap > most_gap * sizes.block_bytes as u64;
        let is_due = ready >= usual || is_overdue && (ready > 0 || self.seals.unsealed.is_empty());
        if is_due && may_seal {
            self.seals.planned = Some(ready.min(4 * usual) as usize);
            self.unlogged.note_news(true);
        }
        is_due && !may_seal
    }

    pub(super) fn write_seal(&mut self, place: u64, out: &mut Vec<u8>) {
        let SealedIndexes { unsealed, saved, unsaved, last_place, planned, .. } = &mut self.seals;
        let Some(count) = planned.take() else { return };
        let sealed = Vec::from_iter(unsealed.drain(..count));
        let end = unsealed.front().map_or(self.ring.live().end, |(number, _)| *number);
        let summary = |number| self.ring.get(number).expect("it is live").summary;
        let blocks = sealed.iter().map(|(number, it)| (summary(*number), Fingerprints(it)));
        let mut last = (0, Stamp::ZERO);
        let steps = |&(end, Span { from, through }): &(u64, Span)| {
            let (last_end, last_stamp) = std::mem::replace(&mut last, (end, through));
            (end - last_end, from.0 - last_stamp.0, through.0 - from.0)
        };
        let (earlier, blocks) = (saved.iter().map(steps).collect(), blocks.collect());
        (*unsaved, *last_place) = ((count > 0).then_some((place, end)), Some(place));
        let unmoved = (self.indexed().start..self.cold.end).filter_map(|it| self.ring.get(it));
        let cold_keys: usize = unmoved.map(|block| block.indexed as usize).sum();
        let (seed, live_keys, cold_end) = (self.seed, self.live_keys - cold_keys, self.cold.end);
        SealedIndex { seed, live_keys, earlier, end, blocks, cold_end }.put(out);
    }

    /// Takes in an index that a replay has come to.
    pub(super) fn apply_seal(
        &mut self,
        place: u64,
        seal: &SealedIndex<'_>,
    ) -> Result<(), DecodeError> {
        if seal.end >= self.ring.live().end {
            self.close_block();
        }
        self.seed = seal.seed;
        self.ring.extend_to(seal.end);
        let (mut end, mut through) = (0_u64, Stamp::ZERO);
        let undo_steps = |&(blocks, gap, length): &(u64, u64, u64)| {
            let from = Stamp(through.0.wrapping_add(gap));
            (end, through) = (end.wrapping_add(blocks), Stamp(from.0.wrapping_add(length)));
            (end, Span { from, through })
        };
        self.seals.saved = seal.earlier.iter().map(undo_steps).collect();
        self.seals.unsaved = (!seal.blocks.is_empty()).then_some((place, seal.end));
        self.seals.last_place = Some(place);
        while self.seals.unsealed.pop_front_if(|(number, _)| *number < seal.end).is_some() {}
        let is_unknown = |(_, block): &(u64, &Block)| matches!(block.body, Body::Unknown);
        if !std::mem::replace(&mut self.seals.has_reserved, true)
            && let Some((last_unknown, _)) = self.ring.iter().take_while(is_unknown).last()
        {
            self.cold.expect(seal.cold_end.min(last_unknown + 1));
            self.index.expect(seal.live_keys, self.indexed());
        }
        self.load_seal(seal)
    }

    /// Takes in those blocks of an index that are live, and not known yet.
    pub(super) fn load_seal(&mut self, seal: &SealedIndex<'_>) -> Result<(), DecodeError> {
        let start = seal.end.checked_sub(seal.blocks.len() as u64).ok_or(DecodeError)?;
        for (number, &(summary, Fingerprints(bytes))) in (start..).zip(&seal.blocks) {
            let block = self.ring.get_mut(number).filter(|it| matches!(it.body, Body::Unknown));
            let Some(block) = block else { continue };
            (block.summary, block.live_bytes) = (summary, summary.weight);
            self.live_bytes += u64::from(summary.weight);
            self.stage(number, bytes.as_chunks().0);
            self.ring.set_body(number, Body::InLog);
            if bytes.is_empty() {
                self.drop_body(number);
            }
        }
        Ok(())
    }
}
