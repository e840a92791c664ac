//! One group under Kafka's classic protocol.
//!
//! ```text
//! Empty ──join──► Joining ──all have joined──► Syncing ──leader assigns──► Stable
//!                    ▲────── a member joins, leaves or falls silent ──────────┘
//! ```
//!
//! Only `Empty` and `Stable` are ever saved. A coordinator that takes over in between resumes the
//! generation before, which is safe because no assignment of the new one had been handed out. Only a
//! static member's new id is saved at any time, since that decides which process is fenced.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};

use super::consumer_protocol::{assigned_partitions, subscribed_topics};
use super::group_store::MEMBER_OVERHEAD_BYTES;
use super::member::{Member, Reply, answer, is_issued_after};
use super::visibility::{Sight, Subscriptions};
use super::{Admission, GroupMetadata, Identity, Join, Joined, MemberView};

/// How long the first member waits for others that were started with it.
pub const GATHERING: Duration = Duration::from_millis(250);

pub const MAX_MEMBERS: usize = 2000;
/// The limit on all profiles, and again on all assignments, so that a roster fits in one record.
const MAX_ROSTER_PART_BYTES: usize = 3 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Empty,
    Joining { not_before: Duration, deadline: Duration },
    Syncing { deadline: Duration },
    Stable,
}

/// A group as an operator sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupView {
    /// Kafka's name for its phase.
    pub state: &'static str,
    pub protocol_type: String,
    pub protocol: String,
    pub members: Vec<MemberView>,
}

#[derive(Debug)]
pub struct Group {
    phase: Phase,
    generation: i32,
    protocol_type: String,
    protocol: String,
    leader: String,
    members: BTreeMap<String, Member>,
    /// Ids that were handed to newcomers, and when each lapses.
    invited: BTreeMap<String, Duration>,
    /// When it last had a member or a commit.
    used: Duration,
    /// What a new coordinator would resume from.
    settled: GroupMetadata,
    /// Whether that has changed, and must be logged before anyone hears of it.
    is_unsaved: bool,
}

impl Group {
    pub fn resume(now: Duration, group_metadata: GroupMetadata) -> Self {
        let GroupMetadata { generation, protocol_type, protocol, leader, members } =
            group_metadata.clone();
        let member = |(id, (profile, assignment))| (id, Member::new(now, profile, assignment));
        Self {
            phase: if members.is_empty() { Phase::Empty } else { Phase::Stable },
            generation,
            protocol_type,
            protocol,
            leader,
            members: members.into_iter().map(member).collect(),
            invited: BTreeMap::new(),
            used: now,
            settled: group_metadata,
            is_unsaved: false,
        }
    }

    /// `fresh_id` is used if the member has none. The group may grow by `room_bytes`.
    pub fn join(
        &mut self,
        now: Duration,
        join: Join,
        fresh_id: String,
        room_bytes: usize,
        reply: Reply<Admission>,
    ) {
        let former = match self.check_join(&join, room_bytes) {
            Ok(former) => former,
            Err(error) => return answer(reply, Err(error)),
        };
        let Join { member, takes_invitation, protocol_type, profile, account, .. } = join;
        if member.is_empty() && takes_invitation && profile.instance.is_none() {
            self.invited.insert(fresh_id.clone(), now + profile.session_timeout);
            return answer(reply, Ok(Admission::Invited(fresh_id)));
        }
        let is_restart = member.is_empty() && former.is_some();
        let id = if member.is_empty() { fresh_id } else { member };
        self.invited.remove(&id);
        self.is_unsaved |= self.settled.hand_over(profile.instance.as_deref(), &id);

        let mut member = Member { account, ..Member::new(now, profile, Bytes::new()) };
        let mut keeps_place = false;
        if let Some(mut earlier) = former.as_ref().and_then(|id| self.members.remove(id)) {
            earlier.interrupt(if is_restart { FencedInstanceId } else { RebalanceInProgress });
            let is_unchanged = earlier.profile.protocols == member.profile.protocols;
            keeps_place = match self.phase {
                Phase::Stable if is_restart => self.wants_the_same(&earlier, &member),
                // The leader joins again when it sees a reason to make new assignments.
                Phase::Stable => is_unchanged && id != self.leader,
                Phase::Syncing { .. } => is_unchanged && !is_restart,
                Phase::Empty | Phase::Joining { .. } => false,
            };
            // Anyone who may use the group can give the leader's id.
            keeps_place &= former.as_ref() != Some(&self.leader)
                || self.subscriptions().may_be_shown(&Sight::of(&member));
            member.assignment = earlier.assignment;
        }
        self.protocol_type = protocol_type;

        if keeps_place {
            self.members.insert(id.clone(), member);
            if is_restart {
                // It must know that it leads, or nobody would watch the group's topics for changes.
                if former.as_ref() == Some(&self.leader) {
                    self.leader.clone_from(&id);
                }
                self.save();
            }
            answer(reply, Ok(self.admission(&id)));
        } else {
            member.joining = Some(reply);
            self.members.insert(id, member);
            self.rebalance(now);
        }
    }

