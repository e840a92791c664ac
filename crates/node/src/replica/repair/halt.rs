//! What a replica does when it cannot go on from its own state.
//!
//! A halted replica applies nothing, serves no client and does not lead. It still votes and stores
//! entries, so that the others can go on.
//!
//! If it cannot decode a committed entry, all that it has from before the entry is good. It asks
//! its peers for a later state, and copies the slices that it lacks, as for a snapshot. If no peer
//! has one, the shard stands still until an operator has one replica take the lead and append a
//! [`Payload::Skip`]. That commits like any other entry, so it is durable and reaches every replica.
//!
//! If its state has diverged, its slices may be wrong too. Once another replica leads, the node
//! deletes this one and builds it anew, as after the loss of a disk. That is also the fate of a
//! replica that applied an entry which the shard went on to skip.

use std::collections::VecDeque;

use raft::eraftpb::Entry;
use tagline_log::shard::ShardState;
use tagline_log::{Halt, LogEnd, NodeId, StoredSnapshot};
use tagline_store::{DurableRaftState, RecoveredShard};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::Halted;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::catch_up::ReplicaFetcher;
use crate::replica::repair::skipped_entry::{self, Remains};
use crate::replica::write::entry::{self, Payload};
use crate::replica::write::raft_log;

/// How often a halted replica asks its peers for their state.
pub(crate) const ASK_TICKS: u64 = 50;
/// An operator's order to skip takes effect once peers have had two more chances to answer. It
/// lapses soon, because a peer that can decode the entry may come back at any time.
pub(crate) const SKIP_ORDER_TICKS: std::ops::Range<u64> = 2 * ASK_TICKS..1000;

fn ask_for_state(
    log: &ReplicatedLog,
    links: &PeerLinks,
    fetcher: &ReplicaFetcher,
    cx: &mut Context,
) {
    let backlog = log.halted.as_ref().map(|halted| &halted.backlog);
    let entry = backlog.and_then(VecDeque::front).filter(|_| !fetcher.is_catching_up());
    let Some(&Entry { term, index, .. }) = entry else { return };
    for peer in log.peers(cx) {
        links.send(peer, Message::WantState(LogEnd { term, index }), cx);
    }
}

impl ReplicaFetcher {
    /// Whether to refuse entries, because too many wait and those are enough to be mended.
    pub(crate) fn is_backlog_full(&self, log: &ReplicatedLog, cx: &Context) -> bool {
        log.halted.as_ref().is_some_and(|halted| halted.backlog_bytes > cx.tuning.backlog_bytes)
            && self.offered().is_some_and(|end| log.backlog_reaches(end))
    }
}

impl Replica {
    /// Applies committed entries, or keeps them for later if the replica is halted.
    pub(crate) fn apply_committed(&mut self, entries: Vec<Entry>, cx: &mut Context) {
        let mut entries = VecDeque::from(entries);
        if let Some(index) = self.log.undecodable()
            && entries.iter().any(|later| entry::skips(later, index))
        {
            let mut halted = self.log.halted.take().expect("it has an undecodable entry");
            if halted.has_imported {
                return self.halt(Halt::Diverged { index }, cx);
            }
            self.fetcher.drop_offer();
            halted.backlog.append(&mut entries);
            entries = halted.backlog;
        }
        while self.log.halted.is_none()
            && let Some(entry) = entries.pop_front()
        {
            if self.apply(&entry, cx) {
                continue;
            } else if entries.iter().any(|later| entry::skips(later, entry.index)) {
                tracing::warn!(shard = %self.log.shard, index = entry.index, "skipping an entry, as an operator has ordered");
                let remains = Remains::logged(entry.index, &entries);
                self.log.state.edit(|it| skipped_entry::skip(it, entry.index, remains));
                self.log.advance_to(&entry);
            } else {
                self.halt(Halt::Undecodable { index: entry.index }, cx);
                entries.push_front(entry);
            }
        }
        if let (Some(_), Some(halted)) = (self.log.undecodable(), &mut self.log.halted) {
            let is_new = halted.backlog.is_empty();
            halted.backlog_bytes += entries.iter().map(raft_log::weight).sum::<usize>();
            halted.backlog.append(&mut entries);
            if is_new {
                ask_for_state(&self.log, &self.links, &self.fetcher, cx);
            }
        }
    }

    pub(crate) fn halt(&mut self, reason: Halt, cx: &mut Context) {
        if self.log.has_diverged() {
            return;
        }
        tracing::error!(shard = %self.log.shard, "this replica has stopped serving: {reason}");
        self.log.halted = Some(Halted::new(reason));
        self.fetcher.drop_offer();
        self.log.step_down();
        self.follow_role(cx);
    }

