//! What the groups of one shard may take, and snapshots that are written in pieces.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use tagline_log::{NodeId, NodeMemory};
use tagline_metadata::{Catalog, Node};

use super::coordinator::{MAX_UNSAVED_BYTES, OFFSET_RETENTION, Pending};
use super::group::GATHERING;
use super::quotas::{MAX_GROUPS, MAX_MEMBER_BYTES, MAX_OFFSET_BYTES};
use super::*;
use crate::producer_ids::ANONYMOUS_OWNER;

const NOW: Duration = Duration::ZERO;
const SESSION: Duration = Duration::from_secs(1800);
const ANN: u64 = 10;
const BOB: u64 = 11;
const SPACE: u32 = 64;

/// Commits about 4 KiB for each partition.
fn commit(
    to: &mut Coordinator,
    group: &str,
    partitions: i32,
    offset: i64,
) -> Result<(), ResponseError> {
    commit_as(ANONYMOUS_OWNER, to, group, partitions, offset)
}

fn commit_as(
    user: u64,
    to: &mut Coordinator,
    group: &str,
    partitions: i32,
    offset: i64,
) -> Result<(), ResponseError> {
    let committed =
        Committed { space: SPACE, offset, unused_epoch: None, metadata: "x".repeat(4000) };
    let offsets = (0..partitions).map(|index| (("clicks".into(), index), committed.clone()));
    to.commit(
        NOW,
        group,
        user,
        Identity { member: "", instance: None, generation: -1 },
        offsets.collect(),
    )
}

#[test]
fn a_full_shard_refuses_further_offsets_and_still_moves_those_that_it_has() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    let refusal = (0..100).find_map(|group| {
        coordinator.take_changes();
        commit(&mut coordinator, &group.to_string(), 1000, 1).err()
    });
    assert_eq!(refusal, Some(InvalidCommitOffsetSize));
    assert!(coordinator.group_store().offset_bytes() <= MAX_OFFSET_BYTES);
    assert_eq!(commit(&mut coordinator, "0", 1000, 2), Ok(()));
    for group in 0..1000 {
        assert_eq!(commit(&mut coordinator, &format!("small-{group}"), 3, 1), Ok(()));
    }
    for group in 0..5 {
        coordinator.delete(NOW, &group.to_string()).unwrap();
    }
    assert_eq!(commit(&mut coordinator, "new", 1000, 1), Ok(()));
    coordinator.forget_spaces(|space| space == SPACE);
    assert_eq!(coordinator.group_store().offset_bytes(), 0);
}

#[test]
fn the_log_from_a_snapshots_first_piece_on_rebuilds_groups_that_changed_between_the_pieces() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    for group in ["b", "c", "d", "e", "f", "g"] {
        commit(&mut coordinator, group, 600, 1).unwrap();
    }
    coordinator.take_changes();
    let first = coordinator.group_store().piece("");
    assert_eq!(first.next.as_deref(), Some("d"));
    for group in ["a", "b", "e", "h"] {
        commit(&mut coordinator, group, 2, 2).unwrap();
    }
    for group in ["c", "d"] {
        coordinator.delete(NOW, group).unwrap();
    }
    let (mut log, mut next) = ([first.changes, coordinator.take_changes()].concat(), first.next);
    while let Some(piece) = next.map(|group| coordinator.group_store().piece(&group)) {
        log.extend(piece.changes);
        next = piece.next;
    }
    let mut rebuilt = GroupStore::default();
    log.into_iter().for_each(|change| rebuilt.apply(change));
    assert!(&rebuilt == coordinator.group_store());
}

/// Gives the wait for the group's first generation, unless the newcomer is refused at once.
fn join_as(
    user: u64,
    to: &mut Coordinator,
    group: &str,
    metadata: &Bytes,
) -> Result<Pending<Admission>, ResponseError> {
    let protocols = vec![("range".into(), metadata.clone())];
    let profile = MemberMetadata {
        session_timeout: SESSION,
        rebalance_timeout: SESSION,
        protocols,
        ..MemberMetadata::default()
    };
    let (member, protocol_type) = (String::new(), "other".into());
    let join =
        Join { member, takes_invitation: false, protocol_type, profile, user, account: None };
    let mut pending = to.join(NOW, group, join);
    pending.try_recv().map_or(Ok(pending), |answer| Err(answer.unwrap_err()))
}

