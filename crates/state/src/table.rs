//! A map whose values are changed in place. How it is kept and logged is in [`Slots`].

use std::cell::{Ref, RefCell, RefMut};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use super::block_store::{BlockStore, Entry};
use super::keys::keys_of;
use super::slots::Slots;
use super::spill::{Evict, Evictor, evictor};
use super::{SharedStore, View};
use crate::borrowed_key::Lookup;
use crate::committed::{Committed, CommittedTable};
use crate::encoding::{Data, put, recall};
use crate::keys::Keys;
use crate::round_trip::assert_readable;

/// A map that is saved with each of its task's commits. Made by
/// `State::table`.
pub struct Table<K, V> {
    slots: Rc<RefCell<Slots<V>>>,
    /// A job's tables have an [overflow](super::spill). A task's own are small, and do not.
    overflow: Option<Rc<RefCell<BlockStore>>>,
    /// The last value that was read from there.
    decoded: RefCell<Option<V>>,
    key: Vec<u8>,
    keys: PhantomData<K>,
}

/// Takes the hash of a key that is soon looked up and was given before, and of one that is looked up after that.
/// Says whether the table is large enough for that to be of any use.
pub type Warmer = Rc<dyn Fn([Option<u64>; 2]) -> bool>;

/// A table with fewer entries is likely to be in the processor's cache.
const MIN_WARMED_ENTRIES: usize = 512;

/// Where a table had an entry. It spares the search if the entry is still there.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hint(#[doc(hidden)] pub u32);

