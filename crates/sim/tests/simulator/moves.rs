//! The rules for moving a writer or a partition to another shard, each played out on the raw log.

use tagline_log::recovery::Plan;
use tagline_log::{
    Answer, Command, Failure, HolderId, Move, NodeId, Order, Placement, Position, ProducerSequence,
    PublishItem, Query, ReadError, ReadSpec, Refusal, Seek, ShardId, ShardLimit, Stamp, Tag,
    Violation, WriterId, WriterSpec,
};
use tagline_sim::{Fate, MovingClient, ReadId, Shape, Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

/// Nodes 2 and 3 lead these.
const SECOND: ShardId = ShardId(1);
const THIRD: ShardId = ShardId(2);
const CLERK: WriterId = WriterId(7);
const SHUFFLE: Tag = Tag::shared(THIRD, 101, 0);

fn three_shards() -> Stage {
    Stage::new(Shape { nodes: 3, shards: 3, replicas: 3 }, None)
}

impl Stage {
    fn clerk(&mut self, claim: u64) -> Writer {
        self.open(WriterSpec { id: CLERK, home: HOME, claim, reserved: false })
    }

    /// Moves the clerk and its orders.
    fn try_move(&mut self, from: ShardId, to: ShardId) -> Result<Answer, Failure> {
        let number = u64::from(10 * from.0 + to.0 + 1000);
        self.carry(Move { number, from, to, writers: vec![CLERK], tags: vec![ORDERS] })
    }

    fn carry(&mut self, what: Move) -> Result<Answer, Failure> {
        let porter = self.launch(|topology, seed| MovingClient::new(topology, seed, what));
        self.wait_for("the move", |it| it.client(porter).outcome.is_some());
        self.client(porter).outcome.take().unwrap()
    }

    fn relocate(&mut self, from: ShardId, to: ShardId) {
        assert_eq!(self.try_move(from, to), Ok(Answer::Done));
    }

    fn command(&mut self, shard: ShardId, command: Command) {
        let user = self.user();
        self.client(user).call(shard, command);
        self.wait_for("an answer", |it| it.client(user).is_settled());
    }

    /// Gives each tag as many holds as it can have.
    fn hold_to_the_limit(&mut self, tags: &[Tag]) {
        for &tag in tags {
            let holds = (0..20_000).map(|holder| (HolderId(holder), tag, Stamp::ZERO));
            self.command(HOME, Command::Hold(holds.collect()));
        }
    }

    #[track_caller]
    fn expect_to_read(&mut self, read: ReadId, records: &[Position]) {
        self.wait_for("the records", |it| it.seen(read).len() >= records.len());
        self.run_for(ms(100));
        assert_eq!(self.seen(read), records);
    }
}

#[test]
fn a_reader_that_runs_ahead_takes_nothing_from_a_new_home_before_it_has_drained_the_old() {
    for tag in [SHUFFLE, ORDERS] {
        let mut stage = three_shards();
        let (clerk, reader) = (stage.clerk(1), stage.user());
        let tags = [tag, Tag::local(SECOND, 102, 0)];
        let read =
            stage.client(reader).read(ReadSpec { order: Order::Ahead, ..ReadSpec::new(tags) });
        let first = stage.save(clerk, tag);
        stage.expect_to_read(read, &[first]);

        stage.cut(NODES[0], reader);
        let before = stage.save(clerk, tag);
        stage.relocate(HOME, SECOND);
        let after = stage.save(clerk, tag);
        assert_eq!([before.shard, after.shard], [HOME, SECOND]);
        stage.run_for(ms(1000));
        assert_eq!(stage.seen(read), [first]);

        stage.heal();
        stage.expect_to_read(read, &[first, before, after]);

        // From then on it runs ahead again.
        stage.cut(NODES[0], reader);
        let later = stage.save(clerk, tag);
        stage.expect_to_read(read, &[first, before, after, later]);
    }
}

#[test]
fn a_shard_that_a_partition_has_left_no_longer_holds_its_ordered_readers_back() {
    let mut stage = three_shards();
    let (clerk, reader) = (stage.clerk(1), stage.user());
    let read = stage.client(reader).read(ReadSpec::new([ORDERS]));
    let mut records = vec![stage.save(clerk, ORDERS)];
    for (from, to, old_leader) in [(HOME, SECOND, NODES[0]), (SECOND, THIRD, NODES[1])] {
        stage.relocate(from, to);
        records.push(stage.save(clerk, ORDERS));
        stage.expect_to_read(read, &records);
        stage.cut(old_leader, reader);
        records.push(stage.save(clerk, ORDERS));
        stage.expect_to_read(read, &records);
    }
    let offsets = Vec::from_iter(stage.history.borrow()[read].slices().map(|it| it.mark.offset));
    assert_eq!(offsets, [0, 1, 2, 3, 4]);
}

#[test]
fn a_new_shard_writes_above_every_frontier_that_readers_have_relied_on() {
    let mut stage = three_shards();
    let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
    let far = stage.save(clerk, ORDERS).stamp.plus(3_600_000_000_000);
    stage.command(HOME, Command::Advance(far));
    stage.save(clerk, ORDERS);
    stage.wait_for("the reader to pass the stamps", |it| it.frontier(read) > far);
    let passed = stage.frontier(read);

    let (mut topology, new) = (stage.topology().clone(), ShardId(3));
    topology.shards.insert(new, Placement::new(NODES[..3].to_vec()));
    stage.announce(topology);
    stage.relocate(HOME, new);
    // A producer, unlike the clerk, has seen no stamps.
    let producer = stage.user();
    stage.client(producer).publish(&[((ORDERS, 1, 20), None)]);
    stage.wait_for("the reader to find the new shard", |it| it.seen(read).len() == 3);
    let newest = stage.seen(read)[2];
    assert!(newest.shard == new && newest.stamp > passed);
}

#[test]
fn the_seal_carries_the_fence_so_zombies_and_old_claims_stay_refused() {
    let mut stage = three_shards();
    let (zombie, successor) = (stage.clerk(1), stage.clerk(3));
    let last = stage.save(successor, ORDERS);
    stage.relocate(HOME, SECOND);

    let record = stage.append(zombie, ORDERS);
    assert_eq!(stage.outcome(record), Fate::Refused);
    let (latecomer, heir) = (stage.clerk(2), stage.clerk(4));
    assert_eq!(stage.history.borrow()[latecomer.instance].ended, Some(Refusal::Replaced));
    let fence = stage.history.borrow()[heir.instance].fence.unwrap();
    assert_eq!((fence.instance, fence.last, fence.position.shard), (3, Some(last), SECOND));
    let record = stage.append(successor, ORDERS);
    assert_eq!(stage.outcome(record), Fate::Refused);
}

#[test]
fn a_record_whose_answer_was_lost_before_a_move_is_not_stored_again_after_it() {
    let mut stage = three_shards();
    let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
    stage.cut(NODES[0], clerk.user);
    let record = stage.append(clerk, ORDERS);
    stage.wait_for("the record to be stored", |it| it.seen(read).len() == 1);
    stage.relocate(HOME, SECOND);
    stage.run_for(ms(1000));

    stage.heal();
    let next = stage.save(clerk, ORDERS);
    let Fate::Saved(first) = stage.fate(record) else { panic!("it was saved") };
    stage.expect_to_read(read, &[first, next]);
}

#[test]
fn the_seal_carries_offsets_and_what_each_producer_has_sent() {
    let mut stage = three_shards();
    let producer = stage.user();
    let offset_of = |stage: &mut Stage, first| {
        let serial = Some(ProducerSequence { source: 1, epoch: 0, first, owner: 0 });
        let record = stage.client(producer).publish(&[((ORDERS, 10, 200), serial)])[0];
        let Fate::Published(at) = stage.outcome(record) else { panic!("it was not stored") };
        at.offset
    };
    assert_eq!([0, 10].map(|first| offset_of(&mut stage, first)), [0, 10]);
    stage.relocate(HOME, SECOND);
    assert_eq!([10, 20, 20].map(|first| offset_of(&mut stage, first)), [10, 20, 20]);
    stage.relocate(SECOND, THIRD);
    assert_eq!([0, 20, 30].map(|first| offset_of(&mut stage, first)), [0, 20, 30]);
}

#[test]
fn the_new_home_knows_a_retry_of_what_the_old_one_stored() {
    let mut stage = three_shards();
    let (read, producer) = (stage.read(ReadSpec::new([ORDERS])), stage.user());
    let serial = Some(ProducerSequence { source: 1, epoch: 0, first: 0, owner: 0 });
    let item = PublishItem::new(ORDERS, 1, serial, "once".into());
    let send_to = |stage: &mut Stage, shard| {
        stage.client(producer).call(shard, Command::Publish(vec![item.clone()]));
        stage.wait_for("an answer", |it| it.client(producer).is_settled());
        stage.history.borrow().calls.last().unwrap().answer.clone().unwrap().1
    };
    let first = send_to(&mut stage, HOME);
    stage.relocate(HOME, SECOND);
    assert_eq!(send_to(&mut stage, SECOND), first);
    stage.run_for(ms(100));
    assert_eq!(stage.seen(read).len(), 1);
}

#[test]
fn an_old_move_that_is_repeated_changes_nothing_and_a_return_is_refused() {
    let mut stage = three_shards();
    let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
    let mut records = vec![stage.save(clerk, ORDERS)];
    for (from, to) in [(HOME, SECOND), (HOME, SECOND), (SECOND, THIRD), (HOME, SECOND)] {
        stage.relocate(from, to);
        records.push(stage.save(clerk, ORDERS));
    }
    for (from, to) in [(THIRD, HOME), (THIRD, SECOND), (HOME, THIRD)] {
        assert_eq!(stage.try_move(from, to), Err(Refusal::Unmovable.into()));
        records.push(stage.save(clerk, ORDERS));
    }
    assert_eq!(records.last().unwrap().shard, THIRD);
    stage.expect_to_read(read, &records);
}

#[test]
fn a_hold_goes_along_and_no_read_skips_the_gap_that_a_trim_of_the_new_home_leaves() {
    let mut stage = three_shards();
    let (clerk, slow) = (stage.clerk(1), stage.user());
    let first = stage.save(clerk, ORDERS);
    let overtaken = stage.client(slow).read(ReadSpec::new([ORDERS]));
    stage.expect_to_read(overtaken, &[first]);
    stage.cut(slow, NODES[1]);
    stage.command(HOME, Command::Hold(vec![(HolderId(1), ORDERS, Stamp::ZERO)]));
    stage.relocate(HOME, SECOND);
    let [second, third] = [(); 2].map(|()| stage.save(clerk, ORDERS));

    stage.command(SECOND, Command::Trim(vec![(ORDERS, second.stamp)]));
    let held = stage.read(ReadSpec::new([ORDERS]));
    stage.expect_to_read(held, &[first, second, third]);

    // The old home still has the first record, and the second is gone.
    stage.command(SECOND, Command::Release(vec![(HolderId(1), ORDERS)]));
    stage.command(SECOND, Command::Trim(vec![(ORDERS, second.stamp)]));
    let late = stage.read(ReadSpec::new([ORDERS]));
    stage.expect_to_read(late, &[third]);
    stage.heal();
    stage.wait_for("the read to fail", |it| it.history.borrow()[overtaken].failure.is_some());
    assert_eq!(stage.history.borrow()[overtaken].failure, Some(ReadError::Trimmed(ORDERS)));
    assert_eq!(stage.seen(overtaken), [first]);
}

#[test]
fn a_seek_that_a_trim_of_the_old_home_overtakes_does_not_say_that_the_tag_is_empty() {
    let mut stage = three_shards();
    let (clerk, seeker) = (stage.clerk(1), stage.user());
    let old = stage.save(clerk, ORDERS);
    stage.relocate(HOME, SECOND);
    let new = stage.save(clerk, ORDERS);
    stage.run_for(ms(500));

    stage.slow_reads(NODES[0], ms(100));
    let seek = stage.client(seeker).call(HOME, Query::Seek(ORDERS, Seek::Offset(0)));
    // It has been through the log by now, and is with the store.
    stage.run_for(ms(30));
    stage.slow_reads(NODES[0], ms(0));
    stage.command(HOME, Command::Trim(vec![(ORDERS, old.stamp)]));
    stage.wait_for("an answer", |it| it.client(seeker).is_settled());
    let (_, answer) = stage.history.borrow()[seek].answer.clone().unwrap();
    assert!(matches!(answer, Ok(Answer::Found(Some(it))) if it.stamp == new.stamp), "{answer:?}");
}

#[test]
fn a_move_can_be_finished_although_one_of_its_tags_was_retired_after_the_seal() {
    let (mut stage, notes) = (three_shards(), Tag::local(HOME, 102, 0));
    let hop = |from: ShardId, to| Move {
        number: from.0.into(),
        from,
        to,
        writers: vec![CLERK],
        tags: vec![ORDERS, notes],
    };
    let clerk = stage.clerk(1);
    assert_eq!(stage.carry(hop(HOME, SECOND)), Ok(Answer::Done));
    stage.command(THIRD, Command::Expect(hop(SECOND, THIRD)));
    stage.command(SECOND, Command::Seal(hop(SECOND, THIRD)));
    stage.command(SECOND, Command::Retire(vec![90..91, 102..103].into()));

    assert_eq!(stage.carry(hop(SECOND, THIRD)), Ok(Answer::Done));
    assert_eq!(stage.save(clerk, ORDERS).shard, THIRD);
}

#[test]
fn a_move_that_would_not_fit_in_a_message_is_refused_before_anything_is_sealed() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    let tags = |count| Vec::from_iter((0..count).map(|index| Tag::local(HOME, 100, index)));
    let of = |tags| Move { number: 1, from: HOME, to: SECOND, writers: vec![CLERK], tags };
    let refusal = Refusal::Invalid(Violation::TooManyTags);
    assert_eq!(stage.carry(of(tags(100_000))), Err(refusal.into()));

    stage.hold_to_the_limit(&tags(6));
    assert_eq!(stage.carry(of(tags(6))), Err(Refusal::NoRoom(ShardLimit::Move).into()));
    assert_eq!(stage.save(clerk, ORDERS).shard, HOME);
}

