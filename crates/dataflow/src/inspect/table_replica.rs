//! A copy of one of a job's tables, made from its tasks' markers without the job's code. No I/O.
//!
//! It has only what was committed. A marker commits a change together with the outputs that show it. So a
//! copy that has [reached](TableReplica::has_reached) the marker that was a task's last when a question came
//! is behind nothing that any consumer had read by then.

use std::sync::Arc;

use tagline_log::{Position, Slice, Stamp, Tag};
use tagline_metadata::Job;
use tagline_state::UntypedTable;
use tagline_state::schema::facts::{escaped, states, values_of};
use tagline_state::schema::shape::Shape;
use tagline_state::schema::untyped::UntypedValue;

use super::InspectError;
use crate::evolution::TablePlaces;
use crate::plan::PlannedJob;
use crate::task::StoreReader;

/// The names of a job's tables, which is the state that a [`TableReplica`] can copy.
pub fn tables(job: &Job) -> Vec<&str> {
    let all = states(&job.plan.release.shape);
    all.iter().filter(|state| state.kind == "a table").map(|state| state.name).collect()
}

/// A key's committed value.
#[derive(Debug, PartialEq, Eq)]
pub struct Found {
    /// The value as JSON.
    pub json: String,
    /// The position of the last marker of its task that the copy has.
    pub position: Position,
}

/// Its tasks are numbered from zero within their stage.
pub struct TableReplica {
    keys: Shape,
    values: Shape,
    first_task: u32,
    tasks: Vec<(StoreReader, Vec<UntypedTable>)>,
}

impl TableReplica {
    /// An empty copy of the table with this name.
    pub fn new(job: &Arc<Job>, name: &str) -> Result<Self, InspectError> {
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
        let (planned, places) =
            (PlannedJob::new(job.clone())?, TablePlaces::new(job, name, values.clone())?);
        let indexes = planned.layout.stages[state.stage].indexes();
        let tasks = indexes.clone().map(|index| {
            let (changelog, tables) = places.of_task(&planned, index);
            (StoreReader::new(job.changelog(index), changelog), tables)
        });
        Ok(Self { keys, values, first_task: indexes.start, tasks: tasks.collect() })
    }

    /// Each task's changelog. It needs all that is retained of them.
    pub fn changelogs(&self) -> Vec<Tag> {
        self.tasks.iter().map(|(reader, _)| reader.tag()).collect()
    }

    /// Takes the next slice of one of those. After an error the copy is of no more use.
    pub fn apply(&mut self, slice: &Slice) -> Result<(), InspectError> {
        Ok(self.tasks[(slice.tag.index() - self.first_task) as usize].0.apply(slice)?)
    }

    /// Whether it has all of a task's entries, as of the marker with this stamp or a later one.
    pub fn has_reached(&self, task: usize, stamp: Stamp) -> bool {
        let reader = &self.tasks[task].0;
        reader.position.stamp >= stamp && reader.is_whole()
    }

    /// How much of the changelogs the stage's state depends on. The table is no larger than that.
    pub fn needed_bytes(&self) -> u64 {
        self.tasks.iter().map(|(reader, _)| reader.needed_bytes()).sum()
    }

    /// The stored form of a key: a string or a number as it is, or else JSON.
    pub fn encode_key(&self, text: &str) -> Result<Vec<u8>, InspectError> {
        let refusal =
            || format!("{text:?} is not a key of this table, whose keys are {}", self.keys);
        self.keys.encode_key(text).ok_or_else(|| InspectError::Unknown(refusal()))
    }

    /// The first task that has an entry for the key, so far.
    pub fn owner(&mut self, key: &[u8]) -> Option<usize> {
        self.tasks
            .iter_mut()
            .position(|(_, tables)| tables.iter_mut().any(|it| it.get(key).is_some()))
    }

    /// That task's entry for the key.
    pub fn get(&mut self, task: usize, key: &[u8]) -> Result<Option<Found>, InspectError> {
        let (reader, tables) = &mut self.tasks[task];
        let bytes = match tables.iter_mut().find_map(|table| table.get(key)) {
            None => return Ok(None),
            Some(UntypedValue::Latest(bytes)) => bytes,
            Some(UntypedValue::NeedsFunction) => {
                let why = "this value has not been written since an upgrade that converts it";
                return Err(InspectError::NeedsCode(why.into()));
            }
        };
        let mut json = Vec::new();
        self.values.take_as_json(&mut &bytes[..], &mut json)?;
        let json = String::from_utf8(json).expect("JSON is UTF-8");
        Ok(Some(Found { json, position: reader.position }))
    }
}
