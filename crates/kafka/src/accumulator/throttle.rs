//! How much of a bulk stream may be on its way through the log.
//!
//! Bulk shares a Raft log, links and disks with what is urgent, and nothing can overtake it there.
//! So it must not queue there: it waits here instead. As in delay-based congestion control, the
//! sign of a queue is a commit that takes much longer than usual. That covers a slow disk on any
//! replica that a commit needs, a full link and a starved thread alike. The window then shrinks at
//! once, and grows back slowly.

use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 8 << 10;
/// A new leader may be met by a backlog, and by the slow disks that made the last one hand over.
const FIRST_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// After each quick commit, the window grows by one part in this many.
const GROWTH_DIVISOR: usize = 16;
/// A commit is slow if it takes this much more than twice the mean. Going by the mean keeps the
/// jitter of a noisy machine, which is not bulk's doing, from starving it.
const SLACK: Duration = Duration::from_millis(10);
/// The mean is over about so many commits: most of a minute, on a busy stream.
const MEAN_COMMITS: u32 = 4096;
/// A long overload raises the mean, so a commit is also slow if it takes this much more than the
/// quickest.
const MAX_QUEUEING: Duration = Duration::from_millis(45);
/// The quickest commit is remembered for one to two of these.
const MEMORY: Duration = Duration::from_secs(60);

pub struct Throttle {
    window_bytes: usize,
    mean: Duration,
    commits: u32,
    /// The quickest commit of the last period of [`MEMORY`], and of this one.
    quickest: [Duration; 2],
    period_end: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        let (mean, commits, period_end) = Default::default();
        let (window_bytes, quickest) = (FIRST_WINDOW_BYTES, [Duration::MAX; 2]);
        Self { window_bytes, mean, commits, quickest, period_end }
    }
}

impl Throttle {
    pub fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// Notes that a command of `bytes` took `latency` to commit.
    pub fn note_commit(&mut self, now: Duration, bytes: usize, latency: Duration) {
        if now >= self.period_end {
            (self.quickest, self.period_end) = ([self.quickest[1], latency], now + MEMORY);
        }
        self.quickest[1] = self.quickest[1].min(latency);
        self.commits = MEAN_COMMITS.min(self.commits + 1);
        self.mean = (self.mean * (self.commits - 1) + latency) / self.commits;

        let quickest = self.quickest[0].min(self.quickest[1]);
        let allowed = (2 * self.mean + SLACK).min(quickest + MAX_QUEUEING);
        self.window_bytes = if latency <= allowed {
            let growth = self.window_bytes.max(bytes) / GROWTH_DIVISOR;
            MAX_WINDOW_BYTES.min(self.window_bytes + growth)
        } else {
            let share = allowed.div_duration_f64(latency).max(0.5);
            MIN_WINDOW_BYTES.max((self.window_bytes.min(bytes) as f64 * share) as usize)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least window over a thousand commits of 100 kB, whose latencies go round this list.
    fn least_window(throttle: &mut Throttle, latencies_ms: &[u64]) -> usize {
        let commit = |&latency_ms: &u64| {
            throttle.note_commit(Duration::ZERO, 100_000, Duration::from_millis(latency_ms));
            throttle.window_bytes()
        };
        latencies_ms.iter().cycle().take(1000).map(commit).min().unwrap()
    }

    #[test]
    fn jitter_that_is_usual_is_no_sign_of_a_queue_but_the_same_on_a_quick_machine_is() {
        let (mut noisy, mut quick, jitter) =
            (Throttle::default(), Throttle::default(), [15, 2, 30, 9]);
        assert!(least_window(&mut noisy, &jitter) > 100_000);
        (0..4).for_each(|_| _ = least_window(&mut quick, &[2]));
        assert!(least_window(&mut quick, &jitter) < 20_000);
    }
}
