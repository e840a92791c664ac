//! The catalog: a pure state machine over [`Change`]s.
//!
//! Cloning it costs the same whatever its size, and a change copies only what it touches, so each
//! version can be handed to any number of readers.

mod account;
mod change;
mod cleanup;
mod connector;
mod followed_registry;
mod job;
mod lineage;
mod locations;
mod member;
mod policy;
mod recovered;
mod release;
mod restored;
mod settings;
mod stream;

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use tagline_log::{
    CommitPoint, NodeId, Placement, ShardId, Spaces, Stamp, Tag, TagInfo, Timeline, Topology,
};

pub use account::*;
pub use change::Change;
pub use cleanup::{Cleanup, CleanupPolicy};
pub use connector::ConnectorSecret;
pub use followed_registry::FollowedRegistry;
pub use job::*;
pub use lineage::*;
pub use member::*;
pub use policy::Subject;
pub use release::*;
pub use settings::*;
pub use stream::*;

/// The tag that holds the catalog.
pub const CATALOG_TAG: Tag = Tag::local(ShardId::CONTROL, 0, 0);
/// The space of the raw log's named tags.
pub const NAMED_SPACE: u32 = 3;
/// Spaces below this belong to the system, such as [`tagline_log::transaction::STAGING_SPACE`]. The catalog hands out the rest, each only once.
pub const FIRST_SPACE: u32 = 64;

/// One version of everything that a cluster knows about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// How many changes led here. Zero only before the first catalog has been read.
    pub version: u64,
    /// The cluster's name.
    pub cluster: Arc<str>,
    /// Cluster-wide choices.
    pub settings: Settings,
    /// Log nodes.
    pub nodes: OrdMap<NodeId, Arc<Node>>,
    /// Where each shard should be.
    pub shards: OrdMap<ShardId, Placement>,
    /// Workers, including those that went away a short while ago.
    pub workers: OrdMap<WorkerId, Arc<Worker>>,
    /// Streams by name.
    pub streams: OrdMap<String, Arc<Stream>>,
    /// The raw log's tags by name.
    pub tags: OrdMap<String, Tag>,
    /// Jobs, running or stopped.
    pub jobs: OrdMap<JobId, Arc<Job>>,
    /// Who runs each task. A task of a running job is missing until a worker can take it.
    pub assignments: OrdMap<TaskId, Assignment>,
    /// Users by name.
    pub accounts: OrdMap<String, Arc<Account>>,
    /// The ids of the nodes and workers that are to hold nothing, so that they can be switched off.
    pub draining: OrdSet<u32>,
    /// The name of the stream in each space.
    stream_spaces: OrdMap<u32, String>,
    /// The version at which each worker's present incarnation was first listed.
    arrivals: OrdMap<WorkerId, u64>,
    growth: locations::Locations,
    topology_version: u64,
    spaces_used: u32,
    jobs_used: u32,
    workers_used: u32,
    /// The tokens of the latest edits, so that a retried one is not made twice.
    served: Vector<u64>,
    /// A secret of the cluster, from which the salts of names without an account are made. It is
    /// set before the first account is.
    pub decoy_key: Option<[u8; 32]>,
    unenforced: OrdMap<Subject, policy::Unenforced>,
    /// See [`Topology::lineage`].
    lineage: Vector<Timeline>,
    /// An entry that each data shard has committed, by which it can tell that it was rolled back.
    pub milestones: OrdMap<ShardId, CommitPoint>,
    /// The ids of the nodes that have been removed, which no node may have again.
    pub removed_nodes: OrdSet<NodeId>,
    #[serde(with = "tagline_log::FieldSince::<19>")]
    origin: restored::Origin,
    /// See [`Topology::raised_format`].
    #[serde(with = "tagline_log::FieldSince::<19>")]
    raised_format: u32,
    /// The schema registry that the cluster's own copies from.
    #[serde(with = "tagline_log::FieldSince::<22>")]
    pub followed_registry: Option<FollowedRegistry>,
}

