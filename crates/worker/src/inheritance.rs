//! Reading the changelogs of a new task's parents into it, until it takes over from them in a rescale.
//!
//! Each is followed as by a standby. Once the parents have been told to close, it is read from the leader
//! instead, since events wait from the closing marker until the task has seen that.
//!
//! Catching up costs the log's nodes and the workers far more than following does, and the old tasks run on
//! both meanwhile. So the reads of a job's parents start one after another, over some seconds.

use std::time::Duration;

use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{Answer, CallId, Failure, ReadKey, Source};
use tagline_metadata::Job;

use super::changelog_reader::{ChangelogReader, Goal};
use super::fetcher::{Fetcher, PARENT_INDEXES};
use super::task_session::TaskSession;

/// The reads start over this much time for each task of the larger generation.
const SPREAD_PER_TASK: Duration = Duration::from_millis(25);
/// A job with more tasks than that allows for also has more machines to read on.
const MAX_SPREAD: Duration = Duration::from_secs(10);
/// The fractional parts of its multiples lie evenly, so each stage and each thread is spread over the whole time.
const GOLDEN_FRACTION: f64 = 0.618_033_988_75;

#[derive(Default)]
pub(super) struct Inheritance {
    /// One for each of the task's [parents](Task::parents).
    readers: Vec<ParentReader>,
    /// Whether the task has been told that all of them have caught up.
    is_ready: bool,
    /// Whether some read may have something that has not been taken.
    is_readable: bool,
    /// The time over which the reads of all of the job's tasks start.
    spread: Duration,
}

struct ParentReader {
    replay: ChangelogReader,
    starts_at: Duration,
    /// None until it has started.
    goal: Option<Goal>,
    fetcher: Fetcher,
    is_close_behind: bool,
}

impl Inheritance {
    /// It reads nothing if the task has no parents.
    pub fn new(now: Duration, task: &mut Task, job: &Job) -> Self {
        let old_tasks = job.lineage.rescale.as_ref().map_or(0, |it| it.from.plan.tasks.len());
        let tasks = old_tasks.max(job.plan.tasks.len()) as u32;
        Self::with_spread(now, task, MAX_SPREAD.min(SPREAD_PER_TASK * tasks))
    }

    fn with_spread(now: Duration, task: &mut Task, spread: Duration) -> Self {
        let readers = task.parents().map(|parent| ParentReader {
            replay: ChangelogReader::of_parent(parent.changelog()),
            starts_at: now + start_delay(parent.id().index, spread),
            goal: None,
            fetcher: Fetcher::default(),
            is_close_behind: false,
        });
        Self { readers: readers.collect(), spread, ..Self::default() }
    }

    #[inline]
    pub fn is_under_way(&self) -> bool {
        !self.readers.is_empty()
    }

    #[inline]
    pub fn is_catching_up(&self) -> bool {
        self.is_under_way() && !self.is_ready
    }

    pub fn handle_readable(&mut self, read: ReadKey) {
        self.is_readable = self.is_under_way();
        self.readers.iter_mut().for_each(|reader| reader.fetcher.handle_readable(read));
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &Task,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        for (parent, ParentReader { replay, goal, .. }) in self.readers.iter_mut().enumerate() {
            if let Some(goal) = goal.as_mut().filter(|it| **it == Goal::Asked(call)) {
                match goal.handle_answer(link, result) {
                    Some(last) if task.needs_only_recent_markers_of(parent) => {
                        replay.read_recent(link, last, None);
                    }
                    Some(_) => replay.read(link, None, Source::Follower),
                    None => {}
                }
                self.is_readable = true;
            }
        }
    }

    /// When it next needs a turn, unless the session has news for it first.
    pub fn due(&self, task: &Task, is_closing: bool) -> Option<Duration> {
        let has_backlog = |it: &ParentReader| it.replay.has_backlog() || it.fetcher.has_backlog();
        let has_work = self.is_readable || self.readers.iter().any(has_backlog);
        let starts = self.readers.iter().filter_map(|it| it.start_due(is_closing));
        starts
            .chain(has_work.then_some(Duration::ZERO))
            .min()
            .filter(|_| task.wants_markers_of_parents())
    }

    /// Gives each parent a turn's worth. `is_closing` says whether they have been told to close.
    pub fn turn(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        is_closing: bool,
    ) -> Result<(), TaskError> {
        if !task.wants_markers_of_parents() {
            return Ok(());
        }
        let mut has_all = true;
        self.is_readable = false;
        for (reader, parent) in self.readers.iter_mut().zip(task.parents()) {
            has_all &= reader.turn(now, link, parent, is_closing)?;
        }
        if has_all
            && !std::mem::replace(&mut self.is_ready, true)
            && !task.note_parents_followed()?
        {
            std::mem::replace(self, Self::with_spread(now, task, self.spread)).close(link);
        }
        Ok(())
    }

    pub fn close(&mut self, link: &mut TaskSession<'_>) {
        for ParentReader { mut replay, goal, mut fetcher, .. } in std::mem::take(self).readers {
            replay.close(link);
            goal.into_iter().for_each(|goal| goal.cancel(link));
            fetcher.close(link);
        }
    }
}

impl ParentReader {
    /// When it is to start, unless it has. Once the parent closes, events wait for it.
    fn start_due(&self, is_closing: bool) -> Option<Duration> {
        self.goal.is_none().then_some(if is_closing { Duration::ZERO } else { self.starts_at })
    }

    /// Says whether the parent has caught up, and has its indexes.
    fn turn(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        parent: &mut Task,
        is_closing: bool,
    ) -> Result<bool, TaskError> {
        if self.start_due(is_closing).is_some_and(|due| due <= now) {
            self.goal = Some(Goal::ask(link, parent.changelog()));
        }
        let Some(goal) = self.goal else { return Ok(false) };
        if !self.replay.follow(link, parent, goal)? {
            return Ok(false);
        }
        if is_closing && !std::mem::replace(&mut self.is_close_behind, true) {
            self.replay.read_without_delay(link);
        }
        self.fetcher.fetch_indexes(link, parent, PARENT_INDEXES)
    }
}

fn start_delay(parent: u32, spread: Duration) -> Duration {
    spread.mul_f64((f64::from(parent) * GOLDEN_FRACTION).fract())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_starts_about_as_many_reads_of_a_stage_as_any_other() {
        for stage in [0..352, 352..400] {
            let mut starts = [0_usize; MAX_SPREAD.as_secs() as usize];
            stage
                .clone()
                .for_each(|it| starts[start_delay(it, MAX_SPREAD).as_secs() as usize] += 1);
            assert!(
                starts.iter().all(|it| it.abs_diff(stage.len() / starts.len()) <= 2),
                "{starts:?}"
            );
        }
    }
}
