//! A copy of one of a job's tables, made from its tasks' markers without the job's code. No I/O.
//!
//! It has only what was committed. A marker commits a change together with the outputs that show it. So a
//! copy that has [reached](TableReplica::has_reached) the marker that was a task's last when a question came
//! is behind nothing that any consumer had read by then.

use std::sync::Arc;

use tagline_log::{Position, Slice, Stamp, Tag};
use tagline_metadata::Job;
use tagline_state::UntypedTable;
use tagline_state::encoding::partition_hash;
use tagline_state::schema::facts::{escaped, states, values_of};
use tagline_state::schema::shape::Shape;
use tagline_state::schema::untyped::UntypedValue;

use super::InspectError;
use crate::evolution::TablePlaces;
use crate::plan::PlannedJob;
use crate::task::StoreReader;

const LIKELY_OWNERS: usize = 1 << 16;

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
    /// By a hash of its key, the task in which an entry was last found. It spares a search of all of them.
    likely_owners: Vec<u32>,
    needed_bytes: u64,
    memory_bytes: usize,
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
        let (tasks, likely_owners) = (Vec::from_iter(tasks), vec![0; LIKELY_OWNERS]);
        let memory_bytes = tasks.iter().map(|(_, tables)| memory_of(tables)).sum();
        Ok(Self {
            keys,
            values,
            first_task: indexes.start,
            tasks,
            likely_owners,
            needed_bytes: 0,
            memory_bytes,
        })
    }

    /// Each task's changelog. It needs all that is retained of them.
    pub fn changelogs(&self) -> Vec<Tag> {
        self.tasks.iter().map(|(reader, _)| reader.tag()).collect()
    }

    /// Takes the next slice of one of those. After an error the copy is of no more use.
    pub fn apply(&mut self, slice: &Slice) -> Result<(), InspectError> {
        let (reader, tables) = &mut self.tasks[(slice.tag.index() - self.first_task) as usize];
        self.needed_bytes -= reader.needed_bytes();
        self.memory_bytes -= memory_of(tables);
        reader.apply(slice)?;
        self.needed_bytes += reader.needed_bytes();
        self.memory_bytes += memory_of(tables);
        Ok(())
    }

    /// Whether it has all of a task's entries, as of the marker with this stamp or a later one.
    pub fn has_reached(&self, task: usize, stamp: Stamp) -> bool {
        let reader = &self.tasks[task].0;
        reader.position.stamp >= stamp && reader.is_whole()
    }

    /// How much of the changelogs the stage's state depends on. The table is no larger than that.
    pub fn needed_bytes(&self) -> u64 {
        self.needed_bytes
    }

    /// About how much memory the copy takes.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The stored form of a key: a string or a number as it is, or else JSON.
    pub fn encode_key(&self, text: &str) -> Result<Vec<u8>, InspectError> {
        let refusal =
            || format!("{text:?} is not a key of this table, whose keys are {}", self.keys);
        self.keys.encode_key(text).ok_or_else(|| InspectError::Unknown(refusal()))
    }

    /// A task that has an entry for the key, so far.
    pub fn owner(&mut self, key: &[u8]) -> Option<usize> {
        let likely = &mut self.likely_owners[partition_hash(key) as usize % LIKELY_OWNERS];
        let mut candidates = [*likely as usize].into_iter().chain(0..self.tasks.len());
        let owner =
            candidates.find(|&task| self.tasks[task].1.iter_mut().any(|it| it.get(key).is_some()));
        owner.inspect(|&task| *likely = task as u32)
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

fn memory_of(tables: &[UntypedTable]) -> usize {
    tables.iter().flat_map(UntypedTable::stores).map(|store| store.borrow().memory_bytes()).sum()
}
