//! Clean stops, after which a replica of three needs only one peer to come back.
//!
//! A returning replica must learn what it may have acknowledged and voted for, and normally only
//! both peers together can tell it. One that is about to stop can simply say: it leaves Raft for
//! good, and gives its last term and the end of its log to *one* peer, the witness. The witness
//! keeps that record in memory, and shows it only to the next incarnation that it hears from.
//!
//! No incarnation can take part without the witness's answer, whether it relies on the record, on its
//! [crash note](super::crash_note) or on both peers. So the record is current for the incarnation that gets it, and nothing is assumed of the disk.
//! That holds only while the group stays the same, so the record is void once the witness has stored
//! an entry that replaces the group. Until then, neither a learner nor a joint group lets anything
//! be decided without two of the three.
//!
//! A recovery lets an incarnation in without the witness, though, and a witness that is still running halts only
//! once it hears of that. So it also watches the third replica, and gives the record up whenever the
//! other two may have been together out of its sight: see [`Stop::may_have_missed_an_incarnation`].

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_log::NodeId;

use super::poll::RejoinState;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, StopRecord};
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::write::Writes;

/// If the process is still running after so long, the replica comes back as a new incarnation.
const STOP_TICKS: u64 = 500;
/// How often a witness asks the third replica whether it has heard of another incarnation.
const WATCH_TICKS: u64 = 10;
/// No node is started, vouched for, stopped and restored from a backup within this time.
const LONGEST_LAPSE: Duration = Duration::from_secs(2);
/// A connection that closes this soon after an answer shows that the process has ended. A later one
/// may only have been given up.
const PROMPT_CLOSE: Duration = Duration::from_millis(500);

/// How far this replica has come with stopping, if it was asked to.
#[derive(Default)]
pub(crate) struct CleanStop {
    stopping: Option<Stopping>,
    /// Until this tick it is to stop as soon as its voters have finished changing.
    stop_deferred_until: Option<u64>,
}

/// The state of a replica that has left Raft, and is about to stop.
struct Stopping {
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
    fn may_have_missed_an_incarnation(&self, now: Duration) -> bool {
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
            if !stop.may_have_missed_an_incarnation(now) {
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
        self.stops.retain(|_, stop| !stop.may_have_missed_an_incarnation(now));
    }

    fn bind(&mut self, peer: NodeId, incarnation: Incarnation, now: Duration) {
        self.drop_doubtful(now);
        if let Some(stop) = self.stops.get_mut(&peer).filter(|stop| stop.incarnation != incarnation)
        {
            stop.successor.get_or_insert(incarnation);
        }
    }

    pub(crate) fn handle_tick(&mut self, log: &ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
        self.drop_doubtful(cx.time());
        self.stops.values_mut().for_each(|stop| stop.ticked_at = cx.time());
        for (&peer, stop) in &self.stops {
            let is_current = log.state.members.generation == stop.record.generation;
            if stop.successor.is_none() && is_current && cx.ticks.is_multiple_of(WATCH_TICKS) {
                links.send(stop.third, Message::WhichIncarnation(peer), cx);
            }
        }
    }

    pub(crate) fn record_stop(
        &mut self,
        peer: NodeId,
        (record, token): (StopRecord, Option<u64>),
        log: &ReplicatedLog,
        links: &PeerLinks,
        rejoin: &RejoinState,
        cx: &mut Context,
    ) {
        if token != Some(self.token) {
            links.send(peer, Message::StopToken(self.token), cx);
        } else if is_current(record, cx.me, log, rejoin) {
            let mut voters = log.state.members.old_group().iter().copied();
            let third = voters.find(|&it| it != peer && it != cx.me).expect("there are three");
            let stop = Stop {
                record,
                incarnation: links.incarnation_of(peer).expect("it has just been heard"),
                successor: None,
                third,
                answered_at: cx.time(),
                is_third_running: false,
                ticked_at: cx.time(),
            };
            self.stops.insert(peer, stop);
            links.send(third, Message::WhichIncarnation(peer), cx);
            links.send(peer, Message::StopRecorded, cx);
        }
    }

    /// How the peer's last incarnation ended, if this replica can be sure that there was none since.
    pub(crate) fn stop_record_for(
        &self,
        peer: NodeId,
        me: NodeId,
        log: &ReplicatedLog,
        links: &PeerLinks,
        rejoin: &RejoinState,
    ) -> Option<StopRecord> {
        let stop = self.stops.get(&peer)?;
        let is_for_it = stop.successor == links.incarnation_of(peer);
        Some(stop.record).filter(|&record| is_for_it && is_current(record, me, log, rejoin))
    }
}

/// Without the stopped replica, no change of members can commit unless this one has stored it.
fn is_current(record: StopRecord, me: NodeId, log: &ReplicatedLog, rejoin: &RejoinState) -> bool {
    is_sound_in_steady_trio(me, log, rejoin) && record.generation == log.state.members.generation
}

fn is_sound_in_steady_trio(me: NodeId, log: &ReplicatedLog, rejoin: &RejoinState) -> bool {
    let voters = log.state.members.old_group();
    let is_steady = log.upcoming_members().generation == log.state.members.generation;
    let is_whole = rejoin.is_sound(log) && log.halted.is_none() && rejoin.lost().is_none();
    is_whole && voters.len() == 3 && voters.contains(&me) && is_steady
}

impl CleanStop {
    pub fn is_stopping(&self) -> bool {
        self.stopping.is_some()
    }