    /// Whether a restarted member can go on with the assignment that it had.
    fn wants_the_same(&self, earlier: &Member, restarted: &Member) -> bool {
        let topics = |it: &Member| {
            let metadata = it.profile.metadata(&self.protocol)?;
            Some(subscribed_topics(metadata).filter(|_| self.protocol_type == "consumer"))
        };
        topics(earlier) == topics(restarted)
    }

    /// Whether a leader that was restarted has seen other partitions than the members hold. It would
    /// take its own assignments for granted, and never ask for a rebalance.
    fn has_other_partitions(&self, assignments: &BTreeMap<String, Bytes>) -> bool {
        let held = self.members.values().map(|it| &it.assignment);
        self.protocol_type == "consumer"
            && !assignments.is_empty()
            && assigned_partitions(assignments.values()) != assigned_partitions(held)
    }

    /// Gives the id under which the joiner is a member already, if it is one.
    fn check_join(&self, join: &Join, room_bytes: usize) -> Result<Option<String>, ResponseError> {
        let instance = join.profile.instance.as_deref();
        let former = if join.member.is_empty() {
            self.holder_of(instance)
        } else if instance.is_none() && self.invited.contains_key(&join.member) {
            None
        } else {
            self.check_member(&join.member, instance)?;
            Some(&join.member)
        };
        let others = || self.members.iter().filter(|&(id, _)| Some(id) != former);
        let all_speak = |name| others().all(|(_, other)| other.profile.metadata(name).is_some());
        let is_compatible = !join.protocol_type.is_empty()
            && (self.members.is_empty() || join.protocol_type == self.protocol_type)
            && join.profile.protocols.iter().any(|(name, _)| all_speak(name));
        let weight: usize = others().map(|(id, other)| id.len() + other.profile.weight()).sum();
        let freed = former.map_or(0, |id| self.members[id].profile.memory_bytes());
        let is_full = weight + join.profile.weight() > MAX_ROSTER_PART_BYTES
            || join.profile.memory_bytes() > freed + room_bytes / 2
            || join.member.is_empty() && others().count() + self.invited.len() >= MAX_MEMBERS;
        match (is_compatible, is_full) {
            (false, _) => Err(InconsistentGroupProtocol),
            (true, true) => Err(GroupMaxSizeReached),
            (true, false) if former.is_none() && self.could_not_be_led_with(join) => {
                Err(GroupAuthorizationFailed)
            }
            (true, false) => Ok(former.cloned()),
        }
    }

    /// Whether neither the leader nor this newcomer could be told of all subscriptions. It is then
    /// refused at once, so that its retries cause no rebalances.
    fn could_not_be_led_with(&self, join: &Join) -> bool {
        self.protocol_type == "consumer"
            && self.members.get(&self.leader).is_some_and(|it| !Sight::of(it).covers(&join.profile))
            && !self.subscriptions().may_be_shown(&Sight::new(join.account.clone(), &join.profile))
    }

    /// What its leader is told of. Other protocols than the consumers' are opaque.
    fn subscriptions(&self) -> Subscriptions {
        let members = self.members.values().filter(|_| self.protocol_type == "consumer");
        Subscriptions::of(members.map(|it| &it.profile))
    }

