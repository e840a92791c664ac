//! How fast a job's bulk input may enter the log.
//!
//! Such input shares a Raft log, links, disks and tasks with what is urgent, and nothing can overtake it
//! there. So it must not queue there: it waits in the broker instead. It is [paced](crate::pace) by one
//! delay, which is how much longer than at best an urgent record would take to be committed, processed,
//! and committed again in a marker. That covers a slow disk, a full link, a starved thread and a busy
//! worker alike.
//!
//! No other input is paced. It may be one side of a join, whose other side would age meanwhile.

use std::time::Duration;

use crate::pace::Pace;

/// The delay at which bulk streams settle under overload. See `journal/overload.md`.
const TOLERANCE: Duration = Duration::from_millis(60);
/// Each stream gets this much on each shard, since the delay may not be its doing.
const LEAST_BYTES_PER_SECOND: f64 = 50e3;
/// A new leader may be met by a backlog, and by the slow disks that made the last one hand over.
const FIRST_BYTES_PER_SECOND: f64 = 4e6;
/// Producers send in bursts, so a stream may save its allowance for this long, and for one commit.
const SAVING: Duration = Duration::from_millis(20);
/// The quickest commit is remembered for one to two of these.
const MEMORY: Duration = Duration::from_secs(60);

pub struct Throttle {
    pace: Pace,
    last_commit: Duration,
    /// The quickest commit of the last period of [`MEMORY`], and of this one.
    quickest: [Duration; 2],
    period_end: Duration,
    /// How long the jobs that read the stream take from an input to the marker that has its output.
    pub job_latency: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            pace: Pace::new(LEAST_BYTES_PER_SECOND, FIRST_BYTES_PER_SECOND),
            last_commit: Duration::ZERO,
            quickest: [Duration::MAX; 2],
            period_end: Duration::ZERO,
            job_latency: Duration::ZERO,
        }
    }
}

impl Throttle {
    pub fn note_commit(&mut self, now: Duration, latency: Duration) {
        if now >= self.period_end {
            (self.quickest, self.period_end) = ([self.quickest[1], latency], now + MEMORY);
        }
        (self.quickest[1], self.last_commit) = (self.quickest[1].min(latency), latency);
    }

    /// Lets time pass. `unanswered` is for how long the oldest command has been on its way.
    pub fn update(&mut self, now: Duration, unanswered: Duration) {
        let quickest = self.quickest[0].min(self.quickest[1]);
        let queueing = self.last_commit.max(unanswered).saturating_sub(quickest);
        // The jobs' latency includes the first of the two commits.
        let delay = queueing.max(self.job_latency.saturating_sub(quickest)) + queueing;
        self.pace.update(now, delay.div_duration_f64(TOLERANCE), SAVING + self.last_commit);
    }

    /// How long after the last update the next batch must wait. The rate may rise, so it is never long.
    pub fn wait(&self) -> Duration {
        self.pace.wait().min(SAVING)
    }

    pub fn note_released(&mut self, bytes: usize) {
        self.pace.spend(bytes);
    }
}
