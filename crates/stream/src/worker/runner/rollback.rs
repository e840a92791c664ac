//! What a runner does about a log that may have been restored from a backup while it ran.
//!
//! A restore breaks connections, but so does any failover, and that must not cost a task its state.
//! So after a broken connection a task only saves one more marker before it lets anything be
//! trimmed. The log takes that marker only if it has all the earlier ones, and has had no cold start
//! since the task's fence.
//!
//! A restore may also undo the task's claim, and the plan that came with it. The log's answer to that
//! marker shows whether it has the task's fence, and so the claim. A task that has to start again
//! without knowing that gets a new claim from the controller first. So does one whose fence shows
//! that there has been a cold start since it was given its claim.

use std::time::Duration;

use tagline_control::{Duty, Phase};
use tagline_log::Fence;

use super::{Runner, State};
use crate::task::Fault;
use crate::worker::link::Link;

impl Runner {
    /// Notes that a connection has broken. The task needs a turn after this.
    pub fn handle_lost_connection(&mut self) {
        (self.has_lost_connection, self.is_claim_in_doubt) = (true, true);
        match (&self.state, &mut self.task) {
            (&State::Stopped(until), _) => self.state = State::Waiting(until),
            (State::Running(..), Some(task)) => task.confirm_with_marker(),
            _ => {}
        }
    }

    /// Notes that a restore has undone a shard. The task may be waiting for it, and no answer will
    /// ever tell it so. The task needs a turn after this.
    pub fn handle_lost_shard(&mut self, link: &mut Link<'_>) {
        self.is_claim_in_doubt = true;
        self.handle_rollback(Duration::ZERO, link);
    }

    /// Whether the shard may have had a cold start since the claim was last known to be good.
    pub(super) fn may_have_fenced_across_a_restore(
        &mut self,
        now: Duration,
        fence: &Fence,
    ) -> bool {
        let known_at = self.asked_at.take().or(self.is_claim_in_doubt.then_some(self.started_at));
        let times = known_at.zip(fence.since_cold_start_ms.map(Duration::from_millis));
        times.is_some_and(|(known_at, since_cold_start)| {
            since_cold_start < now.saturating_sub(known_at)
        })
    }

    /// Says whether the task must not start, and has the controller asked for a new claim if so.
    pub(super) fn waits_for_claim(&mut self, link: &mut Link<'_>) -> bool {
        let (Duty::Run { claim }, true) = (self.duty, self.is_claim_in_doubt) else { return false };
        self.stop(link);
        (self.state, self.report.doubted_claim) = (State::Stopped(Duration::ZERO), Some(claim));
        true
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
    pub(super) fn handle_divergence(&mut self, now: Duration, link: &mut Link<'_>, fault: &Fault) {
        if self.has_lost_connection {
            self.handle_rollback(now, link);
        } else {
            let until = now + self.backoff;
            self.fail(now, link, fault.to_string());
            self.state = State::Stopped(until);
        }
    }

    pub(super) fn handle_rollback(&mut self, now: Duration, link: &mut Link<'_>) {
        tracing::warn!(task = ?link.task, "the log may have been rolled back; restoring state again");
        self.restart(now, link);
    }

    /// Drops its state and its unsaved markers, and starts afresh at this time.
    pub(super) fn restart(&mut self, at: Duration, link: &mut Link<'_>) {
        self.stop(link);
        (self.state, self.report.phase) = (State::Waiting(at), Phase::Restoring);
    }
}
