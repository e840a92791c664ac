//! The coordinator, driven by hand.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use tagline_metadata::{Account, Grant, Right};

use super::coordinator::{OFFSET_RETENTION, Pending};
use super::group::GATHERING;
use super::*;
use crate::producer_ids::ANONYMOUS_OWNER;

const SESSION: Duration = Duration::from_secs(10);
const REBALANCE: Duration = Duration::from_secs(60);
pub(super) const GROUP: &str = "readers";
const RESTORED_AT: Duration = Duration::from_secs(1_800_000_000);
pub(super) const OUTSIDER: Identity = Identity { member: "", instance: None, generation: -1 };

/// A coordinator, a clock, and everything that was logged.
pub(super) struct Scene {
    pub(super) coordinator: Coordinator,
    pub(super) now: Duration,
    log: Vec<Change>,
}

fn request(member: &str, instance: Option<&str>, protocols: &[&str]) -> Join {
    let profile = MemberMetadata {
        instance: instance.map(String::from),
        session_timeout: SESSION,
        rebalance_timeout: REBALANCE,
        protocols: protocols.iter().map(|&name| (name.into(), Bytes::new())).collect(),
        ..MemberMetadata::default()
    };
    Join {
        member: member.into(),
        takes_invitation: false,
        protocol_type: "consumer".into(),
        profile,
        user: ANONYMOUS_OWNER,
        account: None,
    }
}

pub(super) fn joined(mut pending: Pending<Admission>) -> Joined {
    match pending.try_recv() {
        Ok(Ok(Admission::Joined(joined))) => joined,
        other => panic!("expected a place in a generation, got {other:?}"),
    }
}

pub(super) fn who(joined: &Joined) -> Identity<'_> {
    Identity { member: &joined.member, instance: None, generation: joined.generation }
}

impl Scene {
    pub(super) fn new() -> Self {
        let coordinator = Coordinator::resume(Duration::ZERO, 1, GroupStore::default());
        Self { coordinator, now: Duration::ZERO, log: Vec::new() }
    }

    /// A stable group of a leader and one other, each assigned its own id.
    pub(super) fn with_pair(instances: [Option<&str>; 2]) -> (Self, Joined, Joined) {
        let mut scene = Self::new();
        let pending = instances.map(|instance| scene.send(request("", instance, &["range"])));
        scene.wait(GATHERING);
        let [leader, other] = pending.map(joined);
        scene.sync(&leader);
        (scene, leader, other)
    }

    fn send(&mut self, join: Join) -> Pending<Admission> {
        self.coordinator.join(self.now, GROUP, join)
    }

    pub(super) fn join(&mut self, member: &str) -> Pending<Admission> {
        self.send(request(member, None, &["range"]))
    }

    pub(super) fn sync(&mut self, joined: &Joined) -> Pending<Bytes> {
        let shares = joined.members.iter().map(|it| (it.id.clone(), it.id.clone().into()));
        self.coordinator.sync(self.now, GROUP, who(joined), shares.collect())
    }

    fn heartbeat(&mut self, joined: &Joined) -> Result<(), ResponseError> {
        self.coordinator.heartbeat(self.now, GROUP, who(joined))
    }

    pub(super) fn commit(&mut self, who: Identity<'_>, offset: i64) -> Result<(), ResponseError> {
        let committed =
            Committed { space: 64, offset, unused_epoch: Some(1 << 24), metadata: "note".into() };
        self.coordinator.commit(
            self.now,
            GROUP,
            ANONYMOUS_OWNER,
            who,
            vec![(("clicks".into(), 0), committed)],
        )
    }

    fn offset(&self) -> Option<i64> {
        self.coordinator.group_store().offsets(GROUP)?.values().next().map(|it| it.offset)
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.coordinator.handle_tick(self.now);
    }

    /// Lets time pass for the shard as well.
    pub(super) fn age(&mut self, time: Duration) {
        self.wait(time);
        self.coordinator.handle_moment(self.now, Moment { uptime: self.now, logged: self.now });
    }

