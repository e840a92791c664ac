//! What passes between a worker and the controller: duties one way, reports the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Job, JobId, TaskId};

/// Everything that one worker should be doing. It stops whatever is not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duties {
    /// Its part in each task.
    pub tasks: BTreeMap<TaskId, Duty>,
    /// The jobs of those tasks.
    pub jobs: BTreeMap<JobId, Arc<Job>>,
}

/// A worker's part in one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// Fence with this claim and run. A new claim for a task that is running means fence again.
    Run {
        /// See [`Assignment::claim`](crate::Assignment::claim).
        claim: u64,
    },
    /// Follow its state, and write nothing.
    Standby,
}

/// How far a worker is with a [`Duty`].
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
    /// The instance that its fence gave it, or 0 before that.
    pub instance: u64,
    /// How many markers that instance has saved.
    pub markers: u64,
    /// How many input records it has yet to process.
    pub lag: u64,
    /// Its event time, in milliseconds since the Unix epoch.
    pub watermark_ms: Option<i64>,
    /// The input partition that holds its watermark back.
    pub held_by: Option<String>,
    /// Its last failure.
    pub error: Option<String>,
}
