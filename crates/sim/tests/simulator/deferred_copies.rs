//! A full follower that accepts a snapshot without its slices must leave no record with fewer copies
//! than a majority.

use tagline_log::{Command, NodeId, ShardId, Stamp};
use tagline_sim::{ClientId, RecordingClient, Stop, ms};
use tagline_store::Disk;

use crate::full_disks::{SMALL_BYTES, bulk, cluster, is_level, is_taken, pour, trim};
use crate::harness::{NODES, Stage};

const SHARD: ShardId = ShardId(1);
const SPARE: NodeId = NODES[0];
const LEADER: NodeId = NODES[1];
const LARGE: NodeId = NODES[2];
const SMALL: NodeId = NODES[3];

/// Commits entries that need no room, until the leader has let go of all earlier ones.
fn commit_nothing(stage: &mut Stage, user: ClientId<RecordingClient>) {
    for _ in 0..100 {
        stage.client(user).call(SHARD, Command::Trim(vec![(bulk(1), Stamp::ZERO); 200]));
        stage.wait_for("the commit", |it| it.client(user).is_settled());
    }
}

/// Leaves a node so little room that it copies nothing.
fn squeeze(stage: &Stage, node: NodeId) {
    stage.disk(node).set_capacity(stage.disk(node).used_bytes() + (40 << 10));
}

fn give_room(stage: &Stage) {
    NODES[..4].iter().for_each(|&node| stage.disk(node).set_capacity(100 * SMALL_BYTES));
}

/// The small follower has deferred its copy. The large one is down, with the last records in its log.
fn deferred() -> (Stage, ClientId<RecordingClient>) {
    let mut stage = cluster();
    stage.disk(SMALL).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.stop(LARGE, Stop::PowerCut);
    commit_nothing(&mut stage, user);
    assert!(stage.replica(SMALL, SHARD).unwrap().damaged > 0);
    (stage, user)
}

#[test]
fn a_follower_asks_nobody_for_the_records_that_are_in_its_own_log() {
    let (mut stage, _) = deferred();
    stage.cut(LEADER, LARGE);
    stage.start(LARGE).unwrap();
    stage.run_for(ms(100));
    stage.mend(LEADER, LARGE);
    stage.step_until(|it| it.replica(LARGE, SHARD).unwrap().waiting_for.is_empty());

    stage.destroy(LEADER);
    give_room(&stage);
    stage.finish();
}

/// The newcomer is cut off a moment before it gets its vote, so it lacks the last records.
#[test]
fn a_move_does_not_end_on_the_word_of_a_follower_that_deferred_its_copy() {
    let begin_move = || {
        let mut stage = cluster();
        stage.disk(SMALL).set_capacity(SMALL_BYTES);
        let user = stage.user();
        pour(&mut stage, user, &[bulk(1)], 600);
        let operator = stage.operator.clone();
        operator.move_shard(&mut stage, SHARD, vec![LEADER, SPARE, SMALL]);
        (stage, user)
    };
    let has_vote = |it: &mut Stage| it.replica(LEADER, SHARD).unwrap().voters.contains(&SPARE);
    // Runs are deterministic, so an undisturbed one tells when the vote comes.
    let (mut trial, _) = begin_move();
    trial.wait_for("its vote", has_vote);
    let (mut stage, user) = begin_move();
    stage.wait_for("the moment before", |it| it.now() + ms(30) >= trial.now());
    assert!(is_level(&stage, SHARD, SPARE), "the newcomer has not caught up");
    stage.cut(LEADER, SPARE);
    pour(&mut stage, user, &[bulk(1)], 1);
    assert!(!has_vote(&mut stage), "the record came after the vote");
    stage.wait_for("its vote", has_vote);
    stage.stop(LARGE, Stop::PowerCut);
    stage.wait_for("the deferral", |it| it.replica(SMALL, SHARD).unwrap().damaged > 0);
    stage.start(LARGE).unwrap();
    let end = stage.now() + ms(5000);
    stage.wait_for("the move to get as far as it can", |it| it.now() > end);

    stage.destroy(LEADER);
    give_room(&stage);
    stage.finish();
}

