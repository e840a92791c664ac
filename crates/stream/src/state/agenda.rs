//! Entries that fall due in event time: timers, and windows that are still open.
//!
//! Those that are needed soonest are kept decoded. Beyond a few megabytes the latest move to an
//! [`Arena`], which stays within the worker's budget and is fetched on demand. They come back a block at a
//! time as they fall due.
//!
//! Changing an entry never looks in the arena, so no event waits for a fetch or reads the cache. It starts
//! from the default again, and the two values are merged when they meet.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::collections::btree_map::OccupiedEntry;
use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::rc::Rc;

use super::arena::{Arena, Entry};
use super::index::hash;
use super::key_batch::{EncodedKey, KeyBatch};
use super::slots::Slots;
use super::{SharedStore, Store, View};
use crate::encoding::{Misfit, put, recall, take};
use crate::read_back::assert_readable;
use crate::schema::Codec;
use crate::{Data, Time};

/// The fuel that taking one block out of the overflow takes.
const BLOCK_FUEL: usize = 64;
/// When one entry has to wait for a fetch, what this many of the next need is fetched with it.
const READ_AHEAD_ENTRIES: usize = 32;

/// Adds a later value of an entry to an earlier one.
pub(crate) type Merge<V> = Rc<dyn Fn(&mut V, &V)>;

/// It cannot be told yet what is due, because the turn is over or something is being fetched.
pub(crate) struct NotYet;

/// A value for each pair of a due time and a key, taken out in order of time.
pub(crate) struct Agenda<K, V> {
    slots: Slots<V>,
    /// Every occupied slot. Not logged: it is rebuilt from the keys.
    due: BTreeMap<Time, VecDeque<u32>>,
    len: usize,
    overflow: Rc<RefCell<Arena>>,
    merge: Merge<V>,
    key: Vec<u8>,
    value: Vec<u8>,
    keys: PhantomData<K>,
}

impl<K: Data, V: Data + Default> Agenda<K, V> {
    pub fn new(merge: Merge<V>) -> Self {
        Self {
            slots: Slots::new(Codec::default()),
            due: BTreeMap::new(),
            len: 0,
            overflow: Rc::new(RefCell::new(Arena::ordered())),
            merge,
            key: Vec::new(),
            value: Vec::new(),
            keys: PhantomData,
        }
    }

    pub fn overflow(&self) -> SharedStore {
        self.overflow.clone()
    }

    pub fn view(agenda: Rc<RefCell<Self>>) -> View {
        Box::new(move |viewer| {
            let Self { slots, overflow, merge, .. } = &*RefCell::borrow(&agenda);
            let mut overflow = overflow.borrow_mut();
            let mut show = |key: &[u8], value: &V| {
                let (due, key): (Time, K) = recall(key);
                viewer.show(&key, Some(due), value);
            };
            for slot in slots.occupied().filter(|&slot| overflow.get(slots.key(slot)).is_none()) {
                show(slots.key(slot), slots.value(slot));
            }
            overflow.for_each(|entry| {
                let mut value = slots.codec.recall(entry.form, entry.value);
                slots.find(entry.key).inspect(|&later| merge(&mut value, slots.value(later)));
                show(entry.key, &value);
            });
        })
    }

    pub fn codec(&self) -> Codec {
        self.slots.codec.clone()
    }

    /// About how many entries it has.
    pub fn len(&self) -> usize {
        self.len + RefCell::borrow(&self.overflow).key_count()
    }

    /// The entry's value, or what is to be merged into that.
    #[inline]
    pub fn entry(&mut self, due: Time, key: &K) -> &mut V {
        let mut bytes = std::mem::take(&mut self.key);
        bytes.clear();
        put(&mut bytes, &(due, key));
        let slot = self.slot_for(EncodedKey { due, hash: hash(&bytes), bytes: &bytes }, || key);
        self.key = bytes;
        self.slots.value_mut(slot)
    }

    /// Brings the entries of these keys into the processor's cache.
    pub fn prefetch(&self, keys: &mut KeyBatch) {
        self.slots.prefetch(keys.hash_all());
    }

    /// As [`Agenda::entry`]. The key itself is needed only if it is new.
    #[inline]
    pub fn encoded_entry(&mut self, encoded: EncodedKey<'_>, key: impl FnOnce() -> K) -> &mut V {
        let slot = self.slot_for(encoded, key);
        self.slots.value_mut(slot)
    }

    #[inline]
    fn slot_for<Q: Borrow<K>>(&mut self, encoded: EncodedKey<'_>, key: impl FnOnce() -> Q) -> u32 {
        let EncodedKey { due, hash, bytes } = encoded;
        self.slots.find_hashed(hash, bytes).unwrap_or_else(|| {
            let mut key_bytes = bytes;
            take::<Time>(&mut key_bytes).expect("a key starts with its due time");
            assert_readable::<K>(key().borrow(), key_bytes);
            let slot = self.slots.insert(bytes, V::default());
            self.due.entry(due).or_default().push_back(slot);
            self.len += 1;
            slot
        })
    }

    /// The earliest due time that `watermark` has reached. `spend` is asked for the fuel that it takes to
    /// find out.
    #[inline]
    pub fn due_by(
        &mut self,
        watermark: Time,
        spend: impl FnMut(usize) -> bool,
    ) -> Result<Option<Time>, NotYet> {
        if !RefCell::borrow(&self.overflow).is_empty() {
            self.consult_overflow(watermark, spend)?;
        }
        Ok(self.due.keys().next().copied().filter(|&due| due <= watermark))
    }

