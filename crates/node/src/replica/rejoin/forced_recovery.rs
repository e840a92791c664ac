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
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::offline_apply::apply_entries;
use crate::replica::rejoin::enrolment::logged_disks;
use crate::replica::rejoin::poll::RejoinState;
use crate::replica::repair::skipped_entry::{self, Remains};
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

    /// Passes that on to the replica that is built in its place.
    pub fn note_first(&mut self, incarnation: Incarnation) {
        self.first_incarnation = Some(incarnation);
    }

    /// Notes whether a peer's report shows that the recovered shard has gone on to a group without this replica.
    pub(crate) fn note_successor(
        &mut self,
        report: &RejoinReply,
        log: &ReplicatedLog,
        cx: &Context,
    ) {
        let is_recovered = last_recovery(log, cx).is_some_and(|it| report.end >= it.end());
        let has_left = cx.placement(log.shard).holders().all(|it| it != cx.me);
        self.is_replaced |= has_left && is_recovered && !report.members.voters.contains(&cx.me);
    }

    /// Whether it waits for a recovery that has not come, or whose snapshot none of its peers has.
    pub(crate) fn awaits_recovery(
        &self,
        log: &ReplicatedLog,
        rejoin: &RejoinState,
        cx: &Context,
    ) -> bool {
        let has_searched = cx.ticks >= self.since_tick + SEARCH_TICKS;
        self.is_held()
            || has_searched && rejoin.is_polling() && rejoin.missing_recovery(log, cx).is_some()
    }

    /// Whether its poll must stay open, lest it back a log from before a recovery.
    pub(crate) fn is_kept_out_by_recovery(
        &self,
        log: &ReplicatedLog,
        rejoin: &RejoinState,
        cx: &Context,
    ) -> bool {
        self.is_held() || rejoin.missing_recovery(log, cx).is_some()
    }
}

fn as_survivor(log: &ReplicatedLog, links: &PeerLinks, cx: &Context) -> Survivor {
    Survivor { node: cx.me, disk: log.disk, incarnation: links.incarnation().0, end: log.end() }
}

fn state_at_log_end(log: &ReplicatedLog) -> Option<ShardState> {
    let mut state = ShardState::decode(&log.checkpoint().state, log.shard)?;
    let entries = Vec::from_iter(log.unapplied().cloned());
    apply_entries(&mut state, log.applied, &entries, |_, _| {}).map(|_| state)
}

/// Whether the store has acted on a trim of an entry that the log lacks, as it may have at the end of a copy.
fn is_trimmed_ahead(log: &ReplicatedLog, cx: &Context) -> bool {
    let tags = &log.state.tags;
    let is_ahead = |(tag, trimmed, _)| tags.last_stamp(tag).min(trimmed) > tags.trimmed(tag);
    log.newest_effect().end > log.end() && cx.store.extents(log.shard).into_iter().any(is_ahead)
}

/// A replica that is kept for that reason polls the holders, since it may have been away during the handover.
pub(crate) fn successors(log: &ReplicatedLog, cx: &Context) -> Vec<NodeId> {
    let holders = || cx.placement(log.shard).holders();
    if holders().any(|it| it == cx.me) { Vec::new() } else { holders().collect() }
}

/// The node may have heard of one whose snapshot has yet to come.
fn last_recovery<'a>(log: &'a ReplicatedLog, cx: &'a Context) -> Option<&'a Recovery> {
    let known = cx.recoveries.of(log.shard).into_iter().chain(log.state.recoveries.last());
    known.max_by_key(|it| it.rank())
}

fn lacks(recovery: &Recovery, log: &ReplicatedLog) -> bool {
    log.state.recoveries.last().is_none_or(|own| own.rank() < recovery.rank())
}

impl RejoinState {
    /// The end of the shard's last recovery, unless this replica or a peer in its poll has come as far.
    fn missing_recovery(&self, log: &ReplicatedLog, cx: &Context) -> Option<LogEnd> {
        let best = self.reports().map(|(_, it)| it.end).fold(log.end(), LogEnd::max);
        cx.recoveries.of(log.shard).map(Recovery::end).filter(|&end| best < end)
    }
}

