//! The recoveries that one node knows of, and whether they have given up its disk.
//!
//! Each shard's state stores its own recoveries. Other nodes keep them only in memory, and hear of them
//! again after a restart: every message between nodes carries a digest of them, and a node heeds nothing
//! else from a peer whose digest is not its own.

use std::collections::{BTreeMap, BTreeSet};

use super::Recovery;
use crate::position::LogEnd;
use crate::{DiskId, NodeId, ShardId};

/// The least time between two answers to a peer whose digest differs.
const ANSWER_TICKS: u64 = 5;

/// The last recovery of each shard.
#[derive(Default)]
pub struct KnownRecoveries {
    last: BTreeMap<ShardId, Recovery>,
    digest: u64,
    answered_ticks: BTreeMap<NodeId, u64>,
}

impl KnownRecoveries {
    /// Zero if there are none.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The last recovery of `shard`.
    pub fn of(&self, shard: ShardId) -> Option<&Recovery> {
        self.last.get(&shard)
    }

    /// The last recovery of each shard that has had one.
    pub fn list(&self) -> Vec<Recovery> {
        self.last.values().cloned().collect()
    }

    /// The nodes whose disks those recoveries gave up.
    pub fn lost_nodes(&self) -> BTreeSet<NodeId> {
        self.last.values().flat_map(|it| &it.lost).map(|&(node, _)| node).collect()
    }

    /// Takes in those that are news, and returns their shards.
    pub fn merge(&mut self, recoveries: Vec<Recovery>) -> BTreeSet<ShardId> {
        let mut changed = BTreeSet::new();
        for recovery in recoveries.into_iter().filter(Recovery::is_sound) {
            if self.of(recovery.shard).is_none_or(|known| known.rank() < recovery.rank()) {
                changed.insert(recovery.shard);
                self.last.insert(recovery.shard, recovery);
            }
        }
        if !changed.is_empty() {
            let ranks = Vec::from_iter(self.last.values().map(|it| (it.shard, it.rank())));
            let bytes = crate::format::encode(&ranks);
            self.digest = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes) | 1;
        }
        changed
    }

    /// Whether to send them now to a peer whose digest differs.
    pub fn should_answer(&mut self, peer: NodeId, tick: u64) -> bool {
        let is_due = self.answered_ticks.get(&peer).is_none_or(|last| tick >= last + ANSWER_TICKS);
        if is_due {
            self.answered_ticks.insert(peer, tick);
        }
        is_due
    }

    /// The recovery that has banned this disk of `node`, unless a later one has gone on with it.
    pub fn ban_of(&self, node: NodeId, disk: DiskId) -> Option<&Recovery> {
        let bans = |it: &&Recovery| it.lost.contains(&(node, Some(disk)));
        let names = |it: &&Recovery| {
            bans(it) || it.survivors().any(|it| (it.node, it.disk) == (node, disk))
        };
        self.last.values().filter(names).max_by_key(|it| it.rank()).filter(bans)
    }
}

impl Recovery {
    /// Whether it has given up a log that lacks it. The kept log may be too old to name that log's disk.
    /// A survivor's log is given up too if it has grown beyond what the operator was shown.
    pub fn gives_up(&self, node: NodeId, disk: DiskId, end: LogEnd) -> bool {
        let was_surveyed = self
            .survivors()
            .any(|it| (it.node, it.disk) == (node, disk) && end <= it.end.max(self.source.end));
        end.index > 0 && !was_surveyed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::{PlanId, Survivor};

    const END: LogEnd = LogEnd { term: 2, index: 9 };

    fn disk(node: u32) -> DiskId {
        DiskId::drawn(u64::from(node) << 8)
    }

    fn recovery(shard: u16, at_ms: u64, kept: u32, lost: u32) -> Recovery {
        Recovery {
            shard: ShardId(shard),
            plan: PlanId(7),
            at_ms,
            term: 1002,
            source: Survivor { node: NodeId(kept), disk: disk(kept), incarnation: 1, end: END },
            others: Vec::new(),
            lost: vec![(NodeId(lost), Some(disk(lost)))],
            accepts_loss: true,
        }
    }

    #[test]
    fn nodes_agree_in_whatever_order_they_hear_of_recoveries() {
        let all = vec![recovery(1, 10, 1, 2), recovery(1, 20, 2, 1), recovery(2, 10, 1, 2)];
        let (mut forward, mut backward) = <(KnownRecoveries, KnownRecoveries)>::default();
        forward.merge(all.clone());
        all.iter().rev().for_each(|it| _ = backward.merge(vec![it.clone()]));
        assert_eq!((forward.digest(), forward.list()), (backward.digest(), backward.list()));
        assert!(forward.digest() != 0 && forward.merge(all).is_empty());
    }

    #[test]
    fn of_two_recoveries_that_ban_each_others_disks_the_later_prevails() {
        let mut known = KnownRecoveries::default();
        known.merge(vec![recovery(1, 10, 1, 2), recovery(2, 20, 2, 1)]);
        assert_eq!(
            [1, 2, 3].map(|node| known.ban_of(NodeId(node), disk(node)).is_some()),
            [true, false, false]
        );
    }

    #[test]
    fn only_empty_logs_and_those_that_were_surveyed_outlive_a_recovery() {
        let recovery = recovery(1, 10, 1, 2);
        assert!(
            !recovery.gives_up(NodeId(1), disk(1), END)
                && !recovery.gives_up(NodeId(3), disk(3), LogEnd::default())
        );
        assert!(recovery.gives_up(NodeId(1), disk(1), LogEnd { index: 10, ..END }));
        assert!(recovery.gives_up(NodeId(3), disk(3), LogEnd { index: 1, ..END }));
    }

    #[test]
    fn a_recovery_that_no_plan_could_have_made_is_ignored() {
        let sound = recovery(1, 10, 1, 2);
        let forged = vec![
            Recovery { term: u64::MAX, ..sound.clone() },
            Recovery { term: END.term, ..sound.clone() },
            Recovery { others: vec![sound.source], ..sound },
        ];
        assert!(KnownRecoveries::default().merge(forged).is_empty());
    }
}
