//! Replicas that have acknowledged entries without holding all the slices before them.
//!
//! Raft takes an acknowledgement for a copy of the whole log. That is false of a replica that is
//! damaged or has [deferred a copy](super::admission). It does no harm while the voters stay the same,
//! since the majority that committed a record still has it. But the old voters must not leave before
//! a majority of the new ones is *whole*, and readers need a leader that has what they ask for.

use std::collections::BTreeMap;

use tagline_log::shard::TermHistory;
use tagline_log::{LogEnd, NodeId};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;

/// How often a follower says that it has deferred a copy, and for how long its word holds.
const REPORT_TICKS: u64 = 5;
const VALID_TICKS: u64 = 30;

/// What each peer has last said, and when.
#[derive(Default)]
pub(crate) struct IncompleteReplicas {
    /// With how many changes of members the peer held.
    whole: BTreeMap<NodeId, (u64, u64)>,
    deferring: BTreeMap<NodeId, u64>,
}

impl IncompleteReplicas {
    pub fn handle_whole(&mut self, peer: NodeId, changes: u64, cx: &Context) {
        self.whole.insert(peer, (changes, cx.ticks));
    }

    /// The peer has restarted, perhaps on a disk that has less.
    pub fn forget(&mut self, peer: NodeId) {
        self.whole.remove(&peer);
    }

    pub fn is_deferring(&self, peer: NodeId, cx: &Context) -> bool {
        self.deferring.get(&peer).is_some_and(|at| cx.ticks <= at + VALID_TICKS)
    }
}

impl Replica {
    pub(crate) fn has_deferred_copy(&self) -> bool {
        self.ballot.0.has_deferred_copy
    }

    pub(crate) fn set_deferred_copy(&mut self, has_deferred_copy: bool, cx: &mut Context) {
        if self.has_deferred_copy() != has_deferred_copy {
            self.ballot.0.has_deferred_copy = has_deferred_copy;
            cx.store.set_ballot(self.shard, self.ballot.0);
        }
    }

    pub(crate) fn tick_wholeness(&mut self, cx: &mut Context) {
        if self.has_deferred_copy() && cx.store.is_whole(self.shard) {
            self.set_deferred_copy(false, cx);
        }
        let Some(leader) = self.leader().filter(|&leader| leader != cx.me) else { return };
        let is_due = cx.ticks.is_multiple_of(REPORT_TICKS);
        if is_due && self.has_deferred_copy() {
            self.send(leader, Message::Deferring, cx);
        } else if is_due && self.undecodable().is_some() {
            self.report_while_halted(leader, cx);
        } else if self.state.members.joint.is_some() && self.is_whole(cx) {
            self.send(leader, Message::Whole(self.state.members.changes), cx);
        }
    }

    /// A replica that is halted at an entry keeps all later ones in its log, which is as good.
    fn report_while_halted(&self, leader: NodeId, cx: &mut Context) {
        let log = &self.raft.raft.raft_log;
        let members = self.members_through(log.committed.min(log.persisted));
        if members.joint.is_some() && self.rejoin.is_cleared() && cx.store.is_whole(self.shard) {
            self.send(leader, Message::Whole(members.changes), cx);
        }
    }

    /// Whether its disk has every slice that its state retains.
    pub(crate) fn is_whole(&self, cx: &Context) -> bool {
        self.is_caught_up()
            && self.applied.index <= self.raft.raft.raft_log.persisted
            && cx.store.is_whole(self.shard)
    }

    /// Tells a follower that copies to hurry, if most of the voters are copying too or are out of reach.
    pub(crate) fn handle_deferring(&mut self, follower: NodeId, cx: &mut Context) {
        self.wholeness.deferring.insert(follower, cx.ticks);
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.state.format >= 22) else {
            return;
        };
        let has_copy = |node| match node == cx.me {
            true => !self.has_deferred_copy(),
            false => {
                !self.is_out_of_reach(node, cx)
                    && !self.wholeness.is_deferring(node, cx)
                    && !leadership.steering.is_copying(node)
            }
        };
        if !self.state.members.is_quorum(has_copy) {
            self.send(follower, Message::Hurry(leadership.term), cx);
        }
    }

    /// Whether most of the new voters have all that was committed before the group became joint.
    /// What came later was committed by a majority of them.
    pub(crate) fn can_spare_old_voters(&self, cx: &Context) -> bool {
        let members = &self.state.members;
        let is_whole = |node: &&NodeId| match self.wholeness.whole.get(node) {
            Some(&(changes, at)) => changes == members.changes && cx.ticks <= at + VALID_TICKS,
            None => **node == cx.me && self.is_whole(cx),
        };
        2 * members.new_group().iter().filter(is_whole).count() > members.new_group().len()
    }

    /// Applies those entries of its own log that a snapshot shows to have committed. It may be one of
    /// the only majority that has them, and the snapshot is about to replace its log.
    pub(crate) fn apply_entries_under(
        &mut self,
        lineage: &TermHistory,
        end: LogEnd,
        cx: &mut Context,
    ) {
        let log = &self.raft.raft.raft_log;
        let shared =
            (log.committed + 1..=log.last_index().min(end.index)).rev().find_map(|index| {
                let term = lineage.term_at(index).filter(|&term| log.match_term(index, term))?;
                Some(LogEnd { term, index })
            });
        if let Some(shared) = shared.filter(|_| self.halted.is_none()) {
            self.note_commit(shared);
            while self.raft.has_ready() {
                self.handle_ready(cx);
            }
        }
    }
}
