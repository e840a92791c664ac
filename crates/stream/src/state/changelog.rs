//! All the stores of one task, and how much of its changelog they depend on.
//!
//! A replay is bounded by a small multiple of live state, whatever the history: once too much has
//! been logged after an entry, the entry rides again in a marker. A marker renews at most about
//! twice what it carries anyway, so there is no moment at which a snapshot is taken.
//!
//! ```text
//! commit = (store + 1, delta)*, 0, reach          reach: how far back the state depends, in bytes
//! ```

use super::SharedStore;
use crate::encoding::{Misfit, put, put_bytes, take};

/// A changelog this short is not worth shortening.
const SLACK_BYTES: u64 = 256 << 10;
/// What any marker may spend on renewals, however little else it carries.
const BASE_RENEWAL_BYTES: usize = 4 << 10;
/// Small stores are renewed early, so that they do not hold the changelog for a large one that
/// expires by itself. Together they add at most one part in this many.
const SMALL_STORE_SHARE: u64 = 8;

pub(crate) struct Changelog {
    stores: Vec<SharedStore>,
    /// The state of the last commit can be rebuilt from any marker at or before this place.
    needed_from: u64,
    scratch: Vec<u8>,
    /// Whether the task has further stores, whose deltas a replay passes over.
    is_partial: bool,
}

impl Changelog {
    pub fn new(stores: Vec<SharedStore>) -> Self {
        Self { stores, needed_from: 0, scratch: Vec::new(), is_partial: false }
    }

    /// For replaying only a task's first store.
    pub fn of_first(store: SharedStore) -> Self {
        Self { is_partial: true, ..Self::new(vec![store]) }
    }

    pub fn needed_from(&self) -> u64 {
        self.needed_from
    }

    pub fn pending_bytes(&self) -> usize {
        self.stores.iter().map(|store| store.borrow().pending_bytes()).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.stores.iter().map(|store| store.borrow().live_bytes()).sum()
    }

    /// Writes every change since the last commit, for a marker that will be at `place`.
    pub fn write_commit(&mut self, place: u64, out: &mut Vec<u8>) {
        self.renew(place);
        let mut oldest = place;
        for (number, store) in (1_usize..).zip(&self.stores) {
            let mut store = store.borrow_mut();
            if store.pending_bytes() > 0 {
                self.scratch.clear();
                store.write_delta(place, &mut self.scratch);
                put(out, &number);
                put_bytes(out, &self.scratch);
            }
            oldest = oldest.min(store.oldest().unwrap_or(place));
        }
        self.scratch.clear();
        self.scratch.shrink_to(64 << 10);
        // A restored store may think that it needs more than the instance before it said.
        self.needed_from = self.needed_from.max(oldest);
        put(out, &(0_usize, place - self.needed_from));
    }

    fn renew(&mut self, place: u64) {
        let (live_bytes, stores) = (self.live_bytes(), self.stores.len() as u64);
        let mut budget = 2 * self.pending_bytes() + BASE_RENEWAL_BYTES;
        for store in &self.stores {
            let mut store = store.borrow_mut();
            let as_small = SMALL_STORE_SHARE * stores * store.live_bytes();
            let limit = (store.patience() * live_bytes).min(as_small) + SLACK_BYTES;
            while budget > 0 && store.oldest().is_some_and(|oldest| place - oldest > limit) {
                budget = budget.saturating_sub(store.renew_oldest());
            }
        }
    }

    /// Applies what [`Changelog::write_commit`] wrote for `place`.
    pub fn apply(&mut self, place: u64, input: &mut &[u8]) -> Result<(), Misfit> {
        while let Some(store) = take::<usize>(input)?.checked_sub(1) {
            match (self.stores.get(store), take(input)?) {
                (Some(store), delta) => store.borrow_mut().apply(place, delta)?,
                (None, _) if self.is_partial => {}
                (None, _) => return Err(Misfit),
            }
        }
        self.needed_from = place.checked_sub(take(input)?).ok_or(Misfit)?;
        Ok(())
    }

    pub fn resume(&mut self) {
        self.stores.iter().for_each(|store| store.borrow_mut().resume());
    }
}
