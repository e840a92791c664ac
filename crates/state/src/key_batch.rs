//! Keys of a [`TimeQueue`](super::TimeQueue) that are about to be looked up together.
//!
//! A lookup in a large store misses the cache twice, in the index and then in the slot, and the
//! processor can do little else meanwhile. When the keys of many lookups are known beforehand, their
//! misses can all be under way at once.

use serde::Serialize;

use super::index::hash;
use super::slots::Slots;
use crate::encoding::{Time, put};

/// Room for any encoded time.
const DUE_BYTES: usize = 16;

/// One entry's due time and key, as a queue stores them.
#[derive(Clone, Copy)]
pub struct EncodedKey<'a> {
    pub due: Time,
    pub(super) hash: u64,
    pub(super) bytes: &'a [u8],
    /// The slot that it most likely has.
    pub(super) guess: Option<u32>,
}

struct Item {
    due: Time,
    bytes: std::ops::Range<usize>,
    hash: u64,
    guess: Option<u32>,
}

/// The keys of some events, in their order.
#[derive(Default)]
pub struct KeyBatch {
    bytes: Vec<u8>,
    items: Vec<Item>,
    /// The due time of the last key, which is nearly always that of the next, with its bytes and their number.
    last_due: Option<(Time, [u8; DUE_BYTES], usize)>,
}

impl KeyBatch {
    /// Adds a key.
    #[inline]
    pub fn push(&mut self, due: Time, key: &impl Serialize) {
        let start = self.bytes.len();
        if let Some((_, bytes, len)) = self.last_due.as_ref().filter(|it| it.0 == due) {
            self.bytes.extend_from_slice(bytes);
            self.bytes.truncate(start + len);
        } else {
            self.put_new_due(due);
        }
        put(&mut self.bytes, key);
        self.items.push(Item { due, bytes: start..self.bytes.len(), hash: 0, guess: None });
    }

    fn put_new_due(&mut self, due: Time) {
        let (start, mut bytes) = (self.bytes.len(), [0; DUE_BYTES]);
        put(&mut self.bytes, &due);
        let len = self.bytes.len() - start;
        bytes[..len].copy_from_slice(&self.bytes[start..]);
        self.last_due = Some((due, bytes, len));
    }

    /// Starts to fetch the keys' buckets and then their slots.
    ///
    /// A key is not hashed as it is pushed, because reading bytes back in other sizes than they were just
    /// written in stalls the processor.
    #[inline]
    pub(super) fn prefetch<V>(&mut self, slots: &Slots<V>) {
        for item in &mut self.items {
            item.hash = hash(&self.bytes[item.bytes.clone()]);
            slots.prefetch_bucket(item.hash);
        }
        self.items.iter_mut().for_each(|item| item.guess = slots.guess(item.hash));
    }

    /// The key that was added after so many others.
    #[inline]
    pub fn get(&self, number: usize) -> EncodedKey<'_> {
        let Item { due, ref bytes, hash, guess } = self.items[number];
        EncodedKey { due, hash, guess, bytes: &self.bytes[bytes.clone()] }
    }

    /// How many keys it has.
    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    /// How many bytes they take.
    pub(super) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Removes all keys.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.items.clear();
    }
}
