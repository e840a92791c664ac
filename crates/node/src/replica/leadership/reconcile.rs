//! A leader's housekeeping: changing the group towards the topology, and handing over when another
//! replica should lead, because it is preferred, or this node is [sick](crate::health), about to
//! stop, the only one of a majority that is full, or has deferred a copy.

use std::collections::BTreeMap;

use raft::{ProgressState, SnapshotStatus};
use tagline_log::NodeId;
use tagline_log::shard::Change;

use super::stalled_quorum::StalledVoters;
use crate::context::Context;
use crate::health::Fitness;
use crate::replica::Replica;
use crate::replica::disk_full::follower_watch::FollowerWatch;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::catch_up::ReplicaFetcher;
use crate::replica::write::entry;
use crate::replica::write::leader::Leadership;

/// The leader takes stock this often.
const PERIOD_TICKS: u64 = 10;
/// A replica is trusted with a vote, or with the lead, after keeping up for so many periods.
const PROMOTION_PERIODS: u32 = 2;
const HANDOVER_PERIODS: u32 = 15;
/// A handover pauses appends, so it is given up after this long.
const HANDOVER_TICKS: u64 = 15;
/// A sick leader waits this long for its proposals to commit, and then leaves them in doubt.
const SICK_DRAIN_TICKS: u64 = 12;
/// After a handover has been given up, sickness is no reason for another for this long.
const SICK_RETRY_TICKS: u64 = 50;
/// A snapshot may have been lost, so it is offered again this often.
const SNAPSHOT_TICKS: u64 = 50;

#[derive(Default)]
pub(crate) struct Reconciler {
    /// The commit index when stock was last taken.
    committed: u64,
    /// For how many periods in a row each peer has had all that was committed a period before.
    streaks: BTreeMap<NodeId, u32>,
    /// Who is being handed the lead. No proposals are made meanwhile.
    pub(super) transfer_target: Option<NodeId>,
    handover_deadline: u64,
    /// When the transfer target takes over although proposals are in flight.
    drain_deadline: Option<u64>,
    sick_retry_tick: u64,
    pub(super) stalled_voters: StalledVoters,
}

impl Reconciler {
    /// The replica to which leadership is being transferred.
    pub fn transfer_target(&self) -> Option<NodeId> {
        self.transfer_target
    }
}

impl Leadership {
    pub(crate) fn handle_has_snapshot(
        &mut self,
        (follower, term): (NodeId, u64),
        fetcher: &ReplicaFetcher,
        log: &ReplicatedLog,
        links: &PeerLinks,
        follower_watch: &FollowerWatch,
        cx: &mut Context,
    ) {
        if self.term == term {
            self.copies.handle_has_snapshot(follower, cx);
            self.tell_if_awaited(follower, fetcher, log, links, follower_watch, cx);
        }
    }

    pub(crate) fn streak(&self, node: NodeId) -> u32 {
        self.reconciler.streaks.get(&node).copied().unwrap_or(0)
    }

    fn take_stock(&mut self, log: &ReplicatedLog, cx: &Context) {
        let (due, last) = (self.reconciler.committed, log.end().index);
        let keeps_up = |node: NodeId| {
            let progress = log.raft.raft.prs().get(node.0.into());
            // On a quiet shard, a peer that has everything is never taken out of probing.
            let is_replicating =
                |it: &&raft::Progress| it.state == ProgressState::Replicate || it.matched == last;
            cx.is_heard(node) && progress.filter(is_replicating).is_some_and(|it| it.matched >= due)
        };
        let peers = log.state.members.all().filter(|&node| node != cx.me && keeps_up(node));
        let streaks = peers.map(|node| (node, self.streak(node).saturating_add(1))).collect();
        let committed = log.committed();
        (self.reconciler.committed, self.reconciler.streaks) = (committed, streaks);
    }

    /// The fittest replica that should lead instead, and of equals the most preferred.
    fn choose_heir(&self, log: &ReplicatedLog, cx: &Context) -> Option<NodeId> {
        let wanted = cx.wanted(log.shard);
        // A crowd that fills the controller's small machine would fill the next one.
        let is_crowded = cx.health.vitals.is_cpu_bound && cx.topology.is_crowded(cx.me);
        let is_sick = cx.health.is_sick()
            && cx.ticks >= self.reconciler.sick_retry_tick
            && (!is_crowded || cx.health.is_hung());
        let is_stopping = cx.ticks < cx.shuns_lead_until;
        let must_leave = is_stopping || !wanted.contains(&cx.me);
        let least_fit = if must_leave || is_sick && cx.health.is_hung() {
            Fitness::Sick
        } else if is_sick {
            Fitness::OnProbation
        } else {
            Fitness::Fit
        };
        let own_space = cx.store.space();
        let has_more_room = |node| cx.space_of(node) < own_space && self.streak(node) > 0;
        let is_too_full = log.state.members.is_quorum(has_more_room);
        let is_lacking = log.has_deferred_copy();
        let is_urgent = is_sick || is_stopping || is_too_full || is_lacking;
        let needed = if is_urgent { 1 } else { HANDOVER_PERIODS };
        let preferred = wanted.iter().copied().take_while(|&node| is_urgent || node != cx.me);
        let suits = |space| space < own_space || space == own_space && !is_too_full;
        let able = preferred.filter(|&node| {
            log.state.members.new_group().contains(&node)
                && self.streak(node) >= needed
                && cx.fitness(node) <= least_fit
                && !cx.is_stopping(node)
                && (must_leave || !cx.has_hung_read(node))
                && (must_leave || is_sick || !self.copies.is_backfilling(node))
                && (must_leave || is_sick || is_lacking || suits(cx.space_of(node)))
        });
        let transfer_target = able.min_by_key(|&node| cx.fitness(node));
        transfer_target.filter(|_| cx.health.is_stalled() || !log.raft.raft.has_pending_conf())
    }

