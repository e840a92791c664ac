//! Planning a job's next generation: how many tasks each stage gets, and which old tasks each comes from.
//!
//! The first stage deals out its partitions afresh, and each later one its keys, unless something ties it to
//! its tasks. A task writes only on its own shard, so each new task is put where its parents are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tagline_log::ShardId;
use tagline_metadata::{
    Access, Catalog, Edit, HandoverGroup, Job, MAX_TASKS, Plan, RescalePlan, TaskPlan,
};
use tagline_state::encoding::put;

use super::layout::{Layout, PlannedJob, Stage};
use super::planner::{Planner, deal};
use super::repartition::{change_partitioner, grow_inputs};
use super::unfit;
use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::Graph;

/// What a rescale is to change. The rest stays.
#[derive(Clone, Debug, Default)]
pub struct RescaleSpec {
    /// How many tasks the job has in all.
    pub tasks: Option<u32>,
    /// How many partitions each of its inputs has.
    pub input_partitions: Option<u32>,
    /// The parameter that names its partitioner, and its value.
    pub partitioner: Option<(String, String)>,
}

impl RescaleSpec {
    /// One that changes only the number of tasks.
    pub fn tasks(tasks: u32) -> Self {
        Self { tasks: Some(tasks), ..Self::default() }
    }
}

/// A rescale that a job can have.
#[derive(Clone, Debug)]
pub struct Rescaling {
    /// What to ask of the controller, unless the job is so already.
    pub edit: Option<Edit>,
    /// A sentence for each stage, which says what becomes of it.
    pub stages: Vec<String>,
    /// Whether keys get other own partitions. The job then takes no input while their state is moved.
    pub moves_state: bool,
}

/// How many tasks a stage can have, and why no other number.
struct Bounds {
    tasks: RangeInclusive<u32>,
    reason: String,
}

struct Rescaler<'a> {
    graph: &'a Graph,
    old: &'a PlannedJob,
    catalog: &'a Catalog,
    /// The shard of each of the first stage's partitions, new ones included.
    first_homes: Vec<ShardId>,
}

impl Definition {
    /// How `job`, which must run this code, can go on as `spec` has it.
    pub fn rescale(
        &self,
        job: &Job,
        spec: &RescaleSpec,
        catalog: &Catalog,
    ) -> Result<Rescaling, PlanError> {
        let refusal = |error: &dyn ToString| PlanError::Unfit(error.to_string());
        let old = PlannedJob::new(job.clone().into()).map_err(|it| refusal(&it))?;
        old.bind(self).map_err(|it| refusal(&it))?;
        let graph = self.build(&job.plan.release.params)?;
        let (mut plan, tasks) =
            (job.plan.clone(), spec.tasks.unwrap_or(job.plan.tasks.len() as u32));
        let owners = old.layout.stages[0].owners.iter();
        let mut first_homes = Vec::from_iter(owners.map(|&task| catalog.home(job.changelog(task))));
        if let Some(partitions) = spec.input_partitions {
            plan.streams = grow_inputs(&old, &graph, partitions, &mut first_homes)?;
        }
        if let Some(partitioner) = &spec.partitioner {
            plan.release = change_partitioner(&old, self, partitioner)?;
        }
        let rescaler = Rescaler { graph: &graph, old: &old, catalog, first_homes };
        let bounds = Vec::from_iter((0..graph.stages()).map(|stage| rescaler.bounds(stage)));
        let counts = rescaler.counts(tasks, &bounds)?;

        let mut first_task = 0;
        let stages = counts.iter().enumerate().map(|(number, &count)| {
            let before = &old.layout.stages[number];
            let homes = rescaler.homes(number);
            let owners = match (count, homes.len()) == (before.tasks, before.owners.len()) {
                true => before.owners.clone(),
                false => deal(&homes, count),
            };
            let next_task = first_task + if tasks == 1 { 0 } else { count };
            Stage {
                first_task: std::mem::replace(&mut first_task, next_task),
                tasks: count,
                owners,
            }
        });
        let new = Layout { stages: stages.collect(), outline: old.layout.outline.clone() };
        (plan.tasks, plan.layout) = (rescaler.tasks(&new), Vec::new());
        put(&mut plan.layout, &new);
        let is_same = (&plan.layout, &plan.streams, &plan.release)
            == (&job.plan.layout, &job.plan.streams, &job.plan.release);
        let (moves_state, groups) =
            (graph.places_keys_anew(&job.plan, &plan), rescaler.groups(&new, &plan));
        let (name, from) = (job.plan.name.clone(), (job.id, job.revision));
        let describe = |(stage, (Bounds { tasks, reason }, &count)): (usize, (&Bounds, _))| {
            let (name, before) = (rescaler.name(stage), old.layout.stages[stage].tasks);
            match (tasks.start() == tasks.end(), before == count) {
                (true, _) => format!("stage {name} keeps {}, because {reason}", counted(count)),
                (_, true) => format!("stage {name} keeps {}", counted(count)),
                (_, false) => format!("stage {name} goes from {before} to {}", counted(count)),
            }
        };
        Ok(Rescaling {
            edit: (!is_same).then_some(Edit::RescaleJob {
                name,
                from,
                plan: RescalePlan { plan, groups, kept_bytes: Default::default() },
            }),
            moves_state,
            stages: bounds.iter().zip(&counts).enumerate().map(describe).collect(),
        })
    }
}

