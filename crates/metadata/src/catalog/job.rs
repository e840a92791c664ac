//! Jobs, as far as placing them needs: what a task computes is no concern of the catalog.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, HolderId, ShardId, Tag, WriterId};

use crate::{ConnectorSecret, Lineage, Release, WorkerId};

/// The most tasks that one job can have.
pub const MAX_TASKS: u32 = 20_000;

/// A job. Counts from 1, and is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u32);

impl JobId {
    /// The job that a hold belongs to, if it was taken under a [`TaskId::holder`].
    pub fn of_holder(holder: HolderId) -> Self {
        Self((holder.0 >> 32) as u32)
    }
}

/// One task of one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// The job.
    pub job: JobId,
    /// Its place in [`Plan::tasks`].
    pub index: u32,
}

impl TaskId {
    /// The name under which the task writes.
    pub fn writer(self) -> WriterId {
        WriterId(u64::from(self.job.0) << 32 | u64::from(self.index))
    }

    /// The name under which the task keeps tags from being trimmed. Its holds are released when
    /// the job is removed. An input partition on which the job has no hold yet is not trimmed.
    pub fn holder(self) -> HolderId {
        HolderId(self.writer().0)
    }
}

/// What a job needs from the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Unique in the cluster.
    pub name: String,
    /// What its tasks are made from.
    pub release: Release,
    /// The streams that it reads and writes.
    pub streams: Vec<StreamUse>,
    /// How many spaces it needs for itself, for changelogs, shuffles and the like.
    pub spaces: u32,
    /// Its tasks.
    pub tasks: Vec<TaskPlan>,
    /// How many other workers should follow each task's state.
    pub standbys: u32,
    /// Whatever else the planner wants the workers to know.
    pub layout: Vec<u8>,
    /// Set if its tasks copy a stream to another system, and run no dataflow.
    #[serde(with = "FieldSince::<19>")]
    pub connector: Option<ConnectorSecret>,
}

impl Plan {
    /// The partitions that a task reads, or those that it writes, each after its stream's name.
    pub fn partitions<'a>(
        &'a self,
        task: &'a TaskPlan,
        access: Access,
    ) -> impl Iterator<Item = (&'a str, u32)> {
        let used = task.streams.iter().filter_map(|&at| self.streams.get(at as usize));
        used.filter(move |it| it.access == access).flat_map(move |used| {
            // An output that is narrower than the task's stage is shared. An input is not.
            let width = used.homes.len() as u32;
            let own =
                task.partitions.iter().filter(move |&&it| access == Access::Write || it < width);
            own.map(move |partition| (used.name.as_str(), partition % width))
        })
    }
}

/// A stream in a [`Plan`]. It is created if it does not exist, and must look like this if it does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamUse {
    /// Its name.
    pub name: String,
    /// What the job does with it.
    pub access: Access,
    /// Each partition's first shard: see [`Catalog::spread`](crate::Catalog::spread).
    pub homes: Vec<ShardId>,
    /// How soon the job needs an input's records. An output has the default.
    pub priority: Priority,
}

/// How soon a stream's records are needed. It affects only when things happen, so it may change
/// from one release of a job to the next. The more pressing sorts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Somebody is waiting for what each record causes.
    Urgent,
    /// A record may wait for others to share its costs, unless an urgent record needs it.
    #[default]
    Normal,
    /// Records are needed only when a window closes. They are the first to wait under overload.
    Bulk,
}

/// What a job does with a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// It is an input.
    Read,
    /// It is an output, which nobody else may write.
    Write,
}

/// A task in a [`Plan`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskPlan {
    /// Unique in its job.
    pub name: String,
    /// The shard that it writes to at first. It is wherever [its changelog](Job::changelog) is.
    pub home: ShardId,
    /// Its expected load, beside other tasks'. At least one.
    pub weight: u32,
    /// The partitions that it has, of the streams that its stage reads or writes.
    pub partitions: Vec<u32>,
    /// Those streams, by their places in [`Plan::streams`].
    pub streams: Vec<u32>,
    /// The shuffles that it receives: for each, which of the job's own spaces, and its index there.
    pub shuffles: Vec<(u32, u32)>,
}

/// An accepted [`Plan`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// Its id.
    pub id: JobId,
    /// What it asked for.
    pub plan: Plan,
    /// The space of each of [`Plan::streams`].
    pub stream_spaces: Vec<u32>,
    /// The first of its own [`Plan::spaces`], which are consecutive.
    pub first_space: u32,
    /// A stopped job has no assignments, but keeps its state and its unread input.
    pub running: bool,
    /// Counts its releases, from 1. A task that was assigned under an earlier one is outdated.
    pub revision: u32,
    /// The release that it had before its last upgrade. After a rollback, that is the present one.
    /// There is none after an upgrade that is final.
    pub previous: Option<Release>,
    /// How upgrades have changed what it stores, for its workers to read. Empty until one has.
    #[serde(with = "FieldSince::<19>")]
    pub schema_history: Vec<u8>,
    /// What it has from before a rescale.
    #[serde(with = "FieldSince::<19>")]
    pub lineage: Lineage,
}