    pub(super) fn fail_over(&mut self) {
        self.log.extend(self.coordinator.take_changes());
        let mut group_store = GroupStore::default();
        self.log.iter().for_each(|change| group_store.apply(change.clone()));
        self.coordinator = Coordinator::resume(self.now, 2, group_store);
    }

    /// The same on a shard whose offsets have jumped, at this time of its clock.
    fn fail_over_above(&mut self, floor: u64, logged: Duration) {
        self.fail_over();
        self.coordinator
            .handle_jump(self.now, floor, Moment { uptime: self.now, logged }, |_| false);
    }
}

#[test]
fn members_started_together_share_the_first_generation() {
    let (mut scene, leader, other) = Scene::with_pair([None, None]);
    assert_eq!((leader.generation, leader.members.len(), other.members.len()), (1, 2, 0));
    assert_eq!(scene.sync(&other).try_recv(), Ok(Ok(other.member.clone().into())));
}

#[test]
fn a_newcomer_waits_until_everyone_has_joined_again() {
    let (mut scene, leader, other) = Scene::with_pair([None, None]);
    let mut newcomer = scene.join("");
    assert_eq!(scene.heartbeat(&leader), Err(RebalanceInProgress));
    assert_eq!(scene.commit(who(&leader), 5), Ok(()), "members commit before they let go");
    let again = scene.join(&leader.member);
    assert!(newcomer.try_recv().is_err());
    scene.join(&other.member);
    assert_eq!(joined(again).members.len(), 3);

    let newcomer = joined(newcomer);
    assert_eq!(scene.commit(who(&leader), 6), Err(IllegalGeneration));
    assert_eq!(scene.commit(who(&newcomer), 6), Err(RebalanceInProgress));
    assert_eq!(scene.offset(), Some(5));
}

#[test]
fn a_silent_member_is_dismissed_and_can_commit_no_more() {
    let (mut scene, leader, other) = Scene::with_pair([None, None]);
    scene.wait(SESSION);
    assert_eq!(scene.heartbeat(&other), Ok(()));
    scene.wait(SESSION);
    assert_eq!(scene.commit(who(&leader), 1), Err(UnknownMemberId));
    assert_eq!(joined(scene.join(&other.member)).leader, other.member);
}

#[test]
fn a_leader_that_beats_but_never_assigns_is_dismissed() {
    let mut scene = Scene::new();
    let pending = [scene.join(""), scene.join("")];
    scene.wait(GATHERING);
    let [leader, other] = pending.map(joined);
    let mut share = scene.sync(&other);
    for _ in 0..6 {
        assert_eq!(scene.heartbeat(&leader), Ok(()));
        scene.wait(SESSION);
    }
    assert_eq!(share.try_recv(), Ok(Err(RebalanceInProgress)));
    assert_eq!(joined(scene.join(&other.member)).members.len(), 1);
}

#[test]
fn an_invitation_that_is_never_taken_up_holds_no_one_back() {
    let mut scene = Scene::new();
    let ask = Join { takes_invitation: true, ..request("", None, &["range"]) };
    scene.send(ask.clone());
    let Ok(Ok(Admission::Invited(id))) = scene.send(ask).try_recv() else { panic!("no id") };
    let pending = scene.join(&id);
    scene.wait(GATHERING);
    assert_eq!(joined(pending).members.len(), 1);
    assert_eq!(scene.join("stranger").try_recv(), Ok(Err(UnknownMemberId)));
}

#[test]
fn the_protocol_is_the_favourite_among_those_that_all_speak() {
    let mut scene = Scene::new();
    let first = scene.send(request("", None, &["own", "range", "sticky"]));
    scene.send(request("", None, &["sticky", "range"]));
    scene.send(request("", None, &["sticky", "range"]));
    let mut odd = scene.send(request("", None, &["own"]));
    assert_eq!(odd.try_recv(), Ok(Err(InconsistentGroupProtocol)));
    scene.wait(GATHERING);
    assert_eq!(joined(first).protocol, "sticky");
}

