//! Keys of an [`Agenda`](super::TimeQueue) that are about to be looked up together.
//!
//! A lookup in a large store misses the cache twice, in the index and then in the slot, and the
//! processor can do little else meanwhile. When the keys of many lookups are known beforehand, their
//! misses can all be under way at once.

use serde::Serialize;

use super::index::hash;
use crate::encoding::{Time, put};

/// One entry's due time and key, as an agenda stores them.
#[derive(Clone, Copy)]
pub struct EncodedKey<'a> {
    pub(super) due: Time,
    pub(super) hash: u64,
    pub(super) bytes: &'a [u8],
}

#[derive(Default)]
pub struct KeyBatch {
    bytes: Vec<u8>,
    /// Each key's due time, and where its bytes end.
    ends: Vec<(Time, usize)>,
    hashes: Vec<u64>,
}

impl KeyBatch {
    #[inline]
    pub fn push(&mut self, due: Time, key: &impl Serialize) {
        put(&mut self.bytes, &(due, key));
        self.ends.push((due, self.bytes.len()));
    }

    /// Ends the batch. A key is not hashed as it is pushed, because reading bytes back in other
    /// sizes than they were just written in stalls the processor.
    pub(super) fn hash_all(&mut self) -> &[u64] {
        let mut start = 0;
        let keys = self.ends.iter().map(|&(_, end)| std::mem::replace(&mut start, end)..end);
        self.hashes.clear();
        self.hashes.extend(keys.map(|range| hash(&self.bytes[range])));
        &self.hashes
    }

    /// The keys in order, once they have been [prefetched](super::TimeQueue::prefetch).
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = EncodedKey<'_>> {
        assert_eq!(self.hashes.len(), self.ends.len(), "a batch is prefetched before it is used");
        self.ends.iter().zip(&self.hashes).scan(0, |start, (&(due, end), &hash)| {
            Some(EncodedKey { due, hash, bytes: &self.bytes[std::mem::replace(start, end)..end] })
        })
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
        self.hashes.clear();
    }
}
