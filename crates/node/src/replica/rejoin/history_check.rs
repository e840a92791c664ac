//! Keeping replicas of different histories apart, such as one whose disk a restore has undone.
//!
//! Every incarnation of a replica begins with a [poll](super::poll), in which both sides check the
//! other's log against their own [`TermHistory`]. If the two conflict, each treats the other as dead for
//! the rest of that incarnation. Neither copies from the other, because it may be the majority that was
//! rolled back, and the minority that has the only copy of acknowledged records.
//!
//! A disk can also hold slices and trims that its log does not account for, as in the middle of a
//! copy. So the ballot names the last entry behind those, and the next incarnation serves nothing until it
//! has applied that very entry. If the shard turns out to have another, the replica has diverged.
//! Until then it takes slices and trims only from a peer whose log has the entry, so that a later
//! name always includes the one that it replaces.
//!
//! If all of a shard's replicas are rolled back, none can tell. Their nodes' owner may, though. It keeps
//! a *commit point* for each shard, and a leader whose log lacks that entry serves no call.

use raft::StateRole;
use tagline_log::{CommitPoint, Halt, NodeId};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::catch_up::ReplicaFetcher;
use crate::replica::write::entry::{self, Payload};

/// The entries that a replica's log must turn out to have.
pub(crate) struct HistoryCheck {
    /// What an earlier incarnation knew to have committed, until this one has come as far.
    past: Option<CommitPoint>,
    /// An entry that the node's owner knows the shard to have committed.
    commit_point: Option<CommitPoint>,
    /// The last term that this process began as the leader, or zero.
    last_led_term: u64,
}

impl ReplicaFetcher {
    /// Notes that the store is about to lack what was trimmed by the entries up to a peer's `entry`.
    pub(crate) fn expect_entry(
        &mut self,
        entry: CommitPoint,
        log: &mut ReplicatedLog,
        cx: &mut Context,
    ) {
        self.distrust_until(entry.end);
        log.remember(entry, cx);
    }
}

impl HistoryCheck {
    /// `past` is the last commit that the disk's ballot names.
    pub fn new(past: Option<CommitPoint>) -> Self {
        Self { past, commit_point: None, last_led_term: 0 }
    }

    pub fn past(&self) -> Option<CommitPoint> {
        self.past
    }

    /// Takes up the last commit that the ballot names, as a new process does.
    pub fn recheck(&mut self, log: &ReplicatedLog) {
        self.past = log.ballot.0.committed;
    }

    pub fn given_commit_point(&self) -> Option<CommitPoint> {
        self.commit_point
    }

    pub fn last_led_term(&self) -> u64 {
        self.last_led_term
    }

    /// Puts an id in the empty entry with which Raft has just begun this replica's term, if it has.
    pub(crate) fn name_term(&mut self, log: &mut ReplicatedLog, links: &PeerLinks) {
        let raft = &mut log.raft.raft;
        let (term, is_leader) = (raft.term, raft.state == StateRole::Leader);
        let unstable = &mut raft.raft_log.unstable;
        let last = unstable.entries.last_mut().filter(|last| is_leader && last.term == term);
        let Some(first) = last.filter(|last| last.data.is_empty()) else { return };
        first.data = entry::encode(&Payload::Begin(links.incarnation().0 as u32), 0).into();
        unstable.entries_size += first.data.len();
        let first = first.clone();
        self.last_led_term = term;
        let sent = raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
        sent.filter(|copy| copy.term == term).for_each(|copy| *copy = first.clone());
    }

    pub fn remember_applied(&self, log: &mut ReplicatedLog, cx: &mut Context) {
        if self.past.is_none() {
            log.remember(log.state.lineage.name(log.applied), cx);
        }
    }

    /// Whether its log has the entries whose slices an earlier incarnation kept. If not, those slices may
    /// be of another history.
    pub(crate) fn has_past(&self, log: &ReplicatedLog) -> bool {
        self.past.is_none_or(|past| log.has_entry(past))
    }

    /// Gives up entries that its log lacks.
    pub(crate) fn forget_past(&mut self, log: &mut ReplicatedLog, cx: &mut Context) {
        (self.past, log.ballot.0.committed) = (None, None);
        log.ballot.0.losses += 1;
        cx.store.set_ballot(log.shard, log.ballot.0);
    }

    /// Whether it must take no call. A new leader may only have yet to apply its commit point, but a call
    /// that it queued meanwhile would be carried out either way.
    pub(crate) fn lacks_commit_point(&self, log: &ReplicatedLog) -> bool {
        let is_lacking = |milestone: CommitPoint| {
            log.applied < milestone.end || log.state.lineage.rules_out(log.applied, milestone)
        };
        self.commit_point(log).is_some_and(is_lacking)
    }

    /// Its commit point, unless that is from before a recovery whose operator accepted a loss.
    pub(crate) fn commit_point(&self, log: &ReplicatedLog) -> Option<CommitPoint> {
        let mut recoveries = log.state.recoveries.iter();
        self.commit_point
            .filter(|entry| !recoveries.any(|it| it.accepts_loss && entry.end.term < it.term))
    }

    pub fn set_commit_point(&mut self, entry: CommitPoint) {
        self.commit_point = Some(entry);
    }
}

impl Replica {
    /// Whether its log has the entry that `peer`'s earlier incarnation named. Tells it if it never will.
    pub(crate) fn confirms_past(
        &self,
        peer: NodeId,
        past: Option<CommitPoint>,
        cx: &mut Context,
    ) -> bool {
        let Some(past) = past else { return true };
        if self.is_caught_up() && self.log.state.lineage.rules_out(self.log.applied, past) {
            self.links.send(peer, Message::RuledOut(past), cx);
        }
        self.log.has_entry(past)
    }

    pub(crate) fn handle_ruled_out(&mut self, entry: CommitPoint, cx: &mut Context) {
        if self.history.past == Some(entry) {
            self.halt(Halt::Diverged { index: entry.end.index }, cx);
        }
    }

    /// Halts if the entries that it has applied are not those whose slices an earlier incarnation kept.
    pub(crate) fn check_past(&mut self, cx: &mut Context) {
        let Some(past) = self.history.past else { return };
        if self.log.state.lineage.rules_out(self.log.applied, past) {
            self.halt(Halt::Diverged { index: past.end.index }, cx);
        } else if self.log.applied >= past.end {
            self.history.past = None;
        }
    }

    /// Whether it leads a shard that has lost its commit point, and no operator has accepted that.
    pub(crate) fn is_rolled_back(&self) -> bool {
        self.leading_term().is_some() && self.history.lacks_commit_point(&self.log)
    }

    pub(crate) fn note_conflict(&mut self, peer: NodeId) {
        self.links.note_conflict(peer);
        self.rejoin.forget_report(peer);
    }
}
