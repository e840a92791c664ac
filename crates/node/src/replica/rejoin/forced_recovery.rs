//! A replica's part in a [recovery](tagline_log::recovery): being surveyed and held, and then rewriting the
//! shard or following the replica that has.

use rand::RngExt;
use tagline_log::recovery::{LogSurvey, LostMoves, Progress, Recovery, Survivor};
use tagline_log::shard::ShardState;
use tagline_log::{Command, LogEnd, NodeId};
use tagline_store::WriteSeq;

use crate::context::Context;
use crate::peer::message::{Incarnation, RejoinReply};
use crate::replica::Replica;
use crate::replica::offline_apply::apply_entries;
use crate::replica::write::entry::{self, Decoded, Payload};

/// For how long a replica is held, if no recovery follows.
const HOLD_TICKS: u64 = 1000;
/// For how long a replica polls for a recovered peer before it says that there is none.
const SEARCH_TICKS: u64 = 100;

#[derive(Clone, Copy, Default)]
pub(crate) struct RecoveryState {
    hold: Option<Hold>,
    /// The incarnation that came directly after the one that was surveyed. Nothing of this node has taken
    /// part in the recovered group before it, so it has no vote or acknowledgement to forget.
    first_incarnation: Option<Incarnation>,
    /// When the replica was made, or last heard of a recovery.
    since_tick: u64,
    /// Whether a later group has taken over from the one that the last recovery made.
    is_replaced: bool,
}

#[derive(Clone, Copy)]
enum Hold {
    UntilTick(u64),
    /// The shard has been rewritten, and nobody may hear of that before the disk has reached this mark.
    UntilSaved(WriteSeq),
}

impl RecoveryState {
    pub fn new(tick: u64) -> Self {
        Self { since_tick: tick, ..Self::default() }
    }

    /// Whether the replica must ignore its peers.
    pub fn is_held(&self) -> bool {
        self.hold.is_some()
    }

    /// Whether this incarnation has nothing to learn from silent peers.
    pub fn is_first(&self, incarnation: Incarnation) -> bool {
        self.first_incarnation == Some(incarnation)
    }
}

impl Replica {
    fn as_survivor(&self, cx: &Context) -> Survivor {
        Survivor {
            node: cx.me,
            disk: self.disk,
            incarnation: self.rejoin.incarnation.0,
            end: self.log_end(),
        }
    }

    pub fn survey(&self, cx: &Context) -> LogSurvey {
        let (mut members, mut last_stamp) = (self.state.members.clone(), self.state.last_stamp);
        let (mut groups, mut undecodable) = (members.groups().to_vec(), Vec::new());
        let mut is_usable =
            self.halted.as_ref().is_none_or(|it| !it.has_imported) && !self.has_diverged();
        let (mut hops, mut joined) = (self.state.hops(), self.state.tags.joined());
        let (mut expects_from, mut has_compacted) = (self.state.expects_from(), false);
        for entry in self.unapplied() {
            match entry::decode(entry) {
                None => undecodable.push(entry.index),
                Some(Decoded::Change(change, version)) => {
                    members = members.after(&change, version).unwrap_or(members);
                    groups.extend_from_slice(members.groups());
                }
                Some(Decoded::Payload(Payload::Skip(index))) => {
                    undecodable.retain(|&it| it != index);
                    is_usable &= index > self.applied.index || self.state.skipped.contains(&index);
                }
                Some(Decoded::Payload(
                    Payload::Proposal(it) | Payload::Values(_, it) | Payload::ColdStart(it),
                )) => {
                    last_stamp = last_stamp.max(it.floor);
                    for command in it.commands {
                        match command {
                            Command::Adopt(sealed) => hops.extend(sealed.hops(self.shard)),
                            Command::Expect(what) => _ = expects_from.insert(what.from),
                            Command::Join { tags, .. } => joined.extend(tags),
                            Command::Compact(_) => has_compacted = true,
                            _ => {}
                        }
                    }
                }
                Some(Decoded::Payload(_)) => {}
            }
        }
        // Only by applying a compaction can it tell whether the shard takes that.
        let ahead = has_compacted.then(|| self.state_at_log_end()).flatten();
        let compacted = || ahead.as_ref().unwrap_or(&self.state).compacted_arrivals();
        let mut compacted_below =
            Vec::from_iter(compacted().map(|(tag, it)| (tag, it.offsets.end)));
        if self.has_diverged() {
            (joined, compacted_below) = Default::default();
        }
        let commit_point = self.commit_point();
        let known = [self.ballot.0.committed, commit_point].into_iter().flatten().map(|it| it.end);
        let floor = Some(self.rejoin.standing.floor()).filter(|&it| it != LogEnd::MAX);
        LogSurvey {
            shard: self.shard,
            survivor: self.as_survivor(cx),
            is_usable,
            groups,
            disks: self.logged_disks().upcoming,
            furthest_known: known.chain(floor).max().unwrap_or_default(),
            lacks_commit_point: commit_point.is_some_and(|it| !self.has_entry(it)),
            undecodable,
            end_ms: last_stamp.0 / 1_000_000,
            logged_ms: self.logged_ms(),
            hops: if self.has_diverged() { Vec::new() } else { hops },
            compacted_arrivals: compacted().map(|(tag, it)| (tag, it.through)).collect(),
            joined,
            compacted_below,
            is_trimmed_ahead: self.is_trimmed_ahead(cx),
            uncopied: self.uncopied_slices(cx),
            expects_from: expects_from.into_iter().filter(|_| cx.topology.format() >= 22).collect(),
        }
    }

