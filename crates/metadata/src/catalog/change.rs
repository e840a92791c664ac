//! The steps by which a catalog changes. They were judged before they were logged, so applying
//! one cannot fail.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tagline_log::{CommitPoint, Move, NodeId, Placement, ShardId, Tag, Timeline, Topology};

use super::FIRST_SPACE;
use crate::{
    Account, Assignment, Catalog, Job, JobId, Node, Settings, Stream, TaskId, Worker, WorkerId,
};

/// How many edits' tokens are remembered.
const SERVED_TOKENS: usize = 4096;

/// One step from a catalog to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Replaces the settings.
    Settings(Settings),
    /// Adds or updates a log node.
    Node(NodeId, Arc<Node>),
    /// Says where a shard should be.
    Shard(ShardId, Placement),
    /// Lists a worker's new incarnation.
    Worker(WorkerId, Arc<Worker>),
    /// Forgets a worker that has no tasks.
    WorkerGone(WorkerId),
    /// Adds or updates a stream.
    Stream(Arc<Stream>),
    /// Deletes a stream.
    StreamGone(String),
    /// Names a tag of the raw log.
    Tag(String, Tag),
    /// Adds or updates a job. A stopped one loses its assignments.
    Job(Arc<Job>),
    /// Removes a job.
    JobGone(JobId),
    /// Gives a task to a worker under a new claim, with these standbys.
    Assign(TaskId, WorkerId, Vec<WorkerId>),
    /// Replaces a task's standbys, and leaves it running.
    Standbys(TaskId, Vec<WorkerId>),
    /// Notes that the edit with this token has been made.
    Served(u64),
    /// Adds or updates a user.
    Account(Arc<Account>),
    /// Removes a user.
    AccountGone(String),
    /// Says whether the node or worker with this id is to hold nothing.
    Draining(u32, bool),
    /// Forgets a log node that has no replicas.
    NodeGone(NodeId),
    /// Adds a data shard.
    NewShard(ShardId, Placement),
    /// Lists a move. Its number is the version that this change makes.
    MoveBegun(Arc<Move>),
    /// Ends the move with this number, which was made or else given up.
    MoveEnded(u64, bool),
    /// Makes the version higher than this one, which was in use before the log was restored from a
    /// backup.
    SkipVersion(u64),
    /// Sets how often a task has hung.
    Hangs(TaskId, u32),
    /// Sets [`Catalog::decoy_key`].
    DecoyKey([u8; 32]),
    /// Notes that a shard has taken the [policy](Catalog::policy) of this version.
    Enforced(ShardId, u64),
    /// Begins a [`Timeline`] of the topology, with this id.
    Branch(u64),
    /// Sets one of [`Catalog::milestones`].
    Milestone(ShardId, CommitPoint),
    /// Raises [`Catalog::format`].
    #[serde(with = "tagline_log::VariantSince::<19>")]
    Format(u32),
    /// Passes over so many spaces and job ids, which changes that a recovery has lost may have handed out.
    #[serde(with = "tagline_log::VariantSince::<21>")]
    SkipIds(u32),
    /// Sets [`Catalog::followed_registry`].
    #[serde(with = "tagline_log::VariantSince::<22>")]
    FollowRegistry(Option<crate::FollowedRegistry>),
    /// The same as [`Change::Enforced`], but transactions may still publish to jobs' outputs there.
    #[serde(with = "tagline_log::VariantSince::<23>")]
    EnforcedButStaged((ShardId, u64)),
}

