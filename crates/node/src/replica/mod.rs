//! One replica of one shard: Raft, the shard's state, and the readers that follow it.
//!
//! An operation's way: [`write::proposals`] gathers it into a proposal; [`write::ready`] writes that, sends it with
//! [`write::deferred_sends`], and applies it once a majority has synced it; [`read::subscriptions`] pushes its slices to readers.
//! [`leadership::election`], [`rejoin::poll`], [`leadership::reconcile`], [`repair::catch_up`], [`disk_full::early_trim`], [`repair::consistency_check`], [`rejoin::history_check`] and
//! [`repair::halt`] deal with things going wrong, [`disk_full::admission`] and [`disk_full::incomplete_replicas`] with full disks, and
//! [`leadership::quiescence`] with nothing going on.

mod clock;
mod disk_full;
mod leadership;
mod messaging;
pub(crate) mod offline;
pub(crate) mod read;
pub(crate) mod rejoin;
mod repair;
mod write;

use std::collections::BTreeMap;

use raft::{RawNode, StateRole};
use rand::RngExt;
use tagline_log::shard::ShardState;
use tagline_log::{
    CommitPoint, DiskId, Halt, LogEnd, NodeId, ReplicaStatus, Role, ShardId, StoredSnapshot,
};
use tagline_store::{DurableRaftState, RecoveredShard, WriteSeq};

use crate::context::Context;
use crate::peer::message::Incarnation;
use disk_full::admission::DiskAdmission;
use disk_full::incomplete_replicas::IncompleteReplicas;
use leadership::election_timeout::ElectionTimeout;
use leadership::quiescence::Quiescence;
use read::subscriptions::Subscriptions;
use rejoin::clean_stop::{Stopping, Witness};
use rejoin::enrolment::DiskStanding;
use rejoin::poll::RejoinState;
use rejoin::recovery::RecoveryState;
use rejoin::vm_rollback::Counts;
use repair::catch_up::ReplicaFetcher;
use repair::consistency_check::ConsistencyCheck;
use repair::halt::Halted;
use write::deferred_sends::DeferredSends;
use write::leader::Leadership;
use write::raft_log::RaftStorage;
use write::sync_queue::SyncQueue;

pub(crate) struct Replica {
    shard: ShardId,
    disk: DiskId,
    life: Incarnation,
    /// The life in which each peer was last heard.
    lives: BTreeMap<NodeId, Incarnation>,
    counts: Counts,
    /// The last term that this process began as the leader, or zero.
    last_led_term: u64,
    /// The last life of each peer that was found to be of another history.
    conflicts: BTreeMap<NodeId, Incarnation>,
    /// What an earlier life knew to have committed, until this one has come as far.
    past: Option<CommitPoint>,
    /// An entry that the node's owner knows the shard to have committed.
    pub milestone: Option<CommitPoint>,
    standing: RejoinState,
    recovery: RecoveryState,
    stopping: Option<Stopping>,
    /// Until this tick it is to stop as soon as its voters have finished changing.
    stop_deferred_until: Option<u64>,
    witness: Witness,
    raft: RawNode<RaftStorage>,
    /// After how many ticks without a leader this replica campaigns. Drawn anew each time.
    election_ticks: usize,
    patience: ElectionTimeout,
    quiescence: Quiescence,
    unsynced: SyncQueue,
    /// Committed entries between [`Self::replicate`] and the flush that follows it.
    committed: Vec<raft::eraftpb::Entry>,
    deferred_sends: DeferredSends,
    /// The last ballot written, and the mark that makes it durable.
    ballot: (DurableRaftState, WriteSeq),
    state: ShardState,
    applied: LogEnd,
    /// The term in which a leader last found it [overdue](write::follower_lag), and that leader's commit.
    behind: LogEnd,
    leadership: Option<Leadership>,
    /// The term in which it was handed the lead, until it is known whether it won that election.
    offered_term: Option<u64>,
    feed: Subscriptions,
    copier: ReplicaFetcher,
    room: DiskAdmission,
    wholeness: IncompleteReplicas,
    comparison: ConsistencyCheck,
    halted: Option<Halted>,
    /// How often it has halted and been mended since the node started.
    mends: u64,
    /// The last entry with a command that it has applied since the node started.
    changed_index: u64,
    /// Whether it has seen its shard at work since the node started: see [`rejoin::cold_start`].
    is_warm: bool,
    /// Whether this process made it, empty, when the cluster was founded.
    is_original: bool,
}

