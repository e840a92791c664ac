//! A record that damage has taken from every replica, or from all but one.

use tagline_log::*;

use crate::three_nodes::{NODES, SHARD, TAG, Trio};

const RECORDS: u64 = 60;
const LOST: u64 = 20;

fn middle_of(record: u64) -> String {
    format!("<{record:03}>")
}

/// Each record has whole pages to itself, and the one to be lost is no longer in any Raft log.
/// Its middle is twice as long as what `damage` looks for, so one half lies within a page.
fn filled() -> (Trio, SliceRange) {
    let (mut trio, padding) = (Trio::new(), ".".repeat(600));
    for record in 0..RECORDS {
        trio.publish(&[&*padding, &middle_of(record).repeat(4), &padding].concat());
        trio.run(5);
    }
    trio.run(2000);
    let through = trio.read_slices(NODES[0]).unwrap()[LOST as usize].mark.stamp;
    (trio, SliceRange { tag: TAG, after: through.previous(), through })
}

fn damage(trio: &mut Trio, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| trio.damage(node, &middle_of(LOST).repeat(2)));
    trio.read_slices(nodes[0]);
    trio.run(1000);
}

fn reported(trio: &Trio) -> Vec<SliceRange> {
    trio.replica(trio.leader().unwrap()).lost
}

#[track_caller]
fn expect_everywhere(trio: &mut Trio, offsets: impl Iterator<Item = u64>) {
    let is_whole =
        |it: ReplicaStatus| it.damaged == 0 && matches!(it.role, Role::Leader | Role::Follower);
    trio.wait_for("all to be whole", |it| NODES.iter().all(|&node| is_whole(it.replica(node))));
    let expected = Vec::from_iter(offsets);
    for node in NODES {
        trio.run(300);
        let slices = trio.read_slices(node).unwrap();
        assert_eq!(Vec::from_iter(slices.iter().map(|it| it.mark.offset)), expected, "on {node}");
    }
}

fn all_but_the_lost() -> impl Iterator<Item = u64> {
    (0..RECORDS).filter(|&offset| offset != LOST)
}

#[test]
fn a_record_that_every_replica_lacks_is_reported_and_only_it_is_given_up() {
    let (mut trio, lost) = filled();
    damage(&mut trio, &NODES);
    assert_eq!(reported(&trio), [lost]);
    let wider = SliceRange { after: Stamp::ZERO, ..lost };
    assert!(!trio.try_to_call(Command::AcceptLoss(vec![wider])));

    trio.call(Command::AcceptLoss(vec![lost]));
    expect_everywhere(&mut trio, all_but_the_lost());
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    NODES.into_iter().for_each(|node| trio.start(node));
    expect_everywhere(&mut trio, all_but_the_lost());
    trio.wipe(NODES[1]);
    trio.start(NODES[1]);
    expect_everywhere(&mut trio, all_but_the_lost());
}

#[test]
fn a_record_is_not_given_up_while_a_silent_replica_may_have_it() {
    let (mut trio, lost) = filled();
    trio.cut_power(NODES[2]);
    damage(&mut trio, &NODES[..2]);
    assert!(NODES[..2].iter().all(|&node| trio.replica(node).damaged > 0));
    assert_eq!(reported(&trio), []);
    assert!(!trio.try_to_call(Command::AcceptLoss(vec![lost])));
    trio.start(NODES[2]);
    expect_everywhere(&mut trio, 0..RECORDS);
}

#[test]
fn an_answer_lapses_when_its_replica_falls_silent() {
    let (mut trio, lost) = filled();
    damage(&mut trio, &NODES);
    assert_eq!(reported(&trio), [lost]);
    trio.cut_power(NODES[2]);
    trio.wait_for("its answer to lapse", |it| reported(it).is_empty());
}

#[test]
fn a_replica_that_came_back_empty_answers_that_it_lacks_the_record_too() {
    let (mut trio, lost) = filled();
    trio.wipe(NODES[2]);
    damage(&mut trio, &NODES[..2]);
    trio.start(NODES[2]);
    trio.wait_for("the loss to be known", |it| reported(it) == [lost]);
    trio.call(Command::AcceptLoss(vec![lost]));
    expect_everywhere(&mut trio, all_but_the_lost());
}

/// The third replica's copy stops at that record, and the second's disk is not enrolled before it has ended.
#[test]
fn an_empty_disk_that_waits_for_a_stalled_copy_answers_that_it_lacks_the_record_too() {
    let mut trio = Trio::new();
    for node in NODES {
        let topology = trio.node(node).topology().clone();
        trio.node(node).set_topology(Topology { raised_format: FORMAT, ..topology });
    }
    trio.publish("first");
    trio.run(100);
    trio.network = Box::new(|to, _| to != NODES[2]);
    let padding = ".".repeat(600);
    for record in 1..RECORDS {
        trio.publish(&[&*padding, &middle_of(record).repeat(4), &padding].concat());
        trio.run(5);
    }
    trio.run(2000);
    trio.wipe(NODES[1]);
    trio.damage(NODES[0], &middle_of(LOST).repeat(2));
    trio.read_slices(NODES[0]);
    trio.network = Box::new(|_, _| true);
    trio.start_on_new_disk(NODES[1]);
    trio.wait_for("the loss to be known", |it| it.leader().is_some() && !reported(it).is_empty());
    assert!(!trio.replica(NODES[1]).is_enrolled);
    trio.call(Command::AcceptLoss(reported(&trio)));
    expect_everywhere(&mut trio, all_but_the_lost());
}

/// The loss of an index page puts a whole range in doubt, of which other tables may have most.
#[test]
fn records_that_some_replica_has_are_not_given_up_although_all_doubt_them() {
    let (mut trio, _) = filled();
    let last = trio.read_slices(NODES[0]).unwrap().pop().unwrap().mark.stamp;
    for node in NODES {
        trio.cut_power(node);
        trio.edit_disk(node, |store, _| {
            store.condemn(SHARD, TAG, Stamp::ZERO, last);
            let cut = store.request_cut();
            while !store.has_saved_cut(cut) {
                store.handle_tick(TICK);
                store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()));
            }
        });
        trio.damage(node, &middle_of(LOST).repeat(2));
        trio.damage(node, &middle_of(u64::from(node.0) * 7).repeat(2));
    }
    NODES.into_iter().for_each(|node| trio.start(node));
    trio.run(3000);
    assert!(NODES.iter().all(|&node| trio.replica(node).damaged > 0));
    trio.call(Command::AcceptLoss(reported(&trio)));
    expect_everywhere(&mut trio, all_but_the_lost());
}
