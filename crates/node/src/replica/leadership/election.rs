//! Who may vote and campaign, and when.
//!
//! The `raft` crate's own election timer is switched off: it draws from an unseeded generator, and
//! knows nothing of [`RejoinState`].

use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use rand::RngExt;
use tagline_log::{LogEnd, NodeId};

use super::election_timeout::LEASE_TICKS;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, RejoinReply};
use crate::replica::Replica;
use crate::replica::rejoin::poll::RejoinState;
use crate::replica::write::deferred_sends::WINDOW_MESSAGES;
use crate::tuning::Tuning;

const HEARTBEAT_TICKS: usize = 5;
/// Elections start between one lease and this much later.
const SPREAD_TICKS: usize = 10;
/// When the leader's connection closes, followers campaign in turn, this far apart.
const TURN_TICKS: usize = 3;
const POLL_TICKS: u64 = 5;

pub(crate) fn raft_config(me: NodeId, tuning: &Tuning) -> raft::Config {
    const NEVER: usize = usize::MAX / 2;
    raft::Config {
        id: me.0.into(),
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: LEASE_TICKS,
        min_election_tick: NEVER,
        max_election_tick: NEVER + 1,
        pre_vote: true,
        check_quorum: true,
        // Followers hear of a commit with the next entry or heartbeat, which halves the messages.
        skip_bcast_commit: true,
        max_size_per_msg: tuning.proposal_bytes as u64,
        max_inflight_msgs: WINDOW_MESSAGES,
        ..raft::Config::default()
    }
}

pub(crate) fn draw_timeout(cx: &mut Context) -> usize {
    LEASE_TICKS + cx.rng.random_range(1..=SPREAD_TICKS)
}

/// A pre-vote, and its grant, name the term that is to come.
fn senders_term(message: &RaftMessage) -> u64 {
    match message.msg_type {
        MessageType::MsgRequestPreVote => message.term - 1,
        MessageType::MsgRequestPreVoteResponse if !message.reject => message.term - 1,
        _ => message.term,
    }
}

