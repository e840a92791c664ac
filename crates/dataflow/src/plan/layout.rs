//! A planned job as its tasks see it: who owns what, and under which tags.
//!
//! ```text
//! the job's first space      changelogs, one for each task
//!                            forwarded events and progress, in shared tags
//!                            returned rejects, in a shared tag that later generations keep
//!                            the tags of each shuffle that an upgrade has added, in the order below
//!                            the archives of stores, in shared tags at the top
//! then, for each shuffle     its events, a tag for each receiving task
//!                            its watermarks, one tag that all receiving tasks read
//!                            its senders' ages, another such tag
//! ```

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tagline_log::Tag;
use tagline_metadata::{Access, Job, MAX_TASKS, Plan};
use tagline_state::encoding::{DecodeError, take};
use tagline_state::{KeyGroup, KeyGroups};

use super::binding::Binding;
use super::carryover::{Carryover, StoreId};
use super::outline::Outline;
use super::wiring::Wiring;
use crate::api::Definition;
use crate::error::TaskError;
use crate::graph::Graph;
use crate::graph::outbox::Destinations;
use crate::watermark::gcd;

/// What the planner tells the workers, in [`Plan::layout`](tagline_metadata::Plan::layout).
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub stages: Vec<Stage>,
    pub outline: Outline,
}

/// The tasks of one stage. They are numbered from zero within it.
#[derive(Serialize, Deserialize)]
pub struct Stage {
    /// The index in the job of its task 0.
    pub first_task: u32,
    pub tasks: u32,
    /// The task that has each partition. If there are more tasks than partitions, task `t` shares
    /// partition `t` modulo their number.
    pub owners: Vec<u32>,
}

impl Stage {
    /// The indexes in the job of its tasks.
    pub fn indexes(&self) -> Range<u32> {
        self.first_task..self.first_task + self.tasks
    }

    pub fn partitions(&self) -> u32 {
        self.owners.len() as u32
    }

    /// Whether each key has the same task in both.
    pub fn is_dealt_like(&self, other: &Self) -> bool {
        (self.tasks, &self.owners) == (other.tasks, &other.owners)
    }

    /// The task for a key's hash: always one that has the partition for that hash.
    pub fn task_for(&self, hash: u32) -> u32 {
        self.owner_of(KeyGroups::new(self.partitions(), self.tasks).of(hash))
    }

    /// The task that has a key group. Those that share a partition take its groups in turn.
    fn owner_of(&self, KeyGroup { partition, share }: KeyGroup) -> u32 {
        let partitions = self.partitions();
        if self.tasks <= partitions {
            return self.owners[partition as usize];
        }
        partition + share % self.sharers(partition) * partitions
    }

    /// For each of its tasks, the tasks of this stage in the `old` generation that have some of its keys. A new
    /// partition counts as coming from the one whose output it shares.
    pub fn parents(&self, old: &PlannedJob, stage: usize) -> Vec<Vec<u32>> {
        let (outputs, old) = (old.output_partitions(), &old.layout.stages[stage]);
        let mut parents = vec![BTreeSet::new(); self.tasks as usize];
        for partition in old.partitions()..self.partitions() {
            parents[self.owners[partition as usize] as usize]
                .insert(old.owners[(partition % outputs) as usize]);
        }
        for partition in 0..old.partitions().min(self.partitions()) {
            let [ours, theirs] = [self, old].map(|it| it.sharers(partition));
            // The pairs of owners repeat after that many groups.
            for share in 0..ours / gcd(ours.into(), theirs.into()) as u32 * theirs {
                let group = KeyGroup { partition, share };
                parents[self.owner_of(group) as usize].insert(old.owner_of(group));
            }
        }
        parents.into_iter().map(Vec::from_iter).collect()
    }

