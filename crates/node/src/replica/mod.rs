//! One replica of one shard: Raft, the shard's state, and the readers that follow it.
//!
//! An operation's way: [`write::proposals`] gathers it into a proposal; [`write::ready`] writes that, sends it with
//! [`write::deferred_sends`], and applies it once a majority has synced it; [`read::subscriptions`] pushes its slices to readers.
//! [`leadership::election`], [`rejoin::poll`], [`leadership::reconcile`], [`repair::catch_up`], [`disk_full::early_trim`], [`repair::consistency_check`], [`rejoin::history_check`] and
//! [`repair::halt`] deal with things going wrong, [`disk_full::admission`] with full disks, and
//! [`leadership::quiescence`] with nothing going on.

mod clock;
mod disk_full;
mod leadership;
pub(crate) mod links;
mod log;
mod messaging;
pub(crate) mod offline_apply;
pub(crate) mod read;
pub(crate) mod rejoin;
mod repair;
mod write;

use raft::StateRole;
use rand::RngExt;
use tagline_log::read_index::{ClaimedEnds, TermReport};
use tagline_log::shard::ShardState;
use tagline_log::{
    CommitPoint, Halt, LogEnd, NodeId, ReplicaStatus, Role, ShardId, Stamp, StoredSnapshot, Tag,
};
use tagline_store::{RecoveredShard, WriteSeq};

use crate::context::Context;
use crate::deferred_apply::ReplicaState;
use crate::peer::message::{Incarnation, PeerMessage};
use disk_full::admission::DiskAdmission;
use disk_full::follower_watch::FollowerWatch;
use leadership::Elections;
use links::PeerLinks;
use log::{ReplicatedLog, start_raft};
use read::subscriptions::Subscriptions;
use rejoin::clean_stop::{CleanStop, Witness};
use rejoin::cold_start::ColdStart;
use rejoin::forced_recovery::RecoveryState;
use rejoin::history_check::HistoryCheck;
use rejoin::poll::RejoinState;
use repair::backfill::Backfill;
use repair::catch_up::ReplicaFetcher;
use repair::consistency_check::ConsistencyCheck;
use write::Writes;
use write::leader::Leadership;

