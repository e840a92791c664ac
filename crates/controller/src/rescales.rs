//! Seeing rescales through, by what the workers say of the new tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::{Catalog, Change, Job, WorkerId};

use super::last_heartbeat::LastHeartbeat;

/// How often a job is looked at that only has old changelogs left to let go of.
const SLOW_ROUND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Rescales {
    next_slow_round: Duration,
}

impl Rescales {
    /// The steps that are due.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        catalog: &Catalog,
        heartbeats: &BTreeMap<WorkerId, LastHeartbeat>,
    ) -> Vec<Change> {
        let is_slow_round = now >= self.next_slow_round;
        if is_slow_round {
            self.next_slow_round = now + SLOW_ROUND;
        }
        let heartbeat_of = |task| heartbeats.get(&catalog.assignments.get(&task)?.worker);
        let report_of = |task| heartbeat_of(task)?.handovers.get(&task);
        let is_failing =
            |task| heartbeat_of(task).is_some_and(|it| it.failing_tasks.contains(&task));
        // There is no way back once the old tasks are told to close, and one that fails at a shuffled event never would.
        let is_held_up = |job: &Job| {
            let is_early =
                job.lineage.rescale.iter().any(|it| it.replaced.is_some() && it.started == 0);
            let old = is_early.then(|| catalog.outgoing(job)).flatten();
            old.is_some_and(|old| {
                old.tasks().any(|(task, _)| old.reads_only_shuffles(task) && is_failing(task))
            })
        };
        let jobs =
            catalog.jobs.values().filter(|job| is_slow_round || job.lineage.rescale.is_some());
        jobs.filter(|job| !is_held_up(job))
            .flat_map(|job| catalog.advance_rescale(job, report_of))
            .collect()
    }
}
