//! All the stores of one task, and how much of its changelog they depend on.
//!
//! A replay is bounded by a small multiple of live state, whatever the history: once too much has
//! been logged after an entry, the entry rides again in a marker. A marker renews at most about
//! twice what it carries anyway, so there is no moment at which a snapshot is taken.
//!
//! After a rescale, places before the changelog's first are in those of earlier generations. What a
//! takeover would have to replay from there is renewed at once. What it can fetch on demand stays there.
//!
//! ```text
//! commit = the task's own deltas, (lane + 1, its deltas)*, 0, reach
//! ```
//!
//! `reach` is how far back in this changelog the state depends, in bytes.

use std::cell::RefMut;

use tagline_log::Slice;

use super::arena::{Arena, Item};
use super::lane::{LaneStores, as_on_demand, parse_deltas};
use super::{Location, Memory, SavedCommit, SharedStore, Sizes};
use crate::encoding::{Misfit, put, take};

/// What any marker may spend on renewals, however little else it carries.
const BASE_RENEWAL_BYTES: usize = 4 << 10;
/// A marker that renews inherited state may spend one part in this many of the task's state on that,
/// within these bounds.
const INHERITED_SHARE: u64 = 512;
const INHERITED_RENEWAL_BYTES: [u64; 2] = [32 << 10, 512 << 10];
/// Small stores are renewed early, so that they do not hold the changelog for a large one that
/// expires by itself. Together they add at most one part in this many.
const SMALL_STORE_SHARE: u64 = 8;
/// Beside a large store that is fetched on demand, the others decide how much a takeover replays. Each
/// is then renewed after this many times its size.
const RECENT_MULTIPLE: u64 = 8;
/// But after no more than this many times the [slack](Sizes::slack_bytes), which is 8 MiB, unless they are
/// themselves so large.
const RECENT_SLACKS: u64 = 32;
/// A lane that does not change is looked at this often in a changelog's [slack](Sizes::slack_bytes).
const REVIEWS_IN_SLACK: u64 = 4;

/// A part of a changelog that one of the task's stores waits for.
#[derive(Debug)]
pub(crate) struct Fetch {
    /// Which of the task's lanes has the store.
    pub lane: usize,
    store: usize,
    item: Item,
    pub location: Location,
}

pub(crate) struct Changelog {
    /// The task's own stores, and then its lanes in order of their ids.
    lanes: Vec<LaneStores>,
    /// Those of them that may have changed since the last commit. The task's own always may.
    touched: Vec<usize>,
    store_count: u64,
    sizes: Sizes,
    /// The place at which the task's own changelog starts.
    first_place: u64,
    /// State before this place is renewed even if it can be fetched on demand.
    forsaken_before: u64,
    /// The state of the last commit can be rebuilt from any marker at or before this place.
    needed_from: u64,
    /// Whether the task has further stores, whose deltas a replay passes over.
    is_partial: bool,
}

impl Changelog {
    pub fn new(
        own: Vec<SharedStore>,
        lanes: Vec<LaneStores>,
        first_place: u64,
        forsaken_before: u64,
    ) -> Self {
        let own = LaneStores { is_touched: true, ..LaneStores::new(0, own, 1) };
        let lanes = Vec::from_iter([own].into_iter().chain(lanes));
        Self {
            store_count: lanes.iter().map(|lane| lane.stores.len() as u64).sum(),
            lanes,
            touched: vec![0],
            sizes: Sizes::USUAL,
            first_place,
            forsaken_before,
            needed_from: first_place,
            is_partial: false,
        }
    }

    /// For replaying only a task's first store.
    pub fn of_first(store: SharedStore) -> Self {
        Self { is_partial: true, ..Self::new(vec![store], Vec::new(), 0, 0) }
    }

    /// Has stores that are still empty use a worker's budget and cache.
    pub fn attach(&mut self, memory: &Memory) {
        self.sizes = memory.sizes();
        for lane in &self.lanes {
            let memory = memory.shared_by(lane.siblings);
            lane.arenas().for_each(|(_, mut arena)| arena.attach(&memory));
        }
    }

