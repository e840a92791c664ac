//! The rules for starting a [rescale](crate::Rescale), calling it off, and taking it step by step to its end.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{FieldSince, ShardId, Stamp, Tag};

use super::Rejection;
use crate::{
    Access, Catalog, Change, Generation, HandoverGroup, HandoverReport, HandoverStep,
    InputWatermarks, Job, JobId, Lineage, Plan, Rescale, Stream, StreamUse, TaskId,
};

/// What the old generation adds to the job's name. No other name can have it.
const OUTGOING_SUFFIX: &str = " (old tasks)";
/// A stage changes over in about this many parts, so that its new tasks do not all start at once.
const WAVES: usize = 16;

/// A job's next generation, as a program that has the job's code works it out.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RescalePlan {
    /// Its [`Job::plan`]. Besides its tasks, its partitioner may differ, and its inputs may have more partitions.
    pub plan: Plan,
    /// Its [`Rescale::groups`].
    pub groups: Vec<HandoverGroup>,
    /// The room that each shard is to keep from producers until the rescale has ended. A job that moves its state reads
    /// no input, so nothing could free a disk that filled meanwhile.
    #[serde(with = "FieldSince::<23>")]
    pub kept_bytes: BTreeMap<ShardId, u64>,
}

impl Catalog {
    pub(super) fn rescale_job(
        &self,
        name: &str,
        from: (JobId, u32),
        next: &RescalePlan,
    ) -> Result<Vec<Change>, Rejection> {
        let old = self.known_job(name)?;
        if from != (old.id, old.revision) {
            return Err(Rejection::Outdated(name.into()));
        }
        self.check_rescalable(&old)?;
        let RescalePlan { plan, groups, kept_bytes } = next.clone();
        let (id, first_space) = (self.next_job(), self.next_space());
        let Plan { release, streams, tasks, layout, .. } = plan;
        let plan = Plan { release, streams, tasks, layout, ..old.plan.clone() };
        if kept_bytes.keys().any(|shard| !self.shards.contains_key(shard)) {
            return Err(Rejection::Outdated(name.into()));
        }
        self.check_growth(&old, &plan)?;
        self.check_plan(&plan).map_err(|error| match error {
            Rejection::InvalidPlan(reason) => Rejection::Unscalable(reason),
            error => error,
        })?;
        self.check_groups(&old, &plan, &groups)?;
        if first_space > Tag::MAX_SPACE - plan.spaces {
            return Err(Rejection::Full);
        }
        let from = Generation { id: old.id, first_space: old.first_space, plan: old.plan.clone() };
        let rescale = Rescale {
            from,
            to: id,
            groups,
            started: 0,
            is_handed_over: false,
            hands_over_time: true,
            gathers_watermarks: self.format() >= 22 && self.grown_inputs(&plan).next().is_some(),
            least_watermarks: None,
            replaced: None,
            last_event: None,
            kept_bytes,
        };
        let [old, mut new] = generations(old, rescale, first_space, plan);
        if new.plan.release != old.plan.release {
            (new.revision, new.previous) = (old.revision + 1, None);
        }
        Ok(self.pass_outputs(old.id, &new).chain([old.into(), new.into()]).collect())
    }

    /// Refuses a rescale while something else is changing the job's tasks.
    pub fn check_rescalable(&self, job: &Job) -> Result<(), Rejection> {
        let name = || job.plan.name.clone();
        let is_behind =
            |(task, _)| self.assignments.get(&task).is_some_and(|it| it.revision != job.revision);
        let mut moving = self.moves().flat_map(|(_, what)| &what.tags);
        let reason = if job.lineage.rescale.is_some() {
            return Err(Rejection::Rescaling(name()));
        } else if job.tasks().any(is_behind) {
            return Err(Rejection::RollingOut(name()));
        } else if job.plan.connector.is_some() {
            "it is a sink, whose tasks are fixed when it is created"
        } else if moving.any(|tag| job.spaces().contains(&tag.space())) {
            "one of its tasks is being moved to another shard; try again when that is over"
        } else {
            return Ok(());
        };
        Err(Rejection::Unscalable(reason.into()))
    }