impl Catalog {
    /// The first catalog of a cluster that was created with this shape.
    pub fn founded(cluster: &str, topology: &Topology, settings: Settings) -> Self {
        let disk = |id| topology.shards.values().find_map(|place| place.disks.get(&id).copied());
        let node = |(&id, address): (_, &String)| {
            (id, Arc::new(Node { disk: disk(id), ..Node::at(address) }))
        };
        Self {
            version: 1,
            cluster: cluster.into(),
            settings,
            nodes: topology.nodes.iter().map(node).collect(),
            shards: topology.shards.clone().into_iter().collect(),
            topology_version: topology.version,
            raised_format: topology.raised_format,
            lineage: topology.lineage.iter().copied().collect(),
            ..Self::default()
        }
    }

    /// The shape that the log should have.
    pub fn topology(&self) -> Topology {
        Topology {
            version: self.topology_version,
            nodes: self.nodes.iter().map(|(&id, node)| (id, node.address.clone())).collect(),
            shards: self.shards.clone().into_iter().collect(),
            lineage: self.lineage.iter().copied().collect(),
            raised_format: self.format(),
        }
    }

    /// The format that the cluster uses. Nothing of a later one may be stored or sent.
    pub fn format(&self) -> u32 {
        self.raised_format.max(tagline_log::LOWEST_RUNNING_FORMAT)
    }

    /// Whether the topology has a branch with this id.
    pub fn has_branch(&self, id: u64) -> bool {
        self.lineage.iter().any(|branch| branch.id == id)
    }

    /// The version of [`Catalog::topology`], without building it.
    pub fn topology_version(&self) -> u64 {
        self.topology_version
    }

    /// The shards that hold streams: all but the control shard, unless that is the only one.
    pub fn data_shards(&self) -> Vec<ShardId> {
        let only = self.shards.len() == 1;
        self.shards.keys().copied().filter(|&shard| only || shard != ShardId::CONTROL).collect()
    }

    /// A home for each of so many partitions, dealt round the data shards. Streams that get their
    /// homes here have partition `i` on the same shard.
    pub fn spread(&self, partitions: u32) -> Vec<ShardId> {
        self.data_shards().into_iter().cycle().take(partitions as usize).collect()
    }

    /// The stream of this name.
    pub fn stream(&self, name: &str) -> Option<&Arc<Stream>> {
        self.streams.get(name)
    }

    /// The stream whose partitions are the tags of this space.
    pub fn stream_in(&self, space: u32) -> Option<&Arc<Stream>> {
        self.streams.get(self.stream_spaces.get(&space)?)
    }

    /// The job of this name.
    pub fn job(&self, name: &str) -> Option<&Arc<Job>> {
        self.jobs.values().find(|job| job.plan.name == name && !job.is_outgoing())
    }

    /// The jobs, running or stopped, that use this stream, and how.
    pub fn users(&self, stream: &Stream) -> impl Iterator<Item = (&Arc<Job>, Access)> {
        self.jobs.values().flat_map(move |job| {
            let uses = job.plan.streams.iter().zip(&job.stream_spaces);
            uses.filter(|&(_, &space)| space == stream.space).map(move |(it, _)| (job, it.access))
        })
    }

    /// The stamp through which no job needs a partition any more. One that has yet to hold it needs all.
    pub fn read_by_all(&self, stream: &Stream, partition: &TagInfo) -> Stamp {
        let holds = |job| partition.holds.iter().any(|it| JobId::of_holder(it.0) == job);
        let mut readers = self.users(stream).filter(|&(_, access)| access == Access::Read);
        let end = if readers.all(|(job, _)| holds(job.id)) { Stamp::MAX } else { Stamp::ZERO };
        partition.holds.iter().map(|&(_, above)| above).fold(end, Stamp::min)
    }

    /// The priority of a stream for the job that needs it soonest. If none reads it, then a consumer
    /// may be waiting for it, and it is urgent.
    pub fn priority(&self, stream: &Stream) -> Priority {
        self.input_priority(stream).unwrap_or(Priority::Urgent)
    }