    /// For the first stage of the `new` plan: an old task that read every input, and the tasks that need its
    /// watermarks, because they read an input that none of their parents did.
    pub(super) fn donation(&self, old: &PlannedJob, new: &Plan) -> (u32, BTreeSet<u32>) {
        let (owners, parents) = (&old.layout.stages[0].owners, self.parents(old, 0));
        let mut recipients = BTreeSet::new();
        for (before, after) in old.job.plan.streams.iter().zip(&new.streams) {
            let readers = BTreeSet::from_iter(owners.iter().take(before.homes.len()));
            let gainers = self.owners.iter().take(after.homes.len()).skip(before.homes.len());
            recipients.extend(gainers.filter(|&&task| {
                !parents[task as usize].iter().any(|parent| readers.contains(parent))
            }));
        }
        (owners[0], recipients)
    }

    /// How many tasks have this partition.
    fn sharers(&self, partition: u32) -> u32 {
        (self.tasks.max(self.partitions()) - partition).div_ceil(self.partitions())
    }

    /// A task's partitions, in order. There is at least one.
    pub fn partitions_of(&self, task: u32) -> Vec<u32> {
        if self.tasks >= self.partitions() {
            return vec![task % self.partitions()];
        }
        (0..self.partitions()).filter(|&it| self.owners[it as usize] == task).collect()
    }
}

/// Which of a job's own spaces has the events of a shuffle.
pub(super) fn events_space(shuffle: usize) -> u32 {
    1 + 2 * shuffle as u32
}

/// The first space's shared tags from this index on are for the shuffles that upgrades add.
const FIRST_ADDED_INDEX: u32 = 3 * MAX_TASKS;

/// A job and its layout, shared by its tasks on one thread.
pub struct PlannedJob {
    /// The job as the catalog lists it.
    pub job: Arc<Job>,
    /// Its plan's layout, decoded.
    pub layout: Layout,
    /// Its release's wiring, unless that is from before format 21.
    pub(crate) recorded: Option<Wiring>,
    binding: OnceCell<Result<Binding, TaskError>>,
    /// Set if it is the new generation of a rescale.
    pub(crate) ancestry: Option<Ancestry>,
}

/// Which tasks of a job's old generation become which of the new.
pub(crate) struct Ancestry {
    pub old: Rc<PlannedJob>,
    /// Set if the new generation replaces the old, and then with the old one's code once that has been found.
    pub carryover: Option<Carryover>,
    pub old_code: OnceCell<Definition>,
    /// In a replacement, for each old and new stage between which state goes: as `parents`, for that new stage.
    key_parents: BTreeMap<(usize, usize), Vec<Vec<u32>>>,
    /// By stage, and then by a new task's number in it: the numbers of its parents. A replacement has only the first.
    pub parents: Vec<Vec<Vec<u32>>>,
    /// The same the other way round. A donor counts as a parent here.
    pub children: Vec<Vec<Vec<u32>>>,
    /// The old task that has partition 0 of every input.
    donor: u32,
    /// The new tasks of the first stage that get a partition of an input of which their parents had none.
    recipients: BTreeSet<u32>,
    /// Those that get any new partition, if all old tasks of that stage close together.
    gainers: BTreeSet<u32>,
    /// See [`Rescale::gathers_watermarks`](tagline_metadata::Rescale::gathers_watermarks).
    pub gathers_watermarks: bool,
}

