//! What passes between a worker and the controller: duties one way, reports the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, NodeId};

use crate::{HandoverReport, InputReport, Job, JobId, TaskId};

/// Everything that one worker should be doing. It stops whatever is not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedTasks {
    /// Its part in each task.
    pub tasks: BTreeMap<TaskId, AssignedTask>,
    /// The jobs of those tasks.
    pub jobs: BTreeMap<JobId, Arc<Job>>,
    /// The [`Assignment::hangs`](crate::Assignment::hangs) of those that have any.
    pub hangs: BTreeMap<TaskId, u32>,
    /// When the worker sent the beat that they answer, by its own clock. No restore before then can
    /// have undone them.
    #[serde(skip)]
    pub asked_at: Duration,
    /// How often the worker has found a controller again. The log may have been rolled back each time.
    #[serde(skip)]
    pub reconnections: u32,
    /// The version of the controller's topology. A worker that has an older one asks for this one.
    pub topology_version: u64,
    /// The format that the cluster uses.
    #[serde(with = "FieldSince::<21>")]
    pub format: u32,
    /// The space of each stream that one job reads and another has written, and whether that one still does.
    #[serde(with = "FieldSince::<22>")]
    pub job_outputs: BTreeMap<u32, bool>,
}

/// A worker's part in one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AssignedTask {
    /// Fence with this claim and run. A new claim for a task that is running means fence again.
    Run {
        /// See [`Assignment::claim`](crate::Assignment::claim).
        claim: u64,
    },
    /// Follow its state, and write nothing.
    Standby,
}

/// How far a worker is with a [`AssignedTask`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// No worker has taken it up.
    Waiting,
    /// It is fencing, or reading the task's state.
    #[default]
    Restoring,
    /// It has the state, and is processing input.
    Running,
    /// It is a standby that has caught up, so a takeover would be quick.
    Following,
    /// The task failed, and will be tried again.
    Failed,
}

/// What a worker says of one task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskReport {
    /// How far it is.
    pub phase: Phase,
    /// The [revision](Job::revision) of its job that it was made from.
    pub revision: u32,
    /// The instance that its fence gave it, or 0 before that.
    pub instance: u64,
    /// How many markers that instance has saved.
    pub markers: u64,
    /// Whether it has a further marker that is not saved yet.
    pub is_committing: bool,
    /// How many records and shuffled events it has processed.
    pub records: u64,
    /// How long its markers with output came after their input.
    pub latencies: Latencies,
    /// What it would take to log all its state.
    pub state_bytes: u64,
    /// Its share of its worker's memory, with what the process needs on its behalf.
    pub memory_bytes: u64,
    /// The thousandths of a core that it takes, once it has run for a few seconds.
    pub millicores: Option<u32>,
    /// When the figures above were taken, by a clock of the worker's that is good only for rates.
    pub counted_at_ms: u64,
    /// How many input records it has yet to process.
    pub lag: u64,
    /// Its event time, in milliseconds since the Unix epoch.
    pub watermark_ms: Option<i64>,
    /// The input partition that holds its watermark back, unless a shuffle does.
    pub held_by: Option<String>,
    /// What it has seen in each stream that it reads.
    pub inputs: Vec<InputReport>,
    /// If the log refused its fence, the claim that outranked it.
    pub higher_claim: Option<u64>,
    /// Its last failure.
    pub error: Option<String>,
    /// Set if its thread has stopped turning. The rest is then the last that it said.
    pub hang: Option<Hang>,
    /// Its claim, if that may be from before a restore. It waits until it is given another.
    pub doubted_claim: Option<u64>,
    /// The [nodes that its thread needs](tagline_log::Session::missed_nodes) and cannot reach.
    pub missed_nodes: BTreeSet<NodeId>,
    /// How many slices of its changelog it has read. It is kept up only while it is restoring.
    pub restored_slices: u64,
    /// Set if its job has been rescaled, unless the log may not have all that the task has done.
    pub handover: Option<HandoverReport>,
    /// Set if it holds state for the job's grace.
    #[serde(with = "FieldSince::<22>")]
    pub reach: Option<crate::Reach>,
    /// The part of its state of which a takeover reads only the indexes.
    #[serde(with = "FieldSince::<22>")]
    pub on_demand_bytes: u64,
    /// The schema that it has been waiting for, and why.
    #[serde(with = "FieldSince::<23>")]
    pub awaited_schema: Option<String>,
    /// The [`AssignedTasks::reconnections`] since which the log has confirmed that.
    #[serde(skip)]
    pub reconnections: u32,
}

/// Says that a task is on a thread that has stopped turning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hang {
    /// The duty that the thread had for it.
    pub duty: AssignedTask,
    /// Whether the thread stopped in this task's turn.
    pub is_culprit: bool,
}

/// A histogram that is small enough for every beat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// How many fell under each of [`Latencies::BOUNDS_MS`] and no lower one, and then the rest.
    pub counts: [u64; Latencies::BOUNDS_MS.len() + 1],
    /// Their sum.
    pub sum_us: u64,
}

impl Latencies {
    /// Where each bucket ends.
    pub const BOUNDS_MS: [u32; 16] =
        [1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100, 200, 500, 1_000, 3_000, 10_000];

    /// Counts one more.
    pub fn record(&mut self, latency: Duration) {
        let us = u64::try_from(latency.as_micros()).unwrap_or(u64::MAX);
        self.counts[Self::bucket(us)] += 1;
        self.sum_us = self.sum_us.saturating_add(us);
    }

    /// Which of the counts a latency of so many microseconds belongs to.
    pub fn bucket(us: u64) -> usize {
        Self::BOUNDS_MS.partition_point(|&ms| u64::from(ms) * 1_000 < us)
    }
}
