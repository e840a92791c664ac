//! Ways in which earlier drafts of the log's design broke a promise, each played out.

use tagline_log::{
    Command, Cursor, HolderId, ReadError, ReadSpec, Refusal, Role, ShardId, Stamp, Start, Tag,
    WriterId, WriterSpec,
};
use tagline_sim::{Fate, Shape, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

const HOUR_NS: u64 = 3_600_000_000_000;

fn two_shards() -> Stage {
    Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None)
}

#[test]
fn a_shard_that_joins_a_tag_late_writes_above_what_its_readers_have_passed() {
    let (mut stage, shared) = (two_shards(), Tag::shared(HOME, 101, 0));
    let (early, late) = (stage.writer(HOME), stage.writer(ShardId(1)));
    let read = stage.read(ReadSpec::new([shared]));

    // The anchor's stamps are dragged an hour ahead, and the reader follows them there.
    let far = stage.save(early, shared).stamp.plus(HOUR_NS);
    stage.client(early.user).call(HOME, Command::Advance(far));
    stage.wait_for("the stamps to move", |it| it.client(early.user).is_settled());
    stage.save(early, shared);
    stage.wait_for("the reader to pass them", |it| it.frontier(read) > far);
    let passed = stage.frontier(read);

    let newcomer = stage.save(late, shared);
    assert!(newcomer.stamp > passed);
    stage.wait_for("the reader to find the new shard", |it| it.seen(read).contains(&newcomer));
    stage.finish();
}

#[test]
fn a_new_leader_announces_no_frontier_that_its_predecessor_could_still_commit_below() {
    let (mut stage, [old, second, third, ..]) = (Stage::group(3), NODES);
    let writer = stage.writer(HOME);
    let through = stage.save(writer, ORDERS).stamp.plus(100_000_000);

    // Only the old leader has the record. Its client stops, so that it is not sent again.
    stage.isolate(old);
    let stranded = stage.append(writer, ORDERS);
    stage.run_for(ms(5));
    stage.pause(writer.user);

    // A new leader gets its vote, and then cannot reach its voter.
    let first_term = stage.replica(old, HOME).unwrap().term;
    let has_moved_on = |it: &Stage, node| it.replica(node, HOME).unwrap().term > first_term;
    stage.step_until(|it| has_moved_on(it, second) || has_moved_on(it, third));
    let (candidate, voter) =
        if has_moved_on(&stage, second) { (second, third) } else { (third, second) };
    stage.step_until(|it| has_moved_on(it, voter));
    stage.cut(candidate, voter);
    stage.step_until(|it| it.role(candidate) == Role::Leader);
    let reader = stage.user_at(candidate);
    let spec = ReadSpec { through: Some(through), ..ReadSpec::new([ORDERS]) };
    let read = stage.client(reader).read(spec);
    stage.run_for(ms(150));
    assert_eq!(stage.role(candidate), Role::Leader);
    assert!(stage.frontier(read) < through);

    // It dies, the old leader returns, and the record commits after all.
    stage.pause(candidate);
    stage.heal();
    stage.wait_for("the read to end", |it| it.frontier(read) >= through);
    assert_eq!(stage.seen(read).len(), 2);
    stage.resume(candidate);
    stage.resume(writer.user);
    assert!(matches!(stage.outcome(stranded), Fate::Saved(at) if at.stamp <= through));
    stage.finish();
}

#[test]
fn a_fence_with_an_overtaken_claim_is_refused_and_harms_nobody() {
    let mut stage = Stage::group(3);
    let spec = |claim| WriterSpec { id: WriterId(7), home: HOME, claim, reserved: false };
    let successor = stage.open(spec(2));
    let latecomer = stage.open(spec(1));
    assert_eq!(stage.history.borrow()[latecomer.instance].ended, Some(Refusal::Replaced));
    stage.save(successor, ORDERS);
    stage.finish();
}

