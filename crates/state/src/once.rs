//! Deduplication that stays right however late an event comes again.
//!
//! No store can remember for ever, and a key that has been forgotten looks like a new one. So forgetting an
//! event raises a [floor](crate::floor) to its time, and an unknown event at or below the floor is *too old to tell*.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use crate::block_store::{BlockStore, Drained};
use crate::borrowed_key::Lookup;
use crate::encoding::{Data, Time};
use crate::expiring::{Archived, Expiring};
use crate::floor::Margin;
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
///
/// Each event can have a small [note](Once::insert_noted) of type `N`.
pub struct Once<K, N = ()> {
    times: Expiring<K, Events<N>>,
}

/// What a [`Once`] keeps of one key. The latest time is the entry's expiry.
#[doc(hidden)]
#[derive(Serialize, Deserialize)]
pub struct Events<N> {
    earlier: Vec<(Time, N)>,
    note: N,
}

impl<N> Events<N> {
    fn with_latest(self, time: Time) -> impl Iterator<Item = (Time, N)> {
        self.earlier.into_iter().chain([(time, self.note)])
    }
}

impl<K: Data, N: Data + Default + PartialEq> Once<K, N> {
    /// `times` must have a floor.
    pub fn new(times: Expiring<K, Events<N>>) -> Self {
        Self { times }
    }

    /// See [`Expiring::without_read_back`].
    pub fn without_read_back(self) -> Self {
        Self { times: self.times.without_read_back() }
    }

    /// Once `is_allowed`, keeps each event until one that is `length` later has passed the horizon too. A check with that tolerance then finds
    /// too old only what is no later than an event beyond the horizon. The watermark must be `delay` past that event too.
    #[doc(hidden)]
    pub fn with_margin(
        self,
        length: Time,
        delay: Time,
        is_allowed: impl Fn() -> bool + 'static,
    ) -> Self {
        let margin = Margin { length, is_allowed: Box::new(is_allowed) };
        Self { times: self.times.with_margin(margin).delayed_by(delay) }
    }

    /// The latest event that is beyond the horizon. The [floor](Once::floor) is below this by the margin, if there was one.
    #[doc(hidden)]
    pub fn upper_floor(&self) -> Time {
        self.times.upper_floor()
    }

    /// Passes that on when state moves.
    #[doc(hidden)]
    pub fn raise_upper_floor(&mut self, floor: Time) {
        self.times.raise_upper_floor(floor);
    }

    /// See [`Expiring::stored_bytes`].
    #[doc(hidden)]
    pub fn stored_bytes(&self) -> u64 {
        self.times.stored_bytes()
    }

    /// Forgets the events that only the margin keeps. Says whether the floor rose.
    #[doc(hidden)]
    pub fn give_up_margin(&mut self) -> bool {
        let (floor, upper) = (self.floor(), self.upper_floor());
        if upper > floor {
            self.raise_floor(upper);
            self.raise_unguarded(upper.saturating_add(self.times.margin()));
        }
        upper > floor
    }

    /// An unknown event up to this time may repeat one that was [given up with the margin](Once::give_up_margin).
    #[doc(hidden)]
    pub fn unguarded_through(&self) -> Time {
        self.times.unguarded()
    }

    /// Passes that on when state moves.
    #[doc(hidden)]
    pub fn raise_unguarded(&mut self, time: Time) {
        self.times.raise_unguarded(time);
    }

    /// Whether an event that [`Once::check_within`] has seen may still be within the horizon.
    #[doc(hidden)]
    pub fn is_within_horizon<Q>(&mut self, key: &Q, time: Time, tolerance: u64) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        self.times.has_young(key, around(time, tolerance))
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
        let codec = self.times.arena().borrow().codec.clone();
        self.times.arena().borrow_mut().archive_in_parts(Box::new(move |entry| {
            let events: Events<N> = codec.recall(entry.form, entry.value);
            if events.earlier.is_empty() {
                return Vec::new();
            }
            let part = |(time, note)| {
                let mut value = Vec::new();
                codec.put(&mut value, &Events::<N> { earlier: Vec::new(), note });
                (time, codec.form(), value)
            };
            events.with_latest(entry.expiry).map(part).collect()
        }));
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

    /// The same, but the key counts as seen if one of its remembered times differs by at most `tolerance`. It is
    /// too old if any such time may have been forgotten.
    pub fn check_within<Q>(&mut self, key: &Q, time: Time, tolerance: u64) -> Novelty
    where
        Q: Lookup<K> + ?Sized,
    {
        if self.has_indexed_within(key, time, tolerance)
            || !self.times.get_archived(key, around(time, tolerance)).is_empty()
        {
            Novelty::Seen
        } else if time.saturating_sub_unsigned(tolerance).max(time.min(Time::MIN + 1))
            <= self.floor()
        {
            Novelty::TooOld
        } else {
            Novelty::New
        }
    }