/// Each part owns its state, and takes what it needs of the others as arguments. A method is `Replica`'s own only if
/// it joins several parts.
pub(crate) struct Replica {
    log: ReplicatedLog,
    links: PeerLinks,
    rejoin: RejoinState,
    clean_stop: CleanStop,
    witness: Witness,
    recovery: RecoveryState,
    history: HistoryCheck,
    cold_start: ColdStart,
    elections: Elections,
    writes: Writes,
    leadership: Option<Leadership>,
    follower_watch: FollowerWatch,
    proposal_age: clock::reader::ProposalAge,
    subscriptions: Subscriptions,
    fetcher: ReplicaFetcher,
    backfill: Backfill,
    disk_admission: DiskAdmission,
    consistency_check: ConsistencyCheck,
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
            log: ReplicatedLog {
                shard,
                disk: cx.store.disk_id(),
                raft,
                ballot: (ballot, WriteSeq::default()),
                state: ReplicaState::new(state),
                applied,
                halted: None,
                mends: 0,
            },
            links: PeerLinks::new(shard, incarnation),
            rejoin: RejoinState::new(cx.me, disk.lost_through),
            clean_stop: CleanStop::default(),
            witness: Witness::default(),
            recovery: RecoveryState::new(cx.ticks),
            history: HistoryCheck::new(ballot.committed),
            cold_start: ColdStart::new(is_original),
            elections: Elections::new(cx),
            writes: Writes::default(),
            leadership: None,
            follower_watch: FollowerWatch::default(),
            proposal_age: Default::default(),
            subscriptions: Subscriptions::new(shard),
            fetcher: ReplicaFetcher::new(incarnation),
            backfill: Backfill::new(incarnation),
            disk_admission: DiskAdmission::default(),
            consistency_check: ConsistencyCheck::new(cx),
        };
        if is_unreadable {
            replica.halt(Halt::Diverged { index: applied.index }, cx);
        }
        replica.backfill.resume(&replica.log, &mut replica.fetcher, cx);
        replica.trim_store(cx);
        // The store may have acted on trims that are still to be applied again.
        let committed = ballot.committed.map_or(LogEnd::default(), |it| it.end);
        replica.fetcher.distrust_until(replica.log.end().max(committed));
        replica.flush(cx);
        replica.rejoin.send_polls(&replica.log, &replica.links, cx);
        replica.conclude_poll(cx);
        replica
    }

    pub fn log(&self) -> &ReplicatedLog {
        &self.log
    }

    /// Says that the shard is younger than this process, which has had no replica of it before.
    pub fn note_first_incarnation(&mut self) {
        self.rejoin.is_first_incarnation = true;
    }

    /// Names an entry that the node's owner knows the shard to have committed.
    pub fn set_commit_point(&mut self, entry: CommitPoint) {
        self.history.set_commit_point(entry);
    }

    pub fn is_enrolled(&self) -> bool {
        self.rejoin.is_enrolled()
    }

    pub fn remember_applied(&mut self, cx: &mut Context) {
        self.history.remember_applied(&mut self.log, cx);
    }

    pub fn leaderless_ticks(&self) -> u64 {
        self.elections.leaderless_ticks()
    }

    pub fn patience_ticks(&self) -> u64 {
        self.elections.patience_ticks()
    }

    pub fn handle_damage(&mut self, tag: Tag, after: Stamp, through: Stamp) {
        self.fetcher.handle_damage(tag, after, through, &self.log);
    }

    pub fn handle_readable(&mut self, tag: Tag, after: Stamp, through: Stamp) {
        self.fetcher.handle_readable(tag, after, through);
    }

    pub fn is_shown_rewound(&self, from: NodeId, letter: &PeerMessage, cx: &Context) -> bool {
        self.links.is_shown_rewound(from, letter, cx)
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.writes.release_held(None, &self.links, cx);
        let committed = self.log.committed();
        write::deferred_sends::fit_windows(self.log.raft.raft.mut_prs(), committed);
        self.proposal_age.measure(self.log.logged_ms(), cx);
        self.tick_stopping(cx);
        self.witness.handle_tick(&self.log, &self.links, cx);
        self.tick_hold(cx);
        self.tick_standing(cx);
        if self.rejoin.is_cleared() {
            self.tick_quiescence(cx);
            if self.elections.is_quiescent() {
                self.elections.handle_quiescent_tick(self.log.term());
            } else {
                self.tick_raft(cx);
                self.steer(cx);
            }
            self.elections.takeover.handle_tick(&self.log, cx);
            self.tick_enrolment(cx);
            self.tick_halt(cx);
            self.tick_comparison(cx);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.handle_tick(&self.log, &self.links, cx);
        }
        self.fetcher.handle_tick();
        self.backfill.handle_tick(&self.log, &self.fetcher, cx);
        self.fetcher.confirm_snapshot(&self.links, &self.rejoin, cx);
        self.fetcher.skip_needless_repairs(&self.log, cx);
        self.fetcher.narrow_stalled_repairs(&self.log, cx);
        self.fetcher.search_damage(&self.log, cx);
        self.shrink_tail(cx);
        if self.leadership.is_some() {
            if !self.elections.is_quiescent() {
                self.follower_watch.count_unanswered_tick(&self.log, cx);
            }
            self.follower_watch.count_stalled_tick(&self.log, cx);
            self.follower_watch.remind_needed(&mut self.log, &self.links, cx);
        }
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
        self.cold_start.note_warmth(&self.log);
        self.check_past(cx);
        self.copy(cx);
        self.ask_for_backfill_page(cx);
        if let Some(leadership) = &mut self.leadership {
            leadership.announce(&self.log, cx);
        }
        self.serve_readers(cx);
    }

    /// Lets go of everyone who waits on this replica, before it is deleted.
    pub fn close(&mut self, cx: &mut Context) {
        self.end_leadership(cx);
        self.subscriptions.end_all(None, |_| true, cx);
    }

    /// Tells the store of every trim in a state that it has not seen come about.
    fn trim_store(&mut self, cx: &mut Context) {
        self.check_past(cx);
        self.history.remember_applied(&mut self.log, cx);
        let (shard, tags) = (self.log.shard, &self.log.state.tags);
        tags.extents().for_each(|(tag, at, _)| cx.store.trim(shard, tag, at));
        cx.store.retire(shard, tags.retired());
    }

    /// Its part in a [read index](tagline_log::read_index). A replica that has just restarted may have forgotten a term.
    pub fn report_ends(&self, tags: &[Tag]) -> Option<TermReport> {
        let (raft, state) = (&self.log.raft.raft, &self.log.state);
        let is_current = self.leading_term() == Some(raft.term)
            && self.log.applied.index >= raft.raft_log.committed
            && !self.history.lacks_commit_point(&self.log)
            && tags
                .iter()
                .all(|&tag| state.tags.moved(tag).is_none() && !state.tags.retired().has(tag));
        let ends = is_current.then(|| ClaimedEnds {
            stamps: tags.iter().map(|&tag| state.tags.last_stamp(tag)).collect(),
            voter_groups: state.members.groups().to_vec(),
        });
        self.is_caught_up().then_some(TermReport { shard: self.log.shard, term: raft.term, ends })
    }

    /// The term in which this replica leads, once an entry of that term has committed.
    pub fn leading_term(&self) -> Option<u64> {
        self.leadership.as_ref().map(|it| it.term).filter(|&term| term == self.log.applied.term)
    }

    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let Self { log, links, rejoin, recovery, .. } = self;
        let members = &log.state.members;
        let role = match log.raft.raft.state {
            _ if rejoin.needs_enrolment_by_operator() => Role::Stranded,
            _ if recovery.awaits_recovery(log, rejoin, cx) => Role::Stranded,
            _ if rejoin.awaits_leader_in_vain(log, links, recovery, cx) => Role::Stranded,
            _ if !rejoin.is_cleared() => Role::Returning,
            _ if log.halted.is_some() => Role::Halted,
            StateRole::Leader => Role::Leader,
            _ if rejoin.is_stranded(log) => Role::Stranded,
            _ if self.writes.is_behind(log) && !self.writes.is_disk_hung(cx) => Role::CatchingUp,
            _ if log.is_backfilling() => Role::CatchingUp,
            _ if self.is_caught_up() && !self.fetcher.is_catching_up() => Role::Follower,
            _ => Role::CatchingUp,
        };
        ReplicaStatus {
            shard: log.shard,
            role,
            format: log.state.format,
            term: log.term(),
            leader: log.leader(),
            voters: members.voters.clone(),
            voter_groups: members.groups().to_vec(),
            learners: members.learners.clone(),
            applied: log.applied.index,
            changed_index: self.writes.changed_index(),
            waiting_for: self.clean_stop.waiting_for(log, rejoin, cx),
            damaged: self.fetcher.damaged()
                + self.backfill.ranges()
                + usize::from(cx.store.has_pending_imports(log.shard)),
            uncopied: self.backfill.ranges(),
            producer_table_percent: log.state.producer_table_percent(),
            unsettled_transactions: log.state.transactions.unsettled(),
            halt: log.halted.as_ref().map(|halted| halted.reason),
            may_have_applied_more: !rejoin.is_cleared() || log.applied < self.needed(),
            mends: log.mends,
            agreed_index: self.consistency_check.agreed_index(),
            differs_from: self.consistency_check.differing().to_vec(),
            counters: log.state.counters,
            clock_skew: log.state.clock.skew(),
            lagging: self.leadership.as_ref().map(|it| it.lagging(log, cx)).unwrap_or_default(),
            clock_notice: log.state.clock.notice(),
            last_applied: log.state.lineage.name(log.applied),
            milestone: self.history.given_commit_point(),
            is_rolled_back: self.is_rolled_back(),
            is_disk_hung: self.writes.is_disk_hung(cx),
            lost: self.fetcher.lost_slices(log, cx),
            has_lost: rejoin.has_lost(),
            is_enrolled: rejoin.is_enrolled(),
            conflicts_with: links.peers_in_conflict(cx),
        }
    }

    /// Whether its state and its slices agree, and are no older than it may once have shown.
    fn is_caught_up(&self) -> bool {
        self.rejoin.is_cleared() && self.log.halted.is_none() && self.log.applied >= self.needed()
    }

    /// What it must have applied to be caught up.
    fn needed(&self) -> LogEnd {
        self.rejoin.floor().max(self.fetcher.trusted_from())
    }
}
