//! Lets one follower know of a commit before its leader does.
//!
//! In a group of three, an entry is committed once the leader and one follower have synced it. So
//! the leader tells its first follower how far it has synced, and that follower can push slices to
//! readers while its acknowledgement is still on the way back.

use super::Replica;
use super::message::Message;
use crate::node::Context;
use crate::store::LogEnd;

impl Replica {
    pub(super) fn share_commit(&mut self, cx: &mut Context) {
        let raft = &mut self.raft.raft;
        let (term, persisted) = (raft.term, raft.raft_log.persisted);
        if self.leadership.is_none() {
            if self.leader_synced.term == term {
                raft.raft_log.maybe_commit(self.leader_synced.index.min(persisted), term);
            }
            return;
        }
        let (end, voters) = (LogEnd { term, index: persisted }, &self.state.members.voters);
        let witness = cx.wanted(self.shard).iter().find(|&&it| it != cx.me && voters.contains(&it));
        if let Some(&witness) = witness
            && end > self.leader_synced
            && voters.len() == 3
            && !raft.has_pending_conf()
        {
            self.leader_synced = end;
            self.send(witness, Message::Synced(end), cx);
        }
    }
}
