//! A hash index of 32-bit handles that never pauses to grow.
//!
//! It is a directory of small tables (extendible hashing). A full table splits in two, so the most
//! that one insert ever moves is a few thousand handles, however many there are in all.

use std::hash::Hasher;

use hashbrown::HashTable;
use rustc_hash::FxHasher;

/// What a table of 4,096 buckets holds.
const PART_CAPACITY: usize = 3584;
/// A table that runs out of room with fewer handles than this is only rid of its tombstones.
const SPLIT_AT: usize = 2800;
/// Keys that agree in this many bits are left to share one growing table.
const MAX_DEPTH: u32 = 20;
/// The directory uses bits that the tables do not: they take the lowest and the highest.
const DIRECTORY_SHIFT: u32 = 24;

#[inline]
pub(super) fn hash(key: &[u8]) -> u64 {
    let mut hasher = FxHasher::default();
    hasher.write(key);
    hasher.finish()
}

pub(super) struct Index {
    /// Which part has each value of the directory's bits. Its length is a power of two.
    directory: Vec<u32>,
    parts: Vec<Part>,
}

#[derive(Default)]
struct Part {
    /// How many directory bits all of its keys share.
    depth: u32,
    table: HashTable<u32>,
}

impl Default for Index {
    fn default() -> Self {
        Self { directory: vec![0], parts: vec![Part::default()] }
    }
}

impl Index {
    #[inline]
    fn part(&self, hash: u64) -> usize {
        self.directory[(hash >> DIRECTORY_SHIFT) as usize & (self.directory.len() - 1)] as usize
    }

    #[inline]
    pub fn find(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.parts[self.part(hash)].table.find(hash, |&handle| is_it(handle)).copied()
    }

    /// Removes this very handle, and says whether it was there.
    pub fn remove(&mut self, hash: u64, handle: u32) -> bool {
        let part = self.part(hash);
        let entry = self.parts[part].table.find_entry(hash, |&it| it == handle);
        entry.map(|entry| entry.remove()).is_ok()
    }

    /// Adds a handle. `hash_of` gives the hash of any that is already there.
    pub fn insert(&mut self, hash: u64, handle: u32, hash_of: impl Fn(u32) -> u64) {
        let Part { depth, table } = &self.parts[self.part(hash)];
        let would_outgrow = table.len() == table.capacity() && table.len() >= PART_CAPACITY / 2;
        if would_outgrow && *depth < MAX_DEPTH {
            self.make_room(hash, &hash_of);
        }
        let part = self.part(hash);
        self.parts[part].table.insert_unique(hash, handle, |&it| hash_of(it));
    }

    #[cold]
    fn make_room(&mut self, hash: u64, hash_of: &impl Fn(u32) -> u64) {
        let at = self.part(hash);
        let full = std::mem::take(&mut self.parts[at].table);
        if full.len() < SPLIT_AT {
            self.parts[at].table = HashTable::with_capacity(PART_CAPACITY);
        } else {
            self.split(at, hash);
        }
        // Hashing reads each key from wherever it lies. In a loop of its own, the misses overlap.
        let hashed: Vec<_> = full.into_iter().map(|handle| (hash_of(handle), handle)).collect();
        for (hash, handle) in hashed {
            let part = self.part(hash);
            self.parts[part].table.insert_unique(hash, handle, |&it| hash_of(it));
        }
    }

    /// Gives half of the directory entries of part `at`, which has `hash`, to a new part.
    fn split(&mut self, at: usize, hash: u64) {
        let (depth, sibling) = (self.parts[at].depth, self.parts.len() as u32);
        let bit = 1 << depth;
        if self.directory.len() == bit {
            self.directory.extend_from_within(..);
        }
        let first = (hash >> DIRECTORY_SHIFT) as usize & (bit - 1) | bit;
        self.directory[first..].iter_mut().step_by(2 * bit).for_each(|entry| *entry = sibling);
        let half = || Part { depth: depth + 1, table: HashTable::with_capacity(PART_CAPACITY) };
        self.parts[at] = half();
        self.parts.push(half());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sliding_set_is_all_found_and_no_table_outgrows_its_size() {
        let hash_of = |handle: u32| hash(&handle.to_le_bytes());
        let mut index = Index::default();
        for handle in 0..300_000 {
            index.insert(hash_of(handle), handle, hash_of);
            if let Some(old) = handle.checked_sub(50_000) {
                assert!(index.remove(hash_of(old), old));
            }
        }
        let has = |handle| index.find(hash_of(handle), |it| it == handle).is_some();
        assert!((0..300_000).all(|handle| has(handle) == (handle >= 250_000)));
        assert!(index.parts.iter().all(|part| part.table.capacity() <= PART_CAPACITY));
        assert!(index.parts.len() <= 32);
    }
}
