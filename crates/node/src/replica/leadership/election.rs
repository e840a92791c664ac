//! Who may vote and campaign, and when.
//!
//! The `raft` crate's own election timer is switched off: it draws from an unseeded generator, and
//! knows nothing of [polls](crate::replica::rejoin::poll).

use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use rand::RngExt;
use tagline_log::{LogEnd, NodeId};

use super::election_timeout::LEASE_TICKS;
use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::write::deferred_sends::WINDOW_MESSAGES;
use crate::tuning::Tuning;

const HEARTBEAT_TICKS: usize = 5;
/// An election that has failed is repeated between one lease and this much later.
const SPREAD_TICKS: usize = 10;
/// When the leader is lost, followers campaign in order of preference, this far apart. Any other
/// winner would soon hand over, and clients would have to find a leader twice.
const TURN_TICKS: usize = 3;
/// The first of them waits this much longer than its lease, so that the others' have ended too.
const SKEW_TICKS: usize = 2;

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

pub(super) fn draw_timeout(cx: &mut Context) -> usize {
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
        if self.rejoin.is_stopping() {
            return;
        }
        if message.msg_type != MessageType::MsgHeartbeatResponse {
            self.wake();
        }
        self.elections.timeout.hear(NodeId(message.from as u32), senders_term(&message), cx.me);
        if message.msg_type == MessageType::MsgRequestPreVote {
            // So no candidate is ever more than one term ahead of a majority, which bounds the
            // terms that a returning replica must sit out.
            self.rise_to(message.term - 1);
            // A leader that stands for election has stepped down, whatever else still trickles in.
            if message.from == self.raft.raft.leader_id && message.term > self.raft.raft.term {
                self.raft.raft.leader_id = raft::INVALID_ID;
            }
            if message.term <= self.rejoin.abstain_through() && self.leader().is_none() {
                return self.turn_away(&message);
            }
        }
        let term = self.raft.raft.term;
        let end = LogEnd { term: message.log_term, index: message.index };
        let is_backable =
            end >= self.rejoin.floor() && message.term > self.rejoin.abstain_through();
        let is_allowed = match message.msg_type {
            // Raft refuses a shorter log itself, and its refusal says what has committed, which may
            // be a change of members that the candidate needs to know of.
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                is_backable && !self.abstains() || end < self.log_end()
            }
            MessageType::MsgRequestPreVoteResponse => message.reject || message.term == term + 1,
            // A transfer target that must sit out the next term ends this one, or it could never take over.
            MessageType::MsgTimeoutNow if term < self.rejoin.abstain_through() => {
                return self.rise_to(self.rejoin.abstain_through());
            }
            MessageType::MsgTimeoutNow => self.may_campaign() && self.halted.is_none(),
            // A disk that hangs must not make the queue in front of it grow without end.
            MessageType::MsgAppend => {
                self.writes.unsynced_bytes() < cx.tuning.backlog_bytes && !self.is_backlog_full(cx)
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
                self.elections.offered_term = Some(self.raft.raft.term);
            }
            self.name_term();
        }
    }

    /// Tells a candidate that its term is one that this replica sits out, so it tries a later one.
    fn turn_away(&mut self, request: &RaftMessage) {
        self.rise_to(self.rejoin.abstain_through());
        let (msg_type, term) = (MessageType::MsgRequestPreVoteResponse, self.raft.raft.term);
        let (from, to) = (request.to, request.from);
        let refusal = RaftMessage { msg_type, from, to, term, reject: true, ..Default::default() };
        self.raft.raft.msgs.push(refusal);
    }

    pub(crate) fn rise_to(&mut self, term: u64) {
        if term > self.raft.raft.term {
            self.raft.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Whether its log has every committed entry that it may ever have acknowledged.
    pub(crate) fn is_sound(&self) -> bool {
        self.rejoin.is_cleared() && self.log_end() >= self.rejoin.floor()
    }

    fn may_campaign(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        let is_synced = log.persisted == log.last_index();
        self.raft.raft.promotable() && is_synced && self.is_sound()
    }

    pub(crate) fn tick_raft(&mut self, cx: &mut Context) {
        let leader = self.leader();
        let silence_ticks = leader.map(|leader| self.silence_ticks(leader, cx));
        self.elections.timeout.handle_tick(self.raft.raft.term, silence_ticks);
        self.tick_abstention(cx);
        self.count_down(cx);
        if let (Some(leader), None) = (leader, self.leader()) {
            self.elections.timeout.give_up(leader);
        }
    }

    /// The longest silence that it might sit out. A leader looks for its majority once a lease.
    pub fn patience_ticks(&self) -> u64 {
        (2 * LEASE_TICKS * self.elections.timeout.factor()) as u64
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
        let campaign_ticks = match self.leader() {
            Some(leader) => LEASE_TICKS + SKEW_TICKS + self.turn_ticks(leader, cx),
            None => self.elections.campaign_ticks,
        };
        let raft = &mut self.raft.raft;
        // Raft's own waits are fixed, so it is their clock that is slowed. Heartbeats keep theirs.
        if !cx.ticks.is_multiple_of(self.elections.timeout.factor() as u64) {
            let Some(earlier) = raft.election_elapsed.checked_sub(1) else { return };
            raft.election_elapsed = earlier;
        }
        raft.tick();
        let is_alone = self.state.members.voters == [cx.me];
        // A sick node lets the others try first.
        let timeout_ticks = campaign_ticks + SPREAD_TICKS * usize::from(cx.health.is_sick());
        if raft.state == StateRole::Leader || (raft.election_elapsed < timeout_ticks && !is_alone) {
            return;
        }
        (raft.leader_id, raft.election_elapsed) = (raft::INVALID_ID, 0);
        self.elections.campaign_ticks = draw_timeout(cx);
        if self.may_campaign() && self.may_lead(cx) && !self.leaves_lead_to_others() {
            self.rise_to(self.rejoin.abstain_through());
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
        self.rejoin.witness().note_closed(peer, cx.time());
        if self.leader().is_some_and(|leader| leader == peer || leader == cx.me)
            && self.state.members.voters.contains(&peer)
        {
            self.wake();
        }
        if self.leader() == Some(peer) {
            self.raft.raft.leader_id = raft::INVALID_ID;
            self.raft.raft.election_elapsed =
                self.elections.campaign_ticks.saturating_sub(1 + self.turn_ticks(peer, cx));
        }
    }

    /// For how long it leaves the succession of `leader` to more preferred replicas.
    fn turn_ticks(&self, leader: NodeId, cx: &Context) -> usize {
        let heirs = cx.wanted(self.shard).iter().filter(|&&node| node != leader);
        TURN_TICKS * heirs.take_while(|&&node| node != cx.me).count()
    }

    /// The other replica that leads, or else that it has voted for, or else the most preferred of
    /// those that were heard last. One that has been dead for longer than the others is never named.
    pub fn likely_leader(&self, cx: &Context) -> Option<NodeId> {
        let is_other = |node: &NodeId| *node != cx.me && node.0 != 0;
        let voted_for = Some(NodeId(self.raft.raft.vote as u32));
        let others = || cx.wanted(self.shard).iter().copied().filter(is_other);
        let least = others().map(|node| cx.silence_ticks(node)).min()?;
        let is_recent = |&node: &_| cx.silence_ticks(node) - least <= 2 * HEARTBEAT_TICKS as u64;
        self.leader().into_iter().chain(voted_for).find(is_other).or(others().find(is_recent))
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
            self.elections.timeout.grant_grace();
        }
    }

    /// Counts a follower towards the majority without which a leader steps down.
    pub(crate) fn note_presence(&mut self, peer: NodeId) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(peer.0.into()) {
            progress.recent_active = true;
        }
    }

    /// After a cold start, lets the preferred replica be the first to campaign.
    pub(crate) fn campaign_soon_if_preferred(&mut self, cx: &Context) {
        if cx.placement(self.shard).replicas.first() == Some(&cx.me) {
            self.raft.raft.election_elapsed = self.elections.campaign_ticks - 2 * HEARTBEAT_TICKS;
        }
    }
}
