//! Nodes that have left a shard, deleted their replicas, and are asked back. Their disks are the ones
//! that the shard's old entries name, but no longer have those entries.

use tagline_log::{NodeId, Role};
use tagline_sim::{Shape, Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn save_once(stage: &mut Stage) {
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.kill(writer.user);
}

fn spread_topology(stage: &mut Stage) {
    stage.nodes().for_each(|node| stage.offer_topology(node));
}

/// Runs `unmounted` on empty folders for a while, and then on their disks again.
#[track_caller]
fn stops_without(mut stage: Stage, unmounted: &[NodeId]) {
    unmounted.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let disks = Vec::from_iter(unmounted.iter().map(|&node| (node, stage.disk(node).snapshot())));
    unmounted.iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.heal();
    spread_topology(&mut stage);
    stage.run_for(ms(5000));
    assert_eq!(stage.leader(HOME), None, "the shard serves as if nothing were lost");
    assert!(stage.plan_recovery().shards[0].may_lose_tail);
    disks.iter().for_each(|(node, real)| stage.restart(*node, |disk| disk.restore(real)));
    stage.finish();
}

#[test]
fn founders_do_not_start_a_shard_afresh_while_its_voters_miss_their_mounts() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    stage.move_to(&NODES[2..]);
    save_once(&mut stage);
    stage.begin_move(&NODES[..3]);
    stops_without(stage, &NODES[2..]);
}

#[test]
fn nor_does_a_founder_whose_first_poll_had_found_the_log() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 1, replicas: 1 }, None);
    stage.move_to(&NODES[1..2]);
    save_once(&mut stage);
    stage.begin_move(&NODES[..1]);
    spread_topology(&mut stage);
    stage.step_until(|it| it.replica(NODES[0], HOME).is_some_and(|it| it.role == Role::CatchingUp));
    stops_without(stage, &NODES[1..2]);
}

#[test]
fn a_former_voter_elects_no_laggard_that_has_not_heard_of_its_leaving() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let [first, former, laggard, spare, _] = NODES;
    stage.cut(first, laggard);
    stage.begin_move(&[first, spare, laggard]);
    stage.wait_for("the replica to be deleted", |it| it.replica(former, HOME).is_none());
    save_once(&mut stage);
    stage.begin_move(&[first, former, spare]);
    stops_without(stage, &[first, spare]);
}

#[test]
fn a_recovery_starts_such_a_shard_if_its_voters_disks_are_gone() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    stage.move_to(&NODES[2..]);
    stage.begin_move(&NODES[..3]);
    NODES[2..].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    spread_topology(&mut stage);
    assert!(stage.recover().may_lose_records());
    save_once(&mut stage);
    stage.finish();
}

#[test]
fn a_founders_disk_that_is_mounted_over_the_folder_on_which_it_came_back_stops_the_shard() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 1, replicas: 1 }, None);
    save_once(&mut stage);
    stage.move_to(&NODES[1..2]);
    stage.run_for(ms(1000));
    stage.stop(NODES[0], Stop::PowerCut);
    let real = stage.disk(NODES[0]).snapshot();
    stage.restart(NODES[0], |disk| disk.wipe());
    stage.move_to(&NODES[..1]);
    stage.restart(NODES[0], |disk| disk.restore(&real));
    spread_topology(&mut stage);
    stage.run_for(ms(5000));
    assert_eq!(stage.role(NODES[0]), Role::Stranded);
}
