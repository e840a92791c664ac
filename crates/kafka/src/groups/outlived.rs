//! The groups whose members have outlived a restore or a recovery that undid their joins.
//!
//! Their commits may have been undone too. Without an offset, such a consumer would start at the end by default,
//! and pass over what was written since. Its place is not known, so its group is told to start at the beginning.

use std::collections::BTreeMap;
use std::time::Duration;

/// For how long after such a member was last heard. A consumer may wait until its next poll to join again.
const MEMORY: Duration = Duration::from_secs(30 * 60);
const MAX_GROUPS: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct Outlived {
    /// A part of every member id that is given out after the shard's last jump in offsets. Empty before the first.
    mark: String,
    /// Until when each group counts.
    groups: BTreeMap<String, Duration>,
}

impl Outlived {
    /// For a shard whose offsets have jumped to `floor`.
    pub fn above(floor: u64) -> Self {
        let mark = if floor == 0 { String::new() } else { format!("-r{floor:x}") };
        Self { mark, groups: BTreeMap::new() }
    }

    pub fn mark(&self) -> &str {
        &self.mark
    }

    /// Notes a request from a member that `group` does not have.
    pub fn note_stranger(&mut self, now: Duration, group: &str, member: &str) {
        if member.is_empty() || member.contains(&self.mark) {
            return;
        }
        if self.groups.len() < MAX_GROUPS || self.groups.contains_key(group) {
            self.groups.insert(group.into(), now + MEMORY);
        }
    }

    pub fn includes(&self, group: &str) -> bool {
        self.groups.contains_key(group)
    }

    pub fn forget(&mut self, group: &str) {
        self.groups.remove(group);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.groups.retain(|_, until| now < *until);
    }
}
