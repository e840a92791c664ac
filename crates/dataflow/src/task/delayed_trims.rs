//! The trims of a changelog that wait out the job's `history`, as far as a successor needs them.
//!
//! They are part of the task's state, with the time for which all its instances together have run.
//! So a restart does not begin their wait again, and no worker's clock is compared with another's.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::Position;
use tagline_state::{SharedStore, Table};

/// About this many are kept, so a restart delays a trim by at most this part of `history`.
const KEPT_TRIMS: u32 = 64;

pub(super) struct SavedTrims {
    /// How far the changelog could be trimmed at each running time. The last key is the clock.
    trims: Table<Duration, Option<Position>>,
    /// For how long earlier instances ran.
    earlier_time: Duration,
    last_time: Duration,
}

impl Default for SavedTrims {
    fn default() -> Self {
        Self { trims: Table::new(), earlier_time: Duration::ZERO, last_time: Duration::ZERO }
    }
}

impl SavedTrims {
    pub fn store(&self) -> SharedStore {
        self.trims.store()
    }

    fn sorted(&self) -> BTreeMap<Duration, Option<Position>> {
        let mut trims = BTreeMap::new();
        self.trims.for_each(|at, &trim| trims.extend([(at, trim)]));
        trims
    }

    /// The trims of earlier instances, in order, each with how long it still has to wait.
    pub fn resume(&mut self, history: Duration) -> impl Iterator<Item = (Duration, Position)> {
        let trims = self.sorted();
        let now = trims.keys().next_back().copied().unwrap_or_default();
        (self.earlier_time, self.last_time) = (now, now);
        trims
            .into_iter()
            .filter_map(move |(at, trim)| Some((history.saturating_sub(now - at), trim?)))
    }

    /// Notes a trim that is safe once the next commit is saved. Call it just before that commit, since
    /// the change must not cause one.
    pub fn note(
        &mut self,
        running_time: Duration,
        history: Duration,
        trim: impl FnOnce() -> Option<Position>,
    ) {
        let now = self.earlier_time + running_time;
        if history.is_zero() || std::mem::replace(&mut self.last_time, now) == now {
            return;
        }
        let slot = |at: Duration| at.as_nanos() / (history / KEPT_TRIMS).as_nanos().max(1);
        let times = Vec::from_iter(self.sorted().into_keys());
        // The last that is due stays, in case this instance ends before it has made that trim.
        let done = times.partition_point(|&at| now - at >= history).saturating_sub(1);
        let superseded = times.last().filter(|&&at| slot(at) == slot(now));
        for at in times[..done].iter().chain(superseded) {
            self.trims.remove(at);
        }
        self.trims.insert(&now, trim());
    }
}
