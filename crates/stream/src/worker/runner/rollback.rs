//! What a runner does about a log that may have been restored from a backup while it ran.
//!
//! A restore breaks connections, but so does any failover, and that must not cost a task its state.
//! So after a broken connection a task only saves one more marker before it lets anything be
//! trimmed. The log takes that marker only if it has all the earlier ones.

use std::time::Duration;

use tagline_control::Phase;

use super::{Runner, State};
use crate::task::Fault;
use crate::worker::link::Link;

/// A task that has saved no marker for this long may have saved none since the last backup.
const QUIET: Duration = Duration::from_secs(2);

/// Tells whether a task's unsaved work may be the first since a backup.
///
/// A restored log would accept that marker, as it has all the earlier ones, although it may have
/// lost the input that the marker was made from.
#[derive(Default)]
pub(super) struct UnsavedWork {
    /// When the task last saved a marker, or began to run.
    saved_at: Duration,
    /// How many slices it had consumed at its last turn.
    slices: u64,
    /// When it first consumed one after `saved_at`.
    since: Option<Duration>,
    /// Whether a connection has broken since its last turn.
    is_in_doubt: bool,
}

impl UnsavedWork {
    pub fn new(now: Duration) -> Self {
        Self { saved_at: now, ..Self::default() }
    }

    pub fn note_saved(&mut self, now: Duration) {
        (self.saved_at, self.since) = (now, None);
    }

    /// Notes the end of a turn, and says whether the work must be done again from the log.
    pub fn note_turn(&mut self, now: Duration, slices: u64) -> bool {
        if std::mem::replace(&mut self.slices, slices) != slices {
            self.since.get_or_insert(now);
        }
        std::mem::take(&mut self.is_in_doubt) && self.since >= Some(self.saved_at + QUIET)
    }
}

impl Runner {
    /// Notes that a connection has broken. The task needs a turn after this.
    pub fn handle_lost_connection(&mut self) {
        self.has_lost_connection = true;
        match (&self.state, &mut self.task) {
            (&State::Stopped(until), _) => self.state = State::Waiting(until),
            (State::Running(..), Some(task)) => {
                task.confirm_with_marker();
                self.unsaved.is_in_doubt = true;
            }
            _ => {}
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
        tracing::warn!(task = ?link.task, "the log has been rolled back; restoring state again");
        self.restart(now, link);
    }

    /// Drops its state and its unsaved markers, and starts afresh at this time.
    pub(super) fn restart(&mut self, at: Duration, link: &mut Link<'_>) {
        self.stop(link);
        (self.state, self.report.phase) = (State::Waiting(at), Phase::Restoring);
    }
}