impl<K: Data, V: Data> Table<K, V> {
    /// An empty table that keeps all of its entries in memory.
    #[expect(
        clippy::new_without_default,
        reason = "a process that derived one would not have it saved"
    )]
    pub fn new() -> Self {
        Self::of(Rc::new(RefCell::new(Slots::new())), None)
    }

    fn of(slots: Rc<RefCell<Slots<V>>>, overflow: Option<Rc<RefCell<BlockStore>>>) -> Self {
        Self { slots, overflow, decoded: RefCell::new(None), key: Vec::new(), keys: PhantomData }
    }

    /// A table of the engine's own types, which only debug builds read back. They never change their form.
    #[doc(hidden)]
    pub fn of_own_types() -> Self {
        let table = Self::new();
        table.slots.borrow_mut().reads_back = cfg!(debug_assertions);
        table
    }

    /// Adds a key of the engine's own that it does not have.
    #[doc(hidden)]
    pub fn insert_new(&mut self, key: &K, value: V) -> Hint {
        self.encode(key);
        Hint(self.slots.borrow_mut().insert(&self.key, value))
    }

    /// A table of the engine's own types that keeps no index. An entry can be found only by its [`Hint`], or once
    /// it is in the overflow.
    #[doc(hidden)]
    pub fn without_index() -> Self {
        let table = Self::of_own_types();
        table.slots.borrow_mut().has_index = false;
        table
    }

    /// Starts the cache misses of removing the entry that was put there.
    #[doc(hidden)]
    #[inline]
    pub fn warm(&self, Hint(slot): Hint) {
        let slots = RefCell::borrow(&self.slots);
        if !slots.is_empty() {
            slots.prefetch_slot(slot);
        }
    }

    /// What starts the cache misses of later lookups, by the hashes of their keys.
    #[doc(hidden)]
    pub fn warmer(&self) -> Warmer {
        let slots = self.slots.clone();
        Rc::new(move |[near, far]| {
            let slots = RefCell::borrow(&slots);
            near.inspect(|&hash| _ = slots.guess(hash));
            far.inspect(|&hash| slots.prefetch_bucket(hash));
            slots.len() >= MIN_WARMED_ENTRIES
        })
    }

    /// Where the key's entry is, in a table without an overflow.
    #[doc(hidden)]
    pub fn hint(&mut self, key: &K) -> Option<Hint> {
        self.find_decoded(key).map(Hint)
    }

    /// The value of an entry of such a table, which must not have been removed.
    #[doc(hidden)]
    pub fn get_at(&self, Hint(slot): Hint) -> V
    where
        V: Copy,
    {
        *RefCell::borrow(&self.slots).value(slot)
    }

    /// Sets the same value.
    #[doc(hidden)]
    pub fn set_at(&mut self, Hint(slot): Hint, value: V) {
        *self.slots.borrow_mut().value_mut(slot) = value;
    }

    /// As [`Table::get`].
    #[doc(hidden)]
    pub fn read_hinted<R>(&mut self, key: &K, hint: Hint, read: impl FnOnce(&V) -> R) -> Option<R> {
        self.encode(key);
        let slots = RefCell::borrow(&self.slots);
        match slots.has_at(hint.0, &self.key) {
            true => Some(read(slots.value(hint.0))),
            false => self.read_overflow().as_ref().map(read),
        }
    }

    /// As [`Table::remove`].
    #[doc(hidden)]
    pub fn remove_hinted(&mut self, key: &K, Hint(slot): Hint) -> Option<V> {
        self.encode(key);
        let is_there = RefCell::borrow(&self.slots).has_at(slot, &self.key);
        if is_there { Some(self.slots.borrow_mut().remove(slot)) } else { self.remove(key) }
    }

    /// Gives a new table an overflow.
    pub fn overflow_to(&mut self, arena: Rc<RefCell<BlockStore>>) -> Evictor {
        self.overflow = Some(arena.clone());
        evictor(self.slots.clone(), arena)
    }

    /// Moves what is over its limit to its overflow, for the engine's use while no process runs.
    #[doc(hidden)]
    pub fn evict_surplus(&mut self) {
        if let Some(arena) = &self.overflow {
            let mut evict = evictor(self.slots.clone(), arena.clone());
            while evict(Evict::Surplus) {}
        }
    }

    /// Lets a task take over without reading most of a large table first. Its
    /// `Process::prefetch` must then announce the keys that it will use.
    pub fn on_demand(self) -> Self {
        self.overflow.iter().for_each(|arena| arena.borrow_mut().is_on_demand = true);
        self
    }

    /// The same for a table whose entries are seldom used again soon. It keeps only a sixty-fourth as much as decoded
    /// values, which take several times the memory and which a takeover replays.
    pub fn seldom_read(self) -> Self {
        self.overflow.iter().for_each(|arena| arena.borrow_mut().is_seldom_read = true);
        self.on_demand()
    }

    /// Announces that the key is about to be used. Call it only from
    /// `Process::prefetch`.
    pub fn prefetch<Q>(&mut self, key: &Q)
    where
        Q: Lookup<K> + ?Sized,
    {
        self.try_prefetch(key);
    }

    /// The same, and says whether the key can be used at once.
    #[inline]
    pub fn try_prefetch<Q>(&mut self, key: &Q) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        if self.overflow.iter().all(|arena| RefCell::borrow(arena).is_empty()) {
            return true;
        }
        // Once a decoded key is removed, it is looked for in the overflow, where another may have its fingerprint.
        if self.overflow.iter().any(|arena| !RefCell::borrow(arena).is_all_here()) {
            self.encode(key);
        } else if self.find_decoded(key).is_some() {
            return true;
        }
        self.overflow.as_ref().expect("it has entries there").borrow_mut().prefetch(&self.key)
    }

    /// Its overflow. The table also reads entries that are put there with an expiry, while they are held.
    pub(super) fn overflow(&self) -> Rc<RefCell<BlockStore>> {
        self.overflow.clone().expect("a job's table has one")
    }

    /// What a changelog needs to save and restore it.
    pub fn store(&self) -> SharedStore {
        self.slots.clone()
    }

    /// Another handle on the same entries.
    pub(super) fn share(&self) -> Self {
        Self::of(self.slots.clone(), self.overflow.clone())
    }

    /// What shows its entries to an inspection.
    pub fn view(&self) -> View {
        let table = self.share();
        Box::new(move |viewer| table.for_each(|key, value| viewer.show(&key, None, value)))
    }

    /// What reads a job's table as of its last saved commit.
    #[doc(hidden)]
    pub fn committed(&self) -> Rc<dyn CommittedTable> {
        Rc::new(Committed { slots: self.slots.clone(), overflow: self.overflow() })
    }

    /// How many changes a replay has passed over, for want of their entries.
    pub fn ignored(&self) -> u64 {
        RefCell::borrow(&self.slots).ignored
    }

    /// The overflow's value for the key that was looked for last.
    #[inline]
    fn read_overflow(&self) -> Option<V> {
        self.read_sized().map(|(value, _)| value)
    }

    /// The same, with the length of its encoding.
    #[inline]
    fn read_sized(&self) -> Option<(V, usize)> {
        let mut arena = self.overflow.as_ref()?.borrow_mut();
        if arena.is_empty() {
            return None;
        }
        let codec = arena.codec.clone();
        arena.get(&self.key).map(|it| (codec.recall(it.form, it.value), it.value.len()))
    }

    /// Takes that value out of the overflow.
    #[inline]
    fn take_overflow(&self) -> Option<(V, usize)> {
        let (value, bytes) = self.read_sized()?;
        self.slots.borrow_mut().note_removal_from_overflow(&self.key, &value);
        self.overflow.as_ref()?.borrow_mut().write(Entry::removal(&self.key));
        Some((value, bytes))
    }

    /// The key's slot. If it was in the overflow, it is moved to one.
    fn find(&mut self, key: &(impl Lookup<K> + ?Sized)) -> Option<u32> {
        self.find_decoded(key).or_else(|| {
            let (value, bytes) = self.take_overflow()?;
            let mut slots = self.slots.borrow_mut();
            slots.expect_to_log(bytes);
            Some(slots.insert(&self.key, value))
        })
    }

    #[inline]
    fn encode(&mut self, key: &(impl Lookup<K> + ?Sized)) {
        self.key.clear();
        put(&mut self.key, &key.as_stored());
    }

    /// Whether it is known to have no entry. Many tables are for rare cases, and are asked at every event.
    #[inline]
    fn is_surely_empty(&self) -> bool {
        RefCell::borrow(&self.slots).is_empty()
            && self.overflow.iter().all(|arena| RefCell::borrow(arena).is_empty())
    }

    fn find_decoded(&mut self, key: &(impl Lookup<K> + ?Sized)) -> Option<u32> {
        self.encode(key);
        RefCell::borrow(&self.slots).find(&self.key)
    }

    /// The key's value.
    #[inline]
    pub fn get<Q>(&mut self, key: &Q) -> Option<impl Deref<Target = V> + use<'_, Q, K, V>>
    where
        Q: Lookup<K> + ?Sized,
    {
        if self.is_surely_empty() {
            return None;
        } else if let Some(slot) = self.find_decoded(key) {
            return Some(Ref::map(RefCell::borrow(&self.slots), |slots| slots.value(slot)));
        }
        *self.decoded.get_mut() = Some(self.read_overflow()?);
        Ref::filter_map(RefCell::borrow(&self.decoded), Option::as_ref).ok()
    }

    /// The key's value, to be changed.
    pub fn get_mut<Q>(&mut self, key: &Q) -> Option<impl DerefMut<Target = V> + use<'_, Q, K, V>>
    where
        Q: Lookup<K> + ?Sized,
    {
        let slot = self.find(key)?;
        Some(RefMut::map(self.slots.borrow_mut(), |slots| slots.value_mut(slot)))
    }

    /// The key's value, to be changed. It starts as the default.
    pub fn entry(&mut self, key: &K) -> impl DerefMut<Target = V> + use<'_, K, V>
    where
        V: Default,
    {
        let found = self.find(key);
        RefMut::map(self.slots.borrow_mut(), |slots| {
            let slot = found.unwrap_or_else(|| {
                assert_readable(key, &self.key);
                slots.insert(&self.key, V::default())
            });
            slots.value_mut(slot)
        })
    }

    /// Sets the key's value.
    pub fn insert(&mut self, key: &K, value: V) {
        match self.find(key) {
            Some(slot) => *self.slots.borrow_mut().value_mut(slot) = value,
            None => {
                assert_readable(key, &self.key);
                self.slots.borrow_mut().insert(&self.key, value);
            }
        }
    }

    /// Removes the key, and gives its value.
    pub fn remove<Q>(&mut self, key: &Q) -> Option<V>
    where
        Q: Lookup<K> + ?Sized,
    {
        self.remove_decoded(key).or_else(|| Some(self.take_overflow()?.0))
    }

    /// The same, unless the key is in the overflow.
    pub(super) fn remove_decoded(&mut self, key: &(impl Lookup<K> + ?Sized)) -> Option<V> {
        self.find_decoded(key).map(|slot| self.slots.borrow_mut().remove(slot))
    }

    /// Its keys, for `Movable::keys`.
    pub fn keys(&self) -> Keys<K> {
        let slots = RefCell::borrow(&self.slots);
        let newest = Vec::from_iter(slots.occupied().map(|slot| recall(slots.key(slot))));
        Box::new(newest.into_iter().chain(self.overflow.clone().into_iter().flat_map(keys_of)))
    }

    /// Visits every entry, in no particular order.
    pub fn for_each(&self, mut visit: impl FnMut(K, &V)) {
        self.for_each_hinted(|key, value, _| visit(key, value));
    }

    /// The same, with where each is.
    #[doc(hidden)]
    pub fn for_each_hinted(&self, mut visit: impl FnMut(K, &V, Hint)) {
        let slots = RefCell::borrow(&self.slots);
        slots
            .occupied()
            .for_each(|slot| visit(recall(slots.key(slot)), slots.value(slot), Hint(slot)));
        if let Some(arena) = &self.overflow {
            let codec = RefCell::borrow(arena).codec.clone();
            arena.borrow_mut().for_each(|it| {
                visit(recall(it.key), &codec.recall(it.form, it.value), Hint::default())
            });
        }
    }
}

impl<K: Data, Q: Data, V: Data> Table<(K, Q), V> {
    /// What shows each entry under the first part of its key.
    #[doc(hidden)]
    pub fn view_by_first_part(&self) -> View {
        let table = self.share();
        Box::new(move |viewer| table.for_each(|(key, _), value| viewer.show(&key, None, value)))
    }
}
