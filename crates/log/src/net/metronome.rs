//! A session's ticks, counted whenever it wakes. It is woken for them only as often as it needs:
//! a hundred times a second would be most of what a lightly loaded process costs.

use std::pin::Pin;

use tokio::time::{Instant, Sleep};

use crate::TICK;

pub(super) struct Metronome {
    /// The time of the last tick that was counted.
    counted: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Metronome {
    pub fn new() -> Self {
        Self { counted: Instant::now(), timer: Box::pin(tokio::time::sleep(TICK)) }
    }

    /// Waits until there are so many ticks to count. Cancel-safe.
    pub async fn wait(&mut self, ticks: u32) {
        let due = self.counted + TICK * ticks;
        if due != self.timer.deadline() {
            self.timer.as_mut().reset(due);
        }
        self.timer.as_mut().await;
        // Let the sockets be read first, lest our own delay pass for a node's silence.
        tokio::task::yield_now().await;
    }

    /// The ticks since the last count. A process that overslept was held up itself, and counts one.
    pub fn count(&mut self) -> u32 {
        let now = Instant::now();
        if now > self.timer.deadline().max(self.counted + TICK) + TICK {
            self.counted = now;
            return 1;
        }
        let ticks = (now - self.counted).div_duration_f32(TICK) as u32;
        self.counted += TICK * ticks;
        ticks
    }
}