impl Catalog {
    /// Moves on to the next version.
    pub fn apply(&mut self, change: &Change) {
        self.version += 1;
        match change.clone() {
            Change::SkipVersion(version) => self.version = self.version.max(version + 1),
            Change::SkipIds(count) => {
                self.use_spaces_below(
                    self.next_space().saturating_add(count).min(tagline_log::Tag::MAX_SPACE),
                );
                self.jobs_used = self.jobs_used.saturating_add(count);
            }
            Change::FollowRegistry(followed) => self.followed_registry = followed,
            Change::Settings(settings) => self.settings = settings,
            Change::Node(id, node) => {
                let old = self.nodes.insert(id, node.clone());
                if old.is_none_or(|old| old.address != node.address) {
                    self.topology_version += 1;
                }
            }
            Change::NodeGone(id) => {
                self.nodes.remove(&id);
                self.removed_nodes.insert(id);
                self.draining.remove(&id.0);
                self.topology_version += 1;
            }
            Change::Shard(id, placement) => {
                self.shards.insert(id, placement);
                self.topology_version += 1;
            }
            Change::NewShard(id, placement) => {
                self.note_added(id);
                self.shards.insert(id, placement);
                self.topology_version += 1;
            }
            Change::Milestone(shard, entry) => _ = self.milestones.insert(shard, entry),
            Change::Format(format) => {
                self.raised_format = format;
                self.topology_version += 1;
            }
            Change::Branch(id) => {
                self.topology_version += 1;
                self.lineage.push_back(Timeline { since: self.topology_version, id });
                if self.lineage.len() > Topology::KEPT_BRANCHES {
                    self.lineage.pop_front();
                }
            }
            Change::MoveBegun(what) => self.begin_move(what),
            Change::MoveEnded(number, is_made) => self.end_move(number, is_made),
            Change::Worker(id, worker) => {
                self.workers_used = self.workers_used.max(id.0 + 1 - WorkerId::FIRST.0);
                self.workers.insert(id, worker);
                self.arrivals.insert(id, self.version);
            }
            Change::WorkerGone(id) => {
                self.workers.remove(&id);
                self.arrivals.remove(&id);
                self.draining.remove(&id.0);
            }
            Change::Stream(stream) => {
                self.note_stream_change(&stream);
                self.use_spaces_below(stream.space + 1);
                self.stream_spaces.insert(stream.space, stream.name.clone());
                self.streams.insert(stream.name.clone(), stream);
            }
            Change::StreamGone(name) => {
                if let Some(stream) = self.streams.remove(&name) {
                    self.note_unenforced_stream(&stream);
                    self.stream_spaces.remove(&stream.space);
                    self.forget_dead_trails();
                }
            }
            Change::Tag(name, tag) => {
                self.tags.insert(name, tag);
            }
            Change::Job(job) => {
                self.note_new_uses(&job);
                self.note_kept_room(&job);
                self.jobs_used = self.jobs_used.max(job.id.0);
                self.use_spaces_below(job.spaces().end);
                if !job.running {
                    self.unassign(&job);
                }
                self.jobs.insert(job.id, job);
            }
            Change::JobGone(id) => {
                if let Some(job) = self.jobs.remove(&id) {
                    self.note_removed_job(&job);
                    self.unassign(&job);
                    self.forget_dead_trails();
                }
            }
            Change::Assign(task, worker, standbys) => {
                let (claim, job) = (self.version, self.jobs.get(&task.job));
                let revision = job.map_or(0, |job| job.revision);
                let hangs = self.assignments.get(&task).map_or(0, |earlier| earlier.hangs);
                let assignment = Assignment { worker, claim, revision, standbys, hangs };
                self.assignments.insert(task, assignment);
            }
            Change::Hangs(task, hangs) => {
                if let Some(assignment) = self.assignments.get_mut(&task) {
                    assignment.hangs = hangs;
                }
            }
            Change::Standbys(task, standbys) => {
                if let Some(assignment) = self.assignments.get_mut(&task) {
                    assignment.standbys = standbys;
                }
            }
            Change::Account(account) => drop(self.accounts.insert(account.name.clone(), account)),
            Change::DecoyKey(key) => self.decoy_key = Some(key),
            Change::AccountGone(name) => drop(self.accounts.remove(&name)),
            Change::Draining(id, true) => _ = self.draining.insert(id),
            Change::Draining(id, false) => _ = self.draining.remove(&id),
            Change::Enforced(shard, version) => self.note_enforced(shard, version, false),
            Change::EnforcedButStaged((shard, version)) => self.note_enforced(shard, version, true),
            Change::Served(token) => {
                self.served.push_back(token);
                if self.served.len() > SERVED_TOKENS {
                    self.served.pop_front();
                }
            }
        }
    }

    fn use_spaces_below(&mut self, end: u32) {
        self.spaces_used = self.spaces_used.max(end - FIRST_SPACE);
    }

    fn unassign(&mut self, job: &Job) {
        for (task, _) in job.tasks() {
            self.assignments.remove(&task);
        }
    }
}
