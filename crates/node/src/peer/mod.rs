//! What nodes send each other, and how a node knows which process a peer is.

pub(crate) mod envelope;
pub(crate) mod message;
pub(crate) mod processes;
