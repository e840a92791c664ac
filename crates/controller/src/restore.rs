//! Getting ahead again of the versions and claims that were in use before a restore.
//!
//! A catalog that is restored from a backup counts on from an old version. But workers that kept
//! running take no duties of a lower version than they have had, and a shard that has seen a claim
//! refuses every lower one. A controller that has merely been replaced sees the same signs, and
//! does no harm by acting on them, because it can save nothing.
//!
//! A worker that cannot tell whether a restore has undone its claim, and with it the plan that came
//! with it, asks for a new one.

use tagline_metadata::protocol::WorkerHeartbeat;
use tagline_metadata::{Catalog, Change};

/// No catalog gets this far, so a beat that names more is ignored.
pub(super) const MAX_VERSION: u64 = 1 << 62;

/// The changes that take `catalog` past every version and claim that the beat tells of.
pub(super) fn catch_up(catalog: &Catalog, beat: &WorkerHeartbeat) -> Vec<Change> {
    let (mut highest, mut changes) = (beat.version, Vec::new());
    for (task, report) in &beat.reports {
        if let Some(claim) = report.higher_claim
            && let Some(assignment) = catalog.assignments.get(task)
            && assignment.claim < claim
            && catalog.is_current(assignment.worker, assignment.claim)
        {
            highest = highest.max(claim);
            changes.push(Change::Assign(*task, assignment.worker, assignment.standbys.clone()));
        } else if let Some(assignment) = catalog.assignments.get(task)
            && report.doubted_claim == Some(assignment.claim)
            && catalog.is_current(assignment.worker, assignment.claim)
            // Otherwise the task is outdated, and is about to be given to a worker with the code.
            && beat.worker.can_run(&catalog.jobs[&task.job])
        {
            changes.push(Change::Assign(*task, assignment.worker, assignment.standbys.clone()));
        }
    }
    if highest > MAX_VERSION {
        return Vec::new();
    } else if highest > catalog.version {
        let version = catalog.version;
        tracing::warn!(version, highest, "the catalog is behind, as after a restore from a backup");
        changes.insert(0, Change::SkipVersion(highest));
    }
    changes
}
