//! Deciding when to replace a task whose thread turns, but which has work and gets none of it done.
//!
//! The cause is unknown, so a takeover may not help, and it costs the task its state in memory. Hence
//! tasks are replaced late, one at a time, and each less often than before. Time in which some shard
//! has no leader does not count, because a task may be waiting for any of them.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::ShardId;
use tagline_metadata::protocol::{NodeHeartbeat, WorkerHeartbeat};
use tagline_metadata::{Catalog, Phase, TaskId, TaskReport, WorkerId};

/// How long a task is given at first. Each successor that gets no further is given four times as long.
const FIRST_PATIENCE: Duration = Duration::from_secs(60);
/// The patience stops growing at about an hour.
const MAX_REPEATS: u32 = 3;
/// The time between two looks, and so between two replacements.
const ROUND: Duration = Duration::from_secs(5);
/// A shard that no node has claimed to lead for so many beats has no leader.
const LEADERLESS_BEATS: u32 = 8;

/// All that changes when a task gets something done.
#[derive(Clone, Copy, PartialEq)]
struct Standstill {
    claim: u64,
    instance: u64,
    markers: u64,
    /// Left out while a marker is unsaved, since input that is never committed is no progress.
    records: Option<u64>,
    /// Set only while the task is restoring.
    restored_slices: Option<u64>,
}

impl Standstill {
    /// There is none unless the task restores, or runs and has input or a marker that is unsaved.
    fn of(claim: u64, report: &TaskReport) -> Option<Self> {
        let &TaskReport { phase, instance, markers, is_committing, records, .. } = report;
        let has_work = is_committing || report.lag > 0;
        let records = (!is_committing).then_some(records);
        let restored_slices = (phase == Phase::Restoring).then_some(report.restored_slices);
        let is_busy = restored_slices.is_some() || phase == Phase::Running && has_work;
        let standstill = Self { claim, instance, markers, records, restored_slices };
        (is_busy && report.hang.is_none()).then_some(standstill)
    }
}

#[derive(Default)]
pub(crate) struct Stalls {
    /// The tasks that have work, each with the time since which it has stood there.
    seen: BTreeMap<TaskId, (Standstill, Duration)>,
    /// How often each task has been replaced since it last got something done.
    repeats: BTreeMap<TaskId, u32>,
    /// When each shard's leader was last heard.
    led_at: BTreeMap<ShardId, Duration>,
    /// When some shard was last found to have none.
    leaderless_at: Duration,
    next_round: Duration,
}

impl Stalls {
    pub fn handle_node(&mut self, now: Duration, beat: &NodeHeartbeat) {
        self.led_at.extend(beat.led.iter().map(|&(shard, _)| (shard, now)));
    }

    pub fn handle_worker(
        &mut self,
        now: Duration,
        catalog: &Catalog,
        worker: WorkerId,
        beat: &WorkerHeartbeat,
    ) {
        for (task, report) in &beat.reports {
            let own = catalog.assignments.get(task).filter(|it| it.worker == worker);
            let Some(assignment) = own else { continue };
            let before = self.seen.remove(task);
            let standstill = Standstill::of(assignment.claim, report);
            if let Some((earlier, _)) = before
                && (earlier.claim, earlier.instance) == (assignment.claim, report.instance)
                && earlier.markers < report.markers
            {
                self.repeats.remove(task);
            }
            let since = before.filter(|it| Some(it.0) == standstill).map_or(now, |it| it.1);
            self.seen.extend(standstill.map(|it| (*task, (it, since))));
        }
    }

    /// The task to replace now, if there is one.
    pub fn poll_overdue(&mut self, now: Duration, catalog: &Catalog) -> Option<TaskId> {
        if now < self.next_round {
            return None;
        }
        self.next_round = now + ROUND;
        let silence = LEADERLESS_BEATS * NodeHeartbeat::interval(catalog.nodes.len());
        let is_led = |shard| self.led_at.get(shard).is_some_and(|&at| now <= at + silence);
        if !catalog.data_shards().iter().all(is_led) {
            self.leaderless_at = now;
        }
        let claim = |task: &TaskId| catalog.assignments.get(task).map(|it| it.claim);
        self.seen.retain(|task, (standstill, _)| claim(task) == Some(standstill.claim));
        self.repeats.retain(|task, _| claim(task).is_some());
        let deadlines = self.seen.iter().map(|(task, &(_, since))| {
            let repeats = self.repeats.get(task).map_or(0, |&it| it.min(MAX_REPEATS));
            (since.max(self.leaderless_at) + FIRST_PATIENCE * 4_u32.pow(repeats), *task)
        });
        let (_, task) = deadlines.min().filter(|&(deadline, _)| deadline <= now)?;
        tracing::warn!(?task, "replacing a task that has work and commits nothing");
        self.seen.remove(&task);
        *self.repeats.entry(task).or_default() += 1;
        Some(task)
    }
}
