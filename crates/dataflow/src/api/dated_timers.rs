//! The aged timers that are in memory, each with its birth.
//!
//! They are stored as a [`TimeQueue`](tagline_state::TimeQueue) by birth would store them. That cannot give them in
//! the order of their times too, so the orders are kept here, and are rebuilt after a restore.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tagline_state::encoding::{put, recall};
use tagline_state::{Key, ProgressCounter, SharedStore, Table, Time, View};

use super::aged_timers::Birth;

/// An encoded key, which orders timers that are otherwise equal.
type KeyBytes = Rc<[u8]>;

/// One aged timer.
pub(super) type Timer<K> = (Birth, K, Time);

pub(super) struct DatedTimers<K> {
    saved: Table<(Birth, (K, Time)), ()>,
    is_loaded: bool,
    /// Those that wait for their own grace.
    young: BTreeSet<(Birth, KeyBytes, Time)>,
    /// The others, which wait for the watermark or for older events to end.
    held: BTreeSet<(Birth, KeyBytes, Time)>,
    held_by_time: BTreeSet<(Time, KeyBytes, Birth)>,
}

impl<K: Key> DatedTimers<K> {
    pub fn new() -> Self {
        let (young, held, held_by_time) = Default::default();
        Self { saved: Table::new(), is_loaded: false, young, held, held_by_time }
    }

    pub fn store(&self) -> SharedStore {
        self.saved.store()
    }

    pub fn view(this: Rc<RefCell<Self>>) -> View {
        Box::new(move |viewer| {
            this.borrow()
                .saved
                .for_each(|(birth, timer), ()| viewer.show(&timer, Some(birth.0), &()));
        })
    }

    /// Call this before anything else, once the task has been restored.
    #[inline]
    pub fn load(&mut self) {
        if !self.is_loaded {
            self.is_loaded = true;
            let young = &mut self.young;
            self.saved
                .for_each(|(birth, (key, time)), ()| _ = young.insert((birth, bytes(&key), time)));
        }
    }

    /// Adds a timer, unless it has that already.
    pub fn add(&mut self, (birth, key, time): Timer<K>) {
        self.load();
        let entry = (birth, bytes(&key), time);
        if !self.held.contains(&entry) && self.young.insert(entry) {
            self.saved.insert(&(birth, (key, time)), ());
        }
    }

    /// When the oldest was born.
    pub fn first_birth(&self) -> Option<Birth> {
        self.held.first().into_iter().chain(self.young.first()).map(|it| it.0).min()
    }

    /// Counts those that were born before this as held. That changes nothing that is stored.
    #[inline]
    pub fn hold_born_before(&mut self, end: Birth) {
        while self.young.first().is_some_and(|it| it.0 < end)
            && let Some((birth, key, time)) = self.young.pop_first()
        {
            ProgressCounter::beat();
            self.held_by_time.insert((time, key.clone(), birth));
            self.held.insert((birth, key, time));
        }
    }

    pub fn held_count(&self) -> usize {
        self.held.len()
    }

    /// Whether a held one is for a time up to `reached`, or was born before `start`.
    #[inline]
    pub fn has_free(&self, reached: Time, start: Birth) -> bool {
        self.held_by_time.first().is_some_and(|it| it.0 <= reached)
            || self.held.first().is_some_and(|it| it.0 < start)
    }

    /// Whether more than `most` held ones are for times up to `reached`.
    pub fn has_more_free_than(&self, most: usize, reached: Time) -> bool {
        self.held_by_time.iter().nth(most).is_some_and(|it| it.0 <= reached)
    }

    /// Takes out the first of those that [`DatedTimers::has_free`] looks for.
    pub fn pop_free(&mut self, reached: Time, start: Birth) -> Option<Timer<K>> {
        let by_time = self.held_by_time.first().filter(|it| it.0 <= reached);
        let by_time = by_time.map(|(time, key, birth)| (*birth, key.clone(), *time));
        let entry = by_time.or_else(|| self.held.first().filter(|it| it.0 < start).cloned())?;
        self.held.remove(&entry);
        let (birth, bytes, time) = entry;
        let key: K = recall(&bytes);
        self.held_by_time.remove(&(time, bytes, birth));
        self.saved.remove(&(birth, (key.clone(), time)));
        Some((birth, key, time))
    }
}

fn bytes<K: Key>(key: &K) -> KeyBytes {
    let mut bytes = Vec::new();
    put(&mut bytes, key);
    bytes.into()
}