#[test]
fn the_members_of_all_groups_share_a_limit_and_those_that_go_make_room() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    let large = Bytes::from(vec![0; 2 << 20]);
    let mut join = |group: usize| join_as(ANN, &mut coordinator, &group.to_string(), &large).err();
    let refused = (0..MAX_MEMBER_BYTES / large.len()).find_map(&mut join);
    assert_eq!(refused, Some(GroupMaxSizeReached));
    assert!(join_as(BOB, &mut coordinator, "bob", &large).is_ok());
    coordinator.handle_tick(GATHERING);
    coordinator.handle_tick(2 * SESSION);
    assert!(join_as(ANN, &mut coordinator, "again", &large).is_ok());
}

#[test]
fn the_assignments_of_all_groups_count_towards_that_limit() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    let large = Bytes::from(vec![0; 2 << 20]);
    let refused = (0..MAX_MEMBER_BYTES / large.len()).find_map(|group| {
        let group = group.to_string();
        let mut pending = join_as(ANN, &mut coordinator, &group, &Bytes::new()).unwrap();
        coordinator.handle_tick(GATHERING);
        let Ok(Ok(Admission::Joined(it))) = pending.try_recv() else { panic!("it has gathered") };
        let who = Identity { member: &it.member, instance: None, generation: it.generation };
        let shares = [(it.member.clone(), large.clone())].into();
        coordinator.sync(GATHERING, &group, who, shares).try_recv().unwrap().err()
    });
    assert_eq!(refused, Some(GroupMaxSizeReached));
}

#[test]
fn large_changes_wait_while_many_are_unsaved_and_small_ones_do_not() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    let large = Bytes::from(vec![0; 1 << 20]);
    join_as(ANN, &mut coordinator, "large", &large).unwrap();
    let repeats = 2 * MAX_UNSAVED_BYTES / (1000 * 4000);
    let refused = (0..repeats).find_map(|_| commit(&mut coordinator, "same", 1000, 1).err());
    assert_eq!(refused, Some(CoordinatorLoadInProgress));
    assert_eq!(join_as(ANN, &mut coordinator, "large", &Bytes::new()).err(), refused);
    assert_eq!(commit(&mut coordinator, "same", 3, 2), Ok(()));
    assert!(join_as(BOB, &mut coordinator, "small", &Bytes::new()).is_ok());
    coordinator.take_changes();
    assert_eq!(commit(&mut coordinator, "same", 1000, 3), Ok(()));
    assert!(join_as(ANN, &mut coordinator, "large", &Bytes::new()).is_ok());
}

#[test]
fn a_list_of_the_groups_copies_no_members() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    join_as(ANN, &mut coordinator, "one", &Bytes::new()).unwrap();
    assert_eq!(Vec::from_iter(coordinator.list().iter().map(|(_, it)| it.members.len())), [0]);
}

/// The coordinator that takes over from a snapshot.
fn successor(of: &Coordinator) -> Coordinator {
    let (mut group_store, mut next) = (GroupStore::default(), Some(String::new()));
    while let Some(piece) = next.map(|group| of.group_store().piece(&group)) {
        piece.changes.into_iter().for_each(|change| group_store.apply(change));
        next = piece.next;
    }
    Coordinator::resume(NOW, 2, group_store)
}

#[test]
fn a_user_who_has_used_up_the_offsets_or_the_groups_shuts_nobody_else_out() {
    for (partitions, refusal) in [(3, InvalidCommitOffsetSize), (1, GroupMaxSizeReached)] {
        let mut first = Coordinator::resume(NOW, 1, GroupStore::default());
        let refused = (0..=MAX_GROUPS).find_map(|group| {
            first.take_changes();
            commit_as(ANN, &mut first, &group.to_string(), partitions, 1).err()
        });
        assert_eq!(refused, Some(refusal));
        for mut it in [successor(&first), first] {
            assert_eq!(commit_as(ANN, &mut it, "more", partitions, 1), Err(refusal));
            assert_eq!(commit_as(BOB, &mut it, "bob", 1000, 1), Ok(()));
        }
    }
}