impl Stage {
    /// Has a move to the second shard refused at the seal, and then takes the reason away.
    fn give_up_a_move(&mut self) -> Move {
        let mut tags = Vec::from_iter((0..6).map(|index| Tag::local(HOME, 102, index)));
        self.hold_to_the_limit(&tags);
        tags.push(ORDERS);
        let what = Move { number: 1, from: HOME, to: SECOND, writers: vec![CLERK], tags };
        assert_eq!(self.carry(what.clone()), Err(Refusal::NoRoom(ShardLimit::Move).into()));
        self.command(HOME, Command::Retire(vec![90..91, 102..103].into()));
        what
    }
}

#[test]
fn a_deposed_controller_cannot_seal_a_move_that_its_successor_has_given_up() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    let what = stage.give_up_a_move();
    stage.command(HOME, Command::Seal(what));
    assert_eq!(stage.save(clerk, ORDERS).shard, HOME);
}

#[test]
fn a_move_that_was_given_up_leaves_nothing_expected_even_if_its_first_step_comes_again() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    let what = stage.give_up_a_move();
    stage.command(SECOND, Command::Expect(what));
    stage.relocate(HOME, THIRD);
    stage.relocate(THIRD, SECOND);
    assert_eq!(stage.save(clerk, ORDERS).shard, SECOND);
}

