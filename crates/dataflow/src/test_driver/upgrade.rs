//! Changing a rehearsed job's release, by the same rules as on a cluster.

use std::rc::Rc;

use tagline_metadata::{Change, Edit};

use super::Rehearsal;
use crate::api::Definition;
use crate::error::PlanError;
use crate::evolution::Rollout;
use crate::plan::PlannedJob;
use crate::task::Task;

impl Rehearsal {
    /// Has the job go on from what it has committed with this code, as `tagline job upgrade` does.
    /// Gives what that changes about what is stored, in words.
    pub fn upgrade(&mut self, definition: Definition) -> Result<Vec<String>, PlanError> {
        self.upgrade_with(definition, &[])
    }

    /// The same with these parameters, each a name and a value. The others stay.
    pub fn upgrade_with(
        &mut self,
        definition: Definition,
        params: &[(&str, &str)],
    ) -> Result<Vec<String>, PlanError> {
        let (job, before) = (self.planned.job.clone(), self.definition);
        let changes = params.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let params = definition.inherit(&job.plan.release.params, changes);
        let rollout = Rollout::upgrade(&job, &definition, &params, &[definition, before])?;
        self.roll_out(&rollout.edit, definition)?;
        if self.planned.job.revision != job.revision {
            self.previous = Some(before);
        }
        Ok(rollout.changes)
    }

    /// Undoes the last upgrade, as `tagline job rollback` does.
    pub fn roll_back(&mut self) -> Result<(), PlanError> {
        let job = &self.planned.job;
        let previous = self.previous.filter(|_| job.previous.as_ref() != Some(&job.plan.release));
        self.roll_out(&Rollout::rollback(job)?.edit, previous.unwrap_or(self.definition))
    }

    /// Makes an upgrade that changed what is stored final, as `tagline job finalize` does.
    pub fn finalize(&mut self) -> Result<(), PlanError> {
        let rollout = Rollout::finalize(&self.planned.job)?;
        rollout.map_or(Ok(()), |rollout| self.roll_out(&rollout.edit, self.definition))
    }

    /// Does what `tagline upgrade finish` does.
    #[doc(hidden)]
    pub fn raise_format(&mut self) {
        self.format = tagline_log::format::FORMAT;
        self.catalog.apply(&Change::Format(self.format));
        self.tasks.iter_mut().for_each(|it| it.task.note_format(self.format));
    }

    /// The catalog has no workers, so there the job counts as stopped.
    fn roll_out(&mut self, edit: &Edit, definition: Definition) -> Result<(), PlanError> {
        let mut job = self.planned.job.clone();
        for edit in [&Edit::StopJob(job.plan.name.clone()), edit] {
            for change in self.catalog.judge(edit).map_err(|it| PlanError::Unfit(it.to_string()))? {
                self.catalog.apply(&change);
                if let Change::Job(changed) = change {
                    job = changed;
                }
            }
        }
        self.planned = Rc::new(PlannedJob::new(job).expect("the layout has not changed"));
        self.definition = definition;
        if !self.rolls_out_slowly {
            self.crash();
        }
        Ok(())
    }

    /// Whether a task has yet to be replaced in a rollout.
    pub(super) fn is_outdated(&self, task: &Task) -> bool {
        let (its, latest) = (&task.planned().job, &self.planned.job);
        its.id == latest.id && its.revision != latest.revision
    }

    /// What a task's next instance is made from.
    pub(super) fn next_wiring<'a>(&'a self, task: &'a Task) -> &'a Rc<PlannedJob> {
        if self.is_outdated(task) { &self.planned } else { task.planned() }
    }
}