    /// Whether [`Once::check_within`] would find the key without reading the archive.
    #[inline]
    pub fn has_indexed_within<Q>(&mut self, key: &Q, time: Time, tolerance: u64) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        self.events_of(key).any(|it| it.0.abs_diff(time) <= tolerance)
    }

    /// Remembers the key with this time. `logged` is when its record was logged. Forgetting it lifts the floor no
    /// higher than that, so one producer's fast clock cannot make others' events too old. An event that is dated
    /// ahead is instead remembered until the floor has reached it.
    ///
    /// The cost grows with the number of times that a key has. If that may be large, make the time part of the key.
    pub fn insert(&mut self, key: &K, time: Time, logged: Time) {
        self.insert_noted(key, (time, N::default()), logged);
    }

    /// The same with a note, which replaces any that the event has, unless it is the default.
    pub fn insert_noted(&mut self, key: &K, event: (Time, N), logged: Time) {
        let (events, latest) = self.events_with(key, event);
        self.times.insert_capped(key, &events, latest, logged);
    }

    /// The key's events with one more, and the latest of their times.
    #[inline]
    fn events_with(&mut self, key: &K, (time, note): (Time, N)) -> (Events<N>, Time) {
        let Some((known, latest)) = self.times.get_held(key) else {
            return (Events { earlier: Vec::new(), note }, time);
        };
        let (floor, mut all) = (self.floor(), Vec::from_iter(known.with_latest(latest)));
        match all.iter_mut().find(|it| it.0 == time) {
            Some(same) if note != N::default() => same.1 = note,
            Some(_) => {}
            None => all.push((time, note)),
        }
        all.sort_unstable_by_key(|it| it.0);
        let (latest, note) = all.pop().expect("it has the new one");
        all.retain(|it| it.0 > floor || it.0 == time);
        (Events { earlier: all, note }, latest)
    }

    /// Announces a call of [`Once::remembered`], and says whether that can be made at once.
    pub fn prefetch_remembered<Q>(&mut self, key: &Q, times: RangeInclusive<Time>) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        self.times.try_prefetch(key) & self.times.prefetch_archived(key, times)
    }

    /// The time and the note of each of the key's remembered events within `times`, earliest first. It reads a page of each
    /// segment of an archive that has any such time.
    pub fn remembered<Q>(&mut self, key: &Q, times: RangeInclusive<Time>) -> Vec<(Time, N)>
    where
        Q: Lookup<K> + ?Sized,
    {
        let archived = self.times.get_archived(key, times.clone()).into_iter();
        let mut all = Vec::from_iter(archived.map(|(events, time)| (time, events.note)));
        all.extend(self.events_of(key).filter(|it| times.contains(&it.0)));
        all.sort_by_key(|it| (it.0, it.1 == N::default()));
        all.dedup_by_key(|it| it.0);
        all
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

    /// Removes a key and gives its times and their notes, for `Movable::take_entry`. The floor stays where it is.
    pub fn take(&mut self, key: &K) -> Vec<(Time, N)> {
        let events = Vec::from_iter(self.events_of(key));
        if !events.is_empty() {
            self.times.remove(key);
        }
        events
    }

    /// Takes each key, time and note out of its archive, for `Movable::take_archived`.
    pub fn drain_archive(&self) -> Drained<Archived<K, N>> {
        let with_note = |Archived { key, value, expiry, born }: Archived<K, Events<N>>| Archived {
            key,
            value: value.note,
            expiry,
            born,
        };
        Box::new(self.times.drain_archive().map(move |it| it.map(with_note)))
    }

    /// As [`Once::insert_noted`], for an event that has come from an archive. It keeps its age.
    pub fn insert_archived(
        &mut self,
        Archived { key, value, expiry, born }: Archived<K, N>,
        logged: Time,
    ) {
        let (value, expiry) = self.events_with(&key, (expiry, value));
        self.times.insert_merged(&Archived { key, value, expiry, born }, logged);
    }

    fn events_of<Q>(&mut self, key: &Q) -> impl Iterator<Item = (Time, N)> + use<K, N, Q>
    where
        Q: Lookup<K> + ?Sized,
    {
        self.times.get_held(key).into_iter().flat_map(|(events, latest)| events.with_latest(latest))
    }
}

fn around(time: Time, tolerance: u64) -> RangeInclusive<Time> {
    time.saturating_sub_unsigned(tolerance)..=time.saturating_add_unsigned(tolerance)
}

impl<K, N> Shed for Once<K, N> {
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time> {
        self.times.oldest_birth(scope)
    }

    fn shed_before(&mut self, birth: Time, scope: ShedScope) {
        self.times.shed_before(birth, scope);
    }
}
