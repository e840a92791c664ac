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
use crate::replica::leadership::Elections;
use crate::replica::log::ReplicatedLog;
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

/// For how long a follower has not heard its leader, or a leader a majority.
fn silence_ticks(leader: NodeId, log: &ReplicatedLog, cx: &Context) -> u64 {
    if leader != cx.me {
        return cx.silence_ticks(leader);
    }
    let mut all = Vec::from_iter(log.state.members.voters.iter().map(|&it| cx.silence_ticks(it)));
    all.sort_unstable();
    all.get(all.len() / 2).copied().unwrap_or(0)
}

/// For how long it leaves the succession of `leader` to more preferred replicas.
fn turn_ticks(leader: NodeId, log: &ReplicatedLog, cx: &Context) -> usize {
    let heirs = cx.wanted(log.shard).iter().filter(|&&node| node != leader);
    TURN_TICKS * heirs.take_while(|&&node| node != cx.me).count()
}

impl Elections {
    /// The longest silence that it might sit out. A leader looks for its majority once a lease.
    pub fn patience_ticks(&self) -> u64 {
        (2 * LEASE_TICKS * self.timeout.factor()) as u64
    }

    pub(crate) fn handle_straining(&mut self, node: NodeId, log: &ReplicatedLog, cx: &Context) {
        if log.leader().is_some_and(|leader| leader == node || leader == cx.me) {
            self.timeout.grant_grace();
        }
    }

    /// After a cold start, lets the preferred replica be the first to campaign.
    pub(crate) fn campaign_soon_if_preferred(&self, log: &mut ReplicatedLog, cx: &Context) {
        if cx.placement(log.shard).replicas.first() == Some(&cx.me) {
            log.raft.raft.election_elapsed = self.campaign_ticks - 2 * HEARTBEAT_TICKS;
        }
    }
}

