//! Planning: how many tasks each stage gets, and on which shards they and their streams live.
//!
//! A task can write a stream only on its home shard, so each partition is put on the shard of the
//! task that owns it. The first stage's inputs go there too, if they are new.
//!
//! Clients often make a job's streams before it starts. Inputs are taken as they are, however wide.
//! So are outputs, once `fitting` has made them suit the job.

mod fitting;
mod layout;

use std::collections::{BTreeMap, BTreeSet};

use tagline_control::{Access, Catalog, MAX_PARTITIONS, Plan, StreamUse, TaskPlan};
use tagline_log::ShardId;

use layout::Stage;
pub(crate) use layout::{Layout, Wiring};

use crate::encoding::put;
use crate::flow::Graph;
use crate::inspect::Outline;
use crate::{Definition, Params};

/// For a job that is told neither number, and finds no stream to go by.
const DEFAULT_PARTITIONS: u32 = 4;
/// The tasks of a later stage, in every hundred of a large job. They only see what is shuffled.
const LATER_STAGE_PERCENT: u32 = 12;
const MAX_TASKS: u32 = 20_000;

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

/// Why a job cannot be started as asked.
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

        let (mut stages, mut tasks, outline) = (Vec::new(), Vec::new(), Outline::draw(&graph));
        for (number, (&count, homes)) in counts.iter().zip(&homes).enumerate() {
            let first_task = if is_lone { 0 } else { tasks.len() as u32 };
            let stage = Stage { first_task, tasks: count, owners: deal(homes, count) };
            let name = &outline.stages[number].name;
            let streams = planner.streams_of(|stage| is_lone || stage == number);
            tasks.extend((0..count).filter(|_| number == 0 || !is_lone).map(|task| {
                let partitions = stage.partitions_of(task);
                let home = homes[partitions[0] as usize];
                TaskPlan {
                    name: format!("{name}-{task}"),
                    home,
                    weight: 1,
                    partitions,
                    streams: streams.clone(),
                }
            }));
            stages.push(stage);
        }
        let mut layout = Vec::new();
        put(&mut layout, &Layout { stages, outline });
        let stream = |(&name, (access, known)): (&&str, &(Access, Option<Vec<ShardId>>))| {
            let beside_tasks = || homes[0][..planner.width(name, partitions) as usize].to_vec();
            // A plan names partitions by their first homes.
            let is_fixed = *access == Access::Read || !is_free(name);
            let moved = catalog.stream(name).filter(|it| is_fixed && catalog.has_moved(it));
            let homes =
                moved.map(|it| &it.homes).or(known.as_ref()).cloned().unwrap_or_else(beside_tasks);
            StreamUse { name: name.into(), access: *access, homes }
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

struct Planner<'a> {
    graph: &'a Graph,
    shards: Vec<ShardId>,
    /// Each stream, with its partitions' homes if it exists or has been placed.
    streams: BTreeMap<&'a str, (Access, Option<Vec<ShardId>>)>,
}

impl<'a> Planner<'a> {
    /// A job that exists is planned for the cluster as it found it, and so comes out the same.
    fn new(graph: &'a Graph, catalog: &Catalog, job: &str) -> Result<Self, PlanError> {
        let reads = graph.inlets.iter().map(|inlet| (&inlet.stream, Access::Read));
        let writes = graph.sinks.iter().map(|(_, stream)| (stream, Access::Write));
        let mut streams = BTreeMap::new();
        for (name, access) in reads.chain(writes) {
            let homes = catalog.stream(name).map(|stream| catalog.homes_as_planned(job, stream));
            if let Some((Access::Read, _)) = streams.insert(name.as_str(), (access, homes)) {
                return unfit(format!(
                    "the job may read stream {name} once, and not also write it"
                ));
            }
        }
        match (graph.inlets.is_empty(), catalog.shards_as_planned(job)) {
            (true, _) => unfit("the job reads no stream".into()),
            (_, shards) if shards.is_empty() => unfit("the cluster has no shards yet".into()),
            (_, shards) => Ok(Self { graph, shards, streams }),
        }
    }

    fn homes(&self, stream: &str) -> Option<&Vec<ShardId>> {
        self.streams[stream].1.as_ref()
    }

    /// The most partitions that a stream has, of those that exist and are used in this way.
    fn widest(&self, access: Access) -> Option<u32> {
        let used = self.streams.values().filter(|it| it.0 == access);
        used.filter_map(|it| Some(it.1.as_ref()?.len() as u32)).max()
    }

    /// A stream's partitions. A new one has `partitions`, unless it is joined to one that exists.
    fn width(&self, stream: &str, partitions: u32) -> u32 {
        let name = |&inlet: &usize| self.graph.inlets[inlet].stream.as_str();
        let joins = self.graph.aligned.iter().filter(|it| it.iter().any(|it| name(it) == stream));
        let mut models = [stream].into_iter().chain(joins.flatten().map(name));
        models.find_map(|it| self.homes(it)).map_or(partitions, |it| it.len() as u32)
    }

    /// Forgets where the free outputs are. Gives the partitions that the job has by default.
    fn free_outputs(&mut self, is_free: impl Fn(&str) -> bool) -> Option<u32> {
        let widest = self.widest(Access::Write);
        for (name, (access, homes)) in &mut self.streams {
            homes.take_if(|_| *access == Access::Write && is_free(name));
        }
        self.widest(Access::Write).or(widest).or(self.widest(Access::Read))
    }

