//! A writer and a partition that return to a shard which they have left, played out on the raw log.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{
    Answer, Command, Failure, HolderId, Move, Order, Position, Query, ReadSpec, Refusal, Seek,
    Serial, ShardId, Stamp,
};
use tagline_sim::{Fate, Porter, Stop, ms};

use crate::moves::{CLERK, SECOND, THIRD, three_shards};
use crate::stage::{HOME, NODES, ORDERS, Stage};

fn hop(number: u64, from: ShardId, to: ShardId) -> Move {
    Move { number, from, to, writers: vec![CLERK], tags: vec![ORDERS] }
}

impl Stage {
    #[track_caller]
    fn make(&mut self, what: Move) {
        assert_eq!(self.carry(what), Ok(Answer::Done));
    }

    fn last_answer(&self) -> Result<Answer, Failure> {
        self.history.borrow().calls.last().unwrap().answer.clone().unwrap().1
    }

    fn stamp_at(&mut self, offset: u64) -> Option<Stamp> {
        let user = self.user();
        self.client(user).call(HOME, Query::Seek(ORDERS, Seek::Offset(offset)));
        self.wait_for("an answer", |it| it.client(user).is_settled());
        let Ok(Answer::Found(mark)) = self.last_answer() else { panic!("a seek finds") };
        mark.map(|mark| mark.stamp)
    }
}

#[test]
fn reads_and_seeks_see_one_run_of_offsets_however_a_partition_wanders_and_is_trimmed() {
    for seed in 0..12 {
        let (mut stage, mut dice) = (three_shards(), SmallRng::seed_from_u64(seed));
        let clerk = stage.clerk(1);
        let spec = |order| ReadSpec { order, ..ReadSpec::new([ORDERS]) };
        let live = [Order::Ordered, Order::Ahead].map(|order| stage.read(spec(order)));
        let (mut home, mut records, mut first_kept) = (HOME, Vec::<Position>::new(), 0);
        for number in 1..=12 {
            let to = ShardId((home.0 + dice.random_range(1..3)) % 3);
            stage.make(hop(number, std::mem::replace(&mut home, to), to));
            records.extend((0..dice.random_range(0..3)).map(|_| stage.save(clerk, ORDERS)));
            live.iter().for_each(|&read| stage.expect_to_read(read, &records));
            if first_kept < records.len() && dice.random_ratio(1, 4) {
                let last_gone = dice.random_range(first_kept..records.len());
                let Position { stamp, shard } = records[last_gone];
                stage.command(shard, Command::Trim(vec![(ORDERS, stamp)]));
                first_kept = last_gone + 1;
            }
            let late = stage.read(spec(if dice.random() { Order::Ahead } else { Order::Ordered }));
            stage.expect_to_read(late, &records[first_kept..]);
            for offset in first_kept..=records.len() {
                let expected = records.get(offset).map(|position| position.stamp);
                assert_eq!(stage.stamp_at(offset as u64), expected, "seed {seed}");
            }
        }
        // A gap between two visits must not be taken for damage, and a new replica copies both.
        stage.restart(NODES[0], |disk| disk.wipe());
        stage.wait_for("the copy", |it| {
            it.operator.is_content(it) && it.leader(HOME) == Some(NODES[0])
        });
        let copied = stage.read(spec(Order::Ordered));
        stage.expect_to_read(copied, &records[first_kept..]);
    }
}

#[test]
fn a_return_is_seen_through_whatever_crashes_at_any_moment_of_it() {
    for (delay_ms, victim) in (0..40).step_by(2).zip(NODES[..3].iter().cycle()) {
        let mut stage = three_shards();
        let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
        let mut records = vec![stage.save(clerk, ORDERS)];
        stage.make(hop(1, HOME, SECOND));
        records.push(stage.save(clerk, ORDERS));

        let porter =
            stage.launch(|topology, seed| Porter::new(topology, seed, hop(2, SECOND, HOME)));
        stage.run_for(ms(delay_ms));
        let caught = stage.append(clerk, ORDERS);
        stage.kill(porter);
        stage.stop(*victim, Stop::PowerCut);
        stage.run_for(ms(50));
        stage.start(*victim).unwrap();
        stage.make(hop(2, SECOND, HOME));

        let Fate::Saved(position) = stage.outcome(caught) else { panic!("it was not saved") };
        records.extend([position, stage.save(clerk, ORDERS)]);
        assert_eq!(records[3].shard, HOME);
        stage.expect_to_read(read, &records);
    }
}

