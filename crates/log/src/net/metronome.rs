//! A session's ticks, counted whenever it wakes. It is woken for them only as often as it needs:
//! a hundred times a second would be most of what a lightly loaded process costs.

use std::pin::Pin;

use tokio::time::{Instant, Sleep};

use crate::TICK;

/// The most ticks that a session sleeps through.
const LONGEST_STRIDE: u32 = 6;

pub(super) struct Metronome {
    /// The time of the last tick that was counted.
    counted: Instant,
    /// How many ticks the session meant to sleep through.
    stride: u32,
    timer: Pin<Box<Sleep>>,
}

impl Metronome {
    pub fn new() -> Self {
        Self { counted: Instant::now(), stride: 1, timer: Box::pin(tokio::time::sleep(TICK)) }
    }

    /// Waits until there are so many ticks to count, or the longest stride of them. Cancel-safe.
    pub async fn wait(&mut self, ticks: Option<u32>) {
        self.stride = ticks.unwrap_or(LONGEST_STRIDE).min(LONGEST_STRIDE);
        let due = self.counted + TICK * self.stride;
        if due != self.timer.deadline() {
            self.timer.as_mut().reset(due);
        }
        self.timer.as_mut().await;
        // Let the sockets be read first, lest our own delay pass for a node's silence.
        tokio::task::yield_now().await;
    }

    /// The ticks since the last count. Those beyond the stride were missed, and are not made up for.
    pub fn count(&mut self) -> u32 {
        let ticks = (self.counted.elapsed().as_nanos() / TICK.as_nanos()) as u32;
        self.counted += TICK * ticks;
        ticks.min(self.stride)
    }
}