    /// Whether a job reads the stream.
    pub fn is_input(&self, stream: &Stream) -> bool {
        self.input_priority(stream).is_some()
    }

    /// The spaces of the ticks of all jobs that [may join](Job::may_join) a stream with one of these spaces.
    pub fn clocks_awaiting(&self, spaces: &[u32]) -> Vec<u32> {
        let jobs = self.jobs.values().filter(|job| spaces.iter().any(|&it| job.may_join(it)));
        jobs.map(|job| job.ticks().space()).collect()
    }

    /// The stream's priority, if a job reads it.
    pub fn input_priority(&self, stream: &Stream) -> Option<Priority> {
        let uses =
            self.jobs.values().flat_map(|job| job.plan.streams.iter().zip(&job.stream_spaces));
        let reads =
            uses.filter(|&(used, &space)| space == stream.space && used.access == Access::Read);
        reads.map(|(used, _)| used.priority).min()
    }

    /// Whether this space belonged to a stream or job that is gone. An old catalog may miss a
    /// death, but never takes a newer space for dead.
    pub fn is_dead_space(&self, space: u32) -> bool {
        (FIRST_SPACE..self.next_space()).contains(&space)
            && !self.stream_spaces.contains_key(&space)
            && !self.jobs.values().flat_map(|job| job.live_spaces()).any(|it| it.contains(&space))
    }

    /// Every space for which [`Catalog::is_dead_space`] holds.
    pub fn dead_spaces(&self) -> Spaces {
        let streams = self.stream_spaces.keys().map(|&space| space..space + 1);
        let live = Spaces::from(Vec::from_iter(
            streams.chain(self.jobs.values().flat_map(|it| it.live_spaces())),
        ));
        let starts = [FIRST_SPACE].into_iter().chain(live.ranges().iter().map(|it| it.end));
        let ends = live.ranges().iter().map(|it| it.start).chain([self.next_space()]);
        Vec::from_iter(starts.zip(ends).map(|(start, end)| start.max(FIRST_SPACE)..end)).into()
    }

    /// The ids of all removed jobs, which are the spaces of their [writers](TaskId::writer).
    pub fn removed_jobs(&self) -> Spaces {
        let starts = [1].into_iter().chain(self.jobs.keys().map(|job| job.0 + 1));
        let ends = self.jobs.keys().map(|job| job.0).chain([self.jobs_used + 1]);
        Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end)).into()
    }

    /// Whether this job existed and was removed.
    pub fn is_removed(&self, job: JobId) -> bool {
        (1..=self.jobs_used).contains(&job.0) && !self.jobs.contains_key(&job)
    }

    /// Whether `claim` was given to the present incarnation of `worker`, not to an earlier one.
    pub fn is_current(&self, worker: WorkerId, claim: u64) -> bool {
        self.arrivals.get(&worker).is_some_and(|&arrival| arrival < claim)
    }

    /// How many replicas, tasks and standbys the node or worker with this id has.
    pub fn burden(&self, id: u32) -> usize {
        let replicas = self.shards.values().flat_map(|place| place.holders()).map(|node| node.0);
        let duties =
            self.assignments.values().flat_map(|it| it.standbys.iter().chain([&it.worker]));
        replicas.chain(duties.map(|worker| worker.0)).filter(|&holder| holder == id).count()
    }

    /// Whether the edit with this token was made lately.
    pub fn has_served(&self, token: u64) -> bool {
        self.served.contains(&token)
    }

    /// The first space that has not been handed out.
    pub fn next_space(&self) -> u32 {
        FIRST_SPACE + self.spaces_used
    }

    pub(crate) fn next_job(&self) -> JobId {
        JobId(self.jobs_used + 1)
    }

    /// The id that the next new worker gets.
    pub fn next_worker(&self) -> WorkerId {
        WorkerId(WorkerId::FIRST.0 + self.workers_used)
    }
}
