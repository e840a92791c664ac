//! How fast a node copies shards from its peers: slowly at first, and no faster than commits can bear.
//!
//! Every node keeps the usual latency of its live writes, from times when it neither copies nor
//! serves a copy. The node that copies raises its rate until its own latency or its source's is well
//! above that, and then backs off, as TCP does. On top of that rate it is always allowed twice what
//! the shards being copied grow by. So it gains on them however far it has backed off.

use std::time::Duration;

use tagline_log::TICK;

static STRICT: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("STRICT").map_or(0, |it| it.parse().unwrap()));
/// The rate changes once in so many ticks.
const PERIOD_TICKS: u64 = 10;
/// Copying is over when no page has come or gone for so many ticks.
const IDLE_TICKS: u64 = 200;
/// The least rate, which is also each step upwards, is the greatest divided by this.
const STEPS: u64 = 64;
/// Latency is too high above half again the usual, and this.
const SLACK: Duration = Duration::from_millis(10);
/// What is taken for usual on a node that has had no live writes yet.
const ASSUMED_LATENCY: Duration = Duration::from_millis(10);
/// Each period counts for one part in so many of the usual latency.
const SMOOTHING: u32 = 16;
/// What the shards have grown by is allowed over about so many ticks.
const GROWTH_TICKS: u64 = 32;

/// Limits the rate of a copy, and lowers it while the copy slows commits down.
#[derive(Default)]
pub struct CatchUpThrottle {
    /// The longest latency in this period, and what that usually is.
    worst: Option<Duration>,
    usual: Option<Duration>,
    /// Whether it was too high in the last period.
    is_strained: bool,
    is_source_strained: bool,
    /// Until when the node counts as copying, and as serving a copy.
    copying_until: u64,
    serving_until: u64,
    has_new_page: bool,
    has_backed_off: bool,
    bytes_per_second: u64,
    growth_bytes: u64,
    allowance_bytes: i64,
}

impl CatchUpThrottle {
    /// Notes how long an entry took to commit here, or to be synced for a leader elsewhere.
    pub fn note_latency(&mut self, latency: Duration) {
        self.worst = self.worst.max(Some(latency));
    }

    /// Notes that a page is sent to a peer, and says whether that peer should slow down.
    pub fn serve(&mut self, ticks: u64) -> bool {
        self.serving_until = ticks + IDLE_TICKS;
        self.is_strained
    }

    /// Whether another page may be asked for.
    pub fn may_ask(&self) -> bool {
        self.allowance_bytes >= 0
    }

    /// Notes a page that has come, and by how much its shard has grown since the last.
    pub fn note_page(&mut self, ticks: u64, bytes: usize, growth_bytes: u64, is_strained: bool) {
        (self.copying_until, self.has_new_page) = (ticks + IDLE_TICKS, true);
        self.allowance_bytes -= bytes as i64;
        self.growth_bytes = self.growth_bytes.saturating_add(growth_bytes.saturating_mul(2));
        self.is_source_strained |= is_strained;
    }

    /// Must be called at every tick, with the number of ticks so far and the greatest rate in bytes.
    pub fn handle_tick(&mut self, ticks: u64, most_per_second: u64) {
        let least = most_per_second / STEPS;
        if ticks >= self.copying_until && self.may_ask() {
            (self.bytes_per_second, self.growth_bytes, self.has_backed_off) = (2 * least, 0, false);
        }
        if ticks.is_multiple_of(PERIOD_TICKS) {
            self.judge_latency(ticks);
            self.adjust_rate(least);
            self.bytes_per_second = self.bytes_per_second.clamp(least, most_per_second);
        }
        let for_growth = self.growth_bytes / GROWTH_TICKS;
        self.growth_bytes -= for_growth;
        let share =
            ((self.bytes_per_second as f64 * TICK.as_secs_f64()) as u64 + for_growth) as i64;
        self.allowance_bytes = (self.allowance_bytes + share).min(2 * share);
    }

