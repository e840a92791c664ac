//! Entries that fall due in event time: timers, and windows that are still open.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::rc::Rc;

use super::slots::Slots;
use super::{Store, View};
use crate::encoding::{Misfit, put, recall};
use crate::read_back::assert_readable;
use crate::{Data, Time};

/// A value for each pair of a due time and a key, taken out in order of time.
pub(crate) struct Agenda<K, V> {
    slots: Slots<V>,
    /// Every occupied slot. Not logged: it is rebuilt from the keys.
    due: BTreeMap<Time, VecDeque<u32>>,
    len: usize,
    /// The last entry's encoded due time and key.
    key: Vec<u8>,
    /// That time, and the length of its encoding. Most entries have the time of the one before.
    last_due: Option<(Time, usize)>,
    keys: PhantomData<K>,
}

impl<K: Data, V: Data + Default> Agenda<K, V> {
    pub fn new() -> Self {
        Self {
            slots: Slots::new(),
            due: BTreeMap::new(),
            len: 0,
            key: Vec::new(),
            last_due: None,
            keys: PhantomData,
        }
    }

    pub fn view(agenda: Rc<RefCell<Self>>) -> View {
        Box::new(move |viewer| {
            let slots = &agenda.borrow().slots;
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
        match self.last_due {
            Some((last, bytes)) if last == due => self.key.truncate(bytes),
            _ => {
                self.key.clear();
                put(&mut self.key, &due);
                self.last_due = Some((due, self.key.len()));
            }
        }
        let key_start = self.key.len();
        put(&mut self.key, key);
        let slot = self.slots.find(&self.key).unwrap_or_else(|| {
            assert_readable(key, &self.key[key_start..]);
            let slot = self.slots.insert(&self.key, V::default());
            self.due.entry(due).or_default().push_back(slot);
            self.len += 1;
            slot
        });
        self.slots.value_mut(slot)
    }

    /// The earliest due time that `watermark` has reached.
    pub fn due_by(&self, watermark: Time) -> Option<Time> {
        self.due.keys().next().copied().filter(|&due| due <= watermark)
    }

    /// Takes out the entry that is due first. There must be one.
    pub fn pop(&mut self) -> (K, V) {
        let mut first = self.due.first_entry().expect("an entry is due");
        let slot = first.get_mut().pop_front().expect("no time is kept without entries");
        if first.get().is_empty() {
            first.remove();
        }
        self.len -= 1;
        let (_, key): (Time, K) = recall(self.slots.key(slot));
        (key, self.slots.remove(slot))
    }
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
