//! Clean stops, after which a replica of three needs only one peer to come back.
//!
//! A returning replica must learn what it may have acknowledged and voted for, and normally only
//! both peers together can tell it. One that is about to stop can simply say: it leaves Raft for
//! good, and gives its last term and the end of its log to *one* peer, the witness. The witness
//! keeps that record in memory, and shows it only to the next incarnation that it hears from.
//!
//! No incarnation can take part without the witness's answer, whether it relies on the record or on both
//! peers. So the record is current for the incarnation that gets it, and nothing is assumed of the disk.
//! That holds only while the group stays the same, so the record is void once the witness has stored
//! an entry that replaces the group. Until then, neither a learner nor a joint group lets anything
//! be decided without two of the three.
//!
//! A recovery lets an incarnation in without the witness, though, and a witness that is still running halts only
//! once it hears of that. So it also watches the third replica, and gives the record up whenever the
//! other two may have been together out of its sight: see [`Stop::may_have_missed_a_life`].

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_log::NodeId;

use super::poll::RejoinState;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, StopRecord};
use crate::replica::Replica;

/// If the process is still running after so long, the replica comes back as a new incarnation.
const STOP_TICKS: u64 = 500;
/// How often a witness asks the third replica whether it has heard of another incarnation.
const WATCH_TICKS: u64 = 10;
/// No node is started, vouched for, stopped and restored from a backup within this time.
const LONGEST_LAPSE: Duration = Duration::from_secs(2);
/// A connection that closes this soon after an answer shows that the process has ended. A later one
/// may only have been given up.
const PROMPT_CLOSE: Duration = Duration::from_millis(500);

/// The state of a replica that has left Raft, and is about to stop.
pub(crate) struct Stopping {
    /// It is never changed. Of two witnesses, one might miss the next incarnation.
    witness: NodeId,
    token: Option<u64>,
    is_recorded: bool,
    since_tick: u64,
}

/// The records that this replica keeps for its peers.
#[derive(Default)]
pub(crate) struct Witness {
    /// Rises whenever a peer is heard in another incarnation. A record must quote it, so one that was
    /// delayed until after its sender's next incarnation began is refused.
    token: u64,
    stops: BTreeMap<NodeId, Stop>,
}

struct Stop {
    record: StopRecord,
    incarnation: Incarnation,
    /// The first other incarnation of that peer that was heard afterwards.
    successor: Option<Incarnation>,
    third: NodeId,
    /// When the third replica last answered, or else when the record was made.
    answered_at: Duration,
    /// Whether it has answered at all, and has not been seen to end since.
    is_third_running: bool,
    /// When the witness itself last ran.
    ticked_at: Duration,
}

impl Stop {
    /// Whether the witness has been frozen, or has lost touch with a third replica that was running.
    fn may_have_missed_a_incarnation(&self, now: Duration) -> bool {
        let since = if self.is_third_running { self.answered_at } else { self.ticked_at };
        self.successor.is_none() && now.saturating_sub(since) > LONGEST_LAPSE
    }
}

impl Stopping {
    /// The witness, until it has the record.
    pub fn waiting_for(&self) -> Option<NodeId> {
        Some(self.witness).filter(|_| !self.is_recorded)
    }
}

impl Witness {
    pub fn note_incarnation(&mut self, peer: NodeId, incarnation: Incarnation, now: Duration) {
        self.token += 1;
        self.bind(peer, incarnation, now);
    }

    /// Takes in the third replica's answer about `peer`.
    pub fn note_third(&mut self, peer: NodeId, incarnation: Option<Incarnation>, now: Duration) {
        if let Some(stop) = self.stops.get_mut(&peer) {
            // If it was away for long, nobody knows what it has done meanwhile.
            stop.is_third_running = true;
            if !stop.may_have_missed_a_incarnation(now) {
                stop.answered_at = now;
            }
        }
        incarnation.into_iter().for_each(|incarnation| self.bind(peer, incarnation, now));
    }

    pub fn note_closed(&mut self, peer: NodeId, now: Duration) {
        for stop in self.stops.values_mut().filter(|stop| stop.third == peer) {
            stop.is_third_running &= now.saturating_sub(stop.answered_at) > PROMPT_CLOSE;
        }
    }

    pub fn forget_stops(&mut self) {
        self.stops.clear();
    }

    fn drop_doubtful(&mut self, now: Duration) {
        self.stops.retain(|_, stop| !stop.may_have_missed_a_incarnation(now));
    }

    fn bind(&mut self, peer: NodeId, incarnation: Incarnation, now: Duration) {
        self.drop_doubtful(now);
        if let Some(stop) = self.stops.get_mut(&peer).filter(|stop| stop.incarnation != incarnation)
        {
            stop.successor.get_or_insert(incarnation);
        }
    }
}

impl Replica {
    /// Leaves Raft, if that can make its return easier.
    pub fn prepare_to_stop(&mut self, cx: &mut Context) {
        if self.rejoin.continuity.stopping.is_none() {
            self.rejoin.continuity.stop_deferred_until = Some(cx.ticks + STOP_TICKS);
            self.stop_unless_deferred(cx);
        }
    }

