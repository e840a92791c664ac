//! Stream jobs that take effect exactly once.
//!
//! A job is a function that says which streams it reads, what it does with their events, and which
//! streams it writes. It runs as many *tasks*. Each commits by appending one *marker* to the log,
//! which holds its outputs, its changes to state and how far it has read. There is no barrier and
//! no coordination between tasks.
//!
//! - To write a job, start at [`Job`] and [`Stream`].
//! - To test it without a cluster, use a [`Rehearsal`].
//! - To see its state, or where an output came from, use [`tagline_dataflow::inspect`].
//! - To run it, call [`main`] from a program's own.

pub mod cli;

pub use cli::main;
pub use tagline_dataflow::Rollout;
pub use tagline_dataflow::Shortage;
pub use tagline_dataflow::{
    AgedTimers, Birth, Chores, Decoded, Definition, Either, Job, Keyed, LogClocks, Message,
    Movable, Out, Params, Placement, Process, Reject, Sessions, Side, Sink, Source, State, Stream,
    Timers, Window, Windowed,
};
pub use tagline_dataflow::{AsOf, PositionTimers, SortedLists, TableSource, VersionedTable};
#[doc(hidden)]
pub use tagline_dataflow::{
    ClusterFormat, DistinctSets, InputTime, JobIdentity, OperatorFeed, OperatorIdentity, Unfinished,
};
pub use tagline_dataflow::{FlatObject, FlatValue, JsonField, NumberedFields};
pub use tagline_dataflow::{JobSpec, PlanError, Replacement, ReplacementSpec, Replay, RescaleSpec};
pub use tagline_dataflow::{NotWhole, whole_number};
pub use tagline_dataflow::{RecordContents, RejectedRecord};
pub use tagline_dataflow::{Rehearsal, Scheduler, Written};
#[doc(hidden)]
pub use tagline_dataflow::{UNCLEAR_UNIT, has_unclear_unit};
pub use tagline_dataflow::{millis, parse_duration};
pub use tagline_log::{Fullness, MAX_STAMP_LEAD};
pub use tagline_metadata::{Partitioner, Priority};
pub use tagline_schema as schema;
pub use tagline_state::Id;
pub use tagline_state::Packed;
pub use tagline_state::ProgressCounter;
pub use tagline_state::Shed;
pub use tagline_state::Time;
pub use tagline_state::{Archived, Data, Drained, Key, Novelty, Once};
pub use tagline_state::{Budget, CacheFile, Expiring, Keys, Lookup, Memory, Queues, Sizes, Table};
pub use tagline_worker::{Supervisor, ThreadId, Worker};

/// Has `cargo test` run the examples of the job guide.
#[cfg(doctest)]
mod guide {
    #[doc = include_str!("../../../docs/writing-a-job.md")]
    struct WritingAJob;
    #[doc = include_str!("../../../docs/jobs/event-time.md")]
    struct EventTime;
    #[doc = include_str!("../../../docs/jobs/joins.md")]
    struct Joins;
    #[doc = include_str!("../../../docs/jobs/large-state.md")]
    struct LargeState;
    #[doc = include_str!("../../../docs/jobs/operators.md")]
    struct Operators;
    #[doc = include_str!("../../../docs/jobs/parallelism.md")]
    struct Parallelism;
    #[doc = include_str!("../../../docs/jobs/performance.md")]
    struct Performance;
    #[doc = include_str!("../../../docs/jobs/state.md")]
    struct State;
    #[doc = include_str!("../../../docs/jobs/versions.md")]
    struct Versions;
}
