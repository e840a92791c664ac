//! A planned job as its tasks see it: who owns what, and under which tags.
//!
//! A stage's work is divided into *lanes*, which are fixed for the life of the job: one for each
//! input partition in the first stage, and one for each key group in a later one. A lane has its own
//! copy of the graph, and so its own state. A task is a set of lanes that commit together, and a
//! rescale deals the same lanes to a new *generation* of tasks.
//!
//! ```text
//! a generation's first space   changelogs, one for each task
//! then, for each shuffle       its events, a tag for each receiving task
//!                              its watermarks, one tag that all receiving tasks read
//! ```

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tagline_control::Job;
use tagline_log::{ShardId, Tag};

use crate::Definition;
use crate::encoding::{Misfit, take};
use crate::flow::Graph;
use crate::inspect::Outline;
use crate::schema::{Binding, SchemaHistory};
use crate::task::Fault;

/// What the planner tells the workers, in [`Plan::layout`](tagline_control::Plan::layout).
#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    pub stages: Vec<Stage>,
    pub outline: Outline,
    /// See [`Generation::first_place`].
    pub first_place: u64,
    /// The generations whose changelogs may hold some of the state, oldest first. The last has the
    /// parents of this one's tasks.
    pub earlier: Vec<Generation>,
}

/// The tasks of one stage. They are numbered from zero within it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stage {
    /// The index in the job of its task 0.
    pub first_task: u32,
    pub tasks: u32,
    /// A lane has the partition with its own number modulo this.
    pub partitions: u32,
    /// The task that has each lane.
    pub owners: Vec<u32>,
}

impl Stage {
    pub fn lanes(&self) -> u32 {
        self.owners.len() as u32
    }

    /// A task's lanes, in order. There is at least one.
    pub fn lanes_of(&self, task: u32) -> impl Iterator<Item = u32> {
        (0..).zip(&self.owners).filter(move |(_, owner)| **owner == task).map(|(lane, _)| lane)
    }

    /// Each task's partitions, in order.
    pub fn partitions_by_task(&self) -> Vec<Vec<u32>> {
        let mut partitions = vec![BTreeSet::new(); self.tasks as usize];
        for (lane, &owner) in (0..).zip(&self.owners) {
            partitions[owner as usize].insert(lane % self.partitions);
        }
        partitions.into_iter().map(Vec::from_iter).collect()
    }
}

/// Which of a generation's spaces has the events of a shuffle.
pub(super) fn events_space(shuffle: usize) -> u32 {
    1 + 2 * shuffle as u32
}

/// The tasks that a job has from one rescale to the next.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Generation {
    /// The [place](crate::state) at which each of its changelogs starts. It is past the end of all
    /// earlier ones, so a lane's places keep rising, and each tells which changelog it is in.
    pub first_place: u64,
    pub first_space: u32,
    /// Each task's first home.
    pub homes: Vec<ShardId>,
    pub stages: Vec<Stage>,
}

impl Generation {
    /// The stages that the task with this index runs, and its number within them. That is one
    /// stage, or all of them for a job's only task.
    pub fn locate(&self, index: u32) -> (Range<usize>, u32) {
        let start = self.stages.partition_point(|stage| stage.first_task + stage.tasks <= index);
        let end = self.stages.partition_point(|stage| stage.first_task <= index);
        (start..end, index - self.stages[start].first_task)
    }

    /// The index of the task that has a lane.
    pub fn owner(&self, stage: usize, lane: u32) -> u32 {
        self.stages[stage].first_task + self.stages[stage].owners[lane as usize]
    }

    /// A number for a lane that no other of the job has, in any stage.
    pub fn lane_id(&self, stage: usize, lane: u32) -> u32 {
        self.stages[..stage].iter().map(Stage::lanes).sum::<u32>() + lane
    }

    pub fn changelog(&self, index: u32) -> Tag {
        Tag::local(self.homes[index as usize], self.first_space, index)
    }

    /// Where `task` of stage `to` gets the events of a shuffle.
    pub fn events(&self, shuffle: usize, to: usize, task: u32) -> Tag {
        let anchor = self.homes[(self.stages[to].first_task + task) as usize];
        Tag::shared(anchor, self.first_space + events_space(shuffle), task)
    }

    /// Sorts after the shuffle's events, so within a marker too a watermark follows what it covers.
    pub fn watermarks(&self, shuffle: usize, to: usize) -> Tag {
        let events = self.events(shuffle, to, 0);
        Tag::shared(events.anchor(), events.space() + 1, 0)
    }
}

/// A job and its layout, shared by its tasks on one thread.
pub(crate) struct Wiring {
    pub job: Arc<Job>,
    pub outline: Outline,
    pub current: Generation,
    /// See [`Layout::earlier`].
    pub earlier: Vec<Generation>,
    binding: OnceCell<Result<Binding, Fault>>,
}

impl Wiring {
    pub fn new(job: Arc<Job>) -> Result<Self, Misfit> {
        let Layout { stages, outline, first_place, earlier } = take(&mut &job.plan.layout[..])?;
        let homes = job.plan.tasks.iter().map(|task| task.home).collect();
        let current = Generation { first_place, first_space: job.first_space, homes, stages };
        Ok(Self { job, outline, current, earlier, binding: OnceCell::new() })
    }

    /// How the code from which its tasks are made fits the job's state, if it does.
    fn binding(&self, definition: &Definition) -> Result<&Binding, Fault> {
        let release = &self.job.plan.release;
        let bind = || {
            release
                .check_successor(&definition.release(&release.params)?)
                .map_err(Fault::Reshaped)?;
            let (history, graph) =
                (SchemaHistory::of(&self.job)?, definition.build(&release.params)?);
            Binding::new(&history, &graph).map_err(Fault::Reshaped)
        };
        self.binding.get_or_init(bind).as_ref().map_err(Fault::clone)
    }

    /// A new copy of the job's graph, with only one stage's operators and stores. The stores are in the
    /// order of their places.
    pub fn graph(&self, definition: &Definition, stage: usize) -> Result<Graph, Fault> {
        let binding = self.binding(definition)?;
        let mut graph = definition.build(&self.job.plan.release.params)?;
        binding.apply(&mut graph);
        graph.operators.retain(|&(its_stage, _)| its_stage == stage);
        graph.stores.retain(|store| store.stage == stage);
        graph.stores.sort_by_key(|store| store.place);
        Ok(graph)
    }

    /// The generation before this one, if the job has been rescaled.
    pub fn parents(&self) -> Option<&Generation> {
        self.earlier.last()
    }

    /// The generation in whose changelogs a place lies. If that is no longer listed, it is the oldest
    /// that is.
    pub fn generation_at(&self, place: u64) -> &Generation {
        let mut newest_first = self.earlier.iter().chain([&self.current]).rev();
        let found = newest_first.find(|generation| generation.first_place <= place);
        found.unwrap_or_else(|| self.earlier.first().unwrap_or(&self.current))
    }
}