impl Replica {
    /// Gives a message to Raft, unless this replica must not act on it.
    pub(crate) fn step(&mut self, message: RaftMessage, cx: &mut Context) {
        if self.stopping.is_some() {
            return;
        }
        if message.msg_type != MessageType::MsgHeartbeatResponse {
            self.wake();
        }
        self.patience.hear(NodeId(message.from as u32), senders_term(&message), cx.me);
        if message.msg_type == MessageType::MsgRequestPreVote {
            // So no candidate is ever more than one term ahead of a majority, which bounds the
            // terms that a returning replica must sit out.
            self.rise_to(message.term - 1);
            // A leader that stands for election has stepped down, whatever else still trickles in.
            if message.from == self.raft.raft.leader_id && message.term > self.raft.raft.term {
                self.raft.raft.leader_id = raft::INVALID_ID;
            }
            if message.term <= self.standing.abstain_through && self.leader().is_none() {
                return self.turn_away(&message);
            }
        }
        let term = self.raft.raft.term;
        let end = LogEnd { term: message.log_term, index: message.index };
        let is_backable =
            end >= self.standing.floor() && message.term > self.standing.abstain_through;
        let is_allowed = match message.msg_type {
            // Raft refuses a shorter log itself, and its refusal says what has committed, which may
            // be a change of members that the candidate needs to know of.
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                is_backable || end < self.log_end()
            }
            MessageType::MsgRequestPreVoteResponse => message.reject || message.term == term + 1,
            // An heir that must sit out the next term ends this one, or it could never take over.
            MessageType::MsgTimeoutNow if term < self.standing.abstain_through => {
                return self.rise_to(self.standing.abstain_through);
            }
            MessageType::MsgTimeoutNow => self.may_campaign() && self.halted.is_none(),
            // A disk that hangs must not make the queue in front of it grow without end.
            MessageType::MsgAppend => {
                self.unsynced.bytes() < cx.tuning.backlog_bytes && !self.is_backlog_full(cx)
            }
            MessageType::MsgHeartbeat => {
                message.term < term || message.commit <= self.log_end().index
            }
            MessageType::MsgAppendResponse => {
                message.term != term || message.index <= self.log_end().index
            }
            _ => true,
        };
        if is_allowed {
            let is_handover = message.msg_type == MessageType::MsgTimeoutNow;
            // An error means that the sender is not a member, which is no concern of ours.
            drop(self.raft.step(message));
            if is_handover && self.raft.raft.term > term {
                self.offered_term = Some(self.raft.raft.term);
            }
            self.name_term();
        }
    }

    /// Tells a candidate that its term is one that this replica sits out, so it tries a later one.
    fn turn_away(&mut self, request: &RaftMessage) {
        self.rise_to(self.standing.abstain_through);
        let (msg_type, term) = (MessageType::MsgRequestPreVoteResponse, self.raft.raft.term);
        let (from, to) = (request.to, request.from);
        let refusal = RaftMessage { msg_type, from, to, term, reject: true, ..Default::default() };
        self.raft.raft.msgs.push(refusal);
    }

    fn rise_to(&mut self, term: u64) {
        if term > self.raft.raft.term {
            self.raft.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Whether its log has every committed entry that it may ever have acknowledged.
    pub(crate) fn is_sound(&self) -> bool {
        self.standing.is_cleared() && self.log_end() >= self.standing.floor()
    }

    fn may_campaign(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        let is_synced = log.persisted == log.last_index();
        self.raft.raft.promotable() && is_synced && self.is_sound()
    }

    pub(crate) fn tick_raft(&mut self, cx: &mut Context) {
        let leader = self.leader();
        let silence_ticks = leader.map(|leader| self.silence_ticks(leader, cx));
        self.patience.handle_tick(self.raft.raft.term, silence_ticks);
        self.count_down(cx);
        if let (Some(leader), None) = (leader, self.leader()) {
            self.patience.give_up(leader);
        }
    }

    /// The longest silence that it might sit out. A leader looks for its majority once a lease.
    pub fn patience_ticks(&self) -> u64 {
        (2 * LEASE_TICKS * self.patience.factor()) as u64
    }

    /// For how long a follower has not heard its leader, or a leader a majority.
    fn silence_ticks(&self, leader: NodeId, cx: &Context) -> u64 {
        if leader != cx.me {
            return cx.silence_ticks(leader);
        }
        let mut all =
            Vec::from_iter(self.state.members.voters.iter().map(|&it| cx.silence_ticks(it)));
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or(0)
    }

    /// Lets a leader step down, or a follower campaign, when it has waited long enough.
    fn count_down(&mut self, cx: &mut Context) {
        let raft = &mut self.raft.raft;
        // Raft's own waits are fixed, so it is their clock that is slowed. Heartbeats keep theirs.
        if !cx.ticks.is_multiple_of(self.patience.factor() as u64) {
            let Some(earlier) = raft.election_elapsed.checked_sub(1) else { return };
            raft.election_elapsed = earlier;
        }
        raft.tick();
        let is_alone = self.state.members.voters == [cx.me];
        // A sick node lets the others try first.
        let timeout_ticks = self.election_ticks + SPREAD_TICKS * usize::from(cx.health.is_sick());
        if raft.state == StateRole::Leader || (raft.election_elapsed < timeout_ticks && !is_alone) {
            return;
        }
        (raft.leader_id, raft.election_elapsed) = (raft::INVALID_ID, 0);
        self.election_ticks = draw_timeout(cx);
        if self.may_campaign() && self.may_lead(cx) {
            self.rise_to(self.standing.abstain_through);
            match self.halted {
                None => self.raft.campaign().expect("campaigning cannot fail"),
                // Raft would wait for a change of members to be applied that follows the entry.
                Some(_) => self.raft.raft.campaign(raft::CAMPAIGN_PRE_ELECTION),
            }
            self.name_term();
        }
    }

    /// A closed connection is far quicker news than silence. If the leader is alive after all, the
    /// pre-vote fails and nothing is disturbed.
    pub fn handle_peer_lost(&mut self, peer: NodeId, cx: &Context) {
        self.raft.report_unreachable(peer.0.into());
        self.witness.note_closed(peer, cx.time());
        if self.leader().is_some_and(|leader| leader == peer || leader == cx.me)
            && self.state.members.voters.contains(&peer)
        {
            self.wake();
        }
        if self.leader() == Some(peer) {
            let heirs = cx.wanted(self.shard).iter().filter(|&&node| node != peer);
            let turn = heirs.take_while(|&&node| node != cx.me).count();
            self.raft.raft.leader_id = raft::INVALID_ID;
            self.raft.raft.election_elapsed =
                self.election_ticks.saturating_sub(1 + turn * TURN_TICKS);
        }
    }

    /// Stands in for the heartbeats, or their answers, that wait behind a peer's long message.
    pub fn handle_trickle(&mut self, peer: NodeId, cx: &mut Context) {
        self.note_presence(peer);
        if self.leader() == Some(peer) {
            self.raft.raft.election_elapsed = 0;
            self.send(peer, Message::Receiving, cx);
        }
    }

    /// Asks for patience of those who wait to hear from this replica. A leader grants it too, since
    /// its followers are about to get the same work.
    pub fn announce_strain(&mut self, cx: &mut Context) {
        let (Some(leader), me) = (self.leader(), cx.me) else { return };
        let voters = self.state.members.voters.iter();
        for &peer in voters.filter(|&&it| it != me && (leader == me || leader == it)) {
            self.send(peer, Message::Straining, cx);
        }
        self.handle_straining(me, cx);
    }

    pub(crate) fn handle_straining(&mut self, node: NodeId, cx: &Context) {
        if self.leader().is_some_and(|leader| leader == node || leader == cx.me) {
            self.patience.grant_grace();
        }
    }

    /// Counts a follower towards the majority without which a leader steps down.
    pub(crate) fn note_presence(&mut self, peer: NodeId) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(peer.0.into()) {
            progress.recent_active = true;
        }
    }

    pub(crate) fn tick_standing(&mut self, cx: &mut Context) {
        self.standing.handle_tick(self.log_end());
        self.conclude_poll(cx);
        if cx.ticks.is_multiple_of(POLL_TICKS) {
            self.send_polls(cx);
        }
        if self.standing.lost.take_if(|lost| self.applied >= *lost).is_some() {
            cx.store.forget_loss(self.shard);
        }
    }

    pub(crate) fn send_polls(&self, cx: &mut Context) {
        let (round, least_term) = (self.standing.poll().round, self.standing.poll().least_term);
        for peer in self.standing.addressees(&self.state.members, cx.placement(self.shard)) {
            self.send(peer, Message::Poll { round, least_term, outline: self.outline() }, cx);
        }
    }

    pub(crate) fn answer_poll(
        &mut self,
        to: NodeId,
        round: u64,
        least_term: u64,
        cx: &mut Context,
    ) {
        self.rise_to(least_term);
        let (term, is_leader) = (self.raft.raft.term, self.raft.raft.state == StateRole::Leader);
        // A promise to have left a term counts only from the disk. The poll will come again.
        if self.ballot.0.term >= least_term
            && (least_term == 0 || self.ballot.1 <= cx.store.synced())
        {
            let members = self.state.members.clone();
            // A log that cannot campaign must not be one that candidates have to match. Whatever
            // has committed of it is on enough of the voters.
            let can_campaign = self.raft.raft.promotable() && !self.has_diverged();
            let end = if can_campaign { self.log_end() } else { self.applied };
            let is_sound = self.is_sound();
            let has_lost = self.standing.lost.is_some();
            let topology_version = cx.topology.version;
            let stop = self.stop_record_for(to, cx.me);
            let report = RejoinReply {
                term,
                is_leader,
                is_sound,
                has_lost,
                end,
                members,
                topology_version,
                stop,
                outline: self.outline(),
                upcoming_voters: self.upcoming_voters(),
                disk: self.disk,
                disks: self.logged_disks(),
            };
            self.send(to, Message::Report { round, report: report.into() }, cx);
        }
    }

    pub(crate) fn conclude_poll(&mut self, cx: &mut Context) {
        if !self.standing.is_polling()
            || !self.judge_disks(cx.me)
            || self.may_have_left(cx)
            || self.is_kept_out_by_recovery(cx)
        {
            return;
        }
        let (placement, upcoming) = (cx.placement(self.shard), self.upcoming_voters());
        let (own, members) = (self.log_end(), &self.state.members);
        let concluded = match self.recovery.is_first(self.life) && !self.standing.is_cleared() {
            true => Some(self.standing.conclude_after_recovery()),
            false => self.standing.conclude(own, members, &upcoming, placement),
        };
        let Some(term) = concluded else { return };
        tracing::info!(shard = %self.shard, term, "peers have answered; taking part again");
        self.rise_to(term);
        self.standing.abstain_through = self.standing.abstain_through.max(self.raft.raft.term);
        // After a cold start, let the preferred replica be the first to campaign.
        if cx.placement(self.shard).replicas.first() == Some(&cx.me) {
            self.raft.raft.election_elapsed = self.election_ticks - 2 * HEARTBEAT_TICKS;
        }
    }

    /// Leaves Raft and returns in a new life, since another process may have acted in its name.
    pub fn poll_afresh(&mut self, cx: &mut Context) {
        self.standing.is_first_life = false;
        // A recovery may have left it no peer that could answer, and the lost nodes name its old processes.
        let is_lone_survivor =
            self.recovery.is_first(self.life) && self.state.members.voters == [cx.me];
        if self.peers(cx).is_empty() || is_lone_survivor {
            return;
        }
        // A witness shows its record to one life only, so one that is still polling goes on.
        if !self.standing.is_cleared() && self.stopping.is_none() {
            return self.standing.forget_reports();
        }
        tracing::info!(shard = %self.shard, "peers name another process of this node; polling again");
        self.begin_life(Incarnation(cx.rng.random()), cx);
    }

    pub(crate) fn begin_life(&mut self, life: Incarnation, cx: &mut Context) {
        self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        (self.life, self.stopping) = (life, None);
        self.standing = RejoinState::new(cx.me, self.lost());
        self.witness.forget_stops();
        self.wake();
        self.send_polls(cx);
    }

    /// Whether its loss is one that no peer can make up for.
    pub(crate) fn is_stranded(&self) -> bool {
        self.standing.is_stranded() && self.leader().is_none()
    }
}
