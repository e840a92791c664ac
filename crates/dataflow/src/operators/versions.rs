//! The versions of a table's rows that an [as-of join](super::as_of_join) keeps, in the order of their ranks.
//!
//! Versions nearly always come in about that order, and then go into a queue. One that would have to move many others
//! there is a *stray*, and goes into a sorted list instead.

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Queues, Table, Time};

use super::late_events::first_free;
use crate::api::{Birth, SortedLists, State};
use crate::graph::annex::AnnexKind;

/// How many versions may move in the queue to make room for one.
const MAX_MOVED: u64 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Version<R> {
    /// From when it holds. As of the log's order, that is always.
    pub time: Time,
    pub position: Time,
    /// Its partition and offset.
    pub record: (u32, u64),
    pub birth: Birth,
    pub row: Option<R>,
}

/// A version's time, and its place in the log: its position and its record.
pub(super) type Rank = (Time, (Time, (u32, u64)));

impl<R> Version<R> {
    fn rank(&self) -> Rank {
        (self.time, (self.position, self.record))
    }
}

/// Where a version is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub rank: Rank,
    /// Its number in the queue, unless it is a stray.
    number: Option<u64>,
}

pub(super) struct Versions<K, R> {
    queued: Queues<K, Version<R>>,
    strays: Table<(K, Rank), Version<R>>,
    stray_ranks: SortedLists<K, Rank>,
}

impl<K: Key, R: Data + Clone> Versions<K, R> {
    pub fn new(state: &mut State<K>, name: &str) -> Self {
        let (queued, strays) = (state.queues(name), state.annex(name, AnnexKind::LikeHost));
        state.show_with_host(name, &strays);
        Self { queued, strays, stray_ranks: state.annexed_lists(name) }
    }

    fn queued_at(&mut self, key: &K, number: u64) -> Option<Place> {
        Some(Place { rank: self.queued.get(key, number)?.rank(), number: Some(number) })
    }

    pub fn read<U>(&mut self, key: &K, place: Place, read: impl FnOnce(&Version<R>) -> U) -> U {
        match place.number {
            Some(number) => read(&self.queued.get(key, number).expect("it has a place")),
            None => read(&self.strays.get(&(key.clone(), place.rank)).expect("it has a place")),
        }
    }

    /// The last version that passes a test, which only those up to some rank pass.
    pub fn last_of(&mut self, key: &K, test: impl Fn(&Rank) -> bool) -> Option<Place> {
        let numbers = self.queued.numbers(key);
        let mut queued = numbers.clone().next_back().and_then(|it| self.queued_at(key, it));
        if queued.is_some_and(|last| !test(&last.rank)) {
            let end = first_free(numbers.start as usize..numbers.end as usize - 1, |number| {
                self.queued_at(key, number as u64).is_some_and(|it| test(&it.rank))
            });
            queued = (numbers.start..end as u64).next_back().and_then(|it| self.queued_at(key, it));
        }
        queued.max(self.stray_ranks.last_of(key, test).map(|rank| Place { rank, number: None }))
    }

    pub fn first_two(&mut self, key: &K) -> [Option<Place>; 2] {
        let strays =
            self.stray_ranks.first(key, 2).into_iter().map(|rank| Place { rank, number: None });
        let queued = self.queued.numbers(key).take(2).filter_map(|it| self.queued_at(key, it));
        let mut places = Vec::from_iter(strays.chain(queued));
        places.sort_unstable();
        [0, 1].map(|at| places.get(at).copied())
    }

    pub fn insert(&mut self, key: &K, version: Version<R>) {
        let (end, rank) = (self.queued.numbers(key).end, version.rank());
        let far = end.checked_sub(MAX_MOVED + 1);
        if far.and_then(|it| self.queued_at(key, it)).is_some_and(|it| it.rank > rank) {
            self.stray_ranks.insert(key, rank, Rank::le);
            return self.strays.insert(&(key.clone(), rank), version);
        }
        self.queued.push(key, version.clone());
        let mut place = end;
        while place > 0
            && let Some(later) =
                self.queued.get(key, place - 1).filter(|it| it.rank() > rank).map(|it| it.clone())
        {
            *self.queued.get_mut(key, place).expect("it is numbered") = later;
            place -= 1;
        }
        if place < end {
            *self.queued.get_mut(key, place).expect("it is numbered") = version;
        }
    }

    /// Removes one of the key's first two versions.
    pub fn remove(&mut self, key: &K, Place { rank, number }: Place) {
        let Some(number) = number else {
            self.stray_ranks.remove(key, |it| it.cmp(&rank));
            self.strays.remove(&(key.clone(), rank));
            return;
        };
        let first = self.queued.pop_if(key, |_| true).expect("it is numbered");
        if let Some(mut second) = self.queued.get_mut(key, number) {
            *second = first;
        }
    }
}