    pub(crate) fn tick_halt(&mut self, cx: &mut Context) {
        if self.log.halted.is_none() {
            return;
        } else if !self.log.may_lead(cx) {
            self.log.step_down();
        } else if let Some(index) = self.log.undecodable()
            && self.log.is_confirmed()
            && !self.log.has_skip_in_log()
        {
            let has_remains = self.log.state.format >= skipped_entry::FORMAT
                && self.log.halted.as_ref().is_some_and(|it| it.may_be_acknowledged);
            let remains = has_remains.then(|| Remains::of(&Vec::from_iter(self.log.unapplied())));
            let remains =
                remains.map(|it| entry::encode_in(self.log.state.format, Payload::Remains(it), 0));
            for data in remains.into_iter().chain([entry::encode(&Payload::Skip(index), 0)]) {
                self.log
                    .raft
                    .propose(Vec::new(), data)
                    .expect("a halted leader hands nothing over");
            }
        }
        if cx.ticks.is_multiple_of(ASK_TICKS) {
            ask_for_state(&self.log, &self.links, &self.fetcher, cx);
        }
    }

    /// Takes an operator's order to skip the entry at `index`, if it has halted there.
    pub fn order_skip(&mut self, index: u64, may_be_acknowledged: bool, cx: &Context) {
        if let (true, Some(halted)) = (self.log.undecodable() == Some(index), &mut self.log.halted)
            && halted.skip_ordered_at.is_none_or(|at| cx.ticks - at >= SKIP_ORDER_TICKS.end)
            && !halted.has_imported
        {
            tracing::warn!(shard = %self.log.shard, index, "an operator has ordered an entry skipped");
            (halted.skip_ordered_at, halted.may_be_acknowledged) =
                (Some(cx.ticks), may_be_acknowledged);
            self.fetcher.drop_offer();
        }
    }

    /// There may be no leader left to tell this replica that `entry` has committed.
    pub(crate) fn serve_state(&mut self, peer: NodeId, entry: LogEnd, cx: &mut Context) {
        self.log.note_commit(entry);
        if self.log.applied >= entry && !self.log.has_diverged() {
            self.consistency_check.note_change();
            self.links.send(peer, Message::State(self.log.checkpoint()), cx);
        }
    }

    /// Whether a peer's state can take the place of this replica's, with the slices that are here.
    pub(crate) fn may_adopt(&mut self, state: &ShardState, end: LogEnd, cx: &mut Context) -> bool {
        let may_be_foreign =
            |&past: &_| state.lineage.rules_out(end, past) || state.lineage.has_forgotten(past);
        if let Some(past) = self.history.past().filter(may_be_foreign) {
            self.halt(Halt::Diverged { index: past.end.index }, cx);
        }
        let is_news = |index: &&u64| !self.log.state.skipped.contains(index);
        let has_imported = self.log.halted.as_ref().is_some_and(|halted| halted.has_imported);
        // A restart goes back to a checkpoint, so it may have applied all that is in its log.
        let may_have_applied = |&&index: &&u64| match self.log.undecodable() {
            Some(halted_at) if !has_imported => index < halted_at,
            _ => index <= self.log.end().index,
        };
        if let Some(&index) = state.skipped.iter().filter(is_news).find(may_have_applied) {
            self.halt(Halt::Diverged { index }, cx);
        }
        let Some(index) = self.log.undecodable() else { return self.log.halted.is_none() };
        // If a skip commits, somebody must be left who has not applied the entry.
        if end.index < index || self.log.has_skip_in_log() && !state.skipped.contains(&index) {
            return false;
        }
        self.log.halted.as_mut().expect("it has an undecodable entry").skip_ordered_at = None;
        true
    }

    /// Goes on from a peer's state, whose slices are here. Raft's own way to install a snapshot
    /// would drop the later entries, which this replica has acknowledged.
    pub(crate) fn resume_from(&mut self, state: ShardState, at: StoredSnapshot, cx: &mut Context) {
        let mut backlog = self.log.end_halt().map(|halted| halted.backlog).unwrap_or_default();
        backlog.retain(|entry| entry.index > at.end.index);
        self.log.step_down();
        self.log.reconfigure(&state.members);
        self.log.state.edit(|it| *it = state);
        self.log.applied = at.end;
        self.log.raft.advance_apply_to(at.end.index);
        self.log.raft.mut_store().shrink(at.end.index, 0);
        cx.store.checkpoint(self.log.shard, at);
        self.trim_store(cx);
        self.apply_committed(backlog.into(), cx);
    }

    /// Its successor, once the store has forgotten the shard. That one knows how much it has lost.
    pub fn rebuild(self, cx: &mut Context) -> Self {
        tracing::warn!(shard = %self.log.shard, "deleting this replica, to copy it anew from its peers");
        let ballot = DurableRaftState { committed: None, ..self.log.ballot.0 };
        let lost_through = self.rejoin.lost().max(Some(self.log.end()));
        cx.store.set_ballot(self.log.shard, ballot);
        let disk = RecoveredShard { ballot, lost_through, ..RecoveredShard::default() };
        let founders = cx.placement(self.log.shard).founders.clone();
        let mut successor = Self::new(self.log.shard, &founders, disk, cx);
        // It has the ballot, and knows how far its log went. So it needs no more answers than this one did.
        if self.recovery.is_first(self.links.incarnation()) && self.rejoin.is_cleared() {
            successor.recovery.note_first(successor.links.incarnation());
            successor.rejoin.abstain_through = self.rejoin.abstain_through.max(self.log.term());
        }
        successor.log.mends = self.log.mends + 1;
        successor
    }
}
