//! Sinks, which copy a stream into a table of another system exactly once.
//!
//! A sink is a job in the catalog, so workers get its tasks and take them over as for any other job.
//! Its offsets are not in the log, though. They commit in the table's own database, in the same
//! transaction as the rows, and a replaced task is fenced there.
//!
//! `sink` has all the decisions, and does no I/O. `driver` gives it the log, and `postgres` a table.

mod driver;
mod plan;
mod postgres;
mod sink;

pub use driver::postgres_connector;
pub use plan::SinkSpec;
pub use postgres::Address;
pub use sink::has_rejects;