    /// Sees to it that the first entry that is due is decoded, and that the rest of its value is at hand.
    fn consult_overflow(
        &mut self,
        watermark: Time,
        mut spend: impl FnMut(usize) -> bool,
    ) -> Result<(), NotYet> {
        let Self { slots, due, len, overflow, merge, .. } = self;
        let mut overflow = overflow.borrow_mut();
        while let Some((earliest, _)) = overflow.earliest_block()
            && earliest <= watermark
            && due.keys().next().is_none_or(|&first| earliest < first)
        {
            let restore = |entry: Entry<'_>| {
                let mut value = slots.codec.recall(entry.form, entry.value);
                if let Some(later) = slots.find(entry.key) {
                    merge(&mut value, slots.value(later));
                    *slots.value_mut(later) = value;
                } else {
                    let slot = slots.insert(entry.key, value);
                    due.entry(recall(entry.key)).or_default().push_back(slot);
                    *len += 1;
                }
            };
            if !(spend(BLOCK_FUEL) && overflow.take_earliest_block(watermark, restore)) {
                return Err(NotYet);
            }
        }
        let next = due.range(..=watermark).flat_map(|(_, slots)| slots);
        is_first_ready(&mut overflow, next.map(|&slot| slots.key(slot))).then_some(()).ok_or(NotYet)
    }

    /// The keys and times of the first few entries that are decoded and due, in order.
    pub fn upcoming(&self, watermark: Time) -> impl Iterator<Item = (Time, K)> {
        let slots = self.due.range(..=watermark).flat_map(|(_, slots)| slots);
        slots.take(READ_AHEAD_ENTRIES).map(|&slot| recall(self.slots.key(slot)))
    }

    /// Takes out the entry that [`Agenda::due_by`] has just found.
    pub fn pop(&mut self) -> (K, V) {
        let first = self.due.first_entry().expect("an entry is due");
        let slot = take_front(first);
        let (_, key): (Time, K) = recall(self.slots.key(slot));
        let earlier = self.merged_with_overflow(slot);
        if earlier.is_some() {
            self.overflow.borrow_mut().write(Entry::removal(self.slots.key(slot)));
        }
        self.len -= 1;
        let later = self.slots.remove(slot);
        (key, earlier.unwrap_or(later))
    }

    /// The whole value of the slot's entry, if the overflow has a part of it.
    fn merged_with_overflow(&self, slot: u32) -> Option<V> {
        let mut overflow = Some(self.overflow.borrow_mut()).filter(|it| !it.is_empty())?;
        let entry = overflow.get(self.slots.key(slot))?;
        let mut value = self.slots.codec.recall(entry.form, entry.value);
        (self.merge)(&mut value, self.slots.value(slot));
        Some(value)
    }

    /// Moves one of the latest entries to the overflow, if too many are decoded and it is not due. Says
    /// whether it did.
    #[inline]
    pub fn evict(&mut self, watermark: Time) -> bool {
        self.slots.live_bytes() > RefCell::borrow(&self.overflow).decoded_bytes()
            && self.evict_latest(watermark)
    }

    fn evict_latest(&mut self, watermark: Time) -> bool {
        let Some(last) = self.due.last_entry().filter(|last| *last.key() > watermark) else {
            return false;
        };
        let keys = last.get().iter().map(|&slot| self.slots.key(slot));
        if !is_first_ready(&mut self.overflow.borrow_mut(), keys) {
            return false;
        }
        // It is above the watermark, so it is not the time that marks a removal.
        let (expiry, slot) = (*last.key(), take_front(last));
        let merged = self.merged_with_overflow(slot);
        self.value.clear();
        self.slots.codec.put(&mut self.value, merged.as_ref().unwrap_or(self.slots.value(slot)));
        let (key, form) = (self.slots.key(slot), self.slots.codec.form());
        self.overflow.borrow_mut().write(Entry { key, form, value: &self.value, expiry });
        self.slots.remove(slot);
        self.len -= 1;
        true
    }
}

fn take_front(mut slots: OccupiedEntry<'_, Time, VecDeque<u32>>) -> u32 {
    let slot = slots.get_mut().pop_front().expect("no time is kept without entries");
    if slots.get().is_empty() {
        slots.remove();
    }
    slot
}

/// Whether the first key, if any, can be used at once. If not, the next few are asked for too.
fn is_first_ready<'a>(overflow: &mut Arena, mut keys: impl Iterator<Item = &'a [u8]>) -> bool {
    let is_ready = keys.next().is_none_or(|key| overflow.is_ready_for(key));
    if !is_ready {
        keys.take(READ_AHEAD_ENTRIES).for_each(|key| _ = overflow.is_ready_for(key));
    }
    is_ready
}

impl<K, V: Data> Store for Agenda<K, V> {
    fn pending_bytes(&self) -> usize {
        self.slots.pending_bytes()
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        self.slots.write_delta(place, out);
    }

    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), Misfit> {
        self.slots.apply(place, delta)
    }

    fn resume(&mut self) {
        self.slots.resume();
        for slot in self.slots.occupied() {
            self.due.entry(recall(self.slots.key(slot))).or_default().push_back(slot);
            self.len += 1;
        }
    }

    fn live_bytes(&self) -> u64 {
        self.slots.live_bytes()
    }

    fn memory_bytes(&self) -> usize {
        self.slots.memory_bytes() + 8 * self.len + 96 * self.due.len()
    }

    fn oldest(&mut self) -> Option<u64> {
        self.slots.oldest()
    }

    fn renew_oldest(&mut self) -> usize {
        self.slots.renew_oldest()
    }

    fn patience(&self) -> u64 {
        self.slots.patience()
    }
}
