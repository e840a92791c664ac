//! How an arena's changes are logged and replayed.
//!
//! ```text
//! delta = watermark, first live block, sealed index or none, piece*
//! piece = block - first live block, offset in the block, length, bytes
//! ```
//!
//! A replay may start anywhere. It passes over the pieces of a block whose start it missed, since that
//! block is either dead by the last marker or described by a [sealed index](super::seal).

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use tagline_log::Position;

use super::Arena;
use super::entry::{self, HEADER_BYTES, entry_at};
use super::ring::{Body, UNLOGGED};
use crate::Time;
use crate::encoding::{Misfit, put, put_bytes, take, take_bytes};
use crate::state::{SavedCommit, Sizes, Store};

/// A block is closed early once it is spread over this many times its size of changelog, which
/// bounds how many pieces it has, and how many pages a node reads to serve it.
const MAX_SPREAD: u64 = 16;

/// Something in a delta that a successor may fetch by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
    Block(u64),
    /// The sealed index whose last block is the one before `end`.
    Index {
        end: u64,
    },
}

/// What has changed since the last delta, and which deltas are not saved yet.
#[derive(Default)]
pub(super) struct Unlogged {
    /// Each piece's block, its offset there, and its bytes. One buffer for all would be copied each time
    /// that a huge step outgrew it.
    pieces: Vec<(u64, usize, Vec<u8>)>,
    /// The sum of their lengths.
    bytes: usize,
    /// Whether a delta is needed even if it has no pieces.
    pub has_news: bool,
    /// The items in the delta that was just written or applied, and where each is in it.
    pub in_delta: Vec<(Item, Range<usize>)>,
    /// The place of each commit that is not known to be saved, its items, and where each is in it.
    unsaved: VecDeque<(u64, Item, Range<u64>)>,
}

impl Unlogged {
    #[inline]
    pub fn add(&mut self, number: u64, offset: usize, bytes: &[u8]) {
        if self.pieces.last().is_none_or(|piece| piece.0 != number) {
            self.pieces.push((number, offset, Vec::with_capacity(Sizes::USUAL.block_bytes)));
        }
        self.pieces.last_mut().expect("there is one").2.extend_from_slice(bytes);
        self.bytes += bytes.len();
    }

    /// The first block of which something is not saved yet.
    pub fn first_unsaved(&self) -> Option<u64> {
        let logged = self.unsaved.iter().find_map(|&(_, item, _)| match item {
            Item::Block(number) => Some(number),
            Item::Index { .. } => None,
        });
        logged.or(self.pieces.first().map(|piece| piece.0))
    }
}

/// A block's number, an offset in it, and the bytes from there.
type Piece<'a> = (u64, usize, &'a [u8]);

impl Arena {
    /// Called before each commit, which will be at `place`.
    pub fn prepare_commit(&mut self, place: u64) {
        let most_bytes = MAX_SPREAD * self.ring.memory.sizes().block_bytes as u64;
        let last = self.ring.get(self.ring.live().end.wrapping_sub(1));
        if last.is_some_and(|it| place.saturating_sub(it.summary.place) > most_bytes) {
            self.close_block();
        }
        self.plan_seal(place);
    }

    /// Notes that the delta which was just written or applied is at `offset` in the commit at `place`.
    pub fn note_delta(&mut self, place: u64, offset: usize) {
        let Unlogged { in_delta, unsaved, .. } = &mut self.unlogged;
        let in_commit = |at: usize| (offset + at) as u64;
        for (item, bytes) in in_delta.drain(..) {
            unsaved.push_back((place, item, in_commit(bytes.start)..in_commit(bytes.end)));
        }
    }

    /// Notes where the items of a commit are, now that all of its markers are saved.
    pub fn note_saved(&mut self, commit: &SavedCommit) {
        let unsaved = &mut self.unlogged.unsaved;
        while let Some((_, item, bytes)) = unsaved.pop_front_if(|it| it.0 == commit.place) {
            self.seals.note_saved(item, commit, bytes);
        }
    }

    /// Whether a replay has left no live block unaccounted for.
    pub fn is_restored(&self) -> bool {
        self.ring.iter().all(|(_, block)| !matches!(block.body, Body::Unknown))
    }

    /// The place and position of the marker in which each block starts that is only in the log.
    pub fn block_starts(&self) -> impl Iterator<Item = (u64, Position)> {
        let blocks = self.ring.iter().map(|(_, block)| block);
        blocks.filter_map(|block| Some((block.summary.place, block.location()?.first)))
    }

