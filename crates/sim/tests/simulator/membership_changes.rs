//! A shard outlasts the loss of a minority while it is being made, and while its replicas move.

use tagline_log::{NodeId, Placement, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};
use tagline_store::MemoryDisk;

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const NEW: ShardId = ShardId(1);

/// A shard on the first three of four nodes, with a record.
fn trio_and_a_spare() -> (Stage, Writer) {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    (stage, writer)
}

fn begin_move_everywhere(stage: &mut Stage, replicas: &[NodeId]) {
    stage.begin_move(replicas);
    stage.nodes().for_each(|node| stage.offer_topology(node));
}

#[test]
fn a_rack_can_be_lost_at_any_moment_of_a_move_within_it() {
    // The replica that leaves is a follower, and then the leader.
    for (leaver, moment_ms) in [2, 0].into_iter().flat_map(|it| (0..40).map(move |n| (it, 25 * n)))
    {
        let (mut stage, writer) = trio_and_a_spare();
        let (rack, mut wanted) = ([NODES[leaver], NODES[3]], NODES[..4].to_vec());
        wanted.remove(leaver);
        begin_move_everywhere(&mut stage, &wanted);
        stage.run_for(ms(moment_ms));
        rack.into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
        stage.save(writer, ORDERS);
        rack.into_iter().for_each(|node| stage.start(node).unwrap());
        stage.finish();
    }
}

#[test]
fn a_replica_restarts_cleanly_at_any_moment_while_a_dead_one_is_replaced() {
    let [first, second, dead, spare, _] = NODES;
    for (node, moment_ms) in
        [second, spare].into_iter().flat_map(|it| (0..80).map(move |n| (it, 9 * n)))
    {
        let (mut stage, writer) = trio_and_a_spare();
        stage.destroy(dead);
        begin_move_everywhere(&mut stage, &[first, second, spare]);
        stage.run_for(ms(moment_ms));
        stage.prepare_to_stop(node);
        stage.run_for(ms(400));
        stage.stop(node, Stop::Kill);
        stage.run_for(ms(1000));
        stage.start(node).unwrap();
        stage.save(writer, ORDERS);
        stage.finish();
    }
}

#[test]
fn after_a_power_cut_the_voters_do_not_wait_for_a_newcomer_that_never_had_a_vote() {
    let ((mut stage, writer), [first, second, third, newcomer, _]) = (trio_and_a_spare(), NODES);
    stage.destroy(newcomer);
    begin_move_everywhere(&mut stage, &[first, second, newcomer]);
    stage.run_for(ms(1000));
    [first, second, third].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    [first, second, third].into_iter().for_each(|node| stage.start(node).unwrap());
    stage.save(writer, ORDERS);
    stage.finish();
}

#[test]
fn they_do_wait_if_it_may_have_had_one_although_the_only_disk_that_knows_for_sure_is_old() {
    let ((mut stage, writer), [first, second, third, newcomer, _]) = (trio_and_a_spare(), NODES);
    let backup = stage.disk(first).snapshot();
    stage.isolate(third);
    begin_move_everywhere(&mut stage, &[first, second, newcomer]);
    stage.step_until(|it| !it.replica(first, HOME).unwrap().voters.contains(&third));
    stage.stop(second, Stop::PowerCut);
    stage.save(writer, ORDERS);

    [first, third, newcomer].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.disk(first).restore(&backup);
    stage.heal();
    [first, second, third].into_iter().for_each(|node| stage.start(node).unwrap());
    stage.run_for(ms(5000));
    assert_eq!(stage.leader(HOME), None);
    stage.start(newcomer).unwrap();
    stage.finish();
}

/// Makes a shard on the first three of four nodes, which were all running before.
fn add_shard(stage: &mut Stage) {
    stage.nodes().for_each(|node| stage.tell_of_unmade_shards(node));
    stage.run_for(ms(10));
    let mut topology = stage.topology().clone();
    topology.shards.insert(NEW, Placement::new(NODES[..3].to_vec()));
    stage.announce(topology);
}

#[test]
fn a_new_shard_starts_although_a_founder_has_died() {
    for dead in &NODES[..3] {
        let (mut stage, _) = trio_and_a_spare();
        add_shard(&mut stage);
        stage.destroy(*dead);
        stage.wait_for("a leader", |it| it.leader(NEW).is_some());
        let writer = stage.writer(NEW);
        stage.save(writer, Tag::local(NEW, 100, 0));
        stage.finish();
    }
}

#[test]
fn it_also_starts_if_another_founder_crashes_once_it_has_heard_of_the_shard() {
    let (mut stage, _) = trio_and_a_spare();
    add_shard(&mut stage);
    stage.destroy(NODES[0]);
    NODES[1..4].iter().for_each(|&node| stage.offer_topology(node));
    stage.run_for(ms(50));
    stage.stop(NODES[1], Stop::Kill);
    stage.start(NODES[1]).unwrap();
    stage.wait_for("a leader", |it| it.leader(NEW).is_some());
}

#[test]
#[should_panic(expected = "the new shard waits for an operator")]
fn known_issue_a_new_shard_does_not_start_if_one_founder_dies_and_another_restarts() {
    let (mut stage, _) = trio_and_a_spare();
    add_shard(&mut stage);
    stage.destroy(NODES[0]);
    stage.restart(NODES[1], |_| {});
    NODES[1..4].iter().for_each(|&node| stage.offer_topology(node));
    stage.run_for(ms(30_000));
    assert!(NODES[1..3].iter().all(|&node| stage.replica(node, NEW).is_some()));
    assert!(stage.leader(NEW).is_some(), "the new shard waits for an operator");
}

