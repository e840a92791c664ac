//! A session's ticks, which come several at a time while it has nothing to do. Waking a hundred
//! times a second is most of what an idle process would otherwise cost.

use std::pin::Pin;

use tokio::time::{Instant, Sleep};

use crate::TICK;

/// After this many ticks without traffic, they come [`QUIET_STRIDE`] at a time.
const QUIET_TICKS: u32 = 10;
const QUIET_STRIDE: u32 = 6;

pub(super) struct Metronome {
    pub least_stride: u32,
    quiet_ticks: u32,
    /// How many ticks the timer stands for.
    stride: u32,
    timer: Pin<Box<Sleep>>,
}

impl Metronome {
    pub fn new() -> Self {
        let timer = Box::pin(tokio::time::sleep(TICK));
        Self { least_stride: 1, quiet_ticks: 0, stride: 1, timer }
    }

    pub fn note_traffic(&mut self) {
        self.quiet_ticks = 0;
        if self.stride > self.least_stride {
            self.wind(Instant::now());
        }
    }

    /// Waits for the next ticks, and says how many they are. Missed ones are not made up for.
    /// Cancel-safe.
    pub async fn beat(&mut self) -> u32 {
        self.timer.as_mut().await;
        // Let the sockets be read first, lest our own delay pass for a node's silence.
        tokio::task::yield_now().await;
        let (ticks, due, now) = (self.stride, self.timer.deadline(), Instant::now());
        self.quiet_ticks = self.quiet_ticks.saturating_add(ticks);
        self.wind(if now < due + TICK { due } else { now });
        ticks
    }

    fn wind(&mut self, from: Instant) {
        let stride = if self.quiet_ticks > QUIET_TICKS { QUIET_STRIDE } else { 1 };
        self.stride = stride.max(self.least_stride);
        self.timer.as_mut().reset(from + TICK * self.stride);
    }
}
