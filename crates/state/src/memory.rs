//! How much of its tasks' state a worker keeps in memory.
//!
//! Only blocks of entries can leave memory. So the worker's driver measures the whole process now and
//! then, and [allows](Budget::allow) blocks whatever the rest leaves of the budget. While they take more,
//! each store that has over an even share moves its oldest blocks to the [cache](super::cache).

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::cache::{Cache, CacheFile};
use crate::encoding::Time;

/// What blocks of state may take in one process, and what they do take. Its threads share it.
pub struct Budget {
    allowed_bytes: AtomicUsize,
    resident_bytes: AtomicUsize,
    /// How many stores have any block in memory.
    users: AtomicUsize,
}

impl Budget {
    /// A budget that allows blocks this many bytes.
    pub fn new(allowed_bytes: usize) -> Arc<Self> {
        let (resident_bytes, users) = Default::default();
        Arc::new(Self { allowed_bytes: allowed_bytes.into(), resident_bytes, users })
    }

    /// Sets how many bytes may be in memory.
    pub fn allow(&self, bytes: usize) {
        self.allowed_bytes.store(bytes, Relaxed);
    }

    /// How many bytes are in memory.
    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes.load(Relaxed)
    }

    /// Notes that one store's blocks in memory have gone from one size to another.
    pub(super) fn recount(&self, before: usize, after: usize) {
        if before != after {
            self.resident_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
            let change = usize::from(after > 0).wrapping_sub(usize::from(before > 0));
            self.users.fetch_add(change, Relaxed);
        }
    }

    /// Whether a store that has this much in memory must give some of it up.
    pub(super) fn is_exceeded_by(&self, bytes: usize) -> bool {
        let allowed = self.allowed_bytes.load(Relaxed);
        self.resident_bytes() > allowed && bytes > allowed / self.users.load(Relaxed).max(1)
    }
}

/// The sizes in which state is logged. All workers of a cluster must have the same.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The unit in which entries are searched, cached and fetched.
    pub block_bytes: usize,
    /// The fewest blocks that make a sealed index worth logging.
    pub index_blocks: usize,
    /// A table keeps about this much as decoded values, and the rest in blocks.
    pub decoded_bytes: u64,
    /// At most 32. With fewer, keys collide often.
    pub fingerprint_bits: u32,
    /// A store that has an archive adds a segment to it about this often.
    pub archive_period_ms: Time,
    /// The most blocks of one segment. That bounds how much is sorted in one step.
    pub segment_blocks: usize,
}

impl Sizes {
    /// What real workers use.
    pub const USUAL: Self = Self {
        block_bytes: 4096,
        index_blocks: 64,
        decoded_bytes: 4 << 20,
        fingerprint_bits: 32,
        archive_period_ms: 240_000,
        segment_blocks: 32 << 10,
    };
    /// So small that a short test or simulation takes every path.
    pub const TINY: Self = Self {
        block_bytes: 128,
        index_blocks: 2,
        decoded_bytes: 100,
        fingerprint_bits: 7,
        archive_period_ms: 2_000,
        segment_blocks: 64,
    };

    /// A changelog this short is not worth shortening.
    pub(crate) fn slack_bytes(&self) -> u64 {
        (self.block_bytes * self.index_blocks) as u64
    }
}

/// What the stores of one thread's tasks share: a budget and a cache. Clones are the same.
#[derive(Clone)]
pub struct Memory(Rc<Shared>);

struct Shared {
    budget: Arc<Budget>,
    cache: RefCell<Cache>,
    sizes: Sizes,
    seed: u64,
}

impl Memory {
    /// `seed` keys the fingerprints of new stores, and must be one that producers cannot guess.
    pub fn new(budget: Arc<Budget>, cache: Box<dyn CacheFile>, sizes: Sizes, seed: u64) -> Self {
        Self(Rc::new(Shared { budget, cache: RefCell::new(Cache::new(cache)), sizes, seed }))
    }

    /// Keeps everything in memory, and has a fixed seed. It is for tests and for inspecting state.
    pub fn unlimited() -> Self {
        let (budget, cache) = (Budget::new(usize::MAX), RefCell::default());
        Self(Rc::new(Shared { budget, cache, sizes: Sizes::USUAL, seed: 0 }))
    }

    pub(super) fn budget(&self) -> &Budget {
        &self.0.budget
    }

    pub(super) fn cache(&self) -> RefMut<'_, Cache> {
        self.0.cache.borrow_mut()
    }

    #[inline]
    pub(crate) fn sizes(&self) -> Sizes {
        self.0.sizes
    }

    pub(super) fn seed(&self) -> u64 {
        self.0.seed
    }
}

/// Why a store could not answer. Lookups are synchronous and cannot fail, so this unwinds the task's
/// turn instead. Nothing of that turn is committed, and the task is restored from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// A key was used that had not been announced, and its entry is only in the log.
    #[error("state was needed that `Process::prefetch` had not announced")]
    NotFetched,
    /// More fell due behind an event that waited than fits in one commit.
    #[error("repeating timers or a join made too much output while events waited for their state")]
    TooMuchDeferred,
    /// State has to be moved between partitions, which takes all of it.
    #[error("all state is needed, to move entries to their keys' own partitions")]
    Moving,
    /// A block could not be read back from the local cache.
    #[error("the worker's cache lost or changed some state; check the disk that has its --dir")]
    CacheDamaged,
}
