//! Seeing rescales through, by what the workers say of the new tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::{Catalog, Change, WorkerId};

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
        let report_of =
            |task| heartbeats.get(&catalog.assignments.get(&task)?.worker)?.handovers.get(&task);
        let jobs =
            catalog.jobs.values().filter(|job| is_slow_round || job.lineage.rescale.is_some());
        jobs.flat_map(|job| catalog.advance_rescale(job, report_of)).collect()
    }
}