#[test]
fn a_static_member_restarts_without_a_rebalance_and_fences_its_former_self() {
    let (mut scene, leader, other) = Scene::with_pair([Some("a"), Some("b")]);
    let reborn = joined(scene.send(request("", Some("a"), &["range"])));
    assert_eq!(scene.sync(&reborn).try_recv(), Ok(Ok(leader.member.clone().into())));
    scene.fail_over();
    assert_eq!(scene.heartbeat(&other), Ok(()));
    let former = Identity { instance: Some("a"), ..who(&leader) };
    assert_eq!(scene.commit(former, 1), Err(FencedInstanceId));
}

#[test]
fn members_and_offsets_survive_their_coordinator() {
    let (mut scene, leader, other) = Scene::with_pair([None, None]);
    scene.commit(who(&other), 7).unwrap();
    scene.fail_over();
    assert_eq!((scene.heartbeat(&leader), scene.offset()), (Ok(()), Some(7)));
}

#[test]
fn an_outsider_commits_or_deletes_only_once_the_members_have_left() {
    let (mut scene, leader, other) = Scene::with_pair([None, None]);
    assert_eq!(scene.commit(OUTSIDER, 3), Err(UnknownMemberId));
    assert_eq!(scene.coordinator.delete(scene.now, GROUP), Err(NonEmptyGroup));
    for it in [leader, other] {
        scene.coordinator.leave(scene.now, GROUP, &it.member, None).unwrap();
    }
    assert_eq!(scene.commit(OUTSIDER, 3), Ok(()));
    assert_eq!(scene.coordinator.delete(scene.now, GROUP), Ok(()));
    scene.fail_over();
    assert_eq!(scene.offset(), None);
}

#[test]
fn a_snapshot_gives_the_same_ledger_with_or_without_what_came_before() {
    let (mut scene, leader, _) = Scene::with_pair([None, None]);
    let stray = (
        ("bids".into(), 0),
        Committed { space: 65, offset: 1, unused_epoch: None, metadata: String::new() },
    );
    scene.coordinator.commit(scene.now, "gone", ANONYMOUS_OWNER, OUTSIDER, vec![stray]).unwrap();
    scene.fail_over();
    scene.commit(who(&leader), 9).unwrap();
    scene.coordinator.delete(scene.now, "gone").unwrap();
    scene.log.extend(scene.coordinator.take_changes());
    let (snapshot, expected) =
        (scene.coordinator.group_store().piece("").changes, scene.coordinator.group_store());
    for log in [[scene.log, snapshot.clone()].concat(), snapshot] {
        let mut group_store = GroupStore::default();
        log.into_iter().for_each(|change| group_store.apply(change));
        assert_eq!(&group_store, expected);
    }
}

#[test]
fn offsets_lapse_a_week_after_their_group_was_last_used() {
    let mut scene = Scene::new();
    scene.age(Duration::ZERO);
    scene.commit(OUTSIDER, 3).unwrap();
    scene.age(OFFSET_RETENTION);
    assert_eq!(scene.offset(), Some(3));
    scene.age(Duration::from_secs(1));
    assert_eq!(scene.coordinator.group_store().offsets(GROUP), None::<&BTreeMap<_, _>>);
}

#[test]
fn a_jump_of_the_coordinators_clock_ages_no_offset() {
    let mut scene = Scene::new();
    scene.age(Duration::ZERO);
    scene.commit(OUTSIDER, 3).unwrap();
    scene.wait(2 * OFFSET_RETENTION);
    let moment = Moment { uptime: Duration::from_secs(1), logged: scene.now };
    scene.coordinator.handle_moment(scene.now, moment);
    assert_eq!(scene.offset(), Some(3));
}

