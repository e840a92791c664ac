//! A hash index of 32-bit handles that never pauses to grow.
//!
//! It is a directory of small tables (extendible hashing). A full table splits in two, so the most
//! that one insert ever moves is a few thousand handles, however many there are in all.
//!
//! A worker has far more of these than its caches hold, so a table is made of *buckets* of one
//! cache line, and most lookups read only one. A bucket counts the handles that found it full and
//! went on to the next. So a removal leaves no tombstone, and a sliding set is never hashed again.

use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use foldhash::SharedSeed;
use foldhash::quality::FoldHasher;

use crate::cpu::{equal_bytes, prefetch};

const BUCKET_HANDLES: usize = 12;
/// A table grows when its buckets have this many handles on average.
const FULL_HANDLES: usize = 10;
/// A table of this many buckets splits instead of growing.
const PART_BUCKETS: usize = 256;
/// Keys that agree in this many bits are left to share one growing table.
const MAX_DEPTH: u32 = 20;
/// The directory uses bits that the tables do not: they take the lowest and the highest.
const DIRECTORY_SHIFT: u32 = 24;
/// The print of a place in a bucket that has no handle.
const VACANT: u8 = 0;

/// Producers choose the keys, so they must not be able to tell which keys collide. Each process has
/// its own seeds. Nothing is ever listed in the order of an index, so no output depends on them.
static SEEDS: LazyLock<(u64, SharedSeed)> = LazyLock::new(|| {
    let random = std::hash::RandomState::new();
    (random.hash_one(0), SharedSeed::from_u64(random.hash_one(1)))
});

/// The hash by which this process finds an encoded key.
#[inline(always)]
pub fn hash(key: &[u8]) -> u64 {
    let (seed, shared) = &*SEEDS;
    let mut hasher = FoldHasher::with_seed(*seed, shared);
    hasher.write(key);
    hasher.finish()
}

/// A byte of the hash, which spares most comparisons of keys.
#[inline]
fn print(hash: u64) -> u8 {
    ((hash >> 56) as u8).max(VACANT + 1)
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    prints: [u8; BUCKET_HANDLES],
    /// How many handles lie beyond this bucket because it was full.
    passed: u32,
    handles: [u32; BUCKET_HANDLES],
}

impl Bucket {
    /// The places that have this print.
    #[inline]
    fn places(&self, print: u8) -> impl Iterator<Item = usize> + use<> {
        places_of(print, &self.prints, BUCKET_HANDLES)
    }
}

/// Which of the first `len` prints equal this one. All are compared at once.
#[inline]
pub(super) fn places_of<const N: usize>(
    print: u8,
    prints: &[u8; N],
    len: usize,
) -> impl Iterator<Item = usize> + use<N> {
    let mut bytes = [0; 16];
    bytes[..N].copy_from_slice(prints);
    let mut left = equal_bytes(bytes, print) & ((1 << len) - 1);
    std::iter::from_fn(move || {
        let place = (left != 0).then(|| left.trailing_zeros() as usize)?;
        left &= left - 1;
        Some(place)
    })
}

struct Part {
    /// How many directory bits all of its keys share.
    depth: u32,
    len: u32,
    /// Their number is a power of two.
    buckets: Box<[Bucket]>,
}

impl Part {
    fn new(depth: u32, buckets: usize) -> Self {
        Self { depth, len: 0, buckets: vec![Bucket::default(); buckets].into() }
    }

    /// Every bucket once, in the order in which this hash tries them.
    #[inline]
    fn route(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let (count, stride) = (self.buckets.len(), 2 * usize::from(print(hash)) + 1);
        (0..count).map(move |step| (hash as usize).wrapping_add(step * stride) & (count - 1))
    }

    /// The bucket, and the place in it, of a handle that passes the test.
    #[inline]
    fn find(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
        for at in self.route(hash) {
            let bucket = &self.buckets[at];
            match bucket.places(print(hash)).find(|&place| is_it(bucket.handles[place])) {
                None if bucket.passed > 0 => {}
                found => return found.map(|place| (at, place)),
            }
        }
        None
    }

    #[inline]
    fn insert(&mut self, hash: u64, handle: u32) {
        self.len += 1;
        for at in self.route(hash) {
            let bucket = &mut self.buckets[at];
            if let Some(place) = bucket.places(VACANT).next() {
                (bucket.prints[place], bucket.handles[place]) = (print(hash), handle);
                return;
            }
            bucket.passed += 1;
        }
        unreachable!("a table grows before it is full");
    }

    fn handles(&self) -> impl Iterator<Item = u32> {
        let places = self.buckets.iter().flat_map(|it| it.prints.iter().zip(it.handles));
        places.filter(|(print, _)| **print != VACANT).map(|(_, handle)| handle)
    }
}

pub(super) struct Index {
    /// Which part has each value of the directory's bits. Its length is a power of two.
    directory: Vec<u32>,
    parts: Vec<Part>,
}

impl Default for Index {
    fn default() -> Self {
        Self { directory: vec![0], parts: vec![Part::new(0, 1)] }
    }
}

