//! Simulated clients of the log.

pub(crate) mod async_client;
pub(crate) mod deleter;
pub(crate) mod mover;
pub(crate) mod recorder;