    /// The places in the plan of the streams that some stages read or write.
    fn streams_of(&self, is_chosen: impl Fn(usize) -> bool) -> Vec<u32> {
        let is_used = |name: &str, access| match access {
            Access::Read => is_chosen(0),
            Access::Write => self.graph.sinks.iter().any(|it| is_chosen(it.0) && it.1 == name),
        };
        (0..).zip(&self.streams).filter(|(_, it)| is_used(it.0, it.1.0)).map(|it| it.0).collect()
    }

    /// The number of partitions, and of each stage's tasks.
    fn size(
        &self,
        partitions: Option<u32>,
        tasks: Option<u32>,
    ) -> Result<(u32, Vec<u32>), PlanError> {
        let (stages, shards) = (self.graph.stages() as u32, self.shards.len() as u32);
        let inputs = self.widest(Access::Read).unwrap_or(0);
        if partitions.is_some_and(|it| !(1..=MAX_PARTITIONS).contains(&it)) {
            return unfit(format!("a stream has 1 to {MAX_PARTITIONS} partitions"));
        }
        // Even a small later stage gets a task on every shard, if that leaves enough for the first.
        let later = |tasks: u32| {
            (tasks * LATER_STAGE_PERCENT).div_ceil(100).max(shards).min(tasks / stages)
        };
        let tasks = tasks.unwrap_or_else(|| {
            let first = partitions.unwrap_or(DEFAULT_PARTITIONS.max(shards)).max(inputs);
            let mut totals =
                (first.max(stages)..MAX_TASKS).filter(|&it| it - (stages - 1) * later(it) >= first);
            totals.next().unwrap_or(MAX_TASKS)
        });
        if tasks == 1 {
            return Ok((partitions.unwrap_or(1), vec![1; stages as usize]));
        } else if !(stages..=MAX_TASKS).contains(&tasks) {
            return unfit(format!(
                "the job needs one task, or from {stages} (one for each of its stages) to {MAX_TASKS}"
            ));
        }
        let first = tasks - (stages - 1) * later(tasks);
        let partitions = partitions.unwrap_or(first);
        let first = first.min(partitions.max(inputs));
        let rest = tasks - first;
        if stages == 1 && rest > 0 {
            return unfit(format!(
                "the job has no shuffle, so {first} partitions can occupy only as many tasks"
            ));
        }
        let later = (0..stages - 1).map(|stage| (rest + stage) / (stages - 1));
        Ok((partitions, [first].into_iter().chain(later).collect()))
    }

    fn check_partitions(&self, partitions: u32) -> Result<(), PlanError> {
        let width = |stream: &str| self.width(stream, partitions);
        for inlets in &self.graph.aligned {
            let streams: Vec<_> = inlets.iter().map(|&it| &self.graph.inlets[it].stream).collect();
            if let Some([a, b]) = streams.array_windows().find(|[a, b]| width(a) != width(b)) {
                return unfit(format!(
                    "streams {a} and {b} are joined partition by partition, but have {} and {}",
                    width(a),
                    width(b)
                ));
            }
        }
        let mut fixed = self.streams.iter().filter(|(_, it)| it.0 == Access::Write);
        match fixed.find(|(stream, _)| width(stream) != partitions) {
            Some((stream, _)) => unfit(format!(
                "stream {stream} is in use with {} partitions, and the job is to have {partitions}",
                width(stream)
            )),
            None => Ok(()),
        }
    }

    /// The home of each of a stage's partitions, which its outputs take on.
    fn place(
        &mut self,
        stage: usize,
        tasks: u32,
        partitions: u32,
    ) -> Result<Vec<ShardId>, PlanError> {
        let graph = self.graph;
        let outputs = || graph.sinks.iter().filter(|it| it.0 == stage).map(|it| it.1.as_str());
        let Some((first, homes)) = outputs().find_map(|it| Some((it, self.homes(it)?.clone())))
        else {
            let shards = self.shards.iter().copied().take(tasks as usize);
            let homes: Vec<_> = shards.cycle().take(partitions as usize).collect();
            self.settle(outputs(), &homes);
            return Ok(homes);
        };
        let advice = "delete it, and the job will create it where it belongs";
        if let Some(other) = outputs().find(|it| self.homes(it).is_some_and(|it| *it != homes)) {
            return unfit(format!(
                "one task writes streams {first} and {other}, but {other} is on other shards; {advice}"
            ));
        }
        if homes.iter().collect::<BTreeSet<_>>().len() > tasks as usize {
            return unfit(format!(
                "stream {first} is on more shards than the {tasks} tasks that would write it; use more tasks, or {advice}"
            ));
        }
        self.settle(outputs(), &homes);
        Ok(homes)
    }

    fn settle(&mut self, streams: impl Iterator<Item = &'a str>, homes: &[ShardId]) {
        self.streams.extend(streams.map(|it| (it, (Access::Write, Some(homes.to_vec())))));
    }
}

/// Each partition's task, such that a task's partitions share a shard, and none has no partition.
fn deal(homes: &[ShardId], tasks: u32) -> Vec<u32> {
    if tasks as usize >= homes.len() {
        return (0..homes.len() as u32).collect();
    }
    // Shards take turns: every shard's first partition, then every shard's second, and so on.
    let mut seen = BTreeMap::<ShardId, usize>::new();
    let rank = |home| *seen.entry(home).and_modify(|rank| *rank += 1).or_default();
    let mut turns: Vec<_> = homes.iter().copied().map(rank).zip(0..).collect();
    turns.sort_unstable();
    let mut owners = vec![0; homes.len()];
    let mut residents = BTreeMap::<ShardId, Vec<u32>>::new();
    for (turn, (rank, partition)) in (0..).zip(turns) {
        let residents = residents.entry(homes[partition]).or_default();
        if turn < tasks {
            residents.push(turn);
        }
        owners[partition] = residents[rank % residents.len()];
    }
    owners
}
