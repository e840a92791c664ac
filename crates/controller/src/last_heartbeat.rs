//! What placement needs of a worker's last beat.

use std::collections::{BTreeMap, BTreeSet};

use tagline_metadata::protocol::WorkerHeartbeat;
use tagline_metadata::{HandoverReport, JobId, Phase, TaskId, TaskReport};

use super::weights::Usage;

/// No task is believed to take more, so that sums cannot overflow.
const MAX_BYTES: u64 = 1 << 44;

#[derive(Default)]
pub(crate) struct LastHeartbeat {
    /// The tasks with which it has caught up as a standby, each under a revision of its job.
    pub following: BTreeSet<(TaskId, u32)>,
    /// The revisions of jobs of which it has a task or standby that has failed lately.
    pub failing: BTreeSet<(JobId, u32)>,
    /// Those tasks themselves.
    pub failing_tasks: BTreeSet<TaskId>,
    /// What its running tasks take.
    pub usage: Vec<(TaskId, Usage)>,
    /// The state of each running task that has mostly such as is fetched on demand.
    pub on_demand_bytes: Vec<(TaskId, u64)>,
    /// What its tasks say of their jobs' rescales.
    pub handovers: BTreeMap<TaskId, HandoverReport>,
    /// Whether it waits to be rid of its tasks, so that it can stop.
    pub is_leaving: bool,
}

impl LastHeartbeat {
    pub fn of(beat: &WorkerHeartbeat) -> Self {
        let that = |is_so: fn(&TaskReport) -> bool| {
            beat.reports.iter().filter(move |it| is_so(&it.1)).map(|it| (it.0, it.1.revision))
        };
        let usage = beat.reports.iter().filter_map(|(task, report)| {
            let millicores = report.millicores.filter(|_| report.phase == Phase::Running)?;
            // State that its present worker has spilled would want memory on another.
            let bytes = report.memory_bytes.max(report.state_bytes);
            Some((*task, [millicores.into(), bytes.min(MAX_BYTES)]))
        });
        let on_demand_bytes = beat.reports.iter().filter_map(|(task, report)| {
            let is_most = report.on_demand_bytes >= report.state_bytes / 4 * 3;
            let bytes = if is_most { report.on_demand_bytes } else { 0 };
            (report.phase == Phase::Running && report.state_bytes > 0).then_some((*task, bytes))
        });
        let handovers = beat.reports.iter().filter_map(|it| Some((it.0, it.1.handover.clone()?)));
        Self {
            handovers: handovers.collect(),
            usage: usage.collect(),
            on_demand_bytes: on_demand_bytes.collect(),
            following: that(|it| it.phase == Phase::Following && it.hang.is_none()).collect(),
            failing: that(|it| it.error.is_some()).map(|(task, it)| (task.job, it)).collect(),
            failing_tasks: that(|it| it.error.is_some()).map(|it| it.0).collect(),
            is_leaving: beat.leaving,
        }
    }
}
