//! The way of a write: from a proposal, through Raft's log, to its commit.

pub(crate) mod deferred_sends;
pub(crate) mod entry;
mod expiry_check;
mod follower_lag;
pub(crate) mod leader;
mod proposals;
pub(crate) mod raft_log;
mod ready;
mod replication_waits;
pub(crate) mod sync_queue;