#[test]
fn a_fence_whose_answer_was_lost_gets_the_same_instance_again() {
    let mut stage = Stage::group(3);
    let user = stage.user();
    stage.cut(NODES[0], user);
    let spec = WriterSpec { id: WriterId(7), home: HOME, claim: 1, reserved: false };
    let writer = stage.client(user).open(spec);
    stage.run_for(ms(1000));
    assert_eq!(stage.replica(NODES[0], HOME).unwrap().counters.fences, 1);

    stage.heal();
    stage.wait_for("the fence", |it| it.client(user).is_settled());
    assert_eq!(stage.history.borrow()[writer].fence.unwrap().instance, 1);
    stage.finish();
}

#[test]
fn a_read_across_a_trimmed_gap_fails_and_a_hold_keeps_the_gap_from_growing() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let [first, second, third] = [(); 3].map(|()| stage.save(writer, ORDERS));
    let hold = Command::Hold(vec![(HolderId(1), ORDERS, second.stamp)]);
    for command in [hold, Command::Trim(vec![(ORDERS, Stamp::MAX)])] {
        stage.client(writer.user).call(HOME, command);
        stage.wait_for("an answer", |it| it.client(writer.user).is_settled());
    }

    let after = |it| ReadSpec { from: Start::After(Cursor::after(it)), ..ReadSpec::new([ORDERS]) };
    let (overtaken, held) = (stage.read(after(first)), stage.read(after(second)));
    stage.run_for(ms(100));
    assert_eq!(stage.history.borrow()[overtaken].failure, Some(ReadError::Trimmed(ORDERS)));
    assert_eq!((stage.seen(overtaken), stage.seen(held)), (vec![], vec![third]));
    stage.finish();
}

#[test]
fn a_shard_refuses_the_whole_of_a_record_that_names_another_shards_partition() {
    let (mut stage, foreign) = (two_shards(), Tag::local(ShardId(1), 100, 0));
    let writer = stage.writer(HOME);
    let slices = [(ORDERS, 1, 20), (foreign, 1, 20)];
    let record = stage.client(writer.user).append(writer.instance, &slices);
    assert_eq!(stage.outcome(record), Fate::Refused);
    assert_eq!(stage.history.borrow()[writer.instance].ended, Some(Refusal::ForeignTag(foreign)));
    stage.finish();
}

