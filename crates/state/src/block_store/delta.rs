//! How an arena's changes are logged and replayed.
//!
//! ```text
//! delta = watermark, first live block, flags, the other clocks, [sealed index], piece*
//! piece = block - first live block, offset in the block, length, bytes
//! ```
//!
//! A replay may start anywhere. It passes over the pieces of a block whose start it missed, since that
//! block is either dead by the last marker or described by a [sealed index](super::sealed_index).

use std::collections::VecDeque;
use std::ops::Range;

use tagline_log::Position;

use super::blocks::UNLOGGED;
use super::cutoff::LoggedClocks;
use super::entry::{Header, entry_at, header_bytes};
use super::handover::INHERITED;
use super::sealed_index::SealedIndex;
use super::{BlockStore, Span};
use crate::Store;
use crate::changed::ChangeFlag;
use crate::encoding::{DecodeError, Time, put, put_bytes, take, take_bytes};
use crate::schema::codec::Codec;
use crate::store_copy::CopySource;

/// A block is closed early once it is spread over this many times its size of changelog, which
/// bounds what fetching it reads.
const MAX_SPREAD: u64 = 16;

const HAS_SEAL: u8 = 1;
/// Only format 18 lacks this flag. It has no clock but the watermark.
const HAS_AGES: u8 = 2;

/// What has changed since the last delta, and which deltas are not saved yet.
#[derive(Default)]
pub(super) struct Unlogged {
    bytes: Vec<u8>,
    /// Each piece's block, its offset there, and where it starts in `bytes`.
    pieces: Vec<(u64, usize, usize)>,
    /// Whether a delta is needed even if it has no pieces.
    has_news: bool,
    /// The place of the last delta, unless that is to be renewed.
    last_place: Option<u64>,
    changed: ChangeFlag,
    /// The place of each delta that is not known to be saved, and the blocks that it has pieces of.
    unsaved: VecDeque<(u64, Range<u64>)>,
}

impl Unlogged {
    #[inline]
    pub fn add(&mut self, number: u64, offset: usize, bytes: &[u8]) {
        if self.pieces.last().is_none_or(|piece| piece.0 != number) {
            self.changed.set();
            self.pieces.push((number, offset, self.bytes.len()));
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Asks for a delta if there is news, even if it has no pieces.
    #[inline]
    pub fn note_news(&mut self, is_news: bool) {
        if is_news {
            self.has_news = true;
            self.changed.set();
        }
    }

    /// The first block of which something is not saved yet.
    pub fn first_unsaved(&self) -> Option<u64> {
        let logged = self.unsaved.front().map(|(_, blocks)| blocks.start);
        logged.or(self.pieces.first().map(|piece| piece.0))
    }
}

/// A block's number, an offset in it, and the bytes from there.
type Piece<'a> = (u64, usize, &'a [u8]);

pub(super) struct Delta<'a> {
    pub first: u64,
    pub seal: Option<SealedIndex<'a>>,
    pieces: &'a [u8],
}

impl<'a> Delta<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Result<(LoggedClocks, Self), DecodeError> {
        let (watermark, first, flags): (_, _, u8) = take(&mut bytes)?;
        let clocks = match flags & !HAS_SEAL {
            HAS_AGES => LoggedClocks::take(watermark, &mut bytes)?,
            0 => LoggedClocks::of_format_18(watermark),
            _ => return Err(DecodeError),
        };
        let seal =
            (flags & HAS_SEAL != 0).then(|| SealedIndex::take(&mut bytes, flags & HAS_AGES != 0));
        Ok((clocks, Self { first, seal: seal.transpose()?, pieces: bytes }))
    }

    pub fn next_piece(&mut self) -> Result<Option<Piece<'a>>, DecodeError> {
        if self.pieces.is_empty() {
            return Ok(None);
        }
        let (ahead, offset): (u32, _) = take(&mut self.pieces)?;
        let number = self.first.checked_add(ahead.into()).ok_or(DecodeError)?;
        Ok(Some((number, offset, take_bytes(&mut self.pieces)?)))
    }
}

