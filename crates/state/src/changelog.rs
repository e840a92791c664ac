//! All the stores of one task, and how much of its changelog they depend on.
//!
//! A replay is bounded by a small multiple of live state, whatever the history: once too much has
//! been logged after an entry, the entry rides again in a marker. Markers renew at most about
//! twice what they carry anyway, so there is no moment at which a snapshot is taken.
//!
//! ```text
//! commit = (store + 1, delta)*, 0, reach, recent
//! ```
//!
//! The stores that upgrades have added are numbered from [`FIRST_ADDED_STORE`], so that both the engine and
//! the job can gain stores without renumbering any. An *annex* is a store that a later release has added to
//! another, its *host*. Annexes are numbered from [`FIRST_ANNEX`], by their hosts' numbers.
//!
//! `reach` is how far back the state depends, in bytes. `recent` is the stamp of a marker from which a
//! replay gives all but what can be [fetched on demand](super::block_store), or else zero.

use std::cell::RefMut;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use tagline_log::{Position, Stamp, Tag};

use super::block_store::{BlockStore, Span};
use super::{Memory, SharedStore, Sizes};
use crate::changed::ChangedStores;
use crate::encoding::{DecodeError, put, put_bytes, take};

const FIRST_ADDED_STORE: usize = 1 << 24;
/// The number of the store in which a task notes its part in a rescale. Any reader can thus find it.
const HANDOVER_STORE: usize = FIRST_ADDED_STORE - 1;
const FIRST_ANNEX: usize = 1 << 27;
/// How many annexes one store can have.
const ANNEX_SLOTS: usize = 32;
/// A takeover reads the whole marker that has a sealed index. So a commit gets none if tables that are seldom read give
/// it this many blocks, as in a storm of entries that nobody wants. One of its own follows.
const BULKY_BLOCKS: usize = 8;
/// What any marker may spend on renewals, however little else it carries.
const BASE_RENEWAL_BYTES: usize = 4 << 10;
/// Most commits touch only the stores that have changed. All are reviewed after so many commits, or after
/// so many blocks' worth of changes.
const REVIEW_COMMITS: usize = 32;
const REVIEW_BLOCKS: usize = 4;
/// Small stores are renewed early, so that they do not hold the changelog for a large one that
/// expires by itself. Together they add at most one part in this many.
const SMALL_STORE_SHARE: u64 = 8;
/// Beside a large store that is fetched on demand, the others decide how much a takeover replays. Each
/// is then renewed after this many times its size.
const RECENT_MULTIPLE: u64 = 12;
/// One [compaction](Changelog::compact) writes this part of the state, since only the next trim frees room for that.
const COMPACTION_SHARE: u64 = 32;
/// The least and the most that it may write. No changelog is compacted to gain less than the least.
const COMPACTION_BLOCKS: (usize, usize) = (2, 256);

/// A part of the changelog that one of the task's stores waits for.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    store: usize,
    pub span: Span,
    /// What the commits of that span call the store.
    pub logged_as: usize,
    /// The earlier task's changelog that has the span, unless the task's own does.
    pub ancestor: Option<Tag>,
    /// Whether it is one page of an archive instead. `ancestor` is then that archive's tag.
    pub is_page: bool,
}

impl Fetch {
    /// The same from an earlier task's changelog, whose commits call the store by this number.
    pub fn from_ancestor(self, changelog: Tag, logged_as: usize) -> Self {
        Self { ancestor: Some(changelog), logged_as, ..self }
    }
}

/// The places from which a store needs the changelog, and from which it needs it replayed.
#[derive(Clone, Copy, Default)]
struct Needs {
    oldest: Option<u64>,
    recent: Option<u64>,
}

impl Needs {
    fn of(store: &mut dyn super::Store) -> Self {
        let oldest = store.oldest();
        let on_demand = store.as_arena().filter(|arena| arena.is_on_demand);
        Self { oldest, recent: on_demand.map_or(oldest, |arena| arena.recent_from()) }
    }
}

