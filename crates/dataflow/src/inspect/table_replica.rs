//! A copy of one of a job's tables, made from its tasks' markers without the job's code. No I/O.
//!
//! It has only what was committed. A marker commits a change together with the outputs that show it. So a
//! copy that has [reached](TableReplica::has_reached) the marker that was a task's last when a question came
//! is behind nothing that any consumer had read by then.
//!
//! During a rescale it follows both generations. A key is with an old task until that closes, and then with a
//! new one as soon as that has taken over.
//!
//! While a job [moves its state](crate::api::Movable), an entry may be in no task, or only in part. So nothing
//! is answered for a task until it has finished that.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tagline_log::{Slice, Stamp, Tag};
use tagline_metadata::{Job, LookupResult};
use tagline_state::UntypedTable;
use tagline_state::encoding::partition_hash;
use tagline_state::schema::facts::{escaped, states};
use tagline_state::schema::untyped::UntypedValue;

use super::InspectError;
use crate::evolution::TablePlaces;
use crate::lookup::TableShape;
use crate::plan::PlannedJob;
use crate::plan::carryover::Carryover;
use crate::task::{ForwardingStore, HandoverStore, StoreReader};

const LIKELY_OWNERS: usize = 1 << 16;

/// The names of a job's tables, which is the state that a [`TableReplica`] can copy.
pub fn tables(job: &Job) -> Vec<&str> {
    let all = states(&job.plan.release.shape);
    all.iter().filter(|state| state.kind == "a table").map(|state| state.name).collect()
}

/// Its tasks are numbered from zero within their stage. During a rescale the old ones follow.
pub struct TableReplica {
    shape: TableShape,
    /// Each task's number, by its changelog.
    numbers: FxHashMap<Tag, usize>,
    tasks: Vec<(StoreReader, Vec<UntypedTable>)>,
    /// By a hash of its key, the task in which an entry was last found. It spares a search of all of them.
    likely_owners: Vec<u32>,
    needed_bytes: u64,
    memory_bytes: usize,
    handovers: Vec<TaskHandover>,
    /// Whether a task of the latest generation has been seen to move state.
    has_moved_state: bool,
}

struct TaskHandover {
    store: HandoverStore,
    /// The new tasks that an old one hands over to.
    children: Vec<u32>,
    forwarding: ForwardingStore,
    /// What that store says.
    is_moving_state: Option<bool>,
}

impl TableReplica {
    /// An empty copy of the table with this name.
    pub fn new(job: &Arc<Job>, name: &str) -> Result<Self, InspectError> {
        let carryover = Carryover::of(job)?;
        let kept = carryover.iter().flat_map(|it| &it.stores).find(|it| it.new_name == name);
        // A table that does not go over is the old job's until that is told to close.
        let is_early = job.lineage.rescale.iter().any(|it| it.started == 0);
        if let Some(old) =
            job.predecessor().filter(|_| carryover.is_some() && kept.is_none() && is_early)
            && tables(&old).contains(&&*escaped(name))
        {
            return Self::new(&old.into(), name);
        }
        let shape = TableShape::new(job, name)?;
        let (new_stage, name) = (shape.stage, &escaped(name));
        let (planned, places) =
            (PlannedJob::new(job.clone())?, TablePlaces::new(job, name, shape.values.clone())?);
        let (numbers, tasks, handovers) = Default::default();
        let likely_owners = vec![0; LIKELY_OWNERS];
        let mut replica = Self {
            shape,
            numbers,
            tasks,
            handovers,
            likely_owners,
            needed_bytes: 0,
            memory_bytes: 0,
            has_moved_state: false,
        };
        let mut generations = vec![(&planned, new_stage, places, Vec::new())];
        if let Some(ancestry) =
            planned.ancestry.as_ref().filter(|_| carryover.is_none() || kept.is_some())
        {
            let (stage, name) =
                kept.map_or((new_stage, name.clone()), |it| (it.old.stage, escaped(&it.old_name)));
            let places = TablePlaces::new(&ancestry.old.job, &name, replica.shape.values.clone())?;
            generations.push((
                &ancestry.old,
                stage,
                places,
                ancestry.key_children(stage, new_stage),
            ));
        }
        for (generation, stage, places, children) in generations {
            for (number, index) in generation.layout.stages[stage].indexes().enumerate() {
                let (forwarding, tag) = (ForwardingStore::new(), generation.changelog(index));
                let (changelog, tables) = places.of_task(generation, index, forwarding.store());
                let store = HandoverStore::new(&generation.job);
                replica.numbers.insert(tag, replica.tasks.len());
                replica.memory_bytes += memory_of(&tables);
                replica.tasks.push((
                    StoreReader::new(tag, changelog.with_handover_store(store.store())),
                    tables,
                ));
                let children = children.get(number).cloned().unwrap_or_default();
                replica.handovers.push(TaskHandover {
                    store,
                    children,
                    forwarding,
                    is_moving_state: None,
                });
            }
        }
        Ok(replica)
    }

