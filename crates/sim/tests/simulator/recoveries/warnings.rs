//! A plan warns of every loss that the nodes can know of, and to look at one changes nothing.

use tagline_log::recovery::Obstacle;
use tagline_log::{NodeId, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};
use tagline_store::MemoryDisk;

use super::{save_once, start};
use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const OTHER: ShardId = ShardId(1);
const NOTES: Tag = Tag::local(OTHER, 100, 0);

/// The shard has stopped, and the plan says that it may lose what these silent nodes have.
#[track_caller]
fn assert_warns(stage: &Stage, shard: ShardId, silent: &[NodeId]) {
    assert_eq!(stage.leader(shard), None, "the shard goes on without an acknowledged record");
    let plan = stage.plan_recovery().shards.into_iter().find(|it| it.shard == shard).unwrap();
    let mut lost = Vec::from_iter(plan.lost.iter().map(|&(node, _)| node));
    lost.sort_unstable();
    assert!(plan.may_lose_tail && lost == silent, "{plan:?}");
}

/// Shard 0 is on nodes 1, 2 and 3, and shard 1 on nodes 2, 3 and 4.
#[test]
fn a_plan_for_a_stranded_shard_says_what_another_would_lose_with_a_slow_peer() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
    let writer = stage.writer(OTHER);
    save_once(&mut stage);
    stage.run_for(ms(500));
    stage.isolate(NODES[2]);
    stage.save(writer, NOTES);
    stage.kill(writer.user);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    NODES[..2].iter().for_each(|&node| stage.disk(node).wipe());
    for running in [&NODES[..3], &NODES[1..3]] {
        start(&mut stage, running);
        assert_warns(&stage, OTHER, &[NODES[3]]);
        running.iter().for_each(|&node| stage.stop(node, Stop::Kill));
    }
    start(&mut stage, &NODES[..4]);
    let plan = stage.recover();
    assert_eq!(Vec::from_iter(plan.shards.iter().map(|it| it.shard)), [HOME]);
    stage.finish();
}

/// No disk is harmed. The laggard still takes the drained node for a voter.
#[test]
fn a_replica_that_was_drained_and_is_asked_back_is_not_trusted() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let ([first, drained, laggard, heir, _], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    stage.isolate(laggard);
    stage.mend(laggard, heir);
    stage.mend(heir, laggard);
    stage.begin_move(&[first, laggard, heir]);
    stage.wait_for("the drain", |it| it.replica(drained, HOME).is_none());
    stage.save(writer, ORDERS);

    stage.begin_move(&[first, laggard, drained]);
    [first, heir].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(4000));
    assert_warns(&stage, HOME, &[first, heir]);
    start(&mut stage, &[first, heir]);
    stage.finish();
}

/// Shard 0 moves to nodes 4 and 5, and shard 1 saves a record without node 3. Every node is then off,
/// and those two have the disks back that they had before `meanwhile` was done to them.
fn back_on_earlier_disks(meanwhile: fn(&MemoryDisk)) -> Stage {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 2, replicas: 3 }, None);
    let mut old_disks = Vec::new();
    stage.run_for(ms(500));
    for &node in &NODES[3..] {
        stage.restart(node, |disk| old_disks.push((node, disk.snapshot())));
        stage.restart(node, meanwhile);
    }
    stage.move_to(&[NODES[3], NODES[2], NODES[4]]);
    save_once(&mut stage);
    let writer = stage.writer(OTHER);
    stage.run_for(ms(500));
    stage.isolate(NODES[2]);
    stage.save(writer, NOTES);
    stage.kill(writer.user);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    old_disks.iter().for_each(|(node, old)| stage.disk(*node).restore(old));
    stage
}

#[test]
fn a_voter_that_is_empty_although_it_joined_with_entries_is_not_trusted_in_any_shard() {
    let mut stage = back_on_earlier_disks(|_| {});
    start(&mut stage, &NODES[2..4]);
    assert_warns(&stage, OTHER, &[NODES[1]]);
}

#[test]
fn nor_are_disks_that_were_mounted_late_even_after_a_restart() {
    let mut stage = back_on_earlier_disks(MemoryDisk::wipe);
    for (running, shard, silent) in [
        (&NODES[2..], OTHER, NODES[1]),
        (&NODES[2..4], OTHER, NODES[1]),
        (&NODES[3..], HOME, NODES[2]),
    ] {
        start(&mut stage, running);
        assert_warns(&stage, shard, &[silent]);
        running.iter().for_each(|&node| stage.stop(node, Stop::Kill));
    }
}

#[test]
fn a_disk_that_one_shard_shows_to_be_rolled_back_is_not_trusted_in_another_even_after_a_restart() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
    let restored = &NODES[1..4];
    stage.run_for(ms(500));
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    let backups = Vec::from_iter(restored.iter().map(|&it| (it, stage.disk(it).snapshot())));
    start(&mut stage, &NODES[..4]);
    save_once(&mut stage);
    stage.run_for(ms(500));
    let milestone = stage.replica(stage.leader(OTHER).unwrap(), OTHER).unwrap().last_applied;
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    backups.iter().for_each(|(node, old)| stage.disk(*node).restore(old));
    for running in [restored, &NODES[1..3]] {
        start(&mut stage, running);
        running.iter().for_each(|&node| stage.tell_milestone(node, OTHER, milestone));
        stage.run_for(ms(500));
        assert_warns(&stage, HOME, &[NODES[0]]);
        running.iter().for_each(|&node| stage.stop(node, Stop::Kill));
    }
}

/// Node 3 has just been offered a snapshot.
fn copying() -> (Stage, Writer) {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.isolate(NODES[2]);
    (0..300).for_each(|_| _ = stage.save(writer, ORDERS));
    stage.heal();
    stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 0);
    (stage, writer)
}

/// The copy ends after the replica has left Raft, and tells it of a leader that is dead.
#[test]
fn a_machine_that_knows_that_it_was_restored_with_its_memory_is_not_trusted() {
    let [leader, laggard, restored, ..] = NODES;
    let ((mut stage, writer), (snapshot, _)) = (copying(), copying());
    stage.run_for(ms(2000));
    stage.cut(leader, laggard);
    stage.save(writer, ORDERS);
    stage.stop(leader, Stop::PowerCut);
    stage.slow_reads(laggard, ms(300));
    stage.restore_with_memory(restored, snapshot.into_world());
    stage.run_for(ms(20_000));
    assert_eq!(stage.role(restored), Role::Returning, "it knows that it has gone back in time");
    assert_warns(&stage, HOME, &[leader]);
}

/// Only the operator cannot reach nodes 2 and 3, which lead shard 1 while node 4 follows.
#[test]
fn a_plan_names_a_running_shard_whose_majority_it_would_ban() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 2, replicas: 3 }, None);
    stage.isolate(NODES[0]);
    stage.run_for(ms(5000));
    let plan = stage.plan_recovery_without(&NODES[1..3]);
    let named = Vec::from_iter(plan.unplanned.iter().map(|it| (it.shard, it.obstacle)));
    assert_eq!(named, [(OTHER, Obstacle::SilentMajority)]);
}
