//! A session's ticks, counted whenever it wakes. It is woken for them only as often as it needs:
//! a hundred times a second would be most of what a lightly loaded process costs.

use std::pin::Pin;

use tokio::time::{Instant, Sleep};

use crate::TICK;

/// The most ticks that a session sleeps through.
const LONGEST_STRIDE: u32 = 100;

pub(crate) struct TickInterval {
    /// The time of the last tick that was counted.
    counted: Instant,
    timer: Pin<Box<Sleep>>,
}

impl TickInterval {
    pub fn new() -> Self {
        let counted = Instant::now();
        Self { counted, timer: Box::pin(tokio::time::sleep_until(counted + TICK)) }
    }

    /// Waits until there is a stride of ticks to count, or less. Cancel-safe.
    pub async fn wait(&mut self, stride: Option<u32>) {
        let due = self.counted + TICK * limit(stride);
        // Bringing a timer forward takes a system call, so it is never put back while it runs.
        if due < self.timer.deadline() || self.timer.deadline() <= self.counted {
            self.timer.as_mut().reset(due);
        }
        self.timer.as_mut().await;
        // Let the sockets be read first, lest our own delay pass for a node's silence.
        tokio::task::yield_now().await;
    }

    /// The ticks since the last count. Those beyond the stride were missed, and are not made up
    /// for.
    pub fn count(&mut self, stride: impl FnOnce() -> Option<u32>) -> u32 {
        let ticks = (self.counted.elapsed().as_nanos() / TICK.as_nanos()) as u32;
        self.counted += TICK * ticks;
        if ticks > 1 { ticks.min(limit(stride())) } else { ticks }
    }
}

fn limit(stride: Option<u32>) -> u32 {
    stride.unwrap_or(LONGEST_STRIDE).min(LONGEST_STRIDE)
}
