//! Letting an idle job's shards rest.
//!
//! For the sake of the jobs that read its outputs, a task of the first stage passes each tick on. That costs several commits
//! and their trims. While the job is idle and no job reads it, the task *dozes*, and does so only about once a minute.
//! Before it takes a record again, it says how old that can be.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::Access;

use crate::task::Task;

/// A task that has just worked through a backlog stays awake until its last rows have been passed by the ages that it sends.
const QUIET_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Doze {
    /// Whether its worker has said that no job reads any of its job's outputs.
    is_unread: bool,
    /// When it last took a record, or else its first tick.
    busy_at: Option<Duration>,
}

impl Task {
    /// Takes note of [which outputs jobs read](tagline_metadata::AssignedTasks::job_outputs).
    pub fn note_readers(&mut self, outputs: &BTreeMap<u32, bool>) {
        let job = &self.planned.job;
        let mut streams = job.plan.streams.iter().zip(&job.stream_spaces);
        self.aging.doze.is_unread = outputs.is_empty()
            || !streams.any(|(it, space)| it.access != Access::Read && outputs.contains_key(space));
    }

    /// Called at each tick, which says whether the whole job is idle.
    pub(super) fn doze_if(&mut self, is_idle: bool) {
        let (now, Doze { is_unread, busy_at }) = (self.step.now, &mut self.aging.doze);
        let is_quiet = now >= *busy_at.get_or_insert(now) + QUIET_TIME;
        let is_dozing = is_idle && is_quiet && *is_unread;
        self.set_dozing(is_dozing);
    }

    /// Called before it takes a slice of records. Says whether it must commit first.
    #[inline]
    pub(in crate::task) fn wakes_up(&mut self) -> bool {
        self.aging.doze.busy_at = Some(self.step.now);
        if !self.lanes[0].is_dozing {
            return false;
        }
        self.set_dozing(false);
        self.aging.announce_age_if_due(&self.lanes, &mut self.commit_policy);
        self.commit_policy.is_forced
    }

    fn set_dozing(&mut self, is_dozing: bool) {
        self.lanes
            .iter_mut()
            .take_while(|it| it.stage == 0)
            .for_each(|it| it.is_dozing = is_dozing);
    }
}
