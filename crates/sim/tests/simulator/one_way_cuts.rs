//! A leader calls on a full follower when the others do not answer it, and at no other time.

use tagline_log::{Command, NodeId, Role, ShardId, Stamp, Tag};
use tagline_sim::{ClientId, RecordingClient, Shape, Stop, ms};

use crate::full_disks::{SMALL_BYTES, bulk, cluster, is_level, is_taken, pour, trim};
use crate::harness::{NODES, Stage};

const SHARD: ShardId = ShardId(1);
const SPARE: NodeId = NODES[0];
const LEADER: NodeId = NODES[1];
const LARGE: NodeId = NODES[2];
const SMALL: NodeId = NODES[3];

/// The followers in `small` are full and far behind.
fn fill(mut stage: Stage, small: &[NodeId]) -> (Stage, ClientId<RecordingClient>) {
    small.iter().for_each(|&node| stage.disk(node).set_capacity(SMALL_BYTES));
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    (stage, user)
}

fn has_deferred(stage: &Stage, node: NodeId) -> bool {
    stage.replica(node, SHARD).unwrap().damaged > 0
}

/// Commits an entry that needs no room and frees none.
fn commit_nothing(stage: &mut Stage, user: ClientId<RecordingClient>) {
    stage.client(user).call(SHARD, Command::Trim(vec![(bulk(1), Stamp::ZERO)]));
    stage.wait_for("a commit", |it| it.client(user).is_settled());
}

#[track_caller]
fn finish(mut stage: Stage) {
    stage.heal();
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(100 * SMALL_BYTES));
    stage.finish();
}

#[track_caller]
fn assert_serves_without_the_full_follower(mut stage: Stage, user: ClientId<RecordingClient>) {
    pour(&mut stage, user, &[bulk(1)], 5);
    stage.run_for(ms(3000));
    assert!(!has_deferred(&stage, SMALL), "it has deferred its copy");
    stage.nodes().for_each(|node| stage.slow_disk(node, ms(1)));
    finish(stage);
}

#[test]
fn no_record_is_lost_with_a_leader_that_one_follower_could_not_hear() {
    for wait_ms in [0, 900, 1100, 1300, 1500, 2000, 5000] {
        let (mut stage, user) = fill(cluster(), &[SMALL]);
        stage.cut(LEADER, LARGE);
        stage.client(user).call(SHARD, Command::Trim(vec![(bulk(1), Stamp::ZERO)]));
        stage.run_for(ms(wait_ms));
        assert!(wait_ms < 5000 || has_deferred(&stage, SMALL));
        stage.destroy(LEADER);
        finish(stage);
    }
}

#[test]
fn five_replicas_commit_although_two_are_full_and_two_hear_nothing_and_then_survive_two_losses() {
    let (small, deaf) = ([SMALL, NodeId(5)], [NodeId(6), LARGE]);
    let (mut stage, user) =
        fill(Stage::new(Shape { nodes: 7, shards: 2, replicas: 5 }, None), &small);
    deaf.into_iter().for_each(|node| stage.cut(LEADER, node));
    commit_nothing(&mut stage, user);
    assert!(small.iter().all(|&node| has_deferred(&stage, node)));
    [LEADER, LARGE].into_iter().for_each(|node| stage.destroy(node));
    finish(stage);
}

#[test]
fn five_replicas_spare_a_full_follower_while_one_other_hears_nothing() {
    let (mut stage, user) =
        fill(Stage::new(Shape { nodes: 7, shards: 2, replicas: 5 }, None), &[SMALL]);
    stage.cut(LEADER, LARGE);
    pour(&mut stage, user, &[bulk(1)], 5);
    stage.run_for(ms(3000));
    assert_serves_without_the_full_follower(stage, user);
}

#[test]
fn a_lasting_cut_changes_neither_the_term_nor_the_answer_to_producers() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    let term = stage.replica(LEADER, SHARD).unwrap().term;
    stage.cut(LEADER, LARGE);
    commit_nothing(&mut stage, user);
    for _ in 0..100 {
        assert!(!is_taken(&mut stage, user, bulk(1)), "its only majority is full");
        stage.run_for(ms(130));
    }
    assert_eq!(stage.replica(LEADER, SHARD).unwrap().term, term);
    stage.mend(LEADER, LARGE);
    stage.run_for(ms(200));
    pour(&mut stage, user, &[bulk(1)], 20);
    finish(stage);
}