    /// Chooses one of the members that have joined, the present leader first. If none may be told of
    /// every subscription, the members whose subscriptions are hidden from that one are dismissed.
    fn elect_leader(&mut self) -> Option<String> {
        let mut joined = Vec::from_iter(self.members.iter().filter(|it| it.1.joining.is_some()));
        joined.sort_by_key(|&(id, _)| *id != self.leader);
        let &(first_id, first) = joined.first()?;
        if first.account.is_none() {
            return Some(first_id.clone());
        }
        let mut all = self.subscriptions();
        let fit = joined.iter().find(|(_, it)| all.may_be_shown(&Sight::of(it)));
        if let Some(&(id, _)) = fit {
            return Some(id.clone());
        }
        let (id, leader) = (first_id.clone(), Sight::of(first));
        let hidden = self.members.extract_if(.., |_, it| !leader.covers(&it.profile));
        hidden.for_each(|(_, mut member)| member.interrupt(GroupAuthorizationFailed));
        Some(id)
    }

    pub fn sync(
        &mut self,
        now: Duration,
        who: Identity<'_>,
        assignments: BTreeMap<String, Bytes>,
        room_bytes: usize,
        reply: Reply<Bytes>,
    ) {
        let phase = self.phase;
        let assigned: usize = self.members.values().map(|it| it.assignment.len()).sum();
        let max_bytes = MAX_ROSTER_PART_BYTES.min(assigned + room_bytes / 2);
        let is_outdated = phase == Phase::Stable
            && who.member == self.leader
            && self.has_other_partitions(&assignments);
        let member = match self.hear_from(now, who) {
            Ok(member) => member,
            Err(error) => return answer(reply, Err(error)),
        };
        match phase {
            Phase::Empty | Phase::Joining { .. } => answer(reply, Err(RebalanceInProgress)),
            Phase::Stable if is_outdated => {
                answer(reply, Err(RebalanceInProgress));
                self.rebalance(now);
            }
            Phase::Stable => answer(reply, Ok(member.assignment.clone())),
            Phase::Syncing { .. } => {
                member.interrupt(RebalanceInProgress);
                if assignments.values().map(Bytes::len).sum::<usize>() > max_bytes {
                    return answer(reply, Err(GroupMaxSizeReached));
                }
                member.syncing = Some(reply);
                if who.member == self.leader {
                    self.assign(now, &assignments);
                }
            }
        }
    }

    pub fn heartbeat(&mut self, now: Duration, who: Identity<'_>) -> Result<(), ResponseError> {
        self.hear_from(now, who)?;
        if matches!(self.phase, Phase::Joining { .. }) { Err(RebalanceInProgress) } else { Ok(()) }
    }

    /// A static member may be named by its instance alone.
    pub fn leave(
        &mut self,
        now: Duration,
        member: &str,
        instance: Option<&str>,
    ) -> Result<(), ResponseError> {
        if self.invited.remove(member).is_some() {
            return Ok(());
        }
        let holder = self.holder_of(instance).filter(|_| member.is_empty());
        let id = holder.map_or(member, String::as_str).to_owned();
        self.check_member(&id, instance)?;
        self.dismiss(now, |other, _| other == id);
        Ok(())
    }

    /// Offsets are taken from the current generation, or from anyone while there are no members.
    pub fn allow_commit(&mut self, now: Duration, who: Identity<'_>) -> Result<(), ResponseError> {
        if who.generation >= 0 || !self.members.is_empty() {
            self.hear_from(now, who)?;
        }
        self.used = now;
        if matches!(self.phase, Phase::Syncing { .. }) { Err(RebalanceInProgress) } else { Ok(()) }
    }

    pub fn note_use(&mut self, now: Duration) {
        self.used = now;
    }

    /// Says whether the group may have shrunk.
    pub fn handle_tick(&mut self, now: Duration) -> bool {
        let size = (self.invited.len(), self.members.len());
        let generation = self.generation;
        self.invited.retain(|_, lapses| now < *lapses);
        let is_overdue = matches!(
            self.phase,
            Phase::Joining { deadline, .. } | Phase::Syncing { deadline } if now >= deadline
        );
        // Only its session ends a static member. If it misses a rebalance, it is assigned partitions anyway.
        let has_missed = |it: &Member| is_overdue && it.profile.instance.is_none();
        self.dismiss(now, |_, it| !it.is_waiting() && (has_missed(it) || it.is_silent(now)));
        if matches!(self.phase, Phase::Syncing { .. })
            && is_overdue
            && self.generation == generation
        {
            self.rebalance(now);
        }
        self.start_generation_if_ready(now);
        self.is_unsaved || size != (self.invited.len(), self.members.len())
    }

