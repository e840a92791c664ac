//! `tagline clock accept` gives up no more than the operator meant.

use tagline_log::{ClockNotice, NodeId, Placement, ShardId};
use tagline_metadata::status::check_clocks_agree;
use tagline_sim::{Shape, Stop, World, ms};

use crate::harness::{HOME, NODES, Stage};

#[test]
fn idle_shards_agree_on_right_clocks_however_long_after_an_outage() {
    for outage_ms in [3 * 3_600_000, 8 * 86_400_000] {
        let mut stage = Stage::new(Shape { nodes: 5, shards: 4, replicas: 3 }, None);
        stage.run_for(ms(3000));
        stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
        for node in stage.nodes() {
            stage.set_clock(node, outage_ms);
            stage.start(node).unwrap();
            stage.run_for(ms(40_000));
        }
        stage.run_for(ms(330_000));
        // This renews one shard's reading, while the others stay idle.
        stage.writer(HOME);
        let doubts = Vec::from_iter(stage.topology().shards.keys().map(|&shard| {
            let led = stage.replica(stage.leader(shard).unwrap(), shard).unwrap();
            match led.clock_notice {
                Some(ClockNotice::CatchingUp(skew)) => (shard, skew),
                _ => (shard, led.clock_skew.unwrap()),
            }
        }));
        assert_eq!(check_clocks_agree(&doubts), Ok(()));
    }
}

/// The cluster was off for eight days. `status` shows that figure, "on shard 0 and 1 more".
#[test]
fn accepting_one_shards_right_clocks_does_not_accept_anothers_wrong_ones() {
    const DAY_MS: i64 = 86_400_000;
    let (other, theirs) = (ShardId(1), [4, 5, 6].map(NodeId));
    let mut topology = World::new(Shape { nodes: 6, shards: 2, replicas: 3 }, 1).topology().clone();
    topology.shards.insert(HOME, Placement::new(NODES[..3].to_vec()));
    topology.shards.insert(other, Placement::new(theirs.to_vec()));
    let mut stage = Stage::around(World::with_topology(topology, 1));
    stage.run_for(ms(3000));
    for node in stage.nodes() {
        stage.stop(node, Stop::PowerCut);
        stage.set_clock(node, if theirs.contains(&node) { 365 * DAY_MS } else { 8 * DAY_MS });
        stage.start(node).unwrap();
    }
    let skew = |stage: &Stage, shard| stage.replica(stage.leader(shard)?, shard)?.clock_skew;
    let accept = |stage: &mut Stage| {
        stage.run_for(ms(3000));
        let doubts = [HOME, other].map(|shard| (shard, skew(stage, shard).unwrap()));
        if check_clocks_agree(&doubts).is_ok() {
            stage.accept_clocks_from_now_on();
        }
        stage.run_for(ms(3000));
    };
    accept(&mut stage);
    assert!(skew(&stage, other).is_some(), "a time that is a year ahead was accepted");

    theirs.into_iter().for_each(|node| stage.set_clock(node, 8 * DAY_MS + 30_000));
    accept(&mut stage);
    assert_eq!([HOME, other].map(|shard| skew(&stage, shard)), [None, None]);
}
