//! Notices a client that keeps coming to the wrong node, so that metadata can shake it loose.
//!
//! If librdkafka is told of another leader and then of the first again before it has begun to move
//! a partition, it moves it all the same, and believes that it is on a follower by choice. It stays
//! there for as long as it hears of the same leader, however often it is refused. Hearing once that
//! there is no leader ends that, and costs any other client one more question.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::time::{Duration, Instant};

/// A client that is still being refused after this long is not just slow to hear of a new leader.
const STUBBORN: Duration = Duration::from_secs(1);
/// One that has not come for this long has found its way.
const GONE: Duration = Duration::from_secs(10);
const MAX_PARTITIONS: usize = 20_000;

/// The partitions for which one connection was told to go elsewhere, by a hash of topic and index.
/// A node has one more for all producers that it hangs up on. There, the topic comes with the client's address.
#[derive(Default)]
pub struct MisroutedPartitions(HashMap<u64, Refusals>);

struct Refusals {
    first: Instant,
    last: Instant,
}

impl MisroutedPartitions {
    /// Notes that this node does not lead a partition that the client came to write or read.
    pub fn refuse(&mut self, topic: impl Hash, partition: i32, now: Instant) {
        let key = self.0.hasher().hash_one((topic, partition));
        let first = self.0.get(&key).filter(|it| now < it.last + GONE).map_or(now, |it| it.first);
        if self.0.len() < MAX_PARTITIONS || self.0.contains_key(&key) {
            self.0.insert(key, Refusals { first, last: now });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes room, and must come before each round of [`Self::take`].
    pub fn forget_the_gone(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.last + GONE);
    }

    /// Whether the client seems stuck here for this partition. If so, the count starts afresh.
    pub fn take(&mut self, topic: impl Hash, partition: i32) -> bool {
        let key = self.0.hasher().hash_one((topic, partition));
        let is_stuck = self.0.get(&key).is_some_and(|it| it.last >= it.first + STUBBORN);
        is_stuck && self.0.remove(&key).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_stuck(refused_at_ms: &[u64], asks_at_ms: u64) -> bool {
        let (mut misrouted, start) = (MisroutedPartitions::default(), Instant::now());
        for &ms in refused_at_ms {
            misrouted.refuse("clicks", 0, start + Duration::from_millis(ms));
        }
        misrouted.forget_the_gone(start + Duration::from_millis(asks_at_ms));
        misrouted.take("clicks", 0)
    }

    #[test]
    fn only_a_client_that_has_kept_coming_and_still_does_is_stuck() {
        assert!(is_stuck(&[0, 500, 1000], 1100));
        assert!(!is_stuck(&[0, 1, 2, 100], 3000), "one change of leader");
        assert!(!is_stuck(&[0, 60_000], 60_100), "two changes of leader");
        assert!(!is_stuck(&[0, 500, 1000], 60_000), "it has left");
    }
}
