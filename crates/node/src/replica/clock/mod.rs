//! How a replica reads and measures time.

mod elapsed;
pub(crate) mod reader;
pub(crate) mod tick_answers;
