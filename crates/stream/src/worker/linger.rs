//! When a task takes its next batch of bulk input.
//!
//! Input that only feeds windows is left in the session for a while, and then processed in one go.
//! The windows' counters are then in the cache for most of the batch, and a key that occurs many
//! times in it is written to the changelog once. The wait ends early if the batch is expected to
//! close a window, so results are not delayed as long as event time keeps pace with the clock.

use std::time::Duration;

/// The longest that bulk input waits for more.
const MAX_LINGER: Duration = Duration::from_millis(500);
/// It is taken at once when this much has gathered. Together with the credit that a session may owe,
/// this must stay below the read's window, or the node would have to serve the read from its disk.
pub(super) const BATCH_BYTES: usize = 192 << 10;

#[derive(Default)]
pub(super) struct Linger {
    /// When the previous batch began to gather. Its events are no older than that, by and large.
    previous_start: Duration,
}

impl Linger {
    /// Notes that a batch has begun to gather, and says when to take it. The input that has been
    /// processed left the watermark `until_window_end` short of closing a window.
    pub fn start(&mut self, now: Duration, until_window_end: Duration) -> Duration {
        let previous_start = std::mem::replace(&mut self.previous_start, now);
        previous_start.saturating_add(until_window_end).min(now + MAX_LINGER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times at which batches are taken, if a slice comes every `gap_ms` and is on time.
    fn takes(gap_ms: u64, window_ms: u64, end_ms: u64) -> Vec<u64> {
        let (mut linger, mut watermark, mut takes) = (Linger::default(), 0, Vec::new());
        while watermark < end_ms {
            let (now, left) = (watermark + gap_ms, window_ms - watermark % window_ms);
            let due = linger.start(Duration::from_millis(now), Duration::from_millis(left));
            let taken = now.max(due.as_millis() as u64);
            watermark = taken - taken % gap_ms;
            takes.push(taken);
        }
        takes
    }

    #[test]
    fn a_steady_input_is_taken_in_few_batches_and_the_slice_that_closes_a_window_does_not_wait() {
        for gap_ms in [1, 7, 10, 130, 900] {
            let takes = takes(gap_ms, 60_000, 180_000);
            assert!(takes.len() <= 2 * 180 + 15, "{} batches", takes.len());
            for end in [60_000_u64, 120_000] {
                let closing = end.next_multiple_of(gap_ms);
                let taken = takes.iter().find(|&&taken| taken >= closing).unwrap();
                assert!(taken - closing <= gap_ms, "{closing} waited until {taken}");
            }
        }
    }
}
