//! How long each phase of a record's way takes in this process. `/metrics/timing` shows it.
//!
//! An observation is two atomic additions. Nothing reads them but that page, so the cores that have no clock
//! may make them too. They count only once a process has [started](start_counting) that, which a simulation does not.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant, SystemTime};

use crate::Stamp;

/// The first bucket ends at 2 to this power, in nanoseconds: 16 µs.
const LEAST_POWER: u32 = 14;
/// Each doubling is cut into 2 to this power of buckets.
const STEP_BITS: u32 = 2;
/// Twenty doublings reach 17 s. The last bucket has the rest.
const BUCKETS: usize = (20 << STEP_BITS) + 2;

macro_rules! phases {
    ($($(#[$doc:meta])* $phase:ident = $name:literal,)*) => {
        /// Something whose length is measured. `docs/monitoring.md` lists them for users.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Phase { $($(#[$doc])* $phase,)* }

        const NAMES: &[&str] = &[$($name),*];
    };
}

phases! {
    /// From the timestamp of a batch of urgent input until the broker has checked it.
    Producer = "producer",
    /// From then until it is given to the log.
    UrgentQueue = "urgent_queue",
    /// The same for input of normal priority.
    NormalQueue = "normal_queue",
    /// An operation's wait to be proposed, which is when it is stamped.
    Proposal = "proposal",
    /// From when a replica has entries until they are durable there.
    Sync = "sync",
    /// From an entry's proposal until its leader applies it.
    Commit = "commit",
    /// From the stamp of urgent input until its task takes it.
    InputTaken = "input_taken",
    /// From the stamp of an input until that of the marker with its output, in a job's first stage.
    FirstStage = "first_stage",
    /// From the stamp of a shuffled slice until its task takes it.
    ShuffleTaken = "shuffle_taken",
    /// As [`Phase::FirstStage`], in the others.
    LaterStage = "later_stage",
    /// From the stamp of a batch until a fetch takes it from the broker's memory.
    Fetched = "fetched",
    /// From when a task has work until its turn.
    RunQueue = "run_queue",
    /// A task's turn.
    TaskTurn = "task_turn",
    /// A turn of the log's thread.
    LogTurn = "log_turn",
    /// A pause between those that a beat ended.
    AwaitBeat = "await_beat",
    /// One that the disk ended.
    AwaitDisk = "await_disk",
    /// One that a message or a tick ended.
    AwaitMessage = "await_message",
    /// A synced write to the write-ahead log.
    WalWrite = "wal_write",
    /// One to a value log.
    ValueWrite = "value_write",
    /// A read of the store.
    StoreRead = "store_read",
    /// A step of the store's background work.
    StoreUpkeep = "store_upkeep",
}

#[repr(align(64))]
struct Counts {
    sum_ns: AtomicU64,
    buckets: [AtomicU64; BUCKETS],
}

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static COUNTS: [Counts; NAMES.len()] = [const {
    Counts { sum_ns: AtomicU64::new(0), buckets: [const { AtomicU64::new(0) }; BUCKETS] }
}; NAMES.len()];

/// Has this process count from now on.
pub fn start_counting() {
    IS_COUNTING.store(true, Relaxed);
}

/// The time, if this process counts.
pub fn now() -> Option<Instant> {
    IS_COUNTING.load(Relaxed).then(Instant::now)
}

impl Phase {
    /// Counts one that took this long.
    pub fn observe(self, time: Duration) {
        if IS_COUNTING.load(Relaxed) {
            let (counts, ns) = (&COUNTS[self as usize], time.as_nanos() as u64);
            counts.sum_ns.fetch_add(ns, Relaxed);
            counts.buckets[bucket(ns)].fetch_add(1, Relaxed);
        }
    }

    /// Counts one that began at a time from [`now`].
    pub fn observe_since(self, start: Option<Instant>) {
        start.into_iter().for_each(|start| self.observe(start.elapsed()));
    }

    /// Counts the age of each stamp by this machine's wall clock. That is only as exact as the clocks agree.
    pub fn observe_ages(self, stamps: impl IntoIterator<Item = Stamp>) {
        let mut stamps = stamps.into_iter().peekable();
        if IS_COUNTING.load(Relaxed) && stamps.peek().is_some() {
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            stamps.for_each(|it| self.observe(wall.saturating_sub(Duration::from_nanos(it.0))));
        }
    }
}

fn bucket(ns: u64) -> usize {
    let Some(power) = ns.checked_ilog2().filter(|&it| it >= LEAST_POWER) else { return 0 };
    let step = (ns >> (power - STEP_BITS)) as usize % (1 << STEP_BITS);
    ((((power - LEAST_POWER) as usize) << STEP_BITS) + step + 1).min(BUCKETS - 1)
}

/// Where a bucket ends, in seconds.
fn bound(bucket: usize) -> f64 {
    let (doublings, step) = (bucket >> STEP_BITS, bucket as u64 % (1 << STEP_BITS));
    let ns = ((1 << STEP_BITS) + step) << (LEAST_POWER - STEP_BITS) << doublings;
    if bucket == BUCKETS - 1 { f64::INFINITY } else { ns as f64 / 1e9 }
}

/// What has been counted of one phase.
pub struct PhaseTimes {
    /// The phase.
    pub name: &'static str,
    /// The sum of all observations.
    pub sum: Duration,
    /// Each bucket's upper bound in seconds, and how many fell in it alone.
    pub buckets: Vec<(f64, u64)>,
}

/// The phases that this process has had.
pub fn observed() -> impl Iterator<Item = PhaseTimes> {
    let times = NAMES.iter().zip(&COUNTS).map(|(name, counts)| PhaseTimes {
        name,
        sum: Duration::from_nanos(counts.sum_ns.load(Relaxed)),
        buckets: (0..BUCKETS).map(|it| (bound(it), counts.buckets[it].load(Relaxed))).collect(),
    });
    times.filter(|it| it.buckets.iter().any(|bucket| bucket.1 > 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_falls_in_the_bucket_whose_bounds_enclose_it_within_a_quarter() {
        assert_eq!([0, 16_383, u64::MAX].map(bucket), [0, 0, BUCKETS - 1]);
        for ns in (0..1300).map(|it| (16_384.0 * 1.01_f64.powi(it)) as u64) {
            let (low, high, time) = (bound(bucket(ns) - 1), bound(bucket(ns)), ns as f64 / 1e9);
            assert!(low <= time && time < high && high <= 1.2501 * low, "{ns}");
        }
    }
}
