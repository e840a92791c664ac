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
use crate::changed::ChangeFlag;
use crate::encoding::{Data, DecodeError, Time, put, recall};
use crate::round_trip::assert_readable;
use crate::schema::codec::Codec;
use crate::store_copy::CopySource;

/// How many entries ahead of the one that is taken out the cache is filled.
const LOOKAHEAD: usize = 2;
/// So many entries are sorted in place.
const FEW_SLOTS: usize = 3;

/// So many keys are [added later](TimeQueue::add_later) together.
const PENDING_KEYS: usize = 16;

/// A value for each pair of a due time and a key, taken out in order of time and then of
/// the encoded key. The order in which they came depends on timing, and a takeover loses it.
pub struct TimeQueue<K, V> {
    slots: Slots<V>,
    /// Every occupied slot. Not logged: it is rebuilt from the keys.
    due: BTreeMap<Time, VecDeque<u32>>,
    /// The due time whose slots are in the order of their keys. Only [timers](TimeQueue::add_later) that come after
    /// the first has left are put in that order too.
    sorted: Option<Time>,
    /// The first key of `due`, or the least time in `pending`.
    first_due: Option<Time>,
    /// The keys that are yet to be added, and the least of their times.
    pending: (KeyBatch, Option<Time>),
    len: usize,
    key: Vec<u8>,
    keys: PhantomData<K>,
}

impl<K: Data, V: Data + Default> Default for TimeQueue<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: Data, V: Data + Default> TimeQueue<K, V> {
    /// An empty queue.
    pub fn new() -> Self {
        Self {
            slots: Slots::new(),
            due: BTreeMap::new(),
            sorted: None,
            first_due: None,
            pending: Default::default(),
            len: 0,
            key: Vec::new(),
            keys: PhantomData,
        }
    }

    /// What shows its entries to an inspection.
    pub fn view(agenda: Rc<RefCell<Self>>) -> View {
        Box::new(move |viewer| {
            agenda.borrow_mut().add_pending();
            let slots = &RefCell::borrow(&agenda).slots;
            for slot in slots.occupied() {
                let (due, key): (Time, K) = recall(slots.key(slot));
                viewer.show(&key, Some(due), slots.value(slot));
            }
        })
    }

