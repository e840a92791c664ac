//! What to ask of the controller, to upgrade a job, to roll it back, or to end that possibility.

use tagline_control::{Edit, Job, Rejection, Release};

use super::history::{SchemaHistory, Trial};
use super::{Binding, Schema};
use crate::encoding::take;
use crate::flow::Graph;
use crate::{Definition, Params, PlanError};

/// A refusal gives at most this many reasons.
const MAX_REASONS: usize = 4;

/// A change of a job's release that has been found to fit its state. Nothing has happened yet.
#[derive(Clone, Debug)]
pub struct Rollout {
    /// What the controller must be asked.
    pub edit: Edit,
    /// What it changes about what is stored, in words.
    pub changes: Vec<String>,
    /// The earlier such changes that it undoes.
    pub undone: Vec<String>,
}

impl Rollout {
    /// Has the job go on with this code and these parameters.
    pub fn upgrade(job: &Job, definition: &Definition, params: &Params) -> Result<Self, PlanError> {
        let (release, graph) = (definition.release(params)?, definition.build(params)?);
        Self::to(job, release, Some(&graph)).map_err(misfit)
    }

    /// Has the job go on with the release that it had before. That takes none of its code.
    pub fn rollback(job: &Job) -> Result<Self, PlanError> {
        let name = &job.plan.name;
        let none = || format!("{name} was never upgraded, or its last upgrade has been finalized");
        let previous = job.previous.clone().ok_or_else(|| PlanError::Unfit(none()))?;
        Self::to(job, previous, None).map_err(misfit)
    }

    /// Has the job stop keeping what only a rollback would need.
    pub fn finalize(job: &Job) -> Result<Self, PlanError> {
        let mut history = SchemaHistory::of(job).map_err(|error| misfit(error.to_string()))?;
        let (schema_history, changes) = match history.trial.take() {
            Some(trial) => (history.to_bytes(), trial.differences),
            None => (job.schema_history.clone(), Vec::new()),
        };
        let (name, from) = (job.plan.name.clone(), (job.id, job.revision));
        Ok(Self {
            edit: Edit::FinalizeJob { name, from, schema_history },
            changes,
            undone: Vec::new(),
        })
    }

    fn to(job: &Job, release: Release, graph: Option<&Graph>) -> Result<Self, String> {
        let (name, now) = (&job.plan.name, &job.plan.release);
        now.check_successor(&release)?;
        let schema: Schema = take(&mut &release.schema[..]).map_err(|error| error.to_string())?;
        let history = SchemaHistory::of(job).map_err(|error| error.to_string())?;
        // A later version that merely lacks what was added must not pass for a rollback.
        let goes_back = |trial: &Trial| {
            release.code.version <= trial.version_before && trial.before.matches(&schema)
        };
        let (mut changes, mut undone) = (Vec::new(), Vec::new());
        let mut next = match (&history.trial, graph) {
            _ if history.matches(&schema) => history.clone(),
            (Some(trial), _) if goes_back(trial) => {
                undone.clone_from(&trial.differences);
                history.rolled_back(trial)
            }
            (Some(trial), _) => {
                return Err(format!(
                    "it changes what is stored, and so did the upgrade from version {}, which can \
                     still be rolled back; first run `tagline job finalize {name}`, or roll that back",
                    trial.version_before
                ));
            }
            (None, Some(graph)) => {
                let next = history.evolve(now.code.version, graph, &schema).map_err(summarize)?;
                changes.extend(next.trial.iter().flat_map(|trial| trial.differences.clone()));
                next
            }
            (None, None) => {
                return Err(format!(
                    "{} changes what is stored; run `upgrade {name}` with the program that has it",
                    release.code
                ));
            }
        };
        next.adopt(&schema);
        graph.map(|graph| Binding::new(&next, graph)).transpose()?;
        let (name, from, schema_history) = (name.clone(), (job.id, job.revision), next.to_bytes());
        Ok(Self { edit: Edit::UpgradeJob { name, from, release, schema_history }, changes, undone })
    }
}

fn misfit(reason: String) -> PlanError {
    PlanError::Unfit(Rejection::Misfit(reason).to_string())
}

fn summarize(mut reasons: Vec<String>) -> String {
    if reasons.len() > MAX_REASONS {
        let rest = reasons.split_off(MAX_REASONS).len();
        reasons.push(format!("And {rest} more"));
    }
    reasons.join("\n  ")
}
