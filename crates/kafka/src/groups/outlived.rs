//! The groups whose consumers have outlived a restore or a recovery.
//!
//! Their commits may have been undone. Without an offset, such a consumer would start at the end by default,
//! and pass over what was written since. Its place is not known, so its group is told to start at the beginning.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::offset_floor;

use super::OFFSET_RETENTION;
use super::member::marked_floor;

/// For how long after such a member was last heard. A consumer may wait until its next poll to join again.
const MEMORY: Duration = Duration::from_secs(30 * 60);
/// For how long after a jump every group's uncertain signs count. It can also show them for other reasons.
const AFTERMATH: Duration = Duration::from_secs(24 * 3600);
const MAX_GROUPS: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct Outlived {
    /// A part of every member id that is given out after the shard's last jump in offsets.
    mark: String,
    floor: u64,
    /// The shard's logged time when the coordinator's own was zero.
    origin: Duration,
    /// Members without the mark that were logged or heard after the jump. Releases before format 21 give no marks.
    unmarked: BTreeSet<String>,
    /// Until when each group counts.
    groups: BTreeMap<String, Duration>,
}

impl Outlived {
    /// For a shard whose offsets have jumped to `floor`.
    pub fn above(floor: u64, origin: Duration) -> Self {
        let mark = format!("-r{floor:09x}");
        Self { mark, floor, origin, unmarked: BTreeSet::new(), groups: BTreeMap::new() }
    }

    pub fn mark(&self) -> &str {
        &self.mark
    }

    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// Whether a member got this id before the jump.
    pub fn predates(&self, member: &str) -> bool {
        self.floor > 0
            && !member.is_empty()
            && !member.contains(&self.mark)
            && !self.unmarked.contains(member)
    }

    /// Whether its id proves that. One without any mark may be from a release that gives none.
    pub fn has_earlier_mark(&self, member: &str) -> bool {
        marked_floor(member).is_some_and(|it| it < self.floor)
    }

    /// Notes a member whose group has been dealt with since the jump.
    pub fn vouch_for(&mut self, member: &str) {
        if self.predates(member) {
            self.unmarked.insert(member.into());
        }
    }

    /// Whether the uncertain signs of a group with these offsets count. After the [`AFTERMATH`] they do
    /// until it commits an offset beyond the jump, or until any offsets that it has lost would have expired.
    pub fn heeds_signs(&self, now: Duration, mut offsets: impl Iterator<Item = i64>) -> bool {
        self.is_within(now, AFTERMATH)
            || self.is_within(now, OFFSET_RETENTION) && offsets.all(|it| it <= self.floor as i64)
    }

    /// Whether the jump is so recent. Its floor tells its time.
    fn is_within(&self, now: Duration, time: Duration) -> bool {
        self.floor > offset_floor((self.origin + now).saturating_sub(time).as_millis() as u64)
    }

    /// Counts `group` from now on. False if there is no room for it.
    pub fn add(&mut self, now: Duration, group: &str) -> bool {
        let has_room = self.groups.len() < MAX_GROUPS || self.includes(group);
        if has_room {
            self.groups.insert(group.into(), now + MEMORY);
        }
        has_room
    }

    pub fn includes(&self, group: &str) -> bool {
        self.groups.contains_key(group)
    }

    pub fn forget(&mut self, group: &str) {
        self.groups.remove(group);
    }

    /// The groups whose time is up.
    pub fn lapsed(&self, now: Duration) -> Vec<String> {
        self.groups.iter().filter(|it| *it.1 <= now).map(|it| it.0.clone()).collect()
    }
}
