//! A map for very many entries that are written once or twice and then expire. How it is kept and
//! logged is in [`BlockStore`].

mod archive;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::rc::Rc;

use super::block_store::{BlockStore, Entry};
use super::keys::keys_of;
use super::{Floor, Moment, Shed, ShedScope, Store, View};
use crate::borrowed_key::Lookup;
use crate::encoding::{Data, Time, put, recall};
use crate::floor::Margin;
use crate::keys::Keys;
use crate::packed::Packed;
use crate::round_trip::assert_readable;
use crate::schema::codec::Codec;

pub use archive::Archived;

/// A map whose entries each have an expiry in event time. Made by
/// `State::expiring` or `State::expiring_once`.
///
/// Any one producer can move the watermark, so an entry that it has passed is still held for the job's
/// grace. Meanwhile it is seen by events whose own time is within its expiry.
///
/// It takes about eight bytes of memory for each entry. The encoded entries themselves go to a local
/// cache when the worker's memory is short. Those that are held only for the grace go there anyway, and
/// take about three bytes of memory. Values are decoded on every read, so keep them small. For
/// ids, see [`Packed`](crate::packed::Packed).
pub struct Expiring<K, V> {
    arena: Rc<RefCell<BlockStore>>,
    floor: Option<Rc<RefCell<Floor>>>,
    moment: Rc<Cell<Moment>>,
    codec: Codec,
    key: Vec<u8>,
    value: Vec<u8>,
    reads_back: bool,
    entries: PhantomData<(K, V)>,
}

impl<K: Data, V: Data> Expiring<K, V> {
    /// A map that keeps its entries in `arena`. `moment` tells it what is being handled.
    pub fn new(
        arena: Rc<RefCell<BlockStore>>,
        floor: Option<Rc<RefCell<Floor>>>,
        moment: Rc<Cell<Moment>>,
    ) -> Self {
        let (key, value) = Default::default();
        let codec = arena.borrow().codec.clone();
        Self { arena, floor, moment, codec, key, value, reads_back: true, entries: PhantomData }
    }

    /// Has only debug builds read each entry back as it is inserted. This is for a map that takes most
    /// of a job's time, and you vouch that every key and value of its types survives being stored.
    ///
    /// It saves billing about 780 instructions an entry (`journal/unreadable-state.md`).
    pub fn without_read_back(self) -> Self {
        Self { reads_back: cfg!(debug_assertions), ..self }
    }

    /// Lets a task take over without reading this map's entries first. Its
    /// `Process::prefetch` must then announce the keys that it will use.
    ///
    /// With 1.75 million entries, events waited 668 ms for a takeover instead of 1,630 (`journal/state-on-demand.md`).
    /// It is not the default, because a key that was not announced makes the task start again.
    pub fn on_demand(self) -> Self {
        self.arena.borrow_mut().is_on_demand = true;
        self
    }

    /// Has a map from `State::expiring_once` wait until the watermark is this far past an expiry, or before
    /// it if negative. An upgrade can thus change how long entries last, while stored expiries and the
    /// [floor](Expiring::floor) keep their meaning.
    pub fn delayed_by(self, delay: Time) -> Self {
        self.arena.borrow_mut().set_delay(delay);
        self
    }

    /// Has the floor stay this far below the entries that are old enough, or are shed.
    pub(crate) fn with_margin(self, margin: Margin) -> Self {
        self.floor.as_ref().expect("it has a floor").borrow_mut().margin = Some(margin);
        self
    }

    /// The floor and the margin that has been kept above it.
    pub(crate) fn upper_floor(&self) -> Time {
        self.floor.iter().map(|it| it.borrow_mut().upper()).fold(self.floor(), Time::max)
    }

    pub(crate) fn raise_upper_floor(&mut self, floor: Time) {
        self.floor.iter().for_each(|it| it.borrow_mut().raise_upper(floor));
    }

    /// See [`Floor::unguarded`].
    pub(crate) fn unguarded(&self) -> Time {
        self.floor.as_ref().map_or(Time::MIN, |it| it.borrow_mut().unguarded())
    }

    pub(crate) fn raise_unguarded(&mut self, time: Time) {
        self.floor.iter().for_each(|it| it.borrow_mut().raise_unguarded(time));
    }