    /// About how much memory its members take. Each counts twice, since it is or will be saved.
    pub fn member_bytes(&self) -> usize {
        let present: usize = self.members.values().map(Member::memory_bytes).sum();
        present
            + present.max(self.settled.member_bytes())
            + self.invited.len() * MEMBER_OVERHEAD_BYTES
    }

    /// Has the partitions dealt again, if a member reads `topic`.
    pub fn reassign(&mut self, now: Duration, topic: &str) {
        if self.protocol_type == "consumer" && self.members.values().any(|it| it.names(topic)) {
            self.rebalance(now);
        }
    }

    /// Has the partitions dealt again, unless the members hold as many as each of their topics has.
    pub fn check_assignments(&mut self, now: Duration, partitions: impl Fn(&str) -> Option<u32>) {
        let held = assigned_partitions(self.members.values().map(|it| &it.assignment));
        let differs = |topic: &Bytes| {
            let count = str::from_utf8(topic).ok().and_then(&partitions);
            count.is_some_and(|it| it as usize != held.get(topic).map_or(0, BTreeSet::len))
        };
        if self.subscribed_topics().iter().flatten().any(differs) {
            self.rebalance(now);
        }
    }

    /// The topics that its members read, unless some are no consumers.
    pub fn subscribed_topics(&self) -> Option<BTreeSet<Bytes>> {
        let mut topics = BTreeSet::new();
        for (_, metadata) in self.members.values().flat_map(|it| &it.profile.protocols) {
            topics
                .extend(subscribed_topics(metadata).filter(|_| self.protocol_type == "consumer")?);
        }
        Some(topics)
    }

    /// For how long it has had no members and no commits.
    pub fn unused_for(&self, now: Duration) -> Option<Duration> {
        let is_empty = self.phase == Phase::Empty && self.invited.is_empty();
        is_empty.then(|| now.saturating_sub(self.used))
    }

    pub fn take_unsaved(&mut self) -> Option<GroupMetadata> {
        std::mem::take(&mut self.is_unsaved).then(|| self.settled.clone())
    }

    pub fn view(&self) -> GroupView {
        GroupView { members: self.member_views(), ..self.outline() }
    }

    /// A view without members.
    pub fn outline(&self) -> GroupView {
        GroupView {
            state: match self.phase {
                Phase::Empty => "Empty",
                Phase::Joining { .. } => "PreparingRebalance",
                Phase::Syncing { .. } => "CompletingRebalance",
                Phase::Stable => "Stable",
            },
            protocol_type: self.protocol_type.clone(),
            protocol: self.protocol.clone(),
            members: Vec::new(),
        }
    }

    fn member_views(&self) -> Vec<MemberView> {
        self.members.iter().map(|(id, member)| member.view(id, &self.protocol)).collect()
    }

    pub fn has(&self, member: &str) -> bool {
        self.members.contains_key(member)
    }

    fn holder_of(&self, instance: Option<&str>) -> Option<&String> {
        let instance = Some(instance?);
        let mut members = self.members.iter();
        members.find(|(_, it)| it.profile.instance.as_deref() == instance).map(|(id, _)| id)
    }

    fn check_member(&self, id: &str, instance: Option<&str>) -> Result<(), ResponseError> {
        match self.holder_of(instance) {
            // A restore has undone its join. To be fenced would be fatal, and nobody has replaced it.
            Some(holder) if is_issued_after(id, holder) => Err(UnknownMemberId),
            Some(holder) if holder != id => Err(FencedInstanceId),
            _ if self.members.contains_key(id) => Ok(()),
            _ => Err(UnknownMemberId),
        }
    }

    /// Checks that `who` is a member of the present generation.
    pub fn check_current(&self, who: Identity) -> Result<(), ResponseError> {
        self.check_member(who.member, who.instance)?;
        (who.generation == self.generation).then_some(()).ok_or(IllegalGeneration)
    }

