//! What a node says about itself. For people and placement; nothing here is linearizable.

use serde::{Deserialize, Serialize};

use crate::position::CommitPoint;
use crate::{ClockNotice, ClockSkew, DiskId, NodeId, ShardId};

/// One node, now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub id: NodeId,
    /// The id of its data directory.
    pub disk: DiskId,
    /// The version of the topology that it works towards.
    pub topology_version: u64,
    /// Its replicas.
    pub replicas: Vec<ReplicaStatus>,
    /// Whether it refuses ordinary appends for lack of disk space.
    pub disk_full: bool,
    /// How much more its files can take before that.
    pub room_bytes: u64,
    /// What its files take.
    pub disk_bytes: u64,
    /// What it has written since it started.
    pub written_bytes: u64,
    /// Why it avoids leading, if it is doing much worse than its peers or was a moment ago.
    pub symptom: Option<Symptom>,
    /// When the certificate that it runs with expires, in seconds since 1970.
    pub certificate_expiry_s: Option<u64>,
    /// How often it has heard that another process has run under its id, or that it went back in time.
    pub other_processes: u64,
    /// Whether one of its replicas has stopped copying its shard for lack of room.
    #[serde(with = "crate::FieldSince::<21>")]
    pub has_stalled_copy: bool,
    /// A random number that tells this process from any other of its node. None before format 22.
    #[serde(with = "crate::FieldSince::<22>")]
    pub process: Option<u64>,
    /// The room that it keeps for open transactions and rescales, if only that makes its disk full.
    #[serde(with = "crate::FieldSince::<23>")]
    pub kept_bytes: u64,
    /// What else it has found, if its symptom is that clients cannot reach it. None before format 23.
    #[serde(with = "crate::FieldSince::<23>")]
    pub slowness: Option<Symptom>,
}

impl NodeStatus {
    /// Its disk, if all of its shards have enrolled it. Until then it may stand in for another.
    /// A replica that has yet to hear its peers knows only its own log, which names even a superseded disk.
    pub fn enrolled_disk(&self) -> Option<DiskId> {
        let is_confirmed = |it: &ReplicaStatus| it.is_enrolled && it.role != Role::Returning;
        self.replicas.iter().all(is_confirmed).then_some(self.disk)
    }
}

/// What a node finds wrong with itself, and not with most of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Symptom {
    /// Its syncs take several times as long as theirs, or its syncs or reads do not end.
    #[error("its disk is slow")]
    SlowDisk,
    /// TCP has to send segments again on most of its links.
    #[error("its network loses packets")]
    LossyLinks,
    /// Its answers to Kafka clients were not delivered, and none has reached it since.
    #[error("Kafka clients cannot reach it")]
    UnreachableByClients,
    /// It is [often paused](crate::pauses). Or its host withholds CPU time, and its commits take
    /// several times as long as theirs.
    #[error("it gets too little CPU time")]
    StarvedOfCpu,
    /// Most of its links have several times their round trip. This was its own, in milliseconds, when that was found.
    #[error("its network is slow, with round trips of {0} ms")]
    #[serde(with = "crate::VariantSince::<22>")]
    SlowLinks(u16),
}

