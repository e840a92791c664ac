//! Taking over without reading all of the state, and getting the rest when it is needed.
//!
//! The last marker says [where the recent ones start](Task::recent_start). The task replays those, and
//! then [fetches](Task::poll_fetch) the sealed indexes of its large stores. From then on it runs. An
//! event whose entry is not here waits in its process, with those behind it, and the task takes no more
//! input and does not commit until the entries have been [supplied](Task::supply). All that one turn's
//! input lacks is fetched at once, so that costs one round trip to the task's own shard.

use std::time::Duration;

use tagline_log::{Slice, Stamp};

use super::marker::{commits_in, whole_commit};
use super::{Fault, Task};
use crate::state::{Changelog, Fetch, Memory};

/// The most blocks that one store moves to the cache in a sweep.
const SWEEP_SPILL_BLOCKS: usize = 512;

impl Task {
    /// Has a task that has no state yet use a worker's budget and cache.
    pub fn attach(&mut self, memory: &Memory) {
        self.changelog.attach(memory);
    }

    /// Whether it has any store that is fetched on demand.
    pub fn can_start_early(&self) -> bool {
        self.changelog.arenas().any(|arena| arena.is_on_demand)
    }

    /// Given the changelog's last marker, gives the first that has to be replayed, unless all do.
    pub fn recent_start(&mut self, last: &Slice) -> Result<Option<Stamp>, Fault> {
        let start = whole_commit(last)?.map(Changelog::recent_start).transpose()?.flatten();
        self.markers.is_recent_only = start.is_some();
        if let Some(start) = start {
            tracing::debug!(task = ?self.id, %start, "replaying only the recent markers");
        }
        Ok(start)
    }

    /// Asks for the indexes that lie before the start of a replay that has come to the last marker.
    pub fn fetch_indexes(&mut self) {
        self.changelog.arenas().for_each(|mut arena| arena.fetch_indexes());
    }

    /// The next part of its changelog that it wants read.
    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.changelog.poll_fetch()
    }

    /// Whether it has asked for anything that it has not been given.
    pub fn is_fetching(&self) -> bool {
        self.changelog.arenas().any(|arena| arena.is_fetching())
    }

    /// Hands it what was read, which is nothing if that has been trimmed. It may no longer need it.
    pub fn supply(&mut self, fetch: Fetch, slices: &[Slice]) -> Result<(), Fault> {
        self.lanes.iter_mut().for_each(|lane| lane.wake = Some(Duration::ZERO));
        let is_enough = self.changelog.supply(fetch, &commits_in(slices)?)?;
        is_enough.then_some(()).ok_or(Fault::Lost(self.changelog()))
    }

    /// Moves some state to the cache if the worker is over its budget. A task that is written to does
    /// so by itself.
    pub fn spill(&mut self) {
        self.changelog.arenas().for_each(|mut arena| arena.spill(SWEEP_SPILL_BLOCKS));
    }
}