    /// Whether each of a task's children has taken over.
    fn takeovers(&self, task: usize) -> impl Iterator<Item = bool> {
        self.handovers[task]
            .children
            .iter()
            .map(|&it| !self.handovers[it as usize].store.is_inheriting())
    }

    /// Whether a task's entries are the job's, as far as the copy has come.
    fn is_current(&self, task: usize) -> bool {
        let store = &self.handovers[task].store;
        !(store.is_inheriting() || store.is_closed() || self.takeovers(task).any(|it| it))
    }

    /// Whether entries may be on their way from or to a task. The copy may be so far behind in its
    /// changelog that only those of others show the move.
    pub fn is_moving_state(&self, task: usize) -> bool {
        let TaskHandover { children, is_moving_state, .. } = &self.handovers[task];
        is_moving_state.unwrap_or(self.has_moved_state && children.is_empty())
    }

    /// Each task's changelog. It needs all that is retained of them.
    pub fn changelogs(&self) -> Vec<Tag> {
        self.tasks.iter().map(|(reader, _)| reader.tag()).collect()
    }

    /// Takes the next slice of one of those. After an error the copy is of no more use.
    pub fn apply(&mut self, slice: &Slice) -> Result<(), InspectError> {
        let task = self.numbers[&slice.tag];
        let (reader, tables) = &mut self.tasks[task];
        self.needed_bytes -= reader.needed_bytes();
        self.memory_bytes -= memory_of(tables);
        reader.apply(slice)?;
        self.needed_bytes += reader.needed_bytes();
        self.memory_bytes += memory_of(tables);
        let TaskHandover { store, children, forwarding, is_moving_state } =
            &mut self.handovers[task];
        *is_moving_state = forwarding.is_moving_state();
        self.has_moved_state |= children.is_empty() && *is_moving_state == Some(true);
        if children.is_empty() && store.is_closed() { Err(InspectError::Rescaling) } else { Ok(()) }
    }

    /// Whether it has all of a task's entries, as of the marker with this stamp or a later one. Those of a
    /// task that has closed must be with its children.
    pub fn has_reached(&self, task: usize, stamp: Stamp) -> bool {
        let (reader, is_old) = (&self.tasks[task].0, !self.handovers[task].children.is_empty());
        match is_old && !self.is_current(task) {
            true => self.takeovers(task).all(|it| it),
            false => {
                reader.position.stamp >= stamp && reader.is_whole() && !self.is_moving_state(task)
            }
        }
    }

    /// How much of the changelogs the stage's state depends on. The table is no larger than that.
    pub fn needed_bytes(&self) -> u64 {
        self.needed_bytes
    }

    /// About how much memory the copy takes.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The stored form of a key, or the result if its text has none.
    pub fn encode_key(&self, text: &str) -> Result<Vec<u8>, LookupResult> {
        self.shape.encode_key(text)
    }

    /// The result for a key that it has found in no task, once it has reached all of them.
    pub fn not_found(&self) -> Result<LookupResult, InspectError> {
        let current = (0..self.tasks.len()).filter(|&task| self.is_current(task));
        if current.flat_map(|task| &self.tasks[task].1).all(UntypedTable::is_complete) {
            return Ok(self.shape.not_found());
        }
        let why = "no task answers, and this key may be among the entries that a rescale left with the earlier tasks";
        Err(InspectError::NeedsCode(why.into()))
    }

    /// A task that has an entry for the key, so far.
    pub fn owner(&mut self, key: &[u8]) -> Option<usize> {
        let place = partition_hash(key) as usize % LIKELY_OWNERS;
        let mut candidates =
            [self.likely_owners[place] as usize].into_iter().chain(0..self.tasks.len());
        let owner = candidates.find(|&task| {
            self.tasks[task].1.iter_mut().any(|it| it.get(key).is_some()) && self.is_current(task)
        });
        owner.inspect(|&task| self.likely_owners[place] = task as u32)
    }

    /// That task's entry for the key.
    pub fn get(&mut self, task: usize, key: &[u8]) -> Result<Option<LookupResult>, InspectError> {
        if !self.is_current(task) {
            return Ok(None);
        }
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
        self.shape.values.take_as_json(&mut &bytes[..], &mut json)?;
        let json = String::from_utf8(json).expect("JSON is UTF-8");
        Ok(Some(LookupResult::Found { json, position: reader.position }))
    }
}

fn memory_of(tables: &[UntypedTable]) -> usize {
    tables.iter().flat_map(UntypedTable::stores).map(|store| store.borrow().memory_bytes()).sum()
}