#[test]
fn a_commit_starts_the_week_afresh_and_a_takeover_does_not() {
    let mut scene = Scene::new();
    for day in 0..=12 {
        scene.fail_over();
        scene.age(Duration::ZERO);
        if day == 0 || day == 5 {
            scene.commit(OUTSIDER, 3).unwrap();
        }
        scene.age(OFFSET_RETENTION / 7);
        assert_eq!(scene.offset(), (day < 12).then_some(3), "after day {day}");
        let mut copy = GroupStore::default();
        scene
            .coordinator
            .group_store()
            .piece("")
            .changes
            .into_iter()
            .for_each(|change| copy.apply(change));
        assert_eq!(&copy, scene.coordinator.group_store());
    }
}

#[test]
fn a_member_with_a_name_too_long_to_log_or_to_pass_on_is_refused() {
    let (mut scene, long) = (Scene::new(), "x".repeat(1 << 20));
    let of_long_type = Join { protocol_type: long.clone(), ..request("", None, &["range"]) };
    for join in [of_long_type, request("", None, &[&long]), request("", Some(&long), &["range"])] {
        assert_eq!(scene.send(join).try_recv(), Ok(Err(InvalidRequest)));
    }
}

/// A subscription, or with `partitions` of each topic, an assignment.
fn listing(topics: &[&str], partitions: Option<i32>, user_data: &[u8]) -> Bytes {
    let mut bytes = [&[0, 0][..], &(topics.len() as i32).to_be_bytes()].concat();
    for topic in topics {
        bytes.extend([&(topic.len() as u16).to_be_bytes(), topic.as_bytes()].concat());
        let numbers = partitions.into_iter().flat_map(|count| [count].into_iter().chain(0..count));
        bytes.extend(numbers.flat_map(i32::to_be_bytes));
    }
    [&bytes, user_data].concat().into()
}

impl Scene {
    /// Starts a lone static consumer, or starts it again.
    fn start_static(&mut self, topics: &[&str], user_data: &[u8]) -> Joined {
        let mut join = request("", Some("a"), &[]);
        join.profile.protocols = vec![("range".into(), listing(topics, None, user_data))];
        let pending = self.send(join);
        self.wait(GATHERING);
        joined(pending)
    }

    fn assign(&mut self, leader: &Joined, partitions: i32) -> Result<Bytes, ResponseError> {
        let shares = [(leader.member.clone(), listing(&["old"], Some(partitions), b""))];
        self.coordinator.sync(self.now, GROUP, who(leader), shares.into()).try_recv().unwrap()
    }
}

#[test]
fn a_static_member_that_restarts_with_other_topics_gets_a_new_assignment() {
    let mut scene = Scene::new();
    let first = scene.start_static(&["old", "more"], b"what it owns");
    scene.assign(&first, 1).unwrap();
    assert_eq!(scene.start_static(&["more", "old"], b"").generation, 1);
    assert_eq!(scene.start_static(&["new"], b"").generation, 2);
}

#[test]
fn a_restarted_leader_knows_that_it_leads_and_has_the_partitions_dealt_again_if_they_changed() {
    let mut scene = Scene::new();
    let first = scene.start_static(&["old"], b"");
    let share = scene.assign(&first, 1).unwrap();
    let second = scene.start_static(&["old"], b"");
    assert_eq!((&second.leader, second.members.len()), (&second.member, 1));
    assert_eq!((scene.assign(&second, 1), scene.heartbeat(&second)), (Ok(share), Ok(())));
    let third = scene.start_static(&["old"], b"");
    assert_eq!(scene.assign(&third, 2), Err(RebalanceInProgress));
    assert_eq!(scene.heartbeat(&third), Err(RebalanceInProgress));
}

