//! A node that is alive but much worse than its peers loses its leads, and gets them back slowly.
//! When all are as bad, nothing moves.

use std::time::Duration;

use tagline_log::{NodeId, ShardId, Symptom, Tag};
use tagline_node::Tuning;
use tagline_sim::{Shape, World, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const SHARDS: [ShardId; 3] = [ShardId(0), ShardId(1), ShardId(2)];
const SHAPE: Shape = Shape { nodes: 3, shards: 3, replicas: 3 };
const SICK: NodeId = NODES[0];

/// Three nodes that each lead a shard, and a steady writer on each shard.
struct Ward {
    stage: Stage,
    writers: [Writer; 3],
}

impl Ward {
    fn new() -> Self {
        Self::on(Stage::new(SHAPE, None))
    }

    /// The same, with nodes for which this load is a heavy one.
    fn overloaded() -> Self {
        let mut world = World::new(SHAPE, 1);
        world.retune(Tuning { busy_bytes_per_second: 10_000, ..Tuning::tiny() });
        world.run_for(ms(5000));
        Self::on(Stage::around(world))
    }

    fn on(mut stage: Stage) -> Self {
        let writers = SHARDS.map(|shard| stage.writer(shard));
        let mut ward = Self { stage, writers };
        ward.work_for(ms(1000));
        ward
    }

    fn work_for(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 10 {
            for (writer, shard) in self.writers.into_iter().zip(SHARDS) {
                self.stage.append(writer, Tag::local(shard, 100, 0));
            }
            self.stage.run_for(ms(10));
        }
    }

    /// Works until the node leads the shard that prefers it, or another does, and says how long.
    fn work_until_it_leads(&mut self, does: bool) -> Duration {
        let began = self.stage.now();
        while self.stage.leader(SHARDS[0]).map(|leader| leader == SICK) != Some(does) {
            assert!(self.stage.now() < began + ms(40_000), "the lead never moved");
            self.work_for(ms(10));
        }
        self.stage.now() - began
    }

    /// Withholds CPU time from these nodes, and lets a queue of 400 ms build up in front of their links.
    fn starve(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.stage.set_withheld_cpu(node, 25));
        for step in 1..=100 {
            nodes.iter().for_each(|&node| self.stage.slow_link(node, ms(4 * step)));
            self.work_for(ms(10));
        }
    }

    fn terms(&self) -> [u64; 3] {
        SHARDS.map(|shard| self.stage.replica(NODES[1], shard).unwrap().term)
    }

    fn symptoms(&self) -> [Option<Symptom>; 3] {
        [0, 1, 2].map(|at| self.stage.node(NODES[at]).unwrap().status().symptom)
    }

    /// The longest that one of a hundred appends to `shard` takes, one after the other.
    fn longest_commit(&mut self, shard: usize) -> Duration {
        let commit = |_| {
            let began = self.stage.now();
            let record = self.stage.append(self.writers[shard], Tag::local(SHARDS[shard], 100, 0));
            self.stage.step_until(|stage| stage.history.borrow()[record].settled.is_some());
            self.stage.now() - began
        };
        (0..100).map(commit).max().unwrap()
    }
}

#[test]
fn a_node_with_slow_syncs_loses_its_lead_for_as_long_as_they_last_and_longer_each_time() {
    for sync_ms in [10, 50] {
        let mut ward = Ward::new();
        for absence_ms in [10_000, 30_000, 90_000] {
            ward.stage.slow_disk(SICK, ms(sync_ms));
            assert!(ward.work_until_it_leads(false) < ms(1000));
            let terms = ward.terms();
            ward.work_for(ms(6000));
            assert_eq!(ward.symptoms(), [Some(Symptom::SlowDisk), None, None]);
            assert_eq!(ward.terms(), terms);
            ward.stage.slow_disk(SICK, Duration::ZERO);
            ward.work_for(ms(absence_ms));
            assert_eq!(ward.terms(), terms, "it led again within {absence_ms} ms");
            assert!(ward.work_until_it_leads(true) < ms(3000));
        }
        ward.stage.finish();
    }
}

#[test]
fn a_node_whose_disk_stops_hands_over_without_waiting_for_it() {
    let mut ward = Ward::new();
    ward.stage.slow_disk(SICK, ms(3000));
    assert!(ward.work_until_it_leads(false) < ms(600));
    ward.stage.slow_disk(SICK, Duration::ZERO);
    ward.stage.finish();
}

#[test]
fn a_node_that_loses_two_packets_in_a_hundred_loses_its_lead_and_its_peers_are_not_blamed() {
    let mut ward = Ward::new();
    ward.stage.lose_packets(SICK, 0.02);
    assert!(ward.work_until_it_leads(false) < ms(1500));
    ward.work_for(ms(500));
    let terms = ward.terms();
    ward.work_for(ms(10_000));
    assert_eq!(ward.symptoms(), [Some(Symptom::LossyLinks), None, None]);
    assert_eq!(ward.terms(), terms);
    ward.stage.lose_packets(SICK, 0.0);
    ward.work_until_it_leads(true);
    ward.stage.finish();
}

