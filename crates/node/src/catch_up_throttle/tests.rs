use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MB: u64 = 1 << 20;
const MS: Duration = Duration::from_millis(1);

/// A disk or a link, on which whatever is beyond its spare capacity queues in front of commits.
struct Bottleneck {
    total_mb: u64,
    spare_mb: u64,
    /// How long a commit takes by itself, before the copy and during it. It varies by a half.
    latencies: [Duration; 2],
    /// By how much a shard grows each second, if its copy must outrun that.
    growth_mb: u64,
    /// Whether a commit at this tick takes 30 times as long, whatever the copy does.
    is_stalled: fn(u64) -> bool,
}

impl Bottleneck {
    fn new(total_mb: u64, spare_mb: u64, latency: Duration) -> Self {
        Self { total_mb, spare_mb, latencies: [latency; 2], growth_mb: 0, is_stalled: |_| false }
    }

    /// Copies for 40 s. Gives the megabytes a second of the last 20, and the latency of each tick in ascending order.
    fn copy(&self) -> (f64, Vec<Duration>) {
        let (mut throttle, mut rng) = (CatchUpThrottle::default(), SmallRng::seed_from_u64(1));
        let (mut queued, mut grown, mut copied, mut latencies) = (0_u64, 0, 0, Vec::new());
        for tick in 1..5000 {
            throttle.handle_tick(tick, 600 * MB);
            let is_copying = tick >= 1000;
            grown += u64::from(is_copying) * self.growth_mb * MB / 100;
            let wall_ns = if self.growth_mb > 0 { REST_NS } else { tick * 10_000_000 };
            while is_copying && throttle.may_ask_at(wall_ns) {
                let bytes = throttle.allow_page(16 << 10, 8 << 20);
                throttle.give_back(bytes);
                throttle.note_page(tick, bytes, std::mem::take(&mut grown), false);
                queued += bytes as u64;
                copied += u64::from(tick >= 3000) * bytes as u64;
            }
            queued = queued.saturating_sub(self.spare_mb * MB / 100);
            let own = self.latencies[usize::from(is_copying)].mul_f64(rng.random_range(0.5..1.5));
            let own = if (self.is_stalled)(tick) { 30 * own } else { own };
            let latency =
                own + Duration::from_secs_f64(queued as f64 / (self.total_mb * MB) as f64);
            throttle.note_commit(latency);
            latencies.extend(is_copying.then_some(latency));
        }
        latencies.sort_unstable();
        (copied as f64 / MB as f64 / 20.0, latencies)
    }
}

#[test]
fn a_copy_nears_the_limit_if_commits_do_not_mind() {
    for latency in [2 * MS, 80 * MS] {
        let (rate_mb, _) = Bottleneck::new(2000, 1000, latency).copy();
        assert!(rate_mb > 350.0, "{rate_mb} MB/s beside commits of {latency:?}");
    }
}

#[test]
fn a_copy_takes_half_of_what_is_spare_and_leaves_the_median_alone() {
    for (total_mb, spare_mb) in [(12, 3), (125, 50), (400, 150)] {
        let (rate_mb, latencies) = Bottleneck::new(total_mb, spare_mb, 5 * MS).copy();
        let (median, longest) = (latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
        assert!(rate_mb > spare_mb as f64 / 2.0, "{rate_mb} MB/s of {spare_mb}");
        assert!(median < 6 * MS && longest < 60 * MS, "{median:?} and {longest:?} with {spare_mb}");
    }
}

#[test]
fn a_copy_is_not_starved_for_a_delay_that_is_not_its_own() {
    let slower = Bottleneck { latencies: [5 * MS, 15 * MS], ..Bottleneck::new(400, 150, MS) };
    let (rate_mb, _) = slower.copy();
    assert!(rate_mb > 50.0, "{rate_mb} MB/s");
}

#[test]
fn a_copy_is_not_starved_by_a_slow_sync_each_second() {
    let is_stalled = |tick| tick % 93 == 0;
    let (rate_mb, _) = Bottleneck { is_stalled, ..Bottleneck::new(400, 150, 5 * MS) }.copy();
    assert!(rate_mb > 75.0, "{rate_mb} MB/s");
}

/// Its commits are as slow as the copy's source says, or as a starved host makes them, whatever the rate.
#[test]
fn a_copy_of_200_mb_ends_within_a_minute_and_a_quarter_although_every_page_reports_a_strain() {
    let (mut throttle, mut copied) = (CatchUpThrottle::default(), 0);
    for tick in 1..7500 {
        throttle.handle_tick(tick, 600 * MB);
        while throttle.may_ask_at(tick * 10_000_000) {
            let bytes = throttle.allow_page(16 << 10, 8 << 20);
            throttle.give_back(bytes);
            throttle.note_page(tick, bytes, 0, true);
            copied += bytes as u64;
        }
    }
    assert!((200 * MB..300 * MB).contains(&copied), "{} MB", copied / MB);
}

#[test]
fn a_copy_soon_regains_its_rate_after_a_disk_has_stalled() {
    let is_stalled = |tick| (2800..3000).contains(&tick);
    let (rate_mb, _) = Bottleneck { is_stalled, ..Bottleneck::new(400, 150, 5 * MS) }.copy();
    assert!(rate_mb > 75.0, "{rate_mb} MB/s");
}

#[test]
fn a_copy_that_races_its_shard_outruns_it_even_if_commits_stay_slow() {
    let (rate_mb, _) = Bottleneck { growth_mb: 50, ..Bottleneck::new(400, 0, 5 * MS) }.copy();
    assert!((99.0..110.0).contains(&rate_mb), "{rate_mb} MB/s");
}

/// How many ticks it takes to ask for so many pages of this size, at up to 4 MB a second.
fn ticks_for(pages: usize, bytes: usize) -> u64 {
    let (mut throttle, mut left) = (CatchUpThrottle::default(), pages);
    let is_done = |&tick: &u64| {
        throttle.handle_tick(tick, 4 * MB);
        while left > 0 && throttle.may_ask() {
            throttle.note_page(tick, bytes, 0, false);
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
