//! A map for very many entries that are written once or twice and then expire. How it is kept and
//! logged is in [`Arena`].

use std::cell::RefCell;
use std::marker::PhantomData;
use std::rc::Rc;

use super::View;
use super::arena::{Arena, Entry};
use crate::encoding::{put, recall};
use crate::read_back::assert_readable;
use crate::{Data, Lookup, Time};

/// A map whose entries each last until the watermark is above their expiry. Made by
/// [`State::expiring`](crate::State::expiring).
///
/// It takes about eight bytes of memory for each entry. The encoded entries themselves go to a local
/// cache when the worker's memory is short. Values are decoded on every read, so keep them small. For
/// ids, see [`Packed`](crate::Packed).
pub struct Expiring<K, V> {
    arena: Rc<RefCell<Arena>>,
    key: Vec<u8>,
    value: Vec<u8>,
    reads_back: bool,
    entries: PhantomData<(K, V)>,
}

impl<K: Data, V: Data> Expiring<K, V> {
    pub(crate) fn new(arena: Rc<RefCell<Arena>>) -> Self {
        Self { arena, key: Vec::new(), value: Vec::new(), reads_back: true, entries: PhantomData }
    }

    /// Has only debug builds read each entry back as it is inserted. This is for a map that takes most
    /// of a job's time, and you vouch that every key and value of its types survives being stored.
    pub fn without_read_back(self) -> Self {
        Self { reads_back: cfg!(debug_assertions), ..self }
    }

    /// Lets a task take over without reading this map's entries first. Its
    /// [`Process::prefetch`](crate::Process::prefetch) must then announce the keys that it will use.
    pub fn on_demand(self) -> Self {
        self.arena.borrow_mut().is_on_demand = true;
        self
    }

    pub(crate) fn view(arena: Rc<RefCell<Arena>>) -> View {
        Box::new(move |viewer| {
            arena.borrow_mut().for_each(|Entry { key, value, expiry }| {
                viewer.show(&recall::<K>(key), Some(expiry), &recall::<V>(value));
            });
        })
    }

    fn encode_key(&mut self, key: &(impl Lookup<K> + ?Sized)) {
        self.key.clear();
        put(&mut self.key, &key.as_stored());
    }

    /// Announces that the key is about to be read, set or removed. Call it only from
    /// [`Process::prefetch`](crate::Process::prefetch).
    pub fn prefetch<Q>(&mut self, key: &Q)
    where
        Q: Lookup<K> + ?Sized,
    {
        self.encode_key(key);
        self.arena.borrow_mut().prefetch(&self.key);
    }

    /// The key's value and expiry, unless it has expired.
    pub fn get<Q>(&mut self, key: &Q) -> Option<(V, Time)>
    where
        Q: Lookup<K> + ?Sized,
    {
        self.encode_key(key);
        self.arena.borrow_mut().get(&self.key).map(|entry| (recall(entry.value), entry.expiry))
    }

    /// Sets the key's value, until the watermark is above `expiry`.
    pub fn insert(&mut self, key: &K, value: &V, expiry: Time) {
        self.encode_key(key);
        self.value.clear();
        put(&mut self.value, value);
        if self.reads_back {
            assert_readable(key, &self.key);
            assert_readable(value, &self.value);
        }
        self.arena.borrow_mut().write(Entry { key: &self.key, value: &self.value, expiry });
    }

    /// Removes the key before its time.
    pub fn remove(&mut self, key: &K) {
        self.encode_key(key);
        self.arena.borrow_mut().write(Entry { key: &self.key, value: &[], expiry: Time::MIN });
    }
}
