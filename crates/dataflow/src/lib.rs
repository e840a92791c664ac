//! Defining, planning and running a job, without sockets.

#![allow(missing_docs, reason = "much is public only for the crates above")]

mod api;
mod blocked_events;
mod evolution;
pub mod graph;
mod initial_values;
mod input_meter;
pub mod inspect;
mod json;
mod message;
mod operators;
pub mod plan;
mod replay;
mod shuffle;
mod spare;
pub mod task;
mod test_driver;
mod watermark;

pub use api::{
    AgedTimers, Birth, Chores, Definition, Either, Job, Keyed, Movable, Out, Params, Process,
    Reject, Side, Sink, Source, State, Stream, Timers,
};
pub use evolution::Rollout;
pub use json::{FlatObject, FlatValue};
pub use message::{Decoded, LogClocks, Message};
pub use operators::session::Sessions;
pub use operators::window::{Window, Windowed};
pub use plan::{JobSpec, PlanError};
pub use replay::Replay;
pub use test_driver::{Rehearsal, Scheduler, Written};
pub use watermark::millis;
