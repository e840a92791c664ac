//! What placement needs of a worker's last beat.

use std::collections::BTreeSet;

use crate::{JobId, Phase, TaskId, TaskReport, WorkerBeat};

#[derive(Default)]
pub(crate) struct Word {
    /// The tasks with which it has caught up as a standby, each under a revision of its job.
    pub following: BTreeSet<(TaskId, u32)>,
    /// The revisions of jobs of which it has a task or standby that has failed lately.
    pub failing: BTreeSet<(JobId, u32)>,
    /// Whether it waits to be rid of its tasks, so that it can stop.
    pub is_leaving: bool,
}

impl Word {
    pub fn of(beat: &WorkerBeat) -> Self {
        let that = |is_so: fn(&TaskReport) -> bool| {
            beat.reports.iter().filter(move |it| is_so(&it.1)).map(|it| (it.0, it.1.revision))
        };
        Self {
            following: that(|it| it.phase == Phase::Following && it.hang.is_none()).collect(),
            failing: that(|it| it.error.is_some()).map(|(task, it)| (task.job, it)).collect(),
            is_leaving: beat.leaving,
        }
    }
}
