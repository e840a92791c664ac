//! A stream's settings for compaction, which are Kafka's.

use serde::{Deserialize, Serialize};

/// What removes a stream's records: Kafka's `cleanup.policy`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CleanupPolicy {
    /// Retention removes the oldest.
    #[default]
    Delete,
    /// A record may go once its key has a later one. Retention does not apply.
    Compact,
    /// Both.
    CompactAndDelete,
}

impl CleanupPolicy {
    /// Its name in Kafka.
    pub fn name(self) -> &'static str {
        match self {
            Self::Delete => "delete",
            Self::Compact => "compact",
            Self::CompactAndDelete => "compact,delete",
        }
    }
}

impl std::str::FromStr for CleanupPolicy {
    type Err = &'static str;

    fn from_str(list: &str) -> Result<Self, Self::Err> {
        let mut words = Vec::from_iter(list.split(',').map(str::trim));
        words.sort_unstable();
        words.dedup();
        match words[..] {
            ["delete"] => Ok(Self::Delete),
            ["compact"] => Ok(Self::Compact),
            ["compact", "delete"] => Ok(Self::CompactAndDelete),
            _ => Err("must be delete, compact or compact,delete"),
        }
    }
}

/// Whether and when a stream is compacted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleanup {
    /// What removes its records.
    pub policy: CleanupPolicy,
    /// Whether the policy has ever been to compact, so that its partitions may have survivors.
    pub was_ever_compacted: bool,
    /// `delete.retention.ms`: how long a tombstone stays after the pass that first saw it.
    pub tombstone_ms: Option<u64>,
    /// `min.compaction.lag.ms`: younger records are left alone.
    pub min_lag_ms: Option<u64>,
    /// `max.compaction.lag.ms`: older records are compacted, however few they are.
    pub max_lag_ms: Option<u64>,
    /// `min.cleanable.dirty.ratio`, in millionths: the part of a partition that must be new.
    pub dirty_ppm: Option<u32>,
}

impl Cleanup {
    /// A day, as in Kafka.
    pub const DEFAULT_TOMBSTONE_MS: u64 = 24 * 3_600_000;
    /// Half, as in Kafka.
    pub const DEFAULT_DIRTY_PPM: u32 = 500_000;

    /// Whether a record may go once its key has a later one. Each record must then have a key.
    pub fn compacts(self) -> bool {
        self.policy != CleanupPolicy::Delete
    }

    /// Whether retention applies.
    pub fn deletes(self) -> bool {
        self.policy != CleanupPolicy::Compact
    }
}
