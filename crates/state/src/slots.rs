//! Entries whose values are changed in place: what a table or an agenda is made of.
//!
//! Each entry lives in a numbered slot. A key is logged when it takes its slot, and later changes
//! name only the slot, so counting an event costs the changelog a few bytes. A replay ignores
//! changes to slots that it does not know: their entries are logged whole further on.
//!
//! ```text
//! delta = (step * 4 + CHANGE, value | step * 4 + WHOLE, key, value | step * 4 + REMOVE)*
//!       | form * 4 + FORM, the same                 unless its values are in their first form
//! ```
//!
//! Slots are in order, and each is given as the step from the one before, which is often one byte.

use std::collections::VecDeque;

use super::Store;
use super::index::{Index, hash};
use crate::changed::ChangeFlag;
use crate::cpu::{equal_keys, prefetch_whole};
use crate::encoding::{Data, DecodeError, put, put_bytes, take};
use crate::schema::codec::{Codec, Form};
use crate::store_copy::CopySource;
use crate::undo::UndoLog;
use crate::wide_values::WIDE_BYTES;

const CHANGE: u64 = 0;
const WHOLE: u64 = 1;
const REMOVE: u64 = 2;
const FORM: u64 = 3;
const PAGE_SLOTS: usize = 256;
/// A key up to this long lies in its slot.
const INLINE_KEY_BYTES: usize = 22;
/// A value this many times longer than its key is always logged whole, which saves renewing it.
const WHOLE_RATIO: usize = 8;

enum SlotKey {
    Inline(u8, [u8; INLINE_KEY_BYTES]),
    Spilled(Box<[u8]>),
}

impl SlotKey {
    #[inline]
    fn new(key: &[u8]) -> Self {
        let mut inline = [0; INLINE_KEY_BYTES];
        let Some(room) = inline.get_mut(..key.len()) else { return Self::Spilled(key.into()) };
        room.copy_from_slice(key);
        Self::Inline(key.len() as u8, inline)
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Inline(len, bytes) => &bytes[..usize::from(*len)],
            Self::Spilled(bytes) => bytes,
        }
    }
}

/// It takes 32 bytes more than its value, so one with four counters is one cache line.
struct Slot<V> {
    entry: Option<(SlotKey, V)>,
    /// Its length as last logged, key included.
    bytes: u32,
    /// Counts the times that the slot was logged whole. When that wraps around, an outdated item of
    /// [`Slots::ages`] may pass for current, which only has the entry renewed early.
    edition: u16,
    /// Unset if the entry is to be logged whole in the next delta.
    is_logged: bool,
    /// Whether the slot is in [`Slots::dirty`].
    dirty: bool,
}

/// The entries of a [`Table`](super::Table), under their encoded keys.
pub(super) struct Slots<V> {
    /// In pages, so that growing never moves more than one of them.
    pages: Vec<Vec<Slot<V>>>,
    index: Index,
    len: usize,
    free: Vec<u32>,
    dirty: Vec<u32>,
    /// The place, slot and edition of each entry that was logged whole, oldest first. Outdated
    /// items are skipped.
    ages: VecDeque<(u64, u32, u16)>,
    pending_bytes: usize,
    changed: ChangeFlag,
    live_bytes: u64,
    /// How many changes a replay has passed over, for want of their entries.
    pub ignored: u64,
    codec: Codec,
    /// Whether each value is read back as it is logged.
    pub reads_back: bool,
    /// Whether keys can be searched for.
    pub has_index: bool,
    /// Kept only while the table is being asked for its committed state.
    pub undo: Option<Box<UndoLog<V>>>,
}

impl<V> Slot<V> {
    #[inline]
    fn key(&self) -> &[u8] {
        self.entry.as_ref().expect("the slot is occupied").0.bytes()
    }

    #[inline]
    fn value_mut(&mut self) -> &mut V {
        &mut self.entry.as_mut().expect("the slot is occupied").1
    }
}

