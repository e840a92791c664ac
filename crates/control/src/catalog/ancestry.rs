//! Generations: how the catalog lists a job that is being rescaled, or has been.
//!
//! A rescale does not change tasks. It adds a *generation* of the job: a second [`Job`] of the same
//! name, with its own id, tasks, writers and spaces. Each new task is the *child* of the old tasks
//! whose partitions or key groups it takes over. Once no child reads anything of its *parents* but
//! state on demand, the old generation is removed like any job, except for its changelogs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tagline_log::HolderId;

use crate::{Catalog, Job, JobId, Plan, TaskId};

/// What a job has from its earlier generations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The id that it was started with.
    pub origin: JobId,
    /// Set for as long as the generation before it is listed too.
    pub rescale: Option<Rescale>,
    /// The spaces of earlier generations' changelogs that its tasks may still read, oldest first.
    /// Nothing writes, holds or trims them.
    pub inherited: Vec<u32>,
}

/// A rescale that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rescale {
    /// The generation that is being replaced.
    pub from: JobId,
    /// Each task of either generation is in exactly one. Later stages come first.
    pub handoffs: Vec<Handoff>,
}

/// The fewest tasks that can be replaced without any other task having to wait. All are on one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    /// The first stage that they run.
    pub stage: u32,
    /// The indexes of the old tasks.
    pub parents: Vec<u32>,
    /// The indexes of the new ones.
    pub children: Vec<u32>,
}

impl Ancestry {
    /// That of a job which has never been rescaled.
    pub fn first(origin: JobId) -> Self {
        Self { origin, rescale: None, inherited: Vec::new() }
    }
}

impl Job {
    /// The name under which its tasks keep their input partitions from being trimmed. It is the same
    /// in every generation, so a child raises its parent's holds. An input partition on which the job
    /// has no hold yet is not trimmed.
    pub fn input_holder(&self) -> HolderId {
        TaskId { job: self.ancestry.origin, index: u32::MAX }.holder()
    }

    /// The parents and the children of each handoff of a rescale that is under way.
    pub fn handoffs(&self) -> impl Iterator<Item = (u32, Vec<TaskId>, Vec<TaskId>)> {
        let ids =
            |job, indexes: &[u32]| indexes.iter().map(|&index| TaskId { job, index }).collect();
        self.ancestry.rescale.iter().flat_map(move |Rescale { from, handoffs }| {
            handoffs.iter().map(move |handoff| {
                (handoff.stage, ids(*from, &handoff.parents), ids(self.id, &handoff.children))
            })
        })
    }
}

impl Catalog {
    /// Each job once: without the generations that are being replaced.
    pub fn current_jobs(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.jobs.values().filter(|job| !self.is_superseded(job.id))
    }

    /// The generation that `job` is replacing, if a rescale is under way.
    pub fn predecessor(&self, job: &Job) -> Option<&Arc<Job>> {
        self.jobs.get(&job.ancestry.rescale.as_ref()?.from)
    }

    /// Whether a later generation is replacing this one.
    pub fn is_superseded(&self, job: JobId) -> bool {
        let mut rescales =
            self.jobs.range(job..).filter_map(|(_, it)| it.ancestry.rescale.as_ref());
        rescales.any(|rescale| rescale.from == job)
    }

    /// Whether a hold belongs to a job that is gone in all of its generations.
    pub fn is_abandoned(&self, holder: HolderId) -> bool {
        self.is_removed(JobId::of_holder(holder))
            && !self.jobs.values().any(|job| job.input_holder() == holder)
    }

    /// The predecessor of `job` with its own tasks, and with all else as `job` has it. So whatever
    /// stops, resumes or upgrades a job does the same to the generation that it is replacing.
    pub(super) fn predecessor_in_step(&self, job: &Job) -> Option<Job> {
        let Job { id, plan, first_space, ancestry, .. } = Job::clone(self.predecessor(job)?);
        let plan = Plan { tasks: plan.tasks, layout: plan.layout, ..job.plan.clone() };
        Some(Job { id, plan, first_space, ancestry, ..job.clone() })
    }
}