#[test]
fn a_mover_that_sleeps_through_the_loss_of_its_seal_gives_the_tag_no_second_home() {
    lose_a_seal_under_a_sleeping_mover(Stage::recover);
}

#[test]
fn a_new_home_that_is_electing_a_leader_during_a_recovery_adopts_no_lost_seal() {
    lose_a_seal_under_a_sleeping_mover(|stage| {
        stage.cut(NodeId(3), NodeId(4));
        stage.cut(NodeId(3), NodeId(5));
        stage.cut(NodeId(4), NodeId(5));
        stage.run_for(ms(5000));
        assert_eq!(stage.leader(THIRD), None);
        let plan = stage.plan_recovery();
        stage.heal();
        assert!(stage.confirm(&plan));
        plan
    });
}

fn lose_a_seal_under_a_sleeping_mover(recover: impl FnOnce(&mut Stage) -> Plan) {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 3, replicas: 3 }, None);
    let what = Move { number: 1, from: HOME, to: THIRD, writers: vec![CLERK], tags: vec![ORDERS] };
    let last_answer =
        |it: &Stage| it.history.borrow().calls.last().unwrap().answer.clone().unwrap().1;
    stage.command(THIRD, Command::Expect(what.clone()));
    NODES[..2].iter().for_each(|&node| stage.cut(node, NODES[2]));
    stage.command(HOME, Command::Seal(what));
    let Ok(Answer::Sealed(handover)) = last_answer(&stage) else { panic!("it was not sealed") };
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let plan = recover(&mut stage);
    assert!(plan.may_lose_records() && plan.shards.iter().all(|it| it.shard != THIRD));
    stage.command(THIRD, Command::Adopt(handover));
    assert_eq!(last_answer(&stage), Err(Refusal::GivenUp.into()));
    let clerk = stage.clerk(1);
    assert_eq!(stage.save(clerk, ORDERS).shard, HOME);
    stage.relocate(HOME, THIRD);
    assert_eq!(stage.save(clerk, ORDERS).shard, THIRD);
}

