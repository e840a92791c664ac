//! How much of its tasks' state a worker keeps in memory.
//!
//! The worker's driver measures the whole process now and then, and says what is [allowed](Allowance).
//! Stores count what they allocate, so a burst between two measurements cannot overshoot. Memory is given
//! up in order of what that costs:
//!
//! 1. Each store that has over an even share moves its oldest blocks to the [cache](super::cache). Only a
//!    lookup that finds something then has to read.
//! 2. Indexes move there too, so that lookups of absent keys read as well, and tables keep fewer values
//!    decoded.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::cache::{Cache, CacheFile};

/// A table under no pressure keeps all of this many shares of [`Sizes::decoded_bytes`].
pub(crate) const DECODED_SHARES: usize = 16;

/// What the stores of one process may have in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Allowance {
    /// For blocks and indexes together. Blocks get what indexes leave of it.
    pub shared_bytes: usize,
    /// For indexes, once there are no blocks left to make way.
    pub index_bytes: usize,
    /// From one to [`DECODED_SHARES`].
    pub decoded_shares: usize,
}

/// What state may take in one process, and what it does take. Its threads share it.
pub struct Budget {
    allowed_shared_bytes: AtomicUsize,
    allowed_index_bytes: AtomicUsize,
    decoded_shares: AtomicUsize,
    block_bytes: AtomicUsize,
    index_bytes: AtomicUsize,
    /// How many stores have any block in memory.
    users: AtomicUsize,
}

impl Budget {
    /// A budget that allows blocks and indexes this many bytes.
    pub fn new(bytes: usize) -> Arc<Self> {
        let budget = Self {
            allowed_shared_bytes: bytes.into(),
            allowed_index_bytes: bytes.into(),
            decoded_shares: DECODED_SHARES.into(),
            block_bytes: 0.into(),
            index_bytes: 0.into(),
            users: 0.into(),
        };
        Arc::new(budget)
    }

    pub(crate) fn allow(&self, allowance: Allowance) {
        self.allowed_shared_bytes.store(allowance.shared_bytes, Relaxed);
        self.allowed_index_bytes.store(allowance.index_bytes, Relaxed);
        self.decoded_shares.store(allowance.decoded_shares, Relaxed);
    }

    pub(crate) fn block_bytes(&self) -> usize {
        self.block_bytes.load(Relaxed)
    }

    pub(crate) fn index_bytes(&self) -> usize {
        self.index_bytes.load(Relaxed)
    }

    /// Notes that one store's blocks in memory have gone from one size to another.
    pub(super) fn recount(&self, before: usize, after: usize) {
        if before != after {
            self.block_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
            let change = usize::from(after > 0).wrapping_sub(usize::from(before > 0));
            self.users.fetch_add(change, Relaxed);
        }
    }

    /// The same for its index.
    pub(super) fn recount_index(&self, before: usize, after: usize) {
        self.index_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
    }

    /// Whether a store that has this much of blocks in memory must give some of them up.
    pub(super) fn is_exceeded_by(&self, bytes: usize) -> bool {
        let allowed = self.allowed_shared_bytes.load(Relaxed).saturating_sub(self.index_bytes());
        self.block_bytes() > allowed && bytes > allowed / self.users.load(Relaxed).max(1)
    }

    pub(super) fn is_exceeded_by_indexes(&self) -> bool {
        self.index_bytes() > self.allowed_index_bytes.load(Relaxed)
    }

    /// How much a table may keep decoded, if it usually keeps this much.
    pub(super) fn decoded_bytes(&self, usual: u64) -> u64 {
        usual.saturating_mul(self.decoded_shares.load(Relaxed) as u64) / DECODED_SHARES as u64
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
}

impl Sizes {
    /// What real workers use.
    pub const USUAL: Self =
        Self { block_bytes: 4096, index_blocks: 64, decoded_bytes: 4 << 20, fingerprint_bits: 32 };
    /// So small that a short test or simulation takes every path.
    pub const TINY: Self =
        Self { block_bytes: 128, index_blocks: 2, decoded_bytes: 100, fingerprint_bits: 7 };

    /// An index has at least one in this many of the live blocks. Each lists all earlier ones, and this
    /// keeps that list short beside the blocks.
    pub(crate) fn most_indexes(&self) -> u64 {
        (2 * self.index_blocks as u64).max(16)
    }

    /// A changelog this short is not worth shortening.
    pub(crate) fn slack_bytes(&self) -> u64 {
        (self.block_bytes * self.index_blocks) as u64
    }
}

/// What the stores of one thread's tasks share: a budget and a cache. Clones are the same.
#[derive(Clone)]
pub struct Memory {
    shared: Rc<Shared>,
    /// Among how many lanes the task of this handle's store divides what a single one would hold.
    siblings: u64,
}

struct Shared {
    budget: Arc<Budget>,
    cache: RefCell<Cache>,
    sizes: Sizes,
    seed: u64,
}

impl Memory {
    /// `seed` keys the fingerprints of new stores, and must be one that producers cannot guess.
    pub fn new(budget: Arc<Budget>, cache: Box<dyn CacheFile>, sizes: Sizes, seed: u64) -> Self {
        let cache = RefCell::new(Cache::new(cache));
        Self { shared: Rc::new(Shared { budget, cache, sizes, seed }), siblings: 1 }
    }

    /// Keeps everything in memory, and has a fixed seed. It is for tests and for inspecting state.
    pub fn unlimited() -> Self {
        let (budget, cache) = (Budget::new(usize::MAX), RefCell::default());
        Self {
            shared: Rc::new(Shared { budget, cache, sizes: Sizes::USUAL, seed: 0 }),
            siblings: 1,
        }
    }

    /// The same for a store in one of so many key groups of a task. Together they keep no more decoded
    /// values, and log no more indexes, than one store would.
    pub(super) fn shared_by(&self, siblings: u64) -> Self {
        Self { shared: self.shared.clone(), siblings }
    }

    pub(super) fn siblings(&self) -> u64 {
        self.siblings
    }

    pub(super) fn budget(&self) -> &Budget {
        &self.shared.budget
    }

    pub(super) fn cache(&self) -> RefMut<'_, Cache> {
        self.shared.cache.borrow_mut()
    }

    #[inline]
    pub(crate) fn sizes(&self) -> Sizes {
        self.shared.sizes
    }

    pub(super) fn seed(&self) -> u64 {
        self.shared.seed
    }
}

/// Why a store could not answer. Lookups are synchronous and cannot fail, so this unwinds the task's
/// turn instead. Nothing of that turn is committed, and the task is restored from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unavailable {
    #[error("state was needed that `Process::prefetch` had not announced")]
    NotFetched,
    #[error("the worker's cache lost or changed some state; check the disk that has its --dir")]
    CacheDamaged,
}