    pub fn arenas(&self) -> impl Iterator<Item = RefMut<'_, Arena>> {
        self.lanes.iter().flat_map(LaneStores::arenas).map(|(_, arena)| arena)
    }

    fn stores(&self) -> impl Iterator<Item = &SharedStore> {
        self.lanes.iter().flat_map(|lane| &lane.stores)
    }

    pub fn sizes(&self) -> Sizes {
        self.sizes
    }

    pub fn needed_from(&self) -> u64 {
        self.needed_from
    }

    /// Notes that the stores of the task's lane with this number may change before the next commit.
    #[inline]
    pub fn touch(&mut self, lane: usize) {
        if !std::mem::replace(&mut self.lanes[lane + 1].is_touched, true) {
            self.touched.push(lane + 1);
        }
    }

    pub fn pending_bytes(&self) -> usize {
        self.touched.iter().map(|&lane| self.lanes[lane].pending_bytes()).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.stores().map(|store| store.borrow().live_bytes()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.stores().map(|store| store.borrow().memory_bytes()).sum()
    }

    /// The earliest place that the state of the last commit depends on, in any generation.
    pub fn oldest(&self) -> Option<u64> {
        self.lanes.iter().filter_map(|lane| lane.summary.oldest).min()
    }

    /// The same without what can be fetched on demand: a replay from there gives all the rest.
    pub fn recent(&self) -> Option<u64> {
        self.lanes.iter().filter_map(|lane| lane.summary.recent).min()
    }

    /// Whether the last commit left inherited state that is to be renewed.
    pub fn is_renewing_inherited(&self) -> bool {
        self.first_place > 0
            && (self.recent().is_some_and(|place| place < self.first_place)
                || self.oldest().is_some_and(|place| place < self.forsaken_before))
    }

    /// Writes every change since the last commit, for a marker that will be at `place`.
    pub fn write_commit(&mut self, place: u64, out: &mut Vec<u8>) {
        let (commit_start, is_inheriting) = (out.len(), self.is_renewing_inherited());
        for lane in 0..self.lanes.len() - 1 {
            if is_inheriting || self.lanes[lane + 1].summary.review_at <= place {
                self.touch(lane);
            }
        }
        let is_renewed = self.renew(place, is_inheriting);
        let pause = if is_renewed { self.sizes.slack_bytes() / REVIEWS_IN_SLACK } else { 0 };
        for &number in &self.touched {
            let lane = &mut self.lanes[number];
            lane.arenas().for_each(|(_, mut arena)| arena.prepare_commit(place));
            if number == 0 {
                lane.write_deltas(place, commit_start, out);
            } else if lane.pending_bytes() > 0 {
                put(out, &(lane.id + 1));
                lane.write_deltas(place, commit_start, out);
            }
            lane.summarize();
            (lane.summary.review_at, lane.is_touched) = (place + pause, number == 0);
        }
        self.touched.truncate(1);
        // A restored store may think that it needs more than the instance before it said.
        self.needed_from = self.needed_from.max(self.oldest().unwrap_or(place));
        put(out, &(0_u32, place - self.needed_from));
    }

    /// Has overdue entries of the touched lanes go in the next commit. Says whether all of them do.
    fn renew(&mut self, place: u64, is_inheriting: bool) -> bool {
        let summaries = || self.lanes.iter().map(|lane| lane.summary);
        let live_bytes: u64 = summaries().map(|summary| summary.live_bytes).sum();
        let replayed_bytes = live_bytes - summaries().map(|it| it.on_demand_bytes).sum::<u64>();
        let mut budget = 2 * self.pending_bytes() + BASE_RENEWAL_BYTES;
        if is_inheriting {
            let [least, most] = INHERITED_RENEWAL_BYTES;
            let slack_share = self.sizes.slack_bytes() / 8;
            budget +=
                (replayed_bytes / INHERITED_SHARE).clamp(least.min(slack_share), most) as usize;
        }
        for lane in self.touched.iter().map(|&number| &self.lanes[number]) {
            for store in &lane.stores {
                let store = &mut *store.borrow_mut();
                let as_small = SMALL_STORE_SHARE * self.store_count * store.live_bytes();
                let mut limit = (store.patience() * live_bytes).min(as_small);
                let is_on_demand = as_on_demand(store).is_some();
                if !is_on_demand {
                    let as_recent = RECENT_MULTIPLE * lane.siblings * store.live_bytes();
                    let as_recent = as_recent.min(RECENT_SLACKS * self.sizes.slack_bytes());
                    limit = limit.min(as_recent.max(store.patience() * replayed_bytes));
                }
                limit += self.sizes.slack_bytes();
                let floor = if is_on_demand { self.forsaken_before } else { self.first_place };
                let is_overdue =
                    |oldest: u64| oldest < floor || place - oldest.max(self.first_place) > limit;
                while budget > 0 && store.oldest().is_some_and(is_overdue) {
                    budget = budget.saturating_sub(store.renew_oldest());
                }
            }
        }
        budget > 0
    }

    /// Applies what [`Changelog::write_commit`] wrote for `place`, and gives the place from which that
    /// commit needs its changelog. Of a parent's commit, it takes only the lanes that it has.
    pub fn apply(&mut self, place: u64, input: &mut &[u8]) -> Result<u64, Misfit> {
        let (commit_bytes, is_own) = (input.len(), place >= self.first_place);
        let mut lane = Some(&self.lanes[0]).filter(|_| is_own);
        loop {
            parse_deltas(input, |store, delta, after| match lane {
                Some(lane) if !self.is_partial || store < lane.stores.len() => {
                    lane.apply(store, place, commit_bytes - after - delta.len(), delta)
                }
                _ => (self.is_partial || !is_own).then_some(()).ok_or(Misfit),
            })?;
            let Some(id) = take::<u32>(input)?.checked_sub(1) else { break };
            let found = self.lanes[1..].binary_search_by_key(&id, |lane| lane.id);
            lane = found.ok().map(|at| &self.lanes[at + 1]);
        }
        let needed_from = place.checked_sub(take(input)?).ok_or(Misfit)?;
        if is_own {
            self.needed_from = needed_from;
        }
        Ok(needed_from)
    }

    /// Notes that all the markers of a commit are saved.
    pub fn note_saved(&self, commit: &SavedCommit) {
        self.arenas().for_each(|mut arena| arena.note_saved(commit));
    }

    /// The next thing that a store wants read.
    pub fn poll_fetch(&self) -> Option<Fetch> {
        self.lanes[1..].iter().enumerate().find_map(|(lane, stores)| {
            stores.arenas().find_map(|(store, mut arena)| {
                let (item, location) = arena.poll_fetch()?;
                Some(Fetch { lane, store, item, location })
            })
        })
    }

    /// Hands a store the slices that it asked for. Says whether they had all that it needs.
    pub fn supply(&self, fetch: &Fetch, slices: &[Slice]) -> Result<bool, Misfit> {
        self.lanes[fetch.lane + 1].arena(fetch.store).supply(fetch.item, &fetch.location, slices)
    }

    pub fn resume(&mut self) {
        self.stores().for_each(|store| store.borrow_mut().resume());
        self.lanes.iter_mut().for_each(LaneStores::summarize);
    }
}
