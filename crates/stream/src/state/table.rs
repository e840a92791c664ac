//! A map whose values are changed in place. How it is kept and logged is in [`Slots`].

use std::borrow::Borrow;
use std::cell::{Ref, RefCell, RefMut};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use serde::Serialize;

use super::arena::{Arena, Entry};
use super::overflow::{Evictor, evictor};
use super::slots::Slots;
use super::{SharedStore, View};
use crate::encoding::{put, recall};
use crate::read_back::assert_readable;
use crate::schema::Codec;
use crate::{Data, Time};

/// A map that is saved with each of its task's commits. Made by
/// [`State::table`](crate::State::table).
pub struct Table<K, V> {
    slots: Rc<RefCell<Slots<V>>>,
    /// A job's tables have an [overflow](super::overflow). A task's own are small, and do not.
    overflow: Option<Rc<RefCell<Arena>>>,
    /// The last value that was read from there.
    decoded: RefCell<Option<V>>,
    codec: Codec,
    key: Vec<u8>,
    value: Vec<u8>,
    keys: PhantomData<K>,
}

impl<K: Data, V: Data> Table<K, V> {
    pub(crate) fn new() -> Self {
        Self::of(Rc::new(RefCell::new(Slots::new(Codec::default()))), None)
    }

    fn of(slots: Rc<RefCell<Slots<V>>>, overflow: Option<Rc<RefCell<Arena>>>) -> Self {
        let codec = RefCell::borrow(&slots).codec.clone();
        Self {
            slots,
            overflow,
            decoded: RefCell::new(None),
            codec,
            key: Vec::new(),
            value: Vec::new(),
            keys: PhantomData,
        }
    }

    /// Gives a new table an overflow.
    pub(crate) fn overflow_to(&mut self, arena: Rc<RefCell<Arena>>) -> Evictor {
        self.overflow = Some(arena.clone());
        evictor(self.slots.clone(), arena)
    }

    /// Lets a task take over without reading most of a large table first. Its
    /// [`Process::prefetch`](crate::Process::prefetch) must then announce the keys that it will use.
    pub fn on_demand(self) -> Self {
        self.overflow.iter().for_each(|arena| arena.borrow_mut().is_on_demand = true);
        self
    }

    /// Announces that the key is about to be used. Call it only from
    /// [`Process::prefetch`](crate::Process::prefetch).
    pub fn prefetch<Q>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
        Q: Serialize + ?Sized,
    {
        self.is_ready_for(key);
    }

    pub(crate) fn store(&self) -> SharedStore {
        self.slots.clone()
    }

    pub(crate) fn codec(&self) -> Codec {
        self.codec.clone()
    }

    /// Another handle on the same entries.
    pub(super) fn share(&self) -> Self {
        Self::of(self.slots.clone(), self.overflow.clone())
    }

    pub(crate) fn view(&self) -> View {
        let table = self.share();
        Box::new(move |viewer| table.for_each(|key, value| viewer.show(&key, None, value)))
    }

    /// How many changes a replay has passed over, for want of their entries.
    pub(crate) fn ignored(&self) -> u64 {
        RefCell::borrow(&self.slots).ignored
    }

    /// The overflow's value for the key that was looked for last.
    #[inline]
    fn read_overflow(&self) -> Option<V> {
        let mut arena = self.overflow.as_ref()?.borrow_mut();
        if arena.is_empty() {
            return None;
        }
        arena.get(&self.key).map(|entry| self.codec.recall(entry.form, entry.value))
    }

    /// Takes that value out of the overflow.
    #[inline]
    fn take_overflow(&self) -> Option<V> {
        let value = self.read_overflow()?;
        self.overflow.as_ref()?.borrow_mut().write(Entry::removal(&self.key));
        Some(value)
    }

    /// The key's slot. If it was in the overflow, it is moved to one.
    fn find(&mut self, key: &(impl Serialize + ?Sized)) -> Option<u32> {
        self.find_decoded(key).or_else(|| {
            let value = self.take_overflow()?;
            Some(self.slots.borrow_mut().insert(&self.key, value))
        })
    }

    #[inline]
    fn encode_key(&mut self, key: &(impl Serialize + ?Sized)) {
        self.key.clear();
        put(&mut self.key, key);
    }