#[test]
fn many_users_together_exceed_a_limit_by_a_quarter_at_most() {
    let mut coordinator = Coordinator::resume(NOW, 1, GroupStore::default());
    for user in 1..200 {
        coordinator.take_changes();
        _ = commit_as(user, &mut coordinator, &user.to_string(), 1000, 1);
    }
    assert!(coordinator.group_store().offset_bytes() <= MAX_OFFSET_BYTES / 4 * 5);
}

#[test]
fn a_node_that_leads_many_shards_holds_no_more_for_groups_than_one_that_leads_four() {
    let large = Bytes::from(vec![0; 1 << 19]);
    for shards in [12, 64] {
        let mut it = Coordinator::resume(NOW, 1, GroupStore::default()).among(shards);
        let (mut groups, mut member_bytes) = (0, 0);
        loop {
            let group = groups.to_string();
            it.take_changes();
            _ = join_as(ANN, &mut it, &group, &large);
            _ = commit_as(ANN, &mut it, &group, if groups < 1000 { 100 } else { 0 }, 1);
            if it.describe(&group).is_none() {
                break;
            }
            (groups, member_bytes) = (groups + 1, member_bytes + it.member_bytes_of(&group));
        }
        let held = [groups, it.group_store().offset_bytes(), member_bytes].map(|it| it * shards);
        let limits = [MAX_GROUPS, MAX_OFFSET_BYTES, MAX_MEMBER_BYTES].map(|it| it * 4);
        let is_near = |(&held, limit)| (limit / 2..=limit).contains(&held);
        assert!(held.iter().zip(limits).all(is_near), "{shards} shards hold {held:?}");
        assert_eq!(commit_as(BOB, &mut it, "bob", 100, 1), Ok(()));
    }
}

#[test]
fn a_group_of_the_largest_size_fits_however_many_shards_there_are() {
    let mut it = Coordinator::resume(NOW, 1, GroupStore::default()).among(1000);
    let metadata = Bytes::from(vec![0; 1400]);
    let mut joins =
        Vec::from_iter((0..MAX_MEMBERS).map(|_| join_as(ANN, &mut it, "all", &metadata).unwrap()));
    it.handle_tick(GATHERING);
    let joined = joins.iter_mut().map(|pending| match pending.try_recv() {
        Ok(Ok(Admission::Joined(joined))) => joined,
        _ => panic!("it has gathered"),
    });
    let joined = Vec::from_iter(joined);
    let shares = joined.iter().map(|it| (it.member.clone(), metadata.clone())).collect();
    let (member, generation) = (&joined[0].leader, joined[0].generation);
    let who = Identity { member, instance: None, generation };
    assert_eq!(it.sync(GATHERING, "all", who, shares).try_recv().unwrap(), Ok(metadata));
}

#[test]
fn groups_that_only_a_pause_has_aged_are_kept_but_do_not_shut_newcomers_out() {
    let fill = |it: &mut Coordinator, name: &str| {
        let fits = |number: &usize| {
            it.take_changes();
            commit(it, &format!("{name}-{number}"), 1, 1).is_ok()
        };
        (0..).take_while(fits).count()
    };
    let take_over = |it: &Coordinator, logged| {
        let mut next = Coordinator::resume(NOW, 1, it.group_store().clone()).among(64);
        next.handle_moment(NOW, Moment { uptime: Duration::ZERO, logged });
        next
    };
    let mut it = Coordinator::resume(NOW, 1, GroupStore::default()).among(64);
    let limit = fill(&mut it, "old");
    for (weeks, newcomers) in [(0, 0), (1, 0), (2, limit / 4), (4, 0), (6, 0)] {
        it = take_over(&it, weeks * OFFSET_RETENTION);
        assert_eq!(fill(&mut it, &weeks.to_string()), newcomers, "after {weeks} weeks");
    }
    assert!((0..limit).all(|number| it.group_store().offsets(&format!("old-{number}")).is_some()));
}

