//! The arithmetic of a plan: numbers of tasks and partitions, and their shards.
//!
//! Streams that exist decide first. Whatever cannot be made to fit them is refused with the reason.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::ShardId;
use tagline_metadata::{Access, Catalog, MAX_PARTITIONS, MAX_TASKS};

use super::{PlanError, unfit};
use crate::graph::Graph;

/// For a job that is told neither number, and finds no stream to go by.
const DEFAULT_PARTITIONS: u32 = 4;
/// More tasks than this on a shard would each commit less at a time, and the shard could not feed them all.
const MAX_DEFAULT_TASKS_PER_SHARD: u32 = 4;
/// The tasks of a later stage, in every hundred of a large job. They only see what is shuffled.
const LATER_STAGE_PERCENT: u32 = 12;
/// From this many shards on, later stages have some to themselves. Their machines then hear from
/// every shard of the first stage but from no producer, and consumers have few leaders to ask.
const MIN_SHARDS_TO_DIVIDE: usize = 16;
/// They get one shard in so many.
const LATER_STAGE_SHARD_RATIO: usize = 4;

pub(super) struct Planner<'a> {
    graph: &'a Graph,
    /// The shards that the first stage may use, and those for the later ones.
    first_shards: Vec<ShardId>,
    later_shards: Vec<ShardId>,
    /// How many tasks of the first stage each of its shards gets by default.
    tasks_per_shard: u32,
    /// Each stream that the job uses, in the order that the plan will have.
    pub streams: BTreeMap<&'a str, Use>,
    /// The outputs of the job that is being replaced. Nobody can delete them.
    pub inherited: BTreeSet<String>,
}

/// What the job does with a stream, and where that is.
pub(super) struct Use {
    pub access: Access,
    /// Each partition's shard, if the stream exists or has been placed.
    pub homes: Option<Vec<ShardId>>,
}

impl<'a> Planner<'a> {
    /// A job that exists is planned for the cluster as it found it, and so comes out the same.
    pub fn new(graph: &'a Graph, catalog: &Catalog, job: &str) -> Result<Self, PlanError> {
        let reads = graph.inlets.iter().map(|inlet| (&inlet.stream, Access::Read));
        let writes = graph.outputs.iter().map(|output| (&output.stream, Access::Write));
        let mut streams = BTreeMap::new();
        for (name, access) in reads.chain(writes) {
            let homes = catalog.stream(name).map(|stream| catalog.homes_as_planned(job, stream));
            let earlier = streams.insert(name.as_str(), Use { access, homes });
            if earlier.is_some_and(|it| it.access == Access::Read) {
                return unfit(format!(
                    "the job may read stream {name} once, and not also write it"
                ));
            }
        }
        match (graph.inlets.is_empty(), catalog.shards_as_planned(job)) {
            (true, _) => unfit("the job reads no stream".into()),
            (_, shards) if shards.is_empty() => unfit("the cluster has no shards yet".into()),
            (_, shards) => {
                let tasks_per_shard =
                    threads_per_shard(catalog, shards.len()).min(MAX_DEFAULT_TASKS_PER_SHARD);
                let (first_shards, later_shards) = divide(shards, graph.stages(), &streams);
                let inherited = BTreeSet::new();
                Ok(Self { graph, first_shards, later_shards, tasks_per_shard, streams, inherited })
            }
        }
    }

    fn homes(&self, stream: &str) -> Option<&Vec<ShardId>> {
        self.streams[stream].homes.as_ref()
    }

    /// The most partitions that a stream has, of those that exist and are used in this way.
    pub fn widest(&self, access: Access) -> Option<u32> {
        let used = self.streams.values().filter(|it| it.access == access);
        used.filter_map(|it| Some(it.homes.as_ref()?.len() as u32)).max()
    }

    /// A stream's partitions. A new one has `partitions`, unless it is joined to one that exists.
    pub fn width(&self, stream: &str, partitions: u32) -> u32 {
        let name = |&inlet: &usize| self.graph.inlets[inlet].stream.as_str();
        let joins = self.graph.aligned.iter().filter(|it| it.iter().any(|it| name(it) == stream));
        let mut models = [stream].into_iter().chain(joins.flatten().map(name));
        models.find_map(|it| self.homes(it)).map_or(partitions, |it| it.len() as u32)
    }

    /// Forgets where the free outputs are. Gives the partitions that the job has by default.
    pub fn free_outputs(&mut self, is_free: impl Fn(&str) -> bool) -> Option<u32> {
        let widest = self.widest(Access::Write);
        for (name, Use { access, homes }) in &mut self.streams {
            homes.take_if(|_| *access == Access::Write && is_free(name));
        }
        self.widest(Access::Write).or(widest).or(self.widest(Access::Read))
    }

