//! How much of a bulk stream may be on its way through the log.
//!
//! Bulk shares a Raft log, links and disks with what is urgent, and nothing can overtake it there.
//! So it must not queue there: it waits here instead. As in LEDBAT, the sign of a queue is a commit
//! that takes longer than the quickest recent one. That covers a slow disk on any replica that a
//! commit needs, a full link and a starved thread alike. The window then shrinks at once, and grows
//! back slowly.

use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 8 << 10;
/// A new leader may be met by a backlog, and by the slow disks that made the last one hand over.
const FIRST_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// The queueing that bulk may cause.
const TARGET: Duration = Duration::from_millis(10);
/// The longer that bulk has waited, the more it may cause, up to twice as much. Otherwise jitter that
/// is not its doing could starve it.
const TARGET_DOUBLES_AFTER: Duration = Duration::from_secs(1);
/// After each quick commit, the window grows by one part in this many.
const GROWTH_DIVISOR: usize = 16;
/// The quickest commit is remembered for one to two of these.
const MEMORY: Duration = Duration::from_secs(30);

pub struct Throttle {
    window_bytes: usize,
    /// The quickest commit of the last period of [`MEMORY`], and of this one.
    quickest: [Duration; 2],
    period_end: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            window_bytes: FIRST_WINDOW_BYTES,
            quickest: [Duration::MAX; 2],
            period_end: Duration::ZERO,
        }
    }
}

impl Throttle {
    pub fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// Notes that a command of `bytes` took `latency`, while the oldest batch behind it has `waited`.
    pub fn note_commit(
        &mut self,
        now: Duration,
        bytes: usize,
        latency: Duration,
        waited: Duration,
    ) {
        if now >= self.period_end {
            (self.quickest, self.period_end) = ([self.quickest[1], latency], now + MEMORY);
        }
        self.quickest[1] = self.quickest[1].min(latency);
        let impatience = waited.div_duration_f64(TARGET_DOUBLES_AFTER).min(1.0);
        let allowed = self.quickest[0].min(self.quickest[1]) + TARGET.mul_f64(1.0 + impatience);
        self.window_bytes = if latency <= allowed {
            MAX_WINDOW_BYTES.min(self.window_bytes + self.window_bytes.max(bytes) / GROWTH_DIVISOR)
        } else {
            let share = allowed.div_duration_f64(latency).max(0.5);
            MIN_WINDOW_BYTES.max((self.window_bytes.min(bytes) as f64 * share) as usize)
        };
    }
}