    fn find_decoded(&mut self, key: &(impl Serialize + ?Sized)) -> Option<u32> {
        self.encode_key(key);
        RefCell::borrow(&self.slots).find(&self.key)
    }

    /// The key's value.
    pub fn get<Q>(&mut self, key: &Q) -> Option<impl Deref<Target = V> + use<'_, Q, K, V>>
    where
        K: Borrow<Q>,
        Q: Serialize + ?Sized,
    {
        if let Some(slot) = self.find_decoded(key) {
            return Some(Ref::map(RefCell::borrow(&self.slots), |slots| slots.value(slot)));
        }
        *self.decoded.get_mut() = Some(self.read_overflow()?);
        Ref::filter_map(RefCell::borrow(&self.decoded), Option::as_ref).ok()
    }

    /// The key's value, to be changed.
    pub fn get_mut<Q>(&mut self, key: &Q) -> Option<impl DerefMut<Target = V> + use<'_, Q, K, V>>
    where
        K: Borrow<Q>,
        Q: Serialize + ?Sized,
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
        K: Borrow<Q>,
        Q: Serialize + ?Sized,
    {
        match self.find_decoded(key) {
            Some(slot) => Some(self.slots.borrow_mut().remove(slot)),
            None => self.take_overflow(),
        }
    }

    /// Adds a key that is known to be absent, which spares looking for it in the overflow.
    pub(super) fn insert_absent(&mut self, key: &K, value: V) {
        self.encode_key(key);
        assert_readable(key, &self.key);
        self.slots.borrow_mut().insert(&self.key, value);
    }

    /// Shows `keep` the value of `from`, which must exist. Removes it, or else keeps it: under `to`, if
    /// there is such a key, which must not be a decoded one. Says whether it was kept.
    ///
    /// A value in the overflow stays there, so this takes no memory however often it is done. Such a
    /// value is also left under `from`, for the caller to overwrite or remove.
    pub(super) fn shift_if(
        &mut self,
        from: &K,
        to: Option<&K>,
        keep: impl FnOnce(&mut V) -> bool,
    ) -> bool {
        if let Some(slot) = self.find_decoded(from) {
            let is_kept = keep(self.slots.borrow_mut().value_mut(slot));
            if !is_kept || to.is_some() {
                let value = self.slots.borrow_mut().remove(slot);
                if let (true, Some(to)) = (is_kept, to) {
                    self.insert(to, value);
                }
            }
            return is_kept;
        }
        let mut value = self.read_overflow().expect("the key exists");
        let is_kept = keep(&mut value);
        if let (true, Some(to)) = (is_kept, to) {
            self.encode_key(to);
        }
        let mut arena = self.overflow.as_ref().expect("it was read from there").borrow_mut();
        if !is_kept {
            arena.write(Entry::removal(&self.key));
            return false;
        }
        self.value.clear();
        self.codec.put(&mut self.value, &value);
        let (key, form, value) = (&self.key[..], self.codec.form(), &self.value[..]);
        if arena.get(key).is_none_or(|old| (old.form, old.value) != (form, value)) {
            arena.write(Entry { key, form, value, expiry: Time::MAX });
        }
        true
    }

    /// Announces the key, and says whether it can be used without a fetch. Even a decoded key may need
    /// its block, if it is removed and then looked for.
    pub(super) fn is_ready_for(&mut self, key: &(impl Serialize + ?Sized)) -> bool {
        self.encode_key(key);
        self.overflow.as_ref().is_none_or(|arena| arena.borrow_mut().prefetch(&self.key))
    }

    /// Whether none of its entries is only in the log.
    #[inline]
    pub(super) fn is_all_here(&self) -> bool {
        self.overflow.as_ref().is_none_or(|arena| RefCell::borrow(arena).is_all_here())
    }

    /// Visits every entry, in no particular order.
    pub fn for_each(&self, mut visit: impl FnMut(K, &V)) {
        let slots = RefCell::borrow(&self.slots);
        slots.occupied().for_each(|slot| visit(recall(slots.key(slot)), slots.value(slot)));
        if let Some(arena) = &self.overflow {
            arena.borrow_mut().for_each(|Entry { key, form, value, .. }| {
                visit(recall(key), &self.codec.recall(form, value));
            });
        }
    }
}
