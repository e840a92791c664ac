//! When a process goes through its stores, to drop what has expired and move out what is too much.
//!
//! It may have dozens, and most have nothing to do. No result depends on when they are visited.

use std::time::Duration;

use super::cooling_pace::CoolingPace;
use crate::graph::OperatorContext;

/// The longest wait of a process that has turns.
const PERIOD: Duration = Duration::from_millis(100);
/// A table may outgrow its limit by one part in this many meanwhile.
const OVERSHOOT: u64 = 16;

#[derive(Default)]
pub(super) struct Upkeep {
    /// Whether something may have expired, or the last visit was cut short.
    pub is_due: bool,
    deadline: Duration,
    /// How many more bytes of the task's state may change before the next visit.
    allowance: u64,
    /// The same as a place in the changelog. Only a commit shows how large new values are.
    due_place: u64,
    pub cooling: CoolingPace,
}

impl Upkeep {
    /// Whether the stores are visited at the end of this turn.
    pub fn starts(&mut self, step: &OperatorContext) -> bool {
        self.allowance = self.allowance.saturating_sub(step.outbox.state_bytes as u64);
        self.is_due
            || self.allowance == 0
            || step.changelog_end >= self.due_place
            || step.now >= self.deadline
    }

    /// Notes a visit to tables that may each hold `limit` bytes, and whether cold state may be left to move.
    pub fn ends(&mut self, step: &mut OperatorContext, limit: u64, is_cooling: bool) {
        self.is_due = is_cooling || step.wake.is_some_and(|wake| wake <= step.now);
        (self.deadline, self.allowance) = (step.now + PERIOD, limit / OVERSHOOT);
        self.due_place = step.changelog_end + limit / 2;
        if let Some(next) = self.cooling.finish(step.now, is_cooling) {
            step.wake_at(next);
        }
    }
}
