//! Reading the JSON that nearly every event is, in a third of a full parser's time.

mod bits;
mod flat;
mod grammar;
mod outline;
mod structs;

pub use flat::{FlatObject, FlatValue};
pub(crate) use structs::{QuickReader, from_row};
pub use tagline_batch::{NotWhole, whole_number};
