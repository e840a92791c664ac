//! What a runner does once a second: chores for the janitor, and comparing the task with the log.

use std::collections::BTreeSet;
use std::time::Duration;

use tagline_dataflow::task::Task;
use tagline_log::{NodeId, Session};
use tagline_metadata::TaskId;
use tagline_state::Time;

use super::{FIRST_BACKOFF, Runner, State};
use crate::log_maintenance::{End, LogMaintenance, Seen};
use crate::task_session::TaskSession;

/// A task that runs this long has got over its last failure.
const RECOVERED_AFTER: Duration = Duration::from_secs(10);

impl Runner {
    pub fn measure_cpu(&mut self, cores_per_second: f64) {
        let is_running = matches!(self.state, State::Running(..));
        self.report.millicores = self.cpu.end_period(is_running, cores_per_second);
    }

    pub fn note_missed_nodes(&mut self, nodes: &BTreeSet<NodeId>) {
        self.report.missed_nodes.clone_from(nodes);
    }

    /// The memory that its task cannot do without, if that runs.
    pub fn pinned_bytes(&self) -> u64 {
        if matches!(self.state, State::Running(..)) { self.pinned_bytes } else { 0 }
    }

    /// Tells the task the time, and says whether it needs a turn.
    pub fn pass_time(&mut self, now: Duration) -> bool {
        let (State::Running(..), Some(task)) = (&self.state, &mut self.task) else { return false };
        task.pass_time(now)
    }

    /// Gives the janitor this task's chores. One that has done nothing has none.
    pub fn sweep(&mut self, now: Duration, id: TaskId, log_maintenance: &mut LogMaintenance) {
        if let Some(task) = &mut self.task {
            task.spill();
            self.report.memory_bytes = task.memory_bytes();
            self.pinned_bytes = task.pinned_bytes();
        }
        self.report.awaited_schema = match &self.state {
            State::Running(live, _) => live.schema_fetch.as_ref().and_then(|it| it.obstacle()),
            _ => None,
        };
        let (State::Running(_, since), Some(task)) = (&self.state, &mut self.task) else { return };
        if now >= *since + RECOVERED_AFTER {
            (self.backoff, self.report.error, self.has_met_gap) = (FIRST_BACKOFF, None, false);
        }
        let counted = self.report.records;
        task.count(now, &mut self.report);
        log_maintenance.note_work(self.report.records.saturating_sub(counted));
        let pins = task.sweep();
        if pins.is_some() || self.report.lag > 0 || task.has_backlog() {
            let is_behind = self.report.lag > 0 && task.has_backlog();
            let last_read = task.last_read();
            for (input, _) in task.record_offsets() {
                let stamp = last_read.get(&input).copied().unwrap_or_default();
                log_maintenance.measure(id, input, Seen { stamp, at: now }, is_behind);
            }
            let watermark = task.watermark();
            self.report.watermark_ms =
                watermark.as_ref().map(|it| it.0).filter(|&it| it > Time::MIN);
            self.report.held_by = watermark.and_then(|it| it.1);
        }
        pins.into_iter().for_each(|pins| log_maintenance.pin(pins));
        self.report_handover();
    }

    /// Has the changelog trimmed for earlier instances, if the marker that was just saved allows it.
    pub fn trim_inherited(&mut self, log_maintenance: &mut LogMaintenance, session: &mut Session) {
        if let Some(trim) = self.task.as_mut().and_then(Task::poll_inherited_trim) {
            log_maintenance.trim_now(trim, session);
        }
    }

    /// Takes word of where some of the task's tags end, and says whether the task needs a turn.
    pub fn handle_ends(&mut self, now: Duration, link: &mut TaskSession<'_>, ends: &[End]) -> bool {
        let (State::Running(..), Some(task)) = (&self.state, &self.task) else { return false };
        let is_short = |end: &&End| end.lacks_slice_seen_at > Some(self.started_at);
        if let Some(&End { input: (tag, shard), .. }) = ends.iter().find(is_short) {
            self.handle_divergence(now, link, &task.diverged(tag, shard));
            return true;
        }
        self.ends.extend(ends.iter().map(|end| (end.input, (end.offset, end.gaps.clone()))));
        let behind =
            |(input, offset)| self.ends.get(&input).map(|(end, gaps)| gaps.count(offset..*end));
        self.report.lag = task.record_offsets().filter_map(behind).sum();
        false
    }
}
