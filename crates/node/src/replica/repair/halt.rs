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

use raft::StateRole;
use raft::eraftpb::Entry;
use tagline_log::shard::ShardState;
use tagline_log::{Halt, LogEnd, NodeId, StoredSnapshot};
use tagline_store::{DurableRaftState, RecoveredShard};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::write::entry::{self, Payload};
use crate::replica::write::raft_log;

/// How often a halted replica asks its peers for their state.
const ASK_TICKS: u64 = 50;
/// An operator's order to skip takes effect once peers have had two more chances to answer. It
/// lapses soon, because a peer that can decode the entry may come back at any time.
const SKIP_ORDER_TICKS: std::ops::Range<u64> = 2 * ASK_TICKS..1000;

pub(crate) struct Halted {
    pub reason: Halt,
    /// The committed entries that wait, starting with the one that cannot be decoded.
    backlog: VecDeque<Entry>,
    backlog_bytes: usize,
    /// The tick at which an operator said to skip the entry.
    skip_ordered_at: Option<u64>,
    /// Whether the store has slices from a peer that applied the entry. They cannot be taken back.
    pub has_imported: bool,
}

impl Halted {
    pub fn new(reason: Halt) -> Self {
        let (backlog, backlog_bytes, skip_ordered_at, has_imported) = Default::default();
        Self { reason, backlog, backlog_bytes, skip_ordered_at, has_imported }
    }
}

impl Replica {
    /// Applies committed entries, or keeps them for later if the replica is halted.
    pub(crate) fn apply_committed(&mut self, entries: Vec<Entry>, cx: &mut Context) {
        let mut entries = VecDeque::from(entries);
        if let Some(index) = self.undecodable()
            && entries.iter().any(|later| entry::skips(later, index))
        {
            let mut halted = self.halted.take().expect("it has an undecodable entry");
            if halted.has_imported {
                return self.halt(Halt::Diverged { index }, cx);
            }
            self.copier.drop_offer();
            halted.backlog.append(&mut entries);
            entries = halted.backlog;
        }
        while self.halted.is_none()
            && let Some(entry) = entries.pop_front()
        {
            if self.apply(&entry, cx) {
                continue;
            } else if entries.iter().any(|later| entry::skips(later, entry.index)) {
                tracing::warn!(shard = %self.shard, index = entry.index, "skipping an entry, as an operator has ordered");
                self.state.edit(|it| it.skipped.push(entry.index));
                self.advance_to(&entry);
            } else {
                self.halt(Halt::Undecodable { index: entry.index }, cx);
                entries.push_front(entry);
            }
        }
        if let (Some(_), Some(halted)) = (self.undecodable(), &mut self.halted) {
            let is_new = halted.backlog.is_empty();
            halted.backlog_bytes += entries.iter().map(raft_log::weight).sum::<usize>();
            halted.backlog.append(&mut entries);
            if is_new {
                self.ask_for_state(cx);
            }
        }
    }

    pub(crate) fn halt(&mut self, reason: Halt, cx: &mut Context) {
        if self.has_diverged() {
            return;
        }
        tracing::error!(shard = %self.shard, "this replica has stopped serving: {reason}");
        self.halted = Some(Halted::new(reason));
        self.copier.drop_offer();
        self.step_down();
        self.follow_role(cx);
    }

    fn step_down(&mut self) {
        if self.raft.raft.state != StateRole::Follower {
            self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        }
    }

    /// The index of the entry that it has halted at, if that is why it has.
    pub(crate) fn undecodable(&self) -> Option<u64> {
        match self.halted.as_ref()?.reason {
            Halt::Undecodable { index } => Some(index),
            Halt::Diverged { .. } => None,
        }
    }

    pub(crate) fn has_diverged(&self) -> bool {
        self.halted.is_some() && self.undecodable().is_none()
    }

    pub(crate) fn tick_halt(&mut self, cx: &mut Context) {
        if self.halted.is_none() {
            return;
        } else if !self.may_lead(cx) {
            self.step_down();
        } else if let Some(index) = self.undecodable()
            && self.is_confirmed()
            && !self.has_skip_in_log()
        {
            let data = entry::encode(&Payload::Skip(index), 0);
            self.raft.propose(Vec::new(), data).expect("a halted leader hands nothing over");
        }
        if cx.ticks.is_multiple_of(ASK_TICKS) {
            self.ask_for_state(cx);
        }
    }

    /// A halted replica leads only to have a skip committed.
    pub(crate) fn may_lead(&self, cx: &Context) -> bool {
        let Some(halted) = &self.halted else { return true };
        let is_ordered =
            halted.skip_ordered_at.is_some_and(|at| SKIP_ORDER_TICKS.contains(&(cx.ticks - at)));
        // It must not count majorities in a group that is two changes old.
        let changes = self.unapplied().filter_map(entry::decode_change);
        !halted.has_imported && (is_ordered || self.has_skip_in_log()) && changes.count() < 2
    }

    pub(crate) fn unapplied(&self) -> impl Iterator<Item = &Entry> {
        let unstable = self.raft.raft.raft_log.unstable_entries();
        let end = unstable.first().map_or(u64::MAX, |first| first.index);
        let stable = self.raft.store().after(self.applied.index);
        stable.take_while(move |entry| entry.index < end).chain(unstable)
    }

    fn has_skip_in_log(&self) -> bool {
        self.undecodable().is_some_and(|index| self.unapplied().any(|it| entry::skips(it, index)))
    }