impl Replica {
    /// A replica from what its disk has, which may be nothing.
    pub fn new(
        shard: ShardId,
        founders: &[NodeId],
        disk: RecoveredShard,
        cx: &mut Context,
    ) -> Self {
        let is_original =
            disk.checkpoint.is_none() && disk.entries.is_empty() && cx.topology.is_as_founded();
        let founded = || {
            let state = ShardState::new(shard, founders).placed(cx.placement(shard));
            state.with_producer_limits(cx.tuning.producers)
        };
        let (applied, state) = match disk.checkpoint {
            Some(StoredSnapshot { end, state }) => (end, ShardState::decode(&state, shard)),
            None => (LogEnd::default(), Some(founded())),
        };
        let is_unreadable = state.is_none();
        let state = state.unwrap_or_else(founded);

        let mut ballot = disk.ballot;
        // A crash may have come between its rewrite of the shard and the ballot that follows that.
        let rewrite = state
            .recoveries
            .last()
            .filter(|it| (it.source.node, it.source.disk) == (cx.me, cx.store.disk_id()));
        if ballot
            .committed
            .take_if(|entry| rewrite.is_some_and(|it| entry.end.term < it.term))
            .is_some()
        {
            ballot.losses += 1;
        }
        ballot.term = ballot.term.max(disk.entries.last().map_or(applied.term, |last| last.term));
        // If the entry that it names is of another history, this makes the shard pass that term.
        ballot.term = ballot.term.max(ballot.committed.map_or(0, |entry| entry.end.term));
        let entries = disk.entries.into_iter().map(crate::peer::message::from_stored).collect();
        let raft = start_raft(applied, ballot, &state, entries, cx);

        let life = Incarnation(cx.rng.random());
        let mut replica = Self {
            shard,
            disk: cx.store.disk_id(),
            life,
            lives: BTreeMap::new(),
            counts: Counts::default(),
            last_led_term: 0,
            conflicts: BTreeMap::new(),
            past: ballot.committed,
            milestone: None,
            standing: RejoinState::new(cx.me, disk.lost_through),
            recovery: RecoveryState::new(cx.ticks),
            stopping: None,
            stop_deferred_until: None,
            witness: Witness::default(),
            raft,
            election_ticks: leadership::election::draw_timeout(cx),
            patience: ElectionTimeout::default(),
            quiescence: Quiescence::default(),
            unsynced: SyncQueue::default(),
            committed: Vec::new(),
            deferred_sends: DeferredSends::default(),
            ballot: (ballot, WriteSeq::default()),
            state,
            applied,
            behind: LogEnd::default(),
            leadership: None,
            offered_term: None,
            feed: Subscriptions::new(shard),
            copier: ReplicaFetcher::new(life),
            room: DiskAdmission::default(),
            wholeness: IncompleteReplicas::default(),
            comparison: ConsistencyCheck::new(cx),
            halted: None,
            mends: 0,
            changed_index: 0,
            is_warm: false,
            is_original,
        };
        if is_unreadable {
            replica.halt(Halt::Diverged { index: applied.index }, cx);
        }
        replica.trim_store(cx);
        // The store may have acted on trims that are still to be applied again.
        let committed = ballot.committed.map_or(LogEnd::default(), |it| it.end);
        replica.copier.trusted_from = replica.log_end().max(committed);
        replica.flush(cx);
        replica.send_polls(cx);
        replica.conclude_poll(cx);
        replica
    }