impl Ancestry {
    fn new(old: Job, job: &Job, new: &Layout) -> Result<Self, DecodeError> {
        let old = Rc::new(PlannedJob::new(old.into())?);
        if let Some(carryover) = Carryover::of(job)? {
            return Ok(Self::of_replacement(old, carryover, new));
        }
        let (mut parents, mut children) = (Vec::new(), Vec::new());
        for (number, (stage, before)) in new.stages.iter().zip(&old.layout.stages).enumerate() {
            let (its_parents, mut its_children) =
                (stage.parents(&old, number), vec![Vec::new(); before.tasks as usize]);
            for (child, parents) in (0..).zip(&its_parents) {
                parents.iter().for_each(|&parent| its_children[parent as usize].push(child));
            }
            parents.push(its_parents);
            children.push(its_children);
        }
        let (donor, mut recipients) = new.stages[0].donation(&old, &job.plan);
        // An earlier release may have planned for a task to take over before the donor is told to close.
        let groups = job.lineage.rescale.iter().flat_map(|rescale| &rescale.groups);
        for earlier in groups.take_while(|group| !group.parents.contains(&donor)) {
            earlier.children.iter().for_each(|child| _ = recipients.remove(child));
        }
        children[0][donor as usize].extend(&recipients);
        let mut groups = job.lineage.rescale.iter().flat_map(|rescale| &rescale.groups);
        let (senders, mut gainers) = (old.layout.stages[0].indexes(), BTreeSet::new());
        if groups.any(|group| senders.clone().all(|it| group.parents.contains(&it))) {
            for (before, after) in old.job.plan.streams.iter().zip(&job.plan.streams) {
                let owners = new.stages[0].owners.iter().take(after.homes.len());
                gainers.extend(owners.skip(before.homes.len()));
            }
        }
        let gathers_watermarks = job.lineage.rescale.iter().any(|it| it.gathers_watermarks);
        let (carryover, old_code, key_parents) = Default::default();
        Ok(Self {
            old,
            carryover,
            old_code,
            key_parents,
            parents,
            children,
            donor,
            recipients,
            gainers,
            gathers_watermarks,
        })
    }

    fn of_replacement(old: Rc<PlannedJob>, carryover: Carryover, new: &Layout) -> Self {
        let stages = carryover.stores.iter().map(|it| (it.old.stage, it.new.stage));
        let key_parents = BTreeSet::from_iter(stages.chain([(0, 0)]))
            .into_iter()
            .map(|(from, to)| ((from, to), new.stages[to].parents(&old, from)));
        let key_parents = BTreeMap::from_iter(key_parents);
        let (old_code, children, donor, recipients, gainers, gathers_watermarks) =
            Default::default();
        let (carryover, parents) = (Some(carryover), vec![key_parents[&(0, 0)].clone()]);
        Self {
            old,
            carryover,
            old_code,
            key_parents,
            parents,
            children,
            donor,
            recipients,
            gainers,
            gathers_watermarks,
        }
    }

    /// The new store that gets the entries of an old one, if any does.
    pub fn heir_of(&self, old: StoreId) -> Option<StoreId> {
        self.carryover.as_ref().map_or(Some(old), |it| it.heir_of(old))
    }

    /// For each task of a new stage, the numbers of the tasks of an old stage from which it gets state.
    pub fn key_parents(&self, old_stage: usize, new_stage: usize) -> &[Vec<u32>] {
        match self.carryover {
            Some(_) => self.key_parents.get(&(old_stage, new_stage)).map_or(&[], |it| it),
            None if old_stage == new_stage => &self.parents[new_stage],
            None => &[],
        }
    }

    /// The same the other way round.
    pub fn key_children(&self, old_stage: usize, new_stage: usize) -> Vec<Vec<u32>> {
        let mut children = vec![Vec::new(); self.old.layout.stages[old_stage].tasks as usize];
        for (child, parents) in (0..).zip(self.key_parents(old_stage, new_stage)) {
            parents.iter().for_each(|&parent| children[parent as usize].push(child));
        }
        children
    }

    /// The new tasks of this stage that need the watermarks of all its old ones. Before format 22, each
    /// must follow every old task for that, which is worth its cost only if a partition's watermark decides which events are set apart as late.
    pub fn heirs_of_all(&self, graph: &Graph, stage: usize) -> &BTreeSet<u32> {
        static NONE: BTreeSet<u32> = BTreeSet::new();
        if stage == 0 && (graph.splits_late || self.gathers_watermarks) {
            &self.gainers
        } else {
            &NONE
        }
    }

    /// The old task whose watermarks a new task of this stage needs besides those of its parents.
    pub fn donor(&self, stage: usize, task: u32) -> Option<u32> {
        (stage == 0 && self.recipients.contains(&task)).then_some(self.donor)
    }
}

