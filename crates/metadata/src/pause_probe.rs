//! A timer by whose lateness a worker finds out whether it is [kept from running](tagline_log::pauses).
//!
//! The lateness of its beats would not do. Each is prompted by the last, so they fall into step with
//! pauses that come as regularly, as those of a CPU quota do.

use std::time::Duration;

use tagline_log::net::CpuTime;
use tagline_log::pauses::PauseMeter;

const PERIOD: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct PauseProbe {
    meter: PauseMeter,
    due: Option<Duration>,
    /// The machine's CPU time and when it was read, while there are pauses.
    cpu_time: Option<(Duration, CpuTime)>,
}

impl PauseProbe {
    /// Says when it must be called again. An idle worker is woken only while it still finds pauses.
    pub fn poll(&mut self, now: Duration, is_busy: bool) -> Option<Duration> {
        if self.due.is_none_or(|due| now >= due) {
            self.meter.note(now, self.due.map_or(Duration::ZERO, |due| now - due));
            self.due = (is_busy || self.meter.paused_ms() >= PERIOD.as_millis() as u16)
                .then_some(now + PERIOD);
        }
        self.due
    }

    /// Excuses the pauses on a small machine that is full. It asks the kernel, so only a driver calls it.
    pub fn look_at_cpu(&mut self, now: Duration) {
        if self.meter.paused_ms() < PERIOD.as_millis() as u16 / 2 {
            self.cpu_time = None;
        } else if self.cpu_time.is_none_or(|(at, _)| now >= at + CpuTime::PERIOD)
            && let Some(reading) = CpuTime::read()
            && let Some((_, before)) = self.cpu_time.replace((now, reading))
            && reading.is_small_and_full_since(before)
        {
            self.meter.excuse();
        }
    }

    pub fn paused_ms(&self) -> Option<u16> {
        self.due.map(|_| self.meter.paused_ms())
    }
}
