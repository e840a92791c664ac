//! The reserve: the room that a store keeps back from producers, and who may have which part of it.
//!
//! Freeing room needs room. So each kind of write stops at a [level](DiskSpace) of its own, and what frees room stops last.
//! Every share of the reserve is set here.

use serde::{Deserialize, Serialize};

use super::DiskSpace;

/// Each level, and the sixths of the reserve below which it begins.
const LEVELS: [(DiskSpace, u64); 4] = [
    (DiskSpace::Low, 6),
    (DiskSpace::VeryLow, 4),
    (DiskSpace::Critical, 2),
    (DiskSpace::Exhausted, 1),
];
/// A whole ballast is this part of the reserve. That is less than a node leaves free by itself, so its own writes do
/// not fill the file system.
const BALLAST_DIVISOR: u64 = 8;
/// The ballast is whole when less than so many reserves are free, and stays so until twice as much is.
const SHORT_RESERVES: u64 = 8;
/// With more room than that, it is about this part of the store's files, so that a small store stays quick to copy.
const ROOMY_BALLAST_DIVISOR: u64 = 8;
/// Enough for a small store's votes, trims and a cut.
const LEAST_BALLAST_BYTES: u64 = 256 << 10;
/// Each stream that a job waits for may have this part of the reserve, on each shard.
const AWAITED_INPUT_DIVISOR: u64 = 32;

/// The reserve of one store, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct Reserve(pub u64);

impl Reserve {
    /// The room of a disk that has so much free.
    pub fn room(self, free_bytes: u64) -> Room {
        let free = i64::try_from(free_bytes).unwrap_or(i64::MAX);
        Room(LEVELS.map(|(_, sixths)| free - (self.0 * sixths / 6) as i64))
    }

    pub fn awaited_input_bytes(self) -> u64 {
        self.0 / AWAITED_INPUT_DIVISOR
    }

    /// The length that a ballast of `len` bytes should get. `free_bytes` includes it, and `used_bytes` does not.
    pub fn ballast_bytes(self, len: u64, used_bytes: u64, free_bytes: u64) -> u64 {
        let whole = (self.0 / BALLAST_DIVISOR).min(free_bytes / 2);
        let share = (used_bytes / ROOMY_BALLAST_DIVISOR).max(LEAST_BALLAST_BYTES);
        let roomy = whole.min(1 << share.ilog2());
        match free_bytes / SHORT_RESERVES {
            free if free < self.0 => len.max(whole),
            free if free / 2 < self.0 || len <= 2 * roomy => len.max(roomy),
            _ => roomy,
        }
    }
}

/// How many more bytes a disk can take before it reaches each level of [`DiskSpace`]. It may stand for several disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room([i64; LEVELS.len()]);

impl Room {
    /// That of a disk of which only the level is known. No write changes that level.
    pub fn at_level(space: DiskSpace) -> Self {
        Self(LEVELS.map(|(level, _)| if level <= space { i64::MIN } else { i64::MAX }))
    }

    /// What is left once so many bytes have been written.
    pub fn after(self, bytes: u64) -> Self {
        Self(self.0.map(|it| it.saturating_sub_unsigned(bytes)))
    }

    /// The room for what is written to both disks.
    pub fn shared_with(self, other: Self) -> Self {
        Self(std::array::from_fn(|level| self.0[level].min(other.0[level])))
    }

    /// The last level that has been reached.
    pub fn space(self) -> DiskSpace {
        let reached = LEVELS.iter().zip(self.0).rfind(|&(_, left)| left < 0);
        reached.map_or(DiskSpace::Plenty, |(level, _)| level.0)
    }

    /// How much more can be written before producers are refused, or how far that point has been passed.
    pub fn producers_bytes(self) -> i64 {
        self.0[0]
    }
}

#[cfg(test)]
mod tests {
    use super::DiskSpace::*;
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_write_is_judged_by_the_disk_that_it_takes_furthest() {
        let room = Reserve(60).room(70).shared_with(Reserve(600).room(605));
        let levels = [5, 6, 31, 51, 61].map(|bytes| room.after(bytes).space());
        assert_eq!(levels, [Plenty, Low, VeryLow, Critical, Exhausted]);
        assert_eq!(Room::at_level(VeryLow).after(u32::MAX.into()).space(), VeryLow);
    }

    #[test]
    fn on_a_roomy_disk_the_ballast_follows_the_size_of_the_store() {
        let ballast = |len, used| Reserve(1024 * MIB).ballast_bytes(len, used, 1 << 40);
        assert_eq!([0, 100 * MIB, 1 << 35].map(|it| ballast(0, it)), [MIB / 4, 8 * MIB, 128 * MIB]);
        assert_eq!([60, 30].map(|it| ballast(8 * MIB, it * MIB)), [8 * MIB, 2 * MIB]);
    }
}