#[test]
fn a_disk_full_of_unread_input_still_takes_the_markers_and_trims_that_free_it() {
    let (mut stage, markers) = (Stage::group(3), Tag::local(HOME, 101, 0));
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let task = stage.open(WriterSpec { id: WriterId(7), home: HOME, claim: 1, reserved: true });
    let producer = stage.user();
    let is_taken = |stage: &mut Stage| {
        let record = stage.client(producer).publish(&[((ORDERS, 1, 1000), None)])[0];
        stage.outcome(record) != Fate::Refused
    };
    stage.wait_for("the producer to be refused", |it| !is_taken(it));

    stage.save(task, markers);
    stage.client(task.user).call(HOME, Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    stage.wait_for("the producer to be taken again", is_taken);
    stage.finish();
}

#[test]
fn a_disk_that_markers_have_filled_still_takes_the_catalog_that_decides_to_trim_them() {
    let (mut stage, catalog) = (Stage::group(3), Tag::local(HOME, 101, 0));
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let spec = |id| WriterSpec { id, home: HOME, claim: 1, reserved: true };
    let (task, controller) = (stage.open(spec(WriterId(7))), stage.open(spec(WriterId::CONTROL)));
    let marker = loop {
        let marker = stage.client(task.user).append(task.instance, &[(ORDERS, 1, 1000)]);
        let is_saved = |it: &Stage| it.fate(marker) != Fate::Unknown;
        let deadline = stage.now() + ms(2000);
        stage.step_until(|it| is_saved(it) || it.now() > deadline);
        if !is_saved(&stage) {
            break marker;
        }
    };

    stage.save(controller, catalog);
    assert_eq!(stage.fate(marker), Fate::Unknown);
    stage.client(controller.user).call(HOME, Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    assert!(matches!(stage.outcome(marker), Fate::Saved(_)));
    stage.finish();
}

#[test]
fn a_follower_too_full_to_store_a_trim_is_freed_by_it_all_the_same() {
    let (mut stage, small) = (Stage::group(3), NODES[2]);
    stage.disk(small).set_capacity(400 << 10);
    let writer = stage.writer(HOME);
    let applied = |it: &Stage, node| it.replica(node, HOME).unwrap().applied;
    while applied(&stage, NODES[0]) < applied(&stage, small) + 500 {
        stage.save(writer, ORDERS);
    }

    stage.client(writer.user).call(HOME, Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    stage.wait_for("the trim", |it| it.client(writer.user).is_settled());
    stage.save(writer, ORDERS);
    let end = applied(&stage, NODES[0]);
    stage.wait_for("the follower to catch up", |it| applied(it, small) >= end);
    stage.finish();
}

#[test]
fn a_leader_whose_clock_is_an_hour_off_logs_the_time_of_its_peers() {
    for error_ms in [-3_600_000, 3_600_000] {
        let mut stage = Stage::group(3);
        let (writer, read) = (stage.writer(HOME), stage.read(ReadSpec::new([ORDERS])));
        stage.save(writer, ORDERS);
        stage.set_clock(NODES[0], error_ms);
        stage.run_for(ms(5000));
        stage.save(writer, ORDERS);

        stage.wait_for("both records", |it| it.seen(read).len() == 2);
        let times =
            Vec::from_iter(stage.history.borrow()[read].slices().map(|it| it.mark.logged_ms));
        assert!((5000..5100).contains(&(times[1] - times[0])), "{times:?}");
        stage.finish();
    }
}

#[test]
fn the_read_that_takes_a_client_over_a_nodes_limit_of_tags_is_refused() {
    let mut stage = Stage::group(1);
    let (writer, reader) = (stage.writer(HOME), stage.user());
    let [first, second] = [100, 101].map(|space| {
        let tags = (0..500_001).map(|index| Tag::local(HOME, space, index));
        stage.client(reader).read(ReadSpec::new(tags))
    });
    let saved = stage.save(writer, ORDERS);
    stage.wait_for("the record", |it| it.seen(first) == [saved]);
    assert_eq!(stage.history.borrow()[second].failure, Some(ReadError::TooManyTags));
}

/// Found by seed 352 of `simulate deletion`.
#[test]
fn a_read_fails_rather_than_miss_the_guests_that_a_retired_tags_anchor_has_forgotten() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    let (shared, guest) = (Tag::shared(HOME, 101, 0), stage.writer(ShardId(1)));
    stage.save(guest, shared);
    let reaper = stage.user();
    stage.client(reaper).call(HOME, Command::Retire(vec![90..91, 101..102].into()));
    stage.wait_for("the anchor to retire it", |it| it.client(reaper).is_settled());
    stage.run_for(ms(100));
    let [seen, missed] = [(); 2].map(|()| stage.save(guest, shared));

    let (from, through) = (Start::After(Cursor::after(seen)), Some(missed.stamp));
    let read = stage.read(ReadSpec { from, through, ..ReadSpec::new([shared]) });
    stage.run_for(ms(1000));
    assert_eq!(stage.history.borrow()[read].failure, Some(ReadError::Trimmed(shared)));
}

/// Found by seeds 200992 and 202928 of `simulate deletion`.
#[test]
fn a_read_that_is_up_to_date_fails_rather_than_miss_a_guest_that_joins_a_retired_tag() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    let (shared, guest) = (Tag::shared(HOME, 101, 0), stage.writer(ShardId(1)));
    let (read, reaper) = (stage.read(ReadSpec::new([shared])), stage.user());
    stage.run_for(ms(100));
    stage.client(reaper).call(HOME, Command::Retire(vec![90..91, 101..102].into()));
    stage.wait_for("the anchor to retire it", |it| it.client(reaper).is_settled());

    stage.save(guest, shared);
    stage.run_for(ms(1000));
    assert_eq!(stage.history.borrow()[read].failure, Some(ReadError::Trimmed(shared)));
}