#[test]
fn a_late_withdrawal_takes_nothing_from_a_later_move_between_the_same_shards() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    let old = stage.give_up_a_move();
    let new = Move { number: old.number + 1, ..old.clone() };
    stage.command(SECOND, Command::Expect(new.clone()));
    assert_eq!(stage.carry(old.clone()), Err(Refusal::GivenUp.into()));
    stage.command(HOME, Command::Seal(new));
    let answer = stage.history.borrow().calls.last().unwrap().answer.clone();
    let Some((_, Ok(Answer::Sealed(handover)))) = answer else { panic!("it was not sealed") };
    stage.command(SECOND, Command::Withdraw(old.number));
    stage.command(SECOND, Command::Adopt(handover));
    assert_eq!(stage.save(clerk, ORDERS).shard, SECOND);
}

#[test]
fn a_read_fails_rather_than_miss_the_new_home_of_a_tag_that_the_old_one_has_retired() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    stage.relocate(HOME, SECOND);
    stage.command(HOME, Command::Retire(vec![90..91, 100..101].into()));
    stage.save(clerk, ORDERS);

    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(1000));
    assert_eq!(stage.history.borrow()[read].failure, Some(ReadError::Trimmed(ORDERS)));
}

#[test]
fn a_partition_moves_with_more_producers_than_one_message_can_carry() {
    let mut stage = three_shards();
    let item = |nth: u64| {
        let serial =
            ProducerSequence { source: u64::MAX - nth, epoch: 0, first: 0, owner: u64::MAX };
        PublishItem::new(ORDERS, 1, Some(serial), "x".into())
    };
    for nth in (0..110_000).step_by(10_000) {
        stage.command(HOME, Command::Publish((nth..nth + 10_000).map(item).collect()));
    }
    stage.relocate(HOME, SECOND);
    let retries = (0..110_000).step_by(100).chain([110_000]);
    stage.command(SECOND, Command::Publish(retries.map(item).collect()));
    let answer = stage.history.borrow().calls.last().unwrap().answer.clone();
    let Some((_, Ok(Answer::Published(mut fates)))) = answer else { panic!("{answer:?}") };
    assert_eq!(fates.pop().unwrap().map(|at| at.offset), Ok(110_000), "a retry was stored");
    assert!(fates.iter().all(|it| matches!(it, Ok(_) | Err(Refusal::AlreadyStored))));
}

#[test]
fn a_partitions_logged_time_does_not_go_back_when_it_moves_to_a_shard_with_slower_clocks() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 2, replicas: 1 }, None);
    stage.set_clock(NODES[0], 50_000);
    let clerk = stage.clerk(1);
    stage.save(clerk, ORDERS);
    stage.relocate(HOME, SECOND);
    let clerk = stage.clerk(2);
    stage.save(clerk, ORDERS);
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.wait_for("both records", |it| it.seen(read).len() == 2);
    let times = Vec::from_iter(stage.history.borrow()[read].slices().map(|it| it.mark.logged_ms));
    assert!(times.is_sorted(), "{times:?}");
}