impl Replica {
    pub fn survey(&self, cx: &Context) -> LogSurvey {
        let (mut members, mut last_stamp) =
            (self.log.state.members.clone(), self.log.state.last_stamp);
        let (mut groups, mut undecodable) = (members.groups().to_vec(), Vec::new());
        let mut is_usable =
            self.log.halted.as_ref().is_none_or(|it| !it.has_imported) && !self.log.has_diverged();
        let (mut hops, mut joined) = (self.log.state.hops(), self.log.state.tags.joined());
        let (mut expects_from, mut has_compacted) = (self.log.state.expects_from(), false);
        for entry in self.log.unapplied() {
            match entry::decode(entry) {
                None => undecodable.push(entry.index),
                Some(Decoded::Change(change, version)) => {
                    members = members.after(&change, version).unwrap_or(members);
                    groups.extend_from_slice(members.groups());
                }
                Some(Decoded::Payload(Payload::Skip(index))) => {
                    undecodable.retain(|&it| it != index);
                    is_usable &=
                        index > self.log.applied.index || self.log.state.skipped.contains(&index);
                }
                Some(Decoded::Payload(
                    Payload::Proposal(it) | Payload::Values(_, it) | Payload::ColdStart(it),
                )) => {
                    last_stamp = last_stamp.max(it.floor);
                    for command in it.commands {
                        match command {
                            Command::Adopt(sealed) => hops.extend(sealed.hops(self.log.shard)),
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
        let ahead = has_compacted.then(|| state_at_log_end(&self.log)).flatten();
        let compacted = || ahead.as_ref().unwrap_or(&self.log.state).compacted_arrivals();
        let mut compacted_below =
            Vec::from_iter(compacted().map(|(tag, it)| (tag, it.offsets.end)));
        if self.log.has_diverged() {
            (joined, compacted_below) = Default::default();
        }
        let commit_point = self.history.commit_point(&self.log);
        let known =
            [self.log.ballot.0.committed, commit_point].into_iter().flatten().map(|it| it.end);
        let floor = Some(self.rejoin.floor()).filter(|&it| it != LogEnd::MAX);
        LogSurvey {
            shard: self.log.shard,
            survivor: as_survivor(&self.log, &self.links, cx),
            is_usable,
            groups,
            disks: logged_disks(&self.log).upcoming,
            furthest_known: known.chain(floor).max().unwrap_or_default(),
            lacks_commit_point: commit_point.is_some_and(|it| !self.log.has_entry(it)),
            undecodable,
            end_ms: last_stamp.0 / 1_000_000,
            logged_ms: self.log.logged_ms(),
            hops: if self.log.has_diverged() { Vec::new() } else { hops },
            compacted_arrivals: compacted().map(|(tag, it)| (tag, it.through)).collect(),
            joined,
            compacted_below,
            is_trimmed_ahead: is_trimmed_ahead(&self.log, cx),
            uncopied: self.fetcher.uncopied_slices(&self.log, &self.backfill, cx),
            offset_bound_ms: (cx.topology.format() >= 22).then(|| self.log.state.offset_bound_ms()),
            expects_from: expects_from.into_iter().filter(|_| cx.topology.format() >= 22).collect(),
        }
    }

    /// See [`Order::Hold`](tagline_log::recovery::Order::Hold).
    pub fn hold(&mut self, surveyed: Survivor, cx: &mut Context) -> Progress {
        if as_survivor(&self.log, &self.links, cx) != surveyed {
            return Progress::Outdated;
        }
        self.log.raft.raft.become_follower(self.log.term(), raft::INVALID_ID);
        self.follow_role(cx);
        self.rejoin.withdraw();
        self.fetcher.drop_offer();
        self.clean_stop.cancel();
        self.recovery.hold = Some(Hold::UntilTick(cx.ticks + HOLD_TICKS));
        Progress::Done
    }

    pub(crate) fn tick_hold(&mut self, cx: &mut Context) {
        let is_over = |it: &mut Hold| matches!(*it, Hold::UntilTick(end) if cx.ticks >= end);
        if self.recovery.hold.take_if(is_over).is_some() {
            self.begin_incarnation(Incarnation(cx.rng.random()), cx);
        }
    }

    /// See [`Order::Rewrite`](tagline_log::recovery::Order::Rewrite).
    pub fn rewrite(&mut self, recovery: Recovery, moves: LostMoves, cx: &mut Context) -> Progress {
        match self.recovery.hold {
            Some(Hold::UntilSaved(_)) => return Progress::Pending,
            Some(Hold::UntilTick(_)) => {}
            None => return Progress::Outdated,
        }
        let LogSurvey { survivor, is_usable, undecodable, is_trimmed_ahead, .. } = self.survey(cx);
        let has_holes = self.status(cx).damaged > 0 || is_trimmed_ahead || !undecodable.is_empty();
        let is_ahead = recovery.is_sound() && recovery.term > self.log.term();
        if survivor != recovery.source || !is_usable || !is_ahead {
            return Progress::Outdated;
        } else if !self.writes.is_synced() || self.log.raft.has_ready() {
            return Progress::Pending;
        }
        tracing::warn!(shard = %self.log.shard, ?recovery, "an operator has confirmed a recovery from this replica's log");
        self.apply_whole_log(cx);
        self.fetcher.deferred_trims.clear();
        self.log.applied = recovery.end();
        self.log.state.edit(|state| {
            state.give_up_unlogged(
                cx.store.extents(self.log.shard),
                &cx.store.retired(self.log.shard),
            );
            state.recover(recovery, moves, &cx.placement(self.log.shard).leaving);
            if has_holes {
                state.interrupt_transactions();
            }
        });

        // This write decides. If a crash loses those after it, the next start makes up for them.
        cx.store.reset(self.log.shard, self.log.checkpoint());
        (self.log.ballot.0.term, self.log.ballot.0.vote) =
            (self.log.applied.term, raft::INVALID_ID);
        self.history.forget_past(&mut self.log, cx);
        self.trim_store(cx);
        self.rejoin.forget_loss(&self.log, cx);
        self.log.raft = crate::replica::log::start_raft(
            self.log.applied,
            self.log.ballot.0,
            &self.log.state,
            Vec::new(),
            cx,
        );
        // No other replica may campaign, so it must not wait as long as failed elections have taught it to.
        self.elections.reset_timeout();
        self.recovery.hold = Some(Hold::UntilSaved(cx.store.written()));
        Progress::Pending
    }

    /// Any of its entries may have been acknowledged, so all are taken for committed.
    fn apply_whole_log(&mut self, cx: &mut Context) {
        self.log.halted = None;
        let entries = Vec::from_iter(self.log.unapplied().cloned());
        let skips = Vec::from_iter(entries.iter().filter_map(|it| match entry::decode(it)? {
            Decoded::Payload(Payload::Skip(index)) => Some(index),
            _ => None,
        }));
        for (nth, entry) in entries.iter().enumerate() {
            if skips.contains(&entry.index) || !self.apply(entry, cx) {
                let remains = match skips.contains(&entry.index) {
                    true => Remains::logged(entry.index, &entries),
                    false => (self.log.state.format >= skipped_entry::FORMAT)
                        .then(|| Remains::of(&Vec::from_iter(&entries[nth..]))),
                };
                self.log.state.edit(|it| skipped_entry::skip(it, entry.index, remains));
                self.log.advance_to(entry);
            }
        }
        // If the rewrite is lost and the old group commits other entries, this shows its slices to be wrong.
        self.log.remember(self.log.state.lineage.name(self.log.applied), cx);
    }

    /// The recoveries in its state, without a rewrite which is not durable yet.
    pub fn saved_recoveries(&self, cx: &Context) -> &[Recovery] {
        let is_saving =
            matches!(self.recovery.hold, Some(Hold::UntilSaved(it)) if it > cx.store.synced());
        &self.log.state.recoveries[..self.log.state.recoveries.len() - usize::from(is_saving)]
    }

    /// Whether it votes in the group that a recovery has made, and the shard's holders are no majority of that. It
    /// must then hand the shard over before it leaves, even if a topology from before the recovery says that it has left.
    pub fn is_needed_after_recovery(&self, cx: &Context) -> bool {
        let Some(recovery) = last_recovery(&self.log, cx) else { return false };
        let survivors = Vec::from_iter(recovery.survivors().map(|it| it.node));
        let group = if lacks(recovery, &self.log) {
            &survivors
        } else {
            self.log.state.members.old_group()
        };
        let is_holder =
            |node: &&NodeId| cx.placement(self.log.shard).holders().any(|it| it == **node);
        group.contains(&cx.me)
            && group.iter().all(|node| survivors.contains(node))
            && 2 * group.iter().filter(is_holder).count() <= group.len()
            && !self.recovery.is_replaced
    }

    /// A state that cannot be read does not show which recoveries it has had, but its log's term does.
    pub fn is_given_up_by(&self, recovery: &Recovery, cx: &Context) -> bool {
        let may_have_it = self.log.has_diverged() && self.log.end() >= recovery.end();
        lacks(recovery, &self.log)
            && !may_have_it
            && recovery.gives_up(cx.me, self.log.disk, self.log.end())
    }

    /// Begins a new incarnation, because the node has just heard of a recovery of this shard.
    pub fn follow_recovery(&mut self, cx: &mut Context) {
        let Some(recovery) = cx.recoveries.of(self.log.shard) else { return };
        let is_behind = lacks(recovery, &self.log);
        let was_held = self.recovery.is_held()
            && recovery
                .survivors()
                .any(|it| (it.node, it.incarnation) == (cx.me, self.links.incarnation().0));
        let is_saving = matches!(self.recovery.hold, Some(Hold::UntilSaved(_)));
        let is_saved = is_saving && self.log.state.recoveries.last() == Some(recovery);
        if !is_behind && !is_saved {
            return;
        }
        let incarnation = Incarnation(cx.rng.random());
        self.recovery = RecoveryState::new(cx.ticks);
        if was_held {
            self.recovery.first_incarnation = Some(incarnation);
            self.rejoin.forget_loss(&self.log, cx);
        }
        // It may have copied slices of entries that the recovery has given up.
        self.fetcher.drop_offer();
        self.history.recheck(&self.log);
        self.begin_incarnation(incarnation, cx);
        self.conclude_poll(cx);
    }
}
