//! Busy leaders start their rounds on one beat, so that a node syncs all its shards together.

use std::time::Duration;

use tagline_log::{ShardId, Tag};
use tagline_node::Tuning;
use tagline_sim::{Fate, Shape, World, ms};

use crate::harness::{NODES, ORDERS, Stage, Writer};

const SHARDS: [ShardId; 3] = [ShardId(0), ShardId(1), ShardId(2)];
const STEP: Duration = Duration::from_micros(250);

/// Three nodes with the real beat and quick disks, which each lead a shard that has a writer.
fn cluster(tuning: Tuning) -> (Stage, [Writer; 3]) {
    let mut world = World::full_size(Shape { nodes: 3, shards: 3, replicas: 3 }, 1);
    world.retune(tuning);
    world.weather.latency = Duration::from_micros(30);
    world.weather.jitter = Duration::from_micros(20);
    world.weather.disk_time = Duration::from_micros(300);
    world.run_for(ms(5000));
    let mut stage = Stage::around(world);
    let writers = SHARDS.map(|shard| stage.writer(shard));
    (stage, writers)
}

/// Keeps every shard busy for a hundred beats, and counts the first node's syncs.
fn syncs_under_load(stage: &mut Stage, writers: [Writer; 3]) -> u64 {
    let (before, end) = (stage.log_writes(NODES[0]), stage.now() + Tuning::default().beat * 100);
    let mut records = Vec::new();
    while stage.now() < end {
        for (writer, shard) in writers.into_iter().zip(SHARDS) {
            records.push(stage.append(writer, Tag::local(shard, 100, 0)));
        }
        stage.run_for(STEP);
    }
    let syncs = stage.log_writes(NODES[0]) - before;
    stage.run_for(Tuning::default().beat * 3);
    assert!(records.iter().all(|&it| matches!(stage.fate(it), Fate::Saved(_))), "some are held");
    syncs
}

#[test]
fn busy_shards_share_one_sync_for_each_beat_and_idle_ones_set_no_alarm() {
    let (mut stage, writers) = cluster(Tuning::default());
    let syncs = syncs_under_load(&mut stage, writers);
    assert!((95..=125).contains(&syncs), "{syncs} syncs");
    stage.run_for(ms(20));
    for _ in 0..2000 {
        stage.step();
        assert!(NODES[..3].iter().all(|&it| stage.node(it).unwrap().next_flush_at().is_none()));
    }
    stage.finish();

    let (mut stage, writers) = cluster(Tuning { gather_time: Duration::ZERO, ..Tuning::default() });
    assert!(syncs_under_load(&mut stage, writers) > syncs + 50);
}

#[test]
fn full_rounds_halve_the_beat_and_still_share_their_syncs() {
    let tuning = Tuning { least_round_bytes: 100, max_beat_halvings: 1, ..Tuning::default() };
    let (mut stage, writers) = cluster(tuning);
    syncs_under_load(&mut stage, writers);
    let syncs = syncs_under_load(&mut stage, writers);
    assert!((190..=250).contains(&syncs), "{syncs} syncs");
    stage.finish();
}

#[test]
fn clocks_that_disagree_cost_only_syncs() {
    let (mut stage, writers) = cluster(Tuning::default());
    stage.set_clock(NODES[1], 1);
    stage.set_clock(NODES[2], -3_600_001);
    let syncs = syncs_under_load(&mut stage, writers);
    assert!((150..=320).contains(&syncs), "{syncs} syncs");
    stage.set_clock(NODES[2], 0);
    stage.finish();
}

#[test]
fn a_lone_writer_that_waits_for_each_answer_does_not_wait_for_the_beat() {
    let beat = ms(8);
    let (mut stage, [writer, ..]) = cluster(Tuning { beat, ..Tuning::default() });
    let start = stage.now();
    for _ in 0..50 {
        let record = stage.append(writer, ORDERS);
        stage.step_until(|it| it.history.borrow()[record].settled.is_some());
    }
    assert!(stage.now() - start < beat * 50 / 4, "it took {:?}", stage.now() - start);
}

#[test]
fn a_node_logs_each_slow_sync() {
    let (mut stage, [writer, ..]) = cluster(Tuning::default());
    let logged = |stage: &Stage| stage.coverage().count("a sync of the disk was slow");
    stage.save(writer, ORDERS);
    assert_eq!(logged(&stage), 0);
    NODES[..3].iter().for_each(|&node| stage.slow_disk(node, ms(120)));
    stage.save(writer, ORDERS);
    stage.run_for(ms(20));
    assert!(logged(&stage) >= 3);
}
