//! A map whose values are changed in place.
//!
//! Each entry lives in a numbered slot. A key is logged when it takes its slot, and later changes
//! name only the slot, so counting an event costs the changelog a few bytes. A replay ignores
//! changes to slots that it does not know: their entries are logged whole further on.
//!
//! ```text
//! delta = (step * 4 + CHANGE, value | step * 4 + WHOLE, key, value | step * 4 + REMOVE)*
//! ```
//!
//! Slots are in order, and each is given as the step from the one before, which is often one byte.

use std::borrow::Borrow;
use std::cell::{Ref, RefCell, RefMut};
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use serde::Serialize;
use smallvec::SmallVec;

use super::index::{Index, hash};
use super::{SharedStore, Store, View};
use crate::Data;
use crate::encoding::{Misfit, put, put_bytes, recall, take};

const CHANGE: u64 = 0;
const WHOLE: u64 = 1;
const REMOVE: u64 = 2;
const PAGE_SLOTS: usize = 1024;
/// The place of an entry that is to be logged whole in the next delta.
const UNLOGGED: u64 = u64::MAX;
/// A value this many times longer than its key is always logged whole, which saves renewing it.
const WHOLE_RATIO: usize = 8;

/// A map that is saved with each of its task's commits. Made by [`State::table`](crate::State::table).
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
            let slot = found.unwrap_or_else(|| slots.insert(&self.key, V::default()));
            slots.value_mut(slot)
        })
    }

    /// Sets the key's value.
    pub fn insert(&mut self, key: &K, value: V) {
        match self.find(key) {
            Some(slot) => *self.slots.borrow_mut().value_mut(slot) = value,
            None => drop(self.slots.borrow_mut().insert(&self.key, value)),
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

struct Slot<V> {
    key: SmallVec<[u8; 24]>,
    value: Option<V>,
    /// Where the entry was last logged whole.
    place: u64,
    /// Its length as last logged, key included.
    bytes: u32,
    /// Whether the slot is in [`Slots::dirty`].
    dirty: bool,
}

/// The entries of a [`Table`], under their encoded keys.
pub(super) struct Slots<V> {
    /// In pages, so that growing never moves more than one of them.
    pages: Vec<Vec<Slot<V>>>,
    index: Index,
    free: Vec<u32>,
    dirty: Vec<u32>,
    /// Each time that a slot was logged whole, oldest first. Outdated items are skipped.
    ages: VecDeque<(u64, u32)>,
    pending_bytes: usize,
    live_bytes: u64,
    ignored: u64,
}

fn slot_in<V>(pages: &[Vec<Slot<V>>], slot: u32) -> &Slot<V> {
    &pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
}

impl<V> Slots<V> {
    pub fn new() -> Self {
        Self {
            pages: Vec::new(),
            index: Index::default(),
            free: Vec::new(),
            dirty: Vec::new(),
            ages: VecDeque::new(),
            pending_bytes: 0,
            live_bytes: 0,
            ignored: 0,
        }
    }

    fn slot(&self, slot: u32) -> &Slot<V> {
        slot_in(&self.pages, slot)
    }

    fn slot_mut(&mut self, slot: u32) -> &mut Slot<V> {
        &mut self.pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
    }

    fn end(&self) -> u32 {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE_SLOTS + last.len()) as u32
    }

    fn grow(&mut self) -> u32 {
        let slot =
            Slot { key: SmallVec::new(), value: None, place: UNLOGGED, bytes: 0, dirty: false };
        match self.pages.last_mut() {
            Some(page) if page.len() < PAGE_SLOTS => page.push(slot),
            _ => self.pages.push(vec![slot]),
        }
        self.end() - 1
    }

    pub fn occupied(&self) -> impl Iterator<Item = u32> {
        (0..self.end()).filter(|&slot| self.slot(slot).value.is_some())
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<u32> {
        self.index.find(hash(key), |slot| self.key(slot) == key)
    }

    pub fn key(&self, slot: u32) -> &[u8] {
        &self.slot(slot).key
    }

    pub fn value(&self, slot: u32) -> &V {
        self.slot(slot).value.as_ref().expect("the slot is occupied")
    }

    pub fn value_mut(&mut self, slot: u32) -> &mut V {
        self.touch(slot);
        self.slot_mut(slot).value.as_mut().expect("the slot is occupied")
    }

    /// Adds a key that is not there, and gives its slot.
    pub fn insert(&mut self, key: &[u8], value: V) -> u32 {
        let slot = self.free.pop().unwrap_or_else(|| self.grow());
        self.occupy(slot, key, value);
        self.pending_bytes += key.len() + size_of::<V>();
        self.touch(slot);
        slot
    }

    pub fn remove(&mut self, slot: u32) -> V {
        let value = self.vacate(slot).expect("the slot is occupied");
        self.touch(slot);
        self.free.push(slot);
        value
    }

    fn touch(&mut self, slot: u32) {
        if !std::mem::replace(&mut self.slot_mut(slot).dirty, true) {
            self.dirty.push(slot);
            self.pending_bytes += self.slot(slot).bytes as usize + 2;
        }
    }

    fn occupy(&mut self, slot: u32, key: &[u8], value: V) {
        let it = self.slot_mut(slot);
        (it.key, it.value) = (SmallVec::from_slice(key), Some(value));
        self.index.insert(hash(key), slot, |other| hash(&slot_in(&self.pages, other).key));
    }

    fn vacate(&mut self, slot: u32) -> Option<V> {
        let it = self.slot_mut(slot);
        let value = it.value.take()?;
        let (key, bytes) = (std::mem::take(&mut it.key), std::mem::take(&mut it.bytes));
        it.place = UNLOGGED;
        self.live_bytes -= u64::from(bytes);
        self.index.remove(hash(&key), slot);
        Some(value)
    }

    /// Notes the length of the slot's value in the changelog, and where, if it went there whole.
    fn logged(&mut self, slot: u32, value_bytes: usize, whole_at: Option<u64>) {
        let it = self.slot_mut(slot);
        let bytes = (it.key.len() + value_bytes + 4) as u32;
        let before = std::mem::replace(&mut it.bytes, bytes);
        if let Some(place) = whole_at {
            it.place = place;
            self.ages.push_back((place, slot));
        }
        self.live_bytes = self.live_bytes + u64::from(bytes) - u64::from(before);
    }
}

impl<V: Data> Store for Slots<V> {
    fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        let (mut dirty, mut previous) = (std::mem::take(&mut self.dirty), 0);
        dirty.sort_unstable();
        for slot in dirty.drain(..) {
            let step = slot - std::mem::replace(&mut previous, slot);
            let (it, head) = (self.slot_mut(slot), u64::from(step) << 2);
            it.dirty = false;
            let Some(value) = &it.value else {
                put(out, &(head | REMOVE));
                continue;
            };
            let whole = it.place == UNLOGGED || it.bytes as usize > WHOLE_RATIO * it.key.len();
            put(out, &(head | if whole { WHOLE } else { CHANGE }));
            if whole {
                put_bytes(out, &it.key);
            }
            let start = out.len();
            put(out, value);
            self.logged(slot, out.len() - start, whole.then_some(place));
        }
        (self.dirty, self.pending_bytes) = (dirty, 0);
    }

    fn apply(&mut self, place: u64, mut delta: &[u8]) -> Result<(), Misfit> {
        let mut slot = 0;
        while !delta.is_empty() {
            let head: u64 = take(&mut delta)?;
            slot = u32::try_from(u64::from(slot) + (head >> 2)).map_err(|_| Misfit)?;
            while self.end() <= slot {
                self.grow();
            }
            let key: Option<&[u8]> = match head & 3 {
                CHANGE => None,
                WHOLE => Some(take(&mut delta)?),
                _ => {
                    self.vacate(slot);
                    continue;
                }
            };
            let before = delta.len();
            let value = take(&mut delta)?;
            let known = self.slot(slot).value.is_some();
            match key {
                Some(key) if !known || self.key(slot) != key => {
                    self.vacate(slot);
                    self.occupy(slot, key, value);
                }
                _ if known => self.slot_mut(slot).value = Some(value),
                _ => {
                    self.ignored += 1;
                    continue;
                }
            }
            self.logged(slot, before - delta.len(), key.map(|_| place));
        }
        self.oldest();
        Ok(())
    }

    fn resume(&mut self) {
        self.free = (0..self.end()).rev().filter(|&slot| self.slot(slot).value.is_none()).collect();
    }

    fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    fn oldest(&mut self) -> Option<u64> {
        loop {
            let &(place, slot) = self.ages.front()?;
            if self.slot(slot).place == place {
                return Some(place);
            }
            self.ages.pop_front();
        }
    }

    fn renew_oldest(&mut self) -> usize {
        let Some((_, slot)) = self.oldest().and_then(|_| self.ages.pop_front()) else { return 0 };
        self.slot_mut(slot).place = UNLOGGED;
        self.touch(slot);
        self.slot(slot).bytes as usize
    }

    fn patience(&self) -> u64 {
        2
    }
}