impl PlannedJob {
    /// Decodes the layout of `job`, and of the generation before it if there is one.
    pub fn new(job: Arc<Job>) -> Result<Self, DecodeError> {
        let layout = take(&mut &job.plan.layout[..])?;
        let ancestry =
            job.predecessor().map(|old| Ancestry::new(old, &job, &layout)).transpose()?;
        Ok(Self {
            layout,
            recorded: Wiring::of(&job.plan.release)?,
            job,
            binding: OnceCell::new(),
            ancestry,
        })
    }

    /// Gives its tasks the code of the job that they replace, if that is among these.
    pub fn with_old_code(self, definitions: &[Definition]) -> Self {
        if let Some(ancestry) = &self.ancestry {
            let code = &ancestry.old.job.plan.release.code;
            let found = Definition::find(definitions, &code.kind, Some(code.version));
            found.into_iter().for_each(|it| _ = ancestry.old_code.set(it));
        }
        self
    }

    /// What it takes over, if it is replacing a job.
    pub(crate) fn carryover(&self) -> Option<&Carryover> {
        self.ancestry.as_ref()?.carryover.as_ref()
    }

    /// How the code from which its tasks are made fits the job's state.
    pub fn bind(&self, definition: &Definition) -> Result<&Binding, TaskError> {
        let release = &self.job.plan.release;
        let bind = || {
            release
                .check_successor(&definition.release(&release.params)?)
                .map_err(TaskError::Reshaped)?;
            if let Some(recorded) = &self.recorded
                && recorded.sources != Wiring::new(&definition.build(&release.params)?).sources
            {
                let reason =
                    "its operators are connected in another way; give this code a new version";
                return Err(TaskError::Reshaped(reason.into()));
            }
            Binding::of(&self.job, definition)
        };
        self.binding.get_or_init(bind).as_ref().map_err(TaskError::clone)
    }

    /// Whether a group of shuffles sends all keys of a partition to one task.
    pub(crate) fn routes_by_partition(&self, graph: &Graph, group: usize) -> bool {
        match &self.recorded {
            Some(wiring) => wiring.routed_by_partition.contains(&group),
            None => graph.needs_whole_partitions(group),
        }
    }

    /// Whether all events of a shuffle's group come one way, from a single sender.
    pub(crate) fn has_lone_sender(&self, graph: &Graph, shuffle: usize) -> bool {
        let (it, carrier) = (&graph.shuffles[shuffle], graph.carrier(shuffle));
        self.senders(it.from) == 1
            && graph.members(it.group).into_iter().all(|it| graph.carrier(it) == carrier)
    }

    /// Whether the events of a shuffle wait for their turn in a sorter.
    pub(crate) fn sorts(&self, graph: &Graph, shuffle: usize) -> bool {
        let mut members = graph.members(graph.shuffles[shuffle].group).into_iter();
        members.any(|it| graph.shuffles[it].received.needs_order())
            && !self.has_lone_sender(graph, shuffle)
    }

    /// The stages that the job's task with this index runs, and its number within them. That is one
    /// stage, or all of them for a job's only task.
    pub fn locate(&self, index: u32) -> (Range<usize>, u32) {
        let stages = &self.layout.stages;
        let start = stages.partition_point(|stage| stage.first_task + stage.tasks <= index);
        let end = stages.partition_point(|stage| stage.first_task <= index);
        (start..end, index - stages[start].first_task)
    }

    /// The changelog of the task with this index.
    pub fn changelog(&self, index: u32) -> Tag {
        self.job.changelog(index)
    }

    /// On how many shards the plan puts the tasks with these indices.
    pub fn shards_of(&self, tasks: Range<u32>) -> usize {
        BTreeSet::from_iter(tasks.map(|index| self.changelog(index).anchor())).len()
    }

    /// How many lanes of a stage can have events to send.
    pub fn senders(&self, stage: usize) -> usize {
        let inputs = self.job.plan.streams.iter().filter(|it| it.access == Access::Read);
        match stage {
            0 => inputs.map(|it| it.homes.len()).max().unwrap_or(0),
            _ => self.layout.stages[stage].tasks as usize,
        }
    }

