//! Elections, changes of membership, and which replica leads.

pub(crate) mod election;
pub(crate) mod election_timeout;
mod membership;
pub(crate) mod quiescence;
pub(crate) mod reconcile;
mod stalled_quorum;
