//! How fast a node copies shards from its peers: with what capacity is spare.
//!
//! Every node learns how long its commits and syncs take while no page comes or goes. The node that copies raises
//! its rate until those of itself or of a source take a tenth longer, and then backs off. Pages are as small as the
//! rate allows, since a commit waits for the whole of one that is in front of it.
//!
//! Backfills rest for a moment every few seconds, all at the same time by the wall clock. So what is usual follows
//! the live load, and a copy is not starved for delays that are not its own. Wrong clocks only make that slower.
//!
//! If commits stay slow although the copy has all but stopped, the copy is not their cause. Its least rate then rises, since
//! the shard is short of a replica meanwhile.
//!
//! A copy that [races its leader's log](crate::replica::repair::catch_up) is also allowed twice its shard's growth.

mod strain;

use std::time::Duration;

use tagline_log::TICK;

use self::strain::Strain;

/// The rate changes once in so many ticks.
const PERIOD_TICKS: u64 = 10;
/// A page may delay writes for so many ticks after it has come or gone.
const WAKE_TICKS: u64 = 5;
/// Copying is over when no page has come for so many ticks.
const IDLE_TICKS: u64 = 200;
/// The first rate and the least are the greatest divided by these.
const FIRST_DIVISOR: u64 = 512;
const LEAST_DIVISOR: u64 = 4096;
/// While the rate stays near the least, that rises by one part in so many in each period, up to the greatest divided by this.
const LEAST_RISE_PARTS: u64 = 50;
const RISEN_LEAST_DIVISOR: u64 = 128;
/// The rate rises by one more part in so many for each calm period in a row, up to a fifth.
const RISE_PARTS: u64 = 400;
/// What the rate allows is saved up for at most so many ticks.
const SAVED_TICKS: i64 = 4;
/// Backfills rest for the first of these in every second of them.
const REST_NS: u64 = 400_000_000;
const REST_CYCLE_NS: u64 = 2_500_000_000;
/// What the shards have grown by is allowed over about so many ticks.
const GROWTH_TICKS: u64 = 32;

/// Limits the rate of a copy, and lowers it while the copy slows commits down.
#[derive(Default)]
pub struct CatchUpThrottle {
    commits: Strain,
    syncs: Strain,
    /// Whether either took too long in the last period.
    is_strained: bool,
    is_source_strained: bool,
    /// When a page last came or went, and until when the node counts as copying.
    last_page_tick: Option<u64>,
    copying_until: u64,
    has_new_page: bool,
    /// The rate that the last strain has shown to be about the most, if any has. Below it the rate rises quickly.
    known_bytes_per_second: Option<u64>,
    /// For how many periods the rate has risen beyond that.
    calm_periods: u64,
    /// Whether the rate's last change was a fall.
    is_falling: bool,
    first_bytes_per_second: Option<u64>,
    bytes_per_second: u64,
    least_bytes_per_second: u64,
    growth_bytes: u64,
    allowance_bytes: i64,
}

impl CatchUpThrottle {
    /// One whose copies begin at this rate, and not at a small part of the greatest.
    pub fn beginning_at(bytes_per_second: u64) -> Self {
        Self { first_bytes_per_second: Some(bytes_per_second), bytes_per_second, ..Self::default() }
    }

    /// Notes how long an entry took to commit here.
    pub(crate) fn note_commit(&mut self, latency: Duration) {
        self.commits.note(latency);
    }

    /// Notes how long a voter's entries took to be synced.
    pub(crate) fn note_sync(&mut self, latency: Duration) {
        self.syncs.note(latency);
    }

    /// Notes that a page is sent to a peer, and says whether that peer should slow down.
    pub(crate) fn serve(&mut self, ticks: u64) -> bool {
        self.last_page_tick = Some(ticks);
        self.is_strained
    }

    /// Whether another page may be asked for.
    pub fn may_ask(&self) -> bool {
        self.allowance_bytes >= 0
    }

    /// The same for a backfill.
    pub(crate) fn may_ask_at(&self, wall_ns: u64) -> bool {
        self.may_ask() && wall_ns % REST_CYCLE_NS >= REST_NS
    }