#[test]
fn no_step_of_an_earlier_move_between_the_same_shards_has_any_effect() {
    let mut stage = three_shards();
    let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
    let mut records = vec![stage.save(clerk, ORDERS)];
    stage.make(hop(1, HOME, SECOND));
    stage.command(HOME, Command::Seal(hop(1, HOME, SECOND)));
    let Ok(Answer::Sealed(stale)) = stage.last_answer() else { panic!("a repeat is answered") };
    records.push(stage.save(clerk, ORDERS));
    stage.make(hop(2, SECOND, HOME));
    records.push(stage.save(clerk, ORDERS));

    assert_eq!(stage.carry(hop(1, HOME, SECOND)), Err(Refusal::Unmovable.into()));
    stage.command(SECOND, Command::Expect(hop(3, HOME, SECOND)));
    stage.command(SECOND, Command::Adopt(stale));
    stage.command(SECOND, Command::Withdraw(1));
    records.push(stage.save(clerk, ORDERS));
    stage.make(hop(3, HOME, SECOND));
    records.push(stage.save(clerk, ORDERS));

    let homes = Vec::from_iter(records.iter().map(|position| position.shard));
    assert_eq!(homes, [HOME, SECOND, HOME, HOME, SECOND]);
    stage.expect_to_read(read, &records);
    let offsets = Vec::from_iter(stage.history.borrow()[read].slices().map(|it| it.mark.offset));
    assert_eq!(offsets, [0, 1, 2, 3, 4]);
}

#[test]
fn a_return_that_is_given_up_leaves_the_old_home_pointing_the_way() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    stage.make(hop(1, HOME, SECOND));
    assert_eq!(stage.carry(hop(2, THIRD, HOME)), Err(Refusal::Unmovable.into()));
    assert_eq!(stage.save(clerk, ORDERS).shard, SECOND);
}

#[test]
fn a_writer_that_is_sent_back_before_it_is_adopted_waits_instead_of_being_refused() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    stage.make(hop(1, HOME, SECOND));
    stage.save(clerk, ORDERS);
    stage.command(HOME, Command::Expect(hop(2, SECOND, HOME)));
    stage.command(SECOND, Command::Seal(hop(2, SECOND, HOME)));
    let record = stage.append(clerk, ORDERS);
    stage.run_for(ms(500));
    stage.make(hop(2, SECOND, HOME));
    assert!(matches!(stage.outcome(record), Fate::Saved(Position { shard: HOME, .. })));
}

#[test]
fn a_record_whose_answer_was_lost_before_a_round_trip_is_not_stored_again_after_it() {
    let mut stage = three_shards();
    let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
    stage.cut(NODES[0], clerk.user);
    let record = stage.append(clerk, ORDERS);
    stage.wait_for("the record to be stored", |it| it.seen(read).len() == 1);
    stage.make(hop(1, HOME, SECOND));
    stage.make(hop(2, SECOND, HOME));

    stage.heal();
    let next = stage.save(clerk, ORDERS);
    let Fate::Saved(first) = stage.fate(record) else { panic!("it was saved") };
    stage.expect_to_read(read, &[first, next]);
}

#[test]
fn a_producer_goes_on_and_its_retries_are_known_after_a_round_trip() {
    let mut stage = three_shards();
    let producer = stage.user();
    let offset_of = |stage: &mut Stage, first| {
        let serial = Some(Serial { source: 1, epoch: 0, first });
        let record = stage.client(producer).publish(&[((ORDERS, 10, 200), serial)])[0];
        let Fate::Published(at) = stage.outcome(record) else { panic!("it was not stored") };
        at.offset
    };
    assert_eq!(offset_of(&mut stage, 0), 0);
    stage.make(hop(1, HOME, SECOND));
    assert_eq!(offset_of(&mut stage, 10), 10);
    stage.make(hop(2, SECOND, HOME));
    assert_eq!([0, 10, 20].map(|first| offset_of(&mut stage, first)), [0, 10, 20]);
}

#[test]
fn a_hold_that_is_far_ahead_on_one_home_still_keeps_what_its_holder_needs_on_another() {
    let mut stage = three_shards();
    let (clerk, holder) = (stage.clerk(1), HolderId(1));
    stage.command(HOME, Command::Hold(vec![(holder, ORDERS, Stamp::ZERO)]));
    stage.make(hop(1, HOME, SECOND));
    let unread = stage.save(clerk, ORDERS);
    stage.command(HOME, Command::Hold(vec![(holder, ORDERS, unread.stamp.plus(1))]));
    stage.make(hop(2, SECOND, HOME));
    stage.make(hop(3, HOME, SECOND));

    stage.command(SECOND, Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.expect_to_read(read, &[unread]);
}

#[test]
fn a_trim_to_between_two_visits_leaves_what_was_written_elsewhere_meanwhile() {
    let mut stage = three_shards();
    let clerk = stage.clerk(1);
    stage.save(clerk, ORDERS);
    stage.make(hop(1, HOME, SECOND));
    let away = stage.save(clerk, ORDERS);
    stage.make(hop(2, SECOND, HOME));
    let back = stage.save(clerk, ORDERS);

    stage.command(HOME, Command::Trim(vec![(ORDERS, away.stamp)]));
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.expect_to_read(read, &[away, back]);
}

#[test]
fn a_home_that_was_left_long_ago_cannot_hand_over_what_lives_elsewhere_now() {
    let mut stage = three_shards();
    let (clerk, read) = (stage.clerk(1), stage.read(ReadSpec::new([ORDERS])));
    stage.make(hop(1, HOME, SECOND));
    stage.make(hop(2, SECOND, THIRD));
    _ = stage.carry(hop(3, HOME, SECOND));
    let record = stage.save(clerk, ORDERS);
    assert_eq!(record.shard, THIRD);
    stage.expect_to_read(read, &[record]);
}