#[test]
fn a_static_member_that_restarts_during_a_rebalance_keeps_its_place_under_the_next_coordinator() {
    let (mut scene, leader, other) = Scene::with_pair([Some("a"), Some("b")]);
    scene.send(request(&leader.member, Some("a"), &["range"]));
    let reborn = joined(scene.send(request("", Some("b"), &["range"])));
    scene.fail_over();
    let former = Identity { instance: Some("b"), ..who(&other) };
    assert_eq!(scene.commit(former, 1), Err(FencedInstanceId));
    let again = joined(scene.send(request(&reborn.member, Some("b"), &["range"])));
    assert_eq!(scene.sync(&again).try_recv(), Ok(Ok(other.member.into())));
}

#[test]
fn a_static_member_whose_restart_the_log_has_lost_is_told_to_join_afresh() {
    let (mut scene, ..) = Scene::with_pair([Some("a"), Some("b")]);
    scene.fail_over();
    let reborn = joined(scene.send(request("", Some("b"), &["range"])));
    scene.coordinator.take_changes();
    scene.fail_over();
    let who = Identity { instance: Some("b"), ..who(&reborn) };
    assert_eq!(scene.commit(who, 1), Err(UnknownMemberId));
}

#[test]
fn a_static_member_that_misses_a_rebalance_stays_until_its_session_ends() {
    let (mut scene, away, other) = Scene::with_pair([Some("away"), None]);
    let (newcomer, _rejoined) = (scene.join(""), scene.join(&other.member));
    scene.now += REBALANCE;
    assert_eq!(scene.heartbeat(&away), Err(RebalanceInProgress));
    scene.wait(SESSION / 2);
    let newcomer = joined(newcomer);
    let size = |scene: &Scene| scene.coordinator.describe(GROUP).unwrap().members.len();
    assert_eq!((size(&scene), &newcomer.leader), (3, &other.member));
    scene.wait(SESSION * 3 / 4);
    assert_eq!(size(&scene), 2);
}

#[test]
fn an_offset_is_deleted_unless_a_member_reads_its_topic() {
    let (mut scene, mut join) = (Scene::new(), request("", None, &["range"]));
    scene.commit(OUTSIDER, 7).unwrap();
    join.profile.protocols[0].1 = Bytes::from_static(b"\0\0\0\0\0\x01\0\x06clicks");
    let pending = scene.send(join);
    scene.wait(GATHERING);
    let delete = |scene: &mut Scene| {
        let kept = scene.coordinator.delete_offsets(GROUP, [("clicks".into(), 0)].into());
        (kept.unwrap().len(), scene.offset())
    };
    assert_eq!(delete(&mut scene), (1, Some(7)));
    scene.coordinator.leave(scene.now, GROUP, &joined(pending).member, None).unwrap();
    assert_eq!(delete(&mut scene), (0, None));
}

#[test]
fn only_a_member_from_before_the_last_jump_in_offsets_shows_that_commits_may_be_lost() {
    let above = |floor| {
        let mut scene = Scene::new();
        scene.fail_over_above(floor, Duration::ZERO);
        scene
    };
    for (before, after) in [(0, 0), (0, 1 << 40), (1 << 40, 1 << 40), (1 << 40, 1 << 41)] {
        let mut old = above(before);
        let pending = old.join("");
        old.wait(GATHERING);
        let mut new = above(after);
        drop(new.join(""));
        assert!(!new.coordinator.may_have_lost_offsets(GROUP), "a newcomer has lost nothing");
        let mut new = above(after);
        assert_eq!(new.heartbeat(&joined(pending)), Err(UnknownMemberId));
        assert_eq!(new.coordinator.may_have_lost_offsets(GROUP), before != after);
        new.wait(Duration::from_secs(3600));
        assert!(!new.coordinator.may_have_lost_offsets(GROUP));
    }
}

fn restored_floor() -> u64 {
    tagline_log::offset_floor(RESTORED_AT.as_millis() as u64)
}

