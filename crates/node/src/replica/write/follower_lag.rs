//! Which replicas keep up with their leader.
//!
//! A replica whose disk hangs, or that has yet to learn how far behind it is, takes itself for a
//! sound follower. Its leader knows better: a replica keeps up if it acknowledges what was committed
//! within [`MAX_LAG`]. One that does not is told so, and sends its readers elsewhere. Heartbeats
//! could not tell it, because they name no commit beyond what it has acknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

const MAX_LAG: Duration = Duration::from_secs(2);

/// What each replica is being timed on, by its Raft id.
#[derive(Default)]
pub(crate) struct FollowerLag(BTreeMap<u64, Target>);

struct Target {
    index: u64,
    due: Duration,
    /// Whether the replica reached the target before this one in time.
    was_on_time: bool,
}

impl FollowerLag {
    /// Takes in the last index that each replica has acknowledged.
    pub fn update(
        &mut self,
        matched: impl Iterator<Item = (u64, u64)>,
        committed: u64,
        now: Duration,
    ) {
        let next = |was_on_time| Target { index: committed, due: now + MAX_LAG, was_on_time };
        let mut earlier = std::mem::take(&mut self.0);
        self.0.extend(matched.map(|(id, matched)| {
            let target = earlier.remove(&id).unwrap_or(next(false));
            (id, if matched >= target.index { next(now <= target.due) } else { target })
        }));
    }

    pub fn overdue(&self, now: Duration) -> impl Iterator<Item = u64> {
        self.0.iter().filter(move |(_, target)| now > target.due).map(|(&id, _)| id)
    }

    pub fn is_on_time(&self, id: u64, now: Duration) -> bool {
        self.0.get(&id).is_some_and(|target| target.was_on_time && now <= target.due)
    }
}