    /// The places in the plan of the streams that some stages read or write.
    pub fn streams_of(&self, is_chosen: impl Fn(usize) -> bool) -> Vec<u32> {
        let outputs = || self.graph.outputs.iter().filter(|it| is_chosen(it.stage));
        let used = (0..).zip(&self.streams).filter(|&(_, (&name, used))| match used.access {
            Access::Read => is_chosen(0),
            Access::Write => outputs().any(|it| it.stream == name),
        });
        used.map(|(place, _)| place).collect()
    }

    /// The number of partitions, and of each stage's tasks.
    pub fn size(
        &self,
        partitions: Option<u32>,
        tasks: Option<u32>,
    ) -> Result<(u32, Vec<u32>), PlanError> {
        let (stages, shards) = (self.graph.stages() as u32, self.first_shards.len() as u32);
        let later_shards = self.later_shards.len() as u32;
        let inputs = self.widest(Access::Read).unwrap_or(0);
        if partitions.is_some_and(|it| !(1..=MAX_PARTITIONS).contains(&it)) {
            return unfit(format!("a stream has 1 to {MAX_PARTITIONS} partitions"));
        }
        // Even a small later stage gets a task on each of its shards, if that leaves enough for the first.
        let later = |tasks: u32| {
            (tasks * LATER_STAGE_PERCENT).div_ceil(100).max(later_shards).min(tasks / stages)
        };
        // By default, the fewest that give the first stage a task for each partition.
        let tasks = tasks.unwrap_or_else(|| {
            let first = partitions
                .unwrap_or(DEFAULT_PARTITIONS.max(shards * self.tasks_per_shard))
                .max(inputs);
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
        // The first stage cannot use more tasks than it has partitions, so later ones get the rest.
        let first = tasks - (stages - 1) * later(tasks);
        let partitions = partitions.unwrap_or(first);
        let narrow = BTreeSet::from_iter(
            (0..self.graph.stages()).filter(|&it| self.graph.why_narrow(it).is_some()),
        );
        let first = if narrow.contains(&0) { 1 } else { first.min(partitions.max(inputs)) };
        let rest = tasks - first;
        if stages == 1 && rest > 0 {
            return unfit(format!(
                "the job has no shuffle, so {first} partitions can occupy only as many tasks"
            ));
        }
        // The last stage is never narrow.
        let narrow = Vec::from_iter(narrow.range(1..).copied());
        let (rest, wide) = (rest - narrow.len() as u32, stages - 1 - narrow.len() as u32);
        let mut counts = vec![first];
        counts.extend((0..wide).map(|stage| (rest + stage) / wide));
        narrow.iter().for_each(|&stage| counts.insert(stage, 1));
        Ok((partitions, counts))
    }

    pub fn check_partitions(&self, partitions: u32) -> Result<(), PlanError> {
        let width = |stream: &str| self.width(stream, partitions);
        self.graph.check_alignment(|stream| Some(width(stream))).or_else(unfit)?;
        let mut fixed = self.streams.iter().filter(|(_, it)| it.access == Access::Write);
        match fixed.find(|(stream, _)| width(stream) != partitions) {
            Some((stream, _)) => unfit(format!(
                "stream {stream} is in use with {} partitions, and the job is to have {partitions}",
                width(stream)
            )),
            None => Ok(()),
        }
    }

    /// The home of each of a stage's partitions, which its outputs take on.
    pub fn place(
        &mut self,
        stage: usize,
        tasks: u32,
        partitions: u32,
    ) -> Result<Vec<ShardId>, PlanError> {
        let graph = self.graph;
        let outputs = || graph.written_by(stage);
        let inherited = outputs().filter(|&it| self.inherited.contains(it));
        let placed = inherited.chain(outputs()).find_map(|it| Some((it, self.homes(it)?.clone())));
        let Some((first, homes)) = placed else {
            let shards = if stage == 0 { &self.first_shards } else { &self.later_shards };
            let shards = shards.iter().copied().take(tasks as usize);
            let homes: Vec<_> = shards.cycle().take(partitions as usize).collect();
            self.settle(outputs(), &homes);
            return Ok(homes);
        };
        let advice = "delete it, and the job will create it where it belongs";
        if let Some(other) = outputs().find(|it| self.homes(it).is_some_and(|it| *it != homes)) {
            let advice = match self.inherited.contains(other) {
                true => "outputs keep their shards, so give one of them another name",
                false => advice,
            };
            return unfit(format!(
                "one task writes streams {first} and {other}, but {other} is on other shards; {advice}"
            ));
        }
        let shards = BTreeSet::from_iter(&homes).len() as u32;
        if shards > tasks && self.inherited.contains(first) {
            let enough = self.fewest_tasks(partitions);
            return unfit(format!(
                "stream {first} stays on its {shards} shards, and a task writes to only one; leave the number of tasks out, or give at least {enough}"
            ));
        } else if shards > tasks {
            return unfit(format!(
                "stream {first} is on more shards than the {tasks} tasks that would write it; use more tasks, or {advice}"
            ));
        }
        self.settle(outputs(), &homes);
        Ok(homes)
    }

    /// With so many, each stage has a task for each shard of its outputs.
    fn fewest_tasks(&self, partitions: u32) -> u32 {
        let has_enough = |(stage, &tasks): (usize, &u32)| {
            let mut homes = self.graph.written_by(stage).filter_map(|it| self.homes(it));
            homes.all(|it| BTreeSet::from_iter(it).len() <= tasks as usize)
        };
        let will_do = |&tasks: &u32| {
            let size = self.size(Some(partitions), Some(tasks));
            size.is_ok_and(|(_, counts)| counts.iter().enumerate().all(has_enough))
        };
        (2..=MAX_TASKS).find(will_do).unwrap_or(MAX_TASKS)
    }

    /// Whether some output of the stage has its shards already.
    pub fn is_tied(&self, stage: usize) -> bool {
        self.graph.written_by(stage).any(|it| self.homes(it).is_some())
    }

    /// Puts a stage that is not tied on these shards.
    pub fn place_on(&mut self, stage: usize, homes: &[ShardId]) {
        self.settle(self.graph.written_by(stage), homes);
    }

    /// Extends the first stage's homes to all of its partitions. If an input is wider than the outputs, several of its
    /// partitions share one of theirs.
    pub fn add_lanes(&self, homes: &mut Vec<ShardId>) {
        let lanes = (self.widest(Access::Read).unwrap_or(0) as usize).max(homes.len());
        *homes = homes.iter().copied().cycle().take(lanes).collect();
    }

    fn settle(&mut self, streams: impl Iterator<Item = &'a str>, homes: &[ShardId]) {
        let placed = || Use { access: Access::Write, homes: Some(homes.to_vec()) };
        self.streams.extend(streams.map(|name| (name, placed())));
    }
}

impl Graph {
    /// Streams that are joined partition by partition must be equally wide, as far as their widths are known.
    pub(crate) fn check_alignment(
        &self,
        width: impl Fn(&str) -> Option<u32>,
    ) -> Result<(), String> {
        for inlets in &self.aligned {
            let streams = inlets.iter().map(|&it| &self.inlets[it].stream);
            let widths = Vec::from_iter(streams.filter_map(|it| Some((it, width(it)?))));
            if let Some([(a, one), (b, other)]) = widths.array_windows().find(|[a, b]| a.1 != b.1) {
                return Err(format!(
                    "streams {a} and {b} are joined partition by partition, but have {one} and {other}"
                ));
            }
        }
        Ok(())
    }
}

/// The threads of the median machine's workers, shared among the shards that a machine leads. A shard's tasks run
/// beside its leader, so that many can work at once. It is one if there is a single machine.
fn threads_per_shard(catalog: &Catalog, shards: usize) -> u32 {
    let mut machines = BTreeMap::<&str, u32>::new();
    for worker in catalog.workers.values() {
        let threads = machines.entry(&worker.host).or_default();
        *threads = threads.saturating_add(worker.threads);
    }
    let mut threads = Vec::from_iter(machines.into_values());
    threads.sort_unstable();
    match threads.len() {
        0 | 1 => 1,
        machines => threads[machines / 2].div_ceil((shards / machines).max(1) as u32).max(1),
    }
}

/// The shards for the first stage and for the later ones. Both get all of them in a small cluster,
/// and if an input is already on one that would be set aside.
fn divide(
    shards: Vec<ShardId>,
    stages: usize,
    streams: &BTreeMap<&str, Use>,
) -> (Vec<ShardId>, Vec<ShardId>) {
    let (first, later) = shards.split_at(shards.len() - shards.len() / LATER_STAGE_SHARD_RATIO);
    let inputs = streams.values().filter(|used| used.access == Access::Read);
    let mut input_homes = inputs.flat_map(|input| input.homes.iter().flatten());
    let is_wanted = stages > 1 && shards.len() >= MIN_SHARDS_TO_DIVIDE;
    match is_wanted && input_homes.all(|home| later.binary_search(home).is_err()) {
        true => (first.to_vec(), later.to_vec()),
        false => (shards.clone(), shards),
    }
}

/// Each partition's task, such that a task's partitions share a shard, and none has no partition.
pub(super) fn deal(homes: &[ShardId], tasks: u32) -> Vec<u32> {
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