fn slot_in<V>(pages: &[Vec<Slot<V>>], slot: u32) -> &Slot<V> {
    &pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
}

impl<V> Slots<V> {
    pub fn new() -> Self {
        Self {
            pages: Vec::new(),
            index: Index::default(),
            len: 0,
            free: Vec::new(),
            dirty: Vec::new(),
            ages: VecDeque::new(),
            pending_bytes: 0,
            changed: ChangeFlag::default(),
            live_bytes: 0,
            ignored: 0,
            codec: Codec::default(),
            reads_back: true,
            has_index: true,
            undo: None,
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
        if self.pages.last().is_none_or(|page| page.len() == PAGE_SLOTS) {
            // Most stores stay small, so the first page grows by degrees.
            self.pages.push(Vec::with_capacity(self.pages.len().min(1) * PAGE_SLOTS));
        }
        let slot = Slot { entry: None, bytes: 0, edition: 0, is_logged: false, dirty: false };
        let page = self.pages.last_mut().expect("there is a page with room");
        page.push(slot);
        page.spare_capacity_mut().first().inspect(|&next| prefetch_whole(next));
        self.end() - 1
    }

    pub fn occupied(&self) -> impl Iterator<Item = u32> {
        (0..self.end()).filter(|&slot| self.slot(slot).entry.is_some())
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<u32> {
        self.find_hashed(hash(key), key)
    }

    #[inline]
    pub fn find_hashed(&self, hash: u64, key: &[u8]) -> Option<u32> {
        self.index.find(hash, |slot| equal_keys(self.key(slot), key))
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u64) {
        self.index.prefetch(hash);
    }

    /// The slot that this hash most likely has, which it starts to fetch.
    #[inline]
    pub fn guess(&self, hash: u64) -> Option<u32> {
        self.index.guess(hash).inspect(|&slot| self.prefetch_slot(slot))
    }

    #[inline]
    pub fn prefetch_slot(&self, slot: u32) {
        prefetch_whole(self.slot(slot));
    }

    /// Whether there is such a slot, and it has this key.
    #[inline]
    pub fn has_at(&self, slot: u32, key: &[u8]) -> bool {
        let page = self.pages.get(slot as usize / PAGE_SLOTS);
        let entry = page.and_then(|page| page.get(slot as usize % PAGE_SLOTS)?.entry.as_ref());
        entry.is_some_and(|(its_key, _)| equal_keys(its_key.bytes(), key))
    }

    #[inline]
    pub fn key(&self, slot: u32) -> &[u8] {
        self.slot(slot).key()
    }

    pub fn value(&self, slot: u32) -> &V {
        &self.slot(slot).entry.as_ref().expect("the slot is occupied").1
    }

    #[inline]
    pub fn value_mut(&mut self, slot: u32) -> &mut V {
        self.touch(slot).value_mut()
    }

    /// Adds a key that is not there, and gives its slot.
    #[inline(always)]
    pub fn insert(&mut self, key: &[u8], value: V) -> u32 {
        self.insert_hashed(hash(key), key, value)
    }

    #[inline(always)]
    pub fn insert_hashed(&mut self, hash: u64, key: &[u8], value: V) -> u32 {
        let slot = self.free.pop().unwrap_or_else(|| self.grow());
        self.free.last().inspect(|&&next| self.prefetch_slot(next));
        self.undo.iter_mut().for_each(|undo| undo.note(key, None));
        self.touch(slot);
        self.occupy(slot, (hash, key), value);
        self.pending_bytes += key.len() + size_of::<V>();
        slot
    }

    /// Notes the length of a value that is about to be inserted. Only a wide one's is far from the guess.
    #[inline]
    pub fn expect_to_log(&mut self, bytes: usize) {
        self.pending_bytes += if bytes >= WIDE_BYTES { bytes } else { 0 };
    }

    #[inline(always)]
    pub fn remove(&mut self, slot: u32) -> V {
        if let (Some(undo), Some((key, value))) =
            (&mut self.undo, &slot_in(&self.pages, slot).entry)
        {
            undo.note(key.bytes(), Some(value));
        }
        let value = self.vacate(slot).expect("the slot is occupied");
        self.touch(slot);
        self.free.push(slot);
        value
    }

    /// The entry that was logged whole the longest ago.
    pub fn oldest_slot(&mut self) -> Option<u32>
    where
        V: Data,
    {
        self.oldest().map(|_| self.ages[0].1)
    }

    /// Lets the undo log, if there is one, see a value that leaves the table's overflow.
    #[inline]
    pub fn note_removal_from_overflow(&mut self, key: &[u8], value: &V) {
        if let Some(undo) = &mut self.undo {
            undo.note(key, Some(value));
            // The next delta ends the undo log's commit, so there has to be one.
            self.pending_bytes += 1;
            self.changed.set();
        }
    }

    /// Tells the changelog of a change that will be made before the next delta.
    #[inline]
    pub fn note_change(&self) {
        self.changed.set();
    }

    #[inline(always)]
    fn touch(&mut self, slot: u32) -> &mut Slot<V> {
        let it = &mut self.pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS];
        if !std::mem::replace(&mut it.dirty, true) {
            if self.dirty.is_empty() {
                self.changed.set();
            }
            if let (Some(undo), Some((key, value))) = (&mut self.undo, &it.entry) {
                undo.note(key.bytes(), Some(value));
            }
            self.dirty.push(slot);
            self.pending_bytes += it.bytes as usize + 2;
        }
        it
    }

    #[inline(always)]
    fn occupy(&mut self, slot: u32, (its_hash, key): (u64, &[u8]), value: V) {
        self.slot_mut(slot).entry = Some((SlotKey::new(key), value));
        self.len += 1;
        if self.has_index {
            self.index.insert(its_hash, slot, |other| hash(slot_in(&self.pages, other).key()));
        }
    }

    #[inline(always)]
    fn vacate(&mut self, slot: u32) -> Option<V> {
        let it = self.slot_mut(slot);
        let ((key, value), bytes) = (it.entry.take()?, std::mem::take(&mut it.bytes));
        it.is_logged = false;
        self.len -= 1;
        self.live_bytes -= u64::from(bytes);
        if self.has_index {
            self.index.remove(hash(key.bytes()), slot);
        }
        Some(value)
    }

    /// Notes the length of the slot's value in the changelog, and where, if it went there whole.
    #[inline(always)]
    fn logged(&mut self, slot: u32, value_bytes: usize, whole_at: Option<u64>) {
        let it = self.slot_mut(slot);
        let bytes = (it.key().len() + value_bytes + 4) as u32;
        let before = std::mem::replace(&mut it.bytes, bytes);
        if let Some(place) = whole_at {
            let edition = it.edition.wrapping_add(1);
            (it.edition, it.is_logged) = (edition, true);
            self.ages.push_back((place, slot, edition));
        }
        self.live_bytes = self.live_bytes + u64::from(bytes) - u64::from(before);
    }
}

impl<V: Data> Store for Slots<V> {
    fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    fn report_changes_to(&mut self, flag: ChangeFlag) {
        self.changed = flag;
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        let (mut dirty, mut previous) = (std::mem::take(&mut self.dirty), 0);
        dirty.sort_unstable();
        if self.codec.form() != Form::FIRST {
            put(out, &(u64::from(self.codec.form().0) << 2 | FORM));
        }
        for slot in dirty.drain(..) {
            let step = slot - std::mem::replace(&mut previous, slot);
            self.slot_mut(slot).dirty = false;
            let (it, head) = (self.slot(slot), u64::from(step) << 2);
            let Some((key, value)) = &it.entry else {
                put(out, &(head | REMOVE));
                continue;
            };
            let whole = !it.is_logged || it.bytes as usize > WHOLE_RATIO * key.bytes().len();
            put(out, &(head | if whole { WHOLE } else { CHANGE }));
            if whole {
                put_bytes(out, key.bytes());
            }
            let start = out.len();
            match self.reads_back {
                true => self.codec.put(out, value),
                false => put(out, value),
            }
            self.logged(slot, out.len() - start, whole.then_some(place));
        }
        (self.dirty, self.pending_bytes) = (dirty, 0);
        self.undo.iter_mut().for_each(|undo| undo.commit(place));
    }