    /// Applies one piece, and says whether it was of any use.
    fn apply_piece(
        &mut self,
        place: u64,
        (number, mut offset, mut piece): Piece<'_>,
    ) -> Result<bool, Misfit> {
        if offset == 0 && number >= self.ring.live().end {
            (self.seed, _) = entry::parse_header(piece)?;
            self.open_block(number, &piece[..HEADER_BYTES], place);
            (offset, piece) = (HEADER_BYTES, &piece[HEADER_BYTES..]);
        } else if self.open.is_none() && offset > 0 {
            self.ring.extend_to(number + 1);
            return Ok(false);
        }
        let is_last = number + 1 == self.ring.live().end;
        let open = self.open_bytes().filter(|it| is_last && it.len() == offset).ok_or(Misfit)?;
        let mut block = std::mem::take(open);
        block.extend_from_slice(piece);
        while offset < block.len() {
            let stored = entry_at(&block, offset)?;
            let fingerprint = self.fingerprint(stored.entry.key);
            let earlier = self.index_appended(fingerprint, stored.entry.expiry, stored.bytes);
            earlier.into_iter().for_each(|number| self.discount_one(number));
            offset += stored.bytes;
        }
        *self.open_bytes().expect("it is still open") = block;
        Ok(true)
    }

    /// Notes that one entry of a block has been written again, without reading it for its length.
    pub(super) fn discount_one(&mut self, number: u64) {
        if let Some(summary) = self.ring.get(number).map(|block| block.summary) {
            self.discount(number, (summary.weight / summary.entries.max(1)) as usize);
        }
    }
}

impl Store for Arena {
    fn pending_bytes(&self) -> usize {
        self.unlogged.bytes + usize::from(self.unlogged.has_news)
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        let (live, delta_start) = (self.ring.live(), out.len());
        put(out, &(self.watermark, live.start, self.seals.is_planned()));
        let seal_start = out.len() - delta_start;
        if let Some(item) = self.write_seal(place, out) {
            self.unlogged.in_delta.push((item, seal_start..out.len() - delta_start));
        }
        let Unlogged { bytes, pieces, has_news, in_delta, .. } = &mut self.unlogged;
        for (number, offset, piece) in pieces.drain(..) {
            let Some(block) = self.ring.get_mut(number) else { continue };
            block.summary.place = block.summary.place.min(place);
            put(out, &(number - live.start, offset));
            put_bytes(out, &piece);
            let written = out.len() - delta_start;
            in_delta.push((Item::Block(number), written - piece.len()..written));
        }
        pieces.shrink_to(128);
        (*bytes, *has_news) = (0, false);
    }

    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), Misfit> {
        let mut rest = delta;
        let (watermark, first, has_seal): (Time, u64, bool) = take(&mut rest)?;
        self.watermark = watermark;
        self.forget_before(first);
        if self.ring.live().start != first {
            return Err(Misfit);
        }
        if has_seal {
            let start = delta.len() - rest.len();
            if let Some(item) = self.apply_seal(place, &take(&mut rest)?)? {
                self.unlogged.in_delta.push((item, start..delta.len() - rest.len()));
            }
        }
        while !rest.is_empty() {
            let (ahead, offset): (u32, _) = take(&mut rest)?;
            let number = first.checked_add(ahead.into()).ok_or(Misfit)?;
            let piece = take_bytes(&mut rest)?;
            if self.apply_piece(place, (number, offset, piece))? {
                let end = delta.len() - rest.len();
                self.unlogged.in_delta.push((Item::Block(number), end - piece.len()..end));
            }
        }
        Ok(())
    }

    fn resume(&mut self) {
        self.close_block();
        self.is_replaying = false;
        let reviews =
            self.ring.iter().map(|(number, it)| Reverse((it.summary.due(self.is_ordered), number)));
        self.reviews = reviews.collect();
    }

    fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    fn memory_bytes(&self) -> usize {
        let lists = self.reviews.capacity() * size_of::<(Time, u64)>() + self.seals.memory_bytes();
        let open = self.open.map_or(0, |_| self.ring.memory.sizes().block_bytes);
        let blocks = self.ring.memory_bytes() + open + self.unlogged.bytes;
        blocks + self.index.memory_bytes() + lists
    }

    fn oldest(&mut self) -> Option<u64> {
        let first = self.ring.get(self.ring.live().start)?;
        Some(first.summary.place).filter(|&place| place != UNLOGGED)
    }

    fn renew_oldest(&mut self) -> usize {
        let before = self.unlogged.bytes;
        match self.retire(self.ring.live().start) {
            true => self.unlogged.bytes - before,
            false => usize::MAX,
        }
    }

    /// Left alone, entries expire, so renewing them early is mostly wasted. Those of a table or an agenda never do.
    fn patience(&self) -> u64 {
        let last = self.ring.get(self.ring.live().end.wrapping_sub(1));
        let is_table = last.is_some_and(|block| block.summary.last_expiry == Time::MAX);
        if is_table || self.is_ordered { 2 } else { 4 }
    }

    fn as_arena(&mut self) -> Option<&mut Arena> {
        Some(self)
    }
}