impl Job {
    /// Stands for all of it. Its id and revision cannot, because a catalog that is restored from a
    /// backup gives them out again.
    pub fn fingerprint(&self) -> u64 {
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &tagline_log::format::encode(self))
    }

    /// Whether its tasks are made from just what those of `other` are.
    pub fn has_tasks_of(&self, other: &Self) -> bool {
        let Self {
            id,
            plan,
            stream_spaces,
            first_space,
            running: _,
            revision,
            previous: _,
            schema_history,
            lineage: _,
        } = self;
        (*id, stream_spaces, *first_space, *revision)
            == (other.id, &other.stream_spaces, other.first_space, other.revision)
            && *schema_history == other.schema_history
            && Plan { name: other.plan.name.clone(), standbys: other.plan.standbys, ..plan.clone() }
                == other.plan
    }

    /// Whether it can go on with `next`, or else what stops that. It can go back one release,
    /// unless that stored other things.
    pub fn check_upgrade(&self, next: &Release) -> Result<(), String> {
        match self.previous.as_ref() == Some(next) && self.plan.release.shape == next.shape {
            true => Ok(()),
            false => self.plan.release.check_successor(next),
        }
    }

    /// Its own spaces. They are trimmed away when it is removed.
    pub fn spaces(&self) -> Range<u32> {
        self.first_space..self.first_space + self.plan.spaces
    }

    /// The tag of a partition of one of its streams.
    pub fn tag(&self, stream: &str, partition: u32) -> Option<Tag> {
        let at = self.plan.streams.iter().position(|it| it.name == stream)?;
        let home = *self.plan.streams[at].homes.get(partition as usize)?;
        Some(Tag::local(home, self.stream_spaces[at], partition))
    }

    /// The tag in which the task with this index commits. It is the only local tag that a task has
    /// of its own.
    pub fn changelog(&self, index: u32) -> Tag {
        Tag::local(self.plan.tasks[index as usize].home, self.first_space, index)
    }

    /// The tag that has the readings of its [age clock](crate::ticker).
    pub fn ticks(&self) -> Tag {
        Tag::ticks(self.lineage.clock_space.unwrap_or(self.first_space))
    }

    /// Whether its other records may wait for those of the stream with this space, but only for its grace.
    pub fn may_join(&self, space: u32) -> bool {
        let Release { code, input_roles, .. } = &self.plan.release;
        let is_awaited = |used: &StreamUse| match input_roles {
            _ if used.priority != Priority::Bulk => true,
            Some(roles) => roles.awaited.contains(&used.name),
            // Of the releases that do not say, only the built-in job is known to join no bulk input.
            None => code.kind != "billing",
        };
        let mut uses = self.plan.streams.iter().zip(&self.stream_spaces);
        uses.any(|(used, &its_space)| {
            (its_space, used.access) == (space, Access::Read) && is_awaited(used)
        })
    }

    /// The partitions that one of its tasks reads, or those that it writes.
    pub fn partitions(&self, task: TaskId, access: Access) -> impl Iterator<Item = Tag> {
        let used = self.plan.partitions(&self.plan.tasks[task.index as usize], access);
        used.filter_map(|(stream, partition)| self.tag(stream, partition))
    }

    /// Whether one of its tasks is of a later stage than the first.
    pub fn reads_only_shuffles(&self, task: TaskId) -> bool {
        self.partitions(task, Access::Read).next().is_none()
    }

    /// The tags in which one of its tasks receives shuffled events.
    pub fn shuffles(&self, task: TaskId) -> impl Iterator<Item = Tag> {
        let TaskPlan { home, shuffles, .. } = &self.plan.tasks[task.index as usize];
        shuffles.iter().map(|&(space, index)| Tag::shared(*home, self.first_space + space, index))
    }

    /// The tag in which the task with this index gets the events that others have found in the wrong
    /// partition. It stays empty unless the task reads streams, and the job checks their keys.
    pub fn forwarded(&self, index: u32) -> Tag {
        Tag::shared(self.plan.tasks[index as usize].home, self.first_space, index)
    }

    /// The tag in which its first task gets the records that later steps have rejected. All its generations have the same.
    pub fn returned_rejects(&self) -> Option<Tag> {
        let first_home = || self.plan.streams.first()?.homes.first().copied();
        let anchor = self.lineage.rejects_anchor.or_else(first_home)?;
        Some(Tag::shared(anchor, self.ticks().space(), 2 * crate::MAX_TASKS + 1))
    }

    /// Its tasks, in order.
    pub fn tasks(&self) -> impl Iterator<Item = (TaskId, &TaskPlan)> {
        (0..).map(|index| TaskId { job: self.id, index }).zip(&self.plan.tasks)
    }
}

/// Who runs a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The worker that should run it.
    pub worker: WorkerId,
    /// The catalog version that gave it to that worker. The task fences with this, so a worker
    /// that acts late on an older assignment is refused.
    pub claim: u64,
    /// The job's [revision](Job::revision) at that time.
    pub revision: u32,
    /// Workers that follow its state, ready to take over.
    pub standbys: Vec<WorkerId>,
    /// How often it has lately been replaced because it hung its thread.
    pub hangs: u32,
}
