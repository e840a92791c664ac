//! A worker's cache of state, on a disk that may be full, be wiped, or change what it was given.

use std::io;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{Budget, CacheFile, Memory, Sizes};

/// Tiny blocks and indexes, and a budget of a few blocks at most. Each use of the cache has this
/// `fault_chance` of meeting each kind of fault.
pub(super) fn cramped_memory(seed: u64, fault_chance: f64) -> Memory {
    let mut rng = SmallRng::seed_from_u64(seed);
    let budget = Budget::new([0, 200, 2000][rng.random_range(0..3)]);
    let cache = FaultyCache { bytes: Vec::new(), rng, fault_chance };
    Memory::new(budget, Box::new(cache), Sizes { archive_period_ms: 400, ..Sizes::TINY }, seed)
}

struct FaultyCache {
    bytes: Vec<u8>,
    rng: SmallRng,
    fault_chance: f64,
}

impl FaultyCache {
    fn meets_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_chance)
    }
}

impl CacheFile for FaultyCache {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.meets_fault() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let range = offset as usize..offset as usize + bytes.len();
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        // A write that is lost leaves whichever block was there before.
        if !self.meets_fault() {
            self.bytes[range].copy_from_slice(bytes);
        }
        Ok(())
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.meets_fault() {
            self.bytes.clear();
        }
        let stored = self.bytes.get(offset as usize..offset as usize + bytes.len());
        bytes.copy_from_slice(stored.ok_or(io::ErrorKind::UnexpectedEof)?);
        if self.meets_fault() {
            bytes[self.rng.random_range(0..bytes.len())] ^= 1 << self.rng.random_range(0..8);
        }
        Ok(())
    }
}
