//! When `tagline node vouch` goes ahead without `--force`.

use tagline_log::{NodeId, ReadSpec, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage, Writer};

/// Does what the command does. Gives the shard for whose sake it refuses, and whom that waits for.
fn try_to_vouch(stage: &mut Stage, node: NodeId) -> Option<(ShardId, Vec<NodeId>)> {
    let status = stage.node(node).unwrap().status();
    let refusal = status.endangered_by_vouch().map(|it| (it.shard, it.waiting_for.clone()));
    stage.vouch_if_safe(node);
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
    (status.replicas[0].leader, status.replicas[0].role) = (Some(NODES[2]), Role::Leader);
    assert_eq!(status.endangered_by_vouch().map(|it| it.shard), Some(ShardId(1)));
}

/// The command looks at the node first, and may then spend a second on peers that do not answer.
#[test]
fn a_vouch_is_refused_if_the_only_copy_has_fallen_silent_since_the_command_looked() {
    let mut stage = Stage::group(3);
    let ([leader, wiped, laggard, ..], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    stage.run_for(ms(500));
    stage.cut(leader, laggard);
    stage.save(writer, ORDERS);
    stage.restart(wiped, |disk| disk.wipe());
    stage.offer_topology(wiped);
    stage.step_until(|it| it.replica(wiped, HOME).is_some_and(|it| it.role != Role::Returning));
    stage.isolate(leader);
    assert_eq!(stage.node(wiped).unwrap().status().endangered_by_vouch(), None);
    stage.run_for(ms(1000));
    stage.vouch_if_safe(wiped);
    stage.run_for(ms(3000));
    stage.finish();
}

#[test]
fn a_wiped_replica_refuses_a_vouch_while_it_waits_for_the_node_that_it_still_takes_for_its_leader()
{
    let mut stage = Stage::group(3);
    let ([leader, wiped, ..], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    NODES[1..3].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.run_for(ms(3000));
    stage.step_until(|it| it.replica(wiped, HOME).unwrap().waiting_for.contains(&leader));
    assert_eq!(stage.replica(wiped, HOME).unwrap().leader, Some(leader));
    stage.vouch_if_safe(wiped);
    stage.step_until(|it| it.replica(wiped, HOME).unwrap().waiting_for.is_empty());
    assert!(stage.replica(wiped, HOME).unwrap().has_lost, "the vouch was taken");
    assert_eq!(try_to_vouch(&mut stage, wiped), None, "the leader has answered");
    stage.finish();
}

#[test]
fn a_crashed_replica_whose_peer_is_gone_for_good_is_vouched_for_without_force() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.stop(NODES[2], Stop::PowerCut);
    stage.restart(NODES[1], |_| {});
    stage.run_for(ms(3000));
    assert_eq!(stage.role(NODES[1]), Role::Returning);
    assert_eq!(try_to_vouch(&mut stage, NODES[1]), None);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
}

#[test]
fn a_shard_that_late_mounts_have_stopped_waits_for_its_only_copy_despite_a_vouch() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    let mut old_disks = Vec::new();
    stage.run_for(ms(500));
    for &node in &NODES[3..] {
        stage.restart(node, |disk| old_disks.push((node, disk.snapshot())));
    }
    stage.move_to(&[NODES[3], NODES[2], NODES[4]]);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(500));
    NODES[2..].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    old_disks.iter().for_each(|(node, old)| stage.disk(*node).restore(old));
    start(&mut stage, &NODES[2..]);
    assert_eq!(stage.role(NODES[3]), Role::Stranded, "`status` advises a vouch");
    NODES[2..].iter().for_each(|&node| stage.stop(node, Stop::Kill));
    start(&mut stage, &NODES[3..]);
    NODES[3..].iter().for_each(|&node| drop(try_to_vouch(&mut stage, node)));
    assert_eq!(stage.leader(HOME), None, "the shard goes on without its only copy");
    start(&mut stage, &NODES[2..3]);
    stage.wait_for("an answer", |it| !it.replica(NODES[3], HOME).unwrap().awaits_only_copy);
    assert_eq!(try_to_vouch(&mut stage, NODES[3]), None);
    stage.finish();
}

