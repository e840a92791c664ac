//! The rules for starting, resuming, upgrading and removing jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{ShardId, Tag};

use super::{Rejection, check_name, check_partitions};
use crate::{
    Access, Catalog, Change, Job, JobId, MAX_TASKS, Plan, Release, Retention, Stream, StreamUse,
};

const MAX_JOB_SPACES: u32 = 4096;
const MAX_STANDBYS: u32 = 4;
/// Assignments are never refused, so those of all running jobs must fit in what edits leave free.
const MAX_RUNNING_TASKS: usize = 40_000;

impl Catalog {
    pub(super) fn start_job(
        &self,
        plan: &Plan,
        input_retention: Option<Duration>,
        keeps_standbys: bool,
        reprocess: bool,
    ) -> Result<Vec<Change>, Rejection> {
        self.check_plan(plan)?;
        let earlier = self.job(&plan.name);
        if let Some(job) = earlier {
            check_resumable(job, plan).map_err(Rejection::InvalidPlan)?;
        } else if !reprocess {
            let outputs = plan.streams.iter().filter(|used| used.access == Access::Write);
            self.check_no_old_results(outputs.map(|used| used.name.as_str()))?;
        }
        let id = earlier.map_or(self.next_job(), |job| job.id);
        let mut next_space = self.next_space();
        let mut changes = Vec::new();
        let mut stream_spaces = Vec::new();
        for used in &plan.streams {
            let mut stream = self.fit_stream(id, used, next_space)?;
            if plan.connector.is_some() {
                stream.former_owner =
                    self.stream(&used.name).and_then(|it| it.former_owner.clone());
            }
            if let (Access::Read, Some(time)) = (used.access, input_retention) {
                let ms = time.as_millis().min(i64::MAX as u128) as u64;
                stream = stream.limited(&[crate::Limit::Ms(Some(ms))]);
            }
            next_space = next_space.max(stream.space + 1);
            stream_spaces.push(stream.space);
            changes.push(stream.into());
        }
        if earlier.is_none() {
            self.check_homes(plan)?;
        }
        let first_space = earlier.map_or(next_space, |job| job.first_space);
        if first_space > Tag::MAX_SPACE - plan.spaces {
            return Err(Rejection::Full);
        }
        let (revision, previous) =
            earlier.map_or((1, None), |it| (it.revision, it.previous.clone()));
        let kept = earlier.filter(|_| keeps_standbys).map(|job| job.plan.standbys);
        let plan = Plan { standbys: kept.unwrap_or(plan.standbys), ..plan.clone() };
        let schema_history = earlier.map(|job| job.schema_history.clone()).unwrap_or_default();
        let job = Job {
            id,
            plan,
            stream_spaces,
            first_space,
            running: true,
            revision,
            previous,
            schema_history,
            lineage: earlier.map(|job| job.lineage.clone()).unwrap_or_default(),
        };
        changes.extend(self.outgoing(&job).map(|old| Job { running: true, ..old }.into()));
        changes.push(job.into());
        Ok(changes)
    }

    pub(super) fn stop_job(&self, name: &str) -> Result<Vec<Change>, Rejection> {
        let job = self.known_job(name)?;
        let generations = self.outgoing(&job).into_iter().chain([job]);
        Ok(generations.map(|job| Job { running: false, ..job }.into()).collect())
    }

    /// The job of this name, unless some of its old tasks have yet to hand over in a rescale.
    pub(super) fn upgradable_job(&self, name: &str) -> Result<Job, Rejection> {
        let job = self.known_job(name)?;
        match job.lineage.rescale.as_ref().is_none_or(|rescale| rescale.is_handed_over) {
            true => Ok(job),
            false => Err(Rejection::Rescaling(name.into())),
        }
    }

