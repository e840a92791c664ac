//! The job API. Each call adds to a [`Graph`], whose operators push events straight to each other.

mod anatomy;
mod chores;
mod conditional_parts;
mod deferred;
mod definition;
mod graph;
mod guesses;
mod hidden_parts;
mod job;
mod join;
mod keyed;
mod pane_folder;
mod parcels;
mod process;
mod scan;
mod session;
mod shuffle;
mod sink;
mod source;
mod stored_type;
mod stream;
mod window;

pub use chores::Chores;
pub(crate) use deferred::{Action, Deferred};
pub use definition::{Definition, Params};
pub(crate) use graph::{Due, Feed, Graph, Inlet, NamedStore, Output, Step, Timing};
pub use job::Job;
pub use keyed::Keyed;
pub use process::{Out, Process, Side, State, Timers};
pub use session::Sessions;
pub(crate) use shuffle::Link;
pub use sink::Sink;
pub(crate) use source::Cap;
pub use source::{Decoded, Message, Reject, Source};
pub use stream::{Either, Stream};
pub use window::{Window, Windowed};
