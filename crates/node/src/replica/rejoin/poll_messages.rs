//! Sending and answering the messages of a [poll](super::poll), and acting on its outcome.

use raft::StateRole;
use rand::RngExt;
use tagline_log::NodeId;

use super::poll::RejoinState;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, RejoinReply};
use crate::replica::Replica;

const POLL_TICKS: u64 = 5;

impl Replica {
    pub(crate) fn tick_standing(&mut self, cx: &mut Context) {
        self.rejoin.standing.handle_tick(self.log_end());
        self.conclude_poll(cx);
        if cx.ticks.is_multiple_of(POLL_TICKS) {
            self.send_polls(cx);
        }
        if self.rejoin.standing.lost.take_if(|lost| self.applied >= *lost).is_some() {
            cx.store.forget_loss(self.shard);
        }
    }

    pub(crate) fn send_polls(&self, cx: &mut Context) {
        let (round, least_term) =
            (self.rejoin.standing.poll().round, self.rejoin.standing.poll().least_term);
        let peers = self.rejoin.standing.addressees(&self.state.members, cx.placement(self.shard));
        let peers = if peers.is_empty() { self.successors(cx) } else { peers };
        for peer in peers.into_iter().chain(self.former_addressees(cx)) {
            self.send(peer, Message::Poll { round, least_term, outline: self.outline() }, cx);
        }
    }

    /// A stranded replica also polls the nodes that have left, since a recovery may have gone on from one of
    /// them. Only a leader's answer counts.
    pub(crate) fn former_addressees(&self, cx: &Context) -> Vec<NodeId> {
        let (standing, placement) = (&self.rejoin.standing, cx.placement(self.shard));
        if !standing.is_polling() || standing.disk != super::enrolment::DiskStanding::Stranded {
            return Vec::new();
        }
        let asked = standing.addressees(&self.state.members, placement);
        let is_new =
            |it: &NodeId| *it != cx.me && cx.topology.nodes.contains_key(it) && !asked.contains(it);
        placement.former.iter().copied().filter(is_new).collect()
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
            let has_lost = self.rejoin.standing.lost.is_some();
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
        if !self.rejoin.standing.is_polling()
            || !self.judge_disks(cx.me)
            || self.may_have_left(cx)
            || self.is_kept_out_by_recovery(cx)
        {
            return;
        }
        let (placement, upcoming) = (cx.placement(self.shard), self.upcoming_voters());
        let (own, members) = (self.log_end(), &self.state.members);
        let concluded = match self.rejoin.recovery.is_first(self.rejoin.incarnation)
            && !self.rejoin.standing.is_cleared()
        {
            true => Some(self.rejoin.standing.conclude_after_recovery()),
            false => self.rejoin.standing.conclude(own, members, &upcoming, placement),
        };
        let Some(term) = concluded else { return };
        tracing::info!(shard = %self.shard, term, "peers have answered; taking part again");
        self.rise_to(term);
        self.rejoin.standing.abstain_through =
            self.rejoin.standing.abstain_through.max(self.raft.raft.term);
        self.campaign_soon_if_preferred(cx);
    }

    /// Leaves Raft and returns in a new incarnation, since another process may have acted in its name.
    pub fn poll_afresh(&mut self, cx: &mut Context) {
        self.rejoin.standing.is_first_incarnation = false;
        // A recovery may have left it no peer that could answer, and the lost nodes name its old processes.
        let is_lone_survivor = self.rejoin.recovery.is_first(self.rejoin.incarnation)
            && self.state.members.voters == [cx.me];
        if self.peers(cx).is_empty() || is_lone_survivor {
            return;
        }
        // A witness shows its record to one incarnation only, so one that is still polling goes on.
        if !self.rejoin.standing.is_cleared() && self.rejoin.continuity.stopping.is_none() {
            return self.rejoin.standing.forget_reports();
        }
        tracing::info!(shard = %self.shard, "peers name another process of this node; polling again");
        self.begin_incarnation(Incarnation(cx.rng.random()), cx);
    }

    pub(crate) fn begin_incarnation(&mut self, incarnation: Incarnation, cx: &mut Context) {
        self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        (self.rejoin.incarnation, self.rejoin.continuity.stopping) = (incarnation, None);
        self.rejoin.standing = RejoinState::new(cx.me, self.lost());
        self.rejoin.continuity.witness.forget_stops();
        self.wake();
        self.send_polls(cx);
    }

    /// The peers whose answer it needs, to take part again or to stop.
    pub(crate) fn waiting_for(&self, cx: &Context) -> Vec<NodeId> {
        match &self.rejoin.continuity.stopping {
            Some(stopping) => stopping.waiting_for().into_iter().collect(),
            None if self.rejoin.continuity.stop_deferred_until.is_some() => self.peers(cx),
            None => self.rejoin.standing.waiting_for(&self.state.members, cx.placement(self.shard)),
        }
    }

    /// Whether its loss is one that no peer can make up for.
    pub(crate) fn is_stranded(&self) -> bool {
        self.rejoin.standing.is_stranded() && self.leader().is_none()
    }
}
