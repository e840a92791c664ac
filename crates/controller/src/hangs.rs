//! Deciding when to replace tasks whose thread hangs, although their worker's beats go on.
//!
//! A worker reports a thread that has stopped turning, and which task it stopped in. The others on
//! that thread are replaced at once. So is the culprit, the first two times. From then on it has a
//! thread to itself, and each attempt is given four times as long as the last, so a record that is
//! only slow gets done in the end, and one that never ends costs a few threads a day.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_metadata::protocol::WorkerHeartbeat;
use tagline_metadata::{AssignedTask, Catalog, Change, Hang, TaskId, WorkerId};

/// How long a hang must have been reported. By then other workers have reported theirs.
const CONFIRM_AFTER: Duration = Duration::from_millis(450);
/// The same when most workers hang at once. The cause is then outside them, such as a service that
/// the job calls, and takeovers would not help.
const COMMON_CONFIRM_AFTER: Duration = Duration::from_secs(60);
/// A task that has not hung for so long has its count cleared.
const FORGIVE_AFTER: Duration = Duration::from_secs(600);

struct Sighting {
    hang: Hang,
    since: Duration,
}

pub(crate) struct Hangs {
    /// Only workers that report a hung task are listed.
    reported: BTreeMap<WorkerId, BTreeMap<TaskId, Sighting>>,
    /// When each task that has a count in the catalog was last known to hang.
    last_hung: BTreeMap<TaskId, Duration>,
}

impl Hangs {
    pub fn new(now: Duration, catalog: &Catalog) -> Self {
        let counted = catalog.assignments.iter().filter(|(_, assignment)| assignment.hangs > 0);
        Self { reported: BTreeMap::new(), last_hung: counted.map(|it| (*it.0, now)).collect() }
    }

    pub fn handle_beat(&mut self, now: Duration, worker: WorkerId, beat: &WorkerHeartbeat) {
        let before = self.reported.remove(&worker).unwrap_or_default();
        for (task, report) in &beat.reports {
            let Some(hang) = report.hang.filter(|hang| hang.duty != AssignedTask::Standby) else {
                continue;
            };
            let earlier = before.get(task).filter(|sighting| sighting.hang == hang);
            let since = earlier.map_or(now, |sighting| sighting.since);
            self.reported.entry(worker).or_default().insert(*task, Sighting { hang, since });
            if let Some(at) = self.last_hung.get_mut(task).filter(|_| hang.is_culprit) {
                *at = now;
            }
        }
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.reported.remove(&worker);
    }

    /// The tasks to replace now, each with whether it is the culprit.
    pub fn overdue(&self, now: Duration, catalog: &Catalog) -> BTreeMap<TaskId, bool> {
        let sightings = self.reported.values().flatten();
        let current = sightings.filter_map(|(&task, sighting)| {
            let assignment = catalog.assignments.get(&task)?;
            let is_current = sighting.hang.duty == AssignedTask::Run { claim: assignment.claim };
            is_current.then_some((task, sighting, assignment))
        });
        let waited =
            |&(_, sighting, assignment): &(_, &Sighting, &tagline_metadata::Assignment)| {
                let repeats = assignment.hangs.saturating_sub(1).min(10);
                let backoff = Duration::from_secs(4_u64.pow(repeats) - 1);
                now >= sighting.since
                    + CONFIRM_AFTER
                    + backoff * u32::from(sighting.hang.is_culprit)
            };
        let mut due = Vec::from_iter(current.clone().filter(waited));
        // Tasks that are known to hang say nothing of their workers.
        let afflicted = current.filter(|(.., assignment)| assignment.hangs < 2);
        let afflicted = BTreeSet::from_iter(afflicted.map(|(.., assignment)| assignment.worker));
        if !due.is_empty() && afflicted.len() > 1 {
            let employed = BTreeSet::from_iter(catalog.assignments.values().map(|it| it.worker));
            if 2 * afflicted.len() > employed.len() {
                due.retain(|(_, sighting, _)| now >= sighting.since + COMMON_CONFIRM_AFTER);
            }
        }
        due.into_iter().map(|(task, sighting, _)| (task, sighting.hang.is_culprit)).collect()
    }

    /// Counts a hang against a task that is being replaced for it.
    pub fn blame(&mut self, now: Duration, catalog: &Catalog, task: TaskId) -> Change {
        self.last_hung.insert(task, now);
        Change::Hangs(task, catalog.assignments[&task].hangs.saturating_add(1))
    }

    /// Clears the counts of tasks that have got over their hangs.
    pub fn forgive(&mut self, now: Duration) -> Vec<Change> {
        let forgiven = self.last_hung.extract_if(.., |_, at| now >= *at + FORGIVE_AFTER);
        forgiven.map(|(task, _)| Change::Hangs(task, 0)).collect()
    }
}