#[test]
fn a_leader_that_deferred_its_copy_hands_over_to_a_follower_that_has_the_records() {
    let (mut stage, _) = deferred();
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, SHARD, vec![LEADER, SMALL, LARGE]);
    stage.offer_topology(SMALL);
    stage.start(LARGE).unwrap();
    stage.step_until(|it| it.replica(LARGE, SHARD).unwrap().waiting_for.is_empty());
    stage.stop(LEADER, Stop::PowerCut);
    stage.wait_for("the only possible leader", |it| it.leader(SHARD) == Some(SMALL));
    stage.wait_for("the handover", |it| it.leader(SHARD) == Some(LARGE));
    stage.start(LEADER).unwrap();
    give_room(&stage);
    stage.finish();
}

#[test]
fn a_follower_that_deferred_its_copy_is_not_handed_the_lead() {
    let (mut stage, _) = deferred();
    stage.start(LARGE).unwrap();
    stage.run_for(ms(1000));
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, SHARD, vec![SMALL, LEADER, LARGE]);
    let end = stage.now() + ms(5000);
    stage.wait_for("time to pass", |it| {
        [LEADER, LARGE].into_iter().for_each(|node| squeeze(it, node));
        assert_ne!(it.leader(SHARD), Some(SMALL));
        it.now() > end
    });
    give_room(&stage);
    stage.wait_for("the handover", |it| it.leader(SHARD) == Some(SMALL));
    stage.finish();
}

#[test]
fn a_repair_of_a_deferred_copy_leaves_the_room_for_markers_after_a_restart() {
    let (mut stage, user) = deferred();
    stage.start(LARGE).unwrap();
    stage.run_for(ms(1000));
    stage.restart(SMALL, |_| {});
    stage.run_for(ms(10_000));
    let free_bytes = stage.disk(SMALL).free_bytes().unwrap() + stage.disk(SMALL).ballast_bytes();
    assert!(free_bytes >= 48 << 10, "only {free_bytes} bytes are left");

    trim(&mut stage, user, bulk(1));
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));
    stage.finish();
}

/// The large follower still sends, so it is never silent.
#[test]
fn a_shard_commits_beside_a_full_follower_although_the_other_hears_nothing() {
    let mut stage = cluster();
    stage.disk(SMALL).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.run_for(ms(4000));
    stage.cut(LEADER, LARGE);
    stage.client(user).call(SHARD, Command::Trim(vec![(bulk(1), Stamp::MAX)]));
    stage.wait_for("a commit", |it| it.client(user).is_settled());
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));

    stage.mend(LEADER, LARGE);
    stage.finish();
}

#[test]
fn a_full_follower_is_not_called_on_because_the_shard_was_quiet_or_the_other_is_slow() {
    let mut stage = cluster();
    stage.disk(SMALL).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.run_for(ms(15_000));
    stage.slow_disk(LARGE, ms(1500));
    pour(&mut stage, user, &[bulk(1)], 5);
    assert_eq!(stage.replica(SMALL, SHARD).unwrap().damaged, 0, "it has deferred its copy");

    stage.slow_disk(LARGE, ms(1));
    give_room(&stage);
    stage.finish();
}

#[test]
fn a_full_follower_is_not_called_on_while_the_other_is_nearly_full_and_slow_but_still_writes() {
    let mut stage = cluster();
    stage.disk(SMALL).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    // A full node first frees its waste.
    for _ in 0..3 {
        stage.disk(LARGE).set_capacity(stage.disk(LARGE).used_bytes() + (28 << 10));
        stage.run_for(ms(5000));
    }
    stage.slow_disk(LARGE, ms(1000));
    // It owes an answer all the time.
    for _ in 0..30 {
        stage.client(user).call(SHARD, Command::Trim(vec![(bulk(1), Stamp::ZERO)]));
        stage.run_for(ms(500));
    }
    assert_eq!(stage.replica(SMALL, SHARD).unwrap().damaged, 0, "it has deferred its copy");

    stage.slow_disk(LARGE, ms(1));
    give_room(&stage);
    stage.finish();
}

#[test]
fn a_trim_does_not_wait_for_a_follower_whose_disk_hangs_if_a_full_one_can_serve() {
    let mut stage = cluster();
    stage.disk(SMALL).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.run_for(ms(5000));
    stage.slow_disk(LARGE, ms(60_000));
    trim(&mut stage, user, bulk(1));

    stage.slow_disk(LARGE, ms(1));
    stage.run_for(ms(60_000));
    stage.finish();
}
