//! A replica's messages, in and out. Those that were sent before either side restarted are ignored.

use raft::eraftpb::{self, MessageType};
use tagline_log::NodeId;

use super::Replica;
use crate::context::Context;
use crate::peer::message::{Message, PeerMessage, RaftMessage};

impl Replica {
    pub fn handle_peer_message(&mut self, from: NodeId, letter: PeerMessage, cx: &mut Context) {
        if self.rejoin.note_incarnation(from, letter.from, cx.time()) {
            self.forget_progress(from);
            self.copier.forget_lacks_of(from);
            self.wholeness.forget(from);
            self.elections.note_restart(from, cx.me);
            self.comparison.note_change();
        }
        match letter.message {
            _ if !letter.message.is_in_range() || !self.check_counts(from, &letter, cx) => {}
            _ if self.rejoin.is_held() => {}
            _ if self.rejoin.is_stopping() && letter.to != Some(self.rejoin.incarnation()) => {}
            _ if self.rejoin.is_stopping() => self.handle_while_stopping(from, &letter.message, cx),
            Message::Poll { outline, .. }
                if self.is_in_conflict(from) || self.conflicts_with(&outline) =>
            {
                self.note_conflict(from);
                self.send(from, Message::Conflict, cx);
            }
            Message::Poll { round, least_term, .. } => {
                self.answer_poll(from, round, least_term, cx)
            }
            Message::Introduce => {}
            _ if letter.to != Some(self.rejoin.incarnation()) => {
                self.send(from, Message::Introduce, cx)
            }
            _ if self.is_in_conflict(from) => {}
            Message::Conflict if self.former_addressees(cx).contains(&from) => {}
            Message::Report { report, .. }
                if !report.is_leader && self.former_addressees(cx).contains(&from) => {}
            Message::Conflict => self.note_conflict(from),
            Message::Report { report, .. } if self.conflicts_with(&report.outline) => {
                self.note_conflict(from);
                self.send(from, Message::Conflict, cx);
            }
            // A newer topology may name other holders. It is on its way, and so is the next poll.
            Message::Report { report, .. } if report.topology_version > cx.topology.version => {}
            Message::Report { round, mut report } => {
                // The disk may have been exchanged for one that the witness is too far behind to tell.
                report.stop.take_if(|stop| self.conflicts_with(&stop.outline));
                self.note_successor(&report, cx);
                let request = report.disks.request_for(cx.me, self.disk);
                self.rejoin.handle_report(from, round, *report);
                self.conclude_poll(cx);
                if !self.is_enrolled() {
                    self.send(from, Message::Enrol(request), cx);
                }
            }
            Message::Copy { id, past, tags, .. } if !self.confirms_past(from, past, cx) => {
                let lack = self.tell_of_lack(id, &tags, cx);
                self.send(from, lack.unwrap_or(Message::Copied { id, page: None }), cx)
            }
            Message::Copy { id, tags, through, doublings, page_bytes, .. } => {
                self.serve_copy((from, id), tags, through, (doublings, page_bytes), cx)
            }
            Message::Copied { id, page } if self.backfill.awaits(id) => {
                self.handle_backfill_page(page, cx)
            }
            Message::Copied { id, page } => self.handle_copied(id, page, cx),
            Message::Lacks { id, .. } if self.backfill.awaits(id) => {
                self.backfill.handle_lack(&mut cx.copy_pacer)
            }
            Message::Lacks { id, through } => self.copier.handle_lack(from, id, through),
            Message::WhichIncarnation(node) => {
                self.send(from, Message::IncarnationOf(node, self.rejoin.incarnation_of(node)), cx)
            }
            Message::IncarnationOf(node, incarnation) => {
                self.rejoin.witness().note_third(node, incarnation, cx.time())
            }
            Message::WantTrims { past } if !self.confirms_past(from, past, cx) => {}
            Message::WantTrims { .. } => self.serve_trims(from, cx),
            Message::RuledOut(entry) => self.handle_ruled_out(entry, cx),
            Message::Trims { applied, trims, retired } => {
                self.handle_trims(applied, trims, &retired, cx)
            }
            _ if !self.rejoin.is_cleared() => {}
            Message::Stopping { record, token } => self.record_stop(from, record, token, cx),
            Message::StopToken(_) | Message::StopRecorded => {}
            Message::Receiving => {
                self.note_presence(from);
                self.note_answer(from);
            }
            Message::Straining => self.handle_straining(from, cx),
            Message::Snapshot { term, checkpoint } => {
                self.handle_snapshot(from, Some(term), checkpoint, cx)
            }
            Message::WantState(entry) => self.serve_state(from, entry, cx),
            Message::State(_) if self.undecodable().is_none() => {}
            Message::State(checkpoint) => self.handle_snapshot(from, None, checkpoint, cx),
            Message::Digest { index, digest, wants_reply } => {
                self.handle_digest(from, index, digest, wants_reply, cx)
            }
            Message::Keepalive { term, commit, period_ticks } => {
                self.handle_keepalive(from, (term, commit), period_ticks, cx)
            }
            Message::Behind(index) => self.handle_behind(from, index),
            Message::Whole(changes) => self.wholeness.handle_whole(from, changes, cx),
            Message::Deferring => self.handle_deferring(from, cx),
            Message::Hurry(term) if term < self.raft.raft.term => {}
            Message::Hurry(_) => self.backfill.hurry(cx.ticks),
            Message::HasSnapshot(term) => self.handle_has_snapshot(from, term, cx),
            Message::Awaited(term) => self.handle_awaited(term, cx),
            Message::Enrol(request) => self.handle_enrol(from, request, cx),
            Message::Superseded(at) => _ = self.leave_if_superseded(at, cx),
            Message::Wake => self.wake(),
            Message::Needed => self.handle_needed(cx),
            Message::Raft(message) => {
                let (voter, is_copying) = (message.voter, message.is_copying);
                if let Some(mut message) = message.unpack(from, cx.me)
                    && self.check_disks(&message, voter, cx)
                {
                    self.drop_backlog_if_full(&mut message, cx);
                    if self.is_newcomer_out_of_room(cx) {
                        message.entries.clear();
                    }
                    if let Some(leadership) = &mut self.leadership {
                        let committed = self.raft.raft.raft_log.committed;
                        leadership.copying.handle_message(&mut message, is_copying, committed);
                    }
                    if message.msg_type == MessageType::MsgHeartbeatResponse {
                        self.writes.note_heartbeat_answer(from, cx);
                    }
                    if matches!(
                        message.msg_type,
                        MessageType::MsgHeartbeatResponse | MessageType::MsgAppendResponse
                    ) {
                        self.note_answer(from);
                    }
                    self.step(message, cx);
                }
            }
        }
    }

