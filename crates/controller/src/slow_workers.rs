//! The workers that tasks are kept away from, because they are far slower than the others.
//!
//! One kind says that it is [often paused](tagline_log::pauses). The other stops for long enough to be
//! given up, and comes back, again and again. Both are treated as if they were being drained, until they
//! have been well for a while. That while is longer each time, so tasks do not go back and forth.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::pauses::{absence, can_spare_another, is_slow_alone};
use tagline_metadata::WorkerId;

/// A worker's record is cleared once it has been back for this long.
const CALM: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Record {
    /// How many times in a row it has been found slow.
    times: u32,
    is_avoided: bool,
    until: Duration,
}

#[derive(Default)]
pub(crate) struct SlowWorkers {
    /// The last reading of each worker that takes them.
    paused_ms: BTreeMap<WorkerId, u16>,
    records: BTreeMap<WorkerId, Record>,
}

impl SlowWorkers {
    /// Takes a beat of one of so many `workers`. Says whether tasks should be placed again.
    pub fn handle_beat(
        &mut self,
        now: Duration,
        id: WorkerId,
        paused_ms: Option<u16>,
        is_flapping: bool,
        workers: usize,
    ) -> bool {
        self.paused_ms.remove(&id);
        let is_paused =
            paused_ms.is_some_and(|it| is_slow_alone(it, self.paused_ms.values().copied()));
        self.paused_ms.extend(paused_ms.map(|it| (id, it)));
        if !(is_paused || is_flapping) {
            return false;
        }
        let is_news = !self.contains(id);
        if is_news && !can_spare_another(self.avoided().count(), workers) {
            return false;
        }
        let record = self.records.entry(id).or_default();
        if is_news {
            tracing::warn!(worker = %id, "a worker is often kept from running; avoiding it");
            (record.times, record.is_avoided) = (record.times + 1, true);
        }
        record.until = now + absence(record.times);
        is_news
    }

    /// Says whether some worker may have tasks again.
    pub fn handle_tick(&mut self, now: Duration) -> bool {
        self.records.retain(|_, record| record.is_avoided || now < record.until + CALM);
        let well = self.records.values_mut().filter(|it| it.is_avoided && now >= it.until);
        well.map(|record| record.is_avoided = false).count() > 0
    }

    /// Drops the reading of a worker that has been given up.
    pub fn note_silent(&mut self, id: WorkerId) {
        self.paused_ms.remove(&id);
    }

    /// Drops all that is known of a worker's process.
    pub fn forget(&mut self, id: WorkerId) {
        self.note_silent(id);
        self.records.remove(&id);
    }

    pub fn contains(&self, id: WorkerId) -> bool {
        self.records.get(&id).is_some_and(|record| record.is_avoided)
    }

    pub fn avoided(&self) -> impl Iterator<Item = WorkerId> {
        self.records.iter().filter(|it| it.1.is_avoided).map(|it| *it.0)
    }
}
