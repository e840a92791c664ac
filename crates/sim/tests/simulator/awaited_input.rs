//! What a disk that is full of unread input still takes from producers.

use std::time::Duration;

use tagline_log::{
    Answer, Command, Failure, HolderId, ProducerSequence, PublishItem, ReadSpec, Refusal, Role,
    Stamp, Tag, WriterId, WriterSpec,
};
use tagline_sim::{CallId, ClientId, Fate, RecordingClient, Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

#[test]
fn a_full_disk_takes_a_little_of_each_input_that_a_job_has_read_to_its_end() {
    let mut stage = Stage::group(3);
    let [silent, busy] = [101, 102].map(|space| Tag::local(HOME, space, 0));
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let user = stage.user();
    let send = |stage: &mut Stage, tag, is_input| {
        let record = stage.client(user).publish_as(is_input, &[((tag, 1, 1000), None)])[0];
        let Fate::Published(at) = stage.outcome(record) else { return None };
        let read = stage.read(ReadSpec::new([tag]));
        stage.wait_for("the record", |it| it.seen(read).len() as u64 > at.offset);
        Some(stage.seen(read)[at.offset as usize].stamp)
    };
    let hold = |stage: &mut Stage, tag, stamp| {
        stage.client(user).call(HOME, Command::Hold(vec![(HolderId(1), tag, stamp)]));
        stage.wait_for("the hold", |it| it.client(user).is_settled());
    };
    hold(&mut stage, ORDERS, Stamp::ZERO);
    let read = send(&mut stage, silent, true).unwrap();
    hold(&mut stage, silent, read);
    let mut refusals = 0;
    stage.wait_for("unread input to be refused for good", |it| {
        let record = it.client(user).publish_as(true, &[((ORDERS, 1, 1000), None)])[0];
        refusals = if it.outcome(record) == Fate::Refused { refusals + 1 } else { 0 };
        refusals > 50
    });
    // Each leader has its own allowance, and the disk that filled first may have cost its node the lead.
    stage.wait_for("the preferred leader", |it| it.leader(HOME) == Some(NODES[0]));

    let mut taken = 0;
    while let Some(stamp) = send(&mut stage, busy, true) {
        hold(&mut stage, busy, stamp);
        taken += 1;
    }
    assert!((1..=4).contains(&taken), "{taken} batches of a busy input were taken");

    assert_eq!(send(&mut stage, silent, false), None, "no job reads it");
    let stamp = send(&mut stage, silent, true).expect("the job waits for it");
    assert_eq!(send(&mut stage, silent, true), None, "the job has yet to read the last");
    hold(&mut stage, silent, stamp);
    assert!(send(&mut stage, silent, true).is_some());

    stage.client(user).call(HOME, Command::Release(vec![(HolderId(1), ORDERS)]));
    stage.wait_for("the release", |it| it.client(user).is_settled());
    stage.client(user).call(HOME, Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    stage.finish();
}

#[test]
fn markers_cannot_use_up_the_room_for_awaited_input() {
    let (mut stage, silent) = (Stage::group(3), Tag::local(HOME, 101, 0));
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let task = stage.open(WriterSpec { id: WriterId(7), home: HOME, claim: 1, reserved: true });
    let free_bytes = |it: &Stage| (400 << 10) - it.node(NODES[0]).unwrap().status().disk_bytes;
    // Space is low below 96 KiB, and markers are refused below 32 KiB.
    while free_bytes(&stage) > 56 << 10 {
        let marker = stage.client(task.user).append(task.instance, &[(ORDERS, 1, 1000)]);
        assert!(matches!(stage.outcome(marker), Fate::Saved(_)));
    }
    let record = stage.client(task.user).publish_as(true, &[((silent, 1, 100), None)])[0];
    assert!(stage.outcome(record) != Fate::Refused, "the input that a job waits for is refused");
}

/// Once markers are refused, no job can read on, so nothing is ever trimmed.
#[test]
fn awaited_input_leaves_room_for_markers_on_followers_that_are_fuller_than_their_leader() {
    let mut stage = Stage::group(3);
    let task = stage.open(WriterSpec { id: WriterId(7), home: HOME, claim: 1, reserved: true });
    stage.save(task, ORDERS);
    let followers = Vec::from_iter(stage.nodes().filter(|&it| stage.role(it) != Role::Leader));
    followers.into_iter().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let (mut space, mut refusals) = (100, 0);
    stage.wait_for("input to be refused for good", |it| {
        space += 1;
        let input = (Tag::local(HOME, space, 0), 1, 2000);
        let record = it.client(task.user).publish_as(true, &[(input, None)])[0];
        refusals = if it.outcome(record) == Fate::Refused { refusals + 1 } else { 0 };
        refusals > 50
    });
    let marker = stage.client(task.user).append(task.instance, &[(ORDERS, 1, 100)]);
    stage.run_for(Duration::from_secs(3));
    assert!(matches!(stage.fate(marker), Fate::Saved(_)), "input has taken the room for markers");
}

#[test]
fn awaited_input_is_taken_although_it_comes_with_input_that_is_unread() {
    let mut stage = Stage::group(3);
    let [silent, unread] = [0, 1].map(|index| Tag::local(HOME, 101, index));
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let user = stage.user();
    let is_taken = |stage: &mut Stage, tags: &[Tag]| {
        let items = Vec::from_iter(tags.iter().map(|&tag| ((tag, 1, 1000), None)));
        let record = stage.client(user).publish_as(true, &items)[0];
        stage.outcome(record) != Fate::Refused
    };
    let mut refusals = 0;
    stage.wait_for("unread input to be refused for good", |it| {
        refusals = if is_taken(it, &[unread]) { 0 } else { refusals + 1 };
        refusals > 50
    });
    let is_taken_together = is_taken(&mut stage, &[silent, unread]);
    assert!(is_taken_together || is_taken(&mut stage, &[silent]), "it is refused even alone");
    assert!(is_taken_together, "the silent partition is refused with the other");

    let other = Tag::local(HOME, 101, 2);
    let items = [unread, other, unread].map(|tag| ((tag, 1, 100), None));
    let records = stage.client(user).publish_as(true, &items);
    let refused = Vec::from_iter(records.into_iter().map(|it| stage.outcome(it) == Fate::Refused));
    assert_eq!(refused, [true, false, true]);
    stage.client(user).call(HOME, Command::Trim(vec![(unread, Stamp::MAX)]));
    stage.finish();
}

#[test]
fn busy_partitions_cannot_use_up_the_room_for_a_silent_one_of_their_stream() {
    let mut stage = Stage::group(3);
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let user = stage.user();
    let is_taken = |stage: &mut Stage, tag| {
        let record = stage.client(user).publish_as(true, &[((tag, 1, 1000), None)])[0];
        stage.outcome(record) != Fate::Refused
    };
    let mut refusals = 0;
    stage.wait_for("unread input to be refused for good", |it| {
        refusals = if is_taken(it, ORDERS) { 0 } else { refusals + 1 };
        refusals > 50
    });
    let [silent, busy] = [0, 1].map(|index| Tag::local(HOME, 101, index));
    while is_taken(&mut stage, busy) {
        let read = stage.read(ReadSpec::new([busy]));
        stage.run_for(Duration::from_millis(200));
        let end = stage.seen(read).last().unwrap().stamp;
        stage.client(user).call(HOME, Command::Hold(vec![(HolderId(1), busy, end)]));
        stage.wait_for("the hold", |it| it.client(user).is_settled());
    }
    assert!(is_taken(&mut stage, silent));
}

/// Full disks, on which no job has read `ORDERS`.
fn full_of_unread_orders() -> (Stage, ClientId<RecordingClient>) {
    let mut stage = Stage::group(3);
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let (user, mut refusals) = (stage.user(), 0);
    stage.wait_for("unread input to be refused for good", |it| {
        let record = it.client(user).publish_as(true, &[((ORDERS, 1, 1000), None)])[0];
        refusals = if it.outcome(record) == Fate::Refused { refusals + 1 } else { 0 };
        refusals > 50
    });
    (stage, user)
}

fn read_orders_to_their_end(stage: &mut Stage) {
    let (user, read) = (stage.user(), stage.read(ReadSpec::new([ORDERS])));
    stage.run_for(ms(500));
    let end = stage.seen(read).last().unwrap().stamp;
    stage.client(user).call(HOME, Command::Hold(vec![(HolderId(1), ORDERS, end)]));
    stage.wait_for("the hold", |it| it.client(user).is_settled());
}

/// Sends batches of one idempotent producer, each given by its tag and its sequence number.
fn produce(stage: &mut Stage, user: ClientId<RecordingClient>, batches: &[(Tag, u32)]) -> CallId {
    let item = |&(tag, first): &(Tag, u32)| {
        let serial = ProducerSequence { source: 1, epoch: 0, first, owner: 0 };
        PublishItem {
            is_input: true,
            ..PublishItem::new(tag, 1, Some(serial), vec![0; 100].into())
        }
    };
    stage.client(user).call(HOME, Command::Publish(batches.iter().map(item).collect()))
}

fn refusals(stage: &mut Stage, call: CallId) -> Result<Vec<Option<Refusal>>, Failure> {
    stage.wait_for("the answer", |it| it.history.borrow()[call].answer.is_some());
    let (_, answer) = stage.history.borrow()[call].answer.clone().unwrap();
    let Answer::Published(fates) = answer? else { panic!("it is no answer to a publish") };
    Ok(fates.into_iter().map(Result::err).collect())
}

/// Storing the batch is what makes its partition unread, so its retry finds no room.
#[test]
fn a_stored_batch_is_not_called_refused_when_its_retry_is_left_out() {
    let (mut stage, user) = full_of_unread_orders();
    let leader = stage.leader(HOME).unwrap();
    stage.cut(leader, user);
    let silent = Tag::local(HOME, 101, 0);
    let call = produce(&mut stage, user, &[(silent, 0), (ORDERS, 0)]);
    stage.run_for(ms(20));
    stage.pause(user);
    let read = stage.read(ReadSpec::new([silent]));
    read_orders_to_their_end(&mut stage);
    assert_eq!(stage.seen(read).len(), 1);
    stage.stop(leader, Stop::PowerCut);
    for _ in 0..300 {
        let disks = stage.nodes().map(|node| stage.disk(node));
        disks.for_each(|disk| disk.set_capacity(disk.used_bytes() + (60 << 10)));
        stage.run_for(ms(10));
    }
    stage.resume(user);
    assert_eq!(refusals(&mut stage, call), Err(Failure::Unknown));
}

#[test]
fn no_batch_of_a_producer_is_stored_ahead_of_one_that_was_left_out() {
    let (mut stage, user) = full_of_unread_orders();
    let send = |stage: &mut Stage, batches: &[_]| {
        let call = produce(stage, user, batches);
        refusals(stage, call).unwrap()
    };
    let silent = Tag::local(HOME, 101, 0);
    let refused = send(&mut stage, &[(silent, 0), (ORDERS, 0), (silent, 1)]);
    assert_eq!(refused, [None, Some(Refusal::DiskFull), None]);
    read_orders_to_their_end(&mut stage);
    assert_eq!(send(&mut stage, &[(ORDERS, 1)]), [Some(Refusal::OutOfOrder)]);
    assert_eq!(send(&mut stage, &[(ORDERS, 0), (ORDERS, 1)]), [None, None]);
}

#[test]
#[should_panic(expected = "the input that the job waits for is refused")]
fn known_issue_a_silent_partition_is_refused_again_once_it_has_spent_its_room() {
    let ((mut stage, user), silent) = (full_of_unread_orders(), Tag::local(HOME, 101, 0));
    let read = stage.read(ReadSpec::new([silent]));
    let is_taken = |stage: &mut Stage| {
        let record = stage.client(user).publish_as(true, &[((silent, 1, 1000), None)])[0];
        stage.outcome(record) != Fate::Refused
    };
    assert!(is_taken(&mut stage));
    for count in 1..100 {
        stage.wait_for("the job to read it", |it| it.seen(read).len() == count);
        let end = stage.seen(read)[count - 1].stamp;
        stage.client(user).call(HOME, Command::Hold(vec![(HolderId(1), silent, end)]));
        stage.run_for(ms(1000));
        assert!(is_taken(&mut stage), "the input that the job waits for is refused");
    }
}
