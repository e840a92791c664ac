//! A shard most of whose nodes start on empty folders stops, and goes on when their disks are back.

use tagline_log::{NodeId, Placement, Role, ShardId, Tag};
use tagline_sim::{Fate, Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn stops_until_the_disks_are_back(mut stage: Stage, unmounted: &[NodeId]) {
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    let disks = Vec::from_iter(unmounted.iter().map(|&node| (node, stage.disk(node).snapshot())));
    unmounted.iter().for_each(|&node| stage.disk(node).wipe());
    stage.heal();
    stage.nodes().for_each(|node| stage.start(node).unwrap());

    let record = stage.append(writer, ORDERS);
    stage.run_for(ms(3000));
    assert_eq!((stage.leader(HOME), stage.fate(record)), (None, Fate::Unknown));
    assert!(unmounted.iter().all(|&node| stage.role(node) == Role::Stranded));
    for (node, real) in disks {
        stage.restart(node, |disk| disk.restore(&real));
        stage.run_for(ms(2000));
    }
    stage.finish();
}

#[test]
fn a_shard_whose_folders_are_all_empty_does_not_start_afresh() {
    stops_until_the_disks_are_back(Stage::group(3), &NODES[..3]);
    stops_until_the_disks_are_back(Stage::group(1), &NODES[..1]);
}

#[test]
fn two_empty_replicas_do_not_follow_a_laggard() {
    let mut stage = Stage::group(3);
    stage.isolate(NODES[2]);
    stops_until_the_disks_are_back(stage, &NODES[..2]);
}

#[test]
fn a_recovery_goes_on_from_the_disk_that_is_left() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(100));
    NODES[..2].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.wait_for("the shard to stop", |it| it.role(NODES[0]) == Role::Stranded);
    stage.recover();
    stage.finish();
}

#[test]
fn two_empty_folders_do_not_found_a_new_shard_one_after_the_other() {
    let (mut stage, [sound, early, late, ..], new) = (Stage::group(3), NODES, ShardId(1));
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    [early, late].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    let disks = [early, late].map(|node| (node, stage.disk(node).snapshot()));
    [early, late].into_iter().for_each(|node| stage.restart(node, |disk| disk.wipe()));
    stage.wait_for("the shard to stop", |it| it.role(early) == Role::Stranded);
    stage.run_for(ms(1000));

    stage.stop(late, Stop::PowerCut);
    [sound, early].into_iter().for_each(|node| stage.tell_of_unmade_shards(node));
    stage.run_for(ms(10));
    let mut topology = stage.topology().clone();
    topology.shards.insert(new, Placement::new(NODES[..3].to_vec()));
    stage.announce(topology);
    [sound, early].into_iter().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(2000));
    stage.start(late).unwrap();
    stage.offer_topology(late);
    stage.run_for(ms(2000));

    stage.isolate(sound);
    stage.run_for(ms(3000));
    let producer = stage.user_at(early);
    stage.client(producer).publish(&[((Tag::local(new, 100, 0), 1, 20), None)]);
    stage.run_for(ms(5000));
    for (node, real) in disks {
        stage.restart(node, |disk| disk.restore(&real));
    }
    stage.finish();
}

/// The catalog would list that disk, and a new shard would be founded on it.
#[test]
fn a_node_that_starts_on_a_superseded_disk_never_reports_it_as_enrolled() {
    let (mut stage, node) = (Stage::group(3), NODES[2]);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(100));
    let superseded = stage.disk(node).snapshot();
    stage.restart(node, |disk| disk.wipe());
    stage.wait_for("its new disk", |it| it.role(node) == Role::Follower);

    stage.isolate(node);
    stage.restart(node, |disk| disk.restore(&superseded));
    for _ in 0..10 {
        assert_eq!(stage.node(node).unwrap().status().enrolled_disk(), None);
        stage.run_for(ms(100));
    }
    stage.finish();
}