#[test]
fn short_cuts_do_not_add_up() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    for _ in 0..10 {
        stage.cut(LEADER, LARGE);
        stage.client(user).call(SHARD, Command::Trim(vec![(bulk(1), Stamp::ZERO)]));
        stage.run_for(ms(700));
        stage.mend(LEADER, LARGE);
        stage.run_for(ms(200));
    }
    assert_serves_without_the_full_follower(stage, user);
}

#[test]
fn a_pause_of_the_leader_and_then_of_its_followers_does_not_call_on_a_full_follower() {
    for pause_ms in [1200, 5000] {
        let (mut stage, user) = fill(cluster(), &[SMALL]);
        stage.pause(LEADER);
        stage.run_for(ms(150));
        stage.pause(LARGE);
        stage.pause(SMALL);
        stage.run_for(ms(pause_ms));
        [LEADER, LARGE, SMALL].into_iter().for_each(|node| stage.resume(node));
        assert_serves_without_the_full_follower(stage, user);
    }
}

#[test]
fn a_move_with_a_slow_copy_does_not_call_on_a_full_follower() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    stage.slow_disk(SPARE, ms(30));
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, SHARD, vec![LEADER, SPARE, SMALL]);
    stage.wait_for("the move", |it| {
        pour(it, user, &[bulk(1)], 1);
        it.run_for(ms(300));
        it.replica(LEADER, SHARD).unwrap().voters.contains(&SPARE)
    });
    assert_serves_without_the_full_follower(stage, user);
}

#[test]
fn a_trim_commits_during_a_move_although_the_newcomer_hears_nothing() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, SHARD, vec![LEADER, SPARE, SMALL]);
    stage.wait_for("its vote", |it| it.replica(LEADER, SHARD).unwrap().voters.contains(&SPARE));
    stage.cut(LEADER, SPARE);
    trim(&mut stage, user, bulk(1));
    finish(stage);
}

#[test]
fn a_voter_that_copies_a_long_snapshot_is_still_counted_on() {
    let mut stage = cluster();
    let user = stage.user();
    stage.stop(LARGE, Stop::PowerCut);
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.start(LARGE).unwrap();
    stage.slow_disk(LARGE, ms(60));
    stage.run_for(ms(2000));
    stage.disk(SMALL).leave_free(80 << 10);
    stage.run_for(ms(500));
    assert!(!is_level(&stage, SHARD, LARGE), "the copy is already over");
    pour(&mut stage, user, &[bulk(1)], 5);
    stage.wait_for("the copy", |it| is_level(it, SHARD, LARGE));
    assert_serves_without_the_full_follower(stage, user);
}

#[test]
fn a_slow_follower_is_still_counted_on_after_a_trim() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    let other = Tag::local(SHARD, 100, 1);
    pour(&mut stage, user, &[other], 1);
    stage.slow_disk(LARGE, ms(1500));
    trim(&mut stage, user, other);
    assert_serves_without_the_full_follower(stage, user);
}

/// Its answers to heartbeats wait until its disk has the term.
#[test]
fn a_slow_follower_is_still_counted_on_in_a_new_term() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    stage.slow_disk(LARGE, ms(800));
    stage.restart(LEADER, |_| {});
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));
    assert_serves_without_the_full_follower(stage, user);
}

#[test]
fn a_trim_commits_although_a_follower_has_never_heard_the_new_leader() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    let term = stage.replica(LEADER, SHARD).unwrap().term;
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, SHARD, vec![LARGE, LEADER, SMALL]);
    stage.offer_topology(LEADER);
    stage.step_until(|it| it.replica(LARGE, SHARD).unwrap().term > term);
    stage.cut(LARGE, LEADER);
    stage.run_for(ms(3000));
    assert_eq!(stage.replica(LARGE, SHARD).unwrap().role, Role::Leader);
    assert!(!has_deferred(&stage, SMALL), "it did not wait for the first answer");
    trim(&mut stage, user, bulk(1));
    finish(stage);
}

#[test]
fn a_new_leader_does_not_call_on_a_full_follower() {
    let (mut stage, user) = fill(cluster(), &[SMALL]);
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, SHARD, vec![LARGE, LEADER, SMALL]);
    stage.wait_for("the handover", |it| it.leader(SHARD) == Some(LARGE));
    assert_serves_without_the_full_follower(stage, user);
}
