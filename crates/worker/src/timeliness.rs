//! Whether a task is live, or reads history, as in a replay or after a long stop.
//!
//! Nobody waits for the output of a task that reads history. So it has no producer held back, and it
//! gets only the time that other jobs' live tasks leave on its thread.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::JobId;

/// A task that starts further behind than this reads history. A takeover takes less.
const STARTING_LIMIT: Duration = Duration::from_secs(2);
/// So does a live one that falls this far behind, since holding producers back has not helped.
const LIVE_LIMIT: Duration = Duration::from_secs(10);
const CAUGHT_UP: Duration = Duration::from_millis(250);
/// A job counts as live for this long after a live task's output.
const LIVE_MEMORY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timeliness {
    Starting,
    Live,
    History,
}

impl Timeliness {
    /// What it is after a marker with this latency.
    pub fn after(self, latency: Duration) -> Self {
        let limit = match self {
            Self::Starting => STARTING_LIMIT,
            Self::Live => LIVE_LIMIT,
            Self::History => CAUGHT_UP,
        };
        if latency < limit { Self::Live } else { Self::History }
    }
}

/// Until when each job counts as live on one thread.
#[derive(Default)]
pub(super) struct LiveJobs(BTreeMap<JobId, Duration>);

impl LiveJobs {
    pub fn note(&mut self, now: Duration, job: JobId) {
        self.0.insert(job, now + LIVE_MEMORY);
    }

    pub fn has_other_than(&self, job: JobId) -> bool {
        self.0.keys().any(|&other| other != job)
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|_, until| now < *until);
    }
}

#[cfg(test)]
mod tests {
    use super::Timeliness::*;
    use super::*;

    fn course<const N: usize>(latencies_ms: [u64; N]) -> [Timeliness; N] {
        let mut state = Starting;
        latencies_ms.map(|ms| {
            state = state.after(Duration::from_millis(ms));
            state
        })
    }

    #[test]
    fn the_same_lag_is_overload_in_a_task_that_kept_up_and_history_in_one_that_is_catching_up() {
        assert_eq!(course([5, 5000, 20_000]), [Live, Live, History]);
        assert_eq!(course([5000, 1000, 5, 1000]), [History, History, Live, Live]);
    }
}
