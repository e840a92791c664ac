//! The stores of one lane, or a task's own, and their part of a commit.
//!
//! ```text
//! deltas = (store + 1, delta)*, 0
//! ```
//!
//! Stores are numbered within their lane, so these bytes mean the same to whichever task has the lane.

use std::cell::RefMut;

use super::arena::Arena;
use super::{SharedStore, Store};
use crate::encoding::{Misfit, put, take};

/// Stores that always stay together in one task.
pub(crate) struct LaneStores {
    /// No other lane of the job has the same.
    pub id: u32,
    pub stores: Vec<SharedStore>,
    /// Among how many lanes, this one included, the task divides what a single one would hold.
    pub siblings: u64,
    /// The numbers of the stores that are arenas.
    pub(super) arenas: Vec<usize>,
    pub(super) summary: Summary,
    pub(super) is_touched: bool,
}

/// What a lane came to at the last commit that looked at it, so that others need not.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    /// The earliest place that any of its state depends on.
    pub oldest: Option<u64>,
    /// The same without what can be fetched on demand.
    pub recent: Option<u64>,
    pub live_bytes: u64,
    pub on_demand_bytes: u64,
    /// A commit at this place or later looks at it, although it may not have changed.
    pub review_at: u64,
}

/// Adds what `write` writes, after its length, and gives where it then starts. It is moved up in place,
/// because a second buffer for a huge delta would cost more in fresh pages than the move does.
fn put_with_length(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> usize {
    let start = out.len();
    write(out);
    let end = out.len();
    put(out, &(end - start));
    let length_bytes = out.len() - end;
    out[start..].rotate_right(length_bytes);
    start + length_bytes
}

/// Shows `visit` each of a lane's deltas, with its store's number and how many bytes come after it.
pub(super) fn parse_deltas<'a>(
    input: &mut &'a [u8],
    mut visit: impl FnMut(usize, &'a [u8], usize) -> Result<(), Misfit>,
) -> Result<(), Misfit> {
    while let Some(store) = take::<usize>(input)?.checked_sub(1) {
        let delta = take(input)?;
        visit(store, delta, input.len())?;
    }
    Ok(())
}

impl LaneStores {
    pub fn new(id: u32, stores: Vec<SharedStore>, siblings: u64) -> Self {
        let is_arena = |&number: &usize| stores[number].borrow_mut().as_arena().is_some();
        let arenas = (0..stores.len()).filter(is_arena).collect();
        Self { id, stores, siblings, arenas, summary: Summary::default(), is_touched: false }
    }

    pub(super) fn arena(&self, number: usize) -> RefMut<'_, Arena> {
        RefMut::map(self.stores[number].borrow_mut(), |it| it.as_arena().expect("it is listed"))
    }

    /// Its arenas, each after its number.
    pub(super) fn arenas(&self) -> impl Iterator<Item = (usize, RefMut<'_, Arena>)> {
        self.arenas.iter().map(|&number| (number, self.arena(number)))
    }

    pub(super) fn pending_bytes(&self) -> usize {
        self.stores.iter().map(|store| store.borrow().pending_bytes()).sum()
    }

    /// Writes what has changed, for the commit at `place` that starts at `commit_start` in `out`.
    pub(super) fn write_deltas(&self, place: u64, commit_start: usize, out: &mut Vec<u8>) {
        for (number, store) in (1_usize..).zip(&self.stores) {
            let mut store = store.borrow_mut();
            if store.pending_bytes() > 0 {
                put(out, &number);
                let offset = put_with_length(out, |out| store.write_delta(place, out));
                if let Some(arena) = store.as_arena() {
                    arena.note_delta(place, offset - commit_start);
                }
            }
        }
        put(out, &0_usize);
    }

    /// Applies one delta, which lies at `offset` in the commit at `place`.
    pub(super) fn apply(
        &self,
        number: usize,
        place: u64,
        offset: usize,
        delta: &[u8],
    ) -> Result<(), Misfit> {
        let mut store = self.stores.get(number).ok_or(Misfit)?.borrow_mut();
        store.apply(place, delta)?;
        store.as_arena().into_iter().for_each(|arena| arena.note_delta(place, offset));
        Ok(())
    }

    /// Brings its summary up to date, but for the next review.
    pub(super) fn summarize(&mut self) {
        let mut summary = Summary { review_at: self.summary.review_at, ..Summary::default() };
        let earlier = |one: Option<u64>, other| one.into_iter().chain(other).min();
        for store in &self.stores {
            let store = &mut *store.borrow_mut();
            let (oldest, live_bytes) = (store.oldest(), store.live_bytes());
            let on_demand = as_on_demand(store);
            summary.on_demand_bytes += if on_demand.is_some() { live_bytes } else { 0 };
            summary.live_bytes += live_bytes;
            summary.oldest = earlier(summary.oldest, oldest);
            summary.recent =
                earlier(summary.recent, on_demand.map_or(oldest, |it| it.recent_from()));
        }
        self.summary = summary;
    }
}

/// The store as an arena, if it is one that a task can start without.
pub(super) fn as_on_demand(store: &mut dyn Store) -> Option<&mut Arena> {
    store.as_arena().filter(|arena| arena.is_on_demand)
}
