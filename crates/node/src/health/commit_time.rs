//! How long the node's commits take, over all the shards that it leads.
//!
//! Withheld CPU time alone says little: of two machines that lose a fifth of theirs, one may keep up and the
//! other not. Its commits show which it is.

use std::time::Duration;

/// What is left of the sums after each period. They cover about the last second.
const DECAY: f32 = 0.9;
/// A commit counts for no more than this, so that one long stall is soon forgotten.
const MAX_LATENCY: Duration = Duration::from_secs(1);
/// After so many periods without a commit, the node is taken to lead nothing.
const IDLE_PERIODS: u8 = 10;

#[derive(Default)]
pub(crate) struct CommitTime {
    bytes: f32,
    /// The sum of each entry's bytes times its latency.
    byte_seconds: f32,
    /// How many periods have ended since the last commit.
    idle_periods: u8,
}

impl CommitTime {
    /// Notes an entry that this node has proposed and committed. Unless its shard `has_all_voters`, it may
    /// have waited for one slow follower, and counts as quick.
    pub fn note_commit(&mut self, latency: Duration, bytes: usize, has_all_voters: bool) {
        (self.bytes, self.idle_periods) = (self.bytes + bytes as f32, 0);
        if has_all_voters {
            self.byte_seconds += bytes as f32 * latency.min(MAX_LATENCY).as_secs_f32();
        }
    }

    /// The mean commit in milliseconds. Commits are weighted by their size, since a shard that
    /// carries little stays quick beside one whose links are full.
    pub(super) fn end_period(&mut self) -> u16 {
        let Self { bytes, byte_seconds, idle_periods } = *self;
        let left = if idle_periods < IDLE_PERIODS { DECAY } else { 0.0 };
        (self.bytes, self.byte_seconds) = (bytes * left, byte_seconds * left);
        self.idle_periods = idle_periods.saturating_add(1);
        (1000.0 * byte_seconds / bytes.max(1.0)) as u16
    }
}
