//! The inputs, outputs and shuffles that an upgrade adds to a job's plan.
//!
//! They come last in the plan, so tasks of the old release can run beside those of the new one. An output
//! stays in it after a rollback, because a task may have committed records that it has yet to deliver.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagline_log::{ShardId, Tag};

use super::{Rejection, check_name};
use crate::{Access, Catalog, Change, Job, MAX_TASKS, Plan, Priority, StreamUse, TaskPlan};

/// Something that a release needs, and that the job's plan may lack. Tasks are given by their indexes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Addition {
    /// A stream that the first stage reads.
    Input {
        /// Its name.
        name: String,
        /// How soon its records are needed.
        priority: Priority,
        /// The streams with which it is joined partition by partition.
        partners: Vec<String>,
    },
    /// A stream, and the tasks that write it.
    Output(String, Range<u32>),
    /// The tasks that receive a shuffle, and the index of the first one's tag in the job's first space.
    Shuffle(Range<u32>, u32),
}

impl Addition {
    pub(super) fn stream(&self) -> Option<&String> {
        match self {
            Self::Input { name, .. } | Self::Output(name, _) => Some(name),
            Self::Shuffle(..) => None,
        }
    }
}

impl Catalog {
    /// The changes that save `job` with these additions, and with the outputs of its first stage.
    pub(super) fn extend_plan(
        &self,
        mut job: Job,
        additions: &[Addition],
    ) -> Result<Vec<Change>, Rejection> {
        let (mut changes, mut next_space) = (Vec::<Change>::new(), self.next_space());
        let readers = first_stage(&job.plan);
        let first_outputs = job.plan.release.first_outputs.clone().into_iter();
        let first_outputs = first_outputs.map(|name| Addition::Output(name, readers.clone()));
        for addition in additions.iter().cloned().chain(first_outputs) {
            addition.stream().map_or(Ok(()), |name| check_name(name))?;
            let (used, tasks) = match addition {
                Addition::Shuffle(tasks, first) => {
                    if first.saturating_add(2 * MAX_TASKS) > Tag::MAX_INDEX {
                        return Err(Rejection::Misfit(
                            "upgrades have added all the shuffles that fit".into(),
                        ));
                    }
                    for (task, index) in stage(&mut job.plan, &tasks)?.iter_mut().zip(first..) {
                        task.shuffles.push((0, index));
                    }
                    continue;
                }
                Addition::Input { name, priority, partners } => {
                    let access = Access::Read;
                    let homes = self.input_homes(&job, &name, &partners);
                    let homes = homes.map_err(|why| refusal(&name, access, &why))?;
                    (StreamUse { name, access, homes, priority }, readers.clone())
                }
                Addition::Output(name, tasks) => {
                    let (access, priority) = (Access::Write, Priority::default());
                    if is_written_by(&mut job.plan, &name, &tasks)? {
                        continue;
                    }
                    let homes = self.homes_beside(&job, tasks.clone());
                    let homes = homes.map_err(|why| refusal(&name, access, &why))?;
                    (StreamUse { name, access, homes, priority }, tasks)
                }
            };
            let refuse = |why| refusal(&used.name, used.access, why);
            if job.plan.streams.iter().any(|it| it.name == used.name) {
                return Err(refuse("the job has another use for that stream"));
            }
            let existing = self.stream(&used.name).filter(|_| used.access == Access::Write);
            let is_unused =
                existing.is_none_or(|it| it.former_owner.is_none() && !self.has_moved(it));
            let stream = self.fit_stream(job.id, &used, next_space).ok().filter(|_| is_unused);
            let advice =
                "the stream of that name does not suit the job; delete it, or use another name";
            let stream = stream.ok_or_else(|| refuse(advice))?;
            next_space = next_space.max(stream.space + 1);
            let place = job.plan.streams.len() as u32;
            stage(&mut job.plan, &tasks)?.iter_mut().for_each(|task| task.streams.push(place));
            job.plan.streams.push(used);
            job.stream_spaces.push(stream.space);
            changes.push(stream.into());
        }
        changes.push(job.into());
        Ok(changes)
    }

    /// Where a new input's partitions are, or else the shards of the tasks that would read them.
    fn input_homes(
        &self,
        job: &Job,
        name: &str,
        partners: &[String],
    ) -> Result<Vec<ShardId>, String> {
        let mut beside = BTreeMap::new();
        for task in first_stage(&job.plan) {
            let home = self.home(job.changelog(task));
            beside.extend(job.plan.tasks[task as usize].partitions.iter().map(|&it| (it, home)));
        }
        // Tasks may have more lanes, but the form of shuffled events depends on how many of them read anything.
        let inputs = job.plan.streams.iter().filter(|used| used.access == Access::Read);
        let most = inputs.map(|used| used.homes.len()).max().unwrap_or(beside.len());
        let partner = partners.iter().find_map(|it| self.stream(it));
        let width = partner.map_or(most, |it| it.homes.len());
        let Some(stream) = self.stream(name) else {
            return Ok(beside.into_values().take(width).collect());
        };
        match (stream.homes.len(), partner) {
            (has, Some(partner)) if has != width => Err(format!(
                "it has {has} partitions, but is joined with the {width} of {}",
                partner.name
            )),
            (has, _) if has > most => Err(format!(
                "it has {has} partitions, but the job reads at most {most}; use a narrower stream"
            )),
            _ => Ok(stream.homes.clone()),
        }
    }

    /// For each partition of an output, the shard where the tasks that would write it are now.
    fn homes_beside(&self, job: &Job, writers: Range<u32>) -> Result<Vec<ShardId>, String> {
        let mut moving = self.moves().flat_map(|(_, what)| &what.tags);
        if moving.any(|tag| job.spaces().contains(&tag.space())) {
            return Err("a task of the job is being moved; try again when that is over".into());
        }
        // All of a job's outputs have the same number of partitions.
        let output = job.plan.streams.iter().find(|used| used.access == Access::Write);
        let width = output.map_or(u32::MAX, |used| used.homes.len() as u32);
        let mut homes = BTreeMap::new();
        for task in writers {
            let home = self.home(job.changelog(task));
            let TaskPlan { name, partitions, .. } = &job.plan.tasks[task as usize];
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

fn refusal(stream: &str, access: Access, why: &str) -> Rejection {
    let role = if access == Access::Read { "input" } else { "output" };
    Rejection::Misfit(format!("{role} {stream} would be new, and {why}"))
}

fn stage<'a>(plan: &'a mut Plan, tasks: &Range<u32>) -> Result<&'a mut [TaskPlan], Rejection> {
    let stage = plan.tasks.get_mut(tasks.start as usize..tasks.end as usize);
    stage.ok_or_else(|| Rejection::Misfit(format!("the job has no tasks {tasks:?}")))
}

fn is_written_by(plan: &mut Plan, name: &str, tasks: &Range<u32>) -> Result<bool, Rejection> {
    let place = plan.streams.iter().position(|it| it.name == name && it.access == Access::Write);
    let tasks = stage(plan, tasks)?;
    Ok(place.is_some_and(|place| tasks.iter().all(|task| task.streams.contains(&(place as u32)))))
}

/// The indexes of the tasks that read the job's inputs.
fn first_stage(plan: &Plan) -> Range<u32> {
    let is_input =
        |&place: &u32| plan.streams.get(place as usize).is_some_and(|it| it.access == Access::Read);
    0..plan.tasks.iter().take_while(|task| task.streams.iter().any(is_input)).count() as u32
}
