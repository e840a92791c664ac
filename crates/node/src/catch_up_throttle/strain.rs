//! Whether one kind of a node's live writes takes longer than it does without copies.

use std::time::Duration;

/// Latency is too high above the usual, a tenth of that, its usual spread, and this.
const SLACK: Duration = Duration::from_micros(200);
/// What is taken for usual until there has been a period with live writes and without copies.
const ASSUMED_LATENCY: Duration = Duration::from_millis(10);
/// Each period counts for one part in so many of the usual latency.
const USUAL_PERIODS: u32 = 8;

#[derive(Default)]
pub(super) struct Strain {
    /// The sum and the number of this period's latencies.
    sum: Duration,
    count: u32,
    /// The mean of the periods without copies, and by how much they differ from it.
    usual: Option<(Duration, Duration)>,
    /// Whether the last period with writes took too long.
    was_high: bool,
}

fn blend(mean: Duration, value: Duration, parts: u32) -> Duration {
    (mean * (parts - 1) + value) / parts
}

impl Strain {
    pub fn note(&mut self, latency: Duration) {
        (self.sum, self.count) = (self.sum + latency, self.count + 1);
    }

    /// Says whether latency is too high, unless the period had no writes. If it `was_alone`, no copy ran in it.
    pub fn end_period(&mut self, was_alone: bool) -> Option<bool> {
        let mean = std::mem::take(&mut self.sum).checked_div(std::mem::take(&mut self.count))?;
        let (usual, spread) = self.usual.unwrap_or((ASSUMED_LATENCY, Duration::ZERO));
        let limit = usual + usual / 10 + spread + SLACK;
        // One stall, such as an election, must not pass for usual.
        let mean = mean.min(2 * limit);
        // The queue behind a copy lasts. A single slow period is a sync's or a checkpoint's.
        let is_lasting = std::mem::replace(&mut self.was_high, mean > limit) && mean > limit;
        if was_alone {
            let spread = blend(spread, mean.abs_diff(usual), USUAL_PERIODS);
            let next = self.usual.map(|_| (blend(usual, mean, USUAL_PERIODS), spread));
            self.usual = next.or(Some((mean, mean / 4)));
        }
        Some(!was_alone && is_lasting)
    }
}
