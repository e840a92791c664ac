//! For how long a node that keeps losing leads against its will is handed none back.
//!
//! That is at most half a minute, and far less than for sickness. Nothing is known to be wrong with the node, so
//! `status` does not name it, and `tagline wait` waits for it.

/// For each lost lead in a row. The last is repeated.
const LENGTHS_TICKS: [u64; 5] = [0, 400, 800, 1600, 3200];
/// Losses that are this close have one cause, as when a stalled node loses all its leads.
const EPISODE_TICKS: u64 = 100;
/// The record is cleared this long after the last probation has ended.
const CALM_TICKS: u64 = 3000;

#[derive(Default)]
pub(super) struct Probation {
    episodes: usize,
    episode_until_tick: u64,
    pub(super) until_tick: u64,
}

impl Probation {
    pub fn note_lost_lead(&mut self, tick: u64) {
        if tick >= self.until_tick + CALM_TICKS {
            self.episodes = 0;
        }
        if tick >= self.episode_until_tick {
            self.episodes = LENGTHS_TICKS.len().min(self.episodes + 1);
            self.episode_until_tick = tick + EPISODE_TICKS;
        }
        let length = LENGTHS_TICKS[self.episodes.saturating_sub(1)];
        self.until_tick = self.until_tick.max(tick + length);
    }

    /// Begins the shortest probation, for a node whose absence was cut short.
    pub fn begin(&mut self, tick: u64) {
        self.until_tick = self.until_tick.max(tick + LENGTHS_TICKS[1]);
    }

    pub fn lasts_at(&self, tick: u64) -> bool {
        tick < self.until_tick
    }
}
