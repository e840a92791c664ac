//! Key groups: the fixed pieces into which a stage's keys are cut, each of which belongs to one task.
//!
//! A group is a function of a key's [hash](crate::encoding::partition_hash) alone, so no entry or event
//! stores its group. `journal/key-groups.md` has the reasons.

/// A stage has enough groups for at least this many times the tasks that it starts with.
const GROWTH: u64 = 12;

/// How the keys of one stage are divided.
#[derive(Clone, Copy, Debug)]
pub struct KeyGroups {
    partitions: u32,
    per_partition: u64,
}

/// The keys that are always in one task, and are written to one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyGroup {
    /// Where Kafka's Java client would put them.
    pub partition: u32,
    /// Its number among the groups of that partition.
    pub share: u32,
}

impl KeyGroups {
    /// The groups of a stage that starts with so many tasks. Those that share a partition divide its
    /// groups evenly, although some partitions may have one task more than others.
    #[inline]
    pub fn new(partitions: u32, tasks: u32) -> Self {
        let fewest = u64::from(tasks / partitions).max(1);
        Self { partitions, per_partition: GROWTH * fewest * (fewest + 1) }
    }

    /// The group of the keys that have this hash.
    #[inline]
    pub fn of(self, hash: u32) -> KeyGroup {
        let share = u64::from(hash / self.partitions) % self.per_partition;
        KeyGroup { partition: hash % self.partitions, share: share as u32 }
    }
}
