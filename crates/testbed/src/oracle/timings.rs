//! How long outputs took, filed under the second in which their cause was due.
//!
//! So an outage shows in the seconds whose clicks it delayed, with all of them counted.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use super::windows::Lag;

#[derive(Default)]
pub(crate) struct Timings {
    pub charges: Latencies,
    /// The charges that passed through nothing [`Struck`].
    pub bystanders: Latencies,
    pub cutoffs: Latencies,
    pub slowest_spend: Option<Lag>,
}

/// The partitions whose tasks or shards a crash has struck.
pub(crate) struct Struck {
    pub clicks: BTreeSet<u32>,
    pub charges: BTreeSet<u32>,
}

impl Struck {
    pub(super) fn spares(&self, click_partition: u32, charge_partition: u32) -> bool {
        !self.clicks.contains(&click_partition) && !self.charges.contains(&charge_partition)
    }
}

/// A histogram of microseconds, exact to 1%, for each second of the run.
#[derive(Default)]
pub(crate) struct Latencies {
    seconds: Vec<Histogram<u32>>,
    last_read_at: Duration,
}

/// The latencies of some seconds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Summary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Latencies {
    pub fn record(&mut self, due: Duration, read_at: Duration) {
        let second = due.as_secs() as usize;
        self.seconds.resize_with(self.seconds.len().max(second + 1), histogram);
        let micros = read_at.saturating_sub(due).as_micros() as u64;
        self.seconds[second].record(micros).expect("the histogram grows as needed");
        self.last_read_at = self.last_read_at.max(read_at);
    }

    pub fn add(&mut self, other: &Self) {
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), histogram);
        for (sum, second) in self.seconds.iter_mut().zip(&other.seconds) {
            sum.add(second).expect("the histogram grows as needed");
        }
        self.last_read_at = self.last_read_at.max(other.last_read_at);
    }

    pub fn last_read_at(&self) -> Duration {
        self.last_read_at
    }

    pub fn summary(&self, seconds: Range<u64>) -> Summary {
        let mut sum = histogram();
        for second in self.seconds.iter().take(seconds.end as usize).skip(seconds.start as usize) {
            sum.add(second).expect("the histogram grows as needed");
        }
        let ms = |quantile| sum.value_at_quantile(quantile) as f64 / 1e3;
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(ms);
        Summary { count: sum.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

fn histogram() -> Histogram<u32> {
    Histogram::new(2).expect("two digits is a valid precision")
}
