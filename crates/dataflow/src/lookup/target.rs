//! What a node can tell of a job's table or process without the job's code.

use std::sync::Arc;

use tagline_log::Tag;
use tagline_metadata::{Job, LookupResult, LookupSubject, TaskId};
use tagline_state::encoding::partition_hash;
use tagline_state::schema::facts::{escaped, states, values_of};
use tagline_state::schema::shape::Shape;

use crate::graph::forward::partitioner_of;
use crate::inspect::{InspectError, tables};
use crate::plan::PlannedJob;

/// How a table is stored.
pub(crate) struct TableShape {
    pub stage: usize,
    keys: Shape,
    pub values: Shape,
}

impl TableShape {
    pub fn new(job: &Job, name: &str) -> Result<Self, InspectError> {
        let (shape, name) = (&job.plan.release.shape, &escaped(name));
        let namesakes = Vec::from_iter(states(shape).into_iter().filter(|it| it.name == name));
        let needs_code = |why| Err(InspectError::NeedsCode(format!("state \"{name}\" {why}")));
        let state = match namesakes[..] {
            [] => {
                let (job, tables) = (&job.plan.name, tables(job));
                let reason =
                    format!("job {job} has no state \"{name}\"; its tables are {tables:?}");
                return Err(InspectError::Unknown(reason));
            }
            [state] if tables(job).contains(&state.name) => state,
            [_] => return needs_code("is not a table"),
            _ => return needs_code("shares its name with another"),
        };
        let keys = Shape::of_subject(shape, &format!("state \"{name}\" key"));
        let values = Shape::of_subject(shape, &values_of(name));
        if keys.path_to_opaque().or(values.path_to_opaque()).is_some() {
            return needs_code("has a type that contains itself, or is deserialized by hand");
        }
        Ok(Self { stage: state.stage, keys, values })
    }

    /// The stored form of a key: a string or a number as it is, or else JSON. Other text may still
    /// name a key, as `10.0.0.1` does an `IpAddr`, but only the job's code can tell.
    pub fn encode_key(&self, text: &str) -> Result<Vec<u8>, LookupResult> {
        self.keys.encode_key(text).ok_or_else(|| {
            let keys = &self.keys;
            other_key_form(format!(
                "{text:?} is not how this table stores its keys, which is as {keys}"
            ))
        })
    }

    /// The result for a key that no task has.
    pub fn not_found(&self) -> LookupResult {
        let why = "that is not how this table stores any of its keys, which are bytes that only the job can make of text";
        if self.keys.has_bytes() { other_key_form(why.into()) } else { LookupResult::NoEntry }
    }
}

fn other_key_form(why: String) -> LookupResult {
    LookupResult::OtherKeyForm(InspectError::NeedsCode(why).to_string())
}

/// One table or process of one job.
pub struct Target {
    pub(super) planned: PlannedJob,
    subject: LookupSubject,
    table: Option<TableShape>,
    /// Its stage in the old generation, if there is one that has it. A replacement may have moved or added it.
    old_stage: Option<usize>,
}

impl Target {
    /// Fails if the job has no such table, or one that only its code can read. Only its tasks know its processes.
    pub fn new(job: &Arc<Job>, subject: LookupSubject) -> Result<Self, InspectError> {
        let table = match &subject {
            LookupSubject::Table(name) => Some(TableShape::new(job, name)?),
            LookupSubject::Process(_) => None,
        };
        let planned = PlannedJob::new(job.clone())?;
        let old_stage = planned.ancestry.as_ref().and_then(|it| match (&subject, &table) {
            (LookupSubject::Table(name), Some(table)) => {
                let old = TableShape::new(&it.old.job, name).ok()?;
                (old.keys.to_string() == table.keys.to_string()).then_some(old.stage)
            }
            _ => Some(0),
        });
        Ok(Self { planned, subject, table, old_stage })
    }

    /// The job as it was when this was made.
    pub fn job(&self) -> &Arc<Job> {
        &self.planned.job
    }

    /// What is asked about.
    pub fn subject(&self) -> &LookupSubject {
        &self.subject
    }

    pub(super) fn encode_key(&self, text: &str) -> Result<Vec<u8>, LookupResult> {
        self.table.as_ref().map_or_else(|| Ok(text.into()), |table| table.encode_key(text))
    }

    pub(super) fn not_found(&self) -> LookupResult {
        self.table.as_ref().map_or(LookupResult::NoEntry, TableShape::not_found)
    }

    /// That of a table. A process may be in any, and a task of the first knows which.
    pub(super) fn stage(&self) -> usize {
        self.table.as_ref().map_or(0, |table| table.stage)
    }

    /// During a rescale a key may be with either of two. Each comes with the stage that has it.
    pub(super) fn generations(&self) -> impl Iterator<Item = (&PlannedJob, usize)> {
        let old = self.planned.ancestry.iter().map(|it| &*it.old).zip(self.old_stage);
        [(&self.planned, self.stage())].into_iter().chain(old)
    }

    /// The task of each generation that has the key, if its events are placed by this very text.
    pub(super) fn likely_owners(&self, text: &str) -> impl Iterator<Item = TaskId> {
        self.generations().map(|(PlannedJob { job, layout, .. }, at)| {
            let stage = &layout.stages[at];
            let number = match partitioner_of(&job.plan.release).filter(|_| at == 0) {
                Some(it) => {
                    stage.owners[it.partition(text.as_bytes(), stage.partitions()) as usize]
                }
                None => stage.task_for(partition_hash(text.as_bytes())),
            };
            TaskId { job: job.id, index: stage.first_task + number }
        })
    }

    /// That of a task of either generation.
    pub(super) fn changelog(&self, task: TaskId) -> Option<Tag> {
        let job = self.generations().map(|it| &it.0.job).find(|it| it.id == task.job)?;
        ((task.index as usize) < job.plan.tasks.len()).then(|| job.changelog(task.index))
    }
}
