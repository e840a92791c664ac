//! What a replica does only while it leads: it connects its [`Proposer`] to Raft and to its clients.

use std::time::Duration;

use raft::StateRole;
use tagline_log::{Answer, NodeId, Operation, Query, Refusal, Stamp};
use tagline_store::DiskSpace;

use super::follower_lag::FollowerLag;
use super::proposals::Proposer;
use super::replication_waits::ReplicationWaits;
use crate::admitted::Admitted;
use crate::context::Context;
use crate::interface::ClientRequest;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::disk_full::follower_watch::FollowerWatch;
use crate::replica::leadership::reconcile::Reconciler;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::read::queries;
use crate::replica::repair::copies::Copies;

/// How often a follower that is overdue is told so.
const REMINDER_TICKS: u64 = 50;

pub(crate) struct Leadership {
    pub term: u64,
    /// Whether clients have been told of it.
    is_announced: bool,
    proposer: Proposer,
    follower_lag: FollowerLag,
    replication_waits: ReplicationWaits,
    pub reconciler: Reconciler,
    pub copies: Copies,
}

impl Leadership {
    fn new(term: u64, proposer: Proposer) -> Self {
        let (follower_lag, reconciler) = Default::default();
        Self {
            term,
            is_announced: false,
            proposer,
            follower_lag,
            replication_waits: ReplicationWaits::default(),
            reconciler,
            copies: Copies::default(),
        }
    }

    /// Whether all that it has proposed is applied.
    pub fn is_quiet(&self) -> bool {
        self.proposer.is_quiet()
    }

    /// When it will propose what now waits only for the next beat.
    pub fn next_round_at(&self, cx: &Context) -> Option<Duration> {
        self.proposer.next_round_at(cx)
    }

    pub(crate) fn handle_tick(&mut self, log: &ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
        let Self { proposer, follower_lag, replication_waits, copies, .. } = self;
        proposer.handle_tick(&log.state, cx);
        copies.handle_tick(log, cx);
        let committed = log.committed();
        let matched = log.raft.raft.prs().iter().map(|(&id, it)| (id, it.matched));
        follower_lag.update(matched, committed, cx.time());
        replication_waits.handle_tick(copies.on_every_voter(log, cx), cx);
        if cx.ticks.is_multiple_of(REMINDER_TICKS) {
            let overdue = follower_lag.overdue(cx.time()).map(|id| NodeId(id as u32));
            for node in Vec::from_iter(overdue.filter(|&node| node != cx.me)) {
                links.send(node, Message::Behind(committed), cx);
            }
        }
    }

    /// The voters that do not keep up.
    pub(crate) fn lagging(&self, log: &ReplicatedLog, cx: &Context) -> Vec<NodeId> {
        let raft = &log.raft.raft;
        let keeps_up = |id: u64| {
            raft.prs().get(id).is_some_and(|it| it.matched >= raft.raft_log.committed)
                || self.follower_lag.is_on_time(id, cx.time())
        };
        log.state.members.voters.iter().copied().filter(|node| !keeps_up(node.0.into())).collect()
    }

    /// Tells clients of a new leadership, once it can serve them.
    pub(crate) fn announce(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        if self.term == log.applied.term && !std::mem::replace(&mut self.is_announced, true) {
            cx.announce_leadership(log.shard);
        }
    }

    /// Answers those who wait for the entry that was just applied.
    pub(crate) fn answer(
        &mut self,
        outcomes: Vec<Result<Answer, Refusal>>,
        log: &ReplicatedLog,
        cx: &mut Context,
    ) {
        if self.term != log.applied.term {
            return;
        }
        for (asker, query) in
            self.proposer.handle_applied(log.applied.index, outcomes, &log.state, cx)
        {
            match query {
                Query::OnEveryReplica => self.replication_waits.add(asker, log.applied.index, cx),
                query => queries::answer(log.shard, &log.state, log.applied.term, asker, query, cx),
            }
        }
    }
}

impl Replica {
    pub(crate) fn leadership(&self) -> Option<&Leadership> {
        self.leadership.as_ref()
    }

    pub(crate) fn admitted(&self) -> Admitted {
        self.leadership.as_ref().map(|it| it.proposer.admitted()).unwrap_or_default()
    }

