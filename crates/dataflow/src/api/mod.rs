//! The job API. Each call adds to a [`Graph`], whose operators push events straight to each other.

mod aged_timers;
mod chores;
mod columns;
mod cooling_pace;
mod definition;
mod evolution;
mod framing;
mod intake;
mod job;
mod keyed;
mod movable;
mod process;
mod replay;
mod sink;
mod sorted_lists;
mod source;
mod source_batch;
mod stream;
mod table_source;
mod timers;
mod upkeep;

pub use aged_timers::{AgedTimers, Birth};
pub use chores::Chores;
pub use columns::NumberedFields;
pub use definition::Definition;
pub use intake::Reject;
pub use job::Job;
pub use keyed::Keyed;
pub use movable::{Movable, Placement};
pub use process::{Out, Process, State};
pub use sink::Sink;
pub use sorted_lists::SortedLists;
pub use source::Source;
pub use stream::{Either, Stream};
pub use table_source::{TableSource, VersionedTable};
pub use timers::{Side, Timers};
