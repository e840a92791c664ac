//! Hands each of a peer's messages to the part that it is for. Those that were sent before either side restarted are ignored.

use raft::eraftpb::MessageType;
use tagline_log::NodeId;

use super::Replica;
use crate::context::Context;
use crate::peer::message::{Message, PeerMessage};
use crate::replica::disk_full::admission::drop_backlog_if_full;
use crate::replica::disk_full::early_trim::serve_trims;

impl Replica {
    pub fn handle_peer_message(&mut self, from: NodeId, letter: PeerMessage, cx: &mut Context) {
        if self.links.note_incarnation(from, letter.from) {
            self.witness.note_incarnation(from, letter.from, cx.time());
            self.log.forget_progress(from);
            self.fetcher.forget_lacks_of(from);
            self.leadership.iter_mut().for_each(|it| it.copies.forget(from));
            self.elections.note_restart(from, cx.me);
            self.consistency_check.note_change();
        }
        match letter.message {
            _ if !letter.message.is_in_range() || !self.links.check_counts(from, &letter, cx) => {}
            _ if self.recovery.is_held() => {}
            _ if self.clean_stop.is_stopping() && letter.to != Some(self.links.incarnation()) => {}
            _ if self.clean_stop.is_stopping() => {
                if self.clean_stop.handle_message(from, &letter.message) {
                    let Self { log, links, rejoin, writes, .. } = self;
                    self.clean_stop.send_stop_record(log, links, rejoin, writes, cx);
                }
            }
            Message::Poll { outline, .. }
                if self.links.is_in_conflict(from) || self.log.conflicts_with(&outline) =>
            {
                self.note_conflict(from);
                self.links.send(from, Message::Conflict, cx);
            }
            Message::Poll { round, least_term, .. } => {
                self.answer_poll(from, round, least_term, cx)
            }
            Message::Introduce => {}
            _ if letter.to != Some(self.links.incarnation()) => {
                self.links.send(from, Message::Introduce, cx)
            }
            _ if self.links.is_in_conflict(from) => {}
            Message::Conflict if self.rejoin.former_addressees(&self.log, cx).contains(&from) => {}
            Message::Report { report, .. }
                if !report.is_leader
                    && self.rejoin.former_addressees(&self.log, cx).contains(&from) => {}
            Message::Conflict => self.note_conflict(from),
            Message::Report { report, .. } if self.log.conflicts_with(&report.outline) => {
                self.note_conflict(from);
                self.links.send(from, Message::Conflict, cx);
            }
            // A newer topology may name other holders. It is on its way, and so is the next poll.
            Message::Report { report, .. } if report.topology_version > cx.topology.version => {}
            Message::Report { round, mut report } => {
                // The disk may have been exchanged for one that the witness is too far behind to tell.
                report.stop.take_if(|stop| self.log.conflicts_with(&stop.outline));
                self.recovery.note_successor(&report, &self.log, cx);
                let request = report.disks.request_for(cx.me, self.log.disk);
                self.rejoin.handle_report(from, round, *report);
                self.conclude_poll(cx);
                if self.rejoin.may_ask_for_enrolment(&self.log.state.members, cx.topology.format())
                {
                    self.links.send(from, Message::Enrol(request), cx);
                }
            }
            Message::Copy { id, past, tags, .. } if !self.confirms_past(from, past, cx) => {
                let lack = self.tell_of_lack(id, &tags, cx);
                self.links.send(from, lack.unwrap_or(Message::Copied { id, page: None }), cx)
            }
            Message::Copy { id, tags, through, doublings, page_bytes, .. } => {
                self.serve_copy((from, id), tags, through, (doublings, page_bytes), cx)
            }
            Message::Copied { id, page } if self.backfill.awaits(id) => {
                self.handle_backfill_page(page, cx)
            }
            Message::Copied { id, page } => self.handle_copied(id, page, cx),
            Message::Lacks { id, .. } if self.backfill.awaits(id) => {
                self.backfill.handle_lack(&mut cx.catch_up_throttle)
            }
            Message::Lacks { id, through } => self.fetcher.handle_lack(from, id, through),
            Message::WhichIncarnation(node) => self.links.send(
                from,
                Message::IncarnationOf(node, self.links.incarnation_of(node)),
                cx,
            ),
            Message::IncarnationOf(node, incarnation) => {
                self.witness.note_third(node, incarnation, cx.time())
            }
            Message::WantTrims { past } if !self.confirms_past(from, past, cx) => {}
            Message::WantTrims { .. } => serve_trims(from, &self.log, &self.links, cx),
            Message::RuledOut(entry) => self.handle_ruled_out(entry, cx),
            Message::Trims { applied, trims, retired } => {
                self.handle_trims(applied, trims, &retired, cx)
            }
            _ if !self.rejoin.is_cleared() => {}
            Message::Stopping { record, token } => self.witness.record_stop(
                from,
                (record, token),
                &self.log,
                &self.links,
                &self.rejoin,
                cx,
            ),
            Message::StopToken(_) | Message::StopRecorded => {}
            Message::Receiving => {
                self.log.note_presence(from);
                if self.leadership.is_some() {
                    self.follower_watch.note_answer(from);
                }
            }
            Message::Straining => self.elections.handle_straining(from, &self.log, cx),
            Message::Snapshot { term, checkpoint } => {
                self.handle_snapshot(from, Some(term), checkpoint, cx)
            }
            Message::WantState(entry) => self.serve_state(from, entry, cx),
            Message::State(_) if self.log.undecodable().is_none() => {}
            Message::State(checkpoint) => self.handle_snapshot(from, None, checkpoint, cx),
            Message::Digest { index, digest, wants_reply } => {
                self.handle_digest(from, index, digest, wants_reply, cx)
            }
            Message::Keepalive { term, commit, period_ticks } => {
                self.handle_keepalive(from, (term, commit), period_ticks, cx)
            }
            Message::Behind(index) => self.writes.handle_behind(from, index, &self.log),
            Message::Whole(changes) => {
                self.leadership.iter_mut().for_each(|it| it.copies.handle_whole(from, changes, cx))
            }
            Message::Deferring => self.handle_deferring(from, cx),
            Message::Hurry(term) if term < self.log.term() => {}
            Message::Hurry(_) => self.backfill.hurry(cx.ticks),
            Message::HasSnapshot(term) => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.handle_has_snapshot(
                        (from, term),
                        &self.fetcher,
                        &self.log,
                        &self.links,
                        &self.follower_watch,
                        cx,
                    )
                }
            }
            Message::Awaited(term) => self.handle_awaited(term, cx),
            Message::Enrol(request) => self.handle_enrol(from, request, cx),
            Message::Superseded(at) => _ = self.leave_if_superseded(at, cx),
            Message::Wake => self.elections.wake(&mut self.log),
            Message::Needed => self.disk_admission.handle_needed(cx),
            Message::Raft(message) => {
                let (voter, is_copying) = (message.voter, message.is_copying);
                if let Some(mut message) = message.unpack(from, cx.me)
                    && self.check_disks(&message, voter, cx)
                {
                    drop_backlog_if_full(&mut message, &self.log, cx);
                    if self.is_newcomer_out_of_room(cx) {
                        message.entries.clear();
                    }
                    if let Some(leadership) = &mut self.leadership {
                        leadership.copies.handle_answer(&mut message, is_copying, &self.log);
                    }
                    if message.msg_type == MessageType::MsgHeartbeatResponse {
                        self.writes.note_heartbeat_answer(from, cx);
                    }
                    if matches!(
                        message.msg_type,
                        MessageType::MsgHeartbeatResponse | MessageType::MsgAppendResponse
                    ) && self.leadership.is_some()
                    {
                        self.follower_watch.note_answer(from);
                    }
                    self.step(message, cx);
                }
            }
        }
    }
}