    /// A change of voters that it has stored would soon void its record, so it sees that through.
    fn stop_unless_deferred(&mut self, cx: &mut Context) {
        let (members, upcoming) = (&self.state.members, self.upcoming_members());
        let is_changing = upcoming.joint.is_some() || upcoming.generation != members.generation;
        if is_changing && self.is_sound() {
            return;
        }
        self.rejoin.continuity.stop_deferred_until = None;
        if !self.is_sound_in_steady_trio(cx.me) {
            return;
        }
        let peers = self.state.members.voters.iter().copied().filter(|&peer| peer != cx.me);
        let witness = peers.min_by_key(|&it| (Some(it) != self.leader(), cx.silence_ticks(it)));
        let witness = witness.expect("a group of three has two peers");
        self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        self.rejoin.standing.withdraw();
        self.wake();
        self.rejoin.continuity.stopping =
            Some(Stopping { witness, token: None, is_recorded: false, since_tick: cx.ticks });
    }

    pub(crate) fn tick_stopping(&mut self, cx: &mut Context) {
        self.rejoin.continuity.stop_deferred_until.take_if(|until| cx.ticks >= *until);
        if self.rejoin.continuity.stop_deferred_until.is_some() {
            self.stop_unless_deferred(cx);
        }
        if self
            .rejoin
            .continuity
            .stopping
            .take_if(|it| cx.ticks >= it.since_tick + STOP_TICKS)
            .is_some()
        {
            (self.rejoin.incarnation, self.rejoin.standing) =
                (Incarnation(cx.rng.random()), RejoinState::new(cx.me, None));
        }
        self.send_stop_record(cx);
    }

    pub(crate) fn tick_witness(&mut self, cx: &mut Context) {
        self.rejoin.continuity.witness.drop_doubtful(cx.time());
        self.rejoin
            .continuity
            .witness
            .stops
            .values_mut()
            .for_each(|stop| stop.ticked_at = cx.time());
        for (&peer, stop) in &self.rejoin.continuity.witness.stops {
            let is_current = self.state.members.generation == stop.record.generation;
            if stop.successor.is_none() && is_current && cx.ticks.is_multiple_of(WATCH_TICKS) {
                self.send(stop.third, Message::WhichIncarnation(peer), cx);
            }
        }
    }

    fn send_stop_record(&mut self, cx: &mut Context) {
        let Some(Stopping { witness, token, is_recorded: false, .. }) =
            self.rejoin.continuity.stopping
        else {
            return;
        };
        // The next incarnation will back no log that ends before the record's, so its own disk must not.
        if self.writes.is_synced() && !self.raft.has_ready() {
            let term = self.raft.raft.term.max(self.rejoin.standing.abstain_through);
            let (end, generation) = (self.log_end(), self.state.members.generation);
            let record = StopRecord { term, end, generation, outline: self.outline() };
            self.send(witness, Message::Stopping { record, token }, cx);
        }
    }

    /// A replica that is stopping heeds only its witness's answers.
    pub(crate) fn handle_while_stopping(
        &mut self,
        from: NodeId,
        message: &Message,
        cx: &mut Context,
    ) {
        let Some(stopping) =
            self.rejoin.continuity.stopping.as_mut().filter(|it| it.witness == from)
        else {
            return;
        };
        match *message {
            Message::StopRecorded => stopping.is_recorded = true,
            Message::StopToken(token) if stopping.token < Some(token) => {
                stopping.token = Some(token);
                self.send_stop_record(cx);
            }
            _ => {}
        }
    }

    pub(crate) fn record_stop(
        &mut self,
        peer: NodeId,
        record: StopRecord,
        token: Option<u64>,
        cx: &mut Context,
    ) {
        if token != Some(self.rejoin.continuity.witness.token) {
            self.send(peer, Message::StopToken(self.rejoin.continuity.witness.token), cx);
        } else if self.is_current(record, cx.me) {
            let mut voters = self.state.members.old_group().iter().copied();
            let third = voters.find(|&it| it != peer && it != cx.me).expect("there are three");
            let stop = Stop {
                record,
                incarnation: self.rejoin.peer_incarnations[&peer],
                successor: None,
                third,
                answered_at: cx.time(),
                is_third_running: false,
                ticked_at: cx.time(),
            };
            self.rejoin.continuity.witness.stops.insert(peer, stop);
            self.send(third, Message::WhichIncarnation(peer), cx);
            self.send(peer, Message::StopRecorded, cx);
        }
    }

    /// How the peer's last incarnation ended, if this replica can be sure that there was none since.
    pub(crate) fn stop_record_for(&self, peer: NodeId, me: NodeId) -> Option<StopRecord> {
        let stop = self.rejoin.continuity.witness.stops.get(&peer)?;
        let is_for_it = stop.successor == Some(self.rejoin.peer_incarnations[&peer]);
        Some(stop.record).filter(|&record| is_for_it && self.is_current(record, me))
    }

    /// Without the stopped replica, no change of members can commit unless this one has stored it.
    fn is_current(&self, record: StopRecord, me: NodeId) -> bool {
        self.is_sound_in_steady_trio(me) && record.generation == self.state.members.generation
    }

    fn is_sound_in_steady_trio(&self, me: NodeId) -> bool {
        let voters = self.state.members.old_group();
        let is_steady = self.upcoming_members().generation == self.state.members.generation;
        let is_whole = self.is_sound() && self.halted.is_none() && self.lost().is_none();
        is_whole && voters.len() == 3 && voters.contains(&me) && is_steady
    }
}