#[test]
fn no_commit_waits_for_a_sick_follower_even_if_that_is_usually_the_quicker() {
    let mut ward = Ward::new();
    ward.stage.lose_packets(SICK, 0.05);
    ward.work_until_it_leads(false);
    ward.work_for(ms(500));
    // An append and its commit take four hops and a sync. One that is held waits up to a tick more.
    assert!(ward.longest_commit(1) < ms(6));
}

#[test]
fn nothing_moves_when_all_disks_are_slow_or_two_of_three() {
    let faults: [fn(&mut Stage); 3] = [
        |stage| stage.weather.disk_time = ms(50),
        |stage| NODES[..3].iter().for_each(|&node| stage.slow_disk(node, ms(150))),
        |stage| NODES[..2].iter().for_each(|&node| stage.slow_disk(node, ms(30))),
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let mut ward = Ward::new();
        let terms = ward.terms();
        fault(&mut ward.stage);
        ward.work_for(ms(15_000));
        assert_eq!((ward.terms(), ward.symptoms()), (terms, [None; 3]), "fault {index}");
    }
}

#[test]
fn a_busy_node_keeps_its_lead_through_long_syncs_and_lost_packets_but_not_if_its_disk_stops() {
    let mut ward = Ward::overloaded();
    let terms = ward.terms();
    ward.stage.slow_disk(SICK, ms(40));
    ward.stage.lose_packets(SICK, 0.02);
    ward.work_for(ms(15_000));
    assert_eq!((ward.terms(), ward.symptoms()), (terms, [None; 3]));
    ward.stage.slow_disk(SICK, ms(3000));
    assert!(ward.work_until_it_leads(false) < ms(1500));
}

#[test]
fn a_busy_node_that_its_host_starves_loses_its_lead_for_long_once_its_commits_are_slow() {
    let mut ward = Ward::overloaded();
    ward.stage.set_withheld_cpu(SICK, 50);
    ward.work_for(ms(4000));
    assert_eq!(ward.symptoms(), [None; 3]);
    ward.starve(&[SICK]);
    let took = ward.work_until_it_leads(false);
    assert!((ms(2000)..ms(5000)).contains(&took), "{took:?}");
    ward.work_for(ms(3000));
    let terms = ward.terms();
    ward.work_for(ms(20_000));
    assert_eq!((ward.terms(), ward.symptoms()), (terms, [Some(Symptom::StarvedOfCpu), None, None]));
    assert!(ward.longest_commit(0) < ms(10));
    ward.stage.slow_link(SICK, Duration::ZERO);
    ward.stage.run_for(ms(100_000));
    assert!(ward.work_until_it_leads(true) < ms(5000));
    ward.stage.finish();
}

#[test]
fn nothing_moves_when_two_nodes_of_three_are_starved() {
    let mut ward = Ward::overloaded();
    let terms = ward.terms();
    ward.starve(&NODES[..2]);
    ward.work_for(ms(8000));
    assert_eq!((ward.terms(), ward.symptoms()), (terms, [None; 3]));
}

#[test]
fn nothing_moves_when_all_links_lose_packets() {
    let mut ward = Ward::new();
    let terms = ward.terms();
    NODES[..3].iter().for_each(|&node| ward.stage.lose_packets(node, 0.01));
    ward.work_for(ms(8000));
    assert_eq!(ward.terms(), terms);
    ward.work_for(ms(15_000));
    assert_eq!((ward.terms(), ward.symptoms()), (terms, [None; 3]));
}

#[test]
fn a_node_with_a_slow_link_loses_its_lead_within_two_seconds_and_for_as_long_as_that_lasts() {
    for delay_ms in [30, 120] {
        let mut ward = Ward::new();
        ward.stage.slow_link(SICK, ms(delay_ms));
        assert!(ward.work_until_it_leads(false) < ms(2000));
        ward.work_for(ms(1000));
        let terms = ward.terms();
        ward.work_for(ms(15_000));
        assert!(matches!(ward.symptoms(), [Some(Symptom::SlowLinks(_)), None, None]));
        assert_eq!(ward.terms(), terms);
        assert!(ward.longest_commit(0) < ms(10));
        ward.stage.slow_link(SICK, Duration::ZERO);
        assert!((ms(9000)..ms(15_000)).contains(&ward.work_until_it_leads(true)));
        ward.stage.finish();
    }
}

#[test]
fn a_busy_node_keeps_its_lead_through_a_queue_on_its_link_only_for_some_seconds() {
    let mut ward = Ward::overloaded();
    ward.stage.slow_link(SICK, ms(40));
    assert!((ms(5000)..ms(8000)).contains(&ward.work_until_it_leads(false)));
}

