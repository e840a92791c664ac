//! A timer by whose lateness a worker finds out whether it is [kept from running](tagline_log::pauses).
//!
//! The lateness of its beats would not do. Each is prompted by the last, so they fall into step with
//! pauses that come as regularly, as those of a CPU quota do.

use std::time::Duration;

use tagline_log::pauses::PauseMeter;

const PERIOD: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct PauseProbe {
    meter: PauseMeter,
    due: Option<Duration>,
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

    pub fn paused_ms(&self) -> Option<u16> {
        self.due.map(|_| self.meter.paused_ms())
    }
}
