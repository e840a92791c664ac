//! Which replicas take bytes when disks are short of room.
//!
//! Every node keeps a reserve for what frees room. A trim is in the same log as the records before
//! it, so a follower that a commit needs must never turn those away. The leader therefore picks the
//! majority that it counts on, admits only what the fullest of those has room for, and sends them all
//! that it has admitted. Any other replica is left behind before its reserve is gone, which keeps
//! that reserve for the shards that do count on its node. It is told of trims
//! [by another way](super::early_trim), and catches up when they have made room.
//!
//! To Raft all of this is only a link that loses entries, so safety does not depend on it.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb;
use tagline_log::backup::BackupStep;
use tagline_log::transaction::SlotStep;
use tagline_log::{Command, NodeId, Operation, ShardId, WriterId};
use tagline_store::DiskSpace;

use crate::context::Context;
use crate::health::Fitness;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::write::entry::{self, Decoded, Payload};

/// A voter that owes an answer is no longer counted on after so long without one.
const ABSENCE_TICKS: u64 = 100;
/// The same for its first answer in a term, which waits until its disk has that term.
const FIRST_ANSWER_TICKS: u64 = 400;
/// A voter that is sick or critically short of room is passed over after so long without storing an
/// entry.
const STALL_TICKS: u64 = 400;
/// How often a leader tells a full follower that it is needed, and for how long that holds.
const REMINDER_TICKS: u64 = 10;
const NEEDED_TICKS: u64 = 50;
/// Nodes measure their disks four times a second, so what a leader knows of their room can be this old.
const STALE_SPACE_TICKS: u64 = 40;
/// A disk that was short of room when a backup began gets this long to show that it has been given more.
const RELIEF_TICKS: u64 = 100;

#[derive(Default)]
pub(crate) struct DiskAdmission {
    /// The followers from which this leader has kept entries since it last told them of trims.
    pub(super) left_behind: BTreeSet<NodeId>,
    /// Until this tick, the leader's commits wait for this follower.
    needed_until_tick: u64,
    /// The followers that were short of room when a backup last began.
    short_before_backup: Vec<NodeId>,
    /// Until this tick, a shortage of room may be one that ended before the last backup began.
    spares_backups_until_tick: u64,
    /// The last term in which a step of a backup came.
    backup_term: u64,
}

/// For how many ticks a leader has been sending heartbeats to each voter since its last answer. After
/// the first, a follower answers them without its disk, so one that is only slow stays near zero.
#[derive(Default)]
pub(crate) struct UnansweredTicks {
    ticks: BTreeMap<NodeId, u64>,
    /// The peers that have answered in this term.
    answered: BTreeSet<NodeId>,
}

impl UnansweredTicks {
    fn is_overdue(&self, node: NodeId) -> bool {
        let limit = if self.answered.contains(&node) { ABSENCE_TICKS } else { FIRST_ANSWER_TICKS };
        self.ticks.get(&node).is_some_and(|&ticks| ticks > limit)
    }
}

/// The voters that lack entries and are sick or critically short of room. Such a one still answers
/// heartbeats if its disk hangs or refuses writes, so only time tells it from one with an append in
/// flight.
#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<NodeId, Stall>);

struct Stall {
    matched: u64,
    /// For how long the leader has counted on it without `matched` changing.
    ticks: u64,
}

/// Whether a command is refused when there is no room. The catalog is not, since it decides what is
/// deleted.
pub(crate) fn takes_room<B>(command: &Command<B>, shard: ShardId) -> bool {
    match command {
        Command::Append(append) => (shard, append.writer) != (ShardId::CONTROL, WriterId::CONTROL),
        Command::Slot(step) => matches!(step.1, SlotStep::Publish(_)),
        other => other.items().is_some(),
    }
}

impl Replica {
    /// The followers that make up a majority with this leader, and have the best chance to take what
    /// comes next. A full one that lacks committed entries may have no room to catch up. Those
    /// that stall take turns, since any of them may be the one that can still write.
    fn counted_on(&self, cx: &Context) -> Vec<NodeId> {
        let (raft, voters) = (&self.raft.raft, &self.state.members.voters);
        let mut followers = Vec::from_iter(voters.iter().copied().filter(|&it| it != cx.me));
        followers.sort_by_key(|&node| {
            let matched = raft.prs().get(node.0.into()).map_or(0, |it| it.matched);
            let is_absent = self.is_out_of_reach(node, cx) && matched < raft.raft_log.last_index();
            let (space, lacking) =
                (cx.space_of(node), raft.raft_log.committed.saturating_sub(matched));
            let stall = self.leadership.as_ref().and_then(|it| it.stalls.0.get(&node));
            let wasted_turns = stall.map_or(0, |it| it.ticks / STALL_TICKS);
            (is_absent, wasted_turns, if space >= DiskSpace::VeryLow { lacking } else { 0 }, space)
        });
        // The worst go first. While voters change, a worse one may be needed by its group.
        for spare in followers.clone().into_iter().rev() {
            let is_left = |node| node == cx.me || node != spare && followers.contains(&node);
            if self.state.members.is_quorum(is_left) {
                followers.retain(|&node| node != spare);
            }
        }
        followers
    }