    /// Takes an operator's order to skip the entry at `index`, if it has halted there.
    pub fn order_skip(&mut self, index: u64, cx: &Context) {
        if let (true, Some(halted)) = (self.undecodable() == Some(index), &mut self.halted)
            && halted.skip_ordered_at.is_none_or(|at| cx.ticks - at >= SKIP_ORDER_TICKS.end)
            && !halted.has_imported
        {
            tracing::warn!(shard = %self.shard, index, "an operator has ordered an entry skipped");
            halted.skip_ordered_at = Some(cx.ticks);
            self.copier.drop_offer();
        }
    }

    fn ask_for_state(&self, cx: &mut Context) {
        let backlog = self.halted.as_ref().map(|halted| &halted.backlog);
        let entry = backlog.and_then(VecDeque::front).filter(|_| !self.copier.is_catching_up());
        let Some(&Entry { term, index, .. }) = entry else { return };
        for peer in self.peers(cx) {
            self.send(peer, Message::WantState(LogEnd { term, index }), cx);
        }
    }

    /// There may be no leader left to tell this replica that `entry` has committed.
    pub(crate) fn serve_state(&mut self, peer: NodeId, entry: LogEnd, cx: &mut Context) {
        self.note_commit(entry);
        if self.applied >= entry && !self.has_diverged() {
            self.comparison.note_change();
            self.send(peer, Message::State(self.checkpoint()), cx);
        }
    }

    pub(crate) fn note_commit(&mut self, end: LogEnd) {
        // To Raft, an entry that it lacks has term zero.
        if end.term > 0 {
            self.raft.raft.raft_log.maybe_commit(end.index, end.term);
        }
    }

    /// Whether a peer's state can take the place of this replica's, with the slices that are here.
    pub(crate) fn may_adopt(&mut self, state: &ShardState, end: LogEnd, cx: &mut Context) -> bool {
        let may_be_foreign =
            |&past: &_| state.lineage.rules_out(end, past) || state.lineage.has_forgotten(past);
        if let Some(past) = self.rejoin.past().filter(may_be_foreign) {
            self.halt(Halt::Diverged { index: past.end.index }, cx);
        }
        let is_news = |index: &&u64| !self.state.skipped.contains(index);
        let has_imported = self.halted.as_ref().is_some_and(|halted| halted.has_imported);
        // A restart goes back to a checkpoint, so it may have applied all that is in its log.
        let may_have_applied = |&&index: &&u64| match self.undecodable() {
            Some(halted_at) if !has_imported => index < halted_at,
            _ => index <= self.log_end().index,
        };
        if let Some(&index) = state.skipped.iter().filter(is_news).find(may_have_applied) {
            self.halt(Halt::Diverged { index }, cx);
        }
        let Some(index) = self.undecodable() else { return self.halted.is_none() };
        // If a skip commits, somebody must be left who has not applied the entry.
        if end.index < index || self.has_skip_in_log() && !state.skipped.contains(&index) {
            return false;
        }
        self.halted.as_mut().expect("it has an undecodable entry").skip_ordered_at = None;
        true
    }

    /// Whether the entries that wait reach `end`, so that a state as of there can be installed.
    pub(crate) fn backlog_reaches(&self, end: LogEnd) -> bool {
        let last = self.halted.as_ref().and_then(|halted| halted.backlog.back());
        last.is_some_and(|last| last.index >= end.index)
    }

    /// Whether to refuse entries, because too many wait and those are enough to be mended.
    pub(crate) fn is_backlog_full(&self, cx: &Context) -> bool {
        self.halted.as_ref().is_some_and(|halted| halted.backlog_bytes > cx.tuning.backlog_bytes)
            && self.copier.offered().is_some_and(|end| self.backlog_reaches(end))
    }

    /// Goes on from a peer's state, whose slices are here. Raft's own way to install a snapshot
    /// would drop the later entries, which this replica has acknowledged.
    pub(crate) fn resume_from(&mut self, state: ShardState, at: StoredSnapshot, cx: &mut Context) {
        let mut backlog = self.end_halt().map(|halted| halted.backlog).unwrap_or_default();
        backlog.retain(|entry| entry.index > at.end.index);
        self.step_down();
        self.reconfigure(&state.members);
        self.state.edit(|it| *it = state);
        self.applied = at.end;
        self.raft.advance_apply_to(at.end.index);
        self.raft.mut_store().shrink(at.end.index, 0);
        cx.store.checkpoint(self.shard, at);
        self.trim_store(cx);
        self.apply_committed(backlog.into(), cx);
    }

    /// Notes that a peer's state has taken it past the entry, if it had halted.
    pub(crate) fn end_halt(&mut self) -> Option<Halted> {
        let halted = self.halted.take()?;
        tracing::warn!(shard = %self.shard, "this replica has been mended from a peer");
        self.mends += 1;
        Some(halted)
    }

    /// Whether it has diverged, and another replica leads, which so has every committed entry.
    pub fn wants_rebuild(&self, cx: &Context) -> bool {
        self.has_diverged() && self.leader().is_some_and(|leader| leader != cx.me)
    }

    /// Its successor, once the store has forgotten the shard. That one knows how much it has lost.
    pub fn rebuild(self, cx: &mut Context) -> Self {
        tracing::warn!(shard = %self.shard, "deleting this replica, to copy it anew from its peers");
        let ballot = DurableRaftState { committed: None, ..self.ballot.0 };
        let lost_through = self.lost().max(Some(self.log_end()));
        cx.store.set_ballot(self.shard, ballot);
        let disk = RecoveredShard { ballot, lost_through, ..RecoveredShard::default() };
        let founders = cx.placement(self.shard).founders.clone();
        Self { mends: self.mends + 1, ..Self::new(self.shard, &founders, disk, cx) }
    }
}
