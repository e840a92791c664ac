//! Defining, planning and running a job, without sockets. A job's author uses it through `tagline-stream`.
//!
//! A job's function calls `api`, which with `operators` and `shuffle` builds a [`graph`]. The [`plan`] deals
//! that out to tasks, and a [`task`] runs one stage of it: slices go in, and markers come out. `evolution`
//! judges upgrades, [`lookup`] asks tasks about keys, and [`inspect`] and `test_driver` run tasks without a worker.
//! None of these is imported
//! by one that it builds on.

mod api;
mod duration_text;
mod error;
mod evolution;
pub mod graph;
mod initial_values;
pub mod inspect;
mod json;
pub mod lookup;
mod message;
mod operators;
pub mod plan;
mod replay;
mod shuffle;
mod spare;
mod start_offsets;
pub mod task;
mod test_driver;
mod watermark;

pub use api::{
    AgedTimers, Birth, Chores, Definition, Either, Job, Keyed, Movable, NumberedFields, Out,
    Placement, PositionTimers, Process, Reject, Shortage, Side, Sink, SortedLists, Source, State,
    Stream, TableSource, Timers, Unfinished, VersionedTable,
};
pub use api::{INPUT_PARAM, SCHEMA_PARAM};
pub use api::{RecordContents, RejectedRecord};
pub use duration_text::{UNCLEAR_UNIT, has_unclear_unit, parse_duration};
pub use error::PlanError;
pub use evolution::{Replacement, ReplacementSpec, Rollout};
pub use graph::Params;
pub use graph::cluster_format::ClusterFormat;
pub use graph::keeping::{InputTime, JobIdentity, OperatorFeed, OperatorIdentity};
pub use json::{FlatObject, FlatValue, NotWhole, whole_number};
pub use message::{Decoded, LogClocks, Message};
pub use operators::as_of_join::AsOf;
pub use operators::distinct::DistinctSets;
pub use operators::session::Sessions;
pub use operators::window::{Window, Windowed};
pub use plan::{JobSpec, RescaleSpec};
pub use replay::Replay;
pub use start_offsets::{START_PARAM, StartOffset, StartOffsets};
pub use tagline_batch::Field as JsonField;
pub use tagline_schema::{SchemaId, SchemaTexts};
pub use test_driver::{Rehearsal, Scheduler, Written};
pub use watermark::millis;
