//! The messages that travel in the log's opaque questions, and their encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagline_log::format::VariantSince;
use tagline_log::{CommitPoint, Leader, NodeId, ShardId, Symptom, Topology};

use crate::{
    Account, AssignedTasks, Catalog, Edit, JobId, Node, Rejection, TaskId, TaskReport, Worker,
};

/// A node reads no larger request.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;

/// A question to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// For the controller. Gives [`Reply::Edited`].
    Edit {
        /// The same in every retry, so that the edit is made once.
        token: u64,
        /// The wish.
        edit: Edit,
    },
    /// For the controller, which keeps it until there are new duties or the next beat is due.
    /// Gives [`Reply::Duties`] or [`Reply::Noted`].
    Worker(WorkerHeartbeat),
    /// For the controller. Gives [`Reply::Noted`].
    Node(NodeHeartbeat),
    /// For any node. Gives [`Reply::Catalog`].
    Catalog,
    /// For any node. Gives [`Reply::Sightings`].
    Sightings,
    /// What a user's [`Request::Catalog`] becomes: see [`Catalog::seen_by`].
    CatalogFor(String),
    /// What a user's [`Request::Edit`] becomes. The controller judges it by the user's present
    /// account, since the login may be older than a change to that.
    EditBy {
        /// The user's account as it was at the login.
        author: Account,
        /// The same in every retry, so that the edit is made once.
        token: u64,
        /// The wish.
        edit: Edit,
    },
    /// For any node. Gives [`Reply::Catalog`] if its version is above this, or else [`Reply::Noted`].
    CatalogAfter(u64),
    /// For any node. Gives [`Reply::Budgets`].
    Sizes(SizeReport),
    /// For any node. Gives [`Reply::Catalog`] with the copy that it keeps on its disk.
    SavedCatalog {
        /// If the copy has this version, [`Reply::Noted`] is given instead.
        known: u64,
    },
    /// For a node that the controller does not hear, and that may know none of the present nodes.
    /// Gives [`Reply::Noted`].
    Topology(Topology),
    /// For any node. Gives [`Reply::Catalog`] with its present catalog or the one that it found on its
    /// disk at its start, if either is later than this, or else [`Reply::Noted`].
    CatalogBeyond {
        /// The version that the asking controller has read from the log.
        version: u64,
        /// Its branch. A catalog that has this is one of its own making.
        branch: u64,
    },
    /// For any node. Gives [`Reply::Survey`], with the leaders of these shards.
    Survey(Vec<ShardId>),
    /// For the leader of a task's home. Gives [`Reply::Noted`].
    JobLatency(JobLatency),
    /// What a user's [`Request::Sightings`] becomes: see [`Viewer`](crate::Viewer). It never leaves
    /// the node that makes it, so it is used whatever the cluster's format is.
    #[serde(with = "VariantSince::<21>")]
    SightingsFor(String),
    /// For any node. Gives [`Reply::Schema`].
    #[serde(with = "VariantSince::<22>")]
    Schema(crate::SchemaQuery),
    /// For any node. Gives [`Reply::Lookup`].
    #[serde(with = "VariantSince::<22>")]
    Lookup(crate::LookupRequest),
}

/// A worker's word that a job is slow to give output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobLatency {
    /// The spaces of the job's inputs that should yield to its urgent ones.
    pub spaces: Vec<u32>,
    /// The longest recent time from an input's stamp to that of the marker with its output.
    pub latency: Duration,
}

/// A node's answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The node is not the controller, or cannot act as one just now.
    NotController,
    /// The request is too large, garbled, or of another format.
    Unreadable,
    /// The version of the catalog that has the edit, or why there will be none.
    Edited(Result<u64, Rejection>),
    /// The worker's new duties, without the jobs that it said it has.
    Duties {
        /// The version of the catalog that they follow from.
        version: u64,
        /// What it should be doing.
        duties: AssignedTasks,
    },
    /// There is no news.
    Noted,
    /// The newest catalog that the node has.
    Catalog {
        /// Its version is zero if the node has none yet.
        catalog: Box<Catalog>,
        /// Whether the node is the controller, so that no other is likely to have a newer one.
        controller: bool,
    },
    /// What the node has seen for itself.
    Sightings(RecentWorkers),
    /// The worker that is leaving runs nothing that another could take over.
    Dismissed,
    /// The edit, or an earlier one of the same stream or job, is in the catalog and has yet to reach
    /// this shard. In the second case this one may not have been made. Ask again with the same token.
    Unconfirmed(ShardId),
    /// How many bytes the shard may keep of each stream in its report, in order.
    Budgets(Vec<u64>),
    /// What the node has just found out.
    Survey(ClusterSurvey),
    /// What the node's schema registry says.
    #[serde(with = "VariantSince::<22>")]
    Schema(crate::SchemaAnswer),
    /// What the node says about lookups.
    #[serde(with = "VariantSince::<22>")]
    Lookup(crate::LookupReply),
}

/// What Kafka clients must be told of the cluster's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSurvey {
    /// The leaders that have just shown that they lead.
    pub leaders: BTreeMap<ShardId, Leader>,
    /// The nodes that answer.
    pub alive: BTreeSet<NodeId>,
}

