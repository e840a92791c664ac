//! What to ask of the controller, to upgrade a job, to roll it back, or to end that possibility.

use tagline_metadata::{Addition, Edit, Evolution, Job, Rejection, Release};
use tagline_state::schema::conversion::DeclaredConversion;

use super::SchemaHistory;
use super::archiving::compare_archives;
use super::rewiring::{Rewiring, check_late_events};
use super::succession::evolve;
use super::topology::{additions, check_ties};
use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::{Graph, Params};
use crate::initial_values;
use crate::plan::PlannedJob;
use crate::plan::binding::Binding;
use crate::replay::{FROM, UNTIL};

/// A refusal gives at most this many reasons.
const MAX_REASONS: usize = 4;

/// A change of a job's release that has been found to fit its state. Nothing has happened yet.
#[derive(Clone, Debug)]
pub struct Rollout {
    /// What the controller must be asked.
    pub edit: Edit,
    /// What it changes about what is stored, in words.
    pub changes: Vec<String>,
}

impl Rollout {
    /// Has the job go on with this code and these parameters. `known` has
    /// all the definitions of the program.
    pub fn upgrade(
        job: &Job,
        definition: &Definition,
        params: &Params,
        known: &[Definition],
    ) -> Result<Self, PlanError> {
        let now = &job.plan.release;
        let mut all_params = initial_values::to_keep(now, &definition.release(params)?);
        all_params.extend(initial_values::former_defaults(now, &definition.build(params)?));
        all_params.extend(params.clone());
        let (mut release, graph) =
            (definition.release(&all_params)?, definition.build(&all_params)?);
        if [FROM, UNTIL].iter().any(|&it| now.fixed.get(it) != release.fixed.get(it)) {
            return Err(misfit("the times between which a job reads are set when it first starts"));
        }
        let planned = PlannedJob::new(job.clone().into()).map_err(misfit)?;
        let present = known.iter().find(|it| it.kind() == now.code.kind && it.code() == now.code);
        let present = present.and_then(|it| it.build(&now.params).ok());
        let rewiring = Rewiring::new(&planned, &graph, present.as_ref());
        // Asking for a release from before format 21 again changes nothing, or is a rollback.
        if release != *now && job.previous.as_ref() != Some(&release) {
            release = rewiring.wiring().record(&graph, release);
        }
        let refusals = rewiring.refusals(definition, !release.wiring.is_empty());
        check_late_events(now, &release).map_err(misfit)?;
        let new_archives = present.as_ref().map(|it| compare_archives(it, &graph));
        let new_archives = new_archives.transpose().map_err(misfit)?.unwrap_or_default();
        let rollout = Self::reshape(&planned, release, &graph, &new_archives)?;
        if refusals.is_empty() { Ok(rollout) } else { Err(summarize(refusals)) }
    }

    /// Judges what a release changes about the job's shape. Any `final_changes` beside that make the upgrade final.
    fn reshape(
        planned: &PlannedJob,
        release: Release,
        graph: &Graph,
        final_changes: &[String],
    ) -> Result<Self, PlanError> {
        let job = &*planned.job;
        let (name, now) = (&job.plan.name, &job.plan.release);
        let mut history = SchemaHistory::of(job).map_err(misfit)?;
        let check_functions = |history: &_| Binding::new(history, graph).map(drop).map_err(misfit);
        DeclaredConversion::resolve(&graph.conversions).map_err(misfit)?;
        if final_changes.is_empty()
            && release.shape == now.shape
            && release.first_outputs.is_superset(&now.first_outputs)
        {
            job.check_upgrade(&release).map_err(misfit)?;
            history.iter().try_for_each(check_functions)?;
            let edit =
                Edit::UpgradeJob { name: name.clone(), from: (job.id, job.revision), release };
            return Ok(Self { edit, changes: Vec::new() });
        } else if let Some(on_trial) = history.as_ref().filter(|it| it.trial.is_some()) {
            let (mut undone, finalized) =
                (on_trial.clone(), SchemaHistory { trial: None, ..on_trial.clone() });
            let is_final = |it| {
                evolve(Some(it), [now, &release], graph, final_changes)
                    .is_ok_and(|it| it.0.trial.is_none())
            };
            match Self::undo(job, release.clone(), &mut undone) {
                Ok(rollout) => return check_functions(&undone).map(|()| rollout),
                // One that cannot be rolled back ends the way back from the earlier one too.
                Err(_) if is_final(finalized.clone()) => history = Some(finalized),
                Err(refusal) => return Err(refusal),
            }
        }
        let (history, changes) =
            evolve(history, [now, &release], graph, final_changes).map_err(summarize)?;
        check_functions(&history)?;
        check_ties(planned, graph).map_err(misfit)?;
        let step = if history.trial.is_some() { Evolution::OnTrial } else { Evolution::Final };
        let additions = additions(planned, graph);
        Ok(Self { edit: edit(job, release, &history, step, additions), changes })
    }

