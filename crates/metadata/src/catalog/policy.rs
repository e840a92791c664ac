//! What the shards must be told of the catalog, and which of them have yet to be.
//!
//! Some changes make it harmful to act on an earlier catalog: a stream is deleted, kept for longer,
//! cleaned by other rules, or given to a job; a job is removed. Each of those is listed here, with the shards that it
//! concerns, until they have all taken a [`CatalogPolicy`] that includes it. The list is in the catalog so
//! that a new controller goes on from it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tagline_log::format::encoded_len;
use tagline_log::{CatalogPolicy, ShardId, Tag};

use crate::{Access, Catalog, Change, Job, Stream};

/// What a change is about. It goes by name, so that whatever takes the name next waits for it too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The stream with this name.
    Stream(String),
    /// The job with this name.
    Job(String),
}

/// The changes to one subject that some shards may not know of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unenforced {
    /// The version that the last of them made.
    version: u64,
    /// Never empty.
    shards: BTreeSet<ShardId>,
}

impl Catalog {
    /// What this version demands of `shard`.
    pub fn policy(&self, shard: ShardId) -> CatalogPolicy {
        let outputs = self.streams.values().filter(|stream| stream.owner.is_some());
        let here = outputs.filter(|stream| self.shards_of(stream.tags()).any(|it| it == shard));
        let jobs = self.jobs.values().filter(|job| !job.is_outgoing());
        let kept = jobs.flat_map(|job| kept_room(job)).filter(|it| *it.0 == shard);
        CatalogPolicy {
            version: self.version,
            retired: self.dead_spaces(),
            retired_writers: self.removed_jobs(),
            closed: Vec::from_iter(here.map(|stream| stream.space..stream.space + 1)).into(),
            kept_bytes: kept.fold(0, |sum, (_, &bytes)| bytes.saturating_add(sum)),
        }
    }

    /// Each shard that may not know of a change, with the version that the change made.
    pub fn unenforced(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.unenforced.values().flat_map(|it| it.shards.iter().map(|&shard| (shard, it.version)))
    }

    /// A shard that may not know of a change to `subject`.
    pub fn unaware_of(&self, subject: &Subject) -> Option<ShardId> {
        self.unenforced.get(subject)?.shards.first().copied()
    }

    /// Whether a job's tasks may be given to workers. Its first ones wait until no client can write its outputs.
    pub fn may_place(&self, job: &Job) -> bool {
        let mut outputs = job.plan.streams.iter().filter(|it| it.access == Access::Write);
        job.running
            && (outputs.all(|it| self.unaware_of(&Subject::Stream(it.name.clone())).is_none())
                || job.tasks().any(|(task, _)| self.assignments.contains_key(&task)))
    }

    /// A shard that may not have retired a deleted stream whose name these changes give out again.
    /// Clients would find the new stream while that shard still passes the old one for alive.
    pub fn unaware_of_predecessor(&self, changes: &[Change]) -> Option<ShardId> {
        changes.iter().find_map(|change| match change {
            Change::Stream(new) if self.stream(&new.name).is_none() => {
                self.unaware_of(&Subject::Stream(new.name.clone()))
            }
            _ => None,
        })
    }

    /// How much of the catalog's size is due to the listing of changes to this stream.
    pub fn unenforced_bytes(&self, stream: &str) -> usize {
        let listed = self.unenforced.get_key_value(&Subject::Stream(stream.into()));
        listed.map_or(0, |listed| encoded_len(&listed))
    }

    /// Called before `new` replaces the stream of its name.
    pub(super) fn note_stream_change(&mut self, new: &Stream) {
        let matters = |old: &Stream| {
            old.owner != new.owner
                || old.cleanup != new.cleanup
                || new.retention.exceeds(old.retention)
        };
        if self.stream(&new.name).is_some_and(|old| matters(old)) {
            self.note_unenforced_stream(new);
        }
    }

    /// Retention must not take a new job's input before the job has had time to hold it, and
    /// clients must not write its outputs. An upgrade may add some to the end of the plan.
    pub(super) fn note_new_uses(&mut self, job: &Job) {
        let known = self.jobs.get(&job.id).map_or(0, |earlier| earlier.plan.streams.len());
        for used in job.plan.streams.iter().skip(known) {
            if let Some(stream) = self.stream(&used.name).cloned() {
                self.note_unenforced_stream(&stream);
            }
        }
    }

    /// Called before `new` replaces the job of its id. A rescale keeps room from its start to its end.
    pub(super) fn note_kept_room(&mut self, new: &Job) {
        let old = self.jobs.get(&new.id).cloned();
        let before = Vec::from_iter(old.iter().flat_map(|it| kept_room(it)));
        if !kept_room(new).eq(before.iter().copied()) && !new.is_outgoing() {
            let shards = kept_room(new).chain(before).map(|it| *it.0).collect();
            self.note_unaware(Subject::Job(new.plan.name.clone()), shards);
        }
    }

    pub(super) fn note_unenforced_stream(&mut self, stream: &Stream) {
        self.note_unenforced(Subject::Stream(stream.name.clone()), stream.tags());
    }

    /// A task commits wherever its changelog is, and clients may write the job's outputs again.
    pub(super) fn note_removed_job(&mut self, job: &Job) {
        let changelogs = job.tasks().map(|(task, _)| job.changelog(task.index));
        let outputs = job.tasks().flat_map(|(task, _)| job.partitions(task, Access::Write));
        self.note_unenforced(Subject::Job(job.plan.name.clone()), changelogs.chain(outputs));
        if kept_room(job).next().is_some() {
            let shards = kept_room(job).map(|it| *it.0).collect();
            self.note_unaware(Subject::Job(job.plan.name.clone()), shards);
        }
    }

    fn note_unenforced(&mut self, subject: Subject, tags: impl Iterator<Item = Tag>) {
        self.note_unaware(subject, self.shards_of(tags).collect());
    }

    fn note_unaware(&mut self, subject: Subject, mut shards: BTreeSet<ShardId>) {
        shards.extend(self.unenforced.get(&subject).iter().flat_map(|earlier| &earlier.shards));
        self.unenforced.insert(subject, Unenforced { version: self.version, shards });
    }

    /// The subjects that wait no longer for a shard which has taken this version. If transactions have batches staged
    /// for a job's output there, the changes to jobs' outputs go on waiting.
    pub fn enforced_by(&self, shard: ShardId, version: u64, is_staged: bool) -> Vec<Subject> {
        let is_output = |subject: &Subject| matches!(subject, Subject::Stream(name) if self.stream(name).is_some_and(|it| it.owner.is_some()));
        let met = self.unenforced.iter().filter(|(subject, it)| {
            it.version <= version
                && it.shards.contains(&shard)
                && !(is_staged && is_output(subject))
        });
        met.map(|(subject, _)| subject.clone()).collect()
    }

    pub(super) fn note_enforced(&mut self, shard: ShardId, version: u64, is_staged: bool) {
        for subject in self.enforced_by(shard, version, is_staged) {
            let shards = &mut self.unenforced[&subject].shards;
            shards.remove(&shard);
            if shards.is_empty() {
                self.unenforced.remove(&subject);
            }
        }
    }
}

/// The room that a job's rescale keeps on each shard.
fn kept_room(job: &Job) -> impl Iterator<Item = (&ShardId, &u64)> {
    job.lineage.rescale.iter().flat_map(|it| &it.kept_bytes)
}
