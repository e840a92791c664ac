//! A rate that follows a delay. No I/O, and no clock.
//!
//! Traffic that must yield goes at its own recent rate, divided by the *strain*: the delay that is
//! measured, over the delay that is tolerated. So it settles at the rate that just causes the tolerated
//! delay, whatever the bottleneck is. A short stall slows it only while that lasts, and a sudden flood
//! gets no more than twice the rate that has been shown to do no harm.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The recent rate is a mean over about this long. A rate that does no harm doubles in less.
const MEMORY: Duration = Duration::from_millis(500);
/// The rate's limits, as multiples of the recent rate.
const FACTORS: RangeInclusive<f64> = 0.125..=2.0;

pub struct Pace {
    least_per_second: f64,
    recent_per_second: f64,
    factor: f64,
    /// What may go at once. A large batch overdraws it, and is paid off before the next.
    allowance_bytes: f64,
    updated: Duration,
}

impl Pace {
    /// Takes the rate that is always allowed, and the one that is taken to be harmless at first.
    pub fn new(least_per_second: f64, first_per_second: f64) -> Self {
        Self {
            least_per_second,
            recent_per_second: first_per_second,
            factor: 1.0,
            allowance_bytes: f64::MAX,
            updated: Duration::ZERO,
        }
    }

    /// Lets time pass, and takes the strain from now on. Unused allowance is kept for `saving`.
    pub fn update(&mut self, now: Duration, strain: f64, saving: Duration) {
        let elapsed = now.saturating_sub(self.updated);
        self.updated += elapsed;
        let faded = self.recent_per_second * (1.0 - (-elapsed.div_duration_f64(MEMORY)).exp());
        self.recent_per_second -= faded;
        let earned = self.factor * faded * MEMORY.as_secs_f64();
        self.allowance_bytes += earned.max(self.least_per_second * elapsed.as_secs_f64());
        self.factor = strain.recip().clamp(*FACTORS.start(), *FACTORS.end());
        self.allowance_bytes =
            self.allowance_bytes.min(self.bytes_per_second() * saving.as_secs_f64());
    }

    fn bytes_per_second(&self) -> f64 {
        (self.recent_per_second * self.factor).max(self.least_per_second)
    }

    /// How long after the last update the next bytes must wait, at the present rate.
    pub fn wait(&self) -> Duration {
        match self.allowance_bytes {
            0.0.. => Duration::ZERO,
            owed => Duration::from_secs_f64(-owed / self.bytes_per_second()),
        }
    }

    pub fn spend(&mut self, bytes: usize) {
        self.allowance_bytes -= bytes as f64;
        self.note_unpaced(bytes);
    }

    /// Notes bytes that went while there was no need for a limit.
    pub fn note_unpaced(&mut self, bytes: usize) {
        self.recent_per_second += bytes as f64 / MEMORY.as_secs_f64();
    }
}
