//! All the groups of one shard. No I/O and no clock: `now` is monotonic time.
//!
//! Answers reflect changes that are not logged yet. Whoever drives this must save what
//! [`Coordinator::take_changes`] gives before passing on any answer but a heartbeat's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use tagline_log::NodeMemory;
use tagline_log::transaction::TransactionId;
use tagline_metadata::Catalog;
use tokio::sync::oneshot;

use super::group::Group;
use super::group_store::offset_bytes;
use super::member::answer;
use super::outlived::Outlived;
use super::pending::{MAX_PENDING_BYTES, PendingOffsets, PendingTable, is_among};
use super::quotas::{MAX_OFFSET_BYTES, Quotas, Resource};
use super::{
    Admission, Change, Committed, GroupMetadata, GroupStore, GroupView, Identity, Join, Moment,
    Partition,
};
use crate::transactions::Holder;

/// The part of [`MAX_OFFSET_BYTES`] which is kept for groups of up to [`SMALL_GROUP_BYTES`].
const RESERVED_BYTES: usize = MAX_OFFSET_BYTES / 4;
const SMALL_GROUP_BYTES: usize = 16 << 10;
/// While changes of this size wait to be saved, whoever might add a large one is told to try again.
/// A short request can have a whole roster saved, and its change stays if it hangs up.
pub const MAX_UNSAVED_BYTES: usize = 64 << 20;
/// For a group, a protocol, its type and an instance. Each must fit in the short strings of any
/// version's answers, and all of them in a roster's record.
const MAX_NAME_BYTES: usize = 1024;
const MAX_PROTOCOLS: usize = 32;
const SESSION_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(30 * 60);
/// How long a group without members keeps its offsets, by its shard's uptime.
pub const OFFSET_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long a group with neither members nor offsets is remembered.
const VACANT_RETENTION: Duration = Duration::from_secs(10 * 60);

/// An answer that comes when other members have done their part.
pub type Pending<T> = oneshot::Receiver<Result<T, ResponseError>>;

/// A transaction that must end before a member may have its assignment.
#[derive(Debug, PartialEq, Eq)]
pub struct EarlierTransaction {
    pub name: String,
    pub id: TransactionId,
    /// Whether the member that sent its offsets has left the group.
    pub is_orphan: bool,
}

#[derive(Debug)]
pub struct Coordinator {
    /// The writer's instance, which makes member ids unique across coordinators.
    instance: u64,
    joins: u64,
    groups: BTreeMap<String, Group>,
    /// Includes `changes`.
    group_store: GroupStore,
    changes: Vec<Change>,
    /// About how much memory `changes` takes.
    unsaved_bytes: usize,
    room: Quotas,
    outlived: Outlived,
    /// When it was last told the shard's uptime, and what that was.
    last_uptime: Option<(Duration, Duration)>,
}

impl Coordinator {
    /// Takes over from what was logged. Every member gets a whole session to find its way here.
    pub fn resume(now: Duration, instance: u64, group_store: GroupStore) -> Self {
        let resume =
            |(name, it): (&String, &GroupMetadata)| (name.clone(), Group::resume(now, it.clone()));
        let groups = group_store.rosters().map(resume).collect();
        let (changes, unsaved_bytes, room, outlived, last_uptime) = Default::default();
        let mut this = Self {
            instance,
            joins: 0,
            groups,
            group_store,
            changes,
            unsaved_bytes,
            room,
            outlived,
            last_uptime,
        };
        this.count_all();
        this
    }

    /// Keeps some room for each of the catalog's users, and keeps to the limits of its smallest node,
    /// which may take over. A node that is not listed with its memory knows only its `own`.
    pub fn handle_catalog(&mut self, catalog: &Catalog, own: NodeMemory) {
        self.room.accounts = catalog.accounts.len();
        let listed = catalog.nodes.values().filter_map(|it| it.memory_bytes);
        self.room.memory = listed.map(NodeMemory::new).fold(own, Ord::min);
    }

    /// Keeps to this shard's part of the limits, if so many shards hold groups.
    pub fn among(mut self, shards: usize) -> Self {
        self.room.shards = shards;
        self
    }

    /// Tells it, at the takeover, the offset to which a restore or a recovery has last made its shard jump,
    /// and which groups' rosters were logged after that.
    pub fn handle_jump(
        &mut self,
        now: Duration,
        offset_floor: u64,
        moment: Moment,
        has_settled_since: impl Fn(&str) -> bool,
    ) {
        self.outlived = Outlived::above(offset_floor, moment.logged.saturating_sub(now));
        for name in self.group_store.outlived() {
            self.outlived.add(now, name);
        }
        for (_, group_metadata) in self.group_store.rosters().filter(|it| has_settled_since(it.0)) {
            group_metadata.members.keys().for_each(|member| self.outlived.vouch_for(member));
        }
    }

