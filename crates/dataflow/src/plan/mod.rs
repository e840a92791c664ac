//! Planning: how many tasks each stage gets, and on which shards they and their streams live.
//!
//! A task can write a stream only on its home shard, so each partition is put on the shard of the
//! task that owns it. The first stage's inputs go there too, if they are new.
//!
//! Clients often make a job's streams before it starts. Inputs are taken as they are, however wide.
//! So are outputs, once `fitting` has made them suit the job.

pub(crate) mod binding;
pub(crate) mod carryover;
mod existing_outputs;
pub(crate) mod history;
mod layout;
pub(crate) mod outline;
mod planner;
mod repartition;
mod replacement;
mod rescale;
pub(crate) mod wiring;

use tagline_log::ShardId;
use tagline_metadata::{Access, Catalog, Plan, StreamUse, TaskPlan};
use tagline_state::encoding::put;

use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::{Graph, Params};
use layout::{Stage, events_space};
use outline::Outline;
use planner::{Planner, Use, deal};
use wiring::Wiring;

pub use layout::PlannedJob;
pub(crate) use layout::{Ancestry, Layout};
pub use rescale::{RescaleSpec, Rescaling};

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
    /// How many other workers follow each task's state.
    pub standbys: u32,
    /// Its parameters.
    pub params: Params,
}

impl JobSpec {
    fn has_size_of(&self, plan: &Plan) -> bool {
        let mut outputs = plan.streams.iter().filter(|used| used.access == Access::Write);
        self.tasks.is_none_or(|tasks| tasks as usize == plan.tasks.len())
            && self
                .partitions
                .is_none_or(|count| outputs.all(|it| it.homes.len() == count as usize))
    }
}

/// How many tasks each stage has, and for each of its partitions the shard and the task.
struct Seats {
    /// Those of the outputs.
    partitions: u32,
    /// A job's only task runs every stage, and shuffles to itself.
    is_lone: bool,
    counts: Vec<u32>,
    homes: Vec<Vec<ShardId>>,
    owners: Vec<Vec<u32>>,
}

fn unfit<T>(reason: String) -> Result<T, PlanError> {
    Err(PlanError::Unfit(reason))
}

impl Definition {
    /// What to ask of the cluster that has `catalog`, to run a job of this kind.
    ///
    /// A job that exists keeps its plan, unless `spec` gives other numbers of tasks or partitions.
    pub fn plan(&self, spec: &JobSpec, catalog: &Catalog) -> Result<Plan, PlanError> {
        match catalog.job(spec.name.as_deref().unwrap_or(self.kind())) {
            Some(job) if spec.has_size_of(&job.plan) => self.resume(spec, &job.plan),
            _ => self.plan_freely(spec, catalog, |_| false),
        }
    }

    /// A job's state makes sense only under its first plan, which planning may not arrive at again.
    fn resume(&self, spec: &JobSpec, stored: &Plan) -> Result<Plan, PlanError> {
        let (graph, release) = (self.build(&spec.params)?, self.release(&spec.params)?);
        let release = release.recorded_as(&stored.release);
        let mut plan = Plan { release, standbys: spec.standbys, ..stored.clone() };
        for used in &mut plan.streams {
            let inlet = graph.inlets.iter().find(|inlet| inlet.stream == used.name);
            used.priority = inlet.map(|inlet| inlet.priority()).unwrap_or_default();
        }
        Ok(plan)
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

        planner.add_lanes(&mut homes[0]);
        let owners = counts.iter().zip(&homes).map(|(&count, homes)| deal(homes, count)).collect();
        let seats = Seats { partitions, is_lone: tasks == Some(1), counts, homes, owners };
        let mut plan = self.assemble(spec, (&graph, &planner), seats, catalog, is_free)?;
        if let Some(job) = catalog.job(name) {
            plan.release = plan.release.recorded_as(&job.plan.release);
        }
        Ok(plan)
    }

    /// The plan of a new job whose tasks are to be so.
    fn assemble(
        &self,
        spec: &JobSpec,
        (graph, planner): (&Graph, &Planner<'_>),
        Seats { partitions, is_lone, counts, homes, owners }: Seats,
        catalog: &Catalog,
        is_free: impl Fn(&str) -> bool,
    ) -> Result<Plan, PlanError> {
        if is_lone && homes.iter().flatten().any(|&it| it != homes[0][0]) {
            return unfit("the job's outputs are on different shards; use more tasks".into());
        }

        let (mut stages, mut tasks, outline) = (Vec::new(), Vec::new(), Outline::draw(graph));
        for (number, ((&count, homes), owners)) in counts.iter().zip(&homes).zip(owners).enumerate()
        {
            let first_task = if is_lone { 0 } else { tasks.len() as u32 };
            let stage = Stage { first_task, tasks: count, owners };
            let name = &outline.stages[number].name;
            let streams = planner.streams_of(|stage| is_lone || stage == number);
            let shuffles = || graph.shuffles.iter().enumerate();
            let carriers = || shuffles().filter(|&(at, _)| graph.carrier(at) == at);
            let received = || carriers().filter(|(_, shuffle)| is_lone || shuffle.to == number);
            tasks.extend((0..count).filter(|_| number == 0 || !is_lone).map(|task| {
                let partitions = stage.partitions_of(task);
                let home = homes[partitions[0] as usize];
                TaskPlan {
                    name: format!("{name}-{task}"),
                    home,
                    weight: 1,
                    partitions,
                    streams: streams.clone(),
                    shuffles: received().map(|(at, _)| (events_space(at), task)).collect(),
                }
            }));
            stages.push(stage);
        }
        let mut layout = Vec::new();
        put(&mut layout, &Layout { stages, outline });
        let stream = |(&name, Use { access, homes: known }): (&&str, &Use)| {
            let beside_tasks = || homes[0][..planner.width(name, partitions) as usize].to_vec();
            // A plan names partitions by their first homes.
            let is_fixed = *access == Access::Read || !is_free(name);
            let moved = catalog.stream(name).filter(|it| is_fixed && catalog.has_moved(it));
            let homes =
                moved.map(|it| &it.homes).or(known.as_ref()).cloned().unwrap_or_else(beside_tasks);
            let inlet = graph.inlets.iter().find(|inlet| inlet.stream == name);
            let priority = inlet.map(|inlet| inlet.priority()).unwrap_or_default();
            StreamUse { name: name.into(), access: *access, homes, priority }
        };
        Ok(Plan {
            name: spec.name.as_deref().unwrap_or(self.kind()).into(),
            release: Wiring::new(graph).record(graph, self.release(&spec.params)?),
            streams: planner.streams.iter().map(stream).collect(),
            spaces: 1 + 2 * graph.shuffles.len() as u32,
            tasks,
            standbys: spec.standbys,
            layout,
            connector: None,
        })
    }
}
