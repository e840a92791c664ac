//! Stream jobs that take effect exactly once.
//!
//! A job is a function that says which streams it reads, what it does with their events, and which
//! streams it writes. It runs as many *tasks*. Each commits by appending one *marker* to the log,
//! which holds its outputs, its changes to state and how far it has read. There is no barrier and
//! no coordination between tasks.
//!
//! - To write a job, start at [`Job`] and [`Stream`].
//! - To test it without a cluster, use a [`Rehearsal`].
//! - To see its state, or where an output came from, use [`inspect`].
//! - To run it, call [`main`] from a program's own.

mod digest;
mod encoding;
mod flow;
mod framing;
mod id;
pub mod inspect;
mod packed;
mod plan;
pub mod program;
mod read_back;
mod rehearsal;
mod schema;
mod state;
mod task;
mod time;
mod worker;

pub use encoding::{Data, Key};
pub use flow::{
    AgedTimers, Birth, Chores, Decoded, Definition, Either, Job, Keyed, Message, Movable, Out,
    Params, Process, Reject, Sessions, Side, Sink, Source, State, Stream, Timers, Window, Windowed,
};
pub use id::Id;
pub use packed::Packed;
pub use plan::{JobSpec, PlanError};
pub use program::main;
pub use rehearsal::{Rehearsal, Scheduler, Written};
pub use schema::Rollout;
pub use state::{Budget, CacheFile, Expiring, Keys, Lookup, Memory, Queues, Sizes, Table};
pub use tagline_control::{Partitioner, Priority};
pub use time::{Time, millis};
pub use worker::{Pulse, Supervisor, ThreadId, Worker};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/writing-a-job.md")]
struct Guide;
