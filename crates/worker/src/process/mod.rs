//! What a worker has once for its whole process: its options, memory budget and HTTP server.

pub(crate) mod connectors;
mod http;
pub(crate) mod memory_budget;
mod reachability;
pub(crate) mod serve;
pub mod watchdog;
