//! How much of a copy may be on its way at once.
//!
//! Whatever is on its way gets in front of the node's commits, so a copy begins with one small page.
//! While it hardly gains on its shard, the window is doubled: first the size of pages, and then their
//! number. It is kept from one snapshot to the next, since the last and shortest rounds decide the race.

use crate::tuning::Tuning;

/// How often the size of pages is doubled before their number is.
pub(super) const SIZE_DOUBLINGS: u8 = 3;
/// Whether the copy gains on its shard is judged after so many windows.
const WINDOWS_PER_LAP: usize = 8;
/// So many pages may always be asked for at once, if fewer are not enough.
const LEAST_MAX_PAGES: usize = 4;
/// A copy is over when no page has come for this long.
const IDLE_TICKS: u64 = 300;

#[derive(Default)]
pub(super) struct CopyWindow {
    doublings: u8,
    /// Since it was last judged: how many pages have come, their weight, and the shard's growth.
    lap_pages: usize,
    copied_bytes: u64,
    growth_bytes: u64,
    last_page_tick: u64,
}

impl CopyWindow {
    /// How often the usual size of a page is doubled, if no more than so many can be asked for at once.
    /// A tag is copied one page at a time, so a few busy ones need larger pages to fill the window.
    pub fn page_doublings(&self, requests: usize) -> u8 {
        let shared_by = requests.clamp(1, self.pages()).next_power_of_two();
        self.doublings - shared_by.ilog2() as u8
    }

    /// How much may be asked for at once.
    pub fn bytes(&self, tuning: &Tuning) -> usize {
        tuning.page_bytes << self.doublings
    }

    /// How many pages may be asked for at once.
    pub fn pages(&self) -> usize {
        1 << self.doublings.saturating_sub(SIZE_DOUBLINGS)
    }

    /// Starts small again, unless this snapshot follows straight on another.
    pub fn note_snapshot(&mut self, tick: u64) {
        if tick > self.last_page_tick + IDLE_TICKS {
            *self = Self::default();
        }
    }

    pub fn note_page(&mut self, tick: u64, bytes: usize, growth_bytes: u64, tuning: &Tuning) {
        (self.lap_pages, self.last_page_tick) = (self.lap_pages + 1, tick);
        self.copied_bytes += bytes as u64;
        self.growth_bytes = self.growth_bytes.saturating_add(growth_bytes);
        if self.lap_pages >= WINDOWS_PER_LAP * self.pages() {
            // The throttle alone never holds a copy to less than twice the growth.
            let is_too_slow = self.growth_bytes > self.copied_bytes * 2 / 3;
            let doublings = max_doublings(tuning).min(self.doublings + u8::from(is_too_slow));
            *self = Self { doublings, last_page_tick: tick, ..Self::default() };
        }
    }
}

/// How often the window may be doubled. Two may wait for the disk, and be as much as a follower's entries.
pub(crate) fn max_doublings(tuning: &Tuning) -> u8 {
    let most_pages = tuning.backlog_bytes / 2 / (tuning.page_bytes << SIZE_DOUBLINGS);
    SIZE_DOUBLINGS + most_pages.max(LEAST_MAX_PAGES).ilog2() as u8
}
