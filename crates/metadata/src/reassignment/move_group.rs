//! What has to move together. A task writes only on its home shard, so it goes with its outputs,
//! and they with every other task that writes them.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{Move, ShardId, Tag, WriterId};

use super::Movable;
use crate::{Access, Catalog, Job, Rejection, TaskId};

/// Tasks and tags that must share a shard.
#[derive(Default)]
pub(super) struct MoveGroup {
    pub home: ShardId,
    pub tasks: BTreeSet<TaskId>,
    /// The tasks' changelogs and outputs, or one partition that no task writes.
    pub tags: BTreeSet<Tag>,
    /// What the tasks read on the same shard. It goes along if it can, which saves them a hop.
    pub inputs: BTreeSet<Tag>,
}

impl MoveGroup {
    pub fn of_partition(catalog: &Catalog, tag: Tag) -> Self {
        Self { home: catalog.home(tag), tags: [tag].into(), ..Self::default() }
    }

    pub fn has_been_on(&self, catalog: &Catalog, shard: ShardId) -> bool {
        self.tags.iter().any(|&tag| catalog.has_been_on(tag, shard))
    }

    pub fn into_move(self, catalog: &Catalog, to: ShardId) -> Move {
        let inputs = self.inputs.into_iter().filter(|&tag| !catalog.has_been_on(tag, to));
        let writers: Vec<WriterId> = self.tasks.into_iter().map(TaskId::writer).collect();
        let tags = self.tags.into_iter().chain(inputs).collect();
        Move { number: catalog.version + 1, from: self.home, to, writers, tags }
    }
}

impl Catalog {
    pub(super) fn party_of(&self, what: &Movable) -> Result<MoveGroup, Rejection> {
        let party = match what {
            Movable::Partition { stream, partition } => {
                let found = self.stream(stream).ok_or(Rejection::UnknownStream(stream.clone()))?;
                let owner = found.owner.and_then(|id| self.jobs.get(&id));
                found.tag(*partition).map(|tag| {
                    let mut parties = owner.into_iter().flat_map(|job| self.parties(job));
                    let written = parties.find(|party| party.tags.contains(&tag));
                    written.unwrap_or_else(|| MoveGroup::of_partition(self, tag))
                })
            }
            Movable::Task { job, task } => {
                let job = self.job(job).ok_or(Rejection::UnknownJob(job.clone()))?;
                let found = job.tasks().find(|(_, plan)| plan.name == *task);
                found.and_then(|it| self.parties(job).into_iter().find(|p| p.tasks.contains(&it.0)))
            }
        };
        party.ok_or_else(|| Rejection::InvalidMove(format!("there is no {what}")))
    }

    /// A job's tasks, in the smallest parties that can move.
    pub(super) fn parties(&self, job: &Job) -> Vec<MoveGroup> {
        let mut writers = BTreeMap::<Tag, Vec<TaskId>>::new();
        for (task, _) in job.tasks() {
            job.partitions(task, Access::Write)
                .for_each(|it| writers.entry(it).or_default().push(task));
        }
        let (mut parties, mut placed) = (Vec::new(), BTreeSet::new());
        for (first, _) in job.tasks() {
            let home = self.home(job.changelog(first.index));
            let (mut party, mut found) = (MoveGroup { home, ..MoveGroup::default() }, vec![first]);
            while let Some(task) = found.pop() {
                if !placed.insert(task) {
                    continue;
                }
                party.tasks.insert(task);
                party.tags.insert(job.changelog(task.index));
                for output in job.partitions(task, Access::Write) {
                    party.tags.insert(output);
                    found.extend(writers.remove(&output).into_iter().flatten());
                }
                let inputs = job.partitions(task, Access::Read);
                party.inputs.extend(inputs.filter(|&it| self.home(it) == home && self.is_free(it)));
            }
            parties.extend((!party.tasks.is_empty()).then_some(party));
        }
        parties
    }

    /// Whether a partition is no job's output.
    pub(super) fn is_free(&self, tag: Tag) -> bool {
        self.stream_in(tag.space()).is_some_and(|stream| stream.owner.is_none())
    }
}
