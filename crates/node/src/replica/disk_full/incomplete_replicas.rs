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
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::rejoin::poll::RejoinState;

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

/// A replica that is halted at an entry keeps all later ones in its log, which is as good.
fn report_while_halted(
    leader: NodeId,
    log: &ReplicatedLog,
    links: &PeerLinks,
    rejoin: &RejoinState,
    cx: &mut Context,
) {
    let raft_log = &log.raft.raft.raft_log;
    let members = log.members_through(raft_log.committed.min(raft_log.persisted));
    if members.joint.is_some() && rejoin.is_cleared() && cx.store.is_whole(log.shard) {
        links.send(leader, Message::Whole(members.changes), cx);
    }
}

impl Replica {
    pub(crate) fn tick_incomplete_replicas(&mut self, cx: &mut Context) {
        if self.log.has_deferred_copy() && cx.store.is_whole(self.log.shard) {
            self.log.set_deferred_copy(false, cx);
        }
        let Some(leader) = self.log.leader().filter(|&leader| leader != cx.me) else { return };
        let is_due = cx.ticks.is_multiple_of(REPORT_TICKS);
        if is_due && self.log.has_deferred_copy() {
            self.links.send(leader, Message::Deferring, cx);
        } else if is_due && self.log.undecodable().is_some() {
            report_while_halted(leader, &self.log, &self.links, &self.rejoin, cx);
        } else if self.log.state.members.joint.is_some() && self.is_whole(cx) {
            self.links.send(leader, Message::Whole(self.log.state.members.changes), cx);
        }
    }

    /// Whether its disk has every slice that its state retains.
    pub(crate) fn is_whole(&self, cx: &Context) -> bool {
        self.is_caught_up()
            && self.log.applied.index <= self.log.raft.raft.raft_log.persisted
            && cx.store.is_whole(self.log.shard)
    }

    /// Tells a follower that copies to hurry, if most of the voters are copying too or are out of reach.
    pub(crate) fn handle_deferring(&mut self, follower: NodeId, cx: &mut Context) {
        self.incomplete_replicas.deferring.insert(follower, cx.ticks);
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.log.state.format >= 22)
        else {
            return;
        };
        let has_copy = |node| match node == cx.me {
            true => !self.log.has_deferred_copy(),
            false => {
                !self.follower_watch.is_out_of_reach(node, cx)
                    && !self.incomplete_replicas.is_deferring(node, cx)
                    && !leadership.reconciler.is_copying(node)
            }
        };
        if !self.log.state.members.is_quorum(has_copy) {
            self.links.send(follower, Message::Hurry(leadership.term), cx);
        }
    }

    /// Whether most of the new voters have all that was committed before the group became joint.
    /// What came later was committed by a majority of them.
    pub(crate) fn can_spare_old_voters(&self, cx: &Context) -> bool {
        let members = &self.log.state.members;
        let is_whole = |node: &&NodeId| match self.incomplete_replicas.whole.get(node) {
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
        let raft_log = &self.log.raft.raft.raft_log;
        let shared = (raft_log.committed + 1..=raft_log.last_index().min(end.index))
            .rev()
            .find_map(|index| {
                let term =
                    lineage.term_at(index).filter(|&term| raft_log.match_term(index, term))?;
                Some(LogEnd { term, index })
            });
        if let Some(shared) = shared.filter(|_| self.log.halted.is_none()) {
            self.log.note_commit(shared);
            while self.log.raft.has_ready() {
                self.handle_ready(cx);
            }
        }
    }
}