impl Replica {
    /// Gives a message to Raft, unless this replica must not act on it.
    pub(crate) fn step(&mut self, message: RaftMessage, cx: &mut Context) {
        if self.clean_stop.is_stopping() {
            return;
        }
        if message.msg_type != MessageType::MsgHeartbeatResponse {
            self.elections.wake(&mut self.log);
        }
        self.elections.timeout.hear(NodeId(message.from as u32), senders_term(&message), cx.me);
        if message.msg_type == MessageType::MsgRequestVoteResponse && !message.reject {
            self.elections.timeout.hear_vote(message.term);
        }
        if message.msg_type == MessageType::MsgRequestPreVote {
            // So no candidate is ever more than one term ahead of a majority, which bounds the
            // terms that a returning replica must sit out.
            self.log.rise_to(message.term - 1);
            // A leader that stands for election has stepped down, whatever else still trickles in.
            if message.from == self.log.raft.raft.leader_id && message.term > self.log.term() {
                self.log.raft.raft.leader_id = raft::INVALID_ID;
            }
            if message.term <= self.rejoin.abstain_through && self.log.leader().is_none() {
                return self.rejoin.turn_away(&message, &mut self.log);
            }
        }
        let term = self.log.term();
        let end = LogEnd { term: message.log_term, index: message.index };
        let is_backable = end >= self.rejoin.floor() && message.term > self.rejoin.abstain_through;
        let is_allowed = match message.msg_type {
            // Raft refuses a shorter log itself, and its refusal says what has committed, which may
            // be a change of members that the candidate needs to know of.
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                is_backable && !self.elections.abstains(&self.log, &self.fetcher)
                    || end < self.log.end()
            }
            MessageType::MsgRequestPreVoteResponse => message.reject || message.term == term + 1,
            // A transfer target that must sit out the next term ends this one, or it could never take over.
            MessageType::MsgTimeoutNow if term < self.rejoin.abstain_through => {
                return self.log.rise_to(self.rejoin.abstain_through);
            }
            MessageType::MsgTimeoutNow => {
                self.rejoin.may_campaign(&self.log) && self.log.halted.is_none()
            }
            // A disk that hangs must not make the queue in front of it grow without end.
            MessageType::MsgAppend => {
                self.writes.unsynced_bytes() < cx.tuning.backlog_bytes
                    && !self.fetcher.is_backlog_full(&self.log, cx)
            }
            MessageType::MsgHeartbeat => {
                message.term < term || message.commit <= self.log.end().index
            }
            MessageType::MsgAppendResponse => {
                message.term != term || message.index <= self.log.end().index
            }
            _ => true,
        };
        if is_allowed {
            let is_handover = message.msg_type == MessageType::MsgTimeoutNow;
            // An error means that the sender is not a member, which is no concern of ours.
            drop(self.log.raft.step(message));
            if is_handover && self.log.term() > term {
                self.elections.takeover.note_offer(self.log.term());
            }
            self.history.name_term(&mut self.log, &self.links);
        }
    }

    pub(crate) fn tick_raft(&mut self, cx: &mut Context) {
        let leader = self.log.leader();
        let silence_ticks = leader.map(|leader| silence_ticks(leader, &self.log, cx));
        self.elections.timeout.handle_tick(self.log.term(), silence_ticks);
        self.tick_abstention(cx);
        self.count_down(cx);
        if let (Some(leader), None) = (leader, self.log.leader()) {
            self.elections.timeout.give_up(leader);
        }
    }

    /// Lets a leader step down, or a follower campaign, when it has waited long enough.
    fn count_down(&mut self, cx: &mut Context) {
        let campaign_ticks = match self.log.leader() {
            Some(leader) => LEASE_TICKS + SKEW_TICKS + turn_ticks(leader, &self.log, cx),
            None => self.elections.campaign_ticks,
        };
        let raft = &mut self.log.raft.raft;
        // Raft's own waits are fixed, so it is their clock that is slowed. Heartbeats keep theirs.
        if !cx.ticks.is_multiple_of(self.elections.timeout.factor() as u64) {
            let Some(earlier) = raft.election_elapsed.checked_sub(1) else { return };
            raft.election_elapsed = earlier;
        }
        raft.tick();
        let is_alone = self.log.state.members.voters == [cx.me];
        // A sick node lets the others try first.
        let timeout_ticks = campaign_ticks + SPREAD_TICKS * usize::from(cx.health.is_sick());
        if raft.state == StateRole::Leader || (raft.election_elapsed < timeout_ticks && !is_alone) {
            return;
        }
        (raft.leader_id, raft.election_elapsed) = (raft::INVALID_ID, 0);
        if raft.state == StateRole::Candidate {
            self.elections.timeout.give_up_election(raft.term);
        }
        self.elections.campaign_ticks = draw_timeout(cx);
        if self.rejoin.may_campaign(&self.log)
            && self.log.may_lead(cx)
            && !self.elections.leaves_lead_to_others(&self.log, &self.fetcher)
        {
            self.log.rise_to(self.rejoin.abstain_through);
            match self.log.halted {
                None => self.log.raft.campaign().expect("campaigning cannot fail"),
                // Raft would wait for a change of members to be applied that follows the entry.
                Some(_) => self.log.raft.raft.campaign(raft::CAMPAIGN_PRE_ELECTION),
            }
            self.history.name_term(&mut self.log, &self.links);
        }
    }

    /// A closed connection is far quicker news than silence. If the leader is alive after all, the
    /// pre-vote fails and nothing is disturbed.
    pub fn handle_peer_lost(&mut self, peer: NodeId, cx: &Context) {
        self.log.raft.report_unreachable(peer.0.into());
        self.witness.note_closed(peer, cx.time());
        if self.log.leader().is_some_and(|leader| leader == peer || leader == cx.me)
            && self.log.state.members.voters.contains(&peer)
        {
            self.elections.wake(&mut self.log);
        }
        if self.log.leader() == Some(peer) {
            self.log.raft.raft.leader_id = raft::INVALID_ID;
            self.log.raft.raft.election_elapsed =
                self.elections.campaign_ticks.saturating_sub(1 + turn_ticks(peer, &self.log, cx));
        }
    }

    /// The other replica that leads, or else that it has voted for, or else the most preferred of
    /// those that were heard last. One that has been dead for longer than the others is never named.
    pub fn likely_leader(&self, cx: &Context) -> Option<NodeId> {
        let is_other = |node: &NodeId| *node != cx.me && node.0 != 0;
        let voted_for = Some(NodeId(self.log.raft.raft.vote as u32));
        let others = || cx.wanted(self.log.shard).iter().copied().filter(is_other);
        let least = others().map(|node| cx.silence_ticks(node)).min()?;
        let is_recent = |&node: &_| cx.silence_ticks(node) - least <= 2 * HEARTBEAT_TICKS as u64;
        self.log.leader().into_iter().chain(voted_for).find(is_other).or(others().find(is_recent))
    }

    /// Stands in for the heartbeats, or their answers, that wait behind a peer's long message.
    pub fn handle_trickle(&mut self, peer: NodeId, cx: &mut Context) {
        self.log.note_presence(peer);
        if self.log.leader() == Some(peer) {
            self.log.raft.raft.election_elapsed = 0;
            self.links.send(peer, Message::Receiving, cx);
        }
    }

    /// Asks for patience of those who wait to hear from this replica. A leader grants it too, since
    /// its followers are about to get the same work.
    pub fn announce_strain(&mut self, cx: &mut Context) {
        let (Some(leader), me) = (self.log.leader(), cx.me) else { return };
        let voters = self.log.state.members.voters.iter();
        for &peer in voters.filter(|&&it| it != me && (leader == me || leader == it)) {
            self.links.send(peer, Message::Straining, cx);
        }
        self.elections.handle_straining(me, &self.log, cx);
    }
}
