//! Whatever depends on which library a client uses.

pub(crate) mod acknowledged_batches;
mod batch_answer;
mod batch_fingerprint;
mod library;
pub(crate) mod midway_starts;
pub(crate) mod misrouted_clients;
mod sender;
pub(crate) mod sequence_errors;
pub(crate) mod streams_state;

pub(crate) use batch_answer::{BatchAnswer, BatchSequence};
pub(crate) use library::{CLIENT_WINDOW, Library};
pub(crate) use sender::Sender;
