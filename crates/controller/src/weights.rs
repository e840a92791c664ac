//! What each task weighs, from the processor time and memory that its worker measures.
//!
//! A weight has a part for each resource, so that a worker cannot pass for evenly loaded with all
//! of one and none of the other. Each stage is spread evenly too, since an idle job shows nothing of
//! what its stages will take under load.
//!
//! Measurements are noisy, and depend a little on where a task runs.
//! So tasks that are near the median of their stage count as equal, and weights stay as they are
//! until one is well off, by a change in its task's own measurement that has lasted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_metadata::{Catalog, TaskId, TaskPlan, WorkerId};

use super::auto_standbys::AutoStandbys;
use super::last_heartbeat::LastHeartbeat;

/// How often weights are looked at in a cluster that is otherwise settled.
const REVIEW_PERIOD: Duration = Duration::from_secs(5);
/// How long weights must have been off before they change. A task that catches up after a failover
/// is back to its usual figure by then.
const CONFIRM_AFTER: Duration = Duration::from_secs(15);
/// What the mean task weighs in each measured resource.
const MEAN: u64 = 1000;
/// What a task weighs for being one, for each unit of its plan's weight.
const BASE: u64 = 250;
/// How much the spread of a stage counts beside the totals. Above one, so that two workers trade tasks
/// of two stages, although the first of those moves makes their totals uneven.
const STAGE_FACTOR: i64 = 2;
/// While the mean task takes less than this, a resource counts for less too.
const SIGNIFICANT: Usage = [10, 16 << 20];
/// A task with this much state is large. A dozen take one machine about half a second to read.
const LARGE_BYTES: u64 = 4 << 20;

/// Thousandths of a core, and bytes of memory.
pub(crate) type Usage = [u64; 2];

/// A task's weight, or the sum of several: for being tasks, for processor time, and for memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Weight(pub [i64; 3]);

impl Weight {
    pub fn total(self) -> u64 {
        self.0.iter().sum::<i64>() as u64
    }

    pub fn add(&mut self, other: Self, times: i64) {
        self.0.iter_mut().zip(other.0).for_each(|(part, other)| *part += other * times);
    }

    /// By how much moving it between two loads would lower the sum of their squares, unless that is
    /// too little to be worth a move. The first has `stage_surplus` more of the task's stage.
    pub fn gain(self, from: Self, to: Self, stage_surplus: i64) -> Option<i64> {
        let parts = || self.0.into_iter().zip(from.0.into_iter().zip(to.0));
        let total = self.total() as i64;
        let gain = parts().map(|(own, (from, to))| own * (from - to - own)).sum::<i64>()
            + STAGE_FACTOR * total * (stage_surplus - total);
        (4 * gain > parts().map(|(own, _)| own * own).sum()).then_some(gain)
    }
}

#[derive(Default)]
pub(crate) struct Weights {
    /// Each task's last measurement. It stands while the task moves, or has no worker.
    measured: BTreeMap<TaskId, Usage>,
    /// The measured parts of the weights that are in use.
    current: BTreeMap<TaskId, Usage>,
    /// What had been measured when those were set, in terms of the mean task.
    basis: BTreeMap<TaskId, Usage>,
    /// The tasks that have a significant amount of state, or whose stage's median has.
    large: BTreeSet<TaskId>,
    pub auto_standbys: AutoStandbys,
    /// Since when every review has found some weight off.
    off_since: Option<Duration>,
    reviewed_at: Duration,
}

impl Weights {
    pub fn of(&self, task: TaskId, planned: u32) -> Weight {
        let [cpu, memory] = self.current.get(&task).copied().unwrap_or_default();
        Weight([BASE * u64::from(planned.clamp(1, 1 << 12)), cpu, memory].map(|part| part as i64))
    }

    /// Whether the task has so much state that taking it over keeps a thread busy for a while.
    pub fn is_large(&self, task: TaskId) -> bool {
        self.large.contains(&task)
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.reviewed_at + REVIEW_PERIOD
    }