    /// Chooses the size of a page, and sets that much aside until it is [given back](Self::give_back).
    pub(crate) fn allow_page(&mut self, least_bytes: usize, most_bytes: usize) -> usize {
        let bytes = (self.allowance_bytes.max(0) as usize).clamp(least_bytes, most_bytes);
        self.allowance_bytes -= bytes as i64;
        bytes
    }

    /// Takes back what was set aside for a request that has ended.
    pub(crate) fn give_back(&mut self, bytes: usize) {
        self.allowance_bytes += bytes as i64;
    }

    /// Goes back to small pages.
    pub(crate) fn start_again(&mut self) {
        (self.copying_until, self.allowance_bytes) = (0, 0);
    }

    /// Notes a page that has come, and by how much its shard has grown since the last if the copy must outrun that.
    pub fn note_page(&mut self, ticks: u64, bytes: usize, growth_bytes: u64, is_strained: bool) {
        (self.last_page_tick, self.copying_until) = (Some(ticks), ticks + IDLE_TICKS);
        self.has_new_page = true;
        self.allowance_bytes -= bytes as i64;
        self.growth_bytes = self.growth_bytes.saturating_add(growth_bytes.saturating_mul(2));
        self.is_source_strained |= is_strained;
    }

    /// Must be called at every tick, with the number of ticks so far and the greatest rate in bytes.
    pub fn handle_tick(&mut self, ticks: u64, most_per_second: u64) {
        let first = self.first_bytes_per_second.unwrap_or(most_per_second / FIRST_DIVISOR);
        if ticks >= self.copying_until && self.may_ask() {
            (self.bytes_per_second, self.least_bytes_per_second) = (first, 0);
            (self.growth_bytes, self.known_bytes_per_second, self.is_falling) = (0, None, false);
        }
        let mut least =
            (most_per_second / LEAST_DIVISOR).max(RISE_PARTS).max(self.least_bytes_per_second);
        if ticks.is_multiple_of(PERIOD_TICKS) {
            self.judge_latency(ticks);
            self.adjust_rate(most_per_second / FIRST_DIVISOR);
            if self.bytes_per_second < 2 * least && least < most_per_second / RISEN_LEAST_DIVISOR {
                least += least / LEAST_RISE_PARTS;
            }
            self.least_bytes_per_second = least;
        }
        self.bytes_per_second = self.bytes_per_second.max(least).min(most_per_second);
        let for_growth = self.growth_bytes / GROWTH_TICKS;
        self.growth_bytes -= for_growth;
        let share =
            ((self.bytes_per_second as f64 * TICK.as_secs_f64()) as u64 + for_growth) as i64;
        self.allowance_bytes = (self.allowance_bytes + share).min(SAVED_TICKS * share);
    }

    fn judge_latency(&mut self, ticks: u64) {
        let was_alone = self.last_page_tick.is_none_or(|it| ticks > it + PERIOD_TICKS + WAKE_TICKS);
        let verdict = self.commits.end_period(was_alone).max(self.syncs.end_period(was_alone));
        self.is_strained = verdict == Some(true);
    }

    /// A strain at no more than `slight_per_second` says nothing of what is spare.
    fn adjust_rate(&mut self, slight_per_second: u64) {
        let is_source_strained = std::mem::take(&mut self.is_source_strained);
        // Paying off a large page counts too, or the larger the slices, the slower the rate would rise.
        if !std::mem::take(&mut self.has_new_page) && self.may_ask() {
            return;
        }
        let rate = &mut self.bytes_per_second;
        let is_strained = self.is_strained || is_source_strained;
        let was_falling = std::mem::replace(&mut self.is_falling, is_strained);
        if is_strained {
            // However long a strain lasts, it counts once. It may be a stalled disk's.
            if !was_falling && *rate > 2 * slight_per_second {
                self.calm_periods = 0;
                if self.known_bytes_per_second.replace(*rate * 2 / 3).is_none() {
                    tracing::info!(
                        bytes_per_second = *rate,
                        "copying slows down, since commits have"
                    );
                }
            }
            *rate = *rate * 2 / 3;
        } else if self.known_bytes_per_second.is_some_and(|known| *rate + *rate / 5 > known) {
            self.calm_periods += 1;
            *rate += (*rate * self.calm_periods / RISE_PARTS).min(*rate / 5);
        } else {
            *rate += *rate / 5;
        }
    }
}

#[cfg(test)]
mod tests;
