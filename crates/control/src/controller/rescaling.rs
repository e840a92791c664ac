//! Seeing a rescale through, a few [handoffs](crate::Handoff) at a time.
//!
//! 1. The children of a handoff are given to workers, where they follow their parents' changelogs.
//! 2. Once all of them have caught up, the parents are told to close.
//! 3. Each child starts by itself when it has read its parents' last markers.
//!
//! Only speed depends on the order of these steps. Later stages go first, because what a new task
//! shuffles is read by new tasks only. The controller keeps nothing about a rescale in memory, so the
//! next one goes on from the catalog and the workers' reports.

use std::collections::BTreeSet;

use super::placement::Scene;
use crate::{Ancestry, Change, Job, TaskId};

/// So many children may be catching up at once, or one for each worker if that is more. One that merges
/// several parents counts for as many.
const WARMING_AT_ONCE: usize = 16;

/// What the rescales that are under way need next.
#[derive(Default)]
pub(super) struct Steps {
    /// Children whose turn to get a worker has not come.
    pub held_back: BTreeSet<TaskId>,
    pub changes: Vec<Change>,
}

pub(super) fn next_steps(scene: &Scene) -> Steps {
    let mut steps = Steps::default();
    for job in scene.catalog.jobs.values().filter(|job| job.running) {
        steps.advance_handoffs(scene, job);
        steps.changes.extend(let_go(scene, job).into_iter().flatten());
    }
    steps
}

impl Steps {
    fn advance_handoffs(&mut self, scene: &Scene, job: &Job) {
        let catalog = scene.catalog;
        let (limit, mut warming) = (WARMING_AT_ONCE.max(scene.words.len()), 0);
        let mut unfinished_stage = None;
        for (stage, parents, children) in job.handoffs() {
            let is_ready = |task: &TaskId| {
                let worker = catalog.assignments.get(task).map(|it| it.worker);
                worker.is_some_and(|worker| scene.follows(worker, *task))
            };
            let runs = |&task: &TaskId| scene.word_of(task).is_some_and(|word| word.runs(task));
            if children.iter().all(runs) && catalog.closing.contains(&parents[0]) {
                continue;
            }
            let is_next = *unfinished_stage.get_or_insert(stage) == stage;
            if catalog.closing.contains(&parents[0]) {
                continue;
            } else if is_next && children.iter().all(|task| is_ready(task) || runs(task)) {
                self.changes.extend(parents.into_iter().map(Change::Close));
            } else if warming < limit {
                warming += children.len().max(parents.len());
            } else {
                let is_new = |task: &TaskId| !catalog.assignments.contains_key(task);
                self.held_back.extend(children.into_iter().filter(is_new));
            }
        }
    }
}

/// Removes what no task of the job needs any more: the generation before it, and old changelogs.
fn let_go(scene: &Scene, job: &Job) -> Option<Vec<Change>> {
    let Ancestry { origin, rescale, inherited } = &job.ancestry;
    if inherited.is_empty() || scene.catalog.is_superseded(job.id) {
        return None;
    }
    let needs = job.tasks().map(|(task, _)| scene.word_of(task)?.oldest_changelog(task));
    let oldest = needs.min().flatten()?;
    let kept = Vec::from_iter(inherited.iter().copied().filter(|&space| space >= oldest));
    if rescale.is_none() && kept == *inherited {
        return None;
    } else if rescale.is_some() {
        tracing::info!(job = job.plan.name, tasks = job.plan.tasks.len(), "rescaled");
    }
    let ancestry = Ancestry { origin: *origin, rescale: None, inherited: kept };
    let removal = rescale.iter().map(|rescale| Change::JobGone(rescale.from));
    Some([Job { ancestry, ..job.clone() }.into()].into_iter().chain(removal).collect())
}
