//! What a leader does about followers that have its new entries, and [lack older slices](super::backfill).
//!
//! Such a follower says so in each of its answers. If it is a learner, it gets no vote until it has them all.
//! If it is a voter, its acknowledgements count only for what has committed without them, so no commit rests on
//! a replica that has not caught up. The exception is a shard whose other voters have stopped committing.
//! The new records are then on a majority, and the old ones are on the same disks as before.

use std::collections::BTreeSet;

use raft::Raft;
use raft::eraftpb::{Message, MessageType};
use tagline_log::NodeId;
use tagline_log::shard::Members;

use crate::context::Context;
use crate::replica::write::raft_log::RaftStorage;

/// The other voters get between this long and twice as long to store an entry.
const PATIENCE_TICKS: u64 = 20;

#[derive(Default)]
pub(crate) struct CopyingFollowers {
    nodes: BTreeSet<NodeId>,
    /// The end of the log when it was last looked at, and the time before, which is due.
    recent_index: u64,
    due_index: u64,
    /// Whether the voters that are not copying have failed to commit what is due.
    are_needed: bool,
}

impl CopyingFollowers {
    pub fn has(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    /// Notes what a follower's answer says of it, and takes from the answer what must not count. Nothing is kept
    /// for later: a heartbeat's answer makes Raft ask again a follower that seems to be behind.
    pub fn handle_message(&mut self, message: &mut Message, is_copying: bool, committed: u64) {
        let (follower, kind) = (NodeId(message.from as u32), message.msg_type);
        if !matches!(kind, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse) {
            return;
        }
        if !is_copying {
            self.nodes.remove(&follower);
            return;
        }
        self.nodes.insert(follower);
        if kind == MessageType::MsgAppendResponse && !message.reject && !self.are_needed {
            message.index = message.index.min(committed);
        }
    }

    pub fn handle_tick(&mut self, raft: &Raft<RaftStorage>, members: &Members, cx: &Context) {
        if cx.ticks.is_multiple_of(PATIENCE_TICKS) {
            self.due_index = std::mem::replace(&mut self.recent_index, raft.raft_log.last_index());
        }
        let keeps_up = |node: NodeId| {
            let matched = raft.prs().get(node.0.into()).map_or(0, |it| it.matched);
            node == cx.me || !self.has(node) && matched >= self.due_index
        };
        self.are_needed = !members.is_quorum(keeps_up);
    }
}