const SMALL_NODE_BYTES: usize = 1536 << 20;

fn on_a_small_node(shards: usize) -> Coordinator {
    let mut it = Coordinator::resume(NOW, 1, GroupStore::default()).among(shards);
    it.handle_catalog(&Catalog::default(), NodeMemory::new(SMALL_NODE_BYTES as u64));
    it
}

/// Founds groups with so many offsets until one is refused, and gives their number.
fn fill_with_groups(it: &mut Coordinator, partitions: i32) -> usize {
    let fits = |number: &usize| {
        it.take_changes();
        commit(it, &number.to_string(), partitions, 1).is_ok()
    };
    (0..).take_while(fits).count()
}

#[test]
fn a_small_node_holds_no_more_offsets_for_64_shards_than_for_four() {
    let [few, many] = [4, 64].map(|it| it * fill_with_groups(&mut on_a_small_node(it), 10));
    assert!((few / 2..=few).contains(&many), "it holds {many} groups, and not {few}");
}

#[test]
fn a_small_node_keeps_and_moves_the_offsets_that_a_larger_one_accepted() {
    let mut large = Coordinator::resume(NOW, 1, GroupStore::default()).among(64);
    let groups = fill_with_groups(&mut large, 10);
    let mut small = Coordinator::resume(NOW, 2, large.group_store().clone()).among(64);
    small.handle_catalog(&Catalog::default(), NodeMemory::new(0));
    for group in 0..groups {
        small.take_changes();
        assert_eq!(commit(&mut small, &group.to_string(), 10, 2), Ok(()));
    }
}

#[test]
fn the_members_of_64_shards_fit_on_a_small_node_even_if_a_large_one_admitted_them() {
    let mut catalog = Catalog::default();
    let small = Node { memory_bytes: Some(SMALL_NODE_BYTES as u64), ..Node::default() };
    catalog.nodes.insert(NodeId(2), small.into());
    let mut on_a_large_node = Coordinator::resume(NOW, 1, GroupStore::default()).among(64);
    on_a_large_node.handle_catalog(&catalog, NodeMemory::default());
    let metadata = Bytes::from(vec![0; 100_000]);
    for mut it in [on_a_small_node(64), on_a_large_node] {
        let bytes = (0..1000).map(|group| {
            it.take_changes();
            _ = join_as(ANN, &mut it, &group.to_string(), &metadata);
            it.member_bytes_of(&group.to_string())
        });
        let on_all_shards = 64 * bytes.sum::<usize>();
        assert!(on_all_shards <= SMALL_NODE_BYTES / 2, "members take over half of the node");
    }
}

#[test]
fn the_smallest_share_holds_a_group_with_the_most_members_of_the_usual_size() {
    let (mut it, metadata) = (on_a_small_node(64), Bytes::from(vec![0; 500]));
    for _ in 0..MAX_MEMBERS {
        join_as(ANN, &mut it, "large", &metadata).unwrap();
    }
}

#[test]
#[should_panic(expected = "another client is shut out")]
fn known_issue_a_client_without_a_login_can_use_up_the_room_for_groups() {
    let mut it = Coordinator::resume(NOW, 1, GroupStore::default()).among(64);
    assert!(fill_with_groups(&mut it, 1) > 0);
    assert_eq!(commit(&mut it, "another", 1, 1), Ok(()), "another client is shut out");
}

/// The two founders stand for two addresses. Without logins, either may use the other's groups.
#[test]
#[should_panic(expected = "another client is shut out")]
fn known_issue_a_share_for_each_address_would_not_protect_a_client_without_a_login() {
    let mut it = Coordinator::resume(NOW, 1, GroupStore::default()).among(64);
    commit_as(BOB, &mut it, "bob", 1, 1).unwrap();
    for group in ["ann", "bob"] {
        let is_refused = |size| {
            it.take_changes();
            commit_as(ANN, &mut it, group, 50 * size, 1).is_err()
        };
        assert!((1..1000).any(is_refused));
    }
    assert_eq!(commit_as(BOB, &mut it, "more", 100, 1), Ok(()), "another client is shut out");
}
