//! Deduplication that stays right however late an event comes again.
//!
//! No store can remember for ever, and a key that has been forgotten looks like a new one. So forgetting an
//! event raises a [floor](crate::floor) to its time, and an unknown event at or below the floor is *too old to tell*.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::block_store::{BlockStore, Drained};
use crate::borrowed_key::Lookup;
use crate::encoding::{Data, Time, recall};
use crate::expiring::{Archived, Expiring};
use crate::keys::Keys;
use crate::shed::{Shed, ShedScope};

/// What a [`Once`] knows of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    /// It has never been inserted.
    New,
    /// It has been inserted.
    Seen,
    /// It is not remembered, but events that are as late as it have been forgotten.
    TooOld,
}

/// The events that a process has taken, each a key and an event time. Made by `State::once`.
///
/// Each is remembered for the job's horizon after it was inserted, and until the watermark has passed it. Once
/// the watermark has, it takes about three bytes of memory, and the rest is on disk. In one from
/// `State::archived_once`, it takes none after a few minutes.
pub struct Once<K> {
    /// A key's latest time is its expiry, and the value has its other times.
    times: Expiring<K, Vec<Time>>,
}

impl<K: Data> Once<K> {
    /// `times` must have a floor.
    pub fn new(times: Expiring<K, Vec<Time>>) -> Self {
        Self { times }
    }

    /// See [`Expiring::without_read_back`].
    pub fn without_read_back(self) -> Self {
        Self { times: self.times.without_read_back() }
    }

    /// See [`Expiring::on_demand`].
    pub fn on_demand(self) -> Self {
        Self { times: self.times.on_demand() }
    }

    /// See [`Expiring::prefetch`].
    pub fn prefetch<Q: Lookup<K> + ?Sized>(&mut self, key: &Q) {
        self.times.prefetch(key);
    }

    /// The same for a key that few events use. `is_used` gets the event's time, and is called only while some
    /// entries are still only in the log.
    #[inline]
    pub fn prefetch_if<Q: Lookup<K> + ?Sized>(
        &mut self,
        key: &Q,
        is_used: impl FnOnce(Time) -> bool,
    ) {
        if self.times.time_while_loading().is_some_and(is_used) {
            self.prefetch(key);
        }
    }

    /// Has its archive find each of a key's times. For `State::archived_once`.
    #[doc(hidden)]
    pub fn archived_by(self, add_archive: impl FnOnce(Rc<RefCell<BlockStore>>)) -> Self {
        add_archive(self.times.arena());
        self.times.arena().borrow_mut().archive_under(|value| recall(value));
        self.on_demand()
    }

    /// Announces a check of this key, time and tolerance, if the store has an archive. Call it only from
    /// `Process::prefetch_archived`.
    #[inline]
    pub fn prefetch_archived<Q>(&mut self, key: &Q, time: Time, tolerance: u64)
    where
        Q: Lookup<K> + ?Sized,
    {
        self.times.prefetch_archived(key, around(time, tolerance));
    }

    /// Whether the key has been inserted with this time.
    pub fn check<Q: Lookup<K> + ?Sized>(&mut self, key: &Q, time: Time) -> Novelty {
        self.check_within(key, time, 0)
    }

    /// The same, but the key counts as seen if one of its remembered times differs by at most `tolerance`.
    pub fn check_within<Q>(&mut self, key: &Q, time: Time, tolerance: u64) -> Novelty
    where
        Q: Lookup<K> + ?Sized,
    {
        if self.times_of(key).any(|it| it.abs_diff(time) <= tolerance)
            || !self.times.get_archived(key, around(time, tolerance)).is_empty()
        {
            Novelty::Seen
        } else if time <= self.floor() {
            Novelty::TooOld
        } else {
            Novelty::New
        }
    }

    /// Remembers the key with this time. `logged` is when its record was logged. Forgetting it lifts the floor no
    /// higher than that, so one producer's fast clock cannot make others' events too old. An event that is dated
    /// ahead is instead remembered until the floor has reached it.
    ///
    /// The cost grows with the number of times that a key has. If that may be large, make the time part of the key.
    pub fn insert(&mut self, key: &K, time: Time, logged: Time) {
        let (others, latest) = self.times_with(key, time);
        self.times.insert_capped(key, &others, latest, logged);
    }

    /// The key's times with one more: all but the latest, and that.
    #[inline]
    fn times_with(&mut self, key: &K, time: Time) -> (Vec<Time>, Time) {
        let (floor, mut latest, mut others) = (self.floor(), time, Vec::new());
        for known in self.times_of(key).filter(|&it| it != time) {
            others.extend(Some(known.min(latest)).filter(|&it| it > floor || it == time));
            latest = latest.max(known);
        }
        (others, latest)
    }

    /// No event that has been forgotten was later than this.
    #[inline]
    pub fn floor(&self) -> Time {
        self.times.floor()
    }

    /// Has all events up to this time count as forgotten, unless they are remembered. Use it for what the job took
    /// before it had this store, and to pass the floor on when state moves.
    pub fn raise_floor(&mut self, floor: Time) {
        self.times.raise_floor(floor);
    }

    /// The keys that are remembered, for `Movable::keys`.
    pub fn keys(&self) -> Keys<K> {
        self.times.keys()
    }

    /// Removes a key and gives its times, for `Movable::take_entry`. The floor stays where it is.
    pub fn take(&mut self, key: &K) -> Vec<Time> {
        let times = Vec::from_iter(self.times_of(key));
        if !times.is_empty() {
            self.times.remove(key);
        }
        times
    }

    /// Takes each key and time out of its archive, for `Movable::take_archived`.
    pub fn drain_archive(&self) -> Drained<Archived<K, ()>> {
        let without_value =
            |Archived { key, expiry, born, .. }| Archived { key, value: (), expiry, born };
        Box::new(self.times.drain_archive().map(move |it| it.map(without_value)))
    }

    /// As [`Once::insert`], for an event that has come from an archive. It keeps its age.
    pub fn insert_archived(
        &mut self,
        Archived { key, expiry, born, .. }: Archived<K, ()>,
        logged: Time,
    ) {
        let (value, expiry) = self.times_with(&key, expiry);
        self.times.insert_archived(&Archived { key, value, expiry, born }, logged);
    }

    fn times_of<Q>(&mut self, key: &Q) -> impl Iterator<Item = Time> + use<K, Q>
    where
        Q: Lookup<K> + ?Sized,
    {
        let entry = self.times.get_held(key);
        entry.into_iter().flat_map(|(others, latest)| others.into_iter().chain([latest]))
    }
}

fn around(time: Time, tolerance: u64) -> RangeInclusive<Time> {
    time.saturating_sub_unsigned(tolerance)..=time.saturating_add_unsigned(tolerance)
}

impl<K> Shed for Once<K> {
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time> {
        self.times.oldest_birth(scope)
    }

    fn shed_before(&mut self, birth: Time, scope: ShedScope) {
        self.times.shed_before(birth, scope);
    }
}
