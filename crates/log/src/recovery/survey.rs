//! The facts that a plan is made from.

use serde::{Deserialize, Serialize};

use super::{Hop, Recovery, Survivor};
use crate::position::LogEnd;
use crate::shard::Disks;
use crate::{FieldSince, NodeId, NodeStatus, ReplicaStatus, Role, ShardId, Stamp, Tag, Topology};

/// What one node says when it is surveyed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Its state.
    pub status: NodeStatus,
    /// Where the shards are, by the newest word that it has had.
    pub topology: Topology,
    /// Its clock, in Unix time.
    pub wall_ms: u64,
    /// Whether a peer has shown that its process went back in time, and so probably its disk too.
    pub was_rewound: bool,
    /// One for each of its replicas.
    pub logs: Vec<LogSurvey>,
    /// The recoveries that it knows of. Some may be named twice.
    pub recoveries: Vec<Recovery>,
}

/// One replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSurvey {
    /// The shard that was surveyed.
    pub shard: ShardId,
    /// This node's replica of it.
    pub survivor: Survivor,
    /// False if its state or its slices may be wrong.
    pub is_usable: bool,
    /// Every group of voters that its log names, from the last entry that it applied on.
    pub groups: Vec<Vec<NodeId>>,
    /// The disks that count as of the end of its log.
    pub disks: Disks,
    /// The furthest that it knows some log of the shard to have reached.
    pub furthest_known: LogEnd,
    /// Whether its log lacks an entry that the catalog says was committed.
    pub lacks_commit_point: bool,
    /// The indexes of the entries that it has not applied and cannot decode.
    pub undecodable: Vec<u64>,
    /// The stamp of its last entry, in Unix time.
    pub end_ms: u64,
    /// The shard's time, as of the last entry that it applied.
    pub logged_ms: u64,
    /// The moves to and from the shard that its state or its log shows.
    pub hops: Vec<Hop>,
    /// The tags that came from other shards and that it has compacted since, each with the stamp through which.
    pub compacted_arrivals: Vec<(Tag, Stamp)>,
    /// The shared tags of other shards that its state or its log shows it to have joined.
    #[serde(with = "FieldSince::<21>")]
    pub joined: Vec<Tag>,
    /// For the compacted arrivals, the offset after the last one that their survivors stand for.
    #[serde(with = "FieldSince::<21>")]
    pub compacted_below: Vec<(Tag, u64)>,
    /// Whether it lacks old slices because its peers had trimmed them, and the later entries that made up for those.
    #[serde(with = "FieldSince::<21>")]
    pub is_trimmed_ahead: bool,
    /// The shards from which its state or its log expects a move.
    #[serde(with = "FieldSince::<22>")]
    pub expects_from: Vec<ShardId>,
    /// The first of the ranges that it has yet to copy, although it follows the log.
    #[serde(with = "FieldSince::<22>")]
    pub uncopied: Vec<crate::SliceRange>,
    /// See [`ShardState::offset_bound_ms`](crate::shard::ShardState::offset_bound_ms). None before format 22.
    #[serde(with = "FieldSince::<22>")]
    pub offset_bound_ms: Option<u64>,
}

/// Whether a shard will not serve until nodes return or it is recovered, given those of its replicas
/// that answer, and whether each node does. An election that is merely under way does not count.
pub fn is_stopped(replicas: &[(NodeId, &ReplicaStatus)], answers: impl Fn(NodeId) -> bool) -> bool {
    let statuses = || replicas.iter().map(|&(_, status)| status);
    // A replica that is out of Raft only remembers its leader.
    let has_leader = statuses()
        .any(|it| it.leader.is_some() && !matches!(it.role, Role::Returning | Role::Stranded));
    let is_waiting = statuses()
        .any(|it| it.role == Role::Stranded || !it.waiting_for.iter().copied().all(&answers));
    let lacks_majority = |group: &Vec<NodeId>| {
        2 * replicas.iter().filter(|(node, _)| group.contains(node)).count() <= group.len()
    };
    let newest = statuses().max_by_key(|it| it.last_applied.end);
    let lacks_quorum = newest.is_none_or(|it| it.voter_groups.iter().any(lacks_majority));
    statuses().any(|it| it.is_rolled_back) || !has_leader && (lacks_quorum || is_waiting)
}
