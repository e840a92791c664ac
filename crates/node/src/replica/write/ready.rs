//! Raft's output: entries go to the disk and to the followers at the same time, acknowledgements
//! wait for the disk, and committed entries are applied.

use raft::eraftpb::{Entry, MessageType};
use tagline_log::phases::Phase;
use tagline_log::shard::{Effect, Proposal, ShardState};
use tagline_log::{Command, Halt, LogEnd, NodeId};
use tagline_store::DurableRaftState;

use super::entry::{self, Decoded, Payload};
use super::raft_log;
use super::sync_queue::Unsynced;
use crate::context::Context;
use crate::deferred_apply::locate;
use crate::peer::message::{PeerMessage, to_stored};
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::write::Writes;

/// A follower is away once it has been silent for this long.
const AWAY_TICKS: u64 = 100;

impl Writes {
    /// Sends a follower entries, now or at the next tick.
    fn post_entries(
        &mut self,
        follower: NodeId,
        message: PeerMessage,
        log: &ReplicatedLog,
        links: &PeerLinks,
        cx: &mut Context,
    ) {
        if self.deferred_sends.can_spare(follower, log.raft.raft.prs(), &log.state.members, cx) {
            return self.deferred_sends.hold(follower, message);
        }
        self.release_held(Some(follower), links, cx);
        links.post(follower, message, cx);
    }

    /// Sends what was held back for one follower, or for all.
    pub(crate) fn release_held(
        &mut self,
        follower: Option<NodeId>,
        links: &PeerLinks,
        cx: &mut Context,
    ) {
        while let Some((to, message)) = self.deferred_sends.release(follower) {
            links.post(to, message, cx);
        }
    }

    pub(crate) fn handle_behind(&mut self, sender: NodeId, committed: u64, log: &ReplicatedLog) {
        if log.leader() == Some(sender) {
            self.behind = LogEnd { term: log.term(), index: committed };
        }
    }

    /// Whether its leader has found it overdue, and it has yet to apply what was committed then.
    pub(crate) fn is_behind(&self, log: &ReplicatedLog) -> bool {
        self.behind.term == log.term() && log.applied.index < self.behind.index
    }

    /// Whether its disk keeps it from applying entries or from reading, although it answers its peers.
    pub(crate) fn is_disk_hung(&self, cx: &Context) -> bool {
        cx.health.vitals.has_hung_read || self.unsynced.is_hung(cx.time())
    }
}

impl Replica {
    /// The first part of a flush: the writes and messages that commits wait for. A flush must follow
    /// before any more input, so no rule meets entries that are handed out and not applied.
    pub fn replicate(&mut self, cx: &mut Context) {
        assert!(self.writes.committed.is_empty(), "a flush has applied what had committed");
        self.release_synced(cx);
        self.accept_offer(cx);
        loop {
            self.propose(cx);
            if let Some(leadership) = &mut self.leadership {
                leadership.hand_over(&mut self.log, cx);
            }
            if !self.log.raft.has_ready() {
                break;
            }
            self.write_and_send(cx);
        }
    }

    /// Whether [`Self::replicate`] has left entries to apply.
    pub fn has_committed(&self) -> bool {
        !self.writes.committed.is_empty()
    }

    /// Whether it leads, and has entries to apply.
    pub fn has_clients_to_answer(&self, cx: &Context) -> bool {
        self.leading_term().is_some()
            && (self.has_committed() || self.next_early_entry(cx).is_some())
    }

    /// Does all of one round of Raft's output at once.
    pub(crate) fn handle_ready(&mut self, cx: &mut Context) {
        self.write_and_send(cx);
        self.apply_waiting(cx);
    }