    /// Says that the shard is younger than this process, which has had no replica of it before.
    pub fn note_first_life(&mut self) {
        self.standing.is_first_life = true;
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.release_held(None, cx);
        let committed = self.raft.raft.raft_log.committed;
        write::deferred_sends::fit_windows(self.raft.raft.mut_prs(), committed);
        self.tick_stopping(cx);
        self.tick_witness(cx);
        self.tick_hold(cx);
        self.tick_standing(cx);
        if self.standing.is_cleared() {
            self.tick_quiescence(cx);
            if self.is_quiescent() {
                self.patience.handle_tick(self.raft.raft.term, Some(0));
            } else {
                self.tick_raft(cx);
                self.steer(cx);
            }
            self.tick_enrolment(cx);
            self.tick_halt(cx);
            self.tick_comparison(cx);
        }
        self.tick_leadership(cx);
        self.copier.handle_tick();
        self.confirm_snapshot(cx);
        self.skip_needless_repairs(cx);
        self.search_damage(cx);
        self.shrink_tail(cx);
        self.count_unanswered_tick(cx);
        self.count_stalled_tick(cx);
        self.remind_needed(cx);
        self.tick_relief(cx);
        self.tick_wholeness(cx);
    }

    /// The first part of a flush: the writes and messages that commits wait for. A flush must follow
    /// before any more input, so no rule meets entries that are handed out and not applied.
    pub fn replicate(&mut self, cx: &mut Context) {
        self.release_synced(cx);
        self.accept_offer(cx);
        loop {
            self.propose(cx);
            self.hand_over(cx);
            if !self.raft.has_ready() {
                break;
            }
            self.handle_ready(cx);
        }
    }