/// Only the peers' answers show such a loss, and one of those peers stays off after the restart.
#[test]
fn a_vouch_is_refused_after_a_restart_if_late_mounts_had_stopped_another_shard() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 2, replicas: 3 }, None);
    let mut old_disks = Vec::new();
    stage.run_for(ms(500));
    for &node in &NODES[3..] {
        stage.restart(node, |disk| old_disks.push((node, disk.snapshot())));
    }
    stage.move_to(&[NODES[3], NODES[2], NODES[4]]);
    let writer = stage.writer(ShardId(1));
    stage.run_for(ms(500));
    stage.isolate(NODES[2]);
    stage.save(writer, Tag::local(ShardId(1), 100, 0));
    stage.kill(writer.user);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    old_disks.iter().for_each(|(node, old)| stage.disk(*node).restore(old));
    start(&mut stage, &NODES[2..]);
    assert_eq!(stage.role(NODES[3]), Role::Stranded, "`status` advises a vouch");
    assert_eq!(try_to_vouch(&mut stage, NODES[3]), Some((ShardId(1), vec![NODES[1]])));
    NODES[2..].iter().for_each(|&node| stage.stop(node, Stop::Kill));
    start(&mut stage, &NODES[2..4]);
    NODES[2..4].iter().for_each(|&node| drop(try_to_vouch(&mut stage, node)));
    assert_eq!(stage.leader(ShardId(1)), None, "the shard goes on without an acknowledged record");
}

/// A node does not store a milestone, and finds that it lacks one only as the shard's leader.
#[test]
#[should_panic(expected = "the shard goes on without an acknowledged record")]
fn known_issue_a_vouch_is_refused_after_a_restart_if_another_shard_was_rolled_back() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
    let (other, restored) = (ShardId(1), &NODES[1..4]);
    stage.run_for(ms(500));
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    let backups = Vec::from_iter(restored.iter().map(|&it| (it, stage.disk(it).snapshot())));
    start(&mut stage, &NODES[..4]);
    for (shard, tag) in [(HOME, ORDERS), (other, Tag::local(other, 100, 0))] {
        let writer = stage.writer(shard);
        stage.save(writer, tag);
        stage.kill(writer.user);
    }
    stage.run_for(ms(500));
    let milestone = stage.replica(stage.leader(other).unwrap(), other).unwrap().last_applied;
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    backups.iter().for_each(|(node, old)| stage.disk(*node).restore(old));
    start(&mut stage, restored);
    restored.iter().for_each(|&node| stage.tell_milestone(node, other, milestone));
    stage.wait_for("node 2 to lead", |it| it.leader(other) == Some(NODES[1]));
    stage.run_for(ms(500));
    assert!(stage.replica(NODES[1], other).unwrap().is_rolled_back, "`status` advises a vouch");
    assert_eq!(try_to_vouch(&mut stage, NODES[1]), Some((HOME, vec![NODES[0]])));
    restored.iter().for_each(|&node| stage.stop(node, Stop::Kill));
    start(&mut stage, &NODES[1..3]);
    NODES[1..3].iter().for_each(|&node| stage.tell_milestone(node, other, milestone));
    NODES[1..3].iter().for_each(|&node| drop(try_to_vouch(&mut stage, node)));
    assert_eq!(stage.leader(HOME), None, "the shard goes on without an acknowledged record");
}

/// Node 3 has just been offered a snapshot of shard 0. Nodes 3 and 4 have lost their copies of shard 1.
fn copying_beside_a_lost_shard() -> (Stage, Writer) {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
    let writer = stage.writer(HOME);
    NODES[2..4].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.run_for(ms(3000));
    stage.isolate(NODES[2]);
    (0..300).for_each(|_| _ = stage.save(writer, ORDERS));
    stage.heal();
    let copies = |stage: &Stage| stage.coverage().count("catching up from a snapshot");
    let earlier = copies(&stage);
    stage.step_until(|it| copies(it) > earlier);
    (stage, writer)
}

/// The copy ends after the replica has left Raft, and tells it of a leader.
#[test]
fn a_vouch_is_refused_for_a_machine_that_was_restored_in_the_middle_of_a_copy() {
    let [leader, laggard, restored, ..] = NODES;
    let ((mut stage, writer), (snapshot, _)) =
        (copying_beside_a_lost_shard(), copying_beside_a_lost_shard());
    stage.run_for(ms(2000));
    stage.cut(leader, laggard);
    let saved = stage.save(writer, ORDERS);
    stage.stop(leader, Stop::PowerCut);
    stage.slow_reads(laggard, ms(300));
    stage.restore_with_memory(restored, snapshot.into_world());
    stage.run_for(ms(20_000));
    assert_eq!(stage.role(restored), Role::Returning, "it knows that it has gone back in time");
    let lost = |stage: &Stage| stage.replica(restored, ShardId(1)).unwrap();
    stage.step_until(|it| lost(it).waiting_for.is_empty());
    assert!(lost(&stage).has_lost);
    try_to_vouch(&mut stage, restored);
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(20_000));
    let is_lost = stage.leader(HOME).is_some() && !stage.seen(read).contains(&saved);
    assert!(!is_lost, "the shard goes on without an acknowledged record");
}
