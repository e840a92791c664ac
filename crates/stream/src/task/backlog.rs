//! What a task knows of the records of one partition that [pacing](super::pacing) has left in the log.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::flow::Timing;
use crate::time::floor;

/// The times of late events are rounded down to this, so a day's backlog notes 1,440 at most.
const LATE_GRAIN_MS: Time = 60_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// The records that the task has passed in the log's order, and has not processed.
    pub offsets: Range<u64>,
    /// The partition's watermark after the last of them.
    watermark: Time,
    /// The time and offset of each late event that is earlier than all late ones after it. Both
    /// therefore ascend, and the first has the least time of any late event that waits.
    late: Vec<(Time, u64)>,
}

impl Backlog {
    /// An empty backlog, for a partition that has this watermark before `offset`.
    pub fn starting_at(offset: u64, watermark: Time) -> Self {
        Self { offsets: offset..offset, watermark, late: Vec::new() }
    }

    /// Adds the partition's next record. An event before `horizon` is too old to have a partner.
    pub fn push(&mut self, timing: Option<Timing>, horizon: Time) {
        if let Some(Timing { time, is_heartbeat, watermark }) = timing {
            if !is_heartbeat && (horizon..self.watermark).contains(&time) {
                let time = floor(time, LATE_GRAIN_MS);
                self.late.truncate(self.late.partition_point(|&(other, _)| other < time));
                self.late.push((time, self.offsets.end));
            }
            self.watermark = self.watermark.max(watermark);
        }
        self.offsets.end += 1;
    }

    /// Forgets the records before `offset`, which have been processed.
    pub fn advance_to(&mut self, offset: u64) {
        self.offsets = offset..self.offsets.end.max(offset);
        self.late.drain(..self.late.partition_point(|&(_, other)| other < offset));
    }

    /// No late event that waits is earlier than this.
    pub fn earliest_late(&self) -> Option<Time> {
        self.late.first().map(|&(time, _)| time)
    }
}
