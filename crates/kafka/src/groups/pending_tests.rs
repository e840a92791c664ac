//! Offsets that transactions have sent.

use std::time::Duration;

use kafka_protocol::ResponseError::{self, *};
use tagline_log::transaction::{Producer, TransactionId};

use super::tests::{GROUP, OUTSIDER, Scene, joined, who};
use super::*;
use crate::producer_ids::ANONYMOUS_OWNER;
use crate::transactions::Holder;

fn id(source: u64) -> TransactionId {
    TransactionId { producer: Producer { source, epoch: 0 }, number: 0 }
}

impl Scene {
    fn send_offsets(
        &mut self,
        source: u64,
        who: Identity<'_>,
        offsets: &[(i32, i64)],
    ) -> Result<(), ResponseError> {
        let committed =
            |offset| Committed { space: 64, offset, unused_epoch: None, metadata: String::new() };
        let offsets = offsets
            .iter()
            .map(|&(partition, offset)| (("clicks".into(), partition), committed(offset)));
        let holder =
            Holder { name: "teller", owner: ANONYMOUS_OWNER, producer: id(source).producer };
        self.coordinator.add_pending(self.now, GROUP, who, (holder, id(source)), offsets.collect())
    }

    fn offsets(&self) -> Vec<i64> {
        self.coordinator
            .group_store()
            .offsets(GROUP)
            .into_iter()
            .flatten()
            .map(|it| it.1.offset)
            .collect()
    }

    /// The sources that a member waits for, and whether each is to be aborted.
    fn awaited_by(&mut self, joined: &Joined) -> Vec<(u64, bool)> {
        let earlier = self.coordinator.earlier_transactions(self.now, GROUP, who(joined)).unwrap();
        earlier.iter().map(|it| (it.id.producer.source, it.is_orphan)).collect()
    }
}

#[test]
fn the_offset_that_was_sent_last_wins_whichever_is_committed_last() {
    let mut scene = Scene::new();
    scene.send_offsets(1, OUTSIDER, &[(0, 10), (1, 11)]).unwrap();
    scene.send_offsets(1, OUTSIDER, &[(2, 12)]).unwrap();
    scene.send_offsets(2, OUTSIDER, &[(1, 21)]).unwrap();
    scene.commit(OUTSIDER, 30).unwrap();
    for source in [2, 1, 2, 1] {
        scene.fail_over();
        scene.coordinator.commit_pending(GROUP, id(source));
    }
    assert_eq!(scene.offsets(), [30, 21, 12]);
}

#[test]
fn a_snapshot_has_them_and_they_count_until_they_are_forgotten() {
    let mut scene = Scene::new();
    scene.send_offsets(1, OUTSIDER, &[(0, 10)]).unwrap();
    let mut rebuilt = GroupStore::default();
    scene.coordinator.group_store().piece("").changes.into_iter().for_each(|it| rebuilt.apply(it));
    assert!(rebuilt == *scene.coordinator.group_store() && rebuilt.offset_bytes() > 0);
    scene.coordinator.forget_pending(GROUP, id(1));
    scene.coordinator.commit_pending(GROUP, id(1));
    assert_eq!((scene.offsets(), scene.coordinator.group_store().offset_bytes()), (vec![], 0));

    let too_many = Vec::from_iter((0..30_000).map(|it| (it, 0)));
    assert_eq!(scene.send_offsets(1, OUTSIDER, &too_many), Err(InvalidCommitOffsetSize));
}

#[test]
fn their_group_neither_lapses_nor_can_be_deleted() {
    let mut scene = Scene::new();
    scene.send_offsets(1, OUTSIDER, &[(0, 10)]).unwrap();
    [Duration::ZERO, OFFSET_RETENTION, OFFSET_RETENTION * 2]
        .into_iter()
        .for_each(|it| scene.age(it));
    assert_eq!(scene.coordinator.delete(scene.now, GROUP), Err(NonEmptyGroup));
    scene.coordinator.commit_pending(GROUP, id(1));
    assert_eq!(scene.offsets(), [10]);
}

#[test]
fn a_new_generation_waits_for_the_other_members_transactions_until_they_can_be_read_everywhere() {
    let (mut scene, leader, other) = Scene::with_pair([None, None]);
    scene.send_offsets(1, who(&other), &[(0, 10)]).unwrap();
    scene.send_offsets(2, OUTSIDER, &[(1, 20)]).unwrap();
    assert_eq!(scene.awaited_by(&leader), []);

    let [leader, other] = [scene.join(&leader.member), scene.join(&other.member)].map(joined);
    scene.sync(&leader);
    scene.coordinator.commit_pending(GROUP, id(1));
    assert_eq!([&leader, &other].map(|it| scene.awaited_by(it)), [vec![(1, false)], vec![]]);

    scene.coordinator.leave(scene.now, GROUP, &other.member, None).unwrap();
    let leader = joined(scene.join(&leader.member));
    assert_eq!(scene.awaited_by(&leader), [(1, true)]);
    scene.coordinator.forget_pending(GROUP, id(1));
    assert_eq!(scene.awaited_by(&leader), []);
}

#[test]
fn a_deleted_offset_is_not_brought_back_by_a_transaction_that_had_sent_it_before() {
    let mut scene = Scene::new();
    scene.send_offsets(1, OUTSIDER, &[(0, 10), (1, 11)]).unwrap();
    scene.coordinator.delete_offsets(GROUP, [("clicks".into(), 0)].into()).unwrap();
    scene.coordinator.commit_pending(GROUP, id(1));
    assert_eq!(scene.offsets(), [11]);
}

#[test]
fn offsets_that_only_move_are_never_refused_for_good() {
    let mut scene = Scene::new();
    let offsets = Vec::from_iter((0..5000).map(|it| (it, 1)));
    scene.send_offsets(0, OUTSIDER, &offsets).unwrap();
    scene.coordinator.commit_pending(GROUP, id(0));
    let refusal = (1..).find_map(|source| {
        scene.coordinator.take_changes();
        Some((source, scene.send_offsets(source, OUTSIDER, &offsets).err()?))
    });
    let (refused, error) = refusal.unwrap();
    assert_eq!(error, CoordinatorLoadInProgress);
    (0..refused).for_each(|source| scene.coordinator.forget_pending(GROUP, id(source)));
    assert_eq!(scene.send_offsets(refused, OUTSIDER, &offsets), Ok(()));
}

#[test]
fn a_survey_names_the_transactions_whose_offsets_it_lacks() {
    let mut scene = Scene::new();
    scene.send_offsets(1, OUTSIDER, &[(0, 10)]).unwrap();
    scene.send_offsets(2, OUTSIDER, &[(1, 20)]).unwrap();
    scene.coordinator.commit_pending(GROUP, id(1));
    let groups = survey::summarise(scene.coordinator.group_store(), &Default::default());
    assert_eq!(groups[0].pending, [id(2)]);
}
