//! A vouch gives up nothing that is on a node which still answers when it is given, and the shard
//! goes on with what is left.

use tagline_log::{NodeId, Role};
use tagline_sim::{Shape, Stop, ms};

use crate::full_disks::{bulk, pour};
use crate::stage::{HOME, NODES, ORDERS, Stage};

const KEEPER: NodeId = NODES[0];

/// A group whose first replica has the only copy of some records, and is slow to send it. The
/// `laggards` are cut off from that replica, and all the others have just been wiped.
fn one_copy_left(size: usize, laggards: &[NodeId]) -> Stage {
    let mut stage = Stage::group(size as u32);
    let user = stage.user();
    stage.run_for(ms(100));
    laggards.iter().for_each(|&node| stage.cut(KEEPER, node));
    pour(&mut stage, user, &[bulk(0)], 300);
    stage.kill(user);
    stage.slow_reads(KEEPER, ms(10_000));
    let wiped = Vec::from_iter(NODES[1..size].iter().filter(|it| !laggards.contains(it)));
    wiped.iter().for_each(|&&node| stage.stop(node, Stop::PowerCut));
    stage.run_for(ms(1000));
    wiped.iter().for_each(|&&node| stage.restart(node, |disk| disk.wipe()));
    stage.run_for(ms(2000));
    stage
}

/// Vouches for each of `nodes` while all answer. The keeper is then cut off for three seconds.
fn vouch_and_lose_touch(mut stage: Stage, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| stage.vouch(node));
    stage.run_for(ms(2000));
    assert!(nodes.iter().all(|&node| stage.role(node) == Role::CatchingUp));
    stage.isolate(KEEPER);
    stage.run_for(ms(3000));
    let usurper = stage.leader(HOME).filter(|&it| it != KEEPER);
    assert_eq!(usurper, None, "the shard goes on without acknowledged records");
    stage.slow_reads(KEEPER, ms(0));
    stage.finish();
}

#[test]
fn two_wiped_replicas_that_were_vouched_for_wait_for_the_disk_that_they_are_copying() {
    let stage = one_copy_left(3, &[]);
    assert_eq!([NODES[1], NODES[2]].map(|node| stage.role(node)), [Role::Stranded; 2]);
    vouch_and_lose_touch(stage, &NODES[1..3]);
}

/// The vouch may have been meant for another of the node's shards.
#[test]
fn a_needless_vouch_for_a_wiped_replica_does_not_let_it_follow_a_laggard_later() {
    vouch_and_lose_touch(one_copy_left(3, &[NODES[2]]), &[NODES[1]]);
}

#[test]
fn three_wiped_replicas_of_five_do_not_take_each_other_for_sound_after_a_vouch() {
    vouch_and_lose_touch(one_copy_left(5, &[NODES[4]]), &NODES[1..4]);
}

#[test]
fn nor_does_a_needless_vouch_hide_that_most_folders_are_empty_if_another_is_not_mounted() {
    let mut stage = one_copy_left(3, &[NODES[2]]);
    stage.vouch(NODES[1]);
    stage.run_for(ms(1000));
    stage.stop(KEEPER, Stop::PowerCut);
    let disk = stage.disk(KEEPER).snapshot();
    stage.restart(KEEPER, |it| it.wipe());
    stage.heal();
    stage.run_for(ms(3000));
    assert_eq!(stage.leader(HOME), None, "the shard goes on without acknowledged records");
    stage.slow_reads(KEEPER, ms(0));
    stage.restart(KEEPER, |it| it.restore(&disk));
    stage.finish();
}

/// No disk is harmed. The laggard still takes the drained node for a voter.
#[test]
fn a_replica_that_was_drained_and_is_asked_back_does_not_elect_a_laggard_on_an_operators_word() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let ([first, drained, laggard, heir, _], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    stage.isolate(laggard);
    stage.begin_move(&[first, laggard, heir]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(500));
    // It would wait for the laggard.
    stage.vouch(heir);
    stage.wait_for("the drain", |it| it.replica(drained, HOME).is_none());
    stage.save(writer, ORDERS);

    stage.begin_move(&[first, laggard, drained]);
    [first, heir].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(1000));
    stage.vouch(drained);
    stage.run_for(ms(3000));
    assert_eq!(stage.leader(HOME), None, "the shard goes on without an acknowledged record");
    assert!(stage.replica(drained, HOME).unwrap().awaits_only_copy);
    [first, heir].into_iter().for_each(|node| stage.start(node).unwrap());
    stage.finish();
}

/// Brings `nodes` back on empty folders, and vouches for each.
fn wipe_and_vouch(stage: &mut Stage, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    stage.run_for(ms(500));
    nodes.iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(2000));
    assert!(nodes.iter().all(|&node| stage.role(node) == Role::Stranded));
    nodes.iter().for_each(|&node| stage.vouch(node));
    stage.run_for(ms(5000));
}

#[test]
#[should_panic(expected = "the shard stays stopped after a vouch")]
fn known_issue_a_vouch_does_not_restart_a_shard_whose_newest_log_is_a_learners() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let ([first, second, laggard, learner, _], writer) = (NODES, stage.writer(HOME));
    stage.isolate(laggard);
    stage.save(writer, ORDERS);
    stage.begin_move(&[first, second, learner]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.step_until(|it| it.replica(learner, HOME).is_some_and(|it| it.learners == [learner]));
    wipe_and_vouch(&mut stage, &[first, second]);
    let has_gone_on = stage.leader(HOME).is_some();

    stage.stop(learner, Stop::Kill);
    stage.run_for(ms(2000));
    [first, second].into_iter().for_each(|node| stage.vouch(node));
    stage.wait_for("a leader, without the learner's records", |it| it.leader(HOME).is_some());
    assert!(has_gone_on, "the shard stays stopped after a vouch");
}

#[test]
#[should_panic(expected = "the shard stays stopped after a vouch")]
fn known_issue_nor_one_that_has_left_most_of_its_founders_and_lost_every_disk() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    stage.move_to(&NODES[2..]);
    NODES[2..].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    for _ in 0..3 {
        stage.nodes().for_each(|node| stage.offer_topology(node));
        stage.run_for(ms(2000));
        NODES[2..].iter().for_each(|&node| stage.vouch(node));
    }
    stage.run_for(ms(5000));
    assert!(stage.leader(HOME).is_some(), "the shard stays stopped after a vouch");
}

/// Neither follower's loss is outnumbered, so both go on doubting their disks.
#[test]
#[should_panic(expected = "nothing says that a vouch is needed")]
fn known_issue_two_wiped_replicas_whose_leader_stays_in_office_catch_up_or_ask_for_a_vouch() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    NODES[1..3].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.run_for(ms(20_000));
    let role = stage.role(NODES[1]);
    stage.vouch(NODES[1]);
    stage.finish();
    assert_ne!(role, Role::CatchingUp, "nothing says that a vouch is needed");
}
