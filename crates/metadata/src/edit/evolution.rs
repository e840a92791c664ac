//! The rules for upgrades that change what a job stores.
//!
//! Only a program that has the job's code can judge whether its state can be carried over. The controller
//! sees to it that this was judged against the job as it still is.

use serde::{Deserialize, Serialize};

use super::Rejection;
use crate::{Catalog, Job, JobId, Release};

/// The terms on which a job's state changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evolution {
    /// The change can be rolled back.
    OnTrial,
    /// It cannot. With the job's present release, this finalizes the change that is on trial.
    Final,
    /// The change that is on trial is undone.
    Rollback,
}

impl Catalog {
    pub(super) fn evolve_job(
        &self,
        name: &str,
        from: (JobId, u32),
        release: &Release,
        schema_history: &[u8],
        step: Evolution,
    ) -> Result<Job, Rejection> {
        let mut job = self.upgradable_job(name)?;
        let is_behind =
            |(task, _)| self.assignments.get(&task).is_some_and(|it| it.revision != job.revision);
        if job.plan.release == *release && job.schema_history == schema_history {
            return Ok(job);
        } else if from != (job.id, job.revision) {
            return Err(Rejection::Outdated(name.into()));
        } else if job.plan.release == *release && job.tasks().any(is_behind) {
            return Err(Rejection::RollingOut(name.into()));
        }
        self.check_some_worker_has(&job, release)?;
        let before = std::mem::replace(&mut job.plan.release, release.clone());
        let previous = match step {
            Evolution::OnTrial => Some(before),
            Evolution::Final => None,
            Evolution::Rollback => Some(release.clone()),
        };
        Ok(Job {
            revision: job.revision + 1,
            previous,
            schema_history: schema_history.into(),
            ..job
        })
    }
}
