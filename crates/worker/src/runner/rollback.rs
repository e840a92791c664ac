//! What a runner does about a log that may have been restored from a backup while it ran.
//!
//! A restore breaks connections, but so does any failover, and that must not cost a task its state.
//! So after a broken connection a task only saves one more marker before it lets anything be
//! trimmed. The log takes that marker only if it has all the earlier ones, and has had no cold start
//! since the task's fence.
//!
//! A restore may also undo the task's claim, and the plan that came with it. So a task goes on from a
//! fence only if that shows the claim to be good: the log still has the task's fence before it, or the
//! shard has had no cold start since the worker asked for the claim. Otherwise the task gets a new claim
//! from the controller first. No length of time enters into this, since a clock may stand still.

use std::time::Duration;

use tagline_dataflow::task::TaskError;
use tagline_log::Fence;
use tagline_metadata::{AssignedTask, HandoverStep, Phase};

use super::{Runner, State};
use crate::changelog_reader::ChangelogReader;
use crate::task_session::TaskSession;

impl Runner {
    /// Notes that a connection has broken. The task needs a turn after this.
    pub fn handle_lost_connection(&mut self) {
        (self.has_lost_connection, self.report.handover) = (true, None);
        match (&self.state, &mut self.task) {
            (&State::Stopped(until), _) => self.state = State::Waiting(until),
            (State::Running(..), Some(task)) => task.confirm_with_marker(),
            _ => {}
        }
    }

    /// The worker may find a restored controller before this thread has noticed any broken connection. So the
    /// task must then confirm its handover too. Says whether it needs a turn for that.
    pub fn note_reconnections(&mut self, count: u32) -> bool {
        let is_new = std::mem::replace(&mut self.report.reconnections, count) != count;
        let is_in_doubt = is_new && self.job.lineage.clock_space.is_some();
        if is_in_doubt {
            if let Some(handover) = &mut self.report.handover {
                handover.step = handover.step.min(HandoverStep::Draining);
            }
            if let (State::Running(..), Some(task)) = (&self.state, &mut self.task) {
                task.confirm_with_marker();
            }
        }
        is_in_doubt
    }

    /// Notes that a restore has undone a shard. The task may be waiting for it, and no answer will
    /// ever tell it so. The task needs a turn after this.
    pub fn handle_lost_shard(&mut self, link: &mut TaskSession<'_>) {
        self.is_claim_in_doubt = true;
        self.handle_rollback(Duration::ZERO, link);
    }

    /// Decides whether the claim is good. `cold_start_seen_at` is when the worker first heard of the
    /// fence's cold start, which must have happened before then.
    pub fn judge_claim(&mut self, fence: &Fence, cold_start_seen_at: Option<Duration>) {
        let follows_own = self.good_fence.is_some() && fence.previous == self.good_fence;
        if follows_own || cold_start_seen_at.is_none_or(|seen_at| seen_at <= self.asked_at) {
            self.good_fence = Some(fence.position);
        } else {
            self.is_claim_in_doubt = true;
        }
    }

    /// Says whether the task must not go on, and has the controller asked for a new claim if so.
    pub(super) fn waits_for_claim(&mut self, link: &mut TaskSession<'_>) -> bool {
        let (AssignedTask::Run { claim }, true) = (self.duty, self.is_claim_in_doubt) else {
            return false;
        };
        self.writer.take().into_iter().for_each(|writer| link.close_writer(writer));
        self.report.doubted_claim = Some(claim);
        // One that has just fenced keeps the state that it had as a standby.
        if self.task.is_none() {
            self.state = State::Stopped(Duration::ZERO);
        }
        true
    }

    /// Fences for a new claim, with the state that it has.
    pub(super) fn take_claim(
        &mut self,
        link: &mut TaskSession<'_>,
        claim: u64,
        replay: ChangelogReader,
    ) {
        (self.duty, self.report.doubted_claim) = (AssignedTask::Run { claim }, None);
        (self.is_claim_in_doubt, self.good_fence) = (false, None);
        self.fence(link, claim, replay);
    }

    /// A claim that is only renewed mends nothing. To forget the failure would set a halted rollout
    /// going again.
    pub(super) fn inherit_failure(&mut self, earlier: &Self) {
        if earlier.report.error.is_some() {
            (self.report.phase, self.report.error) = (Phase::Failed, earlier.report.error.clone());
            (self.backoff, self.suspect) = (earlier.backoff, earlier.suspect);
        }
    }

    /// The log lacks something that the task has had. If the log may have been restored since the
    /// task was read from it, perhaps only the copy in memory is ahead, and it is read again.
    /// Otherwise the log disagrees with itself, and the task stops.
    pub(super) fn handle_divergence(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        fault: &TaskError,
    ) {
        if self.has_lost_connection {
            self.handle_rollback(now, link);
        } else {
            let until = now + self.backoff;
            self.fail(now, link, fault.to_string());
            self.state = State::Stopped(until);
        }
    }

    pub(super) fn handle_rollback(&mut self, now: Duration, link: &mut TaskSession<'_>) {
        tracing::warn!(task = ?link.task, "the log may have been rolled back; restoring state again");
        self.restart(now, link);
    }

    /// Drops its state and its unsaved markers, and starts afresh at this time.
    pub(super) fn restart(&mut self, at: Duration, link: &mut TaskSession<'_>) {
        self.stop(link);
        (self.state, self.report.phase) = (State::Waiting(at), Phase::Restoring);
    }
}