    fn state_at_log_end(&self) -> Option<ShardState> {
        let mut state = ShardState::decode(&self.checkpoint().state, self.shard)?;
        let entries = Vec::from_iter(self.unapplied().cloned());
        apply_entries(&mut state, self.applied, &entries, |_, _| {}).map(|_| state)
    }

    /// Whether the store has acted on a trim of an entry that the log lacks, as it may have at the end of a copy.
    fn is_trimmed_ahead(&self, cx: &Context) -> bool {
        let tags = &self.state.tags;
        let is_ahead = |(tag, trimmed, _)| tags.last_stamp(tag).min(trimmed) > tags.trimmed(tag);
        self.newest_effect().end > self.log_end()
            && cx.store.extents(self.shard).into_iter().any(is_ahead)
    }

    /// See [`Order::Hold`](tagline_log::recovery::Order::Hold).
    pub fn hold(&mut self, surveyed: Survivor, cx: &mut Context) -> Progress {
        if self.as_survivor(cx) != surveyed {
            return Progress::Outdated;
        }
        self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        self.follow_role(cx);
        self.rejoin.standing.withdraw();
        self.copier.drop_offer();
        self.rejoin.continuity.stopping = None;
        self.rejoin.recovery.hold = Some(Hold::UntilTick(cx.ticks + HOLD_TICKS));
        Progress::Done
    }

    pub(crate) fn tick_hold(&mut self, cx: &mut Context) {
        let is_over = |it: &mut Hold| matches!(*it, Hold::UntilTick(end) if cx.ticks >= end);
        if self.rejoin.recovery.hold.take_if(is_over).is_some() {
            self.begin_incarnation(Incarnation(cx.rng.random()), cx);
        }
    }

