//! What workers have lately said of the jobs that read each stream.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A report counts for no more than this, so it is soon forgotten once the job has caught up.
const MAX_LATENCY: Duration = Duration::from_millis(300);

/// The worst report counts, less its age. So it is enough to keep the time at which that is zero.
#[derive(Default)]
pub struct JobLatencies(FxHashMap<u32, Instant>);

impl JobLatencies {
    /// Takes a report on a job that reads the streams with these spaces.
    pub fn note(&mut self, now: Instant, spaces: &[u32], latency: Duration) {
        self.0.retain(|_, until| *until > now);
        for &space in spaces {
            let until = self.0.entry(space).or_insert(now);
            *until = (now + latency.min(MAX_LATENCY)).max(*until);
        }
    }

    pub fn of(&self, now: Instant, space: u32) -> Duration {
        self.0.get(&space).map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }
}
