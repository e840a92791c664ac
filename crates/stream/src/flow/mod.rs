//! The job API. Each call adds to a [`Graph`], whose operators push events straight to each other.

mod graph;
mod job;
mod join;
mod keyed;
mod process;
mod session;
mod shuffle;
mod sink;
mod source;
mod stream;
mod window;

pub(crate) use graph::{Feed, Graph, Step};
pub use job::{Definition, Job, Params};
pub use keyed::Keyed;
pub use process::{Out, Process, Side, State, Timers};
pub use session::Sessions;
pub use sink::Sink;
pub use source::{Decoded, Message, Reject, Source};
pub use stream::{Either, Stream};
pub use window::{Window, Windowed};
