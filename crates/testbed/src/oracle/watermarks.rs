//! Rule 6: the watermark of each partition of the three event streams, and the windows they close.
//!
//! These count all that is due, logged yet or not, so the job's own can only be lower: whatever
//! is too early by these is too early for certain.

use std::time::Duration;

use super::windows::window_of;
use crate::stream::Stream;

/// The watermark of an empty partition, which is above nothing.
pub(super) const NONE: i64 = -1 << 62;

pub(super) struct Watermarks {
    lateness_ms: i64,
    partitions: [Vec<i64>; 3],
    /// Each time that windows closed: the end of the last of them, and when its closer was due.
    closings: Vec<(i64, Duration)>,
}

impl Watermarks {
    pub fn new([bids, impressions, clicks, ..]: [usize; 5], lateness: Duration) -> Self {
        let partitions = [bids, impressions, clicks].map(|count| vec![NONE; count]);
        Self { lateness_ms: lateness.as_millis() as i64, partitions, closings: Vec::new() }
    }

    pub fn of(&self, stream: Stream, partition: u32) -> i64 {
        self.partitions[stream as usize][partition as usize]
    }

    pub fn advance(&mut self, due: Duration, stream: Stream, partition: u32, ts: i64) {
        let watermark = &mut self.partitions[stream as usize][partition as usize];
        let before = *watermark;
        *watermark = before.max(ts - self.lateness_ms);
        if window_of(*watermark) > window_of(before) {
            let least = self.partitions.iter().flatten().copied().min().unwrap_or(NONE);
            if self.closings.last().is_none_or(|&(end, _)| end < window_of(least)) {
                self.closings.push((window_of(least), due));
            }
        }
    }

    /// When the event that closed the window ending at `end` was due, if it has been.
    pub fn closed_at(&self, end: i64) -> Option<Duration> {
        let index = self.closings.partition_point(|&(closed, _)| closed < end);
        self.closings.get(index).map(|&(_, due)| due)
    }
}