    /// The offset to which its shard has last jumped.
    pub fn offset_floor(&self) -> u64 {
        self.outlived.floor()
    }

    /// Whether the group has lately shown that it [outlived](super::outlived) such a jump.
    pub fn may_have_lost_offsets(&self, name: &str) -> bool {
        self.outlived.includes(name)
    }

    /// Notes a consumer without a member id that has had long dealings with a coordinator. Soon after
    /// a jump, it has probably dropped its id during the outage.
    pub fn note_veteran(&mut self, now: Duration, name: &str) {
        if self.heeds_signs_of(now, name) {
            self.note_outlived(now, name);
        }
    }

    fn heeds_signs_of(&self, now: Duration, name: &str) -> bool {
        let offsets = self.group_store.offsets(name).into_iter().flatten();
        self.outlived.heeds_signs(now, offsets.map(|(_, it)| it.offset))
    }

    /// A member counts even if its group has it, since a backup can have a join and lack the commits.
    fn note_caller(&mut self, now: Duration, name: &str, member: &str) {
        if !self.outlived.predates(member) {
            return;
        }
        let is_known = self.groups.get(name).is_some_and(|it| it.has(member));
        if self.heeds_signs_of(now, name) || !is_known && self.outlived.has_earlier_mark(member) {
            self.note_outlived(now, name);
        }
        if is_known {
            self.outlived.vouch_for(member);
        }
    }

    fn note_outlived(&mut self, now: Duration, name: &str) {
        let is_counted = name.len() <= MAX_NAME_BYTES && self.outlived.add(now, name);
        if is_counted && !self.group_store.outlived().contains(name) {
            self.record(Change::Outlived((name.into(), true)));
        }
    }

    fn forget_outlived(&mut self, name: &str) {
        self.outlived.forget(name);
        if self.group_store.outlived().contains(name) {
            self.record(Change::Outlived((name.into(), false)));
        }
    }

    pub fn join(&mut self, now: Duration, name: &str, join: Join) -> Pending<Admission> {
        self.note_caller(now, name, &join.member);
        let (reply, pending) = oneshot::channel();
        self.joins += 1;
        let (client, mark) = (&join.profile.client_id, self.outlived.mark());
        let fresh_id = format!("{client:.100}{mark}-{}-{}", self.instance, self.joins);
        let room_bytes = self.room_for(name, join.user, Resource::MemberBytes, 0);
        let group = if !SESSION_TIMEOUTS.contains(&join.profile.session_timeout) {
            Err(InvalidSessionTimeout)
        } else if join.profile.protocols.len() > MAX_PROTOCOLS {
            Err(InconsistentGroupProtocol)
        } else if join.names().any(|name| name.len() > MAX_NAME_BYTES) {
            Err(InvalidRequest)
        } else if self.is_backed_up(|| self.member_bytes_of(name)) {
            Err(CoordinatorLoadInProgress)
        } else if join.member.is_empty() {
            self.find_or_found(now, name, join.user)
        } else {
            self.find(name)
        };
        match group {
            Ok(group) => group.join(now, join, fresh_id, room_bytes, reply),
            Err(error) => answer(reply, Err(error)),
        }
        self.collect_roster(name);
        pending
    }

    pub fn sync(
        &mut self,
        now: Duration,
        name: &str,
        who: Identity<'_>,
        assignments: BTreeMap<String, Bytes>,
    ) -> Pending<Bytes> {
        self.note_caller(now, name, who.member);
        let (reply, pending) = oneshot::channel();
        let founder = self.group_store.founder(name);
        let room_bytes = self.room.left(founder, Resource::MemberBytes, 0);
        match self.find(name) {
            Ok(group) => group.sync(now, who, assignments, room_bytes, reply),
            Err(error) => answer(reply, Err(error)),
        }
        self.collect_roster(name);
        pending
    }

    pub fn heartbeat(
        &mut self,
        now: Duration,
        name: &str,
        who: Identity<'_>,
    ) -> Result<(), ResponseError> {
        self.note_caller(now, name, who.member);
        self.find(name)?.heartbeat(now, who)
    }

    pub fn leave(
        &mut self,
        now: Duration,
        name: &str,
        member: &str,
        instance: Option<&str>,
    ) -> Result<(), ResponseError> {
        self.note_caller(now, name, member);
        self.find(name)?.leave(now, member, instance)?;
        self.collect_roster(name);
        Ok(())
    }

