//! Which tasks get a standby although their job has none, if the cluster's settings ask for that.
//!
//! A takeover loads an index of every key, which takes longer the more there are. So a task with many gets a standby
//! that keeps those indexes and little else. State that is not fetched on demand would have to be kept whole, which
//! is left to the job's owner to ask for. So is a standby on the task's own machine, which would die with it.

use std::collections::{BTreeMap, BTreeSet};

use tagline_metadata::{Catalog, TaskId, WorkerId};

use super::last_heartbeat::LastHeartbeat;

/// About five million of billing's impressions, whose indexes take a third of a second to load.
const LEAST_BYTES: u64 = 128 << 20;

#[derive(Default)]
pub(crate) struct AutoStandbys {
    /// Each task's last measurement. It stands while the task moves, or has no worker.
    bytes: BTreeMap<TaskId, u64>,
    tasks: BTreeSet<TaskId>,
}

impl AutoStandbys {
    pub fn has(&self, task: TaskId) -> bool {
        self.tasks.contains(&task)
    }

    /// Takes in the workers' latest measurements, and says whether any task gains or loses its standby.
    pub fn review(&mut self, catalog: &Catalog, words: &BTreeMap<WorkerId, LastHeartbeat>) -> bool {
        self.bytes.extend(words.values().flat_map(|word| word.on_demand_bytes.iter().copied()));
        self.bytes.retain(|task, _| catalog.assignments.contains_key(task));
        let mut hosts = catalog.workers.values().map(|worker| &worker.host);
        let first_host = hosts.next();
        let is_on = catalog.settings.auto_standbys && hosts.any(|it| Some(it) != first_host);
        // One that is built stays until the state has halved.
        let is_due = |(task, bytes): &(&TaskId, &u64)| {
            let has_one = !catalog.assignments[*task].standbys.is_empty();
            is_on && **bytes >= LEAST_BYTES >> u32::from(has_one)
        };
        let tasks = self.bytes.iter().filter(is_due).map(|(&task, _)| task).collect();
        std::mem::replace(&mut self.tasks, tasks) != self.tasks
    }
}
