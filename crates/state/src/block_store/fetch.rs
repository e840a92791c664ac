//! Getting indexes and blocks that are only in the changelog.
//!
//! The arena asks for *spans* of markers, and is given its own deltas from them. A block is taken only
//! if it has the length and the checksum that its index gave.

use std::collections::{BTreeMap, VecDeque};

use tagline_log::Stamp;

use super::BlockStore;
use super::blocks::{Body, checksum};
use super::delta::Delta;
use crate::encoding::{DecodeError, Time};

/// A replay that keeps only indexes still keeps the newest of so many parts of the blocks, which most events ask for.
const KEPT_PARTS: u64 = 16;

/// Consecutive markers of a changelog, by the stamps of the first and the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub from: Stamp,
    pub through: Stamp,
}

#[derive(Default)]
pub(super) struct Fetches {
    /// Each span that has been asked for and not supplied, with a block that it must have or describe.
    awaited: BTreeMap<Span, u64>,
    unsent: VecDeque<Span>,
    /// Whether a key that was announced since this was last cleared is not here yet.
    has_missed: bool,
}

impl Fetches {
    pub fn note_miss(&mut self, is_missed: bool) {
        self.has_missed |= is_missed;
    }

    fn ask(&mut self, span: Span, number: u64) {
        if self.awaited.insert(span, number).is_none() {
            self.unsent.push_back(span);
        }
    }
}

impl BlockStore {
    /// Whether every block can be read without the log.
    #[inline]
    pub fn is_all_here(&self) -> bool {
        self.ring.is_all_here()
    }

    /// Asks for the key's block, if it has one that is only in the log. Says whether the key can be used now.
    /// Once nothing is only in the log, it starts the cache misses of a lookup instead.
    pub fn prefetch(&mut self, key: &[u8]) -> bool {
        if !self.is_all_here() {
            return self.fetch_block_of(key) & self.prefetch_inbox(key);
        }
        let fingerprint = self.fingerprint(key);
        self.index.prefetch(fingerprint);
        self.cold.warm(fingerprint);
        true
    }

    /// Asks for the key's block, if that is only in the log. Says whether the key can be used now.
    pub(super) fn fetch_block_of(&mut self, key: &[u8]) -> bool {
        let block = self.block_of(self.fingerprint(key));
        let is_missed = block.is_some_and(|number| self.fetch_if_absent(number));
        self.fetches.has_missed |= is_missed;
        !is_missed
    }

    /// Asks for each block that is only in the log, and has an entry which expires after `time`.
    pub fn prefetch_after(&mut self, time: Time) {
        for number in if self.is_all_here() { 0..0 } else { self.ring.live() } {
            if self.ring.get(number).is_some_and(|block| block.summary.last_expiry > time) {
                self.fetches.has_missed |= self.fetch_if_absent(number);
            }
        }
    }

    /// Whether any key that was [announced](BlockStore::prefetch) since the last call must be waited for.
    pub fn take_missed(&mut self) -> bool {
        std::mem::take(&mut self.fetches.has_missed) && self.is_fetching()
    }

    /// Says whether the block is only in the log, and if so asks for it.
    pub(super) fn fetch_if_absent(&mut self, number: u64) -> bool {
        let block = self.ring.get(number).filter(|block| matches!(block.body, Body::InLog));
        let Some(summary) = block.map(|block| block.summary) else { return false };
        self.fetches.ask(Span { from: summary.from.stamp, through: summary.through }, number);
        true
    }

    /// Has the rest of its replay keep the fingerprints of older blocks, and not their entries. It is then
    /// as if it had just loaded its indexes. It does nothing to a store that is not fetched on demand.
    pub fn keep_only_indexes(&mut self) {
        self.released_end = self.is_on_demand.then_some(0);
    }

    pub(super) fn release_old_blocks(&mut self) {
        let (Some(released_end), live) = (self.released_end, self.ring.live()) else { return };
        let kept = (self.live_blocks() / KEPT_PARTS).max(self.sizes().index_blocks as u64);
        let sealed_end = self.seals.saved.back().map_or(0, |&(end, _)| end);
        let end = sealed_end.min(live.end.saturating_sub(kept));
        for number in released_end.max(live.start)..end {
            let body = self.ring.get(number).map(|block| &block.body);
            if matches!(body, Some(Body::InMemory(_) | Body::InCache(_))) {
                self.ring.release(number);
            }
        }
        self.released_end = Some(end);
    }

    /// Asks for the indexes that a replay of only the recent markers has not come to.
    pub fn fetch_indexes(&mut self) {
        for &(end, span) in &self.seals.saved {
            if self.ring.get(end - 1).is_some_and(|block| matches!(block.body, Body::Unknown)) {
                self.fetches.ask(span, end - 1);
            }
        }
    }

    /// The next stretch of the changelog that it wants read.
    pub fn poll_fetch(&mut self) -> Option<Span> {
        self.fetches.unsent.pop_front()
    }

    /// Whether it waits for any stretch of the changelog, or any page of its archive.
    pub fn is_fetching(&self) -> bool {
        !self.fetches.awaited.is_empty() || self.archive.iter().any(|it| it.is_fetching())
    }

    /// Takes its deltas from a span that it asked for. Says whether they had all that it still needs.
    pub fn supply(&mut self, span: Span, deltas: &[&[u8]]) -> Result<bool, DecodeError> {
        let number = self.fetches.awaited.remove(&span).expect("only what was asked for comes");
        let mut assembled = (u64::MAX, Vec::new());
        for delta in deltas {
            let (_, mut delta) = Delta::parse(delta)?;
            if self.is_replaying {
                delta.seal.iter().try_for_each(|seal| self.load_seal(seal))?;
                continue;
            }
            while let Some((number, offset, piece)) = delta.next_piece()? {
                let block = self.ring.get(number).filter(|it| matches!(it.body, Body::InLog));
                let Some(summary) = block.map(|block| block.summary) else { continue };
                if offset == 0 {
                    assembled = (number, Vec::with_capacity(summary.bytes as usize));
                } else if assembled.0 != number {
                    continue;
                }
                let bytes = &mut assembled.1;
                bytes.extend_from_slice(piece);
                if bytes.len() == summary.bytes as usize && checksum(bytes) == summary.checksum {
                    self.ring.set_body(number, Body::InMemory(std::mem::take(bytes)));
                    tracing::debug!(number, "fetched a block of state");
                    if number < self.cold.end {
                        self.ring.spill_block(number);
                    }
                    self.ring.spill(2);
                    // Its review may have been put off for want of it.
                    if summary.review < self.clocks.cutoff.expiry {
                        self.reviews.add(summary.review, number, self.ring.live());
                    }
                }
            }
        }
        Ok(match self.ring.get(number).map(|block| &block.body) {
            Some(Body::Unknown) => false,
            Some(Body::InLog) => self.is_replaying,
            _ => true,
        })
    }
}