    /// `offsets` must be in order.
    pub fn commit(
        &mut self,
        now: Duration,
        name: &str,
        user: u64,
        who: Identity<'_>,
        offsets: Vec<(Partition, Committed)>,
    ) -> Result<(), ResponseError> {
        self.note_caller(now, name, who.member);
        self.check_room(name, user, self.group_store.growth(name, &offsets), || {
            offset_bytes(&offsets)
        })?;
        let group =
            if who.generation < 0 { self.find_or_found(now, name, user) } else { self.find(name) };
        group?.allow_commit(now, who)?;
        let is_committed = |partition: &Partition| is_among(&offsets, partition);
        let superseded =
            self.group_store.pending(name).map(|it| it.supersede(name, is_committed, u64::MAX));
        Change::committing(name, offsets)
            .chain(superseded.into_iter().flatten())
            .for_each(|change| self.record(change));
        self.count(name);
        Ok(())
    }

    /// Whether a group's offsets may grow by so much, through a change of about this size.
    fn check_room(
        &self,
        name: &str,
        user: u64,
        growth: usize,
        bytes: impl FnOnce() -> usize,
    ) -> Result<(), ResponseError> {
        let is_small = self.group_store.offset_bytes_of(name) + growth <= SMALL_GROUP_BYTES;
        let reserved = if is_small { 0 } else { RESERVED_BYTES };
        if growth > self.room_for(name, user, Resource::OffsetBytes, reserved) {
            Err(InvalidCommitOffsetSize)
        } else if self.is_backed_up(bytes) {
            Err(CoordinatorLoadInProgress)
        } else {
            Ok(())
        }
    }

