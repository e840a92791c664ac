//! Shards that are added on nodes whose folders were empty when they started.

use tagline_log::{NodeId, Placement, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage};

/// Adds a shard, and tells the founders that are `running`.
fn add_shard(stage: &mut Stage, founders: &[NodeId], running: &[NodeId]) -> ShardId {
    running.iter().for_each(|&node| stage.tell_of_unmade_shards(node));
    stage.run_for(ms(10));
    let mut topology = stage.topology().clone();
    let shard = topology.next_shard();
    topology.shards.insert(shard, Placement::new(founders.to_vec()));
    stage.announce(topology);
    running.iter().for_each(|&node| stage.offer_topology(node));
    shard
}

fn wipe(stage: &mut Stage, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
}

fn takes_a_record(mut stage: Stage, shard: ShardId) {
    stage.run_for(ms(20_000));
    assert!(stage.leader(shard).is_some(), "the new shard has no leader");
    let writer = stage.writer(shard);
    stage.save(writer, Tag::local(shard, 100, 0));
    stage.finish();
}

#[test]
fn a_shard_starts_although_a_minority_of_its_founders_has_just_been_wiped() {
    for size in [3, 5] {
        let (mut stage, founders) = (Stage::group(size as u32), &NODES[..size]);
        wipe(&mut stage, &founders[..size / 2]);
        let shard = add_shard(&mut stage, founders, founders);
        takes_a_record(stage, shard);
    }
}

#[test]
fn vouching_starts_a_shard_with_one_founder_wiped_and_one_dead() {
    let (mut stage, [wiped, _, dead, ..]) = (Stage::group(3), NODES);
    wipe(&mut stage, &[wiped]);
    stage.stop(dead, Stop::PowerCut);
    let shard = add_shard(&mut stage, &NODES[..3], &NODES[..2]);
    stage.run_for(ms(3000));
    assert_eq!(stage.leader(shard), None);
    stage.vouch(wiped);
    stage.wait_for("a leader", |it| it.leader(shard).is_some());
}

#[test]
fn three_empty_folders_of_five_do_not_found_a_shard_however_they_restart() {
    for down in 0..3 {
        let mut stage = Stage::group(5);
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        NODES[..3].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        wipe(&mut stage, &NODES[..3]);
        stage.run_for(ms(1000));
        NODES[..down].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        let shard = add_shard(&mut stage, &NODES, &NODES[down..]);
        for node in NODES[..3].repeat(2) {
            stage.run_for(ms(2000));
            stage.restart(node, |_| {});
            stage.offer_topology(node);
        }
        stage.run_for(ms(3000));
        assert_eq!(stage.leader(shard), None);
    }
}

#[test]
#[should_panic(expected = "the new shard has no leader")]
fn known_issue_a_shard_starts_once_two_wiped_founders_have_caught_up() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    let other = add_shard(&mut stage, &NODES[2..], &NODES);
    stage.wait_for("a leader", |it| it.leader(other).is_some());
    stage.run_for(ms(1000));
    let wiped = [(NODES[1], HOME), (NODES[3], other)];
    wipe(&mut stage, &wiped.map(|it| it.0));
    let shard = add_shard(&mut stage, &NODES[1..4], &NODES);
    stage.wait_for("both to catch up", |it| {
        let role = |(node, shard)| it.replica(node, shard).map(|it| it.role);
        wiped.map(role) == [Some(Role::Follower); 2]
    });
    takes_a_record(stage, shard);
}

#[test]
#[should_panic(expected = "an acknowledged record was lost")]
fn known_issue_two_spare_nodes_whose_disks_are_not_mounted_lose_no_record() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    let (sound, spares) = (NODES[2], [NODES[3], NODES[4]]);
    spares.into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    let disks = spares.map(|node| (node, stage.disk(node).snapshot()));
    wipe(&mut stage, &spares);
    stage.run_for(ms(1000));
    let shard = add_shard(&mut stage, &NODES[2..], &NODES);
    stage.run_for(ms(2000));

    stage.isolate(sound);
    stage.run_for(ms(3000));
    let producer = stage.user_at(spares[0]);
    stage.client(producer).publish(&[((Tag::local(shard, 100, 0), 1, 20), None)]);
    stage.run_for(ms(5000));
    for (node, real) in disks {
        stage.restart(node, |disk| disk.restore(&real));
    }
    let breaches = stage.breaches();
    assert!(breaches.is_empty(), "an acknowledged record was lost: {breaches:?}");
}
