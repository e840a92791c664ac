//! How long the node's disk takes for a sync.
//!
//! That is seen from outside the store, as the time for which writes wait and none becomes durable.
//! So a sync that never ends shows as well as one that is slow. A queue in front of the disk does
//! not count: a leader's can be longer than its followers' although their disks are no faster.

use std::time::Duration;

use tagline_store::WriteSeq;

/// A sync that has taken this long is stalled. It is a little less than a handover may take.
const STALL: Duration = Duration::from_millis(100);
/// One that has taken this long may never end.
const HANG: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct SyncTime {
    /// While writes wait: how far the store has synced, and since when.
    running: Option<(WriteSeq, Duration)>,
    /// How long the running sync has taken so far.
    elapsed: Duration,
    /// The sum of this period's finished syncs in seconds, and of their squares.
    sum: f64,
    sum_of_squares: f64,
    /// The mean of the last period in which a sync ended.
    mean: f64,
}

impl SyncTime {
    /// Takes the store's marks. Call it whenever they may have moved.
    pub fn observe(&mut self, now: Duration, written: WriteSeq, synced: WriteSeq) {
        if let Some((_, since)) = self.running.take_if(|(mark, _)| *mark != synced) {
            if now - since >= STALL {
                tracing::warn!(ms = (now - since).as_millis(), "a sync of the disk was slow");
            }
            let time = (now - since).as_secs_f64();
            self.sum += time;
            self.sum_of_squares += time * time;
        }
        if self.running.is_none() && written > synced {
            self.running = Some((synced, now));
        }
        self.elapsed = self.running.map_or(Duration::ZERO, |(_, since)| now - since);
    }

    pub fn is_stalled(&self) -> bool {
        self.elapsed >= STALL
    }

    pub fn is_hung(&self) -> bool {
        self.elapsed >= HANG
    }

    /// The period's figure in milliseconds, unless nothing was written. Each sync is weighted by its
    /// length, because more commits run into a long one.
    pub(super) fn end_period(&mut self) -> Option<u16> {
        let has_ended = self.sum > 0.0;
        if has_ended {
            self.mean = std::mem::take(&mut self.sum_of_squares) / std::mem::take(&mut self.sum);
        }
        let time = self.mean.max(self.elapsed.as_secs_f64());
        (has_ended || self.running.is_some()).then_some((time * 1000.0) as u16)
    }
}