impl BlockStore {
    /// Called before each commit, which will be at `place`. The task's largest store that is fetched on demand has
    /// `most_blocks`. Says whether a sealed index is due that the commit may not have.
    pub fn prepare_commit(&mut self, place: u64, most_blocks: u64, may_seal: bool) -> bool {
        let most_bytes = MAX_SPREAD * self.ring.memory.sizes().block_bytes as u64;
        let last = self.ring.get(self.ring.live().end.wrapping_sub(1));
        if last.is_some_and(|it| place.saturating_sub(it.summary.place) > most_bytes) {
            self.close_block();
        }
        self.plan_seal(place, most_blocks, may_seal)
    }

    /// Notes which markers have the commit at `place`, now that all of them are saved.
    pub fn note_saved(&mut self, place: u64, from: Position, span: Span) {
        self.seals.note_saved(place, span);
        let Some((_, blocks)) = self.unlogged.unsaved.pop_front_if(|it| it.0 == place) else {
            return;
        };
        for number in blocks {
            if let Some(summary) = self.ring.get_mut(number).map(|block| &mut block.summary) {
                summary.through = span.through;
                if summary.place == place {
                    summary.from = from;
                }
            }
        }
    }

    /// The place of its last delta, if it has no blocks but a floor. Only that delta then says where the floor is.
    pub(super) fn floor_place(&self) -> Option<u64> {
        self.unlogged.last_place.filter(|_| self.is_empty() && self.clocks.has_floor())
    }

    /// Whether a replay has left no live block unaccounted for.
    pub fn is_restored(&self) -> bool {
        self.ring.unknown_blocks() == 0
    }

    /// The place and position of the marker in which each block starts, if that is saved.
    pub fn block_starts(&self) -> impl Iterator<Item = (u64, Position)> {
        let starts = self.ring.iter().map(|(_, block)| (block.summary.place, block.summary.from));
        starts.filter(|&(place, from)| place != INHERITED && from != Position::default())
    }

