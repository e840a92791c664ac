//! Replacing a rehearsed job, by the same rules as on a cluster.

use super::Rehearsal;
use crate::api::Definition;
use crate::error::PlanError;
use crate::evolution::{Replacement, ReplacementSpec};
use tagline_metadata::Edit;

impl Rehearsal {
    /// Has a changed job take its place, as `tagline job upgrade --replace --allow-drop` does. The new tasks take over
    /// as it runs. Gives what is kept and what is dropped.
    pub fn replace(&mut self, definition: Definition) -> Result<Replacement, PlanError> {
        let mut spec = ReplacementSpec::default();
        spec.job.params = definition.inherit(&self.planned.job.plan.release.params, Vec::new());
        self.replace_with(definition, &spec)
    }

    /// The same with all of the new job's parameters, and perhaps another number of tasks.
    pub fn replace_with(
        &mut self,
        definition: Definition,
        spec: &ReplacementSpec,
    ) -> Result<Replacement, PlanError> {
        let (job, refusal) =
            (&self.planned.job, |it: tagline_metadata::Rejection| PlanError::Unfit(it.to_string()));
        let replacement =
            Replacement::plan(job, &definition, spec, &[self.definition], &self.catalog)?;
        // The catalog has no workers, so there the job counts as stopped.
        self.catalog.dry_run(&Edit::StopJob(job.plan.name.clone())).map_err(refusal)?;
        let changes = self.catalog.judge(&replacement.edit).map_err(refusal)?;
        (self.replaced, self.previous) = (Some(self.definition), None);
        self.definition = definition;
        self.add_generation(&changes);
        Ok(replacement)
    }
}