    fn apply(&mut self, place: u64, mut delta: &[u8]) -> Result<(), DecodeError> {
        let (mut slot, mut form) = (0, Form::FIRST);
        while !delta.is_empty() {
            let head: u64 = take(&mut delta)?;
            if head & 3 == FORM {
                form = Form((head >> 2).try_into().map_err(|_| DecodeError)?);
                continue;
            }
            slot = u32::try_from(u64::from(slot) + (head >> 2)).map_err(|_| DecodeError)?;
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
            let value = self.codec.take(form, &mut delta)?;
            let known = self.slot(slot).entry.is_some();
            match key {
                Some(key) if !known || self.key(slot) != key => {
                    self.vacate(slot);
                    self.occupy(slot, (hash(key), key), value);
                }
                _ if known => *self.slot_mut(slot).value_mut() = value,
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

    fn copy_delta(&mut self, source: &mut CopySource, mut delta: &[u8]) -> Result<(), DecodeError> {
        let (mut slot, mut form) = (0_u32, Form::FIRST);
        while !delta.is_empty() {
            let head: u64 = take(&mut delta)?;
            if head & 3 == FORM {
                form = Form((head >> 2).try_into().map_err(|_| DecodeError)?);
                continue;
            }
            slot = u32::try_from(u64::from(slot) + (head >> 2)).map_err(|_| DecodeError)?;
            source.slots.resize(source.slots.len().max(slot as usize + 1), None);
            let copy = &mut source.slots[slot as usize];
            let key: Option<&[u8]> = (head & 3 == WHOLE).then(|| take(&mut delta)).transpose()?;
            let is_over = |it: &mut u32| head & 3 != CHANGE && key != Some(self.key(*it));
            if let Some(old) = copy.take_if(is_over) {
                self.remove(old);
            }
            if head & 3 == REMOVE {
                continue;
            }
            let value = self.codec.take(form, &mut delta)?;
            match (*copy, key) {
                (Some(own), _) => *self.value_mut(own) = value,
                (None, Some(key)) if (source.keeps)(key) => *copy = Some(self.insert(key, value)),
                (None, _) => {}
            }
        }
        Ok(())
    }

    fn clear(&mut self) {
        Vec::from_iter(self.occupied()).into_iter().for_each(|slot| drop(self.remove(slot)));
    }

    fn resume(&mut self) {
        self.free = (0..self.end()).rev().filter(|&slot| self.slot(slot).entry.is_none()).collect();
    }

    fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// What values allocate is taken to be as much as they encode to.
    fn memory_bytes(&self) -> usize {
        let slots = self.end() as usize * size_of::<Slot<V>>() + self.index.memory_bytes();
        let lists = 16 * self.ages.capacity() + 4 * (self.free.capacity() + self.dirty.capacity());
        slots + lists + if std::mem::needs_drop::<V>() { self.live_bytes as usize } else { 0 }
    }

    fn oldest(&mut self) -> Option<u64> {
        loop {
            let &(place, slot, edition) = self.ages.front()?;
            if self.slot(slot).is_logged && self.slot(slot).edition == edition {
                return Some(place);
            }
            self.ages.pop_front();
        }
    }

    fn renew_oldest(&mut self) -> usize {
        let Some((_, slot, _)) = self.oldest().and_then(|_| self.ages.pop_front()) else {
            return 0;
        };
        self.slot_mut(slot).is_logged = false;
        self.touch(slot);
        self.slot(slot).bytes as usize
    }

    fn codec(&self) -> Option<&Codec> {
        Some(&self.codec)
    }

    fn patience(&self) -> u64 {
        2
    }
}
