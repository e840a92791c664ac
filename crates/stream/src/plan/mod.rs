//! Planning: how many tasks each stage gets, and on which shards they and their streams live.
//!
//! A task can write a stream only on its home shard, so each partition is put on the shard of the
//! task that owns it. The first stage's inputs go there too, if they are new.
//!
//! Clients often make a job's streams before it starts. Inputs are taken as they are, however wide.
//! So are outputs, once `fitting` has made them suit the job.

mod fitting;
mod layout;
mod planner;
mod rescale;

use tagline_control::{Access, Catalog, Plan, StreamUse, TaskPlan};
use tagline_log::ShardId;

use layout::events_space;
pub(crate) use layout::{Layout, Stage, Wiring};
use planner::{Planner, Use, deal, key_groups, share_key_groups};
pub use rescale::{gathering_move, plan_rescale};

use crate::encoding::{put, take};
use crate::flow::Graph;
use crate::inspect::Outline;
use crate::read_back::ADVICE;
use crate::{Definition, Params, Priority};

/// How a job is to be started.
#[derive(Clone, Debug, Default)]
pub struct JobSpec {
    /// Its name, if that is not its kind.
    pub name: Option<String>,
    /// The partitions of its outputs, and of those inputs that do not exist. By default as many as
    /// its outputs have already, or else its inputs, or one for each task of the first stage.
    pub partitions: Option<u32>,
    /// How many tasks it has in all. By default one for each partition, and some for each later
    /// stage.
    pub tasks: Option<u32>,
    /// The most tasks that a rescale must be able to give it. By default four times as many as it
    /// starts with. Its stages after a shuffle get enough key groups for that.
    pub max_tasks: Option<u32>,
    /// How many other workers follow each task's state.
    pub standbys: u32,
    /// Its parameters.
    pub params: Params,
}

impl JobSpec {
    /// Whether a job that exists has the numbers that are asked for.
    fn is_met_by(&self, plan: &Plan) -> bool {
        let output = plan.streams.iter().find(|used| used.access == Access::Write);
        let layout = take::<Layout>(&mut &plan.layout[..]);
        let lanes = layout.map_or(0, |layout| layout.stages.iter().map(Stage::lanes).sum());
        self.tasks.is_none_or(|tasks| tasks as usize == plan.tasks.len())
            && self.partitions.is_none_or(|asked| {
                output.is_some_and(|output| output.homes.len() == asked as usize)
            })
            && self.max_tasks.unwrap_or(1) <= lanes
    }
}