    /// A leader whose vote is about to end hands over at once, and its transfer target ends it.
    fn choose_successor(&self, log: &ReplicatedLog, cx: &Context) -> Option<NodeId> {
        let new = log.state.members.new_group();
        let able =
            new.iter().copied().filter(|&node| self.streak(node) > 0 && !cx.is_stopping(node));
        let transfer_target = able.min_by_key(|&node| cx.fitness(node));
        transfer_target.filter(|_| !new.contains(&cx.me) && !log.raft.raft.has_pending_conf())
    }

    /// If commits may be stuck, it does not wait long for them.
    pub(crate) fn begin_handover(
        &mut self,
        transfer_target: NodeId,
        may_be_stuck: bool,
        log: &ReplicatedLog,
        cx: &Context,
    ) {
        tracing::info!(shard = %log.shard, heir = %transfer_target, "handing over");
        self.reconciler.transfer_target = Some(transfer_target);
        // The target must have every entry, so behind a full link no shorter handover could succeed.
        let drain_ticks = SICK_DRAIN_TICKS + cx.health.commit_delay_ticks();
        let drain_ticks = if cx.health.is_stalled() { 0 } else { drain_ticks };
        let drain_deadline = may_be_stuck.then_some(cx.ticks + drain_ticks);
        self.reconciler.drain_deadline = drain_deadline;
        self.reconciler.handover_deadline = drain_deadline.unwrap_or(cx.ticks) + HANDOVER_TICKS;
    }

    /// Completes a handover once no client would be left in doubt, if the disk allows that.
    pub(crate) fn hand_over(&self, log: &mut ReplicatedLog, cx: &Context) {
        if let Some(transfer_target) = self.reconciler.transfer_target
            && (self.is_quiet() || self.reconciler.drain_deadline.is_some_and(|at| cx.ticks >= at))
        {
            log.raft.transfer_leader(transfer_target.0.into());
        }
    }

    fn change_members(&self, is_whole: bool, log: &mut ReplicatedLog, cx: &Context) {
        let members = &log.state.members;
        let version = cx.topology.version.max(members.topology_version);
        let is_copying = |node| self.copies.is_backfilling(node);
        let is_held_back = |node| is_copying(node) && !members.voters.contains(&node);
        let keeps_up =
            |node| node == cx.me || self.streak(node) >= PROMOTION_PERIODS && !is_held_back(node);
        // A move cannot end while there is a learner, so that one keeps its replica.
        let is_kept = |node| log.may_salvage_from(node, cx);
        let change = match members.next_step(cx.wanted(log.shard), keeps_up, is_kept) {
            Some(Change::LeaveJoint)
                if members.new_group().contains(&cx.me)
                    && self.copies.can_spare_old_voters(members, is_whole, cx) =>
            {
                Change::LeaveJoint
            }
            Some(Change::LeaveJoint) | None => return,
            Some(_) if cx.topology.version < version => return,
            // A replica that has just come back must not take the place of several that have everything.
            Some(Change::EnterJoint(new))
                if new.len() < members.voters.len()
                    && new
                        .iter()
                        .any(|&it| cx.is_heard(it) && (!keeps_up(it) || is_copying(it))) =>
            {
                return;
            }
            Some(change) => change,
        };
        // A change waits for an entry of this term, lest it race one from an earlier leader.
        if self.term == log.applied.term && !log.raft.raft.has_pending_conf() {
            let step = entry::seal_change(&change, version);
            log.raft.propose_conf_change(Vec::new(), step).expect("a leader takes changes");
        }
    }
}

impl Replica {
    pub(crate) fn steer(&mut self, cx: &mut Context) {
        self.follow_role(cx);
        let is_whole = self.is_whole(cx);
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.reconciler.transfer_target.is_some()
            && cx.ticks >= leadership.reconciler.handover_deadline
        {
            self.log.raft.raft.abort_leader_transfer();
            let sick_retry_tick = cx.ticks + SICK_RETRY_TICKS;
            leadership.reconciler = Reconciler { sick_retry_tick, ..Reconciler::default() };
        }
        if cx.ticks.is_multiple_of(SNAPSHOT_TICKS) {
            let copies = &mut leadership.copies;
            copies.expire_snapshots(cx);
            for peer in self.log.state.members.all().filter(|&peer| !copies.has_snapshot(peer)) {
                self.log.raft.report_snapshot(peer.0.into(), SnapshotStatus::Failure);
            }
        }
        if cx.ticks.is_multiple_of(PERIOD_TICKS) && leadership.reconciler.transfer_target.is_none()
        {
            leadership.take_stock(&self.log, cx);
            leadership.note_stalled_voters(&self.log);
            match leadership
                .choose_heir(&self.log, cx)
                .or_else(|| leadership.choose_successor(&self.log, cx))
            {
                Some(transfer_target) => {
                    leadership.begin_handover(transfer_target, cx.health.is_sick(), &self.log, cx)
                }
                None if leadership.leave_if_cut_off(&self.log, cx) => {}
                None => leadership.change_members(is_whole, &mut self.log, cx),
            }
        }
    }
}
