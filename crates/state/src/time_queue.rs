//! Entries that fall due in event time: timers, and windows that are still open.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::rc::Rc;

use super::index::hash;
use super::key_batch::{EncodedKey, KeyBatch};
use super::slots::Slots;
use super::{Store, View};
use crate::encoding::{Data, DecodeError, Time, put, recall, take};
use crate::round_trip::assert_readable;
use crate::schema::codec::Codec;

/// A value for each pair of a due time and a key, taken out in order of time and then of
/// the encoded key. The order in which they came depends on timing, and a takeover loses it.
pub struct TimeQueue<K, V> {
    slots: Slots<V>,
    /// Every occupied slot. Not logged: it is rebuilt from the keys.
    due: BTreeMap<Time, VecDeque<u32>>,
    /// The due time whose slots are in the order of their keys, but for any that came after the first left.
    sorted: Option<Time>,
    len: usize,
    key: Vec<u8>,
    keys: PhantomData<K>,
}

impl<K: Data, V: Data + Default> TimeQueue<K, V> {
    pub fn new() -> Self {
        Self {
            slots: Slots::new(),
            due: BTreeMap::new(),
            sorted: None,
            len: 0,
            key: Vec::new(),
            keys: PhantomData,
        }
    }

    pub fn view(agenda: Rc<RefCell<Self>>) -> View {
        Box::new(move |viewer| {
            let slots = &RefCell::borrow(&agenda).slots;
            for slot in slots.occupied() {
                let (due, key): (Time, K) = recall(slots.key(slot));
                viewer.show(&key, Some(due), slots.value(slot));
            }
        })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn entry(&mut self, due: Time, key: &K) -> &mut V {
        let mut bytes = std::mem::take(&mut self.key);
        bytes.clear();
        put(&mut bytes, &(due, key));
        let slot = self.slot_for(EncodedKey { due, hash: hash(&bytes), bytes: &bytes }, || key);
        self.key = bytes;
        self.slots.value_mut(slot)
    }

    pub fn contains(&mut self, due: Time, key: &K) -> bool {
        self.key.clear();
        put(&mut self.key, &(due, key));
        self.slots.find_hashed(hash(&self.key), &self.key).is_some()
    }

    /// Brings the entries of these keys into the cache.
    pub fn prefetch(&self, keys: &mut KeyBatch) {
        self.slots.prefetch(keys.hash_all());
    }

    /// As [`TimeQueue::entry`]. The key itself is needed only if it is new.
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

    /// The earliest due time that `watermark` has reached.
    pub fn due_by(&self, watermark: Time) -> Option<Time> {
        self.due.keys().next().copied().filter(|&due| due <= watermark)
    }

    /// Whether `watermark` reaches more than `most` entries.
    pub fn has_more_due_than(&self, most: usize, watermark: Time) -> bool {
        let mut count = 0;
        self.due.range(..=watermark).any(|(_, slots)| {
            count += slots.len();
            count > most
        })
    }

    /// Whether `watermark` has passed its entries by more than `most_ms`, summed over all of them.
    pub fn is_further_behind_than(&self, most_ms: Time, watermark: Time) -> bool {
        let mut sum_ms: Time = 0;
        self.due.range(..watermark).any(|(&due, slots)| {
            let behind_ms = watermark.saturating_sub(due).saturating_mul(slots.len() as Time);
            sum_ms = sum_ms.saturating_add(behind_ms);
            sum_ms > most_ms
        })
    }

    /// Takes out the entry that is due first. There must be one.
    pub fn pop(&mut self) -> (K, V) {
        let mut first = self.due.first_entry().expect("an entry is due");
        if self.sorted.replace(*first.key()) != self.sorted {
            first.get_mut().make_contiguous().sort_unstable_by_key(|&slot| self.slots.key(slot));
        }
        let slot = first.get_mut().pop_front().expect("no time is kept without entries");
        if first.get().is_empty() {
            first.remove();
            self.sorted = None;
        }
        self.len -= 1;
        let (_, key): (Time, K) = recall(self.slots.key(slot));
        (key, self.slots.remove(slot))
    }
}

impl<K, V: Data> Store for TimeQueue<K, V> {
    fn pending_bytes(&self) -> usize {
        self.slots.pending_bytes()
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        self.slots.write_delta(place, out);
    }

    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), DecodeError> {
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

    fn codec(&self) -> Option<&Codec> {
        self.slots.codec()
    }

    fn patience(&self) -> u64 {
        self.slots.patience()
    }
}