/// One replica of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The shard.
    pub shard: ShardId,
    /// What the replica is doing.
    pub role: Role,
    /// The format by whose rules it applies entries, or zero for format 18.
    pub format: u32,
    /// Its Raft term.
    pub term: u64,
    /// Who it takes for the leader.
    pub leader: Option<NodeId>,
    /// The voters, as of the last entry that it applied.
    pub voters: Vec<NodeId>,
    /// The groups of which a decision takes a majority each: two while voters change, and else one.
    pub voter_groups: Vec<Vec<NodeId>>,
    /// The members that do not vote yet.
    pub learners: Vec<NodeId>,
    /// The Raft index of the last entry that it applied.
    pub applied: u64,
    /// The same for the last entry with a command, or zero if there was none since the node started.
    /// While a leader's stays the same, only time passes on its shard.
    pub changed_index: u64,
    /// The peers that have not answered its poll. It polls while [`Role::Returning`], and again
    /// while [`Role::CatchingUp`] with a log that nobody may have any more.
    pub waiting_for: Vec<NodeId>,
    /// How many damaged ranges it has yet to fetch from peers.
    pub damaged: usize,
    /// How many of those are no damage, but the rest of a copy that it makes while it follows.
    #[serde(with = "crate::FieldSince::<22>")]
    pub uncopied: usize,
    /// How full the shard's table of idempotent producers is. At 100, new ones are refused.
    pub producer_table_percent: u8,
    /// How many unfinished transactions have their home on the shard, and how many slots it has.
    #[serde(with = "crate::FieldSince::<22>")]
    pub unsettled_transactions: usize,
    /// Why it has stopped applying entries, if it has.
    pub halt: Option<Halt>,
    /// Whether it may have applied later entries than `applied` before it restarted, on this disk or
    /// on one that it has lost. If so, a halt does not show that nothing was acknowledged.
    pub may_have_applied_more: bool,
    /// How often it has halted and been mended from its peers, since the node started.
    pub mends: u64,
    /// The last index at which it knows that most voters had the same digest of their state as it
    /// had. Zero until the first comparison after it started.
    pub agreed_index: u64,
    /// The peers whose digest differs from its own, while no majority shows who is right.
    pub differs_from: Vec<NodeId>,
    /// What the shard has done in its whole life.
    pub counters: Counters,
    /// Set while the shard refuses producers because it does not believe its nodes' clocks.
    pub clock_skew: Option<ClockSkew>,
    /// If it leads, the voters that take more than two seconds to acknowledge what is committed.
    pub lagging: Vec<NodeId>,
    /// What else an operator should know of the shard's time.
    pub clock_notice: Option<ClockNotice>,
    /// The running peers whose logs are of another history than its own. It treats them as dead.
    pub conflicts_with: Vec<NodeId>,
    /// Whether its disk is known to have lost entries, or is not the one that has its node's vote.
    pub has_lost: bool,
    /// Whether the shard's log names its disk. Until then it only answers polls.
    pub is_enrolled: bool,
    /// The last entry that it applied, named so that no other history has it.
    pub last_applied: CommitPoint,
    /// The last [milestone](crate::protocol::NodeQuery::Milestones) that it was told of.
    pub milestone: Option<CommitPoint>,
    /// Whether it leads without that entry, and so refuses all calls.
    pub is_rolled_back: bool,
    /// Whether one of its writes, or one of its node's reads, has waited seconds for the disk.
    pub is_disk_hung: bool,
    /// Damaged ranges that every other replica has answered that it lacks too. It names at most 1,000.
    pub lost: Vec<crate::SliceRange>,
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
    /// Its disk is damaged, or is not the one that the shard knows, and so are too many of its
    /// peers'. It backs no leader until the right disks are back, or the shard is
    /// [recovered](crate::recovery). A replica in the middle of a recovery has this role too.
    Stranded,
    /// It serves no client until it is mended. [`ReplicaStatus::halt`] says why.
    Halted,
}

/// Why a replica has stopped applying entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Halt {
    /// Its copy of a committed entry makes no sense. It waits for a peer's state from after that
    /// entry, or for an operator to have the entry skipped.
    #[error("it cannot decode entry {index}")]
    Undecodable {
        /// The entry's Raft index.
        index: u64,
    },
    /// Its state is not the shard's: most voters have another digest, or it has applied an entry
    /// that was skipped, or it cannot decode its own checkpoint. Once another replica leads, it
    /// is deleted and copied anew.
    #[error("its state as of entry {index} is wrong or unreadable")]
    Diverged {
        /// Where that came to light.
        index: u64,
    },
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

impl Counters {
    /// The [weight](crate::Slice::weight) of all slices saved.
    pub fn weight(&self) -> u64 {
        self.bytes.saturating_add(self.slices.saturating_mul(crate::Slice::weight_of(&[]) as u64))
    }
}