    /// See [`Order::Rewrite`](tagline_log::recovery::Order::Rewrite).
    pub fn rewrite(&mut self, recovery: Recovery, moves: LostMoves, cx: &mut Context) -> Progress {
        match self.rejoin.recovery.hold {
            Some(Hold::UntilSaved(_)) => return Progress::Pending,
            Some(Hold::UntilTick(_)) => {}
            None => return Progress::Outdated,
        }
        let LogSurvey { survivor, is_usable, .. } = self.survey(cx);
        let is_ahead = recovery.is_sound() && recovery.term > self.raft.raft.term;
        if survivor != recovery.source || !is_usable || !is_ahead {
            return Progress::Outdated;
        } else if !self.writes.is_synced() || self.raft.has_ready() {
            return Progress::Pending;
        }
        tracing::warn!(shard = %self.shard, ?recovery, "an operator has confirmed a recovery from this replica's log");
        self.apply_whole_log(cx);
        self.copier.deferred_trims.clear();
        self.applied = recovery.end();
        self.state.edit(|state| {
            state.give_up_unlogged(cx.store.extents(self.shard), &cx.store.retired(self.shard));
            state.recover(recovery, moves, &cx.placement(self.shard).leaving);
        });

        // This write decides. If a crash loses those after it, the next start makes up for them.
        cx.store.reset(self.shard, self.checkpoint());
        (self.ballot.0.term, self.ballot.0.vote) = (self.applied.term, raft::INVALID_ID);
        self.forget_past(cx);
        self.trim_store(cx);
        self.forget_loss(cx);
        self.raft =
            crate::replica::start_raft(self.applied, self.ballot.0, &self.state, Vec::new(), cx);
        // No other replica may campaign, so it must not wait as long as failed elections have taught it to.
        self.elections.reset_timeout();
        self.rejoin.recovery.hold = Some(Hold::UntilSaved(cx.store.written()));
        Progress::Pending
    }

    /// Any of its entries may have been acknowledged, so all are taken for committed.
    fn apply_whole_log(&mut self, cx: &mut Context) {
        self.halted = None;
        let entries = Vec::from_iter(self.unapplied().cloned());
        let skips = Vec::from_iter(entries.iter().filter_map(|it| match entry::decode(it)? {
            Decoded::Payload(Payload::Skip(index)) => Some(index),
            _ => None,
        }));
        for entry in &entries {
            if skips.contains(&entry.index) || !self.apply(entry, cx) {
                self.state.edit(|it| it.skipped.push(entry.index));
                self.advance_to(entry);
            }
        }
        // If the rewrite is lost and the old group commits other entries, this shows its slices to be wrong.
        self.remember(self.state.lineage.name(self.applied), cx);
    }

    fn forget_loss(&mut self, cx: &mut Context) {
        if self.rejoin.standing.lost.take().is_some() {
            cx.store.forget_loss(self.shard);
        }
    }

    /// The recoveries in its state, without a rewrite which is not durable yet.
    pub fn saved_recoveries(&self, cx: &Context) -> &[Recovery] {
        let is_saving = matches!(self.rejoin.recovery.hold, Some(Hold::UntilSaved(it)) if it > cx.store.synced());
        &self.state.recoveries[..self.state.recoveries.len() - usize::from(is_saving)]
    }

    /// Whether it votes in the group that a recovery has made, and the shard's holders are no majority of that. It
    /// must then hand the shard over before it leaves, even if a topology from before the recovery says that it has left.
    pub fn is_needed_after_recovery(&self, cx: &Context) -> bool {
        let Some(recovery) = self.last_recovery(cx) else { return false };
        let survivors = Vec::from_iter(recovery.survivors().map(|it| it.node));
        let group = if self.lacks(recovery) { &survivors } else { self.state.members.old_group() };
        let is_holder = |node: &&NodeId| cx.placement(self.shard).holders().any(|it| it == **node);
        group.contains(&cx.me)
            && group.iter().all(|node| survivors.contains(node))
            && 2 * group.iter().filter(is_holder).count() <= group.len()
            && !self.rejoin.recovery.is_replaced
    }

    /// A replica that is kept for that reason polls the holders, since it may have been away during the handover.
    pub(crate) fn successors(&self, cx: &Context) -> Vec<NodeId> {
        let holders = || cx.placement(self.shard).holders();
        if holders().any(|it| it == cx.me) { Vec::new() } else { holders().collect() }
    }

    /// Notes whether a peer's report shows that the recovered shard has gone on to a group without this replica.
    pub(crate) fn note_successor(&mut self, report: &RejoinReply, cx: &Context) {
        let is_recovered = self.last_recovery(cx).is_some_and(|it| report.end >= it.end());
        let has_left = cx.placement(self.shard).holders().all(|it| it != cx.me);
        self.rejoin.recovery.is_replaced |=
            has_left && is_recovered && !report.members.voters.contains(&cx.me);
    }

