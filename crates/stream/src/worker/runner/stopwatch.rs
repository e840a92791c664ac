//! How long each step of a takeover took, for the log. Events wait for all of them.

use std::time::Duration;

use tagline_control::TaskId;

/// When each step ended.
#[derive(Default)]
pub(super) struct Stopwatch {
    pub fenced: Duration,
    pub replayed: Duration,
    pub indexed: Duration,
    /// How much of its changelog the task had replayed by then.
    pub replayed_bytes: usize,
}

impl Stopwatch {
    /// Call it when the first marker is saved.
    pub fn log(&self, now: Duration, task: TaskId) {
        let ms = |from: Duration, to: Duration| to.saturating_sub(from).as_millis() as u64;
        tracing::info!(
            ?task,
            replay_ms = ms(self.fenced, self.replayed),
            replayed_kib = self.replayed_bytes >> 10,
            index_ms = ms(self.replayed, self.indexed),
            first_commit_ms = ms(self.indexed, now),
            "took over"
        );
    }
}