    /// Applies one piece, and says whether it was of any use.
    fn apply_piece(
        &mut self,
        place: u64,
        (number, mut offset, mut piece): Piece<'_>,
    ) -> Result<bool, DecodeError> {
        if offset == 0 && number >= self.ring.live().end {
            (self.seed, offset) = (Header::of(piece)?.seed, header_bytes(piece));
            self.open_block(number, &piece[..offset], place);
            piece = &piece[offset..];
        } else if self.open.is_none() && offset > 0 {
            self.ring.extend_to(number + 1);
            return Ok(false);
        }
        let is_last = number + 1 == self.ring.live().end;
        let open =
            self.open_bytes().filter(|it| is_last && it.len() == offset).ok_or(DecodeError)?;
        let mut block = std::mem::take(open);
        block.extend_from_slice(piece);
        while offset < block.len() {
            let stored = entry_at(&block, offset)?;
            let fingerprint = self.fingerprint(stored.entry.key);
            let earlier = self.index_appended(fingerprint, stored.entry, stored.bytes);
            earlier.into_iter().for_each(|number| self.discount_one(number));
            offset += stored.bytes;
            self.clocks.age = self.clocks.age.max(stored.entry.born);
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

impl Store for BlockStore {
    fn pending_bytes(&self) -> usize {
        self.unlogged.bytes.len() + usize::from(self.unlogged.has_news)
    }

    fn report_changes_to(&mut self, flag: ChangeFlag) {
        self.unlogged.changed = flag;
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        self.unlogged.last_place = Some(place);
        let live = self.ring.live();
        let has_seal = self.seals.is_planned();
        put(
            out,
            &(self.clocks.watermark, live.start, HAS_AGES | if has_seal { HAS_SEAL } else { 0 }),
        );
        // A replay may start with an index.
        self.clocks.logs_samples |= has_seal;
        self.clocks.put(out);
        self.write_seal(place, out);
        let Unlogged { bytes, pieces, has_news, unsaved, .. } = &mut self.unlogged;
        let ends = pieces.iter().skip(1).map(|piece| piece.2).chain([bytes.len()]);
        for (&(number, offset, start), end) in pieces.iter().zip(ends) {
            let Some(block) = self.ring.get_mut(number) else { continue };
            block.summary.place = block.summary.place.min(place);
            put(out, &(number - live.start, offset));
            put_bytes(out, &bytes[start..end]);
        }
        unsaved.extend(pieces.first().map(|piece| (place, piece.0..live.end)));
        pieces.clear();
        bytes.clear();
        bytes.shrink_to(16 << 10);
        *has_news = false;
    }

    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), DecodeError> {
        self.last_lookup.1 = None;
        let steps = 2 + 2 * delta.len() / self.sizes().block_bytes;
        let (clocks, mut delta) = Delta::parse(delta)?;
        self.clocks.apply(clocks);
        self.unlogged.last_place = Some(place);
        self.forget_before(delta.first);
        if self.ring.live().start != delta.first {
            return Err(DecodeError);
        }
        if let Some(seal) = delta.seal.take() {
            self.apply_seal(place, &seal)?;
        }
        let mut first_applied = None;
        while let Some(piece) = delta.next_piece()? {
            if self.apply_piece(place, piece)? {
                first_applied.get_or_insert(piece.0);
            }
        }
        let end = self.ring.live().end;
        self.unlogged.unsaved.extend(first_applied.map(|first| (place, first..end)));
        self.release_old_blocks();
        // A standby has no turns in which to do this.
        (0..steps).take_while(|_| self.cool()).for_each(drop);
        Ok(())
    }

    fn copy_delta(&mut self, source: &mut CopySource, delta: &[u8]) -> Result<(), DecodeError> {
        self.copy_entries(source, delta)
    }

    fn clear(&mut self) {
        self.remove_all();
    }

    fn resume(&mut self) {
        self.close_block();
        self.is_replaying = false;
        self.archive.iter_mut().for_each(|it| it.resume());
        for (number, block) in self.ring.iter() {
            self.reviews.add(block.summary.review, number, self.ring.live());
        }
    }

    fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    fn memory_bytes(&self) -> usize {
        let lists = self.reviews.memory_bytes() + self.seals.memory_bytes();
        let open = self.open.map_or(0, |_| self.ring.memory.sizes().block_bytes);
        let blocks = self.ring.memory_bytes() + open + self.unlogged.bytes.capacity();
        let archive = self.archive.as_ref().map_or(0, |it| it.memory_bytes());
        let staged = self.staged.as_ref().map_or(0, |it| it.memory_bytes());
        blocks + self.index.memory_bytes() + staged + self.cold.memory_bytes() + lists + archive
    }

    fn oldest(&mut self) -> Option<u64> {
        let Some(first) = self.ring.get(self.ring.live().start) else { return self.floor_place() };
        Some(first.summary.place).filter(|&place| place != UNLOGGED)
    }

    fn renew_oldest(&mut self) -> usize {
        if self.is_empty() {
            self.unlogged.last_place = None;
            self.log_clocks();
            return 0;
        }
        let before = self.unlogged.bytes.len();
        match self.retire(self.ring.live().start) {
            true => self.unlogged.bytes.len() - before,
            false => usize::MAX,
        }
    }

    /// Left alone, entries expire, so renewing them early is mostly wasted. A table's never do.
    fn codec(&self) -> Option<&Codec> {
        Some(&self.codec)
    }

    fn patience(&self) -> u64 {
        let last = self.ring.get(self.ring.live().end.wrapping_sub(1));
        if last.is_some_and(|block| block.summary.last_expiry == Time::MAX) { 2 } else { 4 }
    }

    fn as_arena(&mut self) -> Option<&mut BlockStore> {
        Some(self)
    }
}