    pub(super) fn upgrade_job(
        &self,
        name: &str,
        from: (JobId, u32),
        release: &Release,
    ) -> Result<Job, Rejection> {
        let mut job = self.upgradable_job(name)?;
        if from != (job.id, job.revision) && job.plan.release != *release {
            return Err(Rejection::Outdated(name.into()));
        }
        job.check_upgrade(release).map_err(Rejection::Misfit)?;
        self.check_some_worker_has(&job, release)?;
        if job.plan.release != *release {
            job.previous = Some(std::mem::replace(&mut job.plan.release, release.clone()));
            job.revision += 1;
        }
        Ok(job)
    }

    pub(super) fn check_some_worker_has(
        &self,
        job: &Job,
        release: &Release,
    ) -> Result<(), Rejection> {
        if job.running && !self.workers.values().any(|it| it.codes.contains(&release.code)) {
            return Err(Rejection::NoWorker(release.code.to_string()));
        }
        Ok(())
    }

    /// The release that is undone is forgotten, so that no rollback can bring it back.
    pub(super) fn roll_back_job(&self, name: &str, from: (JobId, u32)) -> Result<Job, Rejection> {
        let job = self.known_job(name)?;
        let previous =
            job.previous.filter(|it| from == (job.id, job.revision) || *it == job.plan.release);
        let previous = previous.ok_or_else(|| Rejection::Outdated(name.into()))?;
        let job = self.upgrade_job(name, from, &previous)?;
        Ok(Job { previous: Some(previous), ..job })
    }

    pub(super) fn remove_job(&self, job: &Job) -> Vec<Change> {
        let generations = self.outgoing(job).map(|old| old.id).into_iter().chain([job.id]);
        let freed = generations.clone().flat_map(|id| self.free_outputs(id, job));
        freed.chain(generations.map(Change::JobGone)).collect()
    }

    /// Lets others write the outputs of one of a job's generations.
    ///
    /// A sink's rejects are no results that another job could double, so it leaves a stream's mark as it was.
    pub(super) fn free_outputs(&self, generation: JobId, job: &Job) -> Vec<Change> {
        let outputs = self.streams.values().filter(|stream| stream.owner == Some(generation));
        let freed = outputs.map(|stream| {
            let former_owner = match job.plan.connector {
                Some(_) => stream.former_owner.clone(),
                None => Some(job.plan.name.clone()),
            };
            Stream { owner: None, former_owner, ..Stream::clone(stream) }.into()
        });
        freed.collect()
    }

