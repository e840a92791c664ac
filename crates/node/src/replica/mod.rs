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
pub(crate) mod offline_apply;
pub(crate) mod read;
pub(crate) mod rejoin;
mod repair;
mod write;

use raft::{RawNode, StateRole};
use rand::RngExt;
use tagline_log::read_index::{ClaimedEnds, TermReport};
use tagline_log::shard::ShardState;
use tagline_log::{DiskId, Halt, LogEnd, NodeId, ReplicaStatus, Role, ShardId, StoredSnapshot};
use tagline_store::{DurableRaftState, RecoveredShard, WriteSeq};

use crate::context::Context;
use crate::deferred_apply::ReplicaState;
use crate::peer::message::Incarnation;
use disk_full::admission::DiskAdmission;
use disk_full::incomplete_replicas::IncompleteReplicas;
use leadership::Elections;
use read::subscriptions::Subscriptions;
use rejoin::Rejoin;
use repair::backfill::Backfill;
use repair::catch_up::ReplicaFetcher;
use repair::consistency_check::ConsistencyCheck;
use repair::halt::Halted;
use write::Writes;
use write::leader::Leadership;
use write::raft_log::RaftStorage;

pub(crate) struct Replica {
    shard: ShardId,
    disk: DiskId,
    rejoin: Rejoin,
    raft: RawNode<RaftStorage>,
    elections: Elections,
    writes: Writes,
    /// The last ballot written, and the mark that makes it durable.
    ballot: (DurableRaftState, WriteSeq),
    state: ReplicaState,
    applied: LogEnd,
    leadership: Option<Leadership>,
    proposal_age: clock::reader::ProposalAge,
    subscriptions: Subscriptions,
    copier: ReplicaFetcher,
    backfill: Backfill,
    room: DiskAdmission,
    wholeness: IncompleteReplicas,
    comparison: ConsistencyCheck,
    halted: Option<Halted>,
    /// How often it has halted and been mended since the node started.
    mends: u64,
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

