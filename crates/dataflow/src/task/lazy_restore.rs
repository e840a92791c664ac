//! Taking over without reading all of the state, and getting the rest when it is needed.
//!
//! The last marker says [where the recent ones start](Task::recent_start). The task replays those, and
//! then [fetches](Task::poll_fetch) the sealed indexes of its large stores. From then on it runs, and
//! builds its indexes in memory from them a little in each turn. An
//! event whose entry is not here is deferred, with all that comes after it, and the task takes no more
//! input and does not commit until the entries have been [supplied](Task::supply). All that one turn's
//! input lacks is fetched at once, so that costs one round trip to the task's own shard. After that, the task
//! [scouts](super::scout) its input, so that events seldom wait.

use std::time::Duration;

use tagline_log::{Slice, Stamp};
use tagline_state::{Fetch, Memory, Store, Unavailable};

use super::marker::{commits_in, replay_start};
use super::{Task, TaskError};
use tagline_state::Changelog;

/// The most blocks that one store moves to the cache in a sweep.
const SWEEP_SPILL_BLOCKS: usize = 512;
/// A task that is building its indexes has a turn this often, even if it has no input.
const INDEXING_INTERVAL: Duration = Duration::from_millis(1);
/// While input is left over after each turn, it waits this much longer. Indexing then takes a few percent of its time.
const CATCH_UP_PAUSE: Duration = Duration::from_millis(20);

/// Whether it has any store that is fetched on demand.
fn can_start_early(changelog: &Changelog) -> bool {
    changelog.arenas().any(|arena| arena.is_on_demand)
}

/// The size of the live state in those stores.
pub(super) fn on_demand_bytes(changelog: &Changelog) -> u64 {
    changelog.arenas().filter(|it| it.is_on_demand).map(|it| it.live_bytes()).sum()
}

impl Task {
    /// Has a task that has no state yet use a worker's budget and cache.
    pub fn attach(&mut self, memory: &Memory) {
        self.changelog.attach(memory);
        self.handover.memory = memory.clone();
    }

    /// Given the changelog's last marker, gives the first that has to be replayed, unless all do.
    pub fn recent_start(&mut self, last: &Slice) -> Result<Option<Stamp>, TaskError> {
        let start = replay_start(last)?.filter(|_| can_start_early(&self.changelog));
        self.markers.is_recent_only = start.is_some();
        if let Some(start) = start {
            tracing::debug!(task = ?self.planned.id, %start, "replaying only the recent markers");
        }
        Ok(start)
    }

    /// Has a standby leave the older entries of the stores that are fetched on demand in the log.
    pub fn keep_only_indexes(&mut self) {
        self.changelog.arenas().for_each(|mut arena| arena.keep_only_indexes());
    }

    /// Notes that the replay starts at the oldest marker that is retained after all.
    pub fn start_at_oldest(&mut self) {
        self.markers.is_recent_only = false;
    }

    /// Asks for the indexes that lie before the start of a replay that has come to the last marker.
    pub fn fetch_indexes(&mut self) {
        self.changelog.arenas().for_each(|mut arena| arena.fetch_indexes());
    }

    /// Goes on building the index of one store from the sealed ones that it has read, and then adopting blocks.
    pub(super) fn build_indexes(&mut self, now: Duration) {
        let Some(due) = self.indexing_due else { return };
        let may_pause = self.is_catching_up && now < due + CATCH_UP_PAUSE;
        if !(may_pause && self.changelog.arenas().any(|arena| arena.has_staged())) {
            let has_more = self.changelog.arenas().any(|mut arena| arena.enter_some_staged());
            let has_more = has_more || self.adopt_inherited_blocks();
            self.indexing_due = has_more.then_some(now + INDEXING_INTERVAL);
        }
    }

