//! The way of a write: from a proposal, through Raft's log, to its commit.

mod cut_pause;
pub(crate) mod deferred_sends;
mod early_apply;
pub(crate) mod entry;
mod expiry_check;
mod follower_lag;
pub(crate) mod leader;
mod packed_items;
mod proposals;
pub(crate) mod raft_log;
mod ready;
mod replication_waits;
mod round_pacer;
mod sync_queue;

use raft::eraftpb::Entry;
use tagline_log::{LogEnd, NodeId};

use self::deferred_sends::DeferredSends;
use self::sync_queue::SyncQueue;
use crate::context::Context;

/// Raft's output on its way to the disk, to the followers and into the shard's state.
#[derive(Default)]
pub(crate) struct Writes {
    unsynced: SyncQueue,
    /// Committed entries between [`replicate`](super::Replica::replicate) and the flush that follows it.
    committed: Vec<Entry>,
    deferred_sends: DeferredSends,
    /// The term in which a leader last found it [overdue](follower_lag), and that leader's commit.
    behind: LogEnd,
    changed_index: u64,
}

impl Writes {
    /// Whether nothing waits for the disk.
    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    /// Raft is about to be started anew, and must hear nothing of its predecessor's writes.
    pub fn forget_rounds(&mut self) {
        self.unsynced.void();
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced.bytes()
    }

    /// The last entry with a command that it has applied since the node started.
    pub fn changed_index(&self) -> u64 {
        self.changed_index
    }

    pub fn note_heartbeat_answer(&mut self, follower: NodeId, cx: &Context) {
        self.deferred_sends.note_heartbeat_answer(follower, cx);
    }
}
