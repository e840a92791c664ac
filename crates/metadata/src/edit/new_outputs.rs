//! The outputs that an upgrade adds to a job's first stage.
//!
//! They come last in the plan, so tasks of the old release can run beside those of the new one. They
//! stay in it after a rollback, because a task may have committed records that it has yet to deliver.

use std::collections::BTreeMap;

use tagline_log::ShardId;

use super::{Rejection, check_name};
use crate::{Access, Catalog, Change, Job, Plan, Priority, StreamUse, TaskPlan};

impl Catalog {
    /// The changes that save `job`, with a stream for each output that its release has and its plan lacks.
    pub(super) fn add_outputs(&self, mut job: Job) -> Result<Vec<Change>, Rejection> {
        let (mut changes, mut next_space) = (Vec::<Change>::new(), self.next_space());
        let writers = first_stage(&job.plan);
        for name in job.plan.release.first_outputs.clone() {
            let refuse =
                |why: String| Rejection::Misfit(format!("output {name} would be new, and {why}"));
            if let Some(place) = job.plan.streams.iter().position(|used| used.name == name) {
                let is_written =
                    |&task: &usize| job.plan.tasks[task].streams.contains(&(place as u32));
                if job.plan.streams[place].access == Access::Write && writers.iter().all(is_written)
                {
                    continue;
                }
                return Err(refuse("the job has another use for that stream".into()));
            }
            check_name(&name)?;
            let homes = self.homes_beside(&job, &writers).map_err(refuse)?;
            let used = StreamUse {
                name: name.clone(),
                access: Access::Write,
                homes,
                priority: Priority::default(),
            };
            let is_unused = self
                .stream(&name)
                .is_none_or(|it| it.former_owner.is_none() && !self.has_moved(it));
            let stream = self.fit_stream(job.id, &used, next_space).ok().filter(|_| is_unused);
            let advice =
                "the stream of that name does not suit the job; delete it, or use another name";
            let stream = stream.ok_or_else(|| refuse(advice.into()))?;
            next_space = next_space.max(stream.space + 1);
            let place = job.plan.streams.len() as u32;
            writers.iter().for_each(|&task| job.plan.tasks[task].streams.push(place));
            job.plan.streams.push(used);
            job.stream_spaces.push(stream.space);
            changes.push(stream.into());
        }
        changes.push(job.into());
        Ok(changes)
    }

    /// For each partition of an output, the shard where the tasks that would write it are now.
    fn homes_beside(&self, job: &Job, writers: &[usize]) -> Result<Vec<ShardId>, String> {
        let mut moving = self.moves().flat_map(|(_, what)| &what.tags);
        if moving.any(|tag| job.spaces().contains(&tag.space())) {
            return Err("a task of the job is being moved; try again when that is over".into());
        }
        // All of a job's outputs have the same number of partitions.
        let output = job.plan.streams.iter().find(|used| used.access == Access::Write);
        let width = output.map_or(u32::MAX, |used| used.homes.len() as u32);
        let mut homes = BTreeMap::new();
        for &task in writers {
            let home = self.home(job.changelog(task as u32));
            let TaskPlan { name, partitions, .. } = &job.plan.tasks[task];
            for partition in partitions {
                let shared = *homes.entry(partition % width).or_insert(home);
                if shared != home {
                    return Err(format!(
                        "task {name} would share a partition of it with a task on shard {shared}; \
                         bring them together with `tagline shard move`"
                    ));
                }
            }
        }
        Ok(homes.into_values().collect())
    }
}

/// The indexes of the tasks that read the job's inputs.
fn first_stage(plan: &Plan) -> Vec<usize> {
    let is_input =
        |&place: &u32| plan.streams.get(place as usize).is_some_and(|it| it.access == Access::Read);
    (0..plan.tasks.len()).filter(|&task| plan.tasks[task].streams.iter().any(is_input)).collect()
}
