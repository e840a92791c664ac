//! A map for very many entries that are written once or twice and then expire.
//!
//! Entries are packed into chunks as they come, much as they go to the changelog, under an
//! [index](super::index). Expiry logs nothing: a chunk is dropped when its entries have
//! expired, and with it the need for its stretch of the changelog. Only entries that outlive their
//! neighbours are written again.
//!
//! ```text
//! delta = watermark, entry*
//! entry = key, value, expiry - base          key and value each start with their length
//! ```
//!
//! In a chunk the base is its first entry's expiry. In a delta it is that of the entry before.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::marker::PhantomData;
use std::rc::Rc;

use serde::Serialize;

use super::chunk::{CHUNK_BYTES, Chunk, Entry, OFFSET_BITS, entry_at, handle, key_at};
use super::index::{WideIndex, hash};
use super::{Store, View};
use crate::encoding::{Misfit, put, recall, take};
use crate::read_back::assert_readable;
use crate::{Data, Time};

/// The place of a chunk of which nothing is logged yet.
const UNLOGGED: u64 = u64::MAX;

/// A map whose entries each last until the watermark is above their expiry. Made by
/// [`State::expiring`](crate::State::expiring).
///
/// It takes about a dozen bytes more than each entry's encoding. Values are decoded on every
/// read, so keep them small. For ids, see [`Packed`](crate::Packed).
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

    pub(crate) fn view(arena: Rc<RefCell<Arena>>) -> View {
        Box::new(move |viewer| {
            for Entry { key, value, expiry } in RefCell::borrow(&arena).live() {
                viewer.show(&recall::<K>(key), Some(expiry), &recall::<V>(value));
            }
        })
    }

    fn encode_key(&mut self, key: &(impl Serialize + ?Sized)) {
        self.key.clear();
        put(&mut self.key, key);
    }

    /// The key's value and expiry, unless it has expired.
    pub fn get<Q>(&mut self, key: &Q) -> Option<(V, Time)>
    where
        K: Borrow<Q>,
        Q: Serialize + ?Sized,
    {
        self.encode_key(key);
        let arena = RefCell::borrow(&self.arena);
        let entry = entry_at(&arena.chunks, arena.find(hash(&self.key), &self.key)?);
        (entry.expiry >= arena.watermark).then(|| (recall(entry.value), entry.expiry))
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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ChunkId {
    number: u32,
    generation: u32,
}

/// The entries of an [`Expiring`], as bytes.
pub(crate) struct Arena {
    chunks: Vec<Chunk>,
    free: Vec<u32>,
    /// The chunk that is being filled.
    open: Option<ChunkId>,
    index: WideIndex,
    /// Each chunk with the place of its first entry, oldest first.
    ages: VecDeque<(u64, ChunkId)>,
    /// Each full chunk with the watermark above which it is looked at.
    reviews: BinaryHeap<Reverse<(Time, ChunkId)>>,
    /// Entries that expire below this are gone, whether or not their bytes are.
    watermark: Time,
    delta: Vec<u8>,
    /// The expiry of the last entry in `delta`.
    delta_base: Time,
    /// A replay must learn the watermark before the changelog of a dropped chunk is trimmed.
    has_dropped: bool,
    live_bytes: u64,
}

impl Arena {
    pub fn new() -> Self {
        Self {
            chunks: Vec::new(),
            free: Vec::new(),
            open: None,
            index: WideIndex::default(),
            ages: VecDeque::new(),
            reviews: BinaryHeap::new(),
            watermark: Time::MIN + 1,
            delta: Vec::new(),
            delta_base: 0,
            has_dropped: false,
            live_bytes: 0,
        }
    }

    /// Expires what `watermark` is above, and frees one chunk if there is one to free.
    pub fn expire(&mut self, watermark: Time) -> bool {
        self.watermark = self.watermark.max(watermark);
        self.next_review().map(|chunk| self.retire(chunk)).is_some()
    }

    #[inline]
    fn find(&self, hash: u64, key: &[u8]) -> Option<u64> {
        self.index.find(hash, |handle| key_at(&self.chunks, handle) == key)
    }

    /// The entries that have neither expired nor been written again.
    fn live(&self) -> impl Iterator<Item = Entry<'_>> {
        let all = (0_u32..).zip(&self.chunks).flat_map(|(number, chunk)| {
            chunk.entries().map(move |(offset, it)| (handle(number, offset), it))
        });
        let current = all.filter(|(handle, it)| self.find(hash(it.key), it.key) == Some(*handle));
        current.map(|(_, entry)| entry).filter(|entry| entry.expiry >= self.watermark)
    }

    fn is_current(&self, id: ChunkId) -> bool {
        self.chunks[id.number as usize].generation == id.generation
    }

    fn write(&mut self, entry: Entry<'_>) {
        entry.put(&mut self.delta, std::mem::replace(&mut self.delta_base, entry.expiry));
        self.insert(entry, UNLOGGED);
    }

    /// An entry that has already expired only removes the one before it.
    fn insert(&mut self, entry: Entry<'_>, place: u64) {
        let key_hash = hash(entry.key);
        if let Some(old) = self.find(key_hash, entry.key) {
            self.index.remove(key_hash, old);
            self.live_bytes -= entry_at(&self.chunks, old).weight();
            let number = (old >> OFFSET_BITS) as u32;
            self.chunks[number as usize].indexed -= 1;
            self.release_if_unused(number);
        }
        if entry.expiry < self.watermark {
            return;
        }
        let number = self.chunk_with_room(entry, place);
        let chunk = &mut self.chunks[number as usize];
        let handle = handle(number, chunk.push(entry));
        chunk.indexed += 1;
        self.live_bytes += entry.weight();
        self.index.insert(key_hash, handle, |it| hash(key_at(&self.chunks, it)));
    }

    fn chunk_with_room(&mut self, entry: Entry<'_>, place: u64) -> u32 {
        match self.open.filter(|&open| self.is_current(open)) {
            Some(open) if self.chunks[open.number as usize].has_room_for(entry) => {
                return open.number;
            }
            Some(full) => self.schedule_review(full),
            None => {}
        }
        let number = self.free.pop().unwrap_or_else(|| {
            self.chunks.push(Chunk::default());
            self.chunks.len() as u32 - 1
        });
        let id = ChunkId { number, generation: self.chunks[number as usize].generation };
        self.open = Some(id);
        self.ages.push_back((place, id));
        number
    }

    /// A chunk waits for its last entry to expire, unless that one is far out among the others.
    fn schedule_review(&mut self, id: ChunkId) {
        let chunk = &self.chunks[id.number as usize];
        let mut expiries: Vec<Time> = chunk.entries().map(|(_, entry)| entry.expiry).collect();
        let count = expiries.len();
        let mut nth = |n| *expiries.select_nth_unstable(n).1;
        let (quartile, median, last) = (nth(count / 4), nth(count / 2), nth(count - 1));
        // The constant keeps entries that expire almost together from being judged far apart.
        let spread = median.saturating_sub(quartile).saturating_add(250);
        self.reviews.push(Reverse((last.min(median.saturating_add(spread.saturating_mul(4))), id)));
    }

    fn next_review(&mut self) -> Option<u32> {
        loop {
            let &Reverse((_, id)) = self.reviews.peek().filter(|it| it.0.0 < self.watermark)?;
            self.reviews.pop();
            if self.is_current(id) {
                return Some(id.number);
            }
        }
    }

    /// Takes the chunk's expired entries out of the index.
    fn purge(&mut self, number: u32) {
        let (chunk, mut removed) = (&mut self.chunks[number as usize], 0);
        for (offset, entry) in chunk.entries().filter(|it| it.1.expiry < self.watermark) {
            if self.index.remove(hash(entry.key), handle(number, offset)) {
                removed += 1;
                self.live_bytes -= entry.weight();
            }
        }
        chunk.indexed -= removed;
        self.release_if_unused(number);
    }

    /// Drops a chunk, writing again whatever is still live in it.
    fn retire(&mut self, number: u32) {
        self.has_dropped = true;
        self.open.take_if(|open| open.number == number);
        self.purge(number);
        let chunk = self.chunks[number as usize].clone();
        let is_live = |(offset, entry): &(u32, Entry<'_>)| {
            self.find(hash(entry.key), entry.key) == Some(handle(number, *offset))
        };
        let survivors: Vec<_> = chunk.entries().filter(is_live).collect();
        survivors.into_iter().for_each(|(_, entry)| self.write(entry));
    }

    fn release_if_unused(&mut self, number: u32) {
        let chunk = &mut self.chunks[number as usize];
        if chunk.indexed == 0 {
            chunk.give_up();
            self.free.push(number);
        }
    }
}