    fn write_and_send(&mut self, cx: &mut Context) {
        let mut ready = self.log.raft.ready();
        let mut mark = self.writes.unsynced.last_mark();

        let ballot = DurableRaftState {
            term: self.log.term(),
            vote: self.log.raft.raft.vote,
            ..self.log.ballot.0
        };
        if ballot != self.log.ballot.0 {
            cx.store.set_ballot(self.log.shard, ballot);
            self.log.ballot = (ballot, cx.store.written());
        }
        if !ready.snapshot().is_empty() {
            self.install_snapshot(cx);
        }
        let entries = ready.take_entries();
        let bytes = entries.iter().map(raft_log::weight).sum();
        if !entries.is_empty() {
            for entry in &entries {
                match entry::value_log_key(entry) {
                    Some(key) => {
                        cx.store.append_to_value_log(self.log.shard, to_stored(entry), key)
                    }
                    None => cx.store.append(self.log.shard, vec![to_stored(entry)]),
                }
            }
            self.log.raft.mut_store().append(entries);
            cx.sync_gathering.note_entries(self.log.shard, cx.time());
        }
        if ready.must_sync() {
            mark = cx.store.written();
        }

        // A leader's messages and a heartbeat's answer promise nothing about this disk's entries.
        let (is_leader, has_ballot) =
            (!ready.messages().is_empty(), self.log.ballot.1 <= cx.store.synced());
        let mut messages = Vec::new();
        for mut message in ready.take_messages().into_iter().chain(ready.take_persisted_messages())
        {
            let is_free = is_leader || message.msg_type == MessageType::MsgHeartbeatResponse;
            let is_append = message.msg_type == MessageType::MsgAppend;
            if is_append {
                self.disk_admission.fit_append(&mut message, &self.log, &self.follower_watch, cx);
            }
            if message.msg_type == MessageType::MsgHeartbeat {
                self.writes.deferred_sends.note_heartbeat(NodeId(message.to as u32), cx);
            }
            match self.links.address(message, &self.log) {
                Some((to, message)) if is_free && has_ballot && is_append => {
                    self.writes.post_entries(to, message, &self.log, &self.links, cx)
                }
                Some((to, message)) if is_free && has_ballot => self.links.post(to, message, cx),
                addressed => messages.extend(addressed),
            }
        }
        self.writes.unsynced.push(Unsynced {
            mark,
            number: ready.number(),
            bytes,
            written_at: cx.time(),
            messages,
        });

        let committed = ready.take_committed_entries().into_iter();
        self.writes.committed.extend(committed.skip_while(|it| it.index <= self.log.applied.index));
        self.log.raft.advance_append_async(ready);
        // Entries wait only while nothing but clients and readers depends on them.
        let is_steady = self.is_caught_up()
            && self.log.term() == self.log.applied.term
            && self.writes.committed.iter().all(entry::is_proposal);
        if !is_steady {
            self.apply_waiting(cx);
        }
        self.follow_role(cx);
        self.release_synced(cx);
    }

    /// Applies what has committed. True if there was anything.
    pub(crate) fn apply_waiting(&mut self, cx: &mut Context) -> bool {
        let had_committed = self.has_committed();
        if had_committed {
            let committed = std::mem::take(&mut self.writes.committed);
            self.apply_committed(committed, cx);
        }
        if !self.apply_early(cx) && !had_committed {
            return false;
        }
        self.follow_role(cx);
        self.release_synced(cx);
        true
    }

    pub(crate) fn release_synced(&mut self, cx: &mut Context) {
        while let Some(done) = self.writes.unsynced.pop_synced(cx.store.synced()) {
            if done.bytes > 0 {
                Phase::Sync.observe(cx.time() - done.written_at);
            }
            if done.bytes > 0 && self.log.raft.raft.promotable() && self.is_caught_up() {
                cx.catch_up_throttle.note_sync(cx.time() - done.written_at);
            }
            self.log.raft.on_persist_ready(done.number);
            done.messages.into_iter().for_each(|(to, message)| self.links.post(to, message, cx));
        }
        // Raft is told here of all that was applied, since an entry or a snapshot counts only once it is durable.
        let durable = self.log.applied.index.min(self.log.persisted());
        if durable > self.log.raft.raft.raft_log.applied {
            self.log.raft.advance_apply_to(durable);
            // A new member gets a snapshot. Midway through the raft_log it might believe in a group of the
            // past, in which it was a voter and that no longer has a say.
            if self.log.state.members.changes > 0 {
                self.log.raft.mut_store().shrink(1, 0);
            }
        }
    }

    /// Applies the next entry. If it makes no sense, nothing is changed and the result is false.
    pub(crate) fn apply(&mut self, entry: &Entry, cx: &mut Context) -> bool {
        let Some(decoded) = entry::decode(entry) else { return false };
        match &decoded {
            Decoded::Payload(Payload::Begin(_)) if entry.term == self.log.applied.term => {
                return false;
            }
            Decoded::Payload(Payload::Format(format)) if *format > cx.topology.format() => {
                return false;
            }
            _ => self.log.advance_to(entry),
        }
        match decoded {
            Decoded::Payload(Payload::Begin(_)) => {}
            Decoded::Payload(Payload::Format(format)) => {
                self.log.state.edit(|it| it.format = it.format.max(format))
            }
            Decoded::Payload(Payload::Enrol((node, disk))) => {
                self.log.state.edit(|it| it.disks.enrol(node, disk, self.log.applied))
            }
            Decoded::Change(change, version) => self.log.apply_change(&change, version),
            Decoded::Payload(Payload::Proposal(proposal) | Payload::Values(_, proposal)) => {
                self.apply_proposal(proposal, entry, cx)
            }
            Decoded::Payload(Payload::ColdStart(proposal)) => {
                self.log.state.edit(ShardState::start_cold);
                self.apply_proposal(proposal, entry, cx)
            }
            Decoded::Payload(Payload::Compare) => self.take_digest(cx),
            Decoded::Payload(Payload::Remains(remains)) => {
                self.log.state.edit(|it| remains.apply(it))
            }
            Decoded::Payload(Payload::Skip(index)) if self.log.state.skipped.contains(&index) => {}
            Decoded::Payload(Payload::Skip(index)) => self.halt(Halt::Diverged { index }, cx),
        }
        true
    }