pub struct Changelog {
    stores: Vec<SharedStore>,
    changed: ChangedStores,
    /// How many of those come before any that upgrades have added.
    first_stores: usize,
    /// The index of the [handover's store](Changelog::with_handover_store).
    handover_store: Option<usize>,
    /// What commits call the annexes, which come last.
    annexes: Vec<usize>,
    /// The numbers of those that are arenas.
    arenas: Vec<usize>,
    sizes: Sizes,
    /// The state of the last commit can be rebuilt from any marker at or before this place.
    needed_from: u64,
    /// Each store's, as of its last delta or the last review. Empty before the first commit.
    needs: Vec<Needs>,
    /// The live blocks of the largest arena that is fetched on demand, as of the last review.
    most_blocks: u64,
    /// How many commits there have been since the last review, and the bytes of their changes.
    unreviewed: (usize, usize),
    /// Set at first, and while renewals are behind.
    is_review_due: bool,
    /// Set if the next commit is to [compact](Changelog::compact).
    is_compaction_due: bool,
    /// Set if the last commit was too bulky for a sealed index that was due.
    is_seal_due: bool,
    /// The place from which the last commit must be replayed, and the stamp that was found for it.
    replay_start: (u64, Option<Stamp>),
    /// The place and the store of each arena's delta that is not known to be saved.
    unsaved: VecDeque<(u64, usize)>,
    scratch: Vec<u8>,
    /// Whether the task has further stores, whose deltas a replay passes over.
    is_partial: bool,
    /// The annexes that a replay has met, and that it does not have.
    unknown_annexes: BTreeSet<usize>,
}

/// Shows `visit` each delta of a commit with its store's number. Gives the reach, and the recent stamp.
fn parse<'a>(
    commit: &mut &'a [u8],
    mut visit: impl FnMut(usize, &'a [u8]) -> Result<(), DecodeError>,
) -> Result<(u64, Stamp), DecodeError> {
    while let Some(store) = take::<usize>(commit)?.checked_sub(1) {
        visit(store, take(commit)?)?;
    }
    take(commit)
}

impl Changelog {
    pub fn new(first: Vec<SharedStore>, added: Vec<SharedStore>) -> Self {
        let (first_stores, stores) = (first.len(), [first, added].concat());
        let is_arena = |&number: &usize| stores[number].borrow_mut().as_arena().is_some();
        let (arenas, sizes) = ((0..stores.len()).filter(is_arena).collect(), Sizes::USUAL);
        let changed = ChangedStores::new(stores.len());
        for (index, store) in stores.iter().enumerate() {
            store.borrow_mut().report_changes_to(changed.flag(index));
        }
        Self {
            stores,
            changed,
            first_stores,
            handover_store: None,
            annexes: Vec::new(),
            arenas,
            sizes,
            needed_from: 0,
            needs: Vec::new(),
            most_blocks: 0,
            unreviewed: (0, 0),
            is_review_due: true,
            is_compaction_due: false,
            is_seal_due: false,
            replay_start: (0, None),
            unsaved: VecDeque::new(),
            scratch: Vec::new(),
            is_partial: false,
            unknown_annexes: BTreeSet::new(),
        }
    }

    /// The same with one more store, whose number is the same in every task. It is no arena.
    pub fn with_handover_store(mut self, store: SharedStore) -> Self {
        let (handover_store, mut added) =
            (Some(self.stores.len()), self.stores.split_off(self.first_stores));
        added.push(store);
        Self { handover_store, is_partial: self.is_partial, ..Self::new(self.stores, added) }
    }