    /// `run_bytes` is as in [`ValidOperation`](tagline_log::validation::ValidOperation).
    pub fn handle_call(
        &mut self,
        asker: ClientRequest,
        operation: Operation,
        run_bytes: usize,
        cx: &mut Context,
    ) {
        let leader = self.log.leader().filter(|&leader| leader != cx.me);
        let (lacks_commit_point, room) = (
            self.history.lacks_commit_point(&self.log),
            self.follower_watch.group_room(&self.log, cx),
        );
        let is_unproven = self.fetcher.is_unproven_loss(&operation, &self.log, cx);
        let keeps_disk_full =
            self.disk_admission.keeps_disk_full(&operation, &self.log, &self.follower_watch, cx);
        let queued = match self.leadership.as_mut().filter(|_| !lacks_commit_point) {
            None => Err(Refusal::NotLeader(leader)),
            Some(_) if is_unproven => Err(Refusal::Busy),
            Some(_) if keeps_disk_full => Err(Refusal::DiskFull),
            Some(it) => {
                it.proposer.enqueue(asker, (operation, run_bytes), &self.log.state, room, cx)
            }
        };
        if let Err(refusal) = queued {
            // The client may have come to a follower because the leader did not answer.
            self.elections.wake_group(&mut self.log, &self.links, cx);
            cx.answer(asker, Err(refusal.into()));
        }
    }

    pub(crate) fn propose(&mut self, cx: &mut Context) {
        self.follow_role(cx);
        let Some(has_queued) = self.leadership.as_ref().map(|it| it.proposer.has_queued()) else {
            return;
        };
        let is_full =
            has_queued && self.follower_watch.group_space(&self.log, cx) >= DiskSpace::Critical;
        let (is_confirmed, is_rolled_back) = (self.log.is_confirmed(), self.is_rolled_back());
        let Some(Leadership { term, proposer, reconciler, .. }) = &mut self.leadership else {
            return;
        };
        if is_full {
            proposer.refuse_queued_for_space(cx);
        }
        // A plan to recover a shard that was rolled back is bound to the end of its log.
        let must_wait = !is_confirmed || is_rolled_back && !proposer.has_queued();
        if must_wait
            || reconciler.transfer_target().is_some()
            || self.log.raft.raft.lead_transferee.is_some()
        {
            return;
        }
        let (raft, is_current) = (&mut self.log.raft, *term == self.log.applied.term);
        while let Some(data) = proposer.poll_entry(
            raft.raft.raft_log.last_index() + 1,
            &self.log.state,
            is_current,
            cx,
        ) {
            raft.propose(Vec::new(), data).expect("a leader that stays takes proposals");
        }
        if let Some(beat) = proposer.beat_started(cx.time()) {
            cx.sync_gathering.begin(beat, &cx.tuning);
        }
    }

    /// The highest stamp at or below which nothing more will commit.
    ///
    /// Any replica can give the last stamp that it applied. A leader can promise more without
    /// asking anyone, even if it has been deposed: its own later records are stamped above the
    /// promise, and its successors' above the ceiling. Until an entry of its own term has been
    /// applied, though, its predecessors' records may still be on their way.
    pub(crate) fn frontier(&self) -> Stamp {
        let leadership = self.leadership.as_ref().filter(|it| it.term == self.log.applied.term);
        let promised = leadership.map_or(Stamp::ZERO, |it| it.proposer.floor());
        self.log.state.last_stamp.max(promised.min(self.log.state.ceiling))
    }

    /// Sees to it that the frontier reaches `stamp`, if this replica leads.
    pub(crate) fn promise(&mut self, stamp: Stamp, cx: &Context) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.proposer.promise(stamp, &self.log.state, cx);
    }

    /// Takes up or lays down leadership, to match Raft.
    pub(crate) fn follow_role(&mut self, cx: &mut Context) {
        let is_leader = self.log.raft.raft.state == StateRole::Leader && self.log.halted.is_none();
        let term = is_leader.then_some(self.log.term());
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            tracing::info!(shard = %self.log.shard, term = self.log.term(), leading = term.is_some(), "leadership changed");
            if self
                .leadership
                .as_ref()
                .is_some_and(|lost| lost.reconciler.transfer_target().is_none())
            {
                cx.health.note_lost_lead(cx.ticks);
            }
            self.end_leadership(cx);
            self.leadership = term.map(|term| {
                let gap = self.proposal_age.measure(self.log.logged_ms(), cx);
                Leadership::new(
                    term,
                    Proposer::new(
                        self.log.shard,
                        self.cold_start.is_cold(&self.log),
                        &self.log.state,
                        gap,
                    ),
                )
            });
        }
    }

    pub(crate) fn end_leadership(&mut self, cx: &mut Context) {
        let Some(leadership) = self.leadership.take() else { return };
        self.follower_watch = FollowerWatch::default();
        let next_leader =
            self.log.leader().filter(|&it| it != cx.me).or(leadership.reconciler.transfer_target());
        leadership.proposer.close(next_leader, cx);
        leadership.replication_waits.close(cx);
        self.subscriptions.end_all(next_leader, |leader_only| leader_only, cx);
    }
}
