//! A cluster's state now, as `tagline status --json` prints it.

pub(crate) mod certificates;
mod collect;
mod disks;
pub(crate) mod drains;
mod full_disks;
mod halts;
mod inputs;
mod losses;
mod lost_moves;
pub(crate) mod racks;
pub(crate) mod relays;
mod room;
mod stalls;
mod stops;

use std::collections::BTreeMap;

use serde::Serialize;
use tagline_log::{ClockNotice, ClockSkew, NodeId, ShardId};

use crate::{InputReport, TaskId, TaskReport, WorkerId};

pub use room::JobReach;

/// The whole picture.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The cluster's name.
    pub cluster: String,
    /// The id that it was given when it was created.
    pub cluster_id: String,
    /// The format that it uses.
    pub format: u32,
    /// The node that acts as the controller.
    pub controller: Option<NodeId>,
    /// Whether it may yet move tasks or replicas, although nothing more happens.
    pub is_placing: bool,
    /// Whether any node had the catalog. If not, workers, jobs and tasks are missing from this.
    pub has_catalog: bool,
    /// Log nodes, then workers.
    pub nodes: Vec<NodeStatus>,
    /// The control shard, then the data shards.
    pub shards: Vec<ShardStatus>,
    /// Jobs, running or stopped.
    pub jobs: Vec<JobStatus>,
    /// The tasks of the running jobs.
    pub tasks: Vec<TaskStatus>,
    /// What needs a person's attention, and what to do about it.
    pub warnings: Vec<String>,
}

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It holds replicas of shards.
    Log,
    /// It runs tasks.
    Worker,
}

pub(crate) fn symptom_warning(node: u32, symptom: tagline_log::Symptom) -> String {
    format!("node {node} avoids leading, because {symptom}: check its machine")
}

/// One process.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Unique among log nodes and workers together.
    pub id: u32,
    /// What it is for.
    pub role: Role,
    /// A worker's name.
    pub name: Option<String>,
    /// Its process id on its own machine, or 0 if it never said.
    pub pid: u32,
    /// Where it is.
    pub address: String,
    /// Its rack.
    pub rack: String,
    /// Its folder.
    pub dir: String,
    /// Whether it answered just now or, for a worker, was heard within the last second.
    pub up: bool,
    /// Whether it is to hold nothing.
    pub draining: bool,
    /// The newest format that its build can work in, as it last said.
    pub newest_format: u32,
    /// The jobs that a worker can run.
    pub codes: Vec<String>,
    /// What a log node's files take.
    pub disk_bytes: u64,
    /// How much more they can take before it refuses producers.
    pub room_bytes: u64,
    /// What a log node has written since it started.
    pub written_bytes: u64,
    /// Whether a log node has no room for producers. They are refused if a shard cannot do without it.
    pub disk_full: bool,
    /// The room that it keeps for open transactions and rescales, if only that makes it full. The warnings say the same.
    #[serde(skip)]
    pub kept_bytes: u64,
    /// Why a log node avoids leading, if it does. The warnings say the same.
    #[serde(skip)]
    pub symptom: Option<tagline_log::Symptom>,
}

/// One shard.
#[derive(Clone, Debug, Serialize)]
pub struct ShardStatus {
    /// The shard.
    pub id: ShardId,
    /// The node that says it leads.
    pub leader: Option<NodeId>,
    /// Its voters.
    pub replicas: Vec<NodeId>,
    /// The voters that answered, have all that they may ever have acknowledged, and are within two
    /// seconds of their leader.
    pub in_sync: Vec<NodeId>,
    /// The nodes that it should be on, its preferred leader first.
    pub wanted: Vec<NodeId>,
    /// The format that its leader has switched to.
    pub format: Option<u32>,
    /// The highest Raft term that a replica reported.
    pub term: u64,
    /// The records that it has saved in its life.
    pub records: u64,
    /// The bytes in those records.
    pub bytes: u64,
    /// The appends and fences that it refused because their sender had been replaced.
    pub fenced_appends: u64,
    /// Set while it refuses producers because it does not believe its nodes' clocks.
    pub clock_skew: Option<ClockSkew>,
    /// Set while it holds watermarks back, or refuses a producer whose clock is far ahead.
    pub clock_notice: Option<ClockNotice>,
    /// The nodes whose replica has halted and been mended from its peers, since they started.
    pub mended: Vec<NodeId>,
}

