//! The workers that run no task, and how slowly they may beat.
//!
//! In a large cluster two workers in three are spares, and beats are most of what the controller's
//! machine does. No output waits for a spare, so there is no hurry to notice that it has gone.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::protocol::{SLOW_BEAT, WorkerHeartbeat};
use tagline_metadata::{Phase, WorkerId};

/// While beats slow down, the time between them grows by this part of the time that passes. A
/// worker looks for another controller if a beat is kept much longer than the one before.
pub(super) const SLOWING_DIVISOR: u32 = 8;
/// A worker is given up only once another has been heard, so this many must still beat quickly.
const MIN_QUICK_WORKERS: usize = 8;

/// Since when each spare's beats have been slowing down.
#[derive(Default)]
pub(super) struct Spares(BTreeMap<WorkerId, Duration>);

impl Spares {
    /// Whether a worker that has been given nothing to run has nothing to report soon either.
    pub fn is_settled(beat: &WorkerHeartbeat) -> bool {
        !beat.leaving && beat.reports.iter().all(|(_, report)| report.phase == Phase::Following)
    }

    /// Notes a spare's beat, and gives the time until its next, if so many workers are up.
    /// Where the `longest` is over [`SLOW_BEAT`], spares expect it, and so need not be slowed by degrees.
    pub fn interval(
        &mut self,
        now: Duration,
        id: WorkerId,
        workers_up: usize,
        longest: Duration,
    ) -> Duration {
        let since = *self.0.entry(id).or_insert(now);
        let is_needed = workers_up < self.0.len() + MIN_QUICK_WORKERS;
        match (is_needed, longest > SLOW_BEAT) {
            (true, true) => drop(self.0.remove(&id)),
            (true, false) => drop(self.0.insert(id, now)),
            (false, true) => return longest,
            (false, false) => return longest.min((now - since) / SLOWING_DIVISOR),
        }
        Duration::ZERO
    }

    /// Says whether the worker was a spare.
    pub fn remove(&mut self, id: WorkerId) -> bool {
        self.0.remove(&id).is_some()
    }
}
