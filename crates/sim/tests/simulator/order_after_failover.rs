//! How far the log's total order can be from the order of real time.

use tagline_log::{MAX_STAMP_LEAD, NodeId, ReadSpec, ShardId, Tag};
use tagline_sim::{Shape, ms};

use crate::harness::{HOME, ORDERS, Stage};

#[test]
fn only_just_after_a_failover_does_a_record_follow_a_later_one_of_another_shard() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 3, replicas: 3 }, None);
    let others =
        [1, 2].map(|it| (stage.writer(ShardId(it)), Tag::local(ShardId(it), 101, it.into())));
    let writer = stage.writer(HOME);
    // A leader raises its ceiling only for a reader in the total order, such as a job.
    stage.read(ReadSpec::new([ORDERS, others[0].1, others[1].1]));
    let is_reversed = |stage: &mut Stage| {
        let earlier = stage.save(writer, ORDERS);
        stage.run_for(ms(100));
        others.iter().any(|&(other, tag)| stage.save(other, tag) < earlier)
    };
    assert!(!is_reversed(&mut stage));
    let leader = stage.leader(HOME).unwrap();
    stage.restart(leader, |_| {});
    assert!(is_reversed(&mut stage));
    stage.run_for(ms(5000));
    assert!(!is_reversed(&mut stage));
    stage.finish();
}

#[test]
fn a_burst_of_elections_takes_stamps_no_further_ahead_than_a_single_one() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    let tags = [ORDERS, Tag::local(ShardId(1), 101, 1)];
    let writers = [HOME, ShardId(1)].map(|shard| stage.writer(shard));
    stage.read(ReadSpec::new(tags));
    let (first, began) = (stage.save(writers[0], ORDERS), stage.now());
    for _ in 0..10 {
        let leader = stage.leader(HOME).unwrap();
        stage.step_down(leader);
        stage.wait_for("another leader", |it| it.leader(HOME).is_some_and(|new| new != leader));
        for (writer, tag) in [0, 1, 0, 1].map(|it| (writers[it], tags[it])) {
            let saved = stage.save(writer, tag);
            let latest = stage.now() - began + MAX_STAMP_LEAD;
            assert!(saved.stamp <= first.stamp.plus(latest.as_nanos() as u64));
            stage.run_for(ms(20));
        }
    }
    assert!(stage.replica(NodeId(1), HOME).unwrap().term > 10, "there were too few elections");
    stage.finish();
}

#[test]
fn nodes_that_are_all_about_to_stop_do_not_pass_the_lead_round() {
    let mut stage = Stage::group(3);
    stage.run_for(ms(1000));
    let term = |stage: &Stage| stage.replica(NodeId(1), HOME).unwrap().term;
    let first_term = term(&stage);
    for _ in 0..100 {
        stage.nodes().for_each(|node| stage.step_down(node));
        stage.run_for(ms(50));
    }
    assert!(term(&stage) <= first_term + 1, "{} elections", term(&stage) - first_term);
    stage.finish();
}
