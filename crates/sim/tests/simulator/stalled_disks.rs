//! One replica's stalled disk delays nothing, even if it is the leader's, and a power cut then loses nothing.

use std::time::Duration;

use tagline_log::{NodeId, Query, ReadSpec, Tag};
use tagline_sim::{Fate, RecordId, Shape, Stop, World, ms};
use tagline_store::IoClass;

use crate::harness::{HOME, NODES, ORDERS, Stage};

const LEADER: NodeId = NODES[0];
const BULK: Tag = Tag::local(HOME, 101, 0);
/// Too short to cost a leader its lead.
const STALL: Duration = ms(90);

impl Stage {
    fn stall_logs(&mut self, node: NodeId) {
        self.stall_disk(node, &[IoClass::Log, IoClass::Values], STALL);
    }

    fn is_saved(&self, record: RecordId) -> bool {
        matches!(self.fate(record), Fate::Saved(_) | Fate::Published(_))
    }
}

#[test]
fn appends_pushes_reads_and_queries_do_not_wait_for_any_one_disk() {
    for stalled in &NODES[..3] {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        let follower = stage.read(ReadSpec::new([ORDERS, BULK]));
        stage.run_for(ms(50));
        let began = stage.now();
        stage.stall_logs(*stalled);

        // More entries than may be in flight, of which the last is large enough for a value log.
        for _ in 0..4 {
            stage.save(writer, ORDERS);
        }
        let large = stage.client(writer.user).publish(&[((BULK, 1, 400), None)])[0];
        stage.step_until(|it| it.is_saved(large));
        let latecomer = stage.read(ReadSpec::new([ORDERS, BULK]));
        stage.client(writer.user).call(HOME, Query::Last(BULK));
        stage.wait_for("the answer", |it| it.client(writer.user).is_settled());
        stage.step_until(|it| [follower, latecomer].iter().all(|&read| it.seen(read).len() == 5));

        assert!(stage.now() < began + STALL, "it waited for the disk of node {stalled}");
        assert_eq!(stage.node(LEADER).unwrap().is_ahead_of_disk(), *stalled == LEADER);
        assert_eq!(stage.coverage().count("damaged"), 0);
        stage.finish();
    }
}

#[test]
fn a_leader_does_not_count_its_own_copy_before_it_is_synced() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    NODES[..2].iter().for_each(|&node| stage.stall_logs(node));
    let record = stage.append(writer, ORDERS);
    stage.run_for(STALL - ms(1));
    assert!(!stage.is_saved(record));
    stage.run_for(ms(20));
    assert!(stage.is_saved(record));
}

#[test]
fn what_a_leader_has_answered_and_not_synced_outlives_a_power_cut() {
    for cut in [&NODES[..1], &NODES[..3]] {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        stage.stall_logs(LEADER);
        for _ in 0..4 {
            stage.save(writer, ORDERS);
        }
        let answered = stage.replica(LEADER, HOME).unwrap().last_applied.end;
        cut.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        assert_eq!(stage.coverage().count("a leader ends ahead of its disk"), 1);
        cut.iter().for_each(|&node| stage.start(node).unwrap());
        stage.run_for(ms(5000));
        assert!(stage.replica(LEADER, HOME).unwrap().last_applied.end > answered);
        assert_eq!(
            stage.coverage().count("damaged") + stage.coverage().count("stopped serving"),
            0
        );
        stage.finish();
    }
}

#[test]
fn a_leader_gets_only_a_little_ahead_of_its_disk() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stall_logs(LEADER);
    // The limit is 8 KiB here.
    let append = |_| {
        stage.run_for(ms(4));
        stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 1000)])
    };
    let records = Vec::from_iter((0..20).map(append));
    let saved = records.iter().filter(|&&it| stage.is_saved(it)).count();
    assert!((5..=8).contains(&saved), "{saved} were saved");
    stage.run_for(ms(100));
    assert!(records.iter().all(|&it| stage.is_saved(it)));
    stage.finish();
}

#[test]
fn a_leader_whose_disk_stalls_stops_keeping_a_distant_follower_waiting() {
    let mut stage = Stage::around(World::full_size(Shape { nodes: 3, shards: 1, replicas: 3 }, 1));
    stage.weather.latency = ms(1);
    (stage.weather.jitter, stage.weather.disk_time) = (Duration::ZERO, Duration::from_micros(100));
    stage.run_for(ms(3000));
    let writer = stage.writer(HOME);
    // The leader counts on itself and the quicker follower, which is nearly always an entry ahead.
    stage.slow_disk(NODES[2], Duration::from_micros(1500));
    let append_for = |stage: &mut Stage, time: Duration| {
        let append = |_| {
            stage.run_for(ms(1));
            (stage.now(), stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 20)]))
        };
        Vec::from_iter((0..time.as_millis()).map(append))
    };
    append_for(&mut stage, ms(50));
    stage.stall_logs(LEADER);
    // The first commit of the stall waits for a tick.
    append_for(&mut stage, ms(15));
    let records = append_for(&mut stage, ms(30));
    append_for(&mut stage, ms(25));
    let wait = |(sent, record): (Duration, RecordId)| {
        stage.history.borrow()[record].settled.unwrap() - sent
    };
    let waits = Vec::from_iter(records.into_iter().map(wait));
    assert!(waits.iter().all(|&it| it < ms(10)), "{waits:?}");
}