    /// How many entries it has. Each key that is yet to be added counts as one.
    pub fn len(&self) -> usize {
        self.len + self.pending.0.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The value for this due time and key, to be changed. It starts as the default.
    #[inline]
    pub fn entry(&mut self, due: Time, key: &K) -> &mut V {
        let mut bytes = std::mem::take(&mut self.key);
        bytes.clear();
        put(&mut bytes, &(due, key));
        let slot = self
            .slot_for(EncodedKey { due, hash: hash(&bytes), bytes: &bytes, guess: None }, || key);
        self.key = bytes;
        self.slots.value_mut(slot)
    }

    /// Sees to it that there is an entry for this due time and key. The lookup is put off until it matters, so
    /// that its cache miss overlaps with those of others.
    #[inline]
    pub fn add_later(&mut self, due: Time, key: &K) {
        let (keys, least) = &mut self.pending;
        keys.push(due, key);
        assert_readable(key, without_time(keys.get(keys.len() - 1).bytes));
        (*least, self.first_due) = (earlier(*least, due), earlier(self.first_due, due));
        self.slots.note_change();
        if keys.len() == PENDING_KEYS {
            self.add_pending();
        }
    }

    /// Adds the keys that were [put off](TimeQueue::add_later).
    pub fn add_pending(&mut self) {
        if self.pending.1.take().is_none() {
            return;
        }
        let mut keys = std::mem::take(&mut self.pending.0);
        keys.prefetch(&self.slots);
        for key in (0..keys.len()).map(|number| keys.get(number)) {
            if self.slots.find_hashed(key.hash, key.bytes).is_none() {
                self.add(key);
                self.keep_sorted(key.due);
            }
        }
        keys.clear();
        self.pending.0 = keys;
    }

    /// Puts the last entry of this time in its place, if the others have been sorted. A successor would do the same.
    fn keep_sorted(&mut self, due: Time) {
        if self.sorted == Some(due)
            && let Some(slots) = self.due.get_mut(&due)
            && let Some(new) = slots.pop_back()
        {
            slots
                .insert(slots.partition_point(|&it| self.slots.key(it) < self.slots.key(new)), new);
        }
    }

    /// Whether it has a value for this due time and key.
    pub fn contains(&mut self, due: Time, key: &K) -> bool {
        self.add_pending();
        self.key.clear();
        put(&mut self.key, &(due, key));
        self.slots.find_hashed(hash(&self.key), &self.key).is_some()
    }

    /// Brings the entries of these keys into the cache.
    #[inline]
    pub fn prefetch(&self, keys: &mut KeyBatch) {
        keys.prefetch(&self.slots);
    }

    /// As [`TimeQueue::entry`]. The key itself is needed only if it is new.
    #[inline(always)]
    pub fn encoded_entry(&mut self, encoded: EncodedKey<'_>, key: impl FnOnce() -> K) -> &mut V {
        let slot = self.slot_for(encoded, key);
        self.slots.value_mut(slot)
    }

    #[inline(always)]
    fn slot_for<Q: Borrow<K>>(&mut self, encoded: EncodedKey<'_>, key: impl FnOnce() -> Q) -> u32 {
        let EncodedKey { hash, bytes, guess, .. } = encoded;
        let guess = guess.filter(|&slot| self.slots.has_at(slot, bytes));
        let found = guess.or_else(|| self.slots.find_hashed(hash, bytes));
        found.unwrap_or_else(|| self.add_checked(encoded, key().borrow()))
    }

    #[inline(never)]
    fn add_checked(&mut self, encoded: EncodedKey<'_>, key: &K) -> u32 {
        assert_readable(key, without_time(encoded.bytes));
        self.add(encoded)
    }

    #[inline]
    fn add(&mut self, EncodedKey { due, hash, bytes, .. }: EncodedKey<'_>) -> u32 {
        let slot = self.slots.insert_hashed(hash, bytes, V::default());
        match self.due.last_entry().filter(|last| *last.key() == due) {
            Some(mut last) => last.get_mut().push_back(slot),
            None => self.due.entry(due).or_default().push_back(slot),
        }
        self.first_due = earlier(self.first_due, due);
        self.len += 1;
        slot
    }

    /// The earliest due time that `watermark` has reached.
    #[inline]
    pub fn due_by(&self, watermark: Time) -> Option<Time> {
        self.first_due.filter(|&due| due <= watermark)
    }

    /// Whether `watermark` reaches more than `most` of the entries that have been added.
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

    /// The hashes of the keys of the next two entries, as far as their order is known.
    pub fn upcoming(&self) -> [Option<u64>; 2] {
        let mut slots = self.due.values().flatten();
        let mut next = || slots.next().map(|&slot| hash(without_time(self.slots.key(slot))));
        let keys = [next(), next()];
        slots.take(LOOKAHEAD).for_each(|&slot| self.slots.prefetch_slot(slot));
        keys
    }

    /// Has the entries that are due first leave in the order of their ranks, unless some have left already.
    pub fn arrange_first(&mut self, mut rank: impl FnMut(&K) -> u32) {
        let Some(mut first) = self.due.first_entry() else { return };
        if self.sorted.replace(*first.key()) != self.sorted {
            let rank = |&slot: &u32| rank(&recall(without_time(self.slots.key(slot))));
            first.get_mut().make_contiguous().sort_by_cached_key(rank);
        }
    }

    /// The latest due time of the entries that have been added.
    pub fn last_due(&self) -> Option<Time> {
        self.due.keys().next_back().copied()
    }

    /// Takes out one of the entries that are due last, and gives its key. There must be one.
    pub fn pop_last(&mut self) -> K {
        self.add_pending();
        let mut last = self.due.last_entry().expect("there is an entry");
        let slot = last.get_mut().pop_back().expect("no time is kept without entries");
        if last.get().is_empty() {
            let (due, _) = last.remove_entry();
            self.sorted = self.sorted.filter(|&it| it != due);
            self.first_due = self.due.keys().next().copied();
        }
        self.len -= 1;
        let (_, key): (Time, K) = recall(self.slots.key(slot));
        self.slots.remove(slot);
        key
    }

    /// Takes out the entry that is due first. There must be one.
    pub fn pop(&mut self) -> (K, V) {
        if self.pending.1 == self.first_due {
            self.add_pending();
        }
        let mut first = self.due.first_entry().expect("an entry is due");
        if self.sorted.replace(*first.key()) != self.sorted {
            sort_by_key(first.get_mut().make_contiguous(), &|slot| self.slots.key(slot));
        }
        let slot = first.get_mut().pop_front().expect("no time is kept without entries");
        first.get().get(2 * LOOKAHEAD).inspect(|&&slot| self.slots.prefetch_slot(slot));
        if let Some(&slot) = first.get().get(LOOKAHEAD) {
            self.slots.prefetch_bucket(hash(self.slots.key(slot)));
        }
        if first.get().is_empty() {
            first.remove();
            let (next, pending) = (self.due.keys().next(), self.pending.1);
            (self.sorted, self.first_due) =
                (None, next.map_or(pending, |&it| earlier(pending, it)));
        }
        self.len -= 1;
        let (_, key): (Time, K) = recall(self.slots.key(slot));
        (key, self.slots.remove(slot))
    }
}

fn earlier(one: Option<Time>, other: Time) -> Option<Time> {
    Some(one.map_or(other, |one| one.min(other)))
}

/// What follows the due time in an entry's key.
fn without_time(key: &[u8]) -> &[u8] {
    &key[1 + key.iter().take_while(|&&byte| byte >= 0x80).count()..]
}

/// Sorts slots that have one due time. Each key is read once, unless two start alike.
fn sort_by_key<'a>(due: &mut [u32], key_of: &dyn Fn(u32) -> &'a [u8]) {
    if due.len() <= FEW_SLOTS {
        return due.sort_unstable_by_key(|&slot| key_of(slot));
    }
    let start_of = |slot: u32| {
        let (key, mut start) = (without_time(key_of(slot)), [0; 16]);
        start[..key.len().min(16)].copy_from_slice(&key[..key.len().min(16)]);
        u128::from_be_bytes(start)
    };
    let mut starts = Vec::from_iter(due.iter().map(|&slot| (start_of(slot), slot)));
    starts.sort_unstable_by_key(|it| it.0);
    for alike in starts.chunk_by_mut(|a, b| a.0 == b.0) {
        alike.sort_unstable_by_key(|it| key_of(it.1));
    }
    due.iter_mut().zip(starts).for_each(|(place, (_, slot))| *place = slot);
}

