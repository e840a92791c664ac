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
use tagline_log::shard::{TermHistory, TermSummary};
use tagline_log::{CommitPoint, Halt, NodeId};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::write::entry::{self, Payload};

/// A peer of another history is taken to have been stopped after so long a silence.
const PRESENCE_TICKS: u64 = 100;

impl Replica {
    /// Puts an id in the empty entry with which Raft has just begun this replica's term, if it has.
    pub(crate) fn name_term(&mut self) {
        let raft = &mut self.raft.raft;
        let (term, is_leader) = (raft.term, raft.state == StateRole::Leader);
        let unstable = &mut raft.raft_log.unstable;
        let last = unstable.entries.last_mut().filter(|last| is_leader && last.term == term);
        let Some(first) = last.filter(|last| last.data.is_empty()) else { return };
        first.data = entry::encode(&Payload::Begin(self.rejoin.incarnation.0 as u32), 0).into();
        unstable.entries_size += first.data.len();
        let first = first.clone();
        self.rejoin.continuity.last_led_term = term;
        let sent = raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
        sent.filter(|copy| copy.term == term).for_each(|copy| *copy = first.clone());
    }

    /// Whether it leads, and the first entry of its term has committed. No other may precede that.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.raft.raft.state == StateRole::Leader && self.raft.raft.commit_to_current_term()
    }

    /// The terms of its whole log, and its outline. A state that has diverged proves nothing.
    fn lineage(&self) -> (TermHistory, TermSummary) {
        if self.has_diverged() {
            return Default::default();
        }
        let (mut lineage, tail) = (self.state.lineage.clone(), self.raft.store());
        tail.term_starts_after(self.applied.term).for_each(|it| lineage.push(entry::start(it)));
        let outline = lineage.outline(self.applied, tail.end());
        (lineage, outline)
    }

    pub(crate) fn outline(&self) -> TermSummary {
        self.lineage().1
    }

    pub(crate) fn conflicts_with(&self, other: &TermSummary) -> bool {
        let (lineage, own) = self.lineage();
        lineage.conflicts_with(&own, other)
    }

    /// Notes on disk that slices up to `entry` are about to be kept. The store keeps writes in order.
    pub(crate) fn remember(&mut self, entry: CommitPoint, cx: &mut Context) {
        if self.ballot.0.committed.map_or(0, |known| known.end.index) < entry.end.index
            && !self.has_diverged()
        {
            self.ballot.0.committed = Some(entry);
            cx.store.set_ballot(self.shard, self.ballot.0);
        }
    }

    pub fn remember_applied(&mut self, cx: &mut Context) {
        if self.rejoin.continuity.past.is_none() {
            self.remember(self.state.lineage.name(self.applied), cx);
        }
    }

    /// Notes that the store is about to lack what was trimmed by the entries up to a peer's `entry`.
    pub(crate) fn expect_entry(&mut self, entry: CommitPoint, cx: &mut Context) {
        self.copier.distrust_until(entry.end);
        self.remember(entry, cx);
    }

    /// The last entry whose trims the store may have acted on. Unlike the end of a log that was
    /// reported in a poll, it has committed, so whoever waits for it does not wait in vain.
    pub(crate) fn newest_effect(&self) -> CommitPoint {
        let named = self.ballot.0.committed.filter(|it| it.end.index > self.applied.index);
        named.unwrap_or_else(|| self.state.lineage.name(self.applied))
    }

    /// Whether its log has the entries whose slices an earlier incarnation kept. If not, those slices may
    /// be of another history.
    pub(crate) fn has_past(&self) -> bool {
        self.rejoin.continuity.past.is_none_or(|past| self.has_entry(past))
    }

    pub(crate) fn has_entry(&self, entry: CommitPoint) -> bool {
        let end = self.log_end();
        end.index >= entry.end.index && !self.lineage().0.rules_out(end, entry)
    }

    /// Whether its log has the entry that `peer`'s earlier incarnation named. Tells it if it never will.
    pub(crate) fn confirms_past(
        &self,
        peer: NodeId,
        past: Option<CommitPoint>,
        cx: &mut Context,
    ) -> bool {
        let Some(past) = past else { return true };
        if self.is_caught_up() && self.state.lineage.rules_out(self.applied, past) {
            self.send(peer, Message::RuledOut(past), cx);
        }
        self.has_entry(past)
    }

    pub(crate) fn handle_ruled_out(&mut self, entry: CommitPoint, cx: &mut Context) {
        if self.rejoin.continuity.past == Some(entry) {
            self.halt(Halt::Diverged { index: entry.end.index }, cx);
        }
    }

    /// Halts if the entries that it has applied are not those whose slices an earlier incarnation kept.
    pub(crate) fn check_past(&mut self, cx: &mut Context) {
        let Some(past) = self.rejoin.continuity.past else { return };
        if self.state.lineage.rules_out(self.applied, past) {
            self.halt(Halt::Diverged { index: past.end.index }, cx);
        } else if self.applied >= past.end {
            self.rejoin.continuity.past = None;
        }
    }

    /// Gives up entries that its log lacks.
    pub(crate) fn forget_past(&mut self, cx: &mut Context) {
        (self.rejoin.continuity.past, self.ballot.0.committed) = (None, None);
        self.ballot.0.losses += 1;
        cx.store.set_ballot(self.shard, self.ballot.0);
    }

    /// Whether it leads a shard that has lost its commit point, and no operator has accepted that.
    pub(crate) fn is_rolled_back(&self) -> bool {
        self.leading_term().is_some() && self.lacks_commit_point()
    }

    /// Whether it must take no call. A new leader may only have yet to apply its commit point, but a call
    /// that it queued meanwhile would be carried out either way.
    pub(crate) fn lacks_commit_point(&self) -> bool {
        let is_lacking = |milestone: CommitPoint| {
            self.applied < milestone.end || self.state.lineage.rules_out(self.applied, milestone)
        };
        self.commit_point().is_some_and(is_lacking)
    }

    /// Its commit point, unless that is from before a recovery whose operator accepted a loss.
    pub(crate) fn commit_point(&self) -> Option<CommitPoint> {
        let mut recoveries = self.state.recoveries.iter();
        self.rejoin
            .commit_point
            .filter(|entry| !recoveries.any(|it| it.accepts_loss && entry.end.term < it.term))
    }

    pub(crate) fn note_conflict(&mut self, peer: NodeId) {
        if self.rejoin.continuity.conflicts.insert(peer, self.rejoin.peer_incarnations[&peer])
            != Some(self.rejoin.peer_incarnations[&peer])
        {
            tracing::error!(shard = %self.shard, %peer, "the peer's log is of another history than this one, so neither heeds the other");
        }
        self.rejoin.standing.forget_report(peer);
    }

    /// Whether the present incarnation of `peer` is of another history.
    pub(crate) fn is_in_conflict(&self, peer: NodeId) -> bool {
        self.rejoin.continuity.conflicts.get(&peer).is_some_and(|incarnation| {
            self.rejoin.peer_incarnations.get(&peer) == Some(incarnation)
        })
    }

    /// The peers of another history that are still running.
    pub(crate) fn peers_in_conflict(&self, cx: &Context) -> Vec<NodeId> {
        let is_there = |&peer: &NodeId| cx.silence_ticks(peer) <= PRESENCE_TICKS;
        self.rejoin
            .continuity
            .conflicts
            .keys()
            .copied()
            .filter(|&it| self.is_in_conflict(it) && is_there(&it))
            .collect()
    }
}