    fn apply_proposal<'a>(
        &mut self,
        proposal: Proposal<&'a [u8]>,
        entry: &'a Entry,
        cx: &mut Context,
    ) {
        // Ticks never stop, and must not keep an idle shard busy with what follows a change.
        if proposal.commands.iter().any(|command| !matches!(command, Command::Tick(_))) {
            self.consistency_check.note_change();
            self.writes.changed_index = entry.index;
        }
        if self.can_defer(&proposal, cx) {
            return self.defer(proposal, entry, cx);
        }
        let Self { log: ReplicatedLog { shard, state, .. }, subscriptions, .. } = self;
        let (mut indexer, index) =
            (cx.store.indexer(*shard, entry.index), &mut **cx.store.shard_index(*shard));
        let (outcomes, effects) = state.apply(proposal, |batch_start, slices| {
            subscriptions.push(batch_start, slices, &entry.data);
            indexer.index(index, slices[0].tag, locate(slices, &entry.data));
        });
        let mut has_trimmed = false;
        for effect in effects {
            has_trimmed |= matches!(effect, Effect::Trimmed(..) | Effect::Retired(_));
            match effect {
                Effect::Trimmed(tag, through) => cx.store.trim(*shard, tag, through),
                Effect::Retired(spaces) => {
                    subscriptions.retire(&spaces, cx);
                    cx.store.retire(*shard, &spaces);
                }
                Effect::Admitted(tag, guest) => subscriptions.introduce(tag, guest),
                Effect::OffsetsSkipped => subscriptions.tell_gaps(state),
                Effect::Moved(moved) => subscriptions.forward(moved),
            }
        }
        // The store may keep a trim without a cut, and another history may never have made it.
        if has_trimmed {
            self.history.remember_applied(&mut self.log, cx);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.answer(outcomes, &self.log, cx);
        }
    }

    /// Whether no client, reader or repair can tell if a proposal is applied later.
    fn can_defer(&self, proposal: &Proposal<&[u8]>, cx: &Context) -> bool {
        self.leadership.is_none()
            && self.subscriptions.is_empty()
            && self.is_caught_up()
            && cx.store.is_whole(self.log.shard)
            && self.log.state.can_defer(proposal, cx.tuning.backlog_bytes / 8)
    }

    fn defer(&mut self, proposal: Proposal<&[u8]>, entry: &Entry, cx: &mut Context) {
        let is_trim = |it: &Command<_>| matches!(it, Command::Trim(_) | Command::Expire { .. });
        if proposal.commands.iter().any(is_trim) {
            cx.store.expect_trims();
            self.history.remember_applied(&mut self.log, cx);
        }
        let index =
            (cx.store.indexer(self.log.shard, entry.index), cx.store.shard_index(self.log.shard));
        if let Some(job) =
            self.log.state.defer(proposal, &entry.data, index, cx.tuning.apply_job_bytes)
        {
            cx.start_applying(self.log.shard, job);
        }
    }

    /// Keeps a little of the tail for whoever leads next, and much more for a follower in need.
    ///
    /// A follower that is away gets only this shard's share. When it is back, all shards send it their entries at once
    /// over one link, and what does not fit in that link's queue is sent again and again. A copy is paced instead.
    pub(crate) fn shrink_tail(&mut self, cx: &Context) {
        let raft = &self.log.raft.raft;
        let applied = raft.raft_log.applied;
        let (mut on_all, mut on_all_present) = (applied, applied);
        for (&id, progress) in raft.prs().iter().filter(|_| self.leadership.is_some()) {
            on_all = on_all.min(progress.matched);
            if cx.silence_ticks(NodeId(id as u32)) <= AWAY_TICKS {
                on_all_present = on_all_present.min(progress.matched);
            }
        }
        let (tail, most_bytes) = (self.log.raft.mut_store(), cx.tuning.backlog_bytes);
        tail.shrink(on_all, most_bytes / 16);
        tail.shrink(on_all_present, most_bytes / cx.led_shards.clamp(1, 16));
        tail.shrink(applied, most_bytes);
    }
}