    /// The new plan must have the job's streams, but may add partitions to inputs that no other job uses.
    fn check_growth(&self, old: &Job, new: &Plan) -> Result<(), Rejection> {
        let is_kept = |(old, new): (&StreamUse, &StreamUse)| {
            (&old.name, old.access) == (&new.name, new.access)
                && (new.homes == old.homes
                    || old.access == Access::Read && new.homes.starts_with(&old.homes))
        };
        if old.plan.streams.len() != new.streams.len()
            || !old.plan.streams.iter().zip(&new.streams).all(is_kept)
        {
            return Err(Rejection::Outdated(new.name.clone()));
        }
        for stream in self.grown_inputs(new) {
            if let Some((other, _)) = self.users(&stream).find(|(job, _)| job.id != old.id) {
                let (stream, other) = (&stream.name, &other.plan.name);
                return Err(Rejection::Unscalable(format!(
                    "its input {stream} cannot gain partitions, because job {other} uses it too"
                )));
            }
        }
        Ok(())
    }

    /// The inputs that have fewer partitions than a plan says, as they will be. They gain those only once the
    /// new tasks have taken over, since the old ones would let time pass without having read them.
    fn grown_inputs(&self, plan: &Plan) -> impl Iterator<Item = Stream> {
        plan.streams.iter().filter_map(|used| {
            let stream = self.stream(&used.name).filter(|it| it.homes.len() < used.homes.len())?;
            Some(Stream { homes: used.homes.clone(), ..Stream::clone(stream) })
        })
    }

    /// Refuses a stream to other jobs while it is about to gain partitions.
    pub(super) fn check_not_growing(&self, stream: &Stream, user: JobId) -> Result<(), Rejection> {
        let is_growing =
            |job: &Job| self.grown_inputs(&job.plan).any(|it| it.space == stream.space);
        match self.users(stream).find(|(job, _)| job.id != user && is_growing(job)) {
            Some((job, _)) => Err(Rejection::Rescaling(job.plan.name.clone())),
            None => Ok(()),
        }
    }

    /// Each task must be in one group, and a new task on the shard where its parents are now.
    fn check_groups(
        &self,
        old: &Job,
        new: &Plan,
        groups: &[HandoverGroup],
    ) -> Result<(), Rejection> {
        let covers = |side: fn(&HandoverGroup) -> &Vec<u32>, plan: &Plan| {
            let mut indexes = Vec::from_iter(groups.iter().flat_map(side).copied());
            indexes.sort_unstable();
            indexes.into_iter().eq(0..plan.tasks.len() as u32)
        };
        let is_in_place = |group: &HandoverGroup| {
            let homes = group.parents.iter().map(|&it| self.home(old.changelog(it)));
            let planned = group.children.iter().map(|&it| new.tasks[it as usize].home);
            BTreeSet::from_iter(homes) == planned.collect()
        };
        let is_sound = covers(|it| &it.parents, &old.plan)
            && covers(|it| &it.children, new)
            && groups.iter().all(is_in_place)
            && self.check_homes(new).is_ok();
        is_sound.then_some(()).ok_or_else(|| Rejection::Outdated(new.name.clone()))
    }

    pub(super) fn cancel_rescale(&self, name: &str) -> Result<Vec<Change>, Rejection> {
        let new = self.known_job(name)?;
        let Some(mut old) = self.outgoing(&new) else {
            return Err(Rejection::Outdated(name.into()));
        };
        if old.lineage.rescale.take().is_some_and(|rescale| rescale.started > 0) {
            return Err(Rejection::HandingOver(name.into()));
        }
        (old.plan.name, old.plan.standbys) = (new.plan.name, new.plan.standbys);
        let outputs = self.pass_outputs(new.id, &old);
        Ok(outputs.chain([Change::JobGone(new.id), old.into()]).collect())
    }