impl Store for Arena {
    fn pending_bytes(&self) -> usize {
        self.delta.len() + usize::from(self.has_dropped)
    }

    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>) {
        put(out, &self.watermark);
        out.append(&mut self.delta);
        self.delta.shrink_to(CHUNK_BYTES / 4);
        (self.has_dropped, self.delta_base) = (false, 0);
        let fresh = self.ages.iter_mut().rev().take_while(|(place, _)| *place == UNLOGGED);
        fresh.for_each(|age| age.0 = place);
    }

    fn apply(&mut self, place: u64, mut delta: &[u8]) -> Result<(), Misfit> {
        self.watermark = take(&mut delta)?;
        let mut base = 0;
        while !delta.is_empty() {
            let entry = Entry::take(&mut delta, base)?;
            self.insert(entry, place);
            base = entry.expiry;
        }
        // Survivors stay where they are: the task writes them again, and that frees the chunk.
        while let Some(number) = self.next_review() {
            self.purge(number);
            let chunk = &mut self.chunks[number as usize];
            if let Some(last) = chunk.entries().map(|(_, entry)| entry.expiry).max() {
                chunk.is_overdue = true;
                self.reviews
                    .push(Reverse((last, ChunkId { number, generation: chunk.generation })));
            }
        }
        self.oldest();
        Ok(())
    }

    /// A replay cuts chunks at other entries than the task did, so some have survivors that the
    /// task never had cause to write again. They are put off no longer.
    fn resume(&mut self) {
        let overdue = (0..).zip(&self.chunks).filter(|(_, chunk)| chunk.is_overdue);
        let ids = overdue.map(|(number, chunk)| ChunkId { number, generation: chunk.generation });
        self.reviews.extend(ids.map(|id| Reverse((Time::MIN, id))));
    }

    fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    fn oldest(&mut self) -> Option<u64> {
        loop {
            let &(place, id) = self.ages.front()?;
            if self.is_current(id) {
                return Some(place).filter(|&place| place != UNLOGGED);
            }
            self.ages.pop_front();
        }
    }

    fn renew_oldest(&mut self) -> usize {
        let before = self.delta.len();
        if self.oldest().is_some() {
            self.retire(self.ages[0].1.number);
        }
        self.delta.len() - before
    }

    /// Left alone, entries expire, so renewing them early is mostly wasted.
    fn patience(&self) -> u64 {
        4
    }
}
