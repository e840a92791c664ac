//! An idle shard sends next to nothing, and still gets over the loss of its leader.

use std::time::Duration;

use tagline_log::{NodeId, ReadSpec, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::harness::Stage;

/// The first shard is the control shard, which never goes quiescent.
const SHARD: ShardId = ShardId(1);
const TAG: Tag = Tag::local(SHARD, 100, 0);

/// A cluster that has been idle for so long, and the shard's replicas with the leader first.
fn idle(replicas: u32, time_ms: u64) -> (Stage, Vec<NodeId>) {
    let mut stage = Stage::new(Shape { nodes: replicas, shards: 2, replicas }, None);
    stage.run_for(ms(time_ms));
    let nodes = stage.topology().shards[&SHARD].replicas.clone();
    (stage, nodes)
}

fn time_until_one_leads(stage: &mut Stage, nodes: &[NodeId]) -> Duration {
    let start = stage.now();
    stage.wait_for("a new leader", |stage| {
        nodes.iter().any(|&node| stage.replica(node, SHARD).unwrap().role == Role::Leader)
    });
    stage.now() - start
}

#[test]
fn an_idle_shard_costs_about_one_keepalive_and_its_answer_a_second() {
    let messages = |shards| {
        let mut stage = Stage::new(Shape { nodes: 3, shards, replicas: 3 }, None);
        stage.run_for(ms(15_000));
        let before = stage.messages();
        stage.run_for(ms(30_000));
        stage.messages() - before
    };
    let each = (messages(11) - messages(1)) / 10;
    assert!(each <= 2 * (30 + 3) + 4, "{each} messages in 30 s");
}

#[test]
fn a_quiescent_leader_that_freezes_is_replaced_although_no_client_comes() {
    for (replicas, idle_ms) in [3, 5].into_iter().flat_map(|it| [(it, 5000), (it, 5500)]) {
        let (mut stage, nodes) = idle(replicas, idle_ms);
        // With five, the follower that would have been the first to notice goes too.
        let (frozen, others) = nodes.split_at(replicas as usize / 2);
        frozen.iter().for_each(|&node| stage.pause(node));
        assert!(time_until_one_leads(&mut stage, others) < ms(2700));
        frozen.iter().for_each(|&node| stage.resume(node));
        stage.finish();
    }
}

#[test]
fn a_quiescent_leader_that_is_killed_is_replaced_at_once() {
    let (mut stage, nodes) = idle(3, 5000);
    stage.stop(nodes[0], Stop::Kill);
    assert!(time_until_one_leads(&mut stage, &nodes[1..]) < ms(100));
    stage.start(nodes[0]).unwrap();
    stage.finish();
}

#[test]
fn a_quiescent_leader_that_is_cut_off_steps_down() {
    let (mut stage, nodes) = idle(3, 5000);
    stage.isolate(nodes[0]);
    stage.run_for(ms(2700));
    assert_ne!(stage.replica(nodes[0], SHARD).unwrap().role, Role::Leader);
    stage.finish();
}

#[test]
fn a_writer_does_not_wait_for_a_keepalive_to_be_missed_and_an_idle_reader_follows_it() {
    for idle_ms in [30_000, 30_300, 30_600] {
        let (mut stage, nodes) = idle(3, 0);
        let (writer, read) = (stage.writer(SHARD), stage.read(ReadSpec::new([TAG])));
        stage.run_for(ms(idle_ms));
        stage.pause(nodes[0]);
        let start = stage.now();
        let position = stage.save(writer, TAG);
        assert!(stage.now() < start + ms(800));
        stage.run_for(ms(20));
        assert_eq!(stage.seen(read), [position]);
        stage.resume(nodes[0]);
        stage.finish();
    }
}

#[test]
fn a_client_that_calls_on_a_follower_does_not_unseat_a_quiescent_leader() {
    let (mut stage, nodes) = idle(3, 5000);
    let term = stage.replica(nodes[0], SHARD).unwrap().term;
    let user = stage.user_at(nodes[2]);
    stage.client(user).read(ReadSpec::new([TAG]));
    stage.run_for(ms(3000));
    assert!(nodes.iter().all(|&node| stage.replica(node, SHARD).unwrap().term == term));
    stage.finish();
}

#[test]
fn an_idle_reader_pings_each_replica_once_in_ten_seconds_and_still_notices_a_broken_path() {
    let (mut stage, nodes) = idle(3, 0);
    let reader = stage.user();
    let read = stage.client(reader).read(ReadSpec::new([TAG]));
    stage.run_for(ms(20_000));
    let before = stage.census()[&reader.into()].messages;
    stage.run_for(ms(30_000));
    assert!(stage.census()[&reader.into()].messages - before <= 3 * 2 * 3);

    let writer = stage.writer(SHARD);
    stage.cut(nodes[0], reader);
    let position = stage.save(writer, TAG);
    stage.run_for(ms(11_000));
    stage.heal();
    stage.run_for(ms(4000));
    assert_eq!(stage.seen(read), [position]);
    stage.finish();
}
