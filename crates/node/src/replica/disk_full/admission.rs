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

use std::collections::BTreeSet;

use raft::eraftpb;
use tagline_log::backup::BackupStep;
use tagline_log::transaction::SlotStep;
use tagline_log::{Command, NodeId, Operation, ShardId, WriterId};
use tagline_store::DiskSpace;

use super::follower_watch::ABSENCE_TICKS;
use crate::context::Context;
use crate::replica::Replica;
use crate::replica::disk_full::follower_watch::FollowerWatch;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::backfill::Backfill;
use crate::replica::repair::catch_up::ReplicaFetcher;
use crate::replica::write::entry::{self, Decoded, Payload};

/// For how long a leader's word holds that a full follower is needed.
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

/// Whether a command is refused when there is no room. The catalog is not, since it decides what is
/// deleted.
pub(crate) fn takes_room<B>(command: &Command<B>, shard: ShardId) -> bool {
    match command {
        Command::Append(append) => (shard, append.writer) != (ShardId::CONTROL, WriterId::CONTROL),
        Command::Slot(step) => matches!(step.1, SlotStep::Publish(_)),
        other => other.items().is_some(),
    }
}

/// A leader hears late that a follower is full, and may have sent it a whole backlog by then.
/// The backlogs of all its shards can arrive together, before any of them reaches the store.
/// So they stop where space becomes very low, and from there on the leaders decide what is needed.
pub(crate) fn drop_backlog_if_full(
    message: &mut eraftpb::Message,
    log: &ReplicatedLog,
    cx: &mut Context,
) {
    let is_backlog = message.entries.first().is_some_and(|it| it.index <= message.commit);
    let has_told = cx.store.space() >= DiskSpace::VeryLow;
    let limit = if has_told { DiskSpace::Critical } else { DiskSpace::VeryLow };
    if is_backlog && cx.store.space_after(cx.unflushed_entry_bytes) >= limit {
        let committed = message.commit;
        drop_records(message, committed, log);
    }
    cx.unflushed_entry_bytes += message.entries.iter().map(|it| it.data.len() as u64).sum::<u64>();
}

/// Cuts an append short at its first entry with records up to index `through`, if it has one.
fn drop_records(append: &mut eraftpb::Message, through: u64, log: &ReplicatedLog) -> bool {
    let is_dropped = |it: &eraftpb::Entry| it.index <= through && has_records(it, log);
    let first = append.entries.iter().position(is_dropped);
    first.inspect(|&first| append.entries.truncate(first)).is_some()
}

fn has_records(entry: &eraftpb::Entry, log: &ReplicatedLog) -> bool {
    let Some(Decoded::Payload(
        Payload::Proposal(proposal) | Payload::Values(_, proposal) | Payload::ColdStart(proposal),
    )) = entry::decode(entry)
    else {
        return false;
    };
    proposal.commands.iter().any(|command| takes_room(command, log.shard))
}

/// The catalog is small, and decides what is deleted. It has the first space to itself.
pub(crate) fn copies_only_the_catalog(
    log: &ReplicatedLog,
    fetcher: &ReplicaFetcher,
    backfill: &Backfill,
) -> bool {
    let mut tags = fetcher.wanted_tags().chain(backfill.tags());
    log.shard == ShardId::CONTROL && tags.all(|tag| tag.space() == 0)
}

/// Whether this replica may copy more of what damage has taken.
fn may_repair(log: &ReplicatedLog, cx: &Context) -> bool {
    let limit = if log.has_deferred_copy() { DiskSpace::VeryLow } else { DiskSpace::Exhausted };
    !cx.store.has_pending_imports(log.shard) && cx.store.space() < limit
}

