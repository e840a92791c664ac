//! Keeping a worker's process within its memory budget, and telling what each task really takes.
//!
//! What a job's own types allocate, and what buffers and the allocator hold, cannot be counted from
//! within. So the process is measured from without. Blocks of state get what the rest leaves of the
//! budget, and whatever the tasks' own estimates do not explain is shared out among them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tagline_state::Budget;

const PERIOD: Duration = Duration::from_millis(50);
/// The process is held to this share of its budget. The rest is for bursts, such as a takeover.
const AIM_PERCENT: u64 = 80;
/// What all reads of the log may hold, standbys' too, is one such part of the budget.
const UNREAD_PARTS: u64 = 16;
/// Standbys of its tasks' size would double what cannot leave memory. So it asks for none once that takes the second of
/// these shares of its budget, until it is back under the first.
const STANDBY_PERCENTS: [u64; 2] = [30, 40];

/// The memory of this machine, or of this process's container if that is less.
pub fn machine_memory_bytes() -> u64 {
    let read = |path: &str| std::fs::read_to_string(path).unwrap_or_default();
    let groups = read("/proc/self/cgroup");
    let own = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or("/");
    let groups = std::path::Path::new(own).ancestors();
    let limits = groups.map(|group| format!("/sys/fs/cgroup{}/memory.max", group.display()));
    let limits = limits.chain(["/sys/fs/cgroup/memory/memory.limit_in_bytes".into()]);
    let limits = limits.filter_map(|path| read(&path).trim().parse().ok());
    limits.chain(kib_of(&read("/proc/meminfo"), "MemTotal:")).min().unwrap_or(u64::MAX)
}

/// The bytes on the line with this label, in one of the kernel's tables.
fn kib_of(table: &str, label: &str) -> Option<u64> {
    let line = table.lines().find_map(|line| line.strip_prefix(label))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

fn process_bytes() -> Option<u64> {
    kib_of(&std::fs::read_to_string("/proc/self/status").ok()?, "VmRSS:")
}

/// One process's budget, and its last measurement.
pub(crate) struct ProcessBudget {
    pub budget: Arc<Budget>,
    limit_bytes: u64,
    threads: u64,
    /// What the process took before it had any task.
    idle_bytes: u64,
    process_bytes: AtomicU64,
    /// The sum of all tasks' own estimates.
    estimated_bytes: AtomicU64,
    /// The part of that which running tasks cannot move to the cache.
    pinned_bytes: AtomicU64,
    is_crowded: AtomicBool,
}

/// One thread's part in a [`ProcessBudget`].
pub(crate) struct ThreadBudget {
    gauge: Arc<ProcessBudget>,
    estimated_bytes: u64,
    pinned_bytes: u64,
}

impl ProcessBudget {
    pub fn new(limit_bytes: u64, threads: usize) -> Arc<Self> {
        let (budget, idle_bytes) = (Budget::new(usize::MAX), process_bytes().unwrap_or_default());
        let (process_bytes, estimated_bytes) = (idle_bytes.into(), AtomicU64::default());
        let (pinned_bytes, is_crowded) = Default::default();
        Arc::new(Self {
            budget,
            limit_bytes,
            threads: threads as u64,
            idle_bytes,
            process_bytes,
            estimated_bytes,
            pinned_bytes,
            is_crowded,
        })
    }

    /// Measures the process for ever.
    pub async fn watch<T>(&self) -> T {
        let (aim, mut has_warned) = (self.limit_bytes / 100 * AIM_PERCENT, false);
        loop {
            let blocks = self.budget.resident_bytes() as u64;
            let bytes = process_bytes().unwrap_or_else(|| self.estimated_bytes.load(Relaxed));
            self.process_bytes.store(bytes, Relaxed);
            self.budget.allow(aim.saturating_sub(bytes.saturating_sub(blocks)) as usize);
            if bytes.saturating_sub(blocks) > self.limit_bytes && !has_warned {
                has_warned = true;
                let (mib, budget_mib) = (bytes >> 20, self.limit_bytes >> 20);
                tracing::warn!(
                    mib,
                    budget_mib,
                    "what cannot leave memory is over the budget; add workers, or raise --memory"
                );
            }
            // A process that is far below its budget need not be woken so often.
            tokio::time::sleep(if bytes < aim / 4 { 20 * PERIOD } else { PERIOD }).await;
        }
    }
}

impl ThreadBudget {
    pub fn new(gauge: Arc<ProcessBudget>) -> Self {
        Self { gauge, estimated_bytes: 0, pinned_bytes: 0 }
    }

    /// What this thread's reads may hold that its tasks have not finished with.
    pub fn unread_bytes(&self) -> usize {
        (self.gauge.limit_bytes / UNREAD_PARTS / self.gauge.threads) as usize
    }

    /// Notes the sum of the estimates of this thread's tasks, and how much of that its running ones have pinned.
    pub fn note_estimates(&mut self, bytes: u64, pinned_bytes: u64) {
        let before = std::mem::replace(&mut self.estimated_bytes, bytes);
        self.gauge.estimated_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        let before = std::mem::replace(&mut self.pinned_bytes, pinned_bytes);
        self.gauge.pinned_bytes.fetch_add(pinned_bytes.wrapping_sub(before), Relaxed);
    }

    /// Whether workers like this one can also hold the indexes of standbys for tasks like its own.
    pub fn has_room_for_standbys(&self) -> bool {
        let ProcessBudget { limit_bytes, pinned_bytes, is_crowded, .. } = &*self.gauge;
        let percent = STANDBY_PERCENTS[usize::from(!is_crowded.load(Relaxed))];
        let has_room = pinned_bytes.load(Relaxed) <= limit_bytes / 100 * percent;
        is_crowded.store(!has_room, Relaxed);
        has_room
    }

    /// A task's part of the process, given its own estimate.
    pub fn share(&self, estimate: u64) -> u64 {
        let ProcessBudget { idle_bytes, process_bytes, estimated_bytes, .. } = &*self.gauge;
        let bytes = process_bytes.load(Relaxed).saturating_sub(*idle_bytes);
        let all = estimated_bytes.load(Relaxed).max(estimate).max(1);
        estimate.max((u128::from(bytes) * u128::from(estimate) / u128::from(all)) as u64)
    }
}

impl Drop for ThreadBudget {
    fn drop(&mut self) {
        self.note_estimates(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_whose_indexes_fill_half_of_its_aim_asks_for_no_standbys_until_they_have_shrunk() {
        let process = ProcessBudget::new(1000, 2);
        let [mut one, mut other] = [(); 2].map(|()| ThreadBudget::new(process.clone()));
        other.note_estimates(700, 200);
        let has_room = [150, 250, 150, 50, 150].map(|pinned_bytes| {
            one.note_estimates(300, pinned_bytes);
            one.has_room_for_standbys()
        });
        assert_eq!(has_room, [true, false, false, true, true]);
    }
}