/// The warning about the first shard that has a [`ClockNotice`].
pub(crate) fn clock_notice(shards: &[ShardStatus]) -> Option<String> {
    shards.iter().find_map(|shard| Some(format!("on shard {}, {}", shard.id, shard.clock_notice?)))
}

/// Fails if the clocks that these shards have yet to believe cannot all be right. `status` shows
/// only one shard's, and an operator who has checked those has not confirmed another time.
pub fn check_clocks_agree(unconfirmed: &[(ShardId, ClockSkew)]) -> Result<(), String> {
    /// An idle shard's reading can be a minute old.
    const TOLERANCE_MS: u64 = 5 * 60_000;
    let clocks = unconfirmed.iter().map(|(shard, skew)| (skew.wall_ms, shard));
    match clocks.clone().min().zip(clocks.max()) {
        Some(((early_ms, early), (late_ms, late))) if late_ms - early_ms > TOLERANCE_MS => {
            Err(format!(
                "the clocks of shard {late}'s nodes are {} minutes ahead of those of shard \
                 {early}'s, so some are wrong, and none was accepted. Put them right, and run this \
                 again",
                (late_ms - early_ms) / 60_000
            ))
        }
        _ => Ok(()),
    }
}

/// One job.
#[derive(Clone, Debug, Serialize)]
pub struct JobStatus {
    /// Its name.
    pub name: String,
    /// Its code.
    pub kind: String,
    /// The version of that code.
    pub version: u32,
    /// How many releases it has had: an upgrade or a rollback makes one more.
    pub revision: u32,
    /// The version that a rollback would return to.
    pub previous_version: Option<u32>,
    /// Why its rollout has halted, if it has.
    pub rollout_failure: Option<String>,
    /// Whether it is being rescaled. Its old tasks are listed as a job of their own meanwhile.
    pub is_rescaling: bool,
    /// Whether it should be running.
    pub running: bool,
    /// Its parameters.
    pub params: BTreeMap<String, String>,
    /// How many tasks it has.
    pub tasks: usize,
    /// How many of them are processing input.
    pub tasks_running: usize,
    /// How many of those run its present revision.
    pub tasks_current: usize,
    /// How many standbys each should have.
    pub standbys: u32,
    /// The sum of its tasks' lags, also while it is stopped.
    pub lag: u64,
    /// How many of its tasks are [stalled](TaskStatus::stalled).
    pub tasks_stalled: usize,
    /// How many the log did not answer about. Their lag is only their own word, and they may be
    /// stalled.
    pub tasks_unconfirmed: usize,
    /// The longest that any of its tasks has had input [waiting](TaskStatus::waiting_ms).
    pub waiting_ms: u64,
    /// The least watermark of its input partitions, if they all have one.
    pub watermark_ms: Option<i64>,
    /// What its windows wait for: that partition, or a task that is not running.
    pub held_by: Option<String>,
    /// How far the highest watermark of its input partitions is ahead of the log's time.
    pub watermark_lead_ms: i64,
    /// By how much the lowest holds its windows back. Zero while a task is down or far behind.
    pub watermark_delay_ms: i64,
    /// What its running tasks have seen in each stream that it reads.
    pub inputs: Vec<InputReport>,
    /// How far back it reaches, if its running tasks hold state for a grace.
    pub reach: Option<JobReach>,
    /// Those of the [cluster's warnings](Status::warnings) that are about its input, or the state that this leads to.
    pub warnings: Vec<String>,
}

/// One task.
#[derive(Clone, Debug, Serialize)]
pub struct TaskStatus {
    /// Its id.
    #[serde(skip)]
    pub id: TaskId,
    /// Its job's name.
    pub job: String,
    /// Its name.
    pub name: String,
    /// Its home.
    pub shard: ShardId,
    /// The partitions that it has, of the streams that its stage reads or writes.
    pub partitions: Vec<u32>,
    /// The worker that should run it.
    pub worker: Option<WorkerId>,
    /// What that worker says. All zeros, and `waiting`, if it has said nothing lately. The lag is
    /// the log's own figure, unless the task is committing or the log did not answer.
    #[serde(flatten)]
    pub report: TaskReport,
    /// For how long the log has had input for it, and no commit.
    /// Zero while it commits.
    pub waiting_ms: u64,
    /// Whether that has been five seconds or more.
    pub stalled: bool,
    /// The workers that should follow its state.
    pub standbys: Vec<WorkerId>,
    /// Those of them that have caught up.
    pub standbys_ready: Vec<WorkerId>,
}