    fn judge_latency(&mut self, ticks: u64) {
        let (worst, usual) = (self.worst.take(), self.usual.unwrap_or(ASSUMED_LATENCY));
        self.is_strained = worst.is_some_and(|worst| worst > if *STRICT > 0 { usual * 5 / 4 + SLACK / 10 } else { usual * 3 / 2 + SLACK });
        if let Some(worst) = worst.filter(|_| ticks >= self.copying_until.max(self.serving_until)) {
            // One stall, such as an election, must not pass for usual.
            let worst = worst.min(4 * usual + SLACK);
            self.usual = Some((usual * (SMOOTHING - 1) + worst) / SMOOTHING);
        }
    }

    fn adjust_rate(&mut self, step: u64) {
        let is_source_strained = std::mem::take(&mut self.is_source_strained);
        // Paying off a large page counts too, or the larger the slices, the slower the rate would rise.
        if !std::mem::take(&mut self.has_new_page) && self.may_ask() {
            return;
        }
        if self.is_strained || is_source_strained {
            if !std::mem::replace(&mut self.has_backed_off, true) {
                let bytes_per_second = self.bytes_per_second;
                tracing::info!(bytes_per_second, "copying slows down, since commits have");
            }
            self.bytes_per_second = self.bytes_per_second * 2 / 3;
        } else if self.has_backed_off {
            self.bytes_per_second += step / 2;
        } else {
            self.bytes_per_second += self.bytes_per_second / 5;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    /// Copies from a shard that grows so much each second, onto a disk that has so much to spare.
    /// Whatever is beyond that queues in front of commits. Gives the megabytes copied in each
    /// second, and the longest latency.
    fn copy(growth_mb: u64, spare_mb: u64, usual: Duration) -> (Vec<u64>, Duration) {
        let (mut pacer, mut copied) = (CatchUpThrottle::default(), vec![0; 20]);
        let (mut queued, mut grown, mut longest) = (0_u64, 0, Duration::ZERO);
        for tick in 1..3000 {
            pacer.handle_tick(tick, 600 * MB);
            let Some(since) = tick.checked_sub(1000) else {
                pacer.note_latency(usual);
                continue;
            };
            grown += growth_mb * MB / 100;
            while pacer.may_ask() {
                pacer.note_page(tick, MB as usize, std::mem::take(&mut grown), false);
                (queued, copied[since as usize / 100]) =
                    (queued + MB, copied[since as usize / 100] + 1);
            }
            queued = queued.saturating_sub(spare_mb * MB / 100);
            let latency = usual + Duration::from_secs_f64(queued as f64 / (400 * MB) as f64);
            pacer.note_latency(latency);
            longest = longest.max(latency);
        }
        (copied, longest)
    }

    #[test]
    fn it_starts_slowly_and_reaches_the_limit_if_commits_do_not_mind() {
        for usual in [2, 80].map(Duration::from_millis) {
            let (copied, _) = copy(0, 1000, usual);
            assert!(copied[0] < 60 && copied[3] > 580, "{copied:?}");
        }
    }

    #[test]
    fn it_takes_most_of_what_a_disk_has_to_spare_and_keeps_the_queue_short() {
        let (copied, longest) = copy(20, 150, Duration::from_millis(5));
        assert!(copied[5..].iter().sum::<u64>() / 15 > 100, "{copied:?}");
        assert!(longest < Duration::from_millis(60), "{longest:?}");
    }

    /// How many ticks it takes to ask for so many pages of this size, at up to 4 MB a second.
    fn ticks_for(pages: usize, bytes: usize) -> u64 {
        let (mut pacer, mut left) = (CatchUpThrottle::default(), pages);
        let is_done = |&tick: &u64| {
            pacer.handle_tick(tick, 4 * MB);
            while left > 0 && pacer.may_ask() {
                pacer.note_page(tick, bytes, 0, false);
                left -= 1;
            }
            left == 0
        };
        (1..).find(is_done).expect("ticks never end")
    }

    #[test]
    fn large_slices_do_not_keep_the_rate_low() {
        assert!(ticks_for(5, 2 << 20) <= ticks_for(2500, 4 << 10));
    }

    #[test]
    fn it_outruns_the_shard_even_if_commits_stay_slow() {
        let (copied, _) = copy(50, 0, Duration::from_millis(5));
        assert!(copied[2..].iter().all(|&mb| (100..120).contains(&mb)), "{copied:?}");
    }
}