    pub fn witness(&self) -> Option<NodeId> {
        self.stopping.as_ref().map(|it| it.witness)
    }

    pub fn cancel(&mut self) {
        self.stopping = None;
    }

    pub(crate) fn send_stop_record(
        &self,
        log: &ReplicatedLog,
        links: &PeerLinks,
        rejoin: &RejoinState,
        writes: &Writes,
        cx: &mut Context,
    ) {
        let Some(Stopping { witness, token, is_recorded: false, .. }) = self.stopping else {
            return;
        };
        // The next incarnation will back no log that ends before the record's, so its own disk must not.
        if writes.is_synced() && !log.raft.has_ready() {
            let term = log.term().max(rejoin.abstain_through);
            let (end, generation) = (log.end(), log.state.members.generation);
            let record = StopRecord { term, end, generation, outline: log.outline() };
            links.send(witness, Message::Stopping { record, token }, cx);
        }
    }

    /// A replica that is stopping heeds only its witness's answers. True if the record must be sent again.
    pub(crate) fn handle_message(&mut self, from: NodeId, message: &Message) -> bool {
        let Some(stopping) = self.stopping.as_mut().filter(|it| it.witness == from) else {
            return false;
        };
        match *message {
            Message::StopRecorded => stopping.is_recorded = true,
            Message::StopToken(token) if stopping.token < Some(token) => {
                stopping.token = Some(token);
                return true;
            }
            _ => {}
        }
        false
    }

    /// The peers whose answer it needs, to take part again or to stop.
    pub fn waiting_for(
        &self,
        log: &ReplicatedLog,
        rejoin: &RejoinState,
        cx: &Context,
    ) -> Vec<NodeId> {
        match &self.stopping {
            Some(stopping) => stopping.waiting_for().into_iter().collect(),
            None if self.stop_deferred_until.is_some() => log.peers(cx),
            None => rejoin.unanswered(&log.state.members, cx.placement(log.shard)),
        }
    }
}

impl Replica {
    /// Leaves Raft, if that can make its return easier.
    pub fn prepare_to_stop(&mut self, cx: &mut Context) {
        if self.clean_stop.stopping.is_none() {
            self.clean_stop.stop_deferred_until = Some(cx.ticks + STOP_TICKS);
            self.stop_unless_deferred(cx);
        }
    }

    /// A change of voters that it has stored would soon void its record, so it sees that through.
    fn stop_unless_deferred(&mut self, cx: &mut Context) {
        let (members, upcoming) = (&self.log.state.members, self.log.upcoming_members());
        let is_changing = upcoming.joint.is_some() || upcoming.generation != members.generation;
        if is_changing && self.rejoin.is_sound(&self.log) {
            return;
        }
        self.clean_stop.stop_deferred_until = None;
        if !is_sound_in_steady_trio(cx.me, &self.log, &self.rejoin) {
            return;
        }
        let peers = self.log.state.members.voters.iter().copied().filter(|&peer| peer != cx.me);
        let witness = peers.min_by_key(|&it| (Some(it) != self.log.leader(), cx.silence_ticks(it)));
        let witness = witness.expect("a group of three has two peers");
        self.log.raft.raft.become_follower(self.log.term(), raft::INVALID_ID);
        self.rejoin.withdraw();
        self.elections.wake(&mut self.log);
        self.clean_stop.stopping =
            Some(Stopping { witness, token: None, is_recorded: false, since_tick: cx.ticks });
    }

    pub(crate) fn tick_stopping(&mut self, cx: &mut Context) {
        self.clean_stop.stop_deferred_until.take_if(|until| cx.ticks >= *until);
        if self.clean_stop.stop_deferred_until.is_some() {
            self.stop_unless_deferred(cx);
        }
        if self.clean_stop.stopping.take_if(|it| cx.ticks >= it.since_tick + STOP_TICKS).is_some() {
            self.links.reincarnate(Incarnation(cx.rng.random()));
            self.rejoin = RejoinState::new(cx.me, None);
        }
        self.clean_stop.send_stop_record(&self.log, &self.links, &self.rejoin, &self.writes, cx);
    }
}