    /// Gives the outputs of one generation to another. Nobody gets those that it does not write, and they are again
    /// marked as they were before a replacement took them.
    fn pass_outputs(&self, from: JobId, to: &Job) -> impl Iterator<Item = Change> + use<> {
        let outputs = self.streams.values().filter(|stream| stream.owner == Some(from));
        let rescale = self.jobs.get(&from).and_then(|it| it.lineage.rescale.as_ref());
        let replaced = rescale.and_then(|it| it.replaced.as_ref());
        let passed = outputs.map(|stream| {
            let owner = to.stream_spaces.contains(&stream.space).then_some(to.id);
            let earlier = replaced.and_then(|it| it.former_owners.get(&stream.space));
            let former_owner = earlier.or(stream.former_owner.as_ref()).cloned();
            Stream { owner, former_owner, ..Stream::clone(stream) }.into()
        });
        Vec::from_iter(passed).into_iter()
    }

    /// The old generation of a job that is being rescaled.
    pub fn outgoing(&self, job: &Job) -> Option<Job> {
        self.jobs.get(&job.lineage.rescale.as_ref()?.from.id).map(|old| Job::clone(old))
    }

    /// The next step of a job's rescale, or of letting go of its old changelogs, given what its tasks say.
    pub fn advance_rescale<'a>(
        &self,
        job: &Job,
        report_of: impl Fn(TaskId) -> Option<&'a HandoverReport>,
    ) -> Vec<Change> {
        let Lineage { changelogs, rescale, .. } = &job.lineage;
        if job.is_outgoing() || rescale.is_none() && changelogs.is_empty() {
            return Vec::new();
        }
        let reports = Vec::from_iter(job.tasks().map(|(task, _)| report_of(task)));
        let steps = Vec::from_iter(reports.iter().map(|report| report.map(|it| it.step)));
        if rescale.as_ref().is_none_or(|it| it.is_handed_over)
            && steps.iter().all(|&step| step == Some(HandoverStep::Settled))
        {
            let needed = reports.into_iter().flatten().flat_map(|it| &it.changelogs).copied();
            return settle(self, job, needed.collect());
        }
        let Some((rescale, mut old)) = rescale.as_ref().zip(self.outgoing(job)) else {
            return Vec::new();
        };
        let started = groups_to_start(rescale, &steps);
        let is_handed_over = rescale.is_handed_over
            || started == rescale.groups.len()
                && steps.iter().all(|&step| step >= Some(HandoverStep::Draining));
        let least_watermarks =
            rescale.least_watermarks.clone().or_else(|| least_watermarks(rescale, &report_of));
        let last_event = rescale.last_event.or_else(|| last_event(&old, &report_of));
        if (started, is_handed_over, &least_watermarks, last_event)
            == (
                rescale.started,
                rescale.is_handed_over,
                &rescale.least_watermarks,
                rescale.last_event,
            )
        {
            return Vec::new();
        }
        let mut new = job.clone();
        old.lineage.rescale = Some(Rescale {
            started,
            is_handed_over,
            least_watermarks,
            last_event,
            ..rescale.clone()
        });
        new.lineage.rescale.clone_from(&old.lineage.rescale);
        let inputs = self.grown_inputs(&job.plan).filter(|_| is_handed_over);
        inputs.map(Change::from).chain([old.into(), new.into()]).collect()
    }
}

/// The old generation and the new, at the start of a rescale. In all else the new one is like the old.
pub(super) fn generations(old: Job, rescale: Rescale, first_space: u32, plan: Plan) -> [Job; 2] {
    let (id, is_replaced) = (rescale.to, rescale.replaced.is_some());
    let mut old = Job { lineage: Lineage { rescale: Some(rescale), ..old.lineage }, ..old };
    let mut lineage = Lineage { clock_space: Some(old.ticks().space()), ..old.lineage.clone() };
    if is_replaced && old.plan.release.shape.contains_key(crate::Release::RETURNED_REJECTS) {
        lineage.rejects_anchor = old.returned_rejects().map(Tag::anchor);
    }
    let new = Job { id, plan, first_space, lineage, ..old.clone() };
    old.plan.name += OUTGOING_SUFFIX;
    [old, new]
}