/// A worker's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerHeartbeat {
    /// Who it is.
    pub worker: Worker,
    /// Whether it has lost the controller. Any node then keeps the beat for a while, in case it
    /// becomes the controller itself.
    pub searching: bool,
    /// The version of its duties.
    pub version: u64,
    /// Whether it wants to stop, once it is [dismissed](Reply::Dismissed).
    pub leaving: bool,
    /// Whether its tasks have had nothing to do for a while. If all workers say so, they beat slowly.
    pub idle: bool,
    /// The jobs whose plans it has, each with its [fingerprint](crate::Job::fingerprint).
    pub jobs: Vec<(JobId, u64)>,
    /// How its duties are going.
    pub reports: Vec<(TaskId, TaskReport)>,
    /// The nodes that its tasks have [missed](TaskReport::missed_nodes), until it reaches them again.
    pub missed_nodes: BTreeSet<NodeId>,
    /// Its [`PauseMeter`](tagline_log::pauses::PauseMeter)'s reading, unless it is too idle to take one.
    #[serde(with = "tagline_log::FieldSince::<22>")]
    pub paused_ms: Option<u16>,
}

/// A log node's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHeartbeat {
    /// Who it is.
    pub id: NodeId,
    /// What the catalog should say of it.
    pub node: Node,
    /// The version of the topology that it is working to.
    pub topology_version: u64,
    /// The voters of each shard that it leads, unless a learner shows that a move is under way.
    pub voters: Vec<(ShardId, Vec<NodeId>)>,
    /// What it finds wrong with itself, if it is doing much worse than its peers.
    pub symptom: Option<Symptom>,
    /// Every shard that it leads, with the number of its voters.
    pub led: Vec<(ShardId, usize)>,
    /// Newer [milestones](crate::Catalog::milestones) for shards that it leads, each after the one
    /// that it has checked its log against.
    pub milestones: Vec<(ShardId, Option<CommitPoint>, CommitPoint)>,
    /// Whether one of its replicas has stopped copying its shard for lack of room.
    #[serde(with = "tagline_log::FieldSince::<21>")]
    pub has_stalled_copy: bool,
}

impl NodeHeartbeat {
    /// The shortest time between a node's beats.
    pub const LEAST_INTERVAL: Duration = Duration::from_millis(500);
    /// In a large cluster, beats that say nothing new are kept to this many a second in all.
    const PER_SECOND: u32 = 500;

    /// The longest time between a node's beats, in a cluster of so many nodes.
    pub fn interval(nodes: usize) -> Duration {
        Self::LEAST_INTERVAL.max(Duration::from_secs(nodes as u64) / Self::PER_SECOND)
    }
}

/// The workers that one node has heard from within the last second, whether or not it is the
/// controller: a worker that has lost the controller calls on other nodes too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentWorkers {
    /// The node's own process id. The catalog has its predecessor's for a while after a restart.
    pub pid: u32,
    /// Whether the node is the controller.
    pub controller: bool,
    /// Whether it is, and may yet move tasks or replicas.
    pub is_placing: bool,
    /// The version of its catalog.
    pub catalog_version: u64,
    /// Each worker's last beat, and its age in milliseconds.
    pub workers: Vec<(WorkerHeartbeat, u64)>,
    /// The nodes to which it relays connections, for callers that cannot reach those directly.
    pub relays_to: Vec<NodeId>,
}

/// The bytes of a message.
pub fn encode(message: &impl Serialize) -> Bytes {
    tagline_log::format::encode(message).into()
}

/// How many bytes [`encode`] would give.
pub fn encoded_len(message: &impl Serialize) -> usize {
    tagline_log::format::encoded_len(message)
}

/// The message in these bytes, if they are one.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    tagline_log::format::decode(bytes).ok()
}

/// The longest time between the beats of a worker that runs a task.
pub const SLOW_BEAT: Duration = Duration::from_millis(500);
/// The longest time between any worker's beats.
pub const SLOWEST_BEAT: Duration = Duration::from_secs(4);

/// The longest that a node keeps the beat of a worker that runs no task, among so many machines.
/// A worker from before format 23 would take anything over [`SLOW_BEAT`] for a lost controller.
pub fn spare_beat(machines: usize, format: u32) -> Duration {
    const PER_MACHINE: Duration = Duration::from_millis(4);
    let most = if format >= 23 { SLOWEST_BEAT } else { SLOW_BEAT };
    (PER_MACHINE * machines as u32).clamp(SLOW_BEAT, most)
}

/// What a shard keeps of the streams whose limit it shares with others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeReport {
    /// The shard.
    pub shard: ShardId,
    /// The term of the leader that reports.
    pub term: u64,
    /// In order of their spaces.
    pub streams: Vec<StreamSize>,
}

/// One stream on one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSize {
    /// The stream's space.
    pub space: u32,
    /// Its [limit](crate::Retention::stream_bytes).
    pub limit: u64,
    /// What the shard keeps of it.
    pub bytes: u64,
    /// In how many partitions.
    pub partitions: u32,
    /// The same two figures for each group of partitions of about the same size, smallest first. If there
    /// are none, all partitions count as equal.
    #[serde(with = "tagline_log::FieldSince::<21>")]
    pub groups: Vec<(u64, u64)>,
    /// A checksum of where all its partitions live. Reports that differ in it may count a partition twice.
    #[serde(with = "tagline_log::FieldSince::<21>")]
    pub homes: u64,
}