    /// Has the job go on with the release that it had before. That takes none of its code.
    pub fn rollback(job: &Job) -> Result<Self, PlanError> {
        let name = &job.plan.name;
        let reason = match job.revision {
            1 => format!("{name} was never upgraded"),
            _ => format!("the last upgrade of {name} is final, and cannot be undone"),
        };
        let previous = job.previous.clone().ok_or(PlanError::Unfit(reason))?;
        match SchemaHistory::of(job).map_err(misfit)? {
            Some(mut history) if previous.shape != job.plan.release.shape => {
                Self::undo(job, previous, &mut history)
            }
            _ => {
                let edit = Edit::RollBackJob { name: name.clone(), from: (job.id, job.revision) };
                Ok(Self { edit, changes: Vec::new() })
            }
        }
    }

    /// Has the job stop writing what only a rollback would need. Gives none if it writes nothing such.
    pub fn finalize(job: &Job) -> Result<Option<Self>, PlanError> {
        Ok(SchemaHistory::of(job).map_err(misfit)?.and_then(|mut history| {
            let changes = history.trial.take()?.differences;
            let release = job.plan.release.clone();
            Some(Self { edit: edit(job, release, &history, Evolution::Final, Vec::new()), changes })
        }))
    }

    /// Whether the job's state gets another version, and if so on what terms.
    pub fn evolution(&self) -> Option<Evolution> {
        match self.edit {
            Edit::EvolveJob { step, .. } => Some(step),
            _ => None,
        }
    }

    /// Takes back the upgrade that is on trial. Until that is finalized, no other may change what is stored.
    fn undo(job: &Job, release: Release, history: &mut SchemaHistory) -> Result<Self, PlanError> {
        let trial = history.roll_back().filter(|trial| trial.is_undone_by(&release));
        let trial = trial.ok_or_else(|| {
            misfit(format!(
                "it changes what is stored, and so did an upgrade that can still be rolled back; \
                 first run `tagline job finalize {}`, or roll that back",
                job.plan.name
            ))
        })?;
        check_late_events(&job.plan.release, &release).map_err(misfit)?;
        if job.previous.as_ref() != Some(&release) {
            let now = Release { shape: release.shape.clone(), ..job.plan.release.clone() };
            now.check_successor(&release).map_err(misfit)?;
        }
        let changes = trial.differences.iter().map(|it| format!("undone: {it}")).collect();
        Ok(Self { edit: edit(job, release, history, Evolution::Rollback, Vec::new()), changes })
    }
}

fn edit(
    job: &Job,
    release: Release,
    history: &SchemaHistory,
    step: Evolution,
    additions: Vec<Addition>,
) -> Edit {
    let (name, from) = (job.plan.name.clone(), (job.id, job.revision));
    Edit::EvolveJob { name, from, release, schema_history: history.to_bytes(), step, additions }
}

fn misfit(reason: impl ToString) -> PlanError {
    PlanError::Unfit(Rejection::Misfit(reason.to_string()).to_string())
}

fn summarize(mut reasons: Vec<String>) -> PlanError {
    if reasons.len() > MAX_REASONS {
        let rest = reasons.split_off(MAX_REASONS).len();
        reasons.push(format!("and {rest} more"));
    }
    misfit(reasons.join("\n  "))
}
