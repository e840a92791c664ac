//! Getting indexes and blocks that are only in the changelog.
//!
//! The arena asks for *spans* of markers, and is given its own deltas from them. A block is taken only
//! if it has the length and the checksum that its index gave.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use tagline_log::Stamp;

use super::BlockStore;
use super::blocks::{Body, checksum};
use super::delta::Delta;
use crate::encoding::{DecodeError, Time};
use crate::wide_values;

/// A replay that keeps only indexes still keeps the newest of so many parts of the blocks, which most events ask for.
const KEPT_PARTS: u64 = 16;

/// Blocks that are fetched on a guess are looked for among so many times as many, on each side.
const NEARBY_SPREAD: usize = 16;

/// So many batched keys are looked up together.
const NOTED_KEYS: usize = 64;

/// Consecutive markers of a changelog, by the stamps of the first and the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub from: Stamp,
    pub through: Stamp,
}

/// What the announcement of a key does while some blocks are only in the log.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Announcing {
    /// It looks the key up, and asks for its block.
    #[default]
    Exact,
    /// It starts the cache misses of that lookup, and says that the key cannot be used now. Many keys are looked up together later.
    Batched,
}

/// How many reads of the log some stores have asked for.
#[derive(Clone, Copy, Default)]
pub struct FetchCounts {
    /// In all.
    pub asked: u64,
    /// Those of them that have not been answered.
    pub awaited: u64,
}

impl std::iter::Sum for FetchCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        let add =
            |a: Self, b: Self| Self { asked: a.asked + b.asked, awaited: a.awaited + b.awaited };
        counts.fold(Self::default(), add)
    }
}

#[derive(Default)]
pub(super) struct Fetches {
    /// Each span that has been asked for and not supplied, with a block that it must have or describe.
    awaited: BTreeMap<Span, u64>,
    unsent: VecDeque<Span>,
    /// How many spans have been asked for in all.
    asked: u64,
    /// The last block for which one was.
    last_asked: Option<u64>,
    /// Whether a key that was announced since this was last cleared is not here yet.
    has_missed: bool,
    announcing: Announcing,
    /// The fingerprint of each [batched](Announcing::Batched) key that has yet to be looked up, and its end in `noted_keys`.
    noted: Vec<(u32, usize)>,
    noted_keys: Vec<u8>,
    noted_misses: u64,
}

impl Fetches {
    pub fn note_miss(&mut self, is_missed: bool) {
        self.has_missed |= is_missed;
    }

    fn ask(&mut self, span: Span, number: u64) {
        if self.awaited.insert(span, number).is_none() {
            self.unsent.push_back(span);
            (self.asked, self.last_asked) = (self.asked + 1, Some(number));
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
    #[inline]
    pub fn prefetch(&mut self, key: &[u8]) -> bool {
        let (fingerprint, is_all_here) = (self.fingerprint(key), self.is_all_here());
        if !is_all_here && self.fetches.announcing == Announcing::Exact {
            return self.fetch_key(key, fingerprint);
        }
        self.index.prefetch(fingerprint);
        self.cold.warm(fingerprint);
        if !is_all_here {
            let Fetches { noted, noted_keys, .. } = &mut self.fetches;
            noted_keys.extend_from_slice(key);
            noted.push((fingerprint, noted_keys.len()));
            if noted.len() == NOTED_KEYS {
                self.fetch_noted();
            }
        }
        is_all_here
    }

    fn fetch_key(&mut self, key: &[u8], fingerprint: u32) -> bool {
        // Only a key that has an entry can have that moved to the inbox.
        let Some(number) = self.block_of(fingerprint) else { return true };
        self.fetch_announced(number) & self.prefetch_inbox(key)
    }

    fn fetch_noted(&mut self) {
        let Fetches { noted, noted_keys, .. } = &mut self.fetches;
        let (mut noted, mut keys, mut start) = (take(noted), take(noted_keys), 0);
        for (fingerprint, end) in noted.drain(..) {
            let is_here = self.fetch_key(&keys[start..end], fingerprint);
            (start, self.fetches.noted_misses) =
                (end, self.fetches.noted_misses + u64::from(!is_here));
        }
        keys.clear();
        (self.fetches.noted, self.fetches.noted_keys) = (noted, keys);
        self.fetches.has_missed = false;
    }

    /// Sets what [`BlockStore::prefetch`] does from now on. Gives how many of the keys that it had batched were missing.
    pub fn set_announcing(&mut self, announcing: Announcing) -> u64 {
        if std::mem::replace(&mut self.fetches.announcing, announcing) == Announcing::Batched {
            self.fetch_noted();
        }
        take(&mut self.fetches.noted_misses)
    }

    /// Asks for the key's block, if that is only in the log. Says whether the key can be used now.
    pub(super) fn fetch_block_of(&mut self, key: &[u8]) -> bool {
        self.block_of(self.fingerprint(key)).is_none_or(|number| self.fetch_announced(number))
    }

    fn fetch_announced(&mut self, number: u64) -> bool {
        // Only a wide value makes a block much larger than usual.
        let bytes = self.ring.get(number).map_or(0, |it| it.summary.bytes as usize);
        if bytes >= self.sizes().block_bytes + wide_values::WIDE_BYTES {
            wide_values::note(bytes);
        }
        let is_missed = self.fetch_if_absent(number);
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

    /// Asks for up to so many of the blocks near the last that it has asked for, if it has since the last call. Later
    /// ones come first.
    pub fn fetch_nearby(&mut self, most: usize) {
        let Some(last) = self.fetches.last_asked else { return };
        // A test's small sizes must leave most blocks in the log.
        let most = most.min(4 * self.sizes().index_blocks);
        let (live, reach) = (self.ring.live(), most * NEARBY_SPREAD);
        let near = (last + 1..live.end).take(reach).chain((live.start..last).rev().take(reach));
        near.filter(|&number| self.fetch_if_absent(number)).take(most).for_each(drop);
        self.fetches.last_asked = None;
    }

    /// How many stretches of the changelog and pages of its archive it has asked for.
    pub fn fetch_counts(&self) -> FetchCounts {
        let Fetches { asked, awaited, .. } = &self.fetches;
        let spans = FetchCounts { asked: *asked, awaited: awaited.len() as u64 };
        self.archive.iter().map(|it| it.fetch_counts()).chain([spans]).sum()
    }

    /// Whether any key that was [announced](BlockStore::prefetch) since the last call must be waited for.
    pub fn take_missed(&mut self) -> bool {
        take(&mut self.fetches.has_missed)
            && (self.is_fetching() || self.archive.iter().any(|it| it.is_answer_waiting()))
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

    /// Whether it waits for any stretch of the changelog, or any page of its archive that is not [for an answer](BlockStore::set_answering).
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
                    self.ring.set_body(number, Body::InMemory(take(bytes)));
                    tracing::debug!(number, "fetched a block of state");
                    if number < self.cold.end {
                        self.ring.spill_block(number);
                    }
                    self.ring.spill(2 * self.ring.in_blocks(summary.bytes as usize));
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