    /// Takes a transaction's offsets from a member of the present generation, or from one who claims to be none.
    pub fn add_pending(
        &mut self,
        now: Duration,
        name: &str,
        who: Identity<'_>,
        (holder, id): (Holder<'_>, TransactionId),
        offsets: Vec<(Partition, Committed)>,
    ) -> Result<(), ResponseError> {
        self.note_caller(now, name, who.member);
        let (member, generation) = (who.member.into(), who.generation);
        let sent =
            PendingOffsets { name: holder.name.into(), member, generation, order: 0, offsets };
        let entry =
            self.group_store.pending(name).unwrap_or(&PendingTable::default()).merged(id, sent);
        if entry.bytes() > MAX_PENDING_BYTES {
            return Err(InvalidCommitOffsetSize);
        }
        self.check_room(name, holder.owner, self.group_store.growth(name, &entry.offsets), || {
            entry.bytes()
        })
        .and_then(|()| self.check_room_for_pending(name, holder.owner, id, &entry))
        .map_err(|error| {
            if self.has_other_pending(name, id) { CoordinatorLoadInProgress } else { error }
        })?;
        if who.generation < 0 && who.member.is_empty() {
            self.find_or_found(now, name, holder.owner)?.note_use(now);
        } else {
            self.find(name)?.hear_from(now, who)?;
        }
        self.record(Change::Pending((name.into(), id, Some(entry))));
        self.count(name);
        Ok(())
    }

    /// Pending offsets take room until their transaction ends. A group may always have those of one, or as much as it
    /// has committed, so that offsets which only move are taken on a shard that is full.
    fn check_room_for_pending(
        &self,
        name: &str,
        user: u64,
        id: TransactionId,
        entry: &PendingOffsets,
    ) -> Result<(), ResponseError> {
        let pending_bytes = self.group_store.pending(name).map_or(0, PendingTable::bytes);
        let committed_bytes = self.group_store.offset_bytes_of(name).saturating_sub(pending_bytes);
        let is_free = committed_bytes > 0 && !self.has_other_pending(name, id)
            || pending_bytes + entry.bytes() <= committed_bytes;
        self.check_room(name, user, if is_free { 0 } else { entry.bytes() }, || entry.bytes())
    }

    fn has_other_pending(&self, name: &str, id: TransactionId) -> bool {
        self.group_store.pending(name).is_some_and(|it| it.0.keys().any(|&other| other != id))
    }

    /// The transaction has committed. It may be told so any number of times.
    pub fn commit_pending(&mut self, name: &str, id: TransactionId) {
        let changes = self.group_store.pending(name).map(|it| it.commit(name, id));
        changes.into_iter().flatten().for_each(|change| self.record(change));
        self.count(name);
    }

    /// The transaction is aborted, or can be read everywhere.
    pub fn forget_pending(&mut self, name: &str, id: TransactionId) {
        if self.group_store.pending(name).is_some_and(|it| it.0.contains_key(&id)) {
            self.record(Change::Pending((name.into(), id, None)));
            self.count(name);
        }
    }

    /// What a member must wait for before it has its assignment. While there is any, this counts as its heartbeat.
    pub fn earlier_transactions(
        &mut self,
        now: Duration,
        name: &str,
        who: Identity<'_>,
    ) -> Result<Vec<EarlierTransaction>, ResponseError> {
        let group = self.groups.get_mut(name).ok_or(UnknownMemberId)?;
        let entries = self.group_store.pending(name).into_iter().flat_map(|it| &it.0);
        let earlier = Vec::from_iter(entries.filter_map(|(&id, entry)| {
            let is_orphan = !group.has(&entry.member);
            let is_anothers = !["", who.member].contains(&entry.member.as_str());
            let is_earlier = is_anothers && (is_orphan || entry.generation != who.generation);
            is_earlier.then(|| EarlierTransaction { name: entry.name.clone(), id, is_orphan })
        }));
        if !earlier.is_empty() {
            group.heartbeat(now, who)?;
        }
        Ok(earlier)
    }

    pub fn delete(&mut self, now: Duration, name: &str) -> Result<(), ResponseError> {
        self.groups.get(name).ok_or(GroupIdNotFound)?.unused_for(now).ok_or(NonEmptyGroup)?;
        if self.group_store.pending(name).is_some_and(|it| it.unstable().next().is_some()) {
            return Err(NonEmptyGroup);
        }
        self.forget_outlived(name);
        self.remove(name.into());
        Ok(())
    }

    /// Forgets these offsets, but for those in topics that a member reads. Gives those topics.
    pub fn delete_offsets(
        &mut self,
        name: &str,
        partitions: BTreeSet<Partition>,
    ) -> Result<BTreeSet<String>, ResponseError> {
        let subscribed = self
            .groups
            .get(name)
            .ok_or(GroupIdNotFound)?
            .subscribed_topics()
            .ok_or(NonEmptyGroup)?;
        let is_read = |partition: &Partition| subscribed.contains(partition.0.as_bytes());
        let is_deleted =
            |partition: &Partition| partitions.contains(partition) && !is_read(partition);
        let superseded =
            self.group_store.pending(name).map(|it| it.supersede(name, is_deleted, u64::MAX));
        superseded.into_iter().flatten().for_each(|change| self.record(change));
        let mut kept = BTreeSet::new();
        for partition in partitions {
            if is_read(&partition) {
                kept.insert(partition.0);
            } else if self.group_store.offsets(name).is_some_and(|it| it.contains_key(&partition)) {
                self.record(Change::OffsetDeleted((name.into(), partition)));
            }
        }
        self.count(name);
        Ok(kept)
    }

    pub fn describe(&self, name: &str) -> Option<GroupView> {
        self.groups.get(name).map(Group::view)
    }

    /// A group without its members, if `who` belongs to its present generation.
    pub fn outline_for(&self, name: &str, who: Identity<'_>) -> Option<GroupView> {
        self.groups.get(name).filter(|it| it.check_current(who).is_ok()).map(Group::outline)
    }

    /// Every group, without its members.
    pub fn list(&self) -> Vec<(String, GroupView)> {
        self.groups.iter().map(|(name, group)| (name.clone(), group.outline())).collect()
    }

    /// About how much memory a group's members take.
    pub fn member_bytes_of(&self, name: &str) -> usize {
        self.groups.get(name).map_or(0, Group::member_bytes)
    }

    pub fn group_store(&self) -> &GroupStore {
        &self.group_store
    }

    /// Whether offsets take over half of their limit.
    pub fn is_filling(&self) -> bool {
        self.group_store.offset_bytes() > self.room.share_of(MAX_OFFSET_BYTES) / 2
    }

    /// Forgets the offsets in streams that are gone.
    pub fn forget_spaces(&mut self, is_dead: impl Fn(u32) -> bool) {
        self.group_store.forget_spaces(is_dead);
        self.count_all();
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.outlived.lapsed(now).iter().for_each(|name| self.forget_outlived(name));
        let (mut changed, mut expired) = (Vec::new(), Vec::new());
        for (name, group) in &mut self.groups {
            changed.extend(group.handle_tick(now).then(|| name.clone()));
            let is_vacant = || self.group_store.offsets(name).is_none_or(BTreeMap::is_empty);
            let unused = group.unused_for(now).unwrap_or_default();
            if unused > VACANT_RETENTION && is_vacant() && self.group_store.pending(name).is_none()
            {
                expired.push(name.clone());
            }
        }
        changed.iter().for_each(|name| self.collect_roster(name));
        expired.into_iter().for_each(|name| self.remove(name));
    }

    /// Lets offsets lapse. They age by the shard's uptime, which one node's clock cannot hasten and
    /// a takeover does not reset. It must first be called at the takeover, and then now and again.
    pub fn handle_moment(&mut self, now: Duration, Moment { uptime, logged }: Moment) {
        self.room.overdue_groups = 0;
        let (then, uptime_then) = self.last_uptime.replace((now, uptime)).unwrap_or((now, uptime));
        let (interval, mut noted, mut expired) = (now.saturating_sub(then), Vec::new(), Vec::new());
        for (name, group) in &self.groups {
            let (Some(unused), Some(_)) = (group.unused_for(now), self.group_store.offsets(name))
            else {
                continue;
            };
            let note = self.group_store.unused_since(name).filter(|_| unused >= interval);
            // The uptime is never faster than this node's clock, so the use was no later than this.
            let used = uptime.min(uptime_then + interval.saturating_sub(unused));
            let since = note.unwrap_or(Moment { uptime: used, logged });
            if uptime.saturating_sub(since.uptime) > OFFSET_RETENTION
                && self.group_store.pending(name).is_none()
            {
                expired.push(name.clone());
            } else if note.is_none() {
                noted.push(Change::Unused(name.clone(), since));
            } else if logged.saturating_sub(since.logged) > OFFSET_RETENTION {
                self.room.overdue_groups += 1;
            }
        }
        noted.into_iter().for_each(|change| self.record(change));
        expired.into_iter().for_each(|name| self.remove(name));
    }

    /// A topic has another number of partitions. Its readers would take minutes to notice.
    pub fn handle_resize(&mut self, now: Duration, topic: &str) {
        self.groups.values_mut().for_each(|group| group.reassign(now, topic));
    }

    /// Takes each topic's number of partitions after a takeover. A topic may have been resized while
    /// there was no coordinator, or the rebalance for it may have ended with the last one.
    pub fn check_assignments(&mut self, now: Duration, partitions: impl Fn(&str) -> Option<u32>) {
        self.groups.values_mut().for_each(|group| group.check_assignments(now, &partitions));
    }

    pub fn take_changes(&mut self) -> Vec<Change> {
        self.unsaved_bytes = 0;
        std::mem::take(&mut self.changes)
    }

    /// Whether a change of about this size must wait until those before it are being saved.
    fn is_backed_up(&self, bytes: impl FnOnce() -> usize) -> bool {
        self.unsaved_bytes > self.room.share_of(MAX_UNSAVED_BYTES) && bytes() > SMALL_GROUP_BYTES
    }

    fn find(&mut self, name: &str) -> Result<&mut Group, ResponseError> {
        self.groups.get_mut(name).ok_or(UnknownMemberId)
    }

    fn find_or_found(
        &mut self,
        now: Duration,
        name: &str,
        user: u64,
    ) -> Result<&mut Group, ResponseError> {
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(InvalidGroupId);
        }
        if !self.groups.contains_key(name) {
            if self.room.left(user, Resource::Groups, 0) == 0 {
                return Err(GroupMaxSizeReached);
            }
            self.groups.insert(name.into(), Group::resume(now, GroupMetadata::default()));
            Change::founding(name, user).into_iter().for_each(|change| self.record(change));
            self.count(name);
        }
        self.find(name)
    }

