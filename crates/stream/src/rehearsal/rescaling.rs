//! Rescaling a job that is run in memory.

use std::rc::Rc;

use tagline_control::{Ancestry, Change, Edit, Job};

use super::Rehearsal;
use crate::plan::Wiring;
use crate::{PlanError, plan_rescale};

impl Rehearsal {
    /// Has the job go on with so many tasks, as `tagline job rescale` does, or says why a cluster would
    /// refuse that. What the old tasks have not processed yet is left to the new ones.
    pub fn rescale(&mut self, tasks: u32) -> Result<(), PlanError> {
        self.finish_rescale();
        let (job, catalog) = (self.wiring.job.clone(), &mut self.catalog);
        let longest = self.log.values().map(|tail| tail.total_bytes).max().unwrap_or(0);
        let next = plan_rescale(&job, tasks, catalog, longest)?;
        let changes = catalog.judge(&Edit::RescaleJob(job.plan.name.clone(), next));
        let changes = changes.map_err(|rejection| PlanError::Unfit(rejection.to_string()))?;
        changes.iter().for_each(|change| catalog.apply(change));

        self.tasks.iter_mut().for_each(|reader| reader.task.close());
        while !self.tasks.iter().all(|reader| reader.task.is_closed()) {
            self.step();
        }
        let job = self.catalog.job(&job.plan.name).expect("it was just rescaled").clone();
        self.wiring = Rc::new(Wiring::new(job).expect("the layout was just written"));
        self.crash();
        Ok(())
    }

    /// Runs until the last rescale is over, and deletes what no task needs of earlier generations.
    fn finish_rescale(&mut self) {
        let job = Job::clone(&self.catalog.jobs[&self.wiring.job.id]);
        let Some(rescale) = &job.ancestry.rescale else { return };
        let oldest = loop {
            match self.tasks.iter().map(|reader| reader.task.oldest_changelog()).min().flatten() {
                Some(oldest) => break oldest,
                None => _ = self.step(),
            }
        };
        let mut ancestry = Ancestry { rescale: None, ..job.ancestry.clone() };
        ancestry.inherited.retain(|&space| space >= oldest);
        self.catalog.apply(&Change::JobGone(rescale.from));
        self.catalog.apply(&Job { ancestry, ..job }.into());
        self.log.retain(|tag, _| !self.catalog.is_dead_space(tag.space()));
    }
}