    /// The node may have heard of one whose snapshot has yet to come.
    fn last_recovery<'a>(&'a self, cx: &'a Context) -> Option<&'a Recovery> {
        let known = cx.recoveries.of(self.shard).into_iter().chain(self.state.recoveries.last());
        known.max_by_key(|it| it.rank())
    }

    fn lacks(&self, recovery: &Recovery) -> bool {
        self.state.recoveries.last().is_none_or(|own| own.rank() < recovery.rank())
    }

    /// Whether `node` is one that a recovery has banned, and has had no other disk since.
    pub(crate) fn is_banned(&self, node: NodeId) -> bool {
        let named = (node, self.state.disks.of(node));
        self.state.recoveries.iter().any(|it| it.lost.contains(&named))
    }

    /// Whether `node` survived the last recovery, and so may have the only copy of slices that this replica lacks.
    pub(crate) fn may_salvage_from(&self, node: NodeId, cx: &Context) -> bool {
        let mut survivors = self.state.recoveries.last().into_iter().flat_map(Recovery::survivors);
        survivors.any(|it| it.node == node && self.state.disks.of(node) == Some(it.disk))
            && cx.placement(self.shard).holders().any(|it| it == node)
            && !cx.store.is_whole(self.shard)
    }

    /// A state that cannot be read does not show which recoveries it has had, but its log's term does.
    pub fn is_given_up_by(&self, recovery: &Recovery, cx: &Context) -> bool {
        let may_have_it = self.has_diverged() && self.log_end() >= recovery.end();
        self.lacks(recovery) && !may_have_it && recovery.gives_up(cx.me, self.disk, self.log_end())
    }

    /// Begins a new incarnation, because the node has just heard of a recovery of this shard.
    pub fn follow_recovery(&mut self, cx: &mut Context) {
        let Some(recovery) = cx.recoveries.of(self.shard) else { return };
        let is_behind = self.lacks(recovery);
        let was_held = self.rejoin.recovery.is_held()
            && recovery
                .survivors()
                .any(|it| (it.node, it.incarnation) == (cx.me, self.rejoin.incarnation.0));
        let is_saving = matches!(self.rejoin.recovery.hold, Some(Hold::UntilSaved(_)));
        let is_saved = is_saving && self.state.recoveries.last() == Some(recovery);
        if !is_behind && !is_saved {
            return;
        }
        let incarnation = Incarnation(cx.rng.random());
        self.rejoin.recovery = RecoveryState::new(cx.ticks);
        if was_held {
            self.rejoin.recovery.first_incarnation = Some(incarnation);
            self.forget_loss(cx);
        }
        // It may have copied slices of entries that the recovery has given up.
        self.copier.drop_offer();
        self.rejoin.continuity.past = self.ballot.0.committed;
        self.begin_incarnation(incarnation, cx);
        self.conclude_poll(cx);
    }

    /// The end of the shard's last recovery, unless this replica or a peer in its poll has come as far.
    fn missing_recovery(&self, cx: &Context) -> Option<LogEnd> {
        let best =
            self.rejoin.standing.reports().map(|(_, it)| it.end).fold(self.log_end(), LogEnd::max);
        cx.recoveries.of(self.shard).map(Recovery::end).filter(|&end| best < end)
    }

    /// Whether it waits for a recovery that has not come, or whose snapshot none of its peers has.
    pub(crate) fn awaits_recovery(&self, cx: &Context) -> bool {
        let has_searched = cx.ticks >= self.rejoin.recovery.since_tick + SEARCH_TICKS;
        self.rejoin.recovery.is_held()
            || has_searched
                && self.rejoin.standing.is_polling()
                && self.missing_recovery(cx).is_some()
    }

    /// Whether its poll must stay open, lest it back a log from before a recovery.
    pub(crate) fn is_kept_out_by_recovery(&self, cx: &Context) -> bool {
        self.rejoin.recovery.is_held() || self.missing_recovery(cx).is_some()
    }
}