    /// Refuses these outputs to a new job if a removed job has written any of them.
    ///
    /// What the new job reads makes no difference. Its inputs may be new streams that another job
    /// has filled from old ones.
    pub fn check_no_old_results<'a>(
        &self,
        outputs: impl Iterator<Item = &'a str>,
    ) -> Result<(), Rejection> {
        let written: BTreeMap<_, _> = outputs
            .filter_map(|name| Some((name, self.stream(name)?.former_owner.as_ref()?)))
            .collect();
        let Some(&job) = written.values().next() else { return Ok(()) };
        let streams = written.into_keys().map(String::from).collect();
        Err(Rejection::WouldReprocess { job: job.clone(), streams })
    }

    pub(super) fn known_job(&self, name: &str) -> Result<Job, Rejection> {
        self.job(name).map(|job| Job::clone(job)).ok_or_else(|| Rejection::UnknownJob(name.into()))
    }

    pub(super) fn check_plan(&self, plan: &Plan) -> Result<(), Rejection> {
        check_name(&plan.name)?;
        for used in &plan.streams {
            check_name(&used.name)?;
            check_partitions(used.homes.len() as u32)?;
        }
        let streams: BTreeSet<_> = plan.streams.iter().map(|used| &used.name).collect();
        let tasks: BTreeSet<_> = plan.tasks.iter().map(|task| &task.name).collect();
        let homes = plan.streams.iter().flat_map(|used| &used.homes);
        let mut homes = homes.chain(plan.tasks.iter().map(|task| &task.home));
        let unknown: Option<&ShardId> = homes.find(|&home| !self.shards.contains_key(home));
        let others = self.jobs.values().filter(|job| job.running && job.plan.name != plan.name);
        let running: usize = others.map(|job| job.plan.tasks.len()).sum();
        let reason = if !(1..=MAX_TASKS as usize).contains(&plan.tasks.len()) {
            format!("it needs between 1 and {MAX_TASKS} tasks")
        } else if running + plan.tasks.len() > MAX_RUNNING_TASKS {
            format!("a cluster runs at most {MAX_RUNNING_TASKS} tasks; stop another job")
        } else if tasks.len() < plan.tasks.len() {
            "two of its tasks have the same name".into()
        } else if streams.len() < plan.streams.len() {
            "it lists a stream twice".into()
        } else if plan.spaces > MAX_JOB_SPACES {
            format!("it asks for more than {MAX_JOB_SPACES} spaces")
        } else if plan.standbys > MAX_STANDBYS {
            format!("a task can have at most {MAX_STANDBYS} standbys")
        } else if let Some(shard) = unknown {
            format!("there is no shard {shard}")
        } else {
            return Ok(());
        };
        Err(Rejection::InvalidPlan(reason))
    }

    /// The stream as it will be once job `id` uses it. A new one gets `space`.
    pub(super) fn fit_stream(
        &self,
        id: JobId,
        used: &StreamUse,
        space: u32,
    ) -> Result<Stream, Rejection> {
        let (name, homes) = (used.name.clone(), used.homes.clone());
        let (owner, retention) = match used.access {
            Access::Read => (None, Retention::JOB_INPUT),
            Access::Write => (Some(id), Retention::DEFAULT),
        };
        let Some(stream) = self.stream(&name) else {
            return Ok(Stream { owner, ..Stream::new(&name, space, homes, retention) });
        };
        let rival = stream.owner.filter(|&it| it != id).and_then(|it| self.jobs.get(&it));
        self.check_not_growing(stream, id)?;
        let is_growing = self.jobs.get(&id).is_some_and(|job| {
            job.plan.streams.iter().any(|it| (&it.name, &it.homes) == (&name, &homes))
        });
        let homes = if is_growing { stream.homes.clone() } else { homes };
        let reason = if stream.homes.len() != homes.len() {
            format!("stream {name} has {} partitions, not {}", stream.homes.len(), homes.len())
        } else if stream.homes != homes {
            format!("the partitions of stream {name} are on other shards than it needs")
        } else if let (Some(_), Some(rival)) = (owner, rival) {
            format!("stream {name} is written by job {}", rival.plan.name)
        } else {
            let former_owner = stream.former_owner.clone().filter(|_| owner.is_none());
            let owner = stream.owner.or(owner);
            return Ok(Stream { owner, former_owner, ..Stream::clone(stream) });
        };
        Err(Rejection::InvalidPlan(reason))
    }
}

/// A job's state and cursors only make sense under the plan that produced them.
fn check_resumable(job: &Job, plan: &Plan) -> Result<(), String> {
    if job.plan.release != plan.release {
        let Release { code, params, .. } = &job.plan.release;
        let params: Vec<_> = params.iter().map(|(name, it)| format!("{name}={it}")).collect();
        let params = if params.is_empty() { "no parameters".into() } else { params.join(" ") };
        return Err(format!(
            "it exists as {code} with {params}; resume it as it is, or change it with \
             `tagline job upgrade {}`, which keeps its state",
            plan.name
        ));
    }
    // Standbys, priorities and passwords have no bearing on what was committed.
    let mut comparable = Plan { standbys: job.plan.standbys, ..plan.clone() };
    comparable.connector.clone_from(&job.plan.connector);
    for (used, earlier) in comparable.streams.iter_mut().zip(&job.plan.streams) {
        used.priority = earlier.priority;
    }
    if job.plan != comparable {
        return Err(format!(
            "it exists in another shape, of {} tasks; leave out the numbers of tasks and partitions to resume it, \
             and give it other tasks with `tagline job rescale {}`",
            job.plan.tasks.len(),
            plan.name
        ));
    }
    Ok(())
}
