//! What a node says about itself. For people and placement; nothing here is linearizable.

use serde::{Deserialize, Serialize};

use crate::{ClockSkew, NodeId, ShardId};

/// One node, now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub id: NodeId,
    /// The version of the topology that it works towards.
    pub topology_version: u64,
    /// Its replicas.
    pub replicas: Vec<ReplicaStatus>,
    /// Whether it refuses ordinary appends for lack of disk space.
    pub disk_full: bool,
    /// What its files take.
    pub disk_bytes: u64,
    /// What it has written since it started.
    pub written_bytes: u64,
}

/// One replica of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The shard.
    pub shard: ShardId,
    /// What the replica is doing.
    pub role: Role,
    /// Its Raft term.
    pub term: u64,
    /// Who it takes for the leader.
    pub leader: Option<NodeId>,
    /// The voters, as of the last entry that it applied.
    pub voters: Vec<NodeId>,
    /// The members that do not vote yet.
    pub learners: Vec<NodeId>,
    /// The Raft index of the last entry that it applied.
    pub applied: u64,
    /// The peers that have not answered its poll. It polls while [`Role::Returning`], and again
    /// while [`Role::CatchingUp`] with a log that nobody may have any more.
    pub waiting_for: Vec<NodeId>,
    /// How many damaged ranges it has yet to fetch from peers.
    pub damaged: usize,
    /// How full the shard's table of idempotent producers is. At 100, new ones are refused.
    pub producer_table_percent: u8,
    /// What the shard has done in its whole life.
    pub counters: Counters,
    /// Set while the shard refuses producers because it does not believe its nodes' clocks.
    pub clock_skew: Option<ClockSkew>,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It has just started, and neither votes nor acknowledges until its peers have answered.
    Returning,
    /// It is behind what its peers reported, and answers no reads.
    CatchingUp,
    /// It has all that it may ever have acknowledged.
    Follower,
    /// It takes appends.
    Leader,
    /// Damage has taken entries that it may have acknowledged, and too many of its peers are
    /// damaged too for anyone to tell. It backs no leader until an operator vouches.
    Stranded,
}

/// Running totals, kept as replicated state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Records saved.
    pub records: u64,
    /// Slices in those records.
    pub slices: u64,
    /// Bytes in those slices.
    pub bytes: u64,
    /// Writer instances started.
    pub fences: u64,
    /// Appends and fences refused because their sender had been replaced.
    pub zombies_refused: u64,
    /// Retries that were answered without being stored again.
    pub repeats: u64,
    /// Items refused because the table of idempotent producers was full.
    pub producers_refused: u64,
}
