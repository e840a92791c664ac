//! How fast background traffic may go beside a job's urgent input. No I/O, and no clock.
//!
//! Backlog readers and large writes to other topics share disks, links and Raft logs with that input.
//! The sign that they are in its way is that its commits take much longer than they do alone. Their
//! rate then falls at once, and grows back slowly. On a node with no urgent input they have no limit.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Background traffic always gets this much, so that a reader that is behind can catch up.
const MIN_BYTES_PER_SECOND: f64 = 32e6;
const MAX_BYTES_PER_SECOND: f64 = 8e9;
/// The rate changes once in each of these, by the mean latency of the commits in it.
const PERIOD: Duration = Duration::from_millis(20);
const GROWTH: f64 = 1.05;
const CUT: f64 = 0.7;
/// Commits are slow if they take this much more than half as long again as usual.
const SLACK: Duration = Duration::from_millis(1);
/// The usual latency is a mean over about so many periods without background traffic.
const ALONE_PERIODS: u32 = 64;
/// It follows the latency beside such traffic too, but slowly, in case that never ends.
const SHARED_PERIODS: u32 = 4096;
/// Traffic of either kind is over once there has been none for this long.
const SILENCE: Duration = Duration::from_secs(1);
/// No turn is put off for longer, so that no client's request times out.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A turn takes no more than the rate allows in this time.
const LONGEST_TURN: Duration = Duration::from_millis(40);
/// Less than this is in nobody's way.
pub const BACKGROUND_BYTES: usize = 64 << 10;

pub struct Headroom {
    bytes_per_second: f64,
    /// When all the background traffic so far is paid for.
    paid_until: Instant,
    urgent_until: Instant,
    background_until: Instant,
    usual: Duration,
    /// How many periods `usual` is the mean of.
    periods: u32,
    period_end: Instant,
    /// The sum and the number of this period's latencies.
    latencies: (Duration, u32),
}

impl Headroom {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: MIN_BYTES_PER_SECOND,
            paid_until: now,
            urgent_until: now,
            background_until: now,
            usual: Duration::ZERO,
            periods: 0,
            period_end: now,
            latencies: (Duration::ZERO, 0),
        }
    }

    /// Notes how long some urgent input took to commit.
    pub fn note_commit(&mut self, now: Instant, latency: Duration) {
        self.urgent_until = now + SILENCE;
        self.latencies = (self.latencies.0 + latency, self.latencies.1 + 1);
        if now < self.period_end {
            return;
        }
        let ((sum, count), is_alone) =
            (std::mem::take(&mut self.latencies), now >= self.background_until);
        let (latency, most) = (sum / count, if is_alone { ALONE_PERIODS } else { SHARED_PERIODS });
        self.periods =
            if is_alone || self.periods == 0 { most.min(self.periods + 1) } else { most };
        self.usual = (self.usual * (self.periods - 1) + latency) / self.periods;
        let factor = if is_alone || latency > self.usual * 3 / 2 + SLACK {
            CUT
        } else if self.paid_until + PERIOD > now {
            GROWTH
        } else {
            // A rate that is not used has not been shown to be harmless.
            1.0
        };
        self.bytes_per_second =
            (self.bytes_per_second * factor).clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
        self.period_end = now + PERIOD;
    }

    /// The most that one turn of background traffic should take now. It gets what the rate has allowed
    /// since the last was paid for, or a client with long round trips would never come near that rate.
    pub fn turn_bytes(&self, now: Instant) -> usize {
        let unused = now.saturating_duration_since(self.paid_until).clamp(PERIOD / 4, LONGEST_TURN);
        let bytes = (self.bytes_per_second * unused.as_secs_f64()) as usize;
        if now < self.urgent_until { bytes } else { usize::MAX }
    }

    /// Counts background traffic, and says how long it must wait.
    pub fn reserve(&mut self, now: Instant, bytes: usize) -> Duration {
        self.background_until = now + SILENCE;
        if now >= self.urgent_until {
            return Duration::ZERO;
        }
        let wait = self.paid_until.saturating_duration_since(now).min(MAX_WAIT);
        self.paid_until =
            now + wait + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.background_until = self.paid_until + SILENCE;
        wait
    }
}

/// Waits until so much background traffic is not in the way of jobs' urgent input.
pub async fn yield_to_urgent_input(headroom: &Mutex<Headroom>, bytes: usize) {
    if bytes >= BACKGROUND_BYTES {
        let wait = headroom.lock().reserve(Instant::now(), bytes);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }
}

/// Spaces out the batches of one request to other topics, so that a commit meets one of them at most.
pub struct WriteTurns {
    unpaid_bytes: usize,
    /// No batch waits beyond this, or a large request would time out however often it is sent.
    limit: Instant,
}

impl WriteTurns {
    pub fn new(now: Instant, patience: Duration) -> Self {
        Self { unpaid_bytes: 0, limit: now + patience / 4 }
    }

    /// Waits until the request's next `bytes` may go.
    pub async fn wait(&mut self, headroom: &Mutex<Headroom>, bytes: usize) {
        self.unpaid_bytes += bytes;
        if self.unpaid_bytes < BACKGROUND_BYTES {
            return;
        }
        let (now, cost) = (Instant::now(), std::mem::take(&mut self.unpaid_bytes));
        let turn = self.limit.min(now + headroom.lock().reserve(now, cost));
        if turn > now {
            tokio::time::sleep_until(turn.into()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The megabytes a second that a greedy client gets over ten seconds, if urgent commits take 2 ms
    /// while it stays within `harmless` of those, and 20 ms beyond.
    fn rate_beside_urgent_input(harmless: f64) -> usize {
        let start = Instant::now();
        let (mut headroom, mut next_turn, mut turns) = (Headroom::new(start), start + 2000 * MS, 0);
        for now in (0..12_000).map(|ms| start + ms * MS) {
            let is_slow = turns > 0 && headroom.bytes_per_second > harmless * 1e6;
            headroom.note_commit(now, if is_slow { 20 * MS } else { 2 * MS });
            if now >= next_turn {
                (next_turn, turns) = (now + headroom.reserve(now, 1_000_000), turns + 1);
            }
        }
        turns / 10
    }

    #[test]
    fn background_traffic_gets_about_what_does_no_harm_and_never_starves() {
        let rates = [0.0, 300.0, 1e6].map(rate_beside_urgent_input);
        assert!(matches!(rates, [30..35, 200..300, 850..2000]), "{rates:?}");
    }

    #[test]
    fn a_reader_that_comes_seldom_gets_larger_turns() {
        let start = Instant::now();
        let mut headroom = Headroom::new(start);
        headroom.note_commit(start, MS);
        let turns = [1, 30, 500].map(|ms| headroom.turn_bytes(start + ms * MS) / 1000);
        assert_eq!(turns, [160, 960, 1280]);
    }

    #[test]
    fn nothing_waits_on_a_node_without_urgent_input() {
        let (mut headroom, later) = (Headroom::new(Instant::now()), Instant::now() + 2 * SILENCE);
        headroom.note_commit(Instant::now(), MS);
        assert!((0..100).all(|_| headroom.reserve(later, 16 << 20).is_zero()));
    }
}
