//! Getting indexes and blocks that are only in the changelog.
//!
//! The arena asks for the very bytes that it lacks, so a fetch costs about its own size, however large
//! the markers around it are. A block is taken only if it has the checksum that its index gave.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use tagline_log::Slice;

use super::Arena;
use super::delta::Item;
use super::ring::Body;
use crate::encoding::{Misfit, take};
use crate::state::Location;
use crate::state::cache::checksum;

#[derive(Default)]
pub(super) struct Fetches {
    /// What has been asked for and not supplied.
    awaited: BTreeSet<Item>,
    unsent: VecDeque<(Item, Location)>,
    /// Whether a key that was announced since this was last cleared is not here yet.
    has_missed: bool,
}

impl Fetches {
    fn ask(&mut self, item: Item, location: impl FnOnce() -> Location) {
        if self.awaited.insert(item) {
            self.unsent.push_back((item, location()));
        }
    }
}

impl Arena {
    /// Whether every block can be read without the log.
    #[inline]
    pub fn is_all_here(&self) -> bool {
        self.ring.is_all_here()
    }

    /// Says whether the key can be used at once. If its block is only in the log, asks for that.
    #[inline]
    pub fn is_ready_for(&mut self, key: &[u8]) -> bool {
        self.is_all_here()
            || self
                .block_of(self.fingerprint(key))
                .is_none_or(|number| !self.fetch_if_absent(number))
    }

    /// The same on behalf of an event, which [then waits](Arena::take_missed).
    #[inline]
    pub fn prefetch(&mut self, key: &[u8]) -> bool {
        let is_ready = self.is_ready_for(key);
        self.fetches.has_missed |= !is_ready;
        is_ready
    }

    /// Whether any key that was [announced](Arena::prefetch) since the last call must be waited for.
    pub fn take_missed(&mut self) -> bool {
        std::mem::take(&mut self.fetches.has_missed)
    }

    /// Says whether the block is only in the log, and if so asks for it.
    pub(super) fn fetch_if_absent(&mut self, number: u64) -> bool {
        let block = self.ring.get(number).filter(|block| matches!(block.body, Body::InLog(_)));
        let Some(block) = block else { return false };
        self.fetches.ask(Item::Block(number), || block.location().expect("it is in the log"));
        true
    }

    /// Asks for the indexes that a replay of only the recent markers has not come to.
    pub fn fetch_indexes(&mut self) {
        for &(end, ref location) in &self.seals.saved {
            if self.ring.get(end - 1).is_some_and(|block| matches!(block.body, Body::Unknown)) {
                self.fetches.ask(Item::Index { end }, || location.clone());
            }
        }
    }

    /// Asks for every block that is only in the log.
    pub fn fetch_blocks(&mut self) {
        self.ring.live().for_each(|number| _ = self.fetch_if_absent(number));
    }

    pub fn poll_fetch(&mut self) -> Option<(Item, Location)> {
        self.fetches.unsent.pop_front()
    }

    pub fn is_fetching(&self) -> bool {
        !self.fetches.awaited.is_empty()
    }

    /// Takes the slices that were read for an item. Says whether it now has all that it needs of that.
    pub fn supply(&mut self, item: Item, at: &Location, slices: &[Slice]) -> Result<bool, Misfit> {
        assert!(self.fetches.awaited.remove(&item), "only what was asked for comes");
        match (item, at.extract(slices)) {
            (Item::Index { .. }, Some(bytes)) => self.load_seal(&take(&mut &bytes[..])?)?,
            (Item::Block(number), Some(bytes)) => self.load_block(number, bytes),
            (_, None) => {}
        }
        let body = |number| self.ring.get(number).map(|block| &block.body);
        Ok(match item {
            Item::Index { end } => !matches!(body(end - 1), Some(Body::Unknown)),
            Item::Block(number) => !matches!(body(number), Some(Body::InLog(_))),
        })
    }

    fn load_block(&mut self, number: u64, bytes: Vec<u8>) {
        let block = self.ring.get(number).filter(|block| matches!(block.body, Body::InLog(_)));
        let Some(summary) = block.map(|block| block.summary) else { return };
        if bytes.len() == summary.bytes as usize && checksum(&bytes) == summary.checksum {
            self.ring.set_body(number, Body::InMemory(bytes));
            tracing::debug!(number, "fetched a block of state");
            self.ring.spill(2);
            // Its review may have been put off for want of it.
            if summary.review < self.watermark {
                self.reviews.push(Reverse((summary.review, number)));
            }
        }
    }
}
