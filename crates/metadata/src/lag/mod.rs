//! How far a task is behind, judged by the log alone: where its inputs end, against how far its last
//! marker says that it has come. So it is true of a task that hangs, keeps failing or has no worker.

mod measure;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::SliceMeta;

pub use measure::{measure, quiet_tasks};

/// How far a task had come at a commit. Every slice of a changelog starts with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many records lie before its cursors, over all its partitions and shuffles.
    pub consumed: u64,
    /// Format 18 counted here the records that a task left in the log on purpose. Every marker keeps
    /// the place, since its header does not say which format it has.
    reserved: u64,
}

impl Progress {
    /// That of a task that has so many records before its cursors.
    pub fn new(consumed: u64) -> Self {
        Self { consumed, reserved: 0 }
    }
}

/// What the log has of one of a task's inputs, on one shard if it is a shuffle. Its offsets
/// leave out the input's [gaps](tagline_log::OffsetGaps).
#[derive(Clone, Copy, Debug, Default)]
pub struct Input {
    /// The offset at which it ends.
    pub end: u64,
    /// Its first slice that was logged after the task's last marker, if there is one.
    pub first_new: Option<SliceMeta>,
}

/// A task's uncommitted input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lag {
    /// How many records no marker covers.
    pub records: u64,
    /// For how long any of them have been waiting without a commit.
    pub waiting: Duration,
}

impl Lag {
    /// Judges a task by its last marker, if it has one, at the log's time `now_ms`.
    pub fn judge(marker: Option<(SliceMeta, Progress)>, inputs: &[Input], now_ms: u64) -> Self {
        let new = || inputs.iter().filter_map(|input| Some((input.end, input.first_new?)));
        let new_records: u64 = new().map(|(end, first)| end.saturating_sub(first.offset)).sum();
        let old_records = inputs.iter().map(|input| input.end).sum::<u64>() - new_records;
        // Without a marker, all that is not new was trimmed before the task could start.
        let left = marker.map_or(0, |(_, progress)| old_records.saturating_sub(progress.consumed));
        let since_ms = match marker {
            Some((mark, _)) if left > 0 => Some(mark.logged_ms),
            _ => new().map(|(_, first)| first.logged_ms).min(),
        };
        let waiting = Duration::from_millis(now_ms.saturating_sub(since_ms.unwrap_or(now_ms)));
        Self { records: left + new_records, waiting }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 100_000;

    /// The records and the milliseconds of waiting, after a marker at 10 s.
    fn judge(consumed: u64, inputs: &[Input]) -> (u64, u128) {
        let marker =
            (SliceMeta { logged_ms: 10_000, ..SliceMeta::default() }, Progress::new(consumed));
        let lag = Lag::judge(Some(marker), inputs, NOW_MS);
        (lag.records, lag.waiting.as_millis())
    }

    fn old(end: u64) -> Input {
        Input { end, first_new: None }
    }

    fn grown(offset: u64, end: u64, logged_ms: u64) -> Input {
        Input { end, first_new: Some(SliceMeta { offset, logged_ms, ..SliceMeta::default() }) }
    }

    #[test]
    fn an_idle_task_has_nothing_waiting_however_old_its_marker_is() {
        assert_eq!(judge(30, &[old(10), old(20)]), (0, 0));
    }

    #[test]
    fn input_that_came_after_the_marker_has_waited_since_the_first_of_it() {
        assert_eq!(judge(30, &[grown(10, 12, 99_900), grown(20, 25, 99_000)]), (7, 1000));
    }

    #[test]
    fn input_that_the_marker_left_has_waited_since_the_marker() {
        assert_eq!(judge(28, &[old(10), grown(20, 25, 99_000)]), (7, 90_000));
    }

    #[test]
    fn a_cursor_past_the_end_of_a_rolled_back_input_hides_nothing_that_came_since() {
        assert_eq!(judge(200, &[grown(100, 150, 50_000)]), (50, 50_000));
    }

    #[test]
    fn a_task_without_a_marker_is_behind_by_what_is_retained() {
        let lag = Lag::judge(None, &[old(10), grown(20, 25, 99_000)], NOW_MS);
        assert_eq!((lag.records, lag.waiting.as_millis()), (5, 1000));
    }
}