fn counted(tasks: u32) -> String {
    format!("{tasks} task{}", if tasks == 1 { "" } else { "s" })
}

fn span(tasks: &RangeInclusive<u32>) -> String {
    match (*tasks.start(), *tasks.end()) {
        (fewest, most) if fewest == most => format!("only {}", counted(most)),
        (fewest, most) => format!("{fewest} to {most} tasks"),
    }
}

impl Rescaler<'_> {
    fn name(&self, stage: usize) -> &str {
        &self.old.layout.outline.stages[stage].name
    }

    /// The shard on which an old task is now.
    fn home(&self, stage: usize, task: u32) -> ShardId {
        self.catalog.home(self.old.changelog(self.old.layout.stages[stage].first_task + task))
    }

    /// The same for each of a stage's partitions.
    fn homes(&self, stage: usize) -> Vec<ShardId> {
        if stage == 0 {
            return self.first_homes.clone();
        }
        self.old.layout.stages[stage].owners.iter().map(|&task| self.home(stage, task)).collect()
    }

    fn is_lone(&self) -> bool {
        self.old.job.plan.tasks.len() == 1
    }

    fn bounds(&self, stage: usize) -> Bounds {
        let old = &self.old.layout.stages[stage];
        if let Some(reason) = self.why_fixed(stage) {
            return Bounds { tasks: old.tasks..=old.tasks, reason };
        }
        let partitions = self.homes(stage).len() as u32;
        let shards = BTreeSet::from_iter(self.homes(stage)).len() as u32;
        let mut reasons = Vec::new();
        if shards > 1 {
            reasons.push(format!("it needs a task on each of its {shards} shards"));
        }
        // Events are sent in another form if they have only one sender.
        let fewest = shards.max(if self.is_in_middle(stage) { 2 } else { 1 });
        if fewest > shards {
            reasons.push("a stage between two shuffles cannot go from several tasks to one".into());
        }
        let is_capped = stage == 0 || self.needs_whole_partitions(stage);
        if is_capped {
            reasons.push(format!("each task needs a partition, and it has {partitions}"));
        }
        let most = if is_capped { partitions } else { MAX_TASKS };
        Bounds { tasks: fewest..=most, reason: reasons.join(", and ") }
    }

    fn needs_whole_partitions(&self, stage: usize) -> bool {
        self.graph.shuffles.iter().filter(|it| it.to == stage).any(|it| {
            self.graph.needs_whole_partitions(it.group)
                || self.old.routes_by_partition(self.graph, it.group)
        })
    }

    fn why_fixed(&self, stage: usize) -> Option<String> {
        let narrow = self.graph.why_narrow(stage).map(String::from);
        if narrow.is_some() || stage == 0 {
            return narrow;
        }
        let (old, homes) = (&self.old.layout.stages[stage], self.homes(stage));
        let is_apart = |task| self.home(stage, task) != homes[(task % old.partitions()) as usize];
        let reason = if (old.partitions()..old.tasks).any(is_apart) {
            "tasks that share a partition are on different shards (`tagline shard move` brings them together)"
        } else if old.tasks > old.partitions() && self.needs_whole_partitions(stage) {
            "it writes records of an earlier stage, and has more tasks than partitions"
        } else if self.is_in_middle(stage) && old.tasks == 1 {
            "a stage between two shuffles cannot go from one task to several"
        } else if self.is_in_middle(stage) && self.must_drain(stage) {
            "it lies between two shuffles, and gets events without a key or from a single partition"
        } else if self.is_lone() && self.is_relayed_to(stage) {
            "it gets events without a key while the job has a single task (rescale it a second time)"
        } else {
            return self.graph.why_indivisible(stage);
        };
        Some(reason.into())
    }

    fn is_in_middle(&self, stage: usize) -> bool {
        (1..self.graph.stages() - 1).contains(&stage)
    }

    fn is_relayed_to(&self, stage: usize) -> bool {
        self.graph.shuffles.iter().any(|it| it.to == stage && !it.is_keyed)
    }

    /// The tasks of each stage: as a new job would have them, as far as the bounds allow.
    fn counts(&self, tasks: u32, bounds: &[Bounds]) -> Result<Vec<u32>, PlanError> {
        let old = &self.old.layout.stages;
        if (tasks as usize, self.first_homes.len())
            == (self.old.job.plan.tasks.len(), old[0].owners.len())
        {
            return Ok(old.iter().map(|stage| stage.tasks).collect());
        }
        let mut counts = Vec::from_iter(bounds.iter().map(|it| *it.tasks.start()));
        let fewest: u32 = counts.iter().sum();
        let most = bounds.iter().map(|it| it.tasks.end()).sum::<u32>().min(MAX_TASKS);
        let shards = BTreeSet::from_iter((0..bounds.len()).flat_map(|stage| self.homes(stage)));
        if tasks == 1 && shards.len() == 1 && counts.iter().all(|&count| count == 1) {
            return Ok(counts);
        } else if !(fewest..=most).contains(&tasks) {
            let limited = bounds.iter().enumerate().filter(|(_, it)| !it.reason.is_empty());
            let reasons = limited.map(|(stage, Bounds { tasks, reason })| {
                format!("\n  stage {} can have {}, because {reason}", self.name(stage), span(tasks))
            });
            let (all, reasons) = (span(&(fewest..=most)), String::from_iter(reasons));
            return unfit(format!("it can have {all}, and not {tasks}{reasons}"));
        }
        let planner = Planner::new(self.graph, self.catalog, &self.old.job.plan.name)?;
        let usual = planner.size(Some(self.first_homes.len() as u32), Some(tasks));
        let usual = usual.map_or_else(|_| counts.clone(), |(_, usual)| usual);
        for _ in fewest..tasks {
            let open =
                (0..counts.len()).filter(|&stage| counts[stage] < *bounds[stage].tasks.end());
            let neediest =
                open.max_by_key(|&stage| i64::from(usual[stage]) - i64::from(counts[stage]));
            counts[neediest.expect("the total is within the bounds")] += 1;
        }
        Ok(counts)
    }

    fn tasks(&self, new: &Layout) -> Vec<TaskPlan> {
        let mut tasks = Vec::<TaskPlan>::new();
        for (number, stage) in new.stages.iter().enumerate() {
            let (streams, parents) = (self.streams(number), stage.parents(self.old, number));
            for (task, parents) in (0..).zip(parents) {
                let carriers = (0..self.graph.shuffles.len()).filter(|&it| {
                    self.graph.carrier(it) == it && self.graph.shuffles[it].to == number
                });
                let firsts = carriers.map(|carrier| self.old.events(carrier, number, 0));
                let shuffles =
                    firsts.map(|it| (it.space() - self.old.job.first_space, it.index() + task));
                // A job's only task runs every stage.
                if let Some(lone) = tasks.get_mut((stage.first_task + task) as usize) {
                    lone.shuffles.extend(shuffles);
                    lone.streams = (0..self.old.job.plan.streams.len() as u32).collect();
                    continue;
                }
                tasks.push(TaskPlan {
                    name: format!("{}-{task}", self.name(number)),
                    home: self.home(number, parents[0]),
                    weight: 1,
                    partitions: stage.partitions_of(task),
                    streams: streams.clone(),
                    shuffles: shuffles.collect(),
                });
            }
        }
        tasks
    }

    /// The places in the plan of the streams that a stage reads or writes.
    fn streams(&self, stage: usize) -> Vec<u32> {
        let plan = &self.old.job.plan;
        let mut streams =
            plan.tasks[self.old.layout.stages[stage].first_task as usize].streams.clone();
        streams.retain(|&place| {
            let used = &plan.streams[place as usize];
            let mut writers =
                self.graph.outputs.iter().filter(|it| it.stream == used.name).peekable();
            let is_written = used.access == Access::Write && writers.peek().is_some();
            !self.is_lone()
                || if is_written { writers.any(|it| it.stage == stage) } else { stage == 0 }
        });
        streams
    }

    /// Whether a stage's keys can be dealt out afresh only once its old tasks have had all that was sent to them.
    ///
    /// An event without a key does not say which new task it is for. And a lone sender's events raise their
    /// receiver's watermark at once, so those in two old tags cannot be taken one tag after the other.
    fn must_drain(&self, stage: usize) -> bool {
        self.is_relayed_to(stage)
            || self.old.senders(stage - 1) == 1
            || self.graph.shuffles.iter().any(|it| it.to == stage && it.is_serial)
    }

    /// The smallest groups in which each new task is with all of its parents, those of later stages first.
    fn groups(&self, new: &Layout, plan: &Plan) -> Vec<HandoverGroup> {
        let gains_senders = self.old.senders(0) == 1 && plan.streams != self.old.job.plan.streams;
        let old = &self.old.layout.stages;
        let mut leaders = Leaders((0..self.old.job.plan.tasks.len() as u32).collect());
        let (mut children, last) = (BTreeMap::new(), old.len() - 1);
        let drains = last > 0
            && (gains_senders || new.stages[last].tasks != old[last].tasks)
            && self.must_drain(last);
        for (number, (stage, before)) in new.stages.iter().zip(old).enumerate() {
            for (child, parents) in stage.indexes().zip(stage.parents(self.old, number)) {
                let first = before.first_task + parents[0];
                let earlier = children.insert(child, (number, first)).map(|(_, parent)| parent);
                let drained = (drains && number + 1 >= last).then(|| old[last].first_task);
                let others =
                    parents.iter().map(|it| before.first_task + it).chain(earlier).chain(drained);
                others.for_each(|other| leaders.unite(first, other));
            }
        }
        let (donor, recipients) = new.stages[0].donation(self.old, plan);
        recipients.iter().for_each(|child| leaders.unite(children[child].1, donor));
        // A new partition starts at the least watermark of all old ones.
        let can_gather = self.graph.splits_late || self.catalog.format() >= 22;
        if can_gather && plan.streams != self.old.job.plan.streams {
            old[0].indexes().for_each(|sender| leaders.unite(sender, donor));
        }
        let mut groups = BTreeMap::new();
        for (child, (stage, parent)) in children {
            let empty =
                || HandoverGroup { stage, parents: Vec::new(), children: Vec::new(), drains };
            let group = groups.entry(leaders.of(parent)).or_insert_with(empty);
            group.stage = group.stage.max(stage);
            group.children.push(child);
        }
        for parent in 0..self.old.job.plan.tasks.len() as u32 {
            groups
                .get_mut(&leaders.of(parent))
                .expect("each task has a child")
                .parents
                .push(parent);
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_by_key(|group| std::cmp::Reverse(group.stage));
        groups
    }
}

/// Sets of old tasks, each known by one of its members.
struct Leaders(Vec<u32>);

impl Leaders {
    fn of(&mut self, mut task: u32) -> u32 {
        while self.0[task as usize] != task {
            self.0[task as usize] = self.0[self.0[task as usize] as usize];
            task = self.0[task as usize];
        }
        task
    }

    fn unite(&mut self, one: u32, other: u32) {
        let (one, other) = (self.of(one), self.of(other));
        self.0[one.max(other) as usize] = one.min(other);
    }
}
