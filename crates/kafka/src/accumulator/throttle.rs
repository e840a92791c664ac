//! How fast a job's input that is not urgent may enter the log.
//!
//! Such input shares a Raft log, links, disks and tasks with what is urgent, and nothing can overtake it
//! there. So it must not queue there: it waits in the broker instead. It is [paced](crate::pace) by one
//! delay, which is how much longer than at best an urgent record would take to be committed, processed,
//! and committed again in a marker. That covers a slow disk, a full link, a starved thread and a busy
//! worker alike.
//!
//! Bulk is always paced. A normal stream is paced only once holding back bulk has had time to work.
//! An urgent record may need a normal one, and gives up on it after the job's grace. Lag in the log does
//! no such harm, so a slow job holds a normal stream back only for a while.

use std::time::Duration;

use tagline_metadata::Priority;

use crate::pace::Pace;

/// The delays at which bulk and normal streams settle under overload. See `journal/overload.md`.
static TOL: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TOL").map_or(60, |it| it.parse().unwrap()));
const NORMAL_TOLERANCE: Duration = Duration::from_millis(120);
/// A normal stream is paced once the delay has been beyond bulk's tolerance for this long.
const BULK_FIRST: Duration = Duration::from_secs(2);
/// After that it is held back for a job's sake for this long, and is then left to catch up for as long.
const NORMAL_SPELL: Duration = Duration::from_secs(30);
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
    /// Set while the stream is paced.
    paced_since: Option<Duration>,
    ignores_jobs_until: Duration,
    /// Since when the delay has been beyond bulk's tolerance.
    late_since: Option<Duration>,
    /// When a batch last had to wait. Pacing goes on for a while, so that no backlog is let in at once.
    waited_at: Option<Duration>,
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
            paced_since: None,
            ignores_jobs_until: Duration::ZERO,
            late_since: None,
            waited_at: None,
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
    pub fn update(&mut self, now: Duration, priority: Priority, unanswered: Duration) {
        let quickest = self.quickest[0].min(self.quickest[1]);
        let queueing = self.last_commit.max(unanswered).saturating_sub(quickest);
        let is_bulk = priority == Priority::Bulk;
        if !is_bulk && self.paced_since.is_some_and(|since| now >= since + NORMAL_SPELL) {
            self.ignores_jobs_until = now + NORMAL_SPELL;
        }
        let job_latency =
            if now < self.ignores_jobs_until { Duration::ZERO } else { self.job_latency };
        // The jobs' latency includes the first of the two commits.
        let delay = queueing.max(job_latency.saturating_sub(quickest)) + queueing;
        self.late_since = (delay > Duration::from_millis(*TOL)).then(|| self.late_since.unwrap_or(now));
        if !self.wait().is_zero() {
            self.waited_at = Some(now);
        }
        let is_paced = is_bulk
            || self.late_since.is_some_and(|since| now >= since + BULK_FIRST)
            || self.waited_at.is_some_and(|at| now < at + BULK_FIRST);
        self.paced_since = is_paced.then(|| self.paced_since.unwrap_or(now));
        let tolerance = if is_bulk { Duration::from_millis(*TOL) } else { NORMAL_TOLERANCE };
        self.pace.update(now, delay.div_duration_f64(tolerance), SAVING + self.last_commit);
    }

    /// How long after the last update the next batch must wait. The rate may rise, so it is never long.
    pub fn wait(&self) -> Duration {
        if self.paced_since.is_some() { self.pace.wait().min(SAVING) } else { Duration::ZERO }
    }

    pub fn note_released(&mut self, bytes: usize) {
        if self.paced_since.is_some() {
            self.pace.spend(bytes)
        } else {
            self.pace.note_unpaced(bytes)
        }
    }
}
