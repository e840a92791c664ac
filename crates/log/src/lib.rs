//! A sharded, replicated, totally ordered log of tagged records.

mod command;
mod position;
mod record;
mod slice;
mod tag;
mod topology;

pub use command::*;
pub use position::*;
pub use record::{MAX_RECORD_BYTES, Record, RecordError};
pub use slice::*;
pub use tag::*;
pub use topology::*;
