//! Sending and answering the messages of a [poll](super::poll), and acting on its outcome.

use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use rand::RngExt;
use tagline_log::{LogEnd, NodeId};

use super::enrolment::DiskStanding;
use super::forced_recovery::successors;
use super::poll::RejoinState;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, RejoinReply};
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::rejoin::enrolment::logged_disks;

const POLL_TICKS: u64 = 5;

impl RejoinState {
    /// Whether its disk cannot be enrolled without an operator.
    pub fn needs_enrolment_by_operator(&self) -> bool {
        self.disk == DiskStanding::Stranded
    }

    /// Tells a candidate that its term is one that this replica sits out, so it tries a later one.
    pub fn turn_away(&self, request: &RaftMessage, log: &mut ReplicatedLog) {
        log.rise_to(self.abstain_through);
        let (msg_type, term) = (MessageType::MsgRequestPreVoteResponse, log.term());
        let (from, to) = (request.to, request.from);
        let refusal = RaftMessage { msg_type, from, to, term, reject: true, ..Default::default() };
        log.raft.raft.msgs.push(refusal);
    }

    /// Whether its log has every committed entry that it may ever have acknowledged.
    pub fn is_sound(&self, log: &ReplicatedLog) -> bool {
        self.is_cleared() && log.end() >= self.floor()
    }

    pub fn may_campaign(&self, log: &ReplicatedLog) -> bool {
        let raft_log = &log.raft.raft.raft_log;
        let is_synced = raft_log.persisted == raft_log.last_index();
        log.raft.raft.promotable() && is_synced && self.is_sound(log)
    }

    pub fn forget_loss(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        if self.lost.take().is_some() {
            cx.store.forget_loss(log.shard);
        }
    }

    /// How far its log may have reached before it was damaged, until that is made up for.
    pub fn lost(&self) -> Option<LogEnd> {
        self.lost
    }

    /// Whether its node may have acknowledged entries that this disk lacks, through damage or because
    /// another disk was in its place.
    pub fn has_lost(&self) -> bool {
        self.lost().is_some()
            || matches!(self.disk, DiskStanding::Replacing | DiskStanding::Stranded)
    }

    /// Whether its disk is the one that counts for its node.
    pub fn is_enrolled(&self) -> bool {
        matches!(self.disk, DiskStanding::Enrolled(_))
    }

    pub(crate) fn send_polls(&self, log: &ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
        let (round, least_term) = (self.poll().round, self.poll().least_term);
        let peers = self.addressees(&log.state.members, cx.placement(log.shard));
        let peers = if peers.is_empty() { successors(log, cx) } else { peers };
        for peer in peers.into_iter().chain(self.former_addressees(log, cx)) {
            links.send(peer, Message::Poll { round, least_term, outline: log.outline() }, cx);
        }
    }

    /// A stranded replica also polls the nodes that have left, since a recovery may have gone on from one of
    /// them. Only a leader's answer counts.
    pub(crate) fn former_addressees(&self, log: &ReplicatedLog, cx: &Context) -> Vec<NodeId> {
        let (standing, placement) = (&self, cx.placement(log.shard));
        if !standing.is_polling() || standing.disk != DiskStanding::Stranded {
            return Vec::new();
        }
        let asked = standing.addressees(&log.state.members, placement);
        let is_new =
            |it: &NodeId| *it != cx.me && cx.topology.nodes.contains_key(it) && !asked.contains(it);
        placement.former.iter().copied().filter(is_new).collect()
    }

    /// Whether its loss is one that no peer can make up for.
    pub(crate) fn is_stranded(&self, log: &ReplicatedLog) -> bool {
        self.has_unreported_loss() && log.leader().is_none()
    }
}

impl Replica {
    pub(crate) fn tick_standing(&mut self, cx: &mut Context) {
        self.rejoin.handle_tick(self.log.end());
        self.conclude_poll(cx);
        if cx.ticks.is_multiple_of(POLL_TICKS) {
            self.rejoin.send_polls(&self.log, &self.links, cx);
        }
        if self.rejoin.lost.take_if(|lost| self.log.applied >= *lost).is_some() {
            cx.store.forget_loss(self.log.shard);
        }
    }

