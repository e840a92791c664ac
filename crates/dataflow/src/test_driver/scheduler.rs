//! Running a rehearsal's tasks in any order that a cluster could, for the engine's own tests.
//!
//! [`Rehearsal::step`] offers every task all of its input and saves each marker at once. Here each feed,
//! fetch and marker takes its own time, one task can fail alone, and a standby can take over.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{Position, Slice, Stamp};
use tagline_metadata::TaskId;
use tagline_state::Fetch;

use super::services::{answer, supply, tell_of_clocks, tell_of_schema, trim};
use super::{Reader, Rehearsal, SHARD};
use crate::task::{Part, Task, TaskError};

/// Makes one small thing happen to a [`Rehearsal`] at a time, as a seed decides.
#[doc(hidden)]
pub struct Scheduler {
    job: Rehearsal,
    rng: SmallRng,
    /// How many in a thousand saved markers are followed by a crash of their task.
    crashes_per_mille: u32,
    /// One for each task.
    pending: Vec<Pending>,
    /// The task of each of those.
    ids: Vec<TaskId>,
}

/// What is on its way between one task and the log.
#[derive(Default)]
struct Pending {
    unsaved: VecDeque<Vec<Part>>,
    unacknowledged: VecDeque<Stamp>,
    fetches: Vec<Fetch>,
    /// With the stamp through which it has replayed.
    standby: Option<(Task, Stamp)>,
}

impl Scheduler {
    /// Takes a job whose tasks are to crash after so many of a thousand markers, and now and then besides.
    pub fn new(job: Rehearsal, seed: u64, crashes_per_mille: u32) -> Self {
        let pending = job.tasks.iter().map(|_| Pending::default()).collect();
        let ids = job.tasks.iter().map(|reader| reader.task.id()).collect();
        Self { ids, job, rng: SmallRng::seed_from_u64(seed), crashes_per_mille, pending }
    }

    /// The job, to send records to. Anything that runs it needs [`Scheduler::drained`] instead.
    pub fn job(&mut self) -> &mut Rehearsal {
        &mut self.job
    }

    /// The job, once nothing is on its way to or from the log.
    pub fn drained(&mut self) -> &mut Rehearsal {
        self.follow_tasks();
        for index in 0..self.pending.len() {
            while self.save(index) | self.acknowledge(index) {}
            while self.answer_fetch(index).unwrap_or_else(|fault| panic!("{fault}")) {}
        }
        &mut self.job
    }

    /// Upgrades the job or rolls it back by `change`. Its tasks are replaced one at a time as it [runs](Self::run).
    pub fn roll_out<T>(&mut self, change: impl FnOnce(&mut Rehearsal) -> T) -> T {
        self.job.rolls_out_slowly = true;
        let outcome = change(&mut self.job);
        self.job.rolls_out_slowly = false;
        self.pending.iter_mut().for_each(|it| it.standby = None);
        outcome
    }

    /// Whether some task has yet to be replaced.
    pub fn is_rolling_out(&self) -> bool {
        self.job.tasks.iter().any(|it| self.job.is_outdated(&it.task))
    }

    /// Makes so many things happen.
    pub fn run(&mut self, actions: u32) {
        for _ in 0..actions {
            if self.job.planned.job.lineage.clock_space.is_some() && self.rng.random_ratio(1, 20) {
                self.job.advance_rescale();
            }
            self.follow_tasks();
            let index = self.rng.random_range(0..self.pending.len());
            self.act(index).unwrap_or_else(|fault| panic!("{fault}"));
        }
    }

    /// Keeps up with a rescale, which adds and removes tasks.
    fn follow_tasks(&mut self) {
        let ids = self.job.tasks.iter().map(|reader| reader.task.id());
        if !ids.clone().eq(self.ids.iter().copied()) {
            let mut pending = BTreeMap::from_iter(self.ids.drain(..).zip(self.pending.drain(..)));
            self.ids.extend(ids);
            self.pending.extend(self.ids.iter().map(|id| pending.remove(id).unwrap_or_default()));
        }
    }

    /// Gives a task that has yet to take over some of its parents' markers. It starts again if a trim was faster.
    fn follow_parents(&mut self, index: usize) -> Result<(), TaskError> {
        let mut reader = self.job.tasks.remove(index);
        let followed = self.job.follow_parents(&mut reader, 1 << self.rng.random_range(0..5));
        self.job.tasks.insert(index, reader);
        match followed {
            Err(TaskError::Diverged { .. }) => self.crash(index),
            followed => followed,
        }
    }

