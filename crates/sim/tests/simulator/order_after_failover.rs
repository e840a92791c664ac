//! How far the log's total order can be from the order of real time.

use tagline_log::{ReadSpec, ShardId, Tag};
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