#[test]
fn the_next_coordinator_knows_of_a_member_that_outlived_a_restore_until_that_lapses() {
    let ((_, member, _), mut scene) = (Scene::with_pair([None, None]), Scene::new());
    scene.fail_over_above(restored_floor(), RESTORED_AT);
    assert_eq!(scene.heartbeat(&member), Err(UnknownMemberId));
    for _ in 0..2 {
        scene.fail_over_above(restored_floor(), RESTORED_AT);
        assert!(scene.coordinator.may_have_lost_offsets(GROUP));
        scene.log = scene.coordinator.group_store().piece("").changes;
    }
    scene.wait(Duration::from_secs(3600));
    scene.fail_over_above(restored_floor(), RESTORED_AT);
    assert!(!scene.coordinator.may_have_lost_offsets(GROUP));
}

#[test]
fn members_in_a_backup_and_veterans_without_an_id_count_until_offsets_would_have_expired() {
    for (hours, counts) in [(1, true), (25, true), (7 * 24 - 1, true), (7 * 24 + 1, false)] {
        let logged = RESTORED_AT + Duration::from_secs(hours * 3600);
        let ((mut backed_up, member, _), mut unknown) =
            (Scene::with_pair([None, None]), Scene::new());
        backed_up.fail_over_above(restored_floor(), logged);
        assert!(!backed_up.coordinator.may_have_lost_offsets(GROUP), "it may never return");
        assert_eq!(backed_up.heartbeat(&member), Ok(()));
        assert_eq!(backed_up.coordinator.may_have_lost_offsets(GROUP), counts);
        unknown.fail_over_above(restored_floor(), logged);
        unknown.coordinator.note_veteran(unknown.now, GROUP);
        assert_eq!(unknown.coordinator.may_have_lost_offsets(GROUP), counts);
    }
    let mut scene = Scene::new();
    scene.fail_over_above(restored_floor(), RESTORED_AT);
    drop(scene.join(""));
    scene.coordinator.note_veteran(scene.now, GROUP);
    assert!(scene.coordinator.may_have_lost_offsets(GROUP), "a newcomer was only quicker");
}

#[test]
fn a_member_that_comes_back_a_month_after_a_restore_shows_that_commits_may_be_lost() {
    let mut old = Scene::new();
    old.fail_over_above(0, Duration::ZERO);
    let pending = old.join("");
    old.wait(GATHERING);
    let (_, unmarked, _) = Scene::with_pair([None, None]);
    for (member, counts) in [(joined(pending), true), (unmarked, false)] {
        let mut new = Scene::new();
        new.fail_over_above(restored_floor(), RESTORED_AT + 4 * OFFSET_RETENTION);
        assert_eq!(new.heartbeat(&member), Err(UnknownMemberId));
        assert_eq!(new.coordinator.may_have_lost_offsets(GROUP), counts);
    }
}

#[test]
fn a_consumer_without_an_id_counts_days_after_a_restore_unless_its_group_has_read_on_since() {
    let beyond_the_jump = restored_floor() as i64 + 1;
    for (offset, counts) in [(None, true), (Some(7), true), (Some(beyond_the_jump), false)] {
        let mut scene = Scene::new();
        offset.into_iter().for_each(|it| scene.commit(OUTSIDER, it).unwrap());
        scene.fail_over_above(restored_floor(), RESTORED_AT + Duration::from_secs(25 * 3600));
        scene.coordinator.note_veteran(scene.now, GROUP);
        drop(scene.join(""));
        assert_eq!(scene.coordinator.may_have_lost_offsets(GROUP), counts, "{offset:?}");
    }
}

