//! How much one shard may send a read beyond what has been taken.
//!
//! A subscriber without credit is served from the shard's disk later. A fixed window would thus have a fast reader of a
//! busy tag read everything from there, so a window may grow to what its reader takes in a [period](PERIOD_TICKS).
//! All windows of a thread together then grow by about as much as the thread handles in that time.

use crate::protocol::MAX_WINDOW_BYTES;

/// Several times what a node gathers bulk input for, and a task leaves it waiting.
const PERIOD_TICKS: u64 = 20;

pub(super) struct ReadWindow {
    least_bytes: usize,
    most_bytes: usize,
    bytes: usize,
    period_start_tick: u64,
    /// Since then.
    taken_bytes: usize,
    /// Credit that the node has not been given back. Negative if the window has shrunk, or if a subscription began
    /// with more than a window queued.
    owed_bytes: i64,
}

impl ReadWindow {
    pub fn new(bytes: usize, may_grow: bool) -> Self {
        let most_bytes = if may_grow { MAX_WINDOW_BYTES } else { bytes };
        Self {
            least_bytes: bytes,
            most_bytes,
            bytes,
            period_start_tick: 0,
            taken_bytes: 0,
            owed_bytes: 0,
        }
    }

    /// The credit with which a new subscription begins. Here and below, the window has at most `limit_bytes`.
    pub fn restart(&mut self, queued_bytes: usize, limit_bytes: usize) -> usize {
        self.bytes = self.bytes.max(self.least_bytes).min(limit_bytes);
        let credit_bytes = self.bytes.saturating_sub(queued_bytes);
        self.owed_bytes = self.bytes as i64 - (credit_bytes + queued_bytes) as i64;
        credit_bytes
    }

    pub fn note_taken(&mut self, tick: u64, taken_bytes: usize, limit_bytes: usize) {
        let (ticks, mut bytes) = (tick - self.period_start_tick, self.bytes);
        if ticks >= PERIOD_TICKS {
            bytes = self.taken_bytes / ticks as usize * PERIOD_TICKS as usize;
            (self.period_start_tick, self.taken_bytes) = (tick, 0);
        }
        self.taken_bytes += taken_bytes;
        // A slow reader takes a whole window at a time, which must not renew it.
        let bytes = if tick > self.period_start_tick { bytes.max(self.taken_bytes) } else { bytes };
        let bytes = bytes.clamp(self.least_bytes, self.most_bytes).min(limit_bytes);
        self.owed_bytes += (taken_bytes + bytes) as i64 - self.bytes as i64;
        self.bytes = bytes;
    }

    pub fn owed_bytes(&self) -> usize {
        self.owed_bytes.max(0) as usize
    }

    /// Credit to give back, once there is enough to be worth a message.
    pub fn take_credit(&mut self) -> Option<u32> {
        let is_worthwhile = self.owed_bytes >= self.bytes.div_ceil(4) as i64;
        is_worthwhile.then(|| std::mem::take(&mut self.owed_bytes) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: usize = 512 << 10;

    /// A window, and the credit that its node has.
    struct Feed {
        window: ReadWindow,
        credit_bytes: usize,
        tick: u64,
    }

    impl Feed {
        fn new(may_grow: bool) -> Self {
            let mut window = ReadWindow::new(LEAST, may_grow);
            Self { credit_bytes: window.restart(0, usize::MAX), window, tick: 0 }
        }

        /// Offers so many bytes at each take. Gives how many of the offers exceeded the credit.
        fn run(&mut self, takes: usize, ticks_apart: u64, bytes: usize) -> usize {
            let is_short = |_: &usize| {
                let sent = bytes.min(self.credit_bytes);
                self.tick += ticks_apart;
                self.window.note_taken(self.tick, sent, usize::MAX);
                self.credit_bytes += self.window.take_credit().unwrap_or(0) as usize;
                self.credit_bytes -= sent;
                assert!((1..=MAX_WINDOW_BYTES).contains(&self.credit_bytes));
                sent < bytes
            };
            (0..takes).filter(is_short).count()
        }
    }

    #[test]
    fn a_reader_that_keeps_up_with_bursts_above_its_window_soon_has_credit_for_them() {
        assert_eq!(Feed::new(false).run(100, 1, 2 << 20), 100);
        assert!(Feed::new(true).run(100, 1, 2 << 20) <= 3);
    }

    #[test]
    fn the_window_shrinks_again_when_the_tag_or_the_reader_is_slow() {
        for (ticks_apart, bytes) in [(1, 20 << 10), (30, usize::MAX)] {
            let mut feed = Feed::new(true);
            feed.run(100, 1, 2 << 20);
            // Credit that was given is never taken back, so this must use up the largest window.
            feed.run(600, ticks_apart, bytes);
            assert!(feed.credit_bytes <= LEAST, "{}", feed.credit_bytes);
        }
    }
}
