//! Keeping a worker's process within its memory budget, and telling what each task really takes.
//!
//! What a job's own types allocate, and what buffers and the allocator hold, cannot be counted from
//! within. So the process is measured from without. Blocks and indexes get what the rest leaves of the
//! budget, and whatever the tasks' own estimates do not explain is shared out among them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::Budget;
use crate::state::{Allowance, DECODED_SHARES};

const PERIOD: Duration = Duration::from_millis(50);
/// A process that is far below its budget need not be woken so often.
const CALM_PERIOD: Duration = Duration::from_secs(1);
/// A takeover can fill the budget in a few hundred milliseconds. So after any change of duties, the process
/// is measured this often for this long.
const BURST_PERIOD: Duration = Duration::from_millis(10);
const BURST_LENGTH: Duration = Duration::from_secs(3);
/// Blocks leave memory to hold the process to this share of its budget.
const BLOCKS_PERCENT: u64 = 80;
/// Indexes and decoded values begin to leave at this share. The rest is for buffers in a burst.
const INDEXES_PERCENT: u64 = 90;
/// Huge pages speed up lookups, but each thread's half-used ones take about 7 MiB that nothing can give
/// back. A smaller budget than this does without them.
const HUGE_PAGES_FROM_BYTES: u64 = 1 << 30;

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

/// Turns measurements of the process into what its stores may have.
struct Regulator {
    limit_bytes: u64,
    /// What indexes were allowed when the process was last below [`INDEXES_PERCENT`].
    calm_index_bytes: u64,
}

impl Regulator {
    /// The process takes `process_bytes`, which includes so much of blocks and of indexes.
    fn allowance(&mut self, process_bytes: u64, block_bytes: u64, index_bytes: u64) -> Allowance {
        let [aim, ceiling] =
            [BLOCKS_PERCENT, INDEXES_PERCENT].map(|it| self.limit_bytes / 100 * it);
        let rest = process_bytes.saturating_sub(block_bytes + index_bytes);
        if process_bytes <= ceiling {
            self.calm_index_bytes = index_bytes + (ceiling - process_bytes);
        }
        // The allocator keeps most freed pages for reuse, so the process seldom shrinks. To free more
        // until it does would send every index to the cache. So they give way by how near the limit is:
        // a little at first, which is enough to stop the growth, and wholly at the limit.
        let span = (self.limit_bytes - ceiling).max(1);
        let nearness = process_bytes.saturating_sub(ceiling).min(span) as f64 / span as f64;
        let left = 1.0 - nearness.powi(3);
        Allowance {
            shared_bytes: aim.saturating_sub(rest) as usize,
            index_bytes: (self.calm_index_bytes as f64 * left) as usize,
            decoded_shares: ((DECODED_SHARES as f64 * left).ceil() as usize).max(1),
        }
    }
}

/// One process's budget, and its last measurement.
pub(super) struct Gauge {
    pub budget: Arc<Budget>,
    limit_bytes: u64,
    /// What the process took before it had any task.
    idle_bytes: u64,
    process_bytes: AtomicU64,
    /// The sum of all tasks' own estimates.
    estimated_bytes: AtomicU64,
    duties_changed: Notify,
}

/// One thread's part in a [`Gauge`].
pub(super) struct Account {
    gauge: Arc<Gauge>,
    estimated_bytes: u64,
}

impl Gauge {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        if limit_bytes < HUGE_PAGES_FROM_BYTES
            && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
        {
            tracing::warn!(%error, "cannot turn off huge pages, so less of the budget is left for state");
        }
        let (budget, idle_bytes) = (Budget::new(usize::MAX), process_bytes().unwrap_or_default());
        let (process_bytes, estimated_bytes) = (idle_bytes.into(), AtomicU64::default());
        let duties_changed = Notify::new();
        Arc::new(Self {
            budget,
            limit_bytes,
            idle_bytes,
            process_bytes,
            estimated_bytes,
            duties_changed,
        })
    }

    /// Measures the process for ever.
    pub async fn watch<T>(&self) -> T {
        let mut regulator = Regulator { limit_bytes: self.limit_bytes, calm_index_bytes: 0 };
        let (mut has_warned, mut burst_until) = (false, Instant::now());
        loop {
            let (blocks, indexes) = (self.budget.block_bytes(), self.budget.index_bytes());
            let bytes = process_bytes().unwrap_or_else(|| self.estimated_bytes.load(Relaxed));
            self.process_bytes.store(bytes, Relaxed);
            let allowance = regulator.allowance(bytes, blocks as u64, indexes as u64);
            self.budget.allow(allowance);
            tracing::trace!(bytes, blocks, indexes, ?allowance, "measured the worker's memory");
            if bytes > self.limit_bytes && !has_warned {
                has_warned = true;
                let (mib, budget_mib) = (bytes >> 20, self.limit_bytes >> 20);
                tracing::warn!(
                    mib,
                    budget_mib,
                    "what cannot leave memory is over the budget; add workers, or raise --memory"
                );
            }
            let period = if bytes < self.limit_bytes / 5 { CALM_PERIOD } else { PERIOD };
            let period = if Instant::now() < burst_until { BURST_PERIOD } else { period };
            if timeout(period, self.duties_changed.notified()).await.is_ok() {
                burst_until = Instant::now() + BURST_LENGTH;
            }
        }
    }
}

impl Account {
    pub fn new(gauge: Arc<Gauge>) -> Self {
        Self { gauge, estimated_bytes: 0 }
    }

    /// Has the process measured often for a while, since it may be about to grow quickly.
    pub fn note_new_duties(&self) {
        self.gauge.duties_changed.notify_one();
    }

    /// Notes the sum of the estimates of this thread's tasks.
    pub fn note_estimates(&mut self, bytes: u64) {
        let before = std::mem::replace(&mut self.estimated_bytes, bytes);
        self.gauge.estimated_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
    }

    /// A task's part of the process, given its own estimate.
    pub fn share(&self, estimate: u64) -> u64 {
        let Gauge { idle_bytes, process_bytes, estimated_bytes, .. } = &*self.gauge;
        let bytes = process_bytes.load(Relaxed).saturating_sub(*idle_bytes);
        let all = estimated_bytes.load(Relaxed).max(estimate).max(1);
        estimate.max((u128::from(bytes) * u128::from(estimate) / u128::from(all)) as u64)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.note_estimates(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_give_way_first_and_indexes_only_as_far_as_the_process_nears_its_limit() {
        let mut regulator = Regulator { limit_bytes: 1_000, calm_index_bytes: 0 };
        let mut allow = |process_bytes, block_bytes, index_bytes| {
            let allowance = regulator.allowance(process_bytes, block_bytes, index_bytes);
            (allowance.shared_bytes, allowance.index_bytes, allowance.decoded_shares)
        };
        assert_eq!(allow(100, 0, 0), (700, 800, 16));
        assert_eq!(allow(800, 400, 300), (700, 400, 16));
        assert_eq!(allow(900, 0, 800), (700, 800, 16));
        assert_eq!(allow(950, 0, 800), (650, 700, 14));
        // That the allocator keeps what was freed is no reason to free more.
        assert_eq!(allow(950, 0, 700), (550, 700, 14));
        assert_eq!(allow(1_100, 0, 600), (300, 0, 1));
    }
}