    fn act(&mut self, index: usize) -> Result<(), TaskError> {
        match self.rng.random_range(0..100) {
            0..30 if self.job.tasks[index].feeds.is_empty() => self.follow_parents(index)?,
            0..30 => self.offer(index),
            30..35 if self.job.tasks[index].task.schemas().wanted().is_some() => {
                tell_of_schema(&self.job.schemas, &mut self.job.tasks[index].task);
            }
            30..55 => self.turn(index)?,
            55..65 => _ = self.answer_fetch(index)?,
            65..75 if self.save(index) => self.maybe_crash(index)?,
            75..87 => _ = self.acknowledge(index),
            87..91 => self.job.now += Duration::from_millis(self.rng.random_range(0..400)),
            91..95 => {
                let task = &mut self.job.tasks[index].task;
                task.spill();
                task.pass_time(self.job.now);
                trim(&mut self.job.log, task);
            }
            95..99 => self.follow(index)?,
            99 if self.job.is_outdated(&self.job.tasks[index].task) => self.crash(index)?,
            99 => self.maybe_crash(index)?,
            _ => {}
        }
        Ok(())
    }

    /// Offers one feed some of its next records.
    fn offer(&mut self, index: usize) {
        let Reader { task, feeds, .. } = &mut self.job.tasks[index];
        let at = self.rng.random_range(0..feeds.len());
        let (feed, tags, offered) = &mut feeds[at];
        if !task.wants(*feed) {
            return;
        }
        let most = 1 << self.rng.random_range(0..7);
        let new = tags.iter().filter_map(|tag| self.job.log.get(tag)).flat_map(|tail| {
            let start = tail.slices.partition_point(|slice| slice.mark.stamp <= *offered);
            tail.slices.range(start..).take(most)
        });
        let mut slices = Vec::from_iter(new.cloned());
        slices.sort_by_key(Slice::position);
        *offered = slices.iter().take(most).next_back().map_or(*offered, |it| it.mark.stamp);
        slices.retain(|slice| slice.mark.stamp <= *offered);
        task.offer(*feed, slices);
    }

    fn turn(&mut self, index: usize) -> Result<(), TaskError> {
        let mut reader = self.job.tasks.remove(index);
        if self.job.turn(&mut reader)? {
            self.pending[index] = Pending::default();
        }
        self.job.tasks.insert(index, reader);
        let clocks = self.job.clocks();
        let (reader, pending) = (&mut self.job.tasks[index], &mut self.pending[index]);
        tell_of_clocks(clocks, &mut reader.task);
        if reader.task.poll_rewound() {
            reader.subscribe();
        }
        pending.unsaved.extend(std::iter::from_fn(|| reader.task.poll_marker(self.job.now)));
        pending.fetches.extend(std::iter::from_fn(|| reader.task.poll_fetch()));
        Ok(())
    }

    fn answer_fetch(&mut self, index: usize) -> Result<bool, TaskError> {
        let fetches = &mut self.pending[index].fetches;
        if fetches.is_empty() {
            return Ok(false);
        }
        let fetch = fetches.swap_remove(self.rng.random_range(0..fetches.len()));
        answer(&self.job.log, &mut self.job.tasks[index].task, fetch).map(|()| true)
    }

    fn save(&mut self, index: usize) -> bool {
        let Some(marker) = self.pending[index].unsaved.pop_front() else { return false };
        self.pending[index].unacknowledged.push_back(self.job.append(marker));
        true
    }

    fn acknowledge(&mut self, index: usize) -> bool {
        let Some(stamp) = self.pending[index].unacknowledged.pop_front() else { return false };
        self.job.tasks[index].task.saved(Position { stamp, shard: SHARD });
        true
    }

    /// Brings the task's standby up to date. One that a trim has overtaken starts again.
    fn follow(&mut self, index: usize) -> Result<(), TaskError> {
        let followed = self.pending[index].standby.take().and_then(|(mut task, replayed)| {
            let changelog = self.job.log.get(&task.changelog()).into_iter();
            let mut new = changelog.flat_map(|it| &it.slices).filter(|it| it.mark.stamp > replayed);
            match new.try_for_each(|slice| task.replay(slice)) {
                Err(TaskError::Lost(_) | TaskError::Diverged { .. }) => None,
                replayed => Some(replayed.map(|()| task)),
            }
        });
        let running = &self.job.tasks[index].task;
        let mut task = followed.unwrap_or_else(|| {
            self.job.follower(self.job.next_wiring(running), running.id().index)
        })?;
        task.fetch_indexes();
        supply(&self.job.log, &mut task)?;
        task.spill();
        self.pending[index].standby = Some((task, self.job.stamp));
        Ok(())
    }

    /// May replace the task, by its standby or afresh.
    fn maybe_crash(&mut self, index: usize) -> Result<(), TaskError> {
        match self.rng.random_ratio(self.crashes_per_mille, 1000) {
            true => self.crash(index),
            false => Ok(()),
        }
    }

    fn crash(&mut self, index: usize) -> Result<(), TaskError> {
        self.pending[index].standby.take_if(|_| self.rng.random());
        self.follow(index)?;
        let (task, _) = std::mem::take(&mut self.pending[index]).standby.expect("it has followed");
        self.job.tasks[index] = self.job.take_over(task)?;
        Ok(())
    }
}