#[test]
fn nothing_moves_when_all_links_are_slow_or_those_of_two_nodes_of_three() {
    for count in [2, 3] {
        let mut ward = Ward::new();
        let terms = ward.terms();
        NODES[..count].iter().for_each(|&node| ward.stage.slow_link(node, ms(40)));
        ward.work_for(ms(8000));
        assert_eq!((ward.terms(), ward.symptoms()), (terms, [None; 3]), "{count} are slow");
    }
}

/// The symptoms and the term after so long, in a lone group whose followers exchange no messages.
fn lone_group_after(time: Duration, lossy: &[NodeId], share: f64) -> ([Option<Symptom>; 3], u64) {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let term = |stage: &Stage| stage.replica(NODES[0], HOME).unwrap().term;
    let first_term = term(&stage);
    lossy.iter().for_each(|&node| stage.lose_packets(node, share));
    for _ in 0..time.as_millis() / 5 {
        stage.append(writer, ORDERS);
        stage.run_for(ms(5));
    }
    let symptoms = [0, 1, 2].map(|at| stage.node(NODES[at]).unwrap().status().symptom);
    (symptoms, term(&stage) - first_term)
}

#[test]
fn a_leader_is_not_blamed_for_loss_on_all_links_although_only_its_own_are_in_use() {
    assert_eq!(lone_group_after(ms(20_000), &NODES[..3], 0.01), ([None; 3], 0));
}

#[test]
fn a_follower_is_blamed_for_its_loss_although_it_uses_only_one_link() {
    let symptoms = [None, Some(Symptom::LossyLinks), None];
    assert_eq!(lone_group_after(ms(3000), &NODES[1..2], 0.02), (symptoms, 0));
}

#[test]
fn a_node_with_one_shard_stays_sick_although_as_a_follower_it_hears_only_its_leader() {
    let faults: [fn(&mut Stage); 3] = [
        |stage| stage.slow_disk(SICK, ms(20)),
        |stage| stage.lose_packets(SICK, 0.02),
        |stage| stage.slow_link(SICK, ms(40)),
    ];
    for fault in faults {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        fault(&mut stage);
        let leaders = [(); 8].map(|()| {
            for _ in 0..400 {
                stage.append(writer, ORDERS);
                stage.run_for(ms(5));
            }
            stage.leader(HOME).and_then(|leader| stage.replica(leader, HOME)).map(|it| it.term)
        });
        assert_ne!(stage.leader(HOME), Some(SICK));
        assert_eq!(leaders, [leaders[0]; 8]);
    }
}

impl Ward {
    /// Stops these nodes for 80 ms of each 100, as a CPU quota of a fifth does.
    fn throttle(&mut self, nodes: &[NodeId], time: Duration) {
        for _ in 0..time.as_millis() / 100 {
            nodes.iter().for_each(|&node| self.stage.pause(node));
            self.work_for(ms(80));
            nodes.iter().for_each(|&node| self.stage.resume(node));
            self.work_for(ms(20));
        }
    }
}

#[test]
fn a_node_that_is_often_paused_loses_its_lead_within_two_seconds_however_busy_it_is() {
    for mut ward in [Ward::new(), Ward::overloaded()] {
        ward.throttle(&[SICK], ms(2000));
        assert_eq!(ward.stage.leader(SHARDS[0]), Some(NODES[1]));
        let terms = ward.terms();
        ward.throttle(&[SICK], ms(15_000));
        assert_eq!(
            (ward.terms(), ward.symptoms()),
            (terms, [Some(Symptom::StarvedOfCpu), None, None])
        );
        assert!((ms(10_000)..ms(15_000)).contains(&ward.work_until_it_leads(true)));
        ward.stage.finish();
    }
}

#[test]
fn nothing_moves_when_all_nodes_are_often_paused_or_two_of_three() {
    for count in [2, 3] {
        let mut ward = Ward::new();
        let terms = ward.terms();
        ward.throttle(&NODES[..count], ms(8000));
        assert_eq!((ward.terms(), ward.symptoms()), (terms, [None; 3]), "{count} are paused");
    }
}

/// The driver does not blame a node for its clients' silence during such an outage.
#[test]
fn only_a_node_that_has_long_been_without_leaders_takes_itself_for_cut_off() {
    let mut stage = Stage::group(3);
    let cut_off = |stage: &Stage| {
        NODES[..3].iter().map(|&it| stage.node(it).unwrap().is_cut_off()).collect::<Vec<_>>()
    };
    stage.isolate(NODES[0]);
    stage.run_for(ms(1000));
    assert_eq!(cut_off(&stage), [false; 3]);
    stage.run_for(ms(3000));
    assert_eq!(cut_off(&stage), [true, false, false]);
    stage.heal();
    stage.run_for(ms(1000));
    assert_eq!(cut_off(&stage), [false; 3]);
    stage.finish();
}
