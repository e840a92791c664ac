//! The jobs whose producers this node's broker [keeps waiting](tagline_log::protocol::Request::PauseAge).

use std::collections::BTreeMap;

/// The broker repeats its word several times within this, for as long as it holds.
const PAUSE_TICKS: u64 = 250;
/// Far more than a cluster has jobs.
const MAX_SPACES: usize = 100_000;

/// For the space of each such job's ticks, the node's tick at which the pause ends.
#[derive(Default)]
pub(crate) struct PausedAges(BTreeMap<u32, u64>);

impl PausedAges {
    pub fn pause(&mut self, spaces: Vec<u32>, now_tick: u64) {
        for space in spaces {
            if self.0.len() >= MAX_SPACES {
                self.0.pop_first();
            }
            if !self.has(space, now_tick) {
                tracing::info!(space, "a job's input is kept waiting, so its records do not age");
            }
            self.0.insert(space, now_tick + PAUSE_TICKS);
        }
    }

    pub fn has(&self, space: u32, now_tick: u64) -> bool {
        self.0.get(&space).is_some_and(|&end| now_tick < end)
    }
}