    /// The peer has restarted, perhaps on an older disk: find out afresh what it has.
    fn forget_progress(&mut self, peer: NodeId) {
        let (raft, id) = (&mut self.raft.raft, u64::from(peer.0));
        let next = raft.raft_log.last_index() + 1;
        if let Some(progress) = raft.mut_prs().get_mut(id) {
            progress.become_probe();
            (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, next);
        }
        let is_stale =
            |it: &eraftpb::Message| it.to == id && it.msg_type == MessageType::MsgHeartbeat;
        raft.msgs.retain(|message| !is_stale(message));
    }

    pub(super) fn send(&self, to: NodeId, message: Message, cx: &mut Context) {
        self.post(to, self.letter(to, message), cx);
    }

    pub(super) fn post(&self, to: NodeId, mut letter: PeerMessage, cx: &mut Context) {
        self.fill_counts(to, &mut letter);
        cx.send(to, letter.message.route(), self.shard, letter);
    }

    pub(super) fn letter(&self, to: NodeId, message: Message) -> PeerMessage {
        PeerMessage {
            from: self.rejoin.incarnation(),
            to: self.rejoin.incarnation_of(to),
            count: 0,
            echo: 0,
            message,
        }
    }

    /// Addresses one of Raft's messages to the incarnation that Raft had in mind.
    pub(super) fn address(&self, message: eraftpb::Message) -> Option<(NodeId, PeerMessage)> {
        let to = NodeId(message.to as u32);
        let message = match message.msg_type {
            MessageType::MsgSnapshot => {
                Message::Snapshot { term: message.term, checkpoint: self.checkpoint() }
            }
            _ => {
                let mut packed = RaftMessage::pack(message, self.disk)?;
                packed.is_copying = self.is_backfilling();
                Message::Raft(packed)
            }
        };
        Some((to, self.letter(to, message)))
    }
}