    /// Takes in the workers' latest measurements, and says whether the weights or the wanted standbys have changed.
    pub fn review(
        &mut self,
        now: Duration,
        catalog: &Catalog,
        words: &BTreeMap<WorkerId, LastHeartbeat>,
    ) -> bool {
        self.reviewed_at = now;
        self.measured.extend(words.values().flat_map(|word| word.usage.iter().copied()));
        self.measured.retain(|task, _| catalog.assignments.contains_key(task));
        let smoothed = self.smoothed(catalog);
        let large = smoothed.iter().filter(|(_, [_, bytes])| *bytes >= LARGE_BYTES);
        self.large = large.map(|(&task, _)| task).collect();
        let fresh = relative(smoothed);
        let basis = relative(self.measured.clone());
        let is_off = |task: &&TaskId| {
            let (old, new) = (self.current.get(task).copied().unwrap_or_default(), fresh[task]);
            // Noise can make a task unusual and usual by turns, and its weight leaps each time.
            let measurements = self.basis.get(task).zip(basis.get(task));
            (0..2).any(|part| {
                4 * old[part].abs_diff(new[part]) > old[part].max(MEAN)
                    && measurements.is_none_or(|(then, now)| are_far_apart(then[part], now[part]))
            })
        };
        let off = Vec::from_iter(fresh.keys().filter(is_off));
        self.off_since = (!off.is_empty()).then(|| self.off_since.unwrap_or(now));
        let has_changed = off.iter().any(|task| !self.basis.contains_key(task))
            || self.off_since.is_some_and(|since| now >= since + CONFIRM_AFTER);
        if has_changed {
            (self.current, self.basis, self.off_since) = (fresh, basis, None);
        }
        self.auto_standbys.review(catalog, words) || has_changed
    }

    /// Each task's usage, or its stage's median if it is unknown or within half again of that.
    fn smoothed(&self, catalog: &Catalog) -> BTreeMap<TaskId, Usage> {
        let mut stages = BTreeMap::<_, Vec<_>>::new();
        for (task, plan) in
            catalog.jobs.values().filter(|job| job.running).flat_map(|it| it.tasks())
        {
            stages.entry((task.job, stage_name(plan))).or_default().push(task);
        }
        let mut smoothed = BTreeMap::<TaskId, Usage>::new();
        for (tasks, part) in stages.values().flat_map(|tasks| [(tasks, 0), (tasks, 1)]) {
            let own = |task| self.measured.get(task).map(|usage| usage[part]);
            let mut known = Vec::from_iter(tasks.iter().filter_map(own));
            known.sort_unstable();
            let median = known.get(known.len().saturating_sub(1) / 2).copied().unwrap_or(0);
            for task in tasks {
                let is_unusual = |&value: &u64| are_far_apart(value, median);
                smoothed.entry(*task).or_default()[part] =
                    own(task).filter(is_unusual).unwrap_or(median);
            }
        }
        smoothed
    }
}

/// What the names of a stage's tasks have in common.
pub(crate) fn stage_name(task: &TaskPlan) -> &str {
    task.name.trim_end_matches(|letter: char| letter.is_ascii_digit())
}

/// Whether one is over half again the other.
fn are_far_apart(one: u64, other: u64) -> bool {
    2 * one.max(other) > 3 * one.min(other)
}

/// Puts usages in terms of the mean task's, so that a load which rises everywhere changes nothing.
fn relative(mut usages: BTreeMap<TaskId, Usage>) -> BTreeMap<TaskId, Usage> {
    for part in 0..2 {
        let sum: u64 = usages.values().map(|usage| usage[part]).sum();
        let unit = (sum / usages.len().max(1) as u64).max(SIGNIFICANT[part]);
        usages.values_mut().for_each(|usage| usage[part] = usage[part] * MEAN / unit);
    }
    usages
}