    /// How much more a group may take, which `user` founds if it does not exist.
    fn room_for(&self, name: &str, user: u64, resource: Resource, reserved: usize) -> usize {
        let founder =
            if self.groups.contains_key(name) { self.group_store.founder(name) } else { user };
        self.room.left(founder, resource, reserved)
    }

    fn count(&mut self, name: &str) {
        let Some(group) = self.groups.get(name) else { return };
        let amounts = [1, self.group_store.offset_bytes_of(name), group.member_bytes()];
        self.room.count(name, self.group_store.founder(name), amounts);
    }

    fn count_all(&mut self) {
        Vec::from_iter(self.groups.keys().cloned()).iter().for_each(|name| self.count(name));
    }

    fn remove(&mut self, name: String) {
        self.groups.remove(&name);
        self.room.forget(&name);
        self.record(Change::Deleted(name));
    }

    fn collect_roster(&mut self, name: &str) {
        if let Some(group_metadata) = self.groups.get_mut(name).and_then(Group::take_unsaved) {
            self.record(Change::Roster(name.into(), group_metadata));
        }
        self.count(name);
    }

    fn record(&mut self, change: Change) {
        self.unsaved_bytes += change.memory_bytes();
        self.group_store.apply(change.clone());
        self.changes.push(change);
    }
}