    /// The length of its margin, whether or not that is allowed yet.
    pub(crate) fn margin(&self) -> Time {
        self.floor.iter().find_map(|it| Some(it.borrow().margin.as_ref()?.length)).unwrap_or(0)
    }

    /// Whether the key has an entry that is held for its age, in the index or with one of these expiries in the archive.
    pub(crate) fn has_young<Q>(&mut self, key: &Q, expiries: RangeInclusive<Time>) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        self.encode_key(key);
        let mut arena = self.arena.borrow_mut();
        let mut born = arena.get(&self.key).map_or(Time::MIN, |it| it.born);
        if born < arena.cutoff().born && *expiries.start() <= arena.latest_archived() {
            arena.visit_archived(&self.key, expiries, |it| born = born.max(it.born));
        }
        born >= arena.cutoff().born
    }

    /// What shows the entries of such a map to an inspection.
    pub fn view(arena: Rc<RefCell<BlockStore>>) -> View {
        let codec = arena.borrow().codec.clone();
        Box::new(move |viewer| {
            let mut show = |Entry { key, form, value, expiry, .. }: Entry<'_>| {
                viewer.show(&recall::<K>(key), Some(expiry), &codec.recall::<V>(form, value));
            };
            arena.borrow_mut().for_each_archived(&mut show);
            let cutoff = arena.borrow().cutoff();
            let mut show_held =
                |it: Entry<'_>| _ = cutoff.holds(it.expiry, it.born).then(|| show(it));
            arena.borrow_mut().for_each(|entry| entry.for_each_part(&mut show_held));
        })
    }

    #[inline]
    fn encode_key(&mut self, key: &(impl Lookup<K> + ?Sized)) {
        self.key.clear();
        match key.as_key().and_then(|key| (key as &dyn Any).downcast_ref::<Packed>()) {
            Some(packed) => packed.put(&mut self.key),
            None => put(&mut self.key, &key.as_stored()),
        }
    }

    /// Announces that the key is about to be read, set or removed. Call it only from
    /// `Process::prefetch`.
    pub fn prefetch<Q>(&mut self, key: &Q)
    where
        Q: Lookup<K> + ?Sized,
    {
        self.try_prefetch(key);
    }

    /// The same, and says whether the key can be read at once. Its value may then decide what else is announced.
    pub fn try_prefetch<Q>(&mut self, key: &Q) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        self.encode_key(key);
        self.arena.borrow_mut().prefetch(&self.key)
    }

    /// The key's value and expiry, unless the time of what is being handled is above that expiry, or
    /// the entry is no longer held.
    pub fn get<Q>(&mut self, key: &Q) -> Option<(V, Time)>
    where
        Q: Lookup<K> + ?Sized,
    {
        self.read(key, self.moment.get().time)
    }

    /// The key's value and expiry for as long as they are held, whatever the time.
    pub fn get_held<Q>(&mut self, key: &Q) -> Option<(V, Time)>
    where
        Q: Lookup<K> + ?Sized,
    {
        self.read(key, Time::MIN)
    }

    fn read(&mut self, key: &(impl Lookup<K> + ?Sized), least_expiry: Time) -> Option<(V, Time)> {
        self.encode_key(key);
        let mut arena = self.arena.borrow_mut();
        let entry = arena.get(&self.key).filter(|entry| entry.expiry >= least_expiry)?;
        Some((self.codec.recall(entry.form, entry.value), entry.expiry))
    }

    /// No entry that has been let go had an expiry above this. So a key that is not held, and whose
    /// expiry is at or below the floor, may have been here before.
    pub fn floor(&self) -> Time {
        self.arena.borrow().cutoff().expiry - 1
    }

    /// About how much room its entries take, with those in its archive.
    #[doc(hidden)]
    pub fn stored_bytes(&self) -> u64 {
        let arena = self.arena.borrow();
        arena.live_bytes() + arena.archived_bytes()
    }

    /// Where the floor will be once the present entries are old enough. Only a capped entry expires above this.
    pub fn coming_floor(&self) -> Time {
        self.floor.iter().map(|it| it.borrow().greatest_offer()).fold(self.floor(), Time::max)
    }

    /// Raises the floor of a map from `State::expiring_once`. Entries at or below it go once they are old enough.
    pub fn raise_floor(&mut self, floor: Time) {
        self.arena.borrow_mut().raise_floor(floor);
    }

    /// Visits every entry that expires after `time`, and some others, but none in its archive. No entry that it does not visit, or that has been
    /// let go, has an expiry above the result.
    ///
    /// It reads no block whose entries all expire by then. [Announce it](Expiring::prefetch_after) if the map is on demand.
    pub fn visit_after(&mut self, time: Time, mut visit: impl FnMut(K, V, Time)) -> Time {
        let others = self.arena.borrow_mut().visit_blocks_after(time, |entry| {
            if entry.as_list().is_none() {
                visit(recall(entry.key), self.codec.recall(entry.form, entry.value), entry.expiry);
            }
        });
        others.max(self.floor()).max(self.latest_archived())
    }

    /// As [`Expiring::prefetch`], for a call of [`Expiring::visit_after`].
    pub fn prefetch_after(&mut self, time: Time) {
        self.arena.borrow_mut().prefetch_after(time);
    }

    /// The time of what is being handled, if some entries are still only in the log.
    #[inline]
    pub(crate) fn time_while_loading(&self) -> Option<Time> {
        (!self.arena.borrow().is_all_here()).then(|| self.moment.get().time)
    }

    /// Gives the floor, and starts a new one at `Time::MIN`. This is for a `Movable`
    /// process, since the old floor says nothing of the keys that other partitions have had.
    pub fn take_floor(&mut self) -> Time {
        let floor = self.floor();
        self.arena.borrow_mut().reset_floor();
        floor
    }

    /// The keys that are held, for `Movable::keys`.
    pub fn keys(&self) -> Keys<K> {
        Box::new(keys_of(self.arena.clone()))
    }

    /// Sets the key's value until `expiry`. Its age starts again.
    pub fn insert(&mut self, key: &K, value: &V, expiry: Time) {
        self.insert_capped(key, value, expiry, expiry);
    }

    /// The same for an entry that must not lift the [floor](Expiring::floor) above `cap`, since its
    /// expiry comes from a clock that may be fast. It is then held until other entries have lifted the
    /// floor to its expiry. Only a map from `State::expiring_once` heeds
    /// the cap.
    pub fn insert_capped(&mut self, key: &K, value: &V, expiry: Time, cap: Time) {
        let born = self.arena.borrow().birth(self.moment.get().logged);
        self.write(key, value, expiry, born);
        self.floor.iter().for_each(|floor| floor.borrow_mut().offer(born, expiry, cap));
    }

    #[inline(always)]
    fn write(&mut self, key: &K, value: &V, expiry: Time, born: Time) {
        self.encode(key, value);
        let (key, form, value) = (&self.key, self.codec.form(), &self.value);
        self.arena.borrow_mut().write(Entry { key, form, value, expiry, born });
    }

    #[inline(always)]
    fn encode(&mut self, key: &K, value: &V) {
        self.encode_key(key);
        self.value.clear();
        put(&mut self.value, value);
        if self.reads_back {
            assert_readable(key, &self.key);
            assert_readable(value, &self.value);
        }
        self.codec.finish(&mut self.value, 0);
    }

    /// Gives a key that is held another value. It keeps its expiry and its age.
    pub fn replace(&mut self, key: &K, value: &V) {
        self.encode_key(key);
        let held = self.arena.borrow_mut().get(&self.key).map(|it| (it.expiry, it.born));
        // An archive may have the former value too, and goes by the younger.
        held.inspect(|&(expiry, born)| self.write(key, value, expiry, born.saturating_add(1)));
    }

    /// Removes the key before its time.
    pub fn remove(&mut self, key: &K) {
        self.encode_key(key);
        let mut arena = self.arena.borrow_mut();
        arena.write(Entry::removal(&self.key));
        arena.note_removal();
    }

    /// Its store, for `State::archive`.
    #[doc(hidden)]
    pub fn arena(&self) -> Rc<RefCell<BlockStore>> {
        self.arena.clone()
    }
}

/// A map without a floor drops only what the watermark has passed.
impl<K, V> Shed for Expiring<K, V> {
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time> {
        match &self.floor {
            Some(floor) => floor.borrow_mut().oldest_birth(scope),
            None => Some(self.arena.borrow().cutoff().born.max(0)),
        }
    }

    fn shed_before(&mut self, birth: Time, scope: ShedScope) {
        match &self.floor {
            Some(floor) => floor.borrow_mut().shed_before(birth, scope),
            None => self.arena.borrow_mut().shed_before(birth),
        }
    }
}