    pub(crate) fn answer_poll(
        &mut self,
        to: NodeId,
        round: u64,
        least_term: u64,
        cx: &mut Context,
    ) {
        self.log.rise_to(least_term);
        let (term, is_leader) = (self.log.term(), self.log.raft.raft.state == StateRole::Leader);
        // A promise to have left a term counts only from the disk. The poll will come again.
        if self.log.ballot.0.term >= least_term
            && (least_term == 0 || self.log.ballot.1 <= cx.store.synced())
        {
            let members = self.log.state.members.clone();
            // A log that cannot campaign must not be one that candidates have to match. Whatever
            // has committed of it is on enough of the voters.
            let can_campaign = self.log.raft.raft.promotable() && !self.log.has_diverged();
            let end = if can_campaign { self.log.end() } else { self.log.applied };
            let is_copying = self.log.has_deferred_copy() && cx.topology.format() < 23;
            let is_sound = self.rejoin.is_sound(&self.log) && !is_copying;
            let has_lost = self.rejoin.lost.is_some();
            let topology_version = cx.topology.version;
            let stop =
                self.witness.stop_record_for(to, cx.me, &self.log, &self.links, &self.rejoin);
            let report = RejoinReply {
                term,
                is_leader,
                is_sound,
                has_lost,
                end,
                members,
                topology_version,
                stop,
                outline: self.log.outline(),
                upcoming_voters: self.log.upcoming_voters(),
                disk: self.log.disk,
                disks: logged_disks(&self.log),
                leads_with_all_copied: is_leader
                    && !self.log.has_deferred_copy()
                    && cx.topology.format() >= 23,
                earlier_incarnations: match cx.topology.format() >= 23 {
                    true => self.links.earlier_incarnations_of(to, cx),
                    false => Vec::new(),
                },
            };
            self.links.send(to, Message::Report { round, report: report.into() }, cx);
        }
    }

    pub(crate) fn conclude_poll(&mut self, cx: &mut Context) {
        if !self.rejoin.is_polling()
            || !self.rejoin.judge_disks(cx.me, &self.log)
            || self.rejoin.may_have_left(&self.log, &self.links, &self.recovery, cx)
            || self.recovery.is_kept_out_by_recovery(&self.log, &self.rejoin, cx)
        {
            return;
        }
        let (placement, upcoming) = (cx.placement(self.log.shard), self.log.upcoming_voters());
        let (own, members) = (self.log.end(), &self.log.state.members);
        let concluded =
            match self.recovery.is_first(self.links.incarnation()) && !self.rejoin.is_cleared() {
                true => Some(self.rejoin.conclude_after_recovery()),
                false => self.rejoin.conclude(own, members, &upcoming, placement),
            };
        let Some(term) = concluded else { return };
        tracing::info!(shard = %self.log.shard, term, "peers have answered; taking part again");
        self.log.rise_to(term);
        self.rejoin.abstain_through = self.rejoin.abstain_through.max(self.log.term());
        self.elections.campaign_soon_if_preferred(&mut self.log, cx);
    }

    /// Leaves Raft and returns in a new incarnation, since another process may have acted in its name.
    pub fn poll_afresh(&mut self, cx: &mut Context) {
        self.rejoin.is_first_incarnation = false;
        self.rejoin.void_note();
        // A recovery may have left it no peer that could answer, and the lost nodes name its old processes.
        let is_lone_survivor = self.recovery.is_first(self.links.incarnation())
            && self.log.state.members.voters == [cx.me];
        if self.log.peers(cx).is_empty() || is_lone_survivor {
            return;
        }
        // A witness shows its record to one incarnation only, so one that is still polling goes on.
        if !self.rejoin.is_cleared() && !self.clean_stop.is_stopping() {
            return self.rejoin.forget_reports();
        }
        tracing::info!(shard = %self.log.shard, "peers name another process of this node; polling again");
        self.begin_incarnation(Incarnation(cx.rng.random()), cx);
    }

    pub(crate) fn begin_incarnation(&mut self, incarnation: Incarnation, cx: &mut Context) {
        self.log.raft.raft.become_follower(self.log.term(), raft::INVALID_ID);
        self.links.reincarnate(incarnation);
        self.clean_stop.cancel();
        self.rejoin = RejoinState::new(cx.me, self.rejoin.lost());
        self.witness.forget_stops();
        self.elections.wake(&mut self.log);
        self.rejoin.send_polls(&self.log, &self.links, cx);
    }
}
