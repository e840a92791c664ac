//! A map whose values are changed in place. How it is kept and logged is in [`Slots`].

use std::borrow::Borrow;
use std::cell::{Ref, RefCell, RefMut};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use serde::Serialize;

use super::slots::Slots;
use super::{SharedStore, View};
use crate::Data;
use crate::encoding::{put, recall};
use crate::read_back::assert_readable;

/// A map that is saved with each of its task's commits. Made by
/// [`State::table`](crate::State::table).
pub struct Table<K, V> {
    slots: Rc<RefCell<Slots<V>>>,
    key: Vec<u8>,
    keys: PhantomData<K>,
}

impl<K: Data, V: Data> Table<K, V> {
    pub(crate) fn new() -> Self {
        Self { slots: Rc::new(RefCell::new(Slots::new())), key: Vec::new(), keys: PhantomData }
    }

    pub(crate) fn store(&self) -> SharedStore {
        self.slots.clone()
    }

    /// Another handle on the same entries.
    pub(super) fn share(&self) -> Self {
        Self { slots: self.slots.clone(), key: Vec::new(), keys: PhantomData }
    }

    pub(crate) fn view(&self) -> View {
        let table = self.share();
        Box::new(move |viewer| table.for_each(|key, value| viewer.show(&key, None, value)))
    }

    /// How many changes a replay has passed over, for want of their entries.
    pub(crate) fn ignored(&self) -> u64 {
        RefCell::borrow(&self.slots).ignored
    }

    fn find(&mut self, key: &(impl Serialize + ?Sized)) -> Option<u32> {
        self.key.clear();
        put(&mut self.key, key);
        RefCell::borrow(&self.slots).find(&self.key)
    }

    /// The key's value.
    pub fn get<Q>(&mut self, key: &Q) -> Option<impl Deref<Target = V> + use<'_, Q, K, V>>
    where
        K: Borrow<Q>,
        Q: Serialize + ?Sized,
    {
        let slot = self.find(key)?;
        Some(Ref::map(RefCell::borrow(&self.slots), |slots| slots.value(slot)))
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
        let slot = self.find(key)?;
        Some(self.slots.borrow_mut().remove(slot))
    }

    /// Visits every entry, in no particular order.
    pub fn for_each(&self, mut visit: impl FnMut(K, &V)) {
        let slots = RefCell::borrow(&self.slots);
        slots.occupied().for_each(|slot| visit(recall(slots.key(slot)), slots.value(slot)));
    }
}
