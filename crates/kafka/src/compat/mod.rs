//! Whatever depends on which library a client uses.

pub(crate) mod acknowledged_batches;
pub(crate) mod batch_fingerprint;
mod library;
pub(crate) mod misrouted_clients;
pub(crate) mod sequence_errors;

pub(crate) use library::{CLIENT_WINDOW, Library};
