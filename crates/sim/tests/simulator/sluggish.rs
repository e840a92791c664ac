//! Timeouts may affect speed only: a cluster that is slower than all of them still gets its work done.

use tagline_sim::{Stop, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage};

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
