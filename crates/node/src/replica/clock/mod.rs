//! How a replica reads and measures time.

mod elapsed;
pub(crate) mod intake;
pub(crate) mod reader;