/// The least watermark of each input, once the last group has closed. That has all tasks of the first stage.
fn least_watermarks<'a>(
    rescale: &Rescale,
    report_of: impl Fn(TaskId) -> Option<&'a HandoverReport>,
) -> Option<InputWatermarks> {
    let is_due = rescale.gathers_watermarks && rescale.started == rescale.groups.len();
    let mut least = InputWatermarks::new();
    for &index in &rescale.groups.last().filter(|_| is_due)?.parents {
        let report = report_of(TaskId { job: rescale.from.id, index })?;
        for (&space, &time) in report.watermarks.as_ref()? {
            least.entry(space).and_modify(|it| *it = time.min(*it)).or_insert(time);
        }
    }
    Some(least)
}

/// The last event that any task of the `old` generation has taken, once all have said.
fn last_event<'a>(
    old: &Job,
    report_of: impl Fn(TaskId) -> Option<&'a HandoverReport>,
) -> Option<Stamp> {
    old.tasks()
        .try_fold(Stamp::ZERO, |last, (task, _)| Some(last.max(report_of(task)?.last_event?)))
}

/// Deletes the old generation, if there is one, and keeps only the changelogs that are `needed`. Every
/// worker is sent a job that changes, so later on that waits until it frees a whole space.
fn settle(catalog: &Catalog, job: &Job, needed: BTreeSet<Tag>) -> Vec<Change> {
    let Lineage { changelogs, rescale, .. } = job.lineage.clone();
    let spaces = |tags: &BTreeSet<Tag>| BTreeSet::from_iter(tags.iter().map(|it| it.space())).len();
    let frees_space = needed.is_subset(&changelogs) && spaces(&needed) < spaces(&changelogs);
    if rescale.is_none() && !frees_space {
        return Vec::new();
    }
    let moved = needed.iter().filter(|&&it| catalog.format() >= 22 && catalog.times_moved(it) > 0);
    let homes = moved.map(|&it| (it, catalog.shards_of([it].into_iter()).collect())).collect();
    let lineage = Lineage { changelogs: needed, homes, rescale: None, ..job.lineage.clone() };
    let old = rescale.map(|rescale| rescale.from.id);
    let freed = old.into_iter().flat_map(|old| catalog.free_outputs(old, job));
    freed.chain([Job { lineage, ..job.clone() }.into()]).chain(old.map(Change::JobGone)).collect()
}

/// How many groups should have been told to change over, if the new tasks have come to these `steps`.
///
/// None is until all new tasks are ready, since time stands still for a job that forwards events while its
/// first stage changes over. Later stages go first, since a new task sends only to new tasks.
fn groups_to_start(
    Rescale { groups, started, .. }: &Rescale,
    steps: &[Option<HandoverStep>],
) -> usize {
    let is_at = |group: &HandoverGroup, step| {
        group.children.iter().all(|&child| steps[child as usize] >= Some(step))
    };
    let (begun, waiting) = groups.split_at(*started);
    let Some(next) = waiting.first() else { return *started };
    let unfinished = Vec::from_iter(begun.iter().filter(|it| !is_at(it, HandoverStep::Draining)));
    if begun.is_empty() && !waiting.iter().all(|it| is_at(it, HandoverStep::Ready))
        || unfinished.iter().any(|it| it.stage != next.stage)
    {
        return *started;
    }
    let at_once = groups.iter().filter(|it| it.stage == next.stage).count().div_ceil(WAVES);
    let ready =
        waiting.iter().take_while(|it| it.stage == next.stage && is_at(it, HandoverStep::Ready));
    started + ready.take(at_once.saturating_sub(unfinished.len())).count()
}