impl DiskAdmission {
    /// Whether `operation` renews a backup that holds back trims which a replica needs. One that no commit
    /// needs counts too, unless it was short of room before the backup began.
    pub(crate) fn keeps_disk_full(
        &mut self,
        operation: &Operation,
        log: &ReplicatedLog,
        follower_watch: &FollowerWatch,
        cx: &Context,
    ) -> bool {
        let Operation::Command(Command::Backup((_, step))) = operation else { return false };
        let mut short = log.peers(cx);
        short.retain(|&it| {
            cx.space_of(it) >= DiskSpace::Low && cx.silence_ticks(it) <= ABSENCE_TICKS
        });
        let begins = matches!(step, BackupStep::Settle(_) | BackupStep::Prepare { .. });
        if begins && log.state.backups.is_empty() {
            self.short_before_backup.clone_from(&short);
        }
        let has_filled_one = short.iter().any(|it| !self.short_before_backup.contains(it));
        let is_short = has_filled_one || follower_watch.group_space(log, cx) >= DiskSpace::Low;
        let term = log.term();
        if std::mem::replace(&mut self.backup_term, term) != term || begins {
            let ticks = if begins && is_short { RELIEF_TICKS } else { STALE_SPACE_TICKS };
            self.spares_backups_until_tick = cx.ticks + ticks;
        }
        is_short
            && cx.ticks >= self.spares_backups_until_tick
            && log.state.backups.prolongs_deferral(operation)
    }

    /// Cuts an append short at the first entry for which its receiver has no room. What is left still
    /// finds out how far the receiver's log goes.
    pub(crate) fn fit_append(
        &mut self,
        append: &mut eraftpb::Message,
        log: &ReplicatedLog,
        follower_watch: &FollowerWatch,
        cx: &Context,
    ) {
        let follower = NodeId(append.to as u32);
        let space = cx.space_of(follower);
        if space < DiskSpace::VeryLow {
            return;
        }
        let is_counted_on = follower_watch.counted_on(log, cx).contains(&follower);
        let withheld_through = match space {
            // It fell behind while others were counted on. Its last room is for rewrites.
            DiskSpace::Critical | DiskSpace::Exhausted if is_counted_on => log.committed(),
            _ if is_counted_on => return,
            DiskSpace::VeryLow if follower_watch.group_space(log, cx) >= space => return,
            _ => u64::MAX,
        };
        if drop_records(append, withheld_through, log) {
            self.left_behind.insert(follower);
        }
    }

    pub(crate) fn handle_needed(&mut self, cx: &Context) {
        self.needed_until_tick = cx.ticks + NEEDED_TICKS;
    }

    /// Whether this replica may copy more of a snapshot's slices, once it has stored so many `bytes`. A
    /// newcomer stops while its node still serves producers, since its shard has a majority without it.
    pub(crate) fn has_room_to_catch_up(
        &self,
        bytes: u64,
        log: &ReplicatedLog,
        fetcher: &ReplicaFetcher,
        backfill: &Backfill,
        cx: &Context,
    ) -> bool {
        let is_voter =
            fetcher.offered_members().unwrap_or(&log.state.members).voters.contains(&cx.me);
        // Commits do not wait for a backfill, which would use up the room that their entries need.
        let is_needed = cx.ticks < self.needed_until_tick && fetcher.is_catching_up();
        match cx.store.space_after(bytes) {
            _ if copies_only_the_catalog(log, fetcher, backfill) => true,
            space if is_needed => space < DiskSpace::Exhausted,
            space if is_voter => space < DiskSpace::VeryLow,
            _ => cx.store.has_room_for_new_replicas(bytes),
        }
    }
}

impl Replica {
    /// Even the trim that would free this disk cannot commit until the snapshot is accepted. Its
    /// records are committed, so a majority has them without this replica, unless it has lost its own.
    pub(crate) fn defer_copy_if_needed(&mut self, cx: &mut Context) {
        if cx.ticks < self.disk_admission.needed_until_tick
            && cx.store.space() >= DiskSpace::VeryLow
            && self.may_defer_copy()
        {
            self.fetcher.defer_copy(&mut self.log, &mut self.backfill, cx);
        }
    }

    pub(crate) fn may_defer_copy(&self) -> bool {
        self.rejoin.lost().is_none()
            && self.log.halted.is_none()
            && !copies_only_the_catalog(&self.log, &self.fetcher, &self.backfill)
    }

    /// Whether the disk cannot take a page of the copy or repair now.
    pub(crate) fn must_wait_for_room(&self, is_repair: bool, cx: &Context) -> bool {
        if is_repair { !may_repair(&self.log, cx) } else { self.is_copy_out_of_room(cx) }
    }
}
