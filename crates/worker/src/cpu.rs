//! Measuring how much of a core each task takes.
//!
//! Turns are timed by the ordinary clock, which is cheap but also counts time without a core. So
//! they only give proportions, in which the thread's true processor time is shared out.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A task's first periods go to catching up, and say little of what it usually takes.
const WARM_UP_PERIODS: u32 = 3;
/// Each period counts for one part in so many.
const SMOOTHING: f64 = 4.0;

/// Of one thread.
pub(super) struct ThreadCpu {
    period_began: Instant,
    used_before: Duration,
}

/// Of one task.
#[derive(Default)]
pub(super) struct TaskCpu {
    /// The length of its turns in this period.
    pub busy: Duration,
    periods: u32,
    cores: f64,
}

/// How long a loop may take. Its first step is always allowed.
pub(super) struct TimeLimit {
    limit: Option<Duration>,
    began: Option<Instant>,
}

impl TimeLimit {
    /// With no limit, no clock is read.
    pub fn new(limit: Option<Duration>) -> Self {
        Self { limit, began: None }
    }

    pub fn goes_on(&mut self) -> bool {
        self.limit.is_none_or(|limit| {
            let now = Instant::now();
            now - *self.began.get_or_insert(now) < limit
        })
    }
}

impl ThreadCpu {
    pub fn new() -> Self {
        Self { period_began: Instant::now(), used_before: used() }
    }

    /// Ends a period in which all turns together took `busy`. Gives the share of a core that each
    /// second of turns stands for.
    pub fn end_period(&mut self, busy: Duration) -> f64 {
        let ended = std::mem::replace(self, Self::new());
        let cores = self.used_before.saturating_sub(ended.used_before).as_secs_f64()
            / (self.period_began - ended.period_began).as_secs_f64().max(0.001);
        // An idle thread's own chores are not laid at the door of the one task that had a turn.
        cores / busy.as_secs_f64().max(0.01)
    }
}

impl TaskCpu {
    /// Gives thousandths of a core, once the task has run for long enough.
    pub fn end_period(&mut self, is_running: bool, cores_per_second: f64) -> Option<u32> {
        let cores = std::mem::take(&mut self.busy).as_secs_f64() * cores_per_second;
        self.periods = if is_running { self.periods.saturating_add(1) } else { 0 };
        let parts = f64::from(self.periods.saturating_sub(WARM_UP_PERIODS)).clamp(1.0, SMOOTHING);
        self.cores += (cores - self.cores) / parts;
        (self.periods > WARM_UP_PERIODS).then_some((self.cores * 1000.0) as u32)
    }
}

fn used() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
