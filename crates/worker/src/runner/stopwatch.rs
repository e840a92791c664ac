//! How long each step of a takeover took, for the log. Events wait for all of them.

use std::time::Duration;

use tagline_metadata::TaskId;

/// When each step ended.
#[derive(Default)]
pub(super) struct Stopwatch {
    pub fenced: Duration,
    pub replayed: Duration,
    pub indexed: Duration,
}

impl Stopwatch {
    /// Call it when the first marker is saved.
    pub fn log(&self, now: Duration, task: TaskId) {
        let ms = |from: Duration, to: Duration| to.saturating_sub(from).as_millis() as u64;
        tracing::info!(
            ?task,
            replay_ms = ms(self.fenced, self.replayed),
            index_ms = ms(self.replayed, self.indexed),
            first_commit_ms = ms(self.indexed, now),
            "took over"
        );
    }
}
