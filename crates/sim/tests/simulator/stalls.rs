//! Stalls that keep coming must not keep changing the leader, and what guards against that must not
//! slow an ordinary failover or restart.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_sim::{Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

/// A group with a steady writer, which counts the shard's leaders.
struct Watch {
    stage: Stage,
    writer: Writer,
    term: u64,
    changes: u32,
}

impl Watch {
    fn new(replicas: u32) -> Self {
        let mut stage = Stage::group(replicas);
        let writer = stage.writer(HOME);
        let mut watch = Self { stage, writer, term: 0, changes: 0 };
        watch.work_for(ms(100));
        Self { changes: 0, ..watch }
    }

    fn work_for(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 50 {
            self.stage.append(self.writer, ORDERS);
            self.stage.run_for(ms(50));
            let leader = self.stage.leader(HOME).and_then(|it| self.stage.replica(it, HOME));
            if let Some(leader) = leader.filter(|it| it.term > self.term) {
                (self.term, self.changes) = (leader.term, self.changes + 1);
            }
        }
    }

    /// For a minute and a half, whenever the preferred replica has led for a while, `harm` strikes.
    fn plague_the_preferred(&mut self, harm: impl Fn(&mut Self)) {
        while self.stage.now() < ms(90_000) {
            self.work_for(ms(100));
            if self.stage.leader(HOME) == Some(NODES[0]) {
                self.work_for(ms(1500));
                harm(self);
            }
        }
    }

    /// For a minute and a half, nothing gets through for up to 900 ms in every few seconds.
    fn plague_the_network(&mut self) {
        let mut rng = StdRng::seed_from_u64(1);
        while self.stage.now() < ms(90_000) {
            self.work_for(ms(rng.random_range(1000..3000)));
            NODES.into_iter().for_each(|node| self.stage.isolate(node));
            self.work_for(ms(rng.random_range(200..900)));
            self.stage.heal();
        }
    }
}

/// How long it takes until the preferred replica leads, or until another does.
fn time_until_preferred_leads(stage: &mut Stage, does: bool) -> Duration {
    let began = stage.now();
    let is_so =
        |it: &mut tagline_sim::World| it.leader(HOME).map(|it| it == NODES[0]) == Some(does);
    assert!(stage.run_until(ms(35_000), is_so), "the lead never moved");
    stage.now() - began
}

#[test]
fn a_preferred_replica_that_stalls_whenever_it_leads_is_tried_less_and_less_often() {
    let mut watch = Watch::new(3);
    watch.plague_the_preferred(|watch| {
        watch.stage.pause(NODES[0]);
        watch.work_for(ms(700));
        watch.stage.resume(NODES[0]);
    });
    assert!(watch.changes <= 12, "{} new leaders", watch.changes);
    time_until_preferred_leads(&mut watch.stage, true);
    watch.stage.finish();
}

#[test]
fn and_so_is_one_whose_disk_then_crawls() {
    let mut watch = Watch::new(3);
    watch.plague_the_preferred(|watch| {
        watch.stage.slow_disk(NODES[0], ms(600));
        watch.work_for(ms(700));
        watch.stage.slow_disk(NODES[0], Duration::ZERO);
    });
    assert!(watch.changes <= 12, "{} new leaders", watch.changes);
    watch.stage.finish();
}

#[test]
fn a_group_learns_to_sit_out_stalls_of_the_whole_network_and_is_quick_again_after_them() {
    let mut watch = Watch::new(5);
    watch.plague_the_network();
    assert!(watch.changes <= 15, "{} new leaders", watch.changes);

    watch.stage.run_for(ms(40_000));
    watch.stage.stop(NODES[0], Stop::PowerCut);
    assert!(time_until_preferred_leads(&mut watch.stage, false) < ms(400));
}

#[test]
fn a_leader_that_fails_alone_is_replaced_as_quickly_the_sixth_time_as_the_first() {
    let mut stage = Stage::group(3);
    for _ in 0..6 {
        stage.run_for(ms(3000));
        stage.pause(NODES[0]);
        assert!(time_until_preferred_leads(&mut stage, false) < ms(400));
        stage.run_for(ms(500));
        stage.resume(NODES[0]);
        time_until_preferred_leads(&mut stage, true);
    }
}

#[test]
fn a_replica_that_restarts_gets_its_lead_back_promptly_however_often_that_happens() {
    let mut stage = Stage::group(3);
    for how in [Some(Stop::Kill), Some(Stop::PowerCut), None].repeat(3) {
        stage.run_for(ms(3000));
        match how {
            Some(how) => stage.stop(NODES[0], how),
            None => stage.step_down(NODES[0]),
        }
        assert!(time_until_preferred_leads(&mut stage, false) < ms(400));
        stage.run_for(ms(500));
        stage.restart(NODES[0], |_| {});
        assert!(time_until_preferred_leads(&mut stage, true) < ms(2500));
    }
}