    /// The next part of its changelog, or of an ancestor's, that it wants read.
    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.changelog.poll_fetch().map(|it| if it.is_page { it } else { self.handover.route(it) })
    }

    /// Whether it has asked for anything that it has not been given, apart from the pages for a question.
    pub fn is_fetching(&self) -> bool {
        self.changelog.arenas().any(|arena| arena.is_fetching())
    }

    /// Hands it what was read, which is nothing if that has been trimmed. It may no longer need it.
    pub fn supply(&mut self, fetch: Fetch, slices: &[Slice]) -> Result<(), TaskError> {
        self.lanes.iter_mut().for_each(|lane| lane.wake = Some(Duration::ZERO));
        self.restored_slices += slices.len() as u64;
        self.restored_bytes += slices.iter().map(|it| it.data.len() as u64).sum::<u64>();
        let is_enough = match fetch.is_page {
            true => self.changelog.supply_page(fetch, slices.first().map(|it| &it.data[..])),
            false => self.changelog.supply(fetch, &commits_in(slices)?)?,
        };
        self.scout.note_answer(self.changelog.fetch_counts());
        is_enough.then_some(()).ok_or(TaskError::Lost(fetch.ancestor.unwrap_or(self.markers.tag())))
    }

    /// As [`Task::load_all_state`], after a turn was abandoned for this reason. Unless state has only to be moved, no
    /// event may have to wait again, so that includes its archives.
    pub fn load_state_after(&mut self, why: Unavailable) {
        if why != Unavailable::Moving {
            self.changelog.arenas().for_each(|mut arena| arena.fetch_whole_archive());
        }
        self.load_all_state();
    }

    /// Moves some state to the cache if the worker is over its budget. A task that is written to does
    /// so by itself. The same goes for a standby's building of its indexes.
    pub fn spill(&mut self) {
        for mut arena in self.changelog.arenas() {
            arena.spill(SWEEP_SPILL_BLOCKS);
            arena.enter_some_staged();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use tagline_batch::Unpacker;

    use super::*;
    use crate::api::{Definition, Job, Sink, Source};
    use crate::test_driver::Rehearsal;
    use tagline_state::UnnamedFile;
    use tagline_state::{Budget, Sizes};

    fn fussy(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("numbers")).key_by(u32::clone);
        let firsts =
            numbers.already_partitioned().scan("seen", |seen: &mut String, number, out| {
                assert!(seen.is_empty(), "{number} came twice");
                *seen = "seen ".repeat(20);
                out.emit(number);
            });
        firsts.write(Sink::json("firsts"));
    }

    #[test]
    fn an_event_is_not_tried_again_until_all_that_it_asked_for_has_come() {
        let define = |job: &mut Job| {
            let [left, right] = ["left", "right"]
                .map(|it| job.read(Source::<u32>::json(it)).key_by(|_| 0).already_partitioned());
            left.interval_join("pairs", right, 0..=1_000).write(Sink::json("pairs"));
        };
        let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
        let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
        let memory = Memory::new(Budget::new(usize::MAX), cache, sizes, 7);
        let mut job = Rehearsal::new(Definition::new("pairs", define)).with_memory(memory);
        for tens in 0..200 {
            (0..10).for_each(|ones| job.send("left", "", &(10 * tens + ones)));
            job.run();
        }
        job.crash();
        job.send("right", "", &0);
        let log = Vec::from_iter(job.stored().cloned());
        let (mut task, mut fetches) = (job.into_first_task(), 0);
        let work = tagline_state::ProgressCounter::beats_during(|| {
            task.turn(Duration::ZERO, &mut Unpacker::new()).unwrap();
            while let Some(fetch) = task.poll_fetch() {
                let (tag, stamps) = (task.changelog(), fetch.span.from..=fetch.span.through);
                let wanted =
                    log.iter().filter(|it| it.tag == tag && stamps.contains(&it.mark.stamp));
                task.supply(fetch, &Vec::from_iter(wanted.cloned())).unwrap();
                task.turn(Duration::ZERO, &mut Unpacker::new()).unwrap();
                fetches += 1;
            }
        });
        assert!(!task.step.is_deferring() && fetches > 50, "{fetches} fetches");
        assert!(work < 10 * 2_000, "{work} steps");
    }

    #[test]
    fn a_panic_in_an_event_that_waited_for_its_state_is_blamed_on_its_own_record() {
        let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
        let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
        let memory = Memory::new(Budget::new(usize::MAX), cache, sizes, 7);
        let mut job = Rehearsal::new(Definition::new("fussy", fussy)).with_memory(memory);
        for tens in 0..100 {
            (0..10).for_each(|ones| job.send("numbers", "", &(10 * tens + ones)));
            job.run();
        }
        job.crash();
        [1000, 700, 1001].iter().for_each(|number| job.send("numbers", "", number));
        let log = Vec::from_iter(job.stored().cloned());
        let mut task = job.into_first_task();
        let turn = |task: &mut Task| task.turn(Duration::ZERO, &mut Unpacker::new());

        turn(&mut task).unwrap();
        assert!(task.step.deferred.iter().filter(|it| it.origin.is_some()).count() >= 2);
        while let Some(fetch) = task.poll_fetch() {
            let (tag, stamps) = (task.changelog(), fetch.span.from..=fetch.span.through);
            let wanted = log.iter().filter(|it| it.tag == tag && stamps.contains(&it.mark.stamp));
            task.supply(fetch, &Vec::from_iter(wanted.cloned())).unwrap();
        }
        assert!(catch_unwind(AssertUnwindSafe(|| turn(&mut task))).is_err());
        let culprit = task.culprit().map(|(_, name)| name);
        assert_eq!(culprit.as_deref(), Some("numbers partition 0 offset 1001"));
    }
}