    pub fn hear_from(
        &mut self,
        now: Duration,
        who: Identity,
    ) -> Result<&mut Member, ResponseError> {
        self.check_current(who)?;
        let member = self.members.get_mut(who.member).ok_or(UnknownMemberId)?;
        member.heard = now;
        Ok(member)
    }

    fn dismiss(&mut self, now: Duration, goes: impl Fn(&str, &Member) -> bool) {
        let gone = self.members.extract_if(.., |id, member| goes(id, member));
        if gone.map(|(_, mut member)| member.interrupt(UnknownMemberId)).count() > 0 {
            self.rebalance(now);
        }
    }

    fn rebalance(&mut self, now: Duration) {
        if !matches!(self.phase, Phase::Joining { .. }) {
            let not_before = if self.phase == Phase::Empty { now + GATHERING } else { now };
            self.phase = Phase::Joining { not_before, deadline: self.deadline(now) };
            for member in self.members.values_mut() {
                if let Some(reply) = member.syncing.take() {
                    member.heard = now;
                    answer(reply, Err(RebalanceInProgress));
                }
            }
        }
        self.start_generation_if_ready(now);
    }

    fn deadline(&self, now: Duration) -> Duration {
        let timeouts = self.members.values().map(|member| member.profile.rebalance_timeout);
        now + timeouts.max().unwrap_or_default()
    }

    fn start_generation_if_ready(&mut self, now: Duration) {
        let Phase::Joining { not_before, deadline } = self.phase else { return };
        let is_awaited =
            |it: &Member| it.joining.is_none() && (now < deadline || it.profile.instance.is_none());
        if now < not_before || self.members.values().any(is_awaited) {
            return;
        }
        let leader = self.elect_leader();
        if leader.is_none() && !self.members.is_empty() {
            self.phase = Phase::Joining { not_before, deadline: self.deadline(now) };
            return;
        }
        self.leader = leader.unwrap_or_default();
        self.generation = self.generation.checked_add(1).unwrap_or(1);
        self.used = now;
        self.protocol = self.elect_protocol().unwrap_or_default();
        if self.members.is_empty() {
            self.phase = Phase::Empty;
            return self.save();
        }
        self.phase = Phase::Syncing { deadline: self.deadline(now) };
        let admissions: Vec<_> = self.members.keys().map(|id| self.admission(id)).collect();
        for (member, admission) in self.members.values_mut().zip(admissions) {
            if let Some(reply) = member.joining.take() {
                member.heard = now;
                answer(reply, Ok(admission));
            }
        }
    }

    /// Each member votes for its favourite among the protocols that all of them speak.
    fn elect_protocol(&self) -> Option<String> {
        let profiles = || self.members.values().map(|member| &member.profile);
        let names = profiles().next()?.protocols.iter().map(|(name, _)| name);
        let common: Vec<_> =
            names.filter(|name| profiles().all(|it| it.metadata(name).is_some())).collect();
        let favourites: Vec<_> = profiles()
            .filter_map(|it| it.protocols.iter().find(|(name, _)| common.contains(&name)))
            .collect();
        let votes = |name: &String| favourites.iter().filter(|(it, _)| it == name).count();
        common.into_iter().min_by_key(|name| Reverse(votes(name))).cloned()
    }

    fn admission(&self, id: &str) -> Admission {
        Admission::Joined(Joined {
            generation: self.generation,
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            member: id.into(),
            members: if id == self.leader { self.member_views() } else { Vec::new() },
        })
    }

    fn assign(&mut self, now: Duration, assignments: &BTreeMap<String, Bytes>) {
        self.phase = Phase::Stable;
        for (id, member) in &mut self.members {
            member.assignment = assignments.get(id).cloned().unwrap_or_default();
            if let Some(reply) = member.syncing.take() {
                member.heard = now;
                answer(reply, Ok(member.assignment.clone()));
            }
        }
        self.save();
    }

    fn save(&mut self) {
        let entry = |(id, it): (&String, &Member)| {
            (id.clone(), (it.profile.clone(), it.assignment.clone()))
        };
        self.is_unsaved = true;
        self.settled = GroupMetadata {
            generation: self.generation,
            protocol_type: self.protocol_type.clone(),
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            members: self.members.iter().map(entry).collect(),
        };
    }
}
