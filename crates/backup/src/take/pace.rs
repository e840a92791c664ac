//! How fast a backup reads: as a replica that catches up does, but never slower than a floor. The
//! shards cannot trim what it has yet to copy, so it must not crawl however busy they are.

use std::time::Duration;

use tagline_log::TICK;
use tagline_node::CatchUpThrottle;

/// The floor is the greatest rate divided by this.
const FLOOR_DIVISOR: u64 = 8;

pub(super) struct CopyThrottle {
    pacer: CatchUpThrottle,
    max_bytes_per_second: u64,
    ticks: u64,
    /// The floor allows another page once this has fallen to zero.
    floor_debt_bytes: u64,
}

impl CopyThrottle {
    pub fn new(max_bytes_per_second: u64) -> Self {
        Self {
            pacer: CatchUpThrottle::beginning_at(max_bytes_per_second / FLOOR_DIVISOR),
            max_bytes_per_second,
            ticks: 0,
            floor_debt_bytes: 0,
        }
    }

    /// `now` counts from the start of the backup.
    pub fn set_time(&mut self, now: Duration) {
        let floor = (self.max_bytes_per_second / FLOOR_DIVISOR) as f64;
        let share = (floor * TICK.as_secs_f64()).ceil() as u64;
        while u128::from(self.ticks) < now.as_nanos() / TICK.as_nanos() {
            self.ticks += 1;
            self.pacer.handle_tick(self.ticks, self.max_bytes_per_second);
            self.floor_debt_bytes = self.floor_debt_bytes.saturating_sub(share);
        }
    }

    pub fn may_ask(&self) -> bool {
        self.pacer.may_ask() || self.floor_debt_bytes == 0
    }

    pub fn note_page(&mut self, bytes: u64, is_strained: bool) {
        let is_for_floor = self.floor_debt_bytes == 0 && !self.pacer.may_ask();
        self.floor_debt_bytes = self.floor_debt_bytes.max(bytes);
        let charged = if is_for_floor { 0 } else { bytes as usize };
        self.pacer.note_page(self.ticks, charged, 0, is_strained);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MiB read in each of ten seconds, at up to 80 a second.
    fn read(is_strained: bool) -> [u64; 10] {
        let (mut pace, mut read) = (CopyThrottle::new(80 << 20), [0; 10]);
        for tick in 0..1000 {
            pace.set_time(TICK * tick);
            while pace.may_ask() {
                pace.note_page(1 << 20, is_strained);
                read[tick as usize / 100] += 1;
            }
        }
        read
    }

    #[test]
    fn it_reaches_its_limit_unless_commits_mind_and_then_falls_to_an_eighth() {
        assert!(read(false)[4..].iter().all(|mib| (76..=81).contains(mib)), "{:?}", read(false));
        assert!(read(true)[4..].iter().all(|mib| (10..=12).contains(mib)), "{:?}", read(true));
    }
}