    /// The same with annexes, each given after its host and its slot there. No other store may be added later.
    pub fn with_annexes<'a>(
        mut self,
        annexes: impl Iterator<Item = (&'a SharedStore, usize, &'a SharedStore)>,
    ) -> Self {
        let address = |store: &SharedStore| Rc::as_ptr(store).cast::<()>();
        let indexes = BTreeMap::from_iter(self.stores.iter().map(address).zip(0..));
        let numbered = BTreeMap::from_iter(annexes.map(|(host, slot, annex)| {
            assert!(slot < ANNEX_SLOTS, "a store has few annexes");
            let host = self.logged_number(indexes[&address(host)]);
            (FIRST_ANNEX + host * ANNEX_SLOTS + slot, annex.clone())
        }));
        let mut added = self.stores.split_off(self.first_stores);
        added.extend(numbered.values().cloned());
        Self {
            handover_store: self.handover_store,
            annexes: numbered.into_keys().collect(),
            is_partial: self.is_partial,
            ..Self::new(self.stores, added)
        }
    }

    /// Whether a replay has passed over the annex in a slot of this arena.
    pub fn lacks_annex(&self, arena: &SharedStore, slot: usize) -> bool {
        let number = self.number_of(arena).map(|host| FIRST_ANNEX + host * ANNEX_SLOTS + slot);
        number.is_some_and(|it| self.unknown_annexes.contains(&it))
    }

    fn first_annex(&self) -> usize {
        self.stores.len() - self.annexes.len()
    }

    /// Has a replay give the deltas of some stores to their stand-ins instead.
    pub fn replace(&mut self, mut stand_in: impl FnMut(&SharedStore) -> Option<SharedStore>) {
        for store in &mut self.stores {
            *store = stand_in(store).unwrap_or_else(|| store.clone());
        }
        self.arenas.retain(|&number| self.stores[number].borrow_mut().as_arena().is_some());
    }

    /// What commits call this arena.
    pub fn number_of(&self, arena: &SharedStore) -> Option<usize> {
        let index = self.arenas.iter().find(|&&it| Rc::ptr_eq(&self.stores[it], arena))?;
        Some(self.logged_number(*index))
    }

    /// For replaying only a task's first store.
    pub fn of_first(store: SharedStore) -> Self {
        Self { is_partial: true, ..Self::new(vec![store], Vec::new()) }
    }

    /// For replaying a task that has further stores than those given.
    pub fn ignoring_other_stores(self) -> Self {
        Self { is_partial: true, ..self }
    }

    /// Has stores that are still empty use a worker's budget and cache.
    pub fn attach(&mut self, memory: &Memory) {
        self.sizes = memory.sizes();
        self.arenas().for_each(|mut arena| arena.attach(memory));
    }

    /// What commits call the store with this index.
    fn logged_number(&self, index: usize) -> usize {
        if Some(index) == self.handover_store {
            return HANDOVER_STORE;
        } else if let Some(annex) = index.checked_sub(self.first_annex()) {
            return self.annexes[annex];
        }
        index.checked_sub(self.first_stores).map_or(index, |added| FIRST_ADDED_STORE + added)
    }

    /// The store that commits call by this number.
    pub fn logged_as(&self, number: usize) -> Option<&SharedStore> {
        let (stores, handover) =
            self.stores.split_at(self.handover_store.unwrap_or(self.stores.len()));
        if number == HANDOVER_STORE {
            return handover.first();
        } else if number >= FIRST_ANNEX {
            return self.stores.get(self.first_annex() + self.annexes.binary_search(&number).ok()?);
        }
        let (first, added) = stores.split_at(self.first_stores);
        number.checked_sub(FIRST_ADDED_STORE).map_or(first.get(number), |at| added.get(at))
    }

    fn arena(&self, number: usize) -> RefMut<'_, BlockStore> {
        RefMut::map(self.stores[number].borrow_mut(), |it| it.as_arena().expect("it is listed"))
    }

    pub fn arenas(&self) -> impl Iterator<Item = RefMut<'_, BlockStore>> {
        self.arenas.iter().map(|&number| self.arena(number))
    }

    pub fn sizes(&self) -> Sizes {
        self.sizes
    }

    pub fn needed_from(&self) -> u64 {
        self.needed_from
    }

    pub fn pending_bytes(&self) -> usize {
        let pending_bytes = |index: usize| self.stores[index].borrow().pending_bytes();
        let sum = self.changed.sum(pending_bytes);
        debug_assert_eq!(sum, (0..self.stores.len()).map(pending_bytes).sum::<usize>());
        sum
    }

    pub fn live_bytes(&self) -> u64 {
        self.stores.iter().map(|store| store.borrow().live_bytes()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.stores.iter().map(|store| store.borrow().memory_bytes()).sum()
    }

    /// Writes every change since the last commit, for a marker that will be at `place`. `start_before`
    /// gives the stamp of a saved marker at or before some place. Gives the stamp `recent`.
    pub fn write_commit(
        &mut self,
        place: u64,
        out: &mut Vec<u8>,
        start_before: impl FnOnce(u64) -> Option<Stamp>,
    ) -> Stamp {
        let (commits, bytes) = (self.unreviewed.0 + 1, self.unreviewed.1 + self.pending_bytes());
        let may_seal = bytes < BULKY_BLOCKS * self.sizes.block_bytes || !self.is_bulky();
        let is_review = std::mem::take(&mut self.is_seal_due)
            || self.is_review_due
            || self.is_compaction_due
            || commits >= REVIEW_COMMITS
            || bytes >= REVIEW_BLOCKS * self.sizes.block_bytes;
        self.unreviewed = if is_review { (0, 0) } else { (commits, bytes) };
        if is_review {
            self.needs.resize(self.stores.len(), Needs::default());
            let on_demand = self.arenas().filter(|arena| arena.is_on_demand);
            self.most_blocks = on_demand.map(|arena| arena.live_blocks()).max().unwrap_or(0);
            self.is_review_due = !self.renew(place, 2 * bytes + commits * BASE_RENEWAL_BYTES);
            if std::mem::take(&mut self.is_compaction_due) {
                self.renew_for_room(place);
            }
        }
        let (mut oldest, mut recent) = (place, place);
        for (index, store) in self.stores.iter().enumerate() {
            if is_review || self.changed.has(index) {
                let mut store = store.borrow_mut();
                if let Some(arena) = store.as_arena() {
                    self.is_seal_due |= arena.prepare_commit(place, self.most_blocks, may_seal);
                }
                if store.pending_bytes() > 0 {
                    self.scratch.clear();
                    store.write_delta(place, &mut self.scratch);
                    put(out, &(self.logged_number(index) + 1));
                    put_bytes(out, &self.scratch);
                    self.unsaved.extend(store.as_arena().map(|_| (place, index)));
                }
                self.needs[index] = Needs::of(&mut *store);
            }
            oldest = oldest.min(self.needs[index].oldest.unwrap_or(place));
            recent = recent.min(self.needs[index].recent.unwrap_or(place));
        }
        self.scratch.clear();
        self.scratch.shrink_to(64 << 10);
        // A restored store may think that it needs more than the instance before it said.
        self.needed_from = self.needed_from.max(oldest);
        let from = recent.max(self.needed_from);
        if self.replay_start.0 != from || self.replay_start.1.is_none() || is_review {
            self.replay_start = (from, start_before(from));
        }
        let start = self.replay_start.1.unwrap_or_default();
        put(out, &(0_usize, place - self.needed_from, start));
        start
    }

    fn is_bulky(&self) -> bool {
        let seldom_read = self.arenas().filter(|arena| arena.is_seldom_read);
        let bytes: usize = seldom_read.map(|arena| super::Store::pending_bytes(&*arena)).sum();
        bytes >= BULKY_BLOCKS * self.sizes.block_bytes
    }

    /// Whether the last commit should be followed at once by another, for a sealed index.
    pub fn is_seal_due(&self) -> bool {
        self.is_seal_due
    }

    /// Has the next commit write some of the oldest entries again, so that more of the changelog can be trimmed.
    /// Says whether that would free anything, given that the changelog ends at `place`.
    pub fn compact(&mut self, place: u64) -> bool {
        let start = self.compact_start(place).saturating_sub(self.least_compaction_bytes());
        self.is_compaction_due = true;
        self.needed_from < start || self.arenas().any(|arena| arena.starts_with_waste())
    }

    /// Where a compact changelog would start. It has no more than the largest store needs anyway, and is at most
    /// half as long again as the state.
    fn compact_start(&self, place: u64) -> u64 {
        let largest = self.stores.iter().max_by_key(|store| store.borrow().live_bytes());
        let needed = largest.and_then(|store| store.borrow_mut().oldest()).unwrap_or(place);
        needed.max(place.saturating_sub(self.live_bytes() / 2 * 3 + self.least_compaction_bytes()))
    }

    fn least_compaction_bytes(&self) -> u64 {
        (COMPACTION_BLOCKS.0 * self.sizes.block_bytes) as u64
    }

    /// Renews the blocks that are mostly waste at the start of each arena, and then the oldest of what a compact
    /// changelog would not have.
    fn renew_for_room(&mut self, place: u64) {
        let share = (self.live_bytes() / COMPACTION_SHARE).max(self.least_compaction_bytes());
        let mut budget = (share as usize).min(COMPACTION_BLOCKS.1 * self.sizes.block_bytes);
        for mut arena in self.arenas() {
            while budget > 0 && arena.starts_with_waste() {
                budget = budget.saturating_sub(super::Store::renew_oldest(&mut *arena));
            }
        }
        let start = self.compact_start(place);
        let oldest = |store: &SharedStore| store.borrow_mut().oldest().filter(|&it| it < start);
        while budget > 0
            && let Some((_, store)) =
                self.stores.iter().filter_map(|it| Some((oldest(it)?, it))).min_by_key(|it| it.0)
        {
            budget = budget.saturating_sub(store.borrow_mut().renew_oldest());
        }
    }

    /// Says whether all that was due has been renewed.
    fn renew(&mut self, place: u64, mut budget: usize) -> bool {
        let (live_bytes, stores) = (self.live_bytes(), self.first_annex() as u64);
        let on_demand = self.arenas().filter(|arena| arena.is_on_demand);
        let on_demand_bytes: u64 = on_demand.map(|arena| super::Store::live_bytes(&*arena)).sum();
        for store in &self.stores {
            let mut store = store.borrow_mut();
            let as_small = SMALL_STORE_SHARE * stores * store.live_bytes();
            let mut limit = (store.patience() * live_bytes).min(as_small);
            if store.as_arena().is_none_or(|arena| !arena.is_on_demand) {
                let replayed_bytes = live_bytes.saturating_sub(on_demand_bytes);
                let as_recent = RECENT_MULTIPLE * store.live_bytes();
                limit = limit.min(as_recent.max(store.patience() * replayed_bytes));
            }
            limit += self.sizes.slack_bytes();
            while budget > 0 && store.oldest().is_some_and(|oldest| place - oldest > limit) {
                budget = budget.saturating_sub(store.renew_oldest());
            }
        }
        budget > 0
    }

    /// Applies what [`Changelog::write_commit`] wrote for `place`.
    pub fn apply(&mut self, place: u64, input: &mut &[u8]) -> Result<(), DecodeError> {
        let (reach, _) = parse(input, |store, delta| match self.logged_as(store) {
            Some(store) => store.borrow_mut().apply(place, delta),
            // An upgrade of the job has dropped it.
            None if store >= FIRST_ANNEX => {
                self.unknown_annexes.insert(store);
                Ok(())
            }
            None => self.is_partial.then_some(()).ok_or(DecodeError),
        })?;
        self.unsaved.clear();
        self.unsaved.extend(self.arenas.iter().map(|&number| (place, number)));
        self.needed_from = place.checked_sub(reach).ok_or(DecodeError)?;
        Ok(())
    }

    /// Notes that the commit at `place` is saved, in the markers from one position through a stamp.
    pub fn note_saved(&mut self, place: u64, from: Position, through: Stamp) {
        let span = Span { from: from.stamp, through };
        while let Some((_, number)) = self.unsaved.pop_front_if(|it| it.0 <= place) {
            self.arena(number).note_saved(place, from, span);
        }
    }

    /// The marker from which a successor to this commit may replay, if that is not the oldest.
    pub fn recent_start(mut commit: &[u8]) -> Result<Option<Stamp>, DecodeError> {
        Ok(Some(parse(&mut commit, |_, _| Ok(()))?.1).filter(|&stamp| stamp > Stamp::ZERO))
    }

    /// How many things its stores have asked for.
    pub fn fetch_counts(&self) -> crate::FetchCounts {
        self.arenas().map(|arena| arena.fetch_counts()).sum()
    }

    /// The next thing that a store wants read.
    pub fn poll_fetch(&self) -> Option<Fetch> {
        let of = |store: usize, is_for_question: bool| {
            let mut arena = self.arena(store);
            let (span, ancestor) = arena.poll_fetch().map(|span| (span, None)).or_else(|| {
                let (tag, stamp) = if is_for_question {
                    arena.poll_search_fetch()
                } else {
                    arena.poll_page_fetch()
                }?;
                Some((Span { from: stamp, through: stamp }, Some(tag)))
            })?;
            let (logged_as, is_page) = (self.logged_number(store), ancestor.is_some());
            Some(Fetch { store, span, logged_as, ancestor, is_page })
        };
        let for_questions = || self.arenas.iter().find_map(|&it| of(it, true));
        self.arenas.iter().find_map(|&it| of(it, false)).or_else(for_questions)
    }

    /// Hands a store the commits that it asked for. Says whether they had all that it needs.
    pub fn supply(&self, fetch: Fetch, commits: &[impl AsRef<[u8]>]) -> Result<bool, DecodeError> {
        let mut deltas = Vec::new();
        for commit in commits {
            parse(&mut commit.as_ref(), |store, delta| {
                deltas.extend((store == fetch.logged_as).then_some(delta));
                Ok(())
            })?;
        }
        self.arena(fetch.store).supply(fetch.span, &deltas)
    }

    /// The same for a page, which is missing if it has been trimmed.
    pub fn supply_page(&self, fetch: Fetch, page: Option<&[u8]>) -> bool {
        let tag = fetch.ancestor.expect("a page has a tag");
        self.arena(fetch.store).supply_page((tag, fetch.span.from), page)
    }

    pub fn resume(&mut self) {
        self.stores.iter().for_each(|store| store.borrow_mut().resume());
    }
}
