//! Timeouts may affect speed only: a cluster that is slower than all of them should still get its
//! work done.

use tagline_log::NodeId;
use tagline_sim::{Fate, Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn elect_and_save(mut stage: Stage) {
    stage.stop(NODES[0], Stop::PowerCut);
    let writer = stage.writer(HOME);
    for _ in 0..5 {
        stage.save(writer, ORDERS);
    }
}

#[test]
fn a_leader_is_elected_although_every_fsync_outlasts_the_election_timeout() {
    let mut stage = Stage::group(3);
    NODES[..3].iter().for_each(|&node| stage.slow_disk(node, ms(450)));
    elect_and_save(stage);
}

#[test]
fn and_although_every_round_trip_does() {
    let mut stage = Stage::group(3);
    stage.weather.latency = ms(250);
    elect_and_save(stage);
}

#[test]
fn a_leader_is_elected_although_every_round_trip_takes_six_seconds() {
    let mut stage = Stage::group(3);
    stage.weather.latency = ms(3000);
    stage.restart(NODES[0], |_| {});
    let is_ever_led = (0..6000).any(|_| {
        stage.run_for(ms(100));
        stage.leader(HOME).is_some()
    });
    stage.weather.latency = ms(1);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.finish();
    assert!(is_ever_led, "no leader is ever elected");
}

#[test]
fn a_busy_shard_hardly_waits_for_a_follower_that_stalls_whichever_was_ahead() {
    stall_each_follower(Stage::group(3));
}

#[test]
fn nor_does_it_if_its_followers_are_so_far_that_entries_are_held_back() {
    let mut stage = Stage::group(3);
    stage.weather.latency = ms(1);
    stage.run_for(ms(3000));
    stall_each_follower(stage);
}

#[test]
fn nor_if_they_are_so_near_that_none_are() {
    let mut stage = Stage::group(3);
    stage.weather.latency = ms(1) / 20;
    stage.run_for(ms(3000));
    stall_each_follower(stage);
}

fn stall_each_follower(mut stage: Stage) {
    let writer = stage.writer(HOME);
    for stalled in [NODES[1], NODES[2], NODES[1]] {
        let mut records = Vec::new();
        for beat in 0..200 {
            if beat == 100 {
                stage.pause(stalled);
            }
            records.push(stage.append(writer, ORDERS));
            stage.run_for(ms(1));
            let oldest = records.len().checked_sub(30).map(|at| stage.fate(records[at]));
            assert!(oldest.is_none_or(|fate| matches!(fate, Fate::Saved(_))), "at {beat} ms");
        }
        stage.resume(stalled);
    }
    stage.finish();
}

/// Freezes these nodes, just after they have warned of long work.
fn strained(nodes: &[NodeId]) -> Stage {
    let mut stage = Stage::group(3);
    stage.run_for(ms(100));
    nodes.iter().for_each(|&node| stage.strain(node));
    stage.run_for(ms(5));
    nodes.iter().for_each(|&node| stage.pause(node));
    stage
}

#[test]
fn a_leader_keeps_its_term_through_a_silence_that_it_or_its_followers_have_warned_of() {
    for nodes in [&NODES[..1], &NODES[1..3]] {
        let mut stage = strained(nodes);
        let term = stage.replica(NODES[0], HOME).unwrap().term;
        stage.run_for(ms(600));
        nodes.iter().for_each(|&node| stage.resume(node));
        stage.run_for(ms(1000));
        assert_eq!(stage.replica(NODES[0], HOME).unwrap().term, term);
    }
}

#[test]
fn a_warning_saves_neither_a_leader_that_stays_silent_nor_one_that_dies() {
    let mut stage = strained(&NODES[..1]);
    stage.run_for(ms(1500));
    assert!(stage.leader(HOME).is_some_and(|leader| leader != NODES[0]));

    let mut stage = strained(&NODES[..1]);
    stage.stop(NODES[0], Stop::Kill);
    stage.run_for(ms(150));
    assert!(stage.leader(HOME).is_some());
}

/// Raft takes one message out of a full window for each heartbeat that is answered.
#[test]
fn a_follower_whose_acknowledgements_were_lost_gets_entries_again_at_its_next_heartbeat() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    let leader = stage.leader(HOME).unwrap();
    let follower = NODES.into_iter().find(|&node| node != leader).unwrap();
    stage.cut(follower, leader);
    for _ in 0..100 {
        stage.save(writer, ORDERS);
    }
    stage.heal();
    stage.run_for(ms(300));
    let applied = |node| stage.replica(node, HOME).unwrap().applied;
    assert_eq!(applied(follower), applied(leader));
    stage.finish();
}