impl Index {
    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().map(|part| size_of_val(&*part.buckets)).sum()
    }

    #[inline]
    fn part(&self, hash: u64) -> usize {
        self.directory[(hash >> DIRECTORY_SHIFT) as usize & (self.directory.len() - 1)] as usize
    }

    #[inline]
    pub fn find(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        let part = &self.parts[self.part(hash)];
        part.find(hash, is_it).map(|(at, place)| part.buckets[at].handles[place])
    }

    /// Starts to fetch the first bucket that a search for this hash will read.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(self.home(hash));
    }

    /// The first handle in that bucket that may be the hash's.
    #[inline]
    pub fn guess(&self, hash: u64) -> Option<u32> {
        let bucket = self.home(hash);
        bucket.places(print(hash)).next().map(|place| bucket.handles[place])
    }

    #[inline]
    fn home(&self, hash: u64) -> &Bucket {
        let buckets = &self.parts[self.part(hash)].buckets;
        &buckets[hash as usize & (buckets.len() - 1)]
    }

    /// Removes this very handle, and says whether it was there.
    #[inline]
    pub fn remove(&mut self, hash: u64, handle: u32) -> bool {
        let part = self.part(hash);
        let part = &mut self.parts[part];
        let Some((at, place)) = part.find(hash, |it| it == handle) else { return false };
        part.route(hash).take_while(|&it| it != at).for_each(|it| part.buckets[it].passed -= 1);
        (part.buckets[at].prints[place], part.len) = (VACANT, part.len - 1);
        true
    }

    /// Adds a handle. `hash_of` gives the hash of any that is already there.
    #[inline]
    pub fn insert(&mut self, hash: u64, handle: u32, hash_of: impl Fn(u32) -> u64) {
        loop {
            let at = self.part(hash);
            let part = &mut self.parts[at];
            if (part.len as usize) < FULL_HANDLES * part.buckets.len() {
                return part.insert(hash, handle);
            }
            self.make_room(at, hash, &hash_of);
        }
    }

    /// Splits or doubles part `at`, which has `hash`.
    #[cold]
    fn make_room(&mut self, at: usize, hash: u64, hash_of: &impl Fn(u32) -> u64) {
        let full = &self.parts[at];
        let (depth, buckets) = (full.depth, full.buckets.len());
        // Hashing reads each key from wherever it lies. In a loop of its own, the misses overlap.
        let handles: Vec<_> = full.handles().collect();
        let hashes: Vec<_> = handles.iter().map(|&handle| hash_of(handle)).collect();
        if buckets == PART_BUCKETS && depth < MAX_DEPTH {
            self.split(at, hash);
        } else {
            self.parts[at] = Part::new(depth, 2 * buckets);
        }
        for (hash, handle) in hashes.into_iter().zip(handles) {
            let part = self.part(hash);
            self.parts[part].insert(hash, handle);
        }
    }

    /// Empties part `at`, which has `hash`, and gives half of its directory entries to a new part.
    fn split(&mut self, at: usize, hash: u64) {
        let (depth, sibling) = (self.parts[at].depth, self.parts.len() as u32);
        let bit = 1 << depth;
        if self.directory.len() == bit {
            self.directory.extend_from_within(..);
        }
        let first = (hash >> DIRECTORY_SHIFT) as usize & (bit - 1) | bit;
        self.directory[first..].iter_mut().step_by(2 * bit).for_each(|entry| *entry = sibling);
        self.parts[at] = Part::new(depth + 1, PART_BUCKETS);
        self.parts.push(Part::new(depth + 1, PART_BUCKETS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slide(hash_of: impl Fn(u32) -> u64 + Copy, total: u32, kept: u32) -> Index {
        let mut index = Index::default();
        for handle in 0..total {
            index.insert(hash_of(handle), handle, hash_of);
            if let Some(old) = handle.checked_sub(kept) {
                assert!(index.remove(hash_of(old), old));
            }
        }
        let has = |handle| index.find(hash_of(handle), |it| it == handle).is_some();
        assert!((0..total).all(|handle| has(handle) == (handle >= total - kept)));
        index
    }

    #[test]
    fn a_sliding_set_is_all_found_and_no_table_outgrows_its_size() {
        let index = slide(|handle| hash(&handle.to_le_bytes()), 300_000, 50_000);
        assert!(index.parts.iter().all(|part| part.buckets.len() <= PART_BUCKETS));
        assert!(index.parts.len() <= 32);
    }

    #[test]
    fn keys_that_were_made_to_collide_under_a_hash_without_a_seed_are_spread_out() {
        // These first eight bytes cancel a constant of that hash, which then multiplies by zero.
        let key = |rest: u64| [0x243f_6a88_85a3_08d3, rest].map(u64::to_le_bytes).concat();
        let distinct = |hash_of: fn(&[u8]) -> u64| {
            std::collections::BTreeSet::from_iter((0..1_000).map(|rest| hash_of(&key(rest)))).len()
        };
        let unseeded = |key: &[u8]| {
            let mut hasher = rustc_hash::FxHasher::default();
            hasher.write(key);
            hasher.finish()
        };
        assert_eq!((distinct(unseeded), distinct(hash)), (1, 1_000));
    }

    #[test]
    fn keys_that_all_hash_alike_are_still_found() {
        slide(|_| 7, 4_000, 3_000);
    }
}