        let incarnation = Incarnation(cx.rng.random());
        let mut replica = Self {
            shard,
            disk: cx.store.disk_id(),
            rejoin: Rejoin::new(incarnation, ballot.committed, disk.lost_through, is_original, cx),
            raft,
            elections: Elections::new(cx),
            writes: Writes::default(),
            ballot: (ballot, WriteSeq::default()),
            state: ReplicaState::new(state),
            applied,
            leadership: None,
            proposal_age: Default::default(),
            subscriptions: Subscriptions::new(shard),
            copier: ReplicaFetcher::new(incarnation),
            backfill: Backfill::new(incarnation),
            room: DiskAdmission::default(),
            wholeness: IncompleteReplicas::default(),
            comparison: ConsistencyCheck::new(cx),
            halted: None,
            mends: 0,
        };
        if is_unreadable {
            replica.halt(Halt::Diverged { index: applied.index }, cx);
        }
        replica.resume_backfill(cx);
        replica.trim_store(cx);
        // The store may have acted on trims that are still to be applied again.
        let committed = ballot.committed.map_or(LogEnd::default(), |it| it.end);
        replica.copier.distrust_until(replica.log_end().max(committed));
        replica.flush(cx);
        replica.send_polls(cx);
        replica.conclude_poll(cx);
        replica
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.release_held(None, cx);
        let committed = self.raft.raft.raft_log.committed;
        write::deferred_sends::fit_windows(self.raft.raft.mut_prs(), committed);
        self.proposal_age.measure(self.logged_ms(), cx);
        self.tick_stopping(cx);
        self.tick_witness(cx);
        self.tick_hold(cx);
        self.tick_standing(cx);
        if self.rejoin.is_cleared() {
            self.tick_quiescence(cx);
            if self.is_quiescent() {
                self.elections.handle_quiescent_tick(self.raft.raft.term);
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
        self.tick_backfill(cx);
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
        self.ask_for_backfill_page(cx);
        self.announce_leadership(cx);
        self.serve_readers(cx);
    }

    /// Lets go of everyone who waits on this replica, before it is deleted.
    pub fn close(&mut self, cx: &mut Context) {
        self.end_leadership(cx);
        self.subscriptions.end_all(None, |_| true, cx);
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
        let state = tagline_log::format::encode(&*self.state);
        StoredSnapshot { end: self.applied, state: state.into() }
    }

    /// Its part in a [read index](tagline_log::read_index). A replica that has just restarted may have forgotten a term.
    pub fn report_ends(&self, tags: &[tagline_log::Tag]) -> Option<TermReport> {
        let (raft, state) = (&self.raft.raft, &self.state);
        let is_current = self.leading_term() == Some(raft.term)
            && self.applied.index >= raft.raft_log.committed
            && !self.lacks_commit_point()
            && tags
                .iter()
                .all(|&tag| state.tags.moved(tag).is_none() && !state.tags.retired().has(tag));
        let ends = is_current.then(|| ClaimedEnds {
            stamps: tags.iter().map(|&tag| state.tags.last_stamp(tag)).collect(),
            voter_groups: state.members.groups().to_vec(),
        });
        self.is_caught_up().then_some(TermReport { shard: self.shard, term: raft.term, ends })
    }

    /// The term in which this replica leads, once an entry of that term has committed.
    pub fn leading_term(&self) -> Option<u64> {
        self.leadership.as_ref().map(|it| it.term).filter(|&term| term == self.applied.term)
    }

    pub fn logged_ms(&self) -> u64 {
        self.state.logged_ms()
    }

    /// Whether it has never had an entry.
    pub fn is_empty(&self) -> bool {
        self.log_end().index == 0
    }

    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let members = &self.state.members;
        let role = match self.raft.raft.state {
            _ if self.rejoin.is_stranded() => Role::Stranded,
            _ if self.awaits_recovery(cx) || self.awaits_leader_in_vain(cx) => Role::Stranded,
            _ if !self.rejoin.is_cleared() => Role::Returning,
            _ if self.halted.is_some() => Role::Halted,
            StateRole::Leader => Role::Leader,
            _ if self.is_stranded() => Role::Stranded,
            _ if self.is_behind() && !self.is_disk_hung(cx) => Role::CatchingUp,
            _ if self.is_backfilling() => Role::CatchingUp,
            _ if self.is_caught_up() && !self.copier.is_catching_up() => Role::Follower,
            _ => Role::CatchingUp,
        };
        ReplicaStatus {
            shard: self.shard,
            role,
            format: self.state.format,
            term: self.raft.raft.term,
            leader: self.leader(),
            voters: members.voters.clone(),
            voter_groups: members.groups().to_vec(),
            learners: members.learners.clone(),
            applied: self.applied.index,
            changed_index: self.writes.changed_index(),
            waiting_for: self.waiting_for(cx),
            damaged: self.copier.damaged()
                + self.backfill.ranges()
                + usize::from(cx.store.has_pending_imports(self.shard)),
            uncopied: self.backfill.ranges(),
            producer_table_percent: self.state.producer_table_percent(),
            unsettled_transactions: self.state.transactions.unsettled(),
            halt: self.halted.as_ref().map(|halted| halted.reason),
            may_have_applied_more: !self.rejoin.is_cleared() || self.applied < self.needed(),
            mends: self.mends,
            agreed_index: self.comparison.agreed_index(),
            differs_from: self.comparison.differing().to_vec(),
            counters: self.state.counters,
            clock_skew: self.state.clock.skew(),
            lagging: self.lagging(cx),
            clock_notice: self.state.clock.notice(),
            last_applied: self.state.lineage.name(self.applied),
            milestone: self.rejoin.commit_point(),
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
        self.rejoin.is_cleared() && self.halted.is_none() && self.applied >= self.needed()
    }

    /// What it must have applied to be caught up.
    fn needed(&self) -> LogEnd {
        self.rejoin.floor().max(self.copier.trusted_from())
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
