//! For how long the node's thread is kept from running.
//!
//! That is the time between two ticks, less a tick or the thread's own work, whichever is more. So a node that is only
//! busy is not paused, however long its turns are.

use std::time::Duration;

use tagline_log::TICK;
use tagline_log::pauses::PauseMeter;

#[derive(Default)]
pub(crate) struct Pauses {
    pub meter: PauseMeter,
    /// The CPU time that the thread has used, now and at the last tick.
    pub cpu_time: Duration,
    last_tick: Option<(Duration, Duration)>,
}

impl Pauses {
    pub fn handle_tick(&mut self, now: Duration) {
        if let Some((then, cpu_time)) = self.last_tick.replace((now, self.cpu_time)) {
            let explained = TICK.max(self.cpu_time.saturating_sub(cpu_time));
            self.meter.note(now, now.saturating_sub(then + explained));
        }
    }
}
