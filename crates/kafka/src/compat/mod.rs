//! Whatever depends on which library a client uses.

pub(crate) mod acknowledged_batches;
pub(crate) mod batch_fingerprint;
pub(crate) mod misrouted_clients;
pub(crate) mod sequence_errors;