    /// Whether [`Self::replicate`] has left entries to apply.
    pub fn has_committed(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Does all that the input so far has made possible.
    pub fn flush(&mut self, cx: &mut Context) {
        if !self.has_committed() {
            self.replicate(cx);
        }
        while self.apply_waiting(cx) {
            self.replicate(cx);
        }
        self.note_warmth();
        self.check_past(cx);
        self.copy(cx);
        self.announce_leadership(cx);
        self.serve_readers(cx);
    }

    /// Lets go of everyone who waits on this replica, before it is deleted.
    pub fn close(&mut self, cx: &mut Context) {
        self.end_leadership(cx);
        self.feed.end_all(None, |_| true, cx);
    }

    /// Gives the store a checkpoint, unless the state is not worth keeping.
    pub fn save_checkpoint(&self, cx: &mut Context) {
        if !self.has_diverged() {
            cx.store.checkpoint(self.shard, self.checkpoint());
        }
    }

    /// Tells the store of every trim in a state that it has not seen come about.
    fn trim_store(&mut self, cx: &mut Context) {
        self.check_past(cx);
        self.remember_applied(cx);
        self.state.tags.extents().for_each(|(tag, at, _)| cx.store.trim(self.shard, tag, at));
        cx.store.retire(self.shard, self.state.tags.retired());
    }

    fn checkpoint(&self) -> StoredSnapshot {
        let state = tagline_log::format::encode(&self.state);
        StoredSnapshot { end: self.applied, state: state.into() }
    }

    /// The term in which this replica leads, once an entry of that term has committed.
    pub fn leading_term(&self) -> Option<u64> {
        self.leadership.as_ref().map(|it| it.term).filter(|&term| term == self.applied.term)
    }

    /// How far its log may have reached before it was damaged, until that is made up for.
    pub fn lost(&self) -> Option<LogEnd> {
        self.standing.lost
    }

    /// Whether its node may have acknowledged entries that this disk lacks, through damage or because
    /// another disk was in its place.
    fn has_lost(&self) -> bool {
        self.lost().is_some()
            || matches!(self.standing.disk, DiskStanding::Replacing | DiskStanding::Stranded)
    }

    /// Whether its disk is the one that counts for its node.
    pub fn is_enrolled(&self) -> bool {
        matches!(self.standing.disk, DiskStanding::Enrolled(_))
    }

    pub fn logged_ms(&self) -> u64 {
        self.state.clock.logged_ms()
    }

    /// Whether it has never had an entry.
    pub fn is_empty(&self) -> bool {
        self.log_end().index == 0
    }

    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let members = &self.state.members;
        let role = match self.raft.raft.state {
            _ if self.standing.disk == DiskStanding::Stranded => Role::Stranded,
            _ if self.awaits_recovery(cx) || self.awaits_leader_in_vain(cx) => Role::Stranded,
            _ if !self.standing.is_cleared() => Role::Returning,
            _ if self.halted.is_some() => Role::Halted,
            StateRole::Leader => Role::Leader,
            _ if self.is_stranded() => Role::Stranded,
            _ if self.is_behind() && !self.is_disk_hung(cx) => Role::CatchingUp,
            _ if self.is_caught_up() => Role::Follower,
            _ => Role::CatchingUp,
        };
        ReplicaStatus {
            shard: self.shard,
            role,
            term: self.raft.raft.term,
            leader: self.leader(),
            voters: members.voters.clone(),
            voter_groups: members.groups().to_vec(),
            learners: members.learners.clone(),
            applied: self.applied.index,
            changed_index: self.changed_index,
            waiting_for: match &self.stopping {
                Some(stopping) => stopping.waiting_for().into_iter().collect(),
                None if self.stop_deferred_until.is_some() => self.peers(cx),
                None => self.standing.waiting_for(members, cx.placement(self.shard)),
            },
            damaged: self.copier.damaged() + usize::from(cx.store.has_pending_imports(self.shard)),
            producer_table_percent: self.state.producer_table_percent(),
            halt: self.halted.as_ref().map(|halted| halted.reason),
            may_have_applied_more: !self.standing.is_cleared() || self.applied < self.needed(),
            mends: self.mends,
            agreed_index: self.comparison.agreed_index,
            differs_from: self.comparison.differing.clone(),
            counters: self.state.counters,
            clock_skew: self.state.clock.skew(),
            lagging: self.lagging(cx),
            clock_notice: self.state.clock.notice(),
            last_applied: self.state.lineage.name(self.applied),
            milestone: self.milestone,
            is_rolled_back: self.is_rolled_back(),
            is_disk_hung: self.is_disk_hung(cx),
            lost: self.lost_slices(cx),
            has_lost: self.has_lost(),
            is_enrolled: self.is_enrolled(),
            conflicts_with: self.peers_in_conflict(cx),
        }
    }

    fn leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raft.raft.leader_id as u32)).filter(|node| node.0 != 0)
    }

    /// The other nodes that may have a copy of the shard.
    fn peers(&self, cx: &Context) -> Vec<NodeId> {
        let mut peers = [&self.state.members.voters, cx.wanted(self.shard)].concat();
        peers.retain(|&peer| peer != cx.me);
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    fn log_end(&self) -> LogEnd {
        let log = &self.raft.raft.raft_log;
        LogEnd { term: log.last_term(), index: log.last_index() }
    }

    /// Whether its state and its slices agree, and are no older than it may once have shown.
    fn is_caught_up(&self) -> bool {
        self.standing.is_cleared() && self.halted.is_none() && self.applied >= self.needed()
    }

    /// What it must have applied to be caught up.
    fn needed(&self) -> LogEnd {
        self.standing.floor().max(self.copier.trusted_from)
    }
}

/// Raft for a log whose `entries` follow `applied`, as of which the shard was in `state`.
fn start_raft(
    applied: LogEnd,
    ballot: DurableRaftState,
    state: &ShardState,
    entries: Vec<raft::eraftpb::Entry>,
    cx: &Context,
) -> RawNode<RaftStorage> {
    let tail = RaftStorage::new(applied, ballot, &state.members, entries);
    let config = raft::Config {
        applied: applied.index,
        ..leadership::election::raft_config(cx.me, &cx.tuning)
    };
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, tail, &silent).expect("the configuration is valid")
}
