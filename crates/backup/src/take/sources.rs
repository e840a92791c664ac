//! Which replica of a shard a backup reads from: a follower, unless none of them serves it.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{NodeId, Session, ShardId};

/// A follower may only be a moment behind, so it is asked this often before the next replica is.
const TRIES: u32 = 3;
/// After this long without a failure, the followers are tried again from the first.
const RETURN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Sources {
    /// For each shard, how many reads have failed, and when the last did.
    failures: BTreeMap<ShardId, (u32, Duration)>,
}

impl Sources {
    pub fn pick(&mut self, session: &mut Session, shard: ShardId, now: Duration) -> Option<NodeId> {
        self.failures.retain(|_, (_, failed_at)| now < *failed_at + RETURN_AFTER);
        let (leader, topology) = (session.leader(shard), session.topology());
        let holders = topology.shards.get(&shard)?.holders();
        let mut nodes = Vec::from_iter(holders.filter(|&node| Some(node) != leader));
        let first = usize::from(shard.0) % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.extend(leader);
        let turn = self.failures.get(&shard).map_or(0, |&(count, _)| count / TRIES) as usize;
        nodes.get(turn % nodes.len().max(1)).copied()
    }

    /// Notes that a replica has served nothing. If it did not answer either, it is not asked again.
    pub fn note_failure(&mut self, shard: ShardId, has_answered: bool, now: Duration) {
        let (count, failed_at) = self.failures.entry(shard).or_default();
        *count = if has_answered { *count + 1 } else { (*count + 1).next_multiple_of(TRIES) };
        *failed_at = now;
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{Placement, Topology};

    use super::*;

    #[test]
    fn the_leader_is_read_only_after_every_follower_has_failed_and_only_for_a_while() {
        let (shard, nodes) = (ShardId(0), [1, 2, 3].map(NodeId));
        let shards = [(shard, Placement::new(nodes.into()))].into();
        let topology = Topology {
            version: 1,
            nodes: nodes.map(|id| (id, String::new())).into(),
            shards,
            ..Topology::default()
        };
        let (mut session, mut sources) = (Session::new(topology, 1), Sources::default());
        let picks = [true, true, true, false, true].map(|has_answered| {
            let node = sources.pick(&mut session, shard, Duration::ZERO).unwrap();
            sources.note_failure(shard, has_answered, Duration::ZERO);
            node.0
        });
        assert_eq!(picks, [2, 2, 2, 3, 1]);
        assert_eq!(sources.pick(&mut session, shard, RETURN_AFTER), Some(NodeId(2)));
    }
}
