//! A shard outlasts the loss of a minority while it is being made, and while its replicas move.

use tagline_log::store::MemoryDisk;
use tagline_log::{NodeId, Placement, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage, Writer};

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