    /// Whether a follower is silent, or still sends but does not answer this leader.
    pub(crate) fn is_out_of_reach(&self, node: NodeId, cx: &Context) -> bool {
        cx.silence_ticks(node) > ABSENCE_TICKS
            || self.leadership.as_ref().is_some_and(|it| it.unanswered_ticks.is_overdue(node))
    }

    /// A quiescent leader sends no heartbeats, so its ticks do not count.
    pub(crate) fn count_unanswered_tick(&mut self, cx: &Context) {
        let is_awake = !self.is_quiescent();
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_awake) else { return };
        let (ticks, voters) = (&mut leadership.unanswered_ticks.ticks, &self.state.members.voters);
        ticks.retain(|node, _| voters.contains(node));
        for &follower in voters.iter().filter(|&&it| it != cx.me) {
            *ticks.entry(follower).or_default() += 1;
        }
    }

    pub(crate) fn count_stalled_tick(&mut self, cx: &Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let raft = &self.raft.raft;
        let waiting = self.state.members.voters.iter().filter_map(|&node| {
            let may_be_stuck = node != cx.me
                && (cx.space_of(node) >= DiskSpace::Critical || cx.fitness(node) == Fitness::Sick);
            let matched = may_be_stuck.then(|| raft.prs().get(node.0.into()))??.matched;
            let stall = leadership.stalls.0.get(&node).filter(|it| it.matched == matched);
            let ticks = stall.map_or(0, |it| it.ticks);
            (matched < raft.raft_log.last_index()).then_some((node, Stall { matched, ticks }))
        });
        leadership.stalls = Stalls(waiting.collect());
        if leadership.stalls.0.is_empty() {
            return;
        }
        for node in self.counted_on(cx) {
            if let Some(stall) = self.leadership.as_mut().and_then(|it| it.stalls.0.get_mut(&node))
            {
                stall.ticks += 1;
            }
        }
    }

    /// Notes a message that shows that a follower hears this leader.
    pub(crate) fn note_answer(&mut self, follower: NodeId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.unanswered_ticks.ticks.remove(&follower);
            leadership.unanswered_ticks.answered.insert(follower);
        }
    }

    /// How much room there is for an append at this leader.
    pub(crate) fn group_space(&self, cx: &Context) -> DiskSpace {
        let own = cx.store.space();
        if self.state.members.voters.iter().all(|&node| cx.space_of(node) <= own) {
            return own;
        }
        self.counted_on(cx).into_iter().map(|node| cx.space_of(node)).fold(own, DiskSpace::max)
    }

    /// Whether `operation` renews a backup that holds back trims which a replica needs. One that no commit
    /// needs counts too, unless it was short of room before the backup began.
    pub(crate) fn keeps_disk_full(&mut self, operation: &Operation, cx: &Context) -> bool {
        let Operation::Command(Command::Backup((_, step))) = operation else { return false };
        let mut short = self.peers(cx);
        short.retain(|&it| {
            cx.space_of(it) >= DiskSpace::Low && cx.silence_ticks(it) <= ABSENCE_TICKS
        });
        let begins = matches!(step, BackupStep::Prepare { .. });
        if begins && self.state.backups.is_empty() {
            self.room.short_before_backup.clone_from(&short);
        }
        let has_filled_one = short.iter().any(|it| !self.room.short_before_backup.contains(it));
        let is_short = has_filled_one || self.group_space(cx) >= DiskSpace::Low;
        let term = self.raft.raft.term;
        if std::mem::replace(&mut self.room.backup_term, term) != term || begins {
            let ticks = if begins && is_short { RELIEF_TICKS } else { STALE_SPACE_TICKS };
            self.room.spares_backups_until_tick = cx.ticks + ticks;
        }
        is_short
            && cx.ticks >= self.room.spares_backups_until_tick
            && self.state.backups.prolongs_deferral(operation)
    }

    /// Cuts an append short at the first entry for which its receiver has no room. What is left still
    /// finds out how far the receiver's log goes.
    pub(crate) fn fit_append(&mut self, append: &mut eraftpb::Message, cx: &Context) {
        let follower = NodeId(append.to as u32);
        let space = cx.space_of(follower);
        if space < DiskSpace::VeryLow {
            return;
        }
        let is_counted_on = self.counted_on(cx).contains(&follower);
        let withheld_through = match space {
            // It fell behind while others were counted on. Its last room is for rewrites.
            DiskSpace::Critical | DiskSpace::Exhausted if is_counted_on => {
                self.raft.raft.raft_log.committed
            }
            _ if is_counted_on => return,
            DiskSpace::VeryLow if self.group_space(cx) >= space => return,
            _ => u64::MAX,
        };
        if self.drop_records(append, withheld_through) {
            self.room.left_behind.insert(follower);
        }
    }

    /// A leader hears late that a follower is full, and may have sent it a whole backlog by then.
    /// The backlogs of all its shards can arrive together, before any of them reaches the store.
    /// So they stop where space becomes very low, and from there on the leaders decide what is needed.
    pub(crate) fn drop_backlog_if_full(&self, message: &mut eraftpb::Message, cx: &mut Context) {
        let is_backlog = message.entries.first().is_some_and(|it| it.index <= message.commit);
        let has_told = cx.store.space() >= DiskSpace::VeryLow;
        let limit = if has_told { DiskSpace::Critical } else { DiskSpace::VeryLow };
        if is_backlog && cx.store.space_after(cx.unflushed_entry_bytes) >= limit {
            let committed = message.commit;
            self.drop_records(message, committed);
        }
        cx.unflushed_entry_bytes +=
            message.entries.iter().map(|it| it.data.len() as u64).sum::<u64>();
    }

    /// Cuts an append short at its first entry with records up to index `through`, if it has one.
    fn drop_records(&self, append: &mut eraftpb::Message, through: u64) -> bool {
        let is_dropped = |it: &eraftpb::Entry| it.index <= through && self.has_records(it);
        let first = append.entries.iter().position(is_dropped);
        first.inspect(|&first| append.entries.truncate(first)).is_some()
    }

    fn has_records(&self, entry: &eraftpb::Entry) -> bool {
        let Some(Decoded::Payload(
            Payload::Proposal(proposal)
            | Payload::Values(_, proposal)
            | Payload::ColdStart(proposal),
        )) = entry::decode(entry)
        else {
            return false;
        };
        proposal.commands.iter().any(|command| takes_room(command, self.shard))
    }

    /// Lets the full followers that this leader counts on use their reserve to copy what they lack.
    pub(crate) fn remind_needed(&mut self, cx: &mut Context) {
        let is_full = |node: &NodeId| cx.space_of(*node) >= DiskSpace::VeryLow;
        if self.leadership.is_none()
            || !cx.ticks.is_multiple_of(REMINDER_TICKS)
            || !self.state.members.voters.iter().any(is_full)
        {
            return;
        }
        let raft = &self.raft.raft;
        let is_behind = |node: &NodeId| {
            raft.prs().get(node.0.into()).is_some_and(|it| it.matched < raft.raft_log.committed)
        };
        for node in
            Vec::from_iter(self.counted_on(cx).into_iter().filter(is_full).filter(is_behind))
        {
            self.send(node, Message::Needed, cx);
            // It has no room for the entries that it lacks, but it can accept a snapshot.
            if cx.space_of(node) >= DiskSpace::Critical {
                self.raft.mut_store().shrink(self.applied.index, 0);
            }
        }
    }

    pub(crate) fn handle_needed(&mut self, cx: &Context) {
        self.room.needed_until_tick = cx.ticks + NEEDED_TICKS;
    }

    /// Even the trim that would free this disk cannot commit until the snapshot is accepted. Its
    /// records are committed, so a majority has them without this replica, unless it has lost its own.
    pub(crate) fn defer_copy_if_needed(&mut self, cx: &mut Context) {
        if cx.ticks < self.room.needed_until_tick
            && cx.store.space() >= DiskSpace::VeryLow
            && self.may_defer_copy()
        {
            self.defer_copy(cx);
        }
    }

    pub(crate) fn may_defer_copy(&self) -> bool {
        self.lost().is_none() && self.halted.is_none() && !self.copies_only_the_catalog()
    }

    /// The catalog is small, and decides what is deleted. It has the first space to itself.
    pub(crate) fn copies_only_the_catalog(&self) -> bool {
        let mut tags = self.copier.wanted_tags().chain(self.backfill.tags());
        self.shard == ShardId::CONTROL && tags.all(|tag| tag.space() == 0)
    }

    /// Whether the disk cannot take a page of the copy or repair now.
    pub(crate) fn must_wait_for_room(&self, is_repair: bool, cx: &Context) -> bool {
        if is_repair { !self.may_repair(cx) } else { self.is_copy_out_of_room(cx) }
    }

    /// Whether this replica may copy more of what damage has taken.
    fn may_repair(&self, cx: &Context) -> bool {
        let limit =
            if self.has_deferred_copy() { DiskSpace::VeryLow } else { DiskSpace::Exhausted };
        !cx.store.has_pending_imports(self.shard) && cx.store.space() < limit
    }

    /// Whether this replica may copy more of a snapshot's slices, once it has stored so many `bytes`. A
    /// newcomer stops while its node still serves producers, since its shard has a majority without it.
    pub(crate) fn has_room_to_catch_up(&self, bytes: u64, cx: &Context) -> bool {
        let is_voter =
            self.copier.offered_members().unwrap_or(&self.state.members).voters.contains(&cx.me);
        match cx.store.space_after(bytes) {
            _ if self.copies_only_the_catalog() => true,
            space if cx.ticks < self.room.needed_until_tick => space < DiskSpace::Exhausted,
            space if is_voter => space < DiskSpace::VeryLow,
            _ => cx.store.has_room_for_new_replicas(bytes),
        }
    }
}
