//! Windows that the engine's own cannot give: those with an offset or in a time zone, and cumulating ones.

use serde::{Deserialize, Serialize};

use crate::value::Zone;

/// A *series* starts every `slide_ms`, and lasts `size_ms`. It has a window from its start to the end of each step.
/// So in tumbling and hopping windows the step is the size. Starts and ends are local times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Calendar {
    pub size_ms: i64,
    pub slide_ms: i64,
    pub step_ms: i64,
    /// How long after 1970 one series starts.
    pub offset_ms: i64,
    pub zone: Option<Zone>,
}

impl Calendar {
    /// The start and the end of the first window that has this instant, in each series that has it.
    pub fn first_windows(self, instant: i64) -> impl Iterator<Item = (i64, i64)> {
        let time = self.zone.map_or(instant, |it| it.local_time(instant));
        let last = time - (time - self.offset_ms).rem_euclid(self.slide_ms);
        std::iter::successors(Some(last), move |start| Some(start - self.slide_ms))
            .take_while(move |start| start + self.size_ms > time)
            .map(move |start| (start, time - (time - start) % self.step_ms + self.step_ms))
    }

    /// The window that follows this one in its series.
    pub fn next_window(self, (start, end): (i64, i64)) -> Option<(i64, i64)> {
        (end < start + self.size_ms).then_some((start, end + self.step_ms))
    }

    /// The watermark at which a window with this end closes.
    pub fn closing_time(self, end: i64) -> i64 {
        self.zone.map_or(end, |it| it.end_of_times_before(end))
    }
}
