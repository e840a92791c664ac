//! What a replica does only while it leads: it connects its [`Proposer`] to Raft and to its clients.

use std::time::Duration;

use raft::StateRole;
use tagline_log::{Answer, NodeId, Operation, Query, Refusal, Stamp};
use tagline_store::DiskSpace;

use super::follower_lag::FollowerLag;
use super::proposals::Proposer;
use super::replication_waits::ReplicationWaits;
use crate::context::Context;
use crate::interface::ClientRequest;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::disk_full::admission::{Stalls, UnansweredTicks};
use crate::replica::leadership::reconcile::Reconciler;
use crate::replica::read::queries;
use crate::replica::repair::copying_followers::CopyingFollowers;

/// How often a follower that is overdue is told so.
const REMINDER_TICKS: u64 = 50;

pub(crate) struct Leadership {
    pub term: u64,
    /// Whether clients have been told of it.
    is_announced: bool,
    proposer: Proposer,
    follower_lag: FollowerLag,
    replication_waits: ReplicationWaits,
    pub steering: Reconciler,
    pub unanswered_ticks: UnansweredTicks,
    pub stalls: Stalls,
    pub copying: CopyingFollowers,
}

impl Leadership {
    fn new(term: u64, proposer: Proposer) -> Self {
        let (follower_lag, steering, unanswered_ticks, stalls) = Default::default();
        Self {
            term,
            is_announced: false,
            proposer,
            follower_lag,
            replication_waits: ReplicationWaits::default(),
            steering,
            unanswered_ticks,
            stalls,
            copying: CopyingFollowers::default(),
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
}

impl Replica {
    pub(crate) fn leadership(&self) -> Option<&Leadership> {
        self.leadership.as_ref()
    }

    /// `run_bytes` is as in [`ValidOperation`](tagline_log::validation::ValidOperation).
    pub fn handle_call(
        &mut self,
        asker: ClientRequest,
        operation: Operation,
        run_bytes: usize,
        cx: &mut Context,
    ) {
        let leader = self.leader().filter(|&leader| leader != cx.me);
        let (lacks_commit_point, space) = (self.lacks_commit_point(), self.group_space(cx));
        let is_unproven = self.is_unproven_loss(&operation, cx);
        let keeps_disk_full = self.keeps_disk_full(&operation, cx);
        let queued = match self.leadership.as_mut().filter(|_| !lacks_commit_point) {
            None => Err(Refusal::NotLeader(leader)),
            Some(_) if is_unproven => Err(Refusal::Busy),
            Some(_) if keeps_disk_full => Err(Refusal::DiskFull),
            Some(it) => it.proposer.enqueue(asker, (operation, run_bytes), &self.state, space, cx),
        };
        if let Err(refusal) = queued {
            // The client may have come to a follower because the leader did not answer.
            self.wake_group(cx);
            cx.answer(asker, Err(refusal.into()));
        }
    }

    pub(crate) fn propose(&mut self, cx: &mut Context) {
        self.follow_role(cx);
        let Some(has_queued) = self.leadership.as_ref().map(|it| it.proposer.has_queued()) else {
            return;
        };
        let is_full = has_queued && self.group_space(cx) >= DiskSpace::Critical;
        let (is_confirmed, is_rolled_back) = (self.is_confirmed(), self.is_rolled_back());
        let Some(Leadership { term, proposer, steering, .. }) = &mut self.leadership else {
            return;
        };
        if is_full {
            proposer.refuse_queued_for_space(cx);
        }
        // A plan to recover a shard that was rolled back is bound to the end of its log.
        let must_wait = !is_confirmed || is_rolled_back && !proposer.has_queued();
        if must_wait
            || steering.transfer_target().is_some()
            || self.raft.raft.lead_transferee.is_some()
        {
            return;
        }
        let (raft, is_current) = (&mut self.raft, *term == self.applied.term);
        while let Some(data) =
            proposer.poll_entry(raft.raft.raft_log.last_index() + 1, &self.state, is_current, cx)
        {
            raft.propose(Vec::new(), data).expect("a leader that stays takes proposals");
        }
        if let Some(beat_at) = proposer.beat_started(cx.time()) {
            cx.gathering.begin(beat_at, &cx.tuning);
        }
    }

    pub(crate) fn tick_leadership(&mut self, cx: &mut Context) {
        let Some(Leadership { proposer, follower_lag, replication_waits, copying, .. }) =
            &mut self.leadership
        else {
            return;
        };
        proposer.handle_tick(&self.state, cx);
        copying.handle_tick(&self.raft.raft, &self.state.members, cx);
        let committed = self.raft.raft.raft_log.committed;
        let matched = self.raft.raft.prs().iter().map(|(&id, it)| (id, it.matched));
        follower_lag.update(matched, committed, cx.time());
        let voters = self.state.members.groups().iter().flatten();
        let progress = voters.map(|node| self.raft.raft.prs().get(node.0.into()));
        let replicated = progress.map(|it| it.map_or(0, |it| it.matched)).min();
        replication_waits.handle_tick(replicated.unwrap_or(0), cx);
        if cx.ticks.is_multiple_of(REMINDER_TICKS) {
            let overdue = follower_lag.overdue(cx.time()).map(|id| NodeId(id as u32));
            for node in Vec::from_iter(overdue.filter(|&node| node != cx.me)) {
                self.send(node, Message::Behind(committed), cx);
            }
        }
    }

    /// The voters that do not keep up, if this replica leads.
    pub(crate) fn lagging(&self, cx: &Context) -> Vec<NodeId> {
        let (Some(leadership), raft) = (&self.leadership, &self.raft.raft) else {
            return Vec::new();
        };
        let keeps_up = |id: u64| {
            raft.prs().get(id).is_some_and(|it| it.matched >= raft.raft_log.committed)
                || leadership.follower_lag.is_on_time(id, cx.time())
        };
        self.state.members.voters.iter().copied().filter(|node| !keeps_up(node.0.into())).collect()
    }

    /// Tells clients of a new leadership, once it can serve them.
    pub(crate) fn announce_leadership(&mut self, cx: &mut Context) {
        let leadership = self.leadership.as_mut().filter(|it| it.term == self.applied.term);
        if leadership.is_some_and(|it| !std::mem::replace(&mut it.is_announced, true)) {
            cx.announce_leadership(self.shard);
        }
    }

    /// Answers those who wait for the entry that was just applied.
    pub(crate) fn answer(&mut self, outcomes: Vec<Result<Answer, Refusal>>, cx: &mut Context) {
        let Some(leadership) = self.leadership.as_mut().filter(|it| it.term == self.applied.term)
        else {
            return;
        };
        for (asker, query) in
            leadership.proposer.handle_applied(self.applied.index, outcomes, &self.state, cx)
        {
            match query {
                Query::OnEveryReplica => {
                    leadership.replication_waits.add(asker, self.applied.index, cx)
                }
                query => {
                    queries::answer(self.shard, &self.state, self.applied.term, asker, query, cx)
                }
            }
        }
    }

    /// The highest stamp at or below which nothing more will commit.
    ///
    /// Any replica can give the last stamp that it applied. A leader can promise more without
    /// asking anyone, even if it has been deposed: its own later records are stamped above the
    /// promise, and its successors' above the ceiling. Until an entry of its own term has been
    /// applied, though, its predecessors' records may still be on their way.
    pub(crate) fn frontier(&self) -> Stamp {
        let leadership = self.leadership.as_ref().filter(|it| it.term == self.applied.term);
        let promised = leadership.map_or(Stamp::ZERO, |it| it.proposer.floor());
        self.state.last_stamp.max(promised.min(self.state.ceiling))
    }

    /// Sees to it that the frontier reaches `stamp`, if this replica leads.
    pub(crate) fn promise(&mut self, stamp: Stamp, cx: &Context) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.proposer.promise(stamp, &self.state, cx);
    }

    /// Takes up or lays down leadership, to match Raft.
    pub(crate) fn follow_role(&mut self, cx: &mut Context) {
        let is_leader = self.raft.raft.state == StateRole::Leader && self.halted.is_none();
        let term = is_leader.then_some(self.raft.raft.term);
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            tracing::info!(shard = %self.shard, term = self.raft.raft.term, leading = term.is_some(), "leadership changed");
            if self
                .leadership
                .as_ref()
                .is_some_and(|lost| lost.steering.transfer_target().is_none())
            {
                cx.health.note_lost_lead(cx.ticks);
            }
            self.end_leadership(cx);
            self.leadership = term.map(|term| {
                let gap = self.proposal_age.measure(self.logged_ms(), cx);
                Leadership::new(term, Proposer::new(self.shard, self.is_cold(), &self.state, gap))
            });
        }
    }

    pub(crate) fn end_leadership(&mut self, cx: &mut Context) {
        let Some(leadership) = self.leadership.take() else { return };
        let next_leader =
            self.leader().filter(|&it| it != cx.me).or(leadership.steering.transfer_target());
        leadership.proposer.close(next_leader, cx);
        leadership.replication_waits.close(cx);
        self.subscriptions.end_all(next_leader, |leader_only| leader_only, cx);
    }
}
