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
    pub fn handle_tick(&mut self, now: Duration, is_cpu_bound: bool) {
        if let Some((then, cpu_time)) = self.last_tick.replace((now, self.cpu_time)) {
            let explained = TICK.max(self.cpu_time.saturating_sub(cpu_time));
            self.meter.note(now, now.saturating_sub(then + explained));
        }
        if is_cpu_bound {
            self.meter.excuse();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reading after ten ticks that came 100 ms apart.
    fn paused_ms(work_ms: u64, is_cpu_bound: bool) -> u16 {
        let mut pauses = Pauses::default();
        for tick in 0..=10 {
            pauses.cpu_time += Duration::from_millis(work_ms);
            pauses.handle_tick(Duration::from_millis(100 * tick), is_cpu_bound);
        }
        pauses.meter.paused_ms()
    }

    #[test]
    fn late_ticks_are_no_pauses_if_the_thread_was_working_or_its_small_machine_is_full() {
        assert!(paused_ms(1, false) > 600);
        assert_eq!([paused_ms(95, false), paused_ms(1, true)], [0, 0]);
    }
}
