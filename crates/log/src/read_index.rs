//! Finding where tags end in one round trip, with no commit and no reliance on clocks.
//!
//! This is Raft's ReadIndex, with the asker in place of the leader as the one who collects the answers. It puts
//! [`NodeQuery::Ends`](crate::protocol::NodeQuery::Ends) to all of a shard's replicas at once. A leader that has
//! applied all that it committed knows of every commit up to its own term. A commit of a later term takes a
//! majority that has reached that term. So if a majority says, after the question was put, that it has not, then the
//! leader's answer includes all that was committed before the question.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardId, Stamp};

/// What one replica says. One that cannot vouch for its term, as after a restart, says nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermReport {
    /// Its shard.
    pub shard: ShardId,
    /// It has taken part in no later term.
    pub term: u64,
    /// Set if it takes itself for the leader of that term, and none of the tags has moved away.
    pub ends: Option<ClaimedEnds>,
}

/// What a leader says besides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimedEnds {
    /// The stamp of the last slice of each tag that was asked about.
    pub stamps: Vec<Stamp>,
    /// A majority of each of these must confirm it.
    pub voter_groups: Vec<Vec<NodeId>>,
}

/// The tags' last stamps, if these answers to one question about one shard prove them.
pub fn confirmed_ends(reports: &[(NodeId, TermReport)]) -> Option<&[Stamp]> {
    reports.iter().find_map(|(_, leader)| {
        let ClaimedEnds { stamps, voter_groups } = leader.ends.as_ref()?;
        let confirms = |voter: &&NodeId| {
            reports.iter().any(|(node, it)| node == *voter && it.term == leader.term)
        };
        let has_majority =
            |group: &Vec<NodeId>| 2 * group.iter().filter(confirms).count() > group.len();
        voter_groups.iter().all(has_majority).then_some(&stamps[..])
    })
}