#[test]
fn a_new_coordinator_rebalances_a_group_only_if_its_topic_was_resized() {
    let rebalanced = Err(RebalanceInProgress);
    for (partitions, heard) in [(Some(1), Ok(())), (None, Ok(())), (Some(2), rebalanced)] {
        let (mut scene, mut join) = (Scene::new(), request("", None, &["range"]));
        join.profile.protocols[0].1 = Bytes::from_static(b"\0\0\0\0\0\x01\0\x06clicks");
        let pending = scene.send(join);
        scene.wait(GATHERING);
        let leader = joined(pending);
        let first_partition = Bytes::from_static(b"\0\0\0\0\0\x01\0\x06clicks\0\0\0\x01\0\0\0\0");
        let shares = [(leader.member.clone(), first_partition)].into();
        scene.coordinator.sync(scene.now, GROUP, who(&leader), shares);
        scene.fail_over();
        scene.coordinator.check_assignments(scene.now, |_| partitions);
        assert_eq!(scene.heartbeat(&leader), heard);
    }
}

#[test]
fn an_id_from_after_a_restore_is_later_than_one_of_a_higher_instance_from_before_it() {
    let ids = ["app-r2-3-1", "app-r1-5-1", "app-r10000000000-2-1", "app-r20000000000-1-1"];
    assert!(ids.windows(2).all(|it| member::is_issued_after(it[1], it[0])));
}

#[test]
fn a_member_to_which_the_last_release_gave_an_id_after_a_restore_has_lost_nothing() {
    let (mut scene, member, _) = Scene::with_pair([None, None]);
    scene.fail_over();
    let moment = Moment { uptime: scene.now, logged: RESTORED_AT };
    scene.coordinator.handle_jump(scene.now, restored_floor(), moment, |_| true);
    scene.wait(2 * SESSION);
    assert_eq!(scene.heartbeat(&member), Err(UnknownMemberId));
    assert!(!scene.coordinator.may_have_lost_offsets(GROUP));
}

/// A consumer of this topic, whose user may know only of the streams with these prefixes.
fn restricted(member: &str, instance: Option<&str>, topic: &str, prefixes: &[&str]) -> Join {
    let grants = prefixes.iter().map(|&it| Grant { right: Right::Read, prefix: it.into() });
    let account = Account { name: prefixes.concat(), secret: None, grants: grants.collect() };
    let mut join = Join { account: Some(account.into()), ..request(member, instance, &["range"]) };
    join.profile.protocols[0].1 =
        [&[0, 0, 0, 0, 0, 1, 0, topic.len() as u8], topic.as_bytes()].concat().into();
    join
}

#[test]
fn a_member_from_which_the_leader_must_be_kept_is_refused_if_nobody_else_can_lead() {
    let mut scene = Scene::new();
    let [first, mut second] = ["ads", "pay"].map(|it| scene.send(restricted("", None, it, &[it])));
    scene.wait(GATHERING);
    let leader = joined(first);
    assert_eq!((leader.members.len(), second.try_recv()), (1, Ok(Err(GroupAuthorizationFailed))));
    scene.sync(&leader);
    let mut retry = scene.send(restricted("", None, "pay", &["pay"]));
    assert_eq!(retry.try_recv(), Ok(Err(GroupAuthorizationFailed)));
    assert_eq!(scene.heartbeat(&leader), Ok(()), "a retry causes no rebalance");
}

#[test]
fn members_that_name_the_same_topic_need_no_right_over_it_to_share_a_group() {
    let mut scene = Scene::new();
    let pending = ["ads", "pay"].map(|it| scene.send(restricted("", None, "other", &[it])));
    scene.wait(GATHERING);
    assert_eq!(pending.map(|it| joined(it).members.len()), [2, 0]);
}

#[test]
fn a_user_who_gives_the_leaders_instance_is_not_told_of_the_other_members() {
    let mut scene = Scene::new();
    let pending = ["ads", "pay"].map(|it| scene.send(restricted("", Some(it), it, &[""])));
    scene.wait(GATHERING);
    let [leader, other] = pending.map(joined);
    scene.sync(&leader);
    scene.fail_over();
    let impostor = scene.send(restricted("", Some("ads"), "ads", &["ads"]));
    let other = scene.send(restricted(&other.member, Some("pay"), "pay", &[""]));
    assert_eq!([impostor, other].map(|it| joined(it).members.len()), [0, 2]);
}