impl<K: Data, V: Data + Default> Store for TimeQueue<K, V> {
    fn pending_bytes(&self) -> usize {
        self.slots.pending_bytes() + self.pending.0.bytes()
    }

    fn report_changes_to(&mut self, flag: ChangeFlag) {
        self.slots.report_changes_to(flag);
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        self.add_pending();
        self.slots.write_delta(place, out);
    }

    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), DecodeError> {
        self.slots.apply(place, delta)
    }

    fn copy_delta(&mut self, source: &mut CopySource, delta: &[u8]) -> Result<(), DecodeError> {
        self.slots.copy_delta(source, delta)
    }

    fn clear(&mut self) {
        self.slots.clear();
    }

    fn resume(&mut self) {
        self.slots.resume();
        (self.due, self.sorted, self.len) = Default::default();
        for slot in self.slots.occupied() {
            self.due.entry(recall(self.slots.key(slot))).or_default().push_back(slot);
            self.len += 1;
        }
        self.first_due = self.due.keys().next().copied();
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

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_timer_that_is_set_while_others_of_its_time_fire_takes_the_place_that_a_successor_gives_it()
    {
        let mut timers = TimeQueue::<u8, ()>::new();
        [1, 3, 5].iter().for_each(|key| timers.add_later(9, key));
        assert_eq!(timers.pop().0, 1);
        timers.add_later(9, &4);
        assert_eq!([(); 3].map(|()| timers.pop().0), [3, 4, 5]);
    }

    #[test]
    fn keys_that_are_added_later_fall_due_and_are_logged_like_any_others() {
        let mut rng = SmallRng::seed_from_u64(1);
        let [mut ours, mut replica] = [(); 2].map(|()| TimeQueue::<u8, ()>::new());
        let mut model = std::collections::BTreeSet::new();
        for place in 0..20_000 {
            let (due, key) = (rng.random_range(0..30), rng.random_range(0..5));
            ours.add_later(due, &key);
            model.insert((due, key));
            while !model.is_empty() && rng.random_bool(0.3) {
                assert_eq!(ours.pop().0, model.pop_first().unwrap().1);
                assert_eq!(ours.due_by(Time::MAX), model.first().map(|it| it.0));
            }
            if rng.random_bool(0.05) {
                let mut delta = Vec::new();
                ours.write_delta(place, &mut delta);
                replica.apply(place, &delta).unwrap();
                assert_eq!((replica.slots.len(), ours.pending_bytes()), (model.len(), 0));
            }
        }
    }
}