    /// How many partitions one of the job's streams has.
    pub fn partitions_of(&self, stream: &str) -> u32 {
        let used = self.job.plan.streams.iter().find(|it| it.name == stream);
        used.expect("the plan has all of the job's streams").homes.len() as u32
    }

    /// Where task 0 tells a task of the first stage how far all of them have forwarded.
    pub fn progress_summaries(&self, task: u32) -> Tag {
        Tag::shared(self.changelog(0).anchor(), self.job.first_space, MAX_TASKS + task)
    }

    /// Where each of them tells task 0.
    pub fn progress_reports(&self) -> Tag {
        Tag::shared(self.changelog(0).anchor(), self.job.first_space, 2 * MAX_TASKS)
    }

    /// Where `task` of stage `to` gets the events of a shuffle.
    pub fn events(&self, shuffle: usize, to: usize, task: u32) -> Tag {
        let anchor = self.changelog(self.layout.stages[to].first_task + task).anchor();
        let (space, first) = match self.added_index(shuffle) {
            Some(first) => (0, first),
            None => (events_space(shuffle), 0),
        };
        Tag::shared(anchor, self.job.first_space + space, first + task)
    }

    /// The index of a shuffle's first tag, unless the job started with that shuffle.
    pub(crate) fn added_index(&self, shuffle: usize) -> Option<u32> {
        let earlier = shuffle.checked_sub(self.layout.outline.shuffles.len())?;
        Some(FIRST_ADDED_INDEX + earlier as u32 * (MAX_TASKS + 2))
    }

    /// Sorts after the shuffle's events, so within a marker too a watermark follows what it covers.
    pub fn watermarks(&self, shuffle: usize, to: usize) -> Tag {
        let events = self.events(shuffle, to, 0);
        match self.added_index(shuffle) {
            Some(first) => Tag::shared(events.anchor(), events.space(), first + MAX_TASKS),
            None => Tag::shared(events.anchor(), events.space() + 1, 0),
        }
    }

    /// Where a shuffle's senders say their ages. It sorts after their events too.
    pub fn ages(&self, shuffle: usize, to: usize) -> Tag {
        let watermarks = self.watermarks(shuffle, to);
        Tag::shared(watermarks.anchor(), watermarks.space(), watermarks.index() + 1)
    }
}

impl Destinations for PlannedJob {
    fn output_partitions(&self) -> u32 {
        let output = self.job.plan.streams.iter().find(|it| it.access == Access::Write);
        output.map_or(1, |it| it.homes.len() as u32)
    }

    fn output_tag(&self, stream: usize, partition: u32) -> Tag {
        let anchor = self.job.plan.streams[stream].homes[partition as usize];
        Tag::local(anchor, self.job.stream_spaces[stream], partition)
    }

    fn shuffle_tag(&self, shuffle: usize, to: usize, hash: u32) -> Tag {
        self.events(shuffle, to, self.task_for(to, hash))
    }

    fn task_for(&self, stage: usize, hash: u32) -> u32 {
        self.layout.stages[stage].task_for(hash)
    }

    fn forwarding_tag(&self, partition: u32) -> Tag {
        self.job.forwarded(self.layout.stages[0].owners[partition as usize])
    }

    fn returned_rejects(&self) -> Tag {
        self.job.returned_rejects().expect("the job reads a stream")
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_key_group_is_in_the_task_where_format_18_put_its_keys() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let (partitions, hash) = (rng.random_range(1..50), rng.random::<u32>() >> 1);
            let tasks = partitions + (rng.random_range(0..MAX_TASKS) >> rng.random_range(0..16));
            let stage = Stage { first_task: 0, tasks, owners: (0..partitions).collect() };
            let sharers = (tasks - hash % partitions).div_ceil(partitions);
            let released = hash % partitions + hash / partitions % sharers * partitions;
            assert_eq!(stage.task_for(hash), released);
        }
    }
}
