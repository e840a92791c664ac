//! One sync for the entries that all of a node's shards get on one beat.
//!
//! A node's own entries are ready at the beat, and those of the shards that it follows a moment later. Written
//! at once, the first would have a sync to themselves, and the rest would wait for it to end. So after a busy
//! leader's round, the node starts no write until each shard that had entries in the last beat has them again,
//! or for [`Tuning::gather_time`] at most. Its followers are sent the round at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tagline_log::ShardId;

use crate::tuning::Tuning;

/// Writes wait for at most this part of a short beat.
const MAX_SHARE: f64 = 0.4;

#[derive(Default)]
pub(crate) struct SyncGathering {
    /// When each shard last had entries, if that was lately.
    appended_at: BTreeMap<ShardId, Duration>,
    /// Entries from this time on are of the present beat.
    since: Duration,
    until: Duration,
}

impl SyncGathering {
    /// Notes a busy leader's round for this beat, which lasts until its next.
    pub fn begin(&mut self, beat: Range<Duration>, tuning: &Tuning) {
        let length = beat.end - beat.start;
        let gather_time = tuning.gather_time.min(length.mul_f64(MAX_SHARE));
        // A peer's clock may be a little ahead.
        self.since = beat.start.saturating_sub(gather_time);
        self.until = beat.start + gather_time;
        self.appended_at.retain(|_, at| *at + length >= self.since);
    }

    pub fn note_entries(&mut self, shard: ShardId, now: Duration) {
        self.appended_at.insert(shard, now);
    }

    /// The time by which writes will start, if they must wait now.
    pub fn held_until(&self, now: Duration) -> Option<Duration> {
        let is_held = now < self.until && self.appended_at.values().any(|&at| at < self.since);
        is_held.then_some(self.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_wait_briefly_and_only_for_shards_that_had_entries_in_the_last_beat() {
        let (mut gathering, tuning) = (SyncGathering::default(), Tuning::default());
        let mut round = |number, shards: &[u16]| {
            let beat_at = tuning.beat * number;
            gathering.begin(beat_at..beat_at + tuning.beat, &tuning);
            shards.iter().for_each(|&it| gathering.note_entries(ShardId(it), beat_at));
            assert_eq!(gathering.held_until(beat_at + tuning.gather_time), None);
            gathering.held_until(beat_at).map(|it| it - beat_at)
        };
        assert_eq!(round(1, &[0, 1]), None);
        assert_eq!(round(2, &[0, 1]), None, "all have come");
        assert_eq!(round(3, &[0]), Some(tuning.gather_time));
        assert_eq!(round(4, &[0]), None, "the other shard has gone quiet");
    }
}
