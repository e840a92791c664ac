//! Backing off from shards that do not answer the checks of a connection.

use std::collections::BTreeMap;
use std::time::Instant;

use tagline_log::ShardId;

use crate::host::PATIENCE;

/// When each shard last left one of a connection's checks unanswered. A check holds up all that comes
/// after it, heartbeats too, so such a shard is not asked again for as long as a check can wait.
#[derive(Default)]
pub struct SilentShards(BTreeMap<ShardId, Instant>);

impl SilentShards {
    pub fn may_ask(&self, shard: ShardId, now: Instant) -> bool {
        self.0.get(&shard).is_none_or(|&since| now >= since + PATIENCE)
    }

    /// The pauses of other shards begin again too, or two of them could take turns for ever.
    pub fn note(&mut self, shard: ShardId, asked: Instant, now: Instant) {
        self.0.retain(|_, since| asked < *since + PATIENCE);
        self.0.values_mut().for_each(|since| *since = now);
        self.0.insert(shard, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_left_a_check_unanswered_is_left_alone_for_as_long_as_that_took() {
        let (mut silent, start) = (SilentShards::default(), Instant::now());
        silent.note(ShardId(1), start, start);
        let may_ask = |(shard, later)| silent.may_ask(ShardId(shard), start + later);
        let asked = [(1, PATIENCE / 2), (2, PATIENCE / 2), (1, PATIENCE)].map(may_ask);
        assert_eq!(asked, [false, true, true]);
    }

    /// The second lost its leader while the first was being asked.
    #[test]
    fn two_silent_shards_do_not_take_turns_at_holding_up_a_connection() {
        let (mut silent, start) = (SilentShards::default(), Instant::now());
        let at = |turn| start + PATIENCE * turn;
        let may_ask = |it: &SilentShards, turn| [1, 2].map(|id| it.may_ask(ShardId(id), at(turn)));
        silent.note(ShardId(1), at(0), at(1));
        silent.note(ShardId(2), at(1), at(2));
        assert_eq!(may_ask(&silent, 2), [false, false]);
        assert_eq!(may_ask(&silent, 3), [true, true]);
        silent.note(ShardId(1), at(3), at(4));
        assert_eq!(may_ask(&silent, 4), [false, true], "one that is back is held off");
    }
}