/// Why a job cannot be started or rescaled as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The job does not ask for this parameter.
    #[error("the job has no parameter {name}; it has {}", known.join(", "))]
    UnknownParameter {
        /// What was given.
        name: String,
        /// What it asks for.
        known: Vec<String>,
    },
    /// A parameter's value does not parse.
    #[error("{value:?} is not a value for {name}: {reason}")]
    BadParameter {
        /// The parameter.
        name: String,
        /// What was given.
        value: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A type that the job shuffles or keeps could not be read back.
    #[error("its {subject} cannot be stored: {reason}; {ADVICE}")]
    Unstorable {
        /// Where the job uses the type.
        subject: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The numbers of tasks and partitions do not fit the job or the streams that exist.
    #[error("{0}")]
    Unfit(String),
}

fn unfit<T>(reason: String) -> Result<T, PlanError> {
    Err(PlanError::Unfit(reason))
}

impl Definition {
    /// What to ask of the cluster that has `catalog`, to run a job of this kind.
    ///
    /// A job that exists keeps its numbers of tasks and partitions, unless `spec` gives others.
    pub fn plan(&self, spec: &JobSpec, catalog: &Catalog) -> Result<Plan, PlanError> {
        self.plan_freely(spec, catalog, |_| false)
    }

    /// The plan if the outputs that `is_free` picks could have any partitions, on any shards.
    fn plan_freely(
        &self,
        spec: &JobSpec,
        catalog: &Catalog,
        is_free: impl Fn(&str) -> bool,
    ) -> Result<Plan, PlanError> {
        let graph = self.build(&spec.params)?;
        let name = spec.name.as_deref().unwrap_or(self.kind());
        if let Some(job) = catalog.job(name).filter(|job| spec.is_met_by(&job.plan)) {
            let (release, standbys) = (self.release(&spec.params)?, spec.standbys);
            let mut plan = Plan { release, standbys, ..job.plan.clone() };
            plan.streams.iter_mut().for_each(|used| used.priority = priority(&graph, &used.name));
            return Ok(plan);
        }
        let mut planner = Planner::new(&graph, catalog, name)?;
        let tasks = spec.tasks.or(catalog.job(name).map(|job| job.plan.tasks.len() as u32));
        let partitions = spec.partitions.or(planner.free_outputs(&is_free));
        let (partitions, counts) = planner.size(partitions, tasks)?;
        planner.check_partitions(partitions)?;

        // The smallest stage first: it can use the fewest shards, and may share an output.
        let mut order: Vec<usize> = (0..counts.len()).collect();
        order.sort_by_key(|&stage| counts[stage]);
        let mut homes = vec![Vec::new(); counts.len()];
        for stage in order {
            homes[stage] = planner.place(stage, counts[stage], partitions)?;
        }

        // If an input is wider than the outputs, several of its partitions share one of theirs.
        let lanes = planner.widest(Access::Read).unwrap_or(0).max(partitions);
        homes[0] = homes[0].iter().copied().cycle().take(lanes as usize).collect();

        // A job's only task runs every stage, and shuffles to itself.
        let is_lone = tasks == Some(1);
        if is_lone && homes.iter().flatten().any(|&it| it != homes[0][0]) {
            return unfit("the job's outputs are on different shards; use more tasks".into());
        }

        let groups = key_groups(&counts, lanes, partitions, spec.max_tasks)?;
        let (mut stages, mut first_task) = (Vec::new(), 0);
        for (&tasks, homes) in counts.iter().zip(&homes) {
            let owners = match stages.is_empty() {
                true => deal(homes, tasks),
                false => share_key_groups(&deal(homes, tasks), tasks, groups),
            };
            stages.push(Stage { first_task, tasks, partitions: homes.len() as u32, owners });
            first_task += if is_lone { 0 } else { tasks };
        }
        let (outline, names) =
            (Outline::draw(&graph), Vec::from_iter(planner.streams.keys().copied()));
        let home = |stage: usize, lane: u32| homes[stage][lane as usize % homes[stage].len()];
        let tasks = task_plans(&stages, &outline, &names, home);
        let mut layout = Vec::new();
        put(&mut layout, &Layout { stages, outline, first_place: 0, earlier: Vec::new() });
        let stream = |(&name, Use { access, homes: known }): (&&str, &Use)| {
            let beside_tasks = || homes[0][..planner.width(name, partitions) as usize].to_vec();
            // A plan names partitions by their first homes.
            let is_fixed = *access == Access::Read || !is_free(name);
            let moved = catalog.stream(name).filter(|it| is_fixed && catalog.has_moved(it));
            let homes =
                moved.map(|it| &it.homes).or(known.as_ref()).cloned().unwrap_or_else(beside_tasks);
            StreamUse {
                name: name.into(),
                access: *access,
                homes,
                priority: priority(&graph, name),
            }
        };
        Ok(Plan {
            name: name.into(),
            release: self.release(&spec.params)?,
            streams: planner.streams.iter().map(stream).collect(),
            spaces: 1 + 2 * graph.shuffles.len() as u32,
            tasks,
            standbys: spec.standbys,
            layout,
        })
    }
}

fn priority(graph: &Graph, stream: &str) -> Priority {
    let inlet = graph.inlets.iter().find(|inlet| inlet.stream == stream);
    inlet.map(|inlet| inlet.priority()).unwrap_or_default()
}

/// What the catalog is told of each task. `streams` has the names in the plan's order, and `home` gives
/// the shard of a stage's lane.
fn task_plans(
    stages: &[Stage],
    outline: &Outline,
    streams: &[&str],
    home: impl Fn(usize, u32) -> ShardId,
) -> Vec<TaskPlan> {
    let mut tasks = Vec::new();
    for (number, stage) in stages.iter().enumerate() {
        // A job's only task runs every stage.
        if (stage.first_task as usize) < tasks.len() {
            break;
        }
        let runs = |other: usize| stages[other].first_task == stage.first_task;
        let outlines = (0..stages.len()).filter(|&other| runs(other)).map(|it| &outline.stages[it]);
        let used = Vec::from_iter(outlines.flat_map(|it| it.reads.iter().chain(&it.writes)));
        let places = (0..).zip(streams).filter(|(_, name)| used.iter().any(|it| it == *name));
        let places = Vec::from_iter(places.map(|(place, _)| place));
        let received = || outline.shuffles.iter().enumerate().filter(|(_, (_, to))| runs(*to));
        let mut first_lanes = vec![0; stage.tasks as usize];
        (0..stage.lanes())
            .rev()
            .for_each(|it| first_lanes[stage.owners[it as usize] as usize] = it);
        tasks.extend((0..).zip(stage.partitions_by_task()).map(|(task, partitions)| TaskPlan {
            name: format!("{}-{task}", outline.stages[number].name),
            home: home(number, first_lanes[task as usize]),
            weight: 1,
            partitions,
            streams: places.clone(),
            shuffles: received().map(|(shuffle, _)| (events_space(shuffle), task)).collect(),
        }));
    }
    tasks
}
