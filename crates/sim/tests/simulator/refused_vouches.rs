//! When `tagline node vouch` goes ahead without `--force`.

use tagline_log::{NodeId, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage};

/// Does what the command does. Gives the shard for whose sake it refuses, and whom that waits for.
fn try_to_vouch(stage: &mut Stage, node: NodeId) -> Option<(ShardId, Vec<NodeId>)> {
    let status = stage.node(node).unwrap().status();
    let refusal = status.endangered_by_vouch().map(|it| (it.shard, it.waiting_for.clone()));
    if refusal.is_none() {
        stage.vouch(node);
    }
    stage.run_for(ms(3000));
    refusal
}

fn start(stage: &mut Stage, nodes: &[NodeId]) {
    for &node in nodes {
        stage.start(node).unwrap();
        stage.offer_topology(node);
    }
    stage.run_for(ms(2000));
}

/// Shard 0 is on nodes 1, 2 and 3, and shard 1 on nodes 2, 3 and 4. Node 3 lacks a record of shard 1.
/// Every node is off, and the first two have lost their disks.
fn two_disks_lost() -> Stage {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
    let writers = [HOME, ShardId(1)].map(|shard| stage.writer(shard));
    stage.save(writers[0], ORDERS);
    stage.run_for(ms(500));
    stage.isolate(NODES[2]);
    stage.save(writers[1], Tag::local(ShardId(1), 100, 0));
    writers.into_iter().for_each(|writer| stage.kill(writer.user));
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    NODES[..2].iter().for_each(|&node| stage.disk(node).wipe());
    stage
}

#[test]
fn a_vouch_for_a_stranded_shard_does_not_give_up_what_another_shards_silent_peer_has() {
    let mut stage = two_disks_lost();
    start(&mut stage, &NODES[..3]);
    assert_eq!(stage.role(NODES[1]), Role::Stranded);
    assert_eq!(try_to_vouch(&mut stage, NODES[1]), Some((ShardId(1), vec![NODES[3]])));
    start(&mut stage, &NODES[3..4]);
    assert_eq!(try_to_vouch(&mut stage, NODES[1]), None, "every peer has answered");
    stage.finish();
}

/// The operator stops the nodes to back up their folders, as the guide asks, and starts them again.
#[test]
fn nor_does_one_that_is_given_after_a_restart_before_any_replica_is_stranded_again() {
    let mut stage = two_disks_lost();
    start(&mut stage, &NODES[..3]);
    assert_eq!(stage.role(NODES[1]), Role::Stranded, "`status` advises a vouch");
    NODES[..3].iter().for_each(|&node| stage.stop(node, Stop::Kill));
    start(&mut stage, &NODES[1..3]);
    for node in [NODES[2], NODES[1]] {
        try_to_vouch(&mut stage, node);
    }
    assert_eq!(stage.leader(ShardId(1)), None, "the shard goes on without an acknowledged record");
    start(&mut stage, &[NODES[0], NODES[3]]);
    assert_eq!(try_to_vouch(&mut stage, NODES[1]), None);
    stage.finish();
}

#[test]
fn a_disk_may_be_vouched_for_beside_a_silent_peer_unless_one_of_its_shards_was_rolled_back() {
    let mut stage = two_disks_lost();
    start(&mut stage, &NODES[1..3]);
    let mut status = stage.node(NODES[2]).unwrap().status();
    assert!(status.replicas.iter().all(|it| !it.waiting_for.is_empty()));
    assert_eq!(status.endangered_by_vouch(), None, "the disk may be current");
    status.replicas[0].is_rolled_back = true;
    status.replicas[0].leader = Some(NODES[2]);
    assert_eq!(status.endangered_by_vouch().map(|it| it.shard), Some(ShardId(1)));
}
