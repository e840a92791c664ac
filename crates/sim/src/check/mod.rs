//! The checkers, one for each promise. They see the log only as its clients did.

mod agreement;
mod atomicity;
mod causality;
mod durability;
mod evidence;
mod fencing;
mod frontier;
mod holds;
mod once;
mod queries;
mod refusal;
mod time;
mod trimming;

use std::fmt;

use evidence::Evidence;

use crate::History;

/// Ends a checker with a story, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($story:tt)+) => {
        if !$condition {
            return Err(format!($($story)+));
        }
    };
}
pub(crate) use require;

/// Something that must hold whatever the faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// What was acknowledged or read stays, on every replica.
    Durability,
    /// What was refused never appears.
    Refusal,
    /// Nothing is stored or delivered twice.
    Once,
    /// Everyone sees the same bytes at the same positions and offsets.
    Agreement,
    /// Reads come in order, and nothing appears at or below an announced frontier.
    Frontier,
    /// A record is in all of its tags or in none.
    Atomicity,
    /// Nothing from an old instance follows a fence, and each instance saves a prefix.
    Fencing,
    /// A record lies after all that its writer had seen.
    Causality,
    /// Reading below a trim point is an error, never a skip.
    Trimming,
    /// Nothing is trimmed that was held, or that nobody asked to trim.
    Holds,
    /// Logged time never goes back, and survives one bad clock.
    Time,
    /// A query reflects all that was acknowledged before it was asked.
    Queries,
    /// P1: each input event affects a job's output and state exactly once.
    ExactlyOnce,
    /// P3: every reader sees the same output, and a key's events in their partition's order.
    InputOrder,
    /// P4: nothing that a replaced instance of a task made becomes visible.
    NoZombies,
    /// A lookup gives only committed state, and all that a consumer had read when it was made.
    Lookups,
    /// No aged timer fires before all that was logged within a grace of the last older event is seen, and a replay fires alike.
    Age,
    /// A record is kept for as long as the limits that were confirmed for its stream say.
    Retention,
    /// A compacted stream keeps each key's last record at its offset, and all that is held.
    Compaction,
    /// Nothing is written to what has been confirmed as deleted, removed, or a job's output.
    Deletion,
    /// A complete backup stays so, and a cluster that is restored from it goes on from its cut.
    Backups,
    /// A transaction is published once and whole if it is committed, and otherwise not at all.
    Transactions,
    /// Everything gets done once faults stop.
    Progress,
    /// No assertion in the product fails.
    Invariants,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    /// Which.
    pub promise: Promise,
    /// How.
    pub story: String,
}

pub(crate) type Verdict = Result<(), String>;
type Checker = fn(&Evidence) -> Verdict;

const CHECKERS: [(Promise, Checker); 12] = [
    (Promise::Durability, durability::check),
    (Promise::Refusal, refusal::check),
    (Promise::Once, once::check),
    (Promise::Agreement, agreement::check),
    (Promise::Frontier, frontier::check),
    (Promise::Atomicity, atomicity::check),
    (Promise::Fencing, fencing::check),
    (Promise::Causality, causality::check),
    (Promise::Trimming, trimming::check),
    (Promise::Holds, holds::check),
    (Promise::Time, time::check),
    (Promise::Queries, queries::check),
];

/// The first breach of each promise that `history` shows to be broken.
pub fn judge(history: &History) -> Vec<Breach> {
    let evidence = Evidence::gather(history);
    let breach = |(promise, check): (Promise, Checker)| {
        check(&evidence).err().map(|story| Breach { promise, story })
    };
    CHECKERS.into_iter().filter_map(breach).collect()
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.story)
    }
}