#[test]
fn a_founder_that_restarts_on_a_disk_from_before_the_shard_does_not_found_it_again() {
    for is_wiped in [false, true] {
        let ((mut stage, _), [keeper, forgetful, laggard, ..]) = (trio_and_a_spare(), NODES);
        let backup = stage.disk(forgetful).snapshot();
        add_shard(&mut stage);
        stage.isolate(laggard);
        stage.wait_for("a leader", |it| it.leader(NEW).is_some());
        let writer = stage.writer(NEW);
        stage.save(writer, Tag::local(NEW, 100, 0));

        stage.heal();
        stage.isolate(keeper);
        stage.restart(
            forgetful,
            |it| if is_wiped { MemoryDisk::wipe(it) } else { it.restore(&backup) },
        );
        stage.tell_of_unmade_shards(forgetful);
        stage.run_for(ms(10));
        stage.nodes().for_each(|node| stage.offer_topology(node));
        stage.run_for(ms(5000));
        assert_eq!(stage.replica(forgetful, NEW).unwrap().role, Role::Returning);
        stage.finish();
    }
}

/// Moves the shard while its third replica lags, and saves a record. Then all nodes stop, and the first
/// three come back, two of them on disks from before the newcomers had a vote.
fn roll_back_two_beside_a_laggard(wanted: &[NodeId]) -> Stage {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    let (writer, [first, second, laggard, ..]) = (stage.writer(HOME), NODES);
    stage.save(writer, ORDERS);
    begin_move_everywhere(&mut stage, wanted);
    let has_polled =
        |it: &Stage, node| it.replica(node, HOME).is_some_and(|it| it.role != Role::Returning);
    stage.step_until(|it| wanted.iter().all(|&node| has_polled(it, node)));
    let backups = [first, second].map(|node| (node, stage.disk(node).snapshot()));
    stage.isolate(laggard);
    stage.step_until(|it| it.replica(first, HOME).unwrap().voters == wanted);
    stage.append(writer, ORDERS);
    stage.run_for(ms(500));

    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    backups.iter().for_each(|(node, backup)| stage.disk(*node).restore(backup));
    stage.heal();
    for node in [first, second, laggard] {
        stage.start(node).unwrap();
        stage.offer_topology(node);
        stage.run_for(ms(40));
    }
    stage
}

#[test]
fn two_old_disks_of_five_do_not_go_on_with_a_laggard_as_the_three_that_they_once_were() {
    let mut stage = roll_back_two_beside_a_laggard(&NODES);
    stage.run_for(ms(5000));
    assert_eq!(stage.leader(HOME), None, "it goes on without an acknowledged record");
    NODES[3..].iter().for_each(|&node| stage.start(node).unwrap());
    stage.finish();
}

/// To the three, this is no different from the test before, in which they must wait.
#[test]
#[should_panic(expected = "the shard waited for an operator")]
fn known_issue_after_a_power_cut_three_voters_wait_for_one_of_two_newcomers() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    let (writer, [first, second, third, living, absent]) = (stage.writer(HOME), NODES);
    stage.save(writer, ORDERS);
    stage.stop(absent, Stop::PowerCut);
    stage.isolate(living);
    begin_move_everywhere(&mut stage, &NODES);
    stage.run_for(ms(1000));
    assert_eq!(stage.replica(first, HOME).unwrap().voters, [first, second, third]);

    let survivors = [first, second, third, living];
    survivors.into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    for node in survivors {
        stage.start(node).unwrap();
        stage.offer_topology(node);
    }
    stage.run_for(ms(30_000));
    let has_gone_on = stage.leader(HOME).is_some();
    assert!(!stage.recover().may_lose_records());
    stage.save(writer, ORDERS);
    stage.start(absent).unwrap();
    stage.finish();
    assert!(has_gone_on, "the shard waited for an operator");
}

#[test]
fn a_newcomer_that_is_only_a_little_late_is_heard_before_the_old_voters_go_on() {
    let mut stage = roll_back_two_beside_a_laggard(&[NODES[0], NODES[1], NODES[3]]);
    stage.run_for(ms(40));
    assert_eq!(stage.role(NODES[0]), Role::Returning);
    NODES[3..].iter().for_each(|&node| stage.start(node).unwrap());
    stage.finish();
}

#[test]
fn a_founder_that_is_found_to_be_restored_with_its_memory_does_not_found_the_shard_again() {
    let ([keeper, restored, laggard, ..], new) = (NODES, ShardId(2));
    let begin = || {
        let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
        stage.nodes().for_each(|node| stage.tell_of_unmade_shards(node));
        stage.run_for(ms(1000));
        stage
    };
    let (mut stage, snapshot) = (begin(), begin());
    stage.isolate(laggard);
    let mut topology = stage.topology().clone();
    topology.shards.insert(new, Placement::new(NODES[..3].to_vec()));
    stage.announce(topology);
    stage.wait_for("a leader", |it| it.leader(new).is_some());
    let writer = stage.writer(new);
    stage.save(writer, Tag::local(new, 100, 0));
    let (writer, tag) = (stage.writer(ShardId(1)), Tag::local(ShardId(1), 100, 0));
    for _ in 0..10 {
        stage.save(writer, tag);
        stage.run_for(ms(100));
    }

    // The fourth node shares another shard with it, and tells it so before it gets the topology.
    stage.stop(keeper, Stop::PowerCut);
    stage.cut(restored, NODES[3]);
    stage.restore_with_memory(restored, snapshot.into_world());
    stage.run_for(ms(1000));
    stage.heal();
    stage.run_for(ms(5000));
    assert_eq!(stage.leader(new), None, "it goes on without an acknowledged record");
    stage.start(keeper).unwrap();
    stage.finish();
}
