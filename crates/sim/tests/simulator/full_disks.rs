//! Disks of unequal sizes that fill: who stops taking bytes, and that a trim always gets through.

mod reserve;

use tagline_log::{Command, NodeId, Role, ShardId, Stamp, Tag, WriterId, WriterSpec};
use tagline_sim::{ClientId, Fate, RecordingClient, Shape, Stop, ms};
use tagline_store::{Disk, FileName, StoreConfig};

use crate::harness::{HOME, NODES, Stage};

pub const SMALL_BYTES: u64 = 400 << 10;
/// Space is low below 96 KiB. Half of that must be left wherever nobody needs the bytes.
const RESERVE_BYTES: u64 = 48 << 10;
/// With less than this, even markers are refused.
const MARKER_BYTES: u64 = 32 << 10;

/// Four nodes. Shard 1 is on nodes 2, 3 and 4, and shard 2 on nodes 3, 4 and 1.
pub fn cluster() -> Stage {
    Stage::new(Shape { nodes: 4, shards: 3, replicas: 3 }, None)
}

pub fn bulk(shard: u16) -> Tag {
    Tag::local(ShardId(shard), 100, 0)
}

pub fn is_taken(stage: &mut Stage, user: ClientId<RecordingClient>, tag: Tag) -> bool {
    let record = stage.client(user).publish(&[((tag, 1, 1000), None)])[0];
    matches!(stage.outcome(record), Fate::Published(_))
}

#[track_caller]
pub fn pour(stage: &mut Stage, user: ClientId<RecordingClient>, tags: &[Tag], rounds: usize) {
    for &tag in tags.iter().cycle().take(rounds * tags.len()) {
        assert!(is_taken(stage, user, tag), "a majority has room");
    }
}

pub fn trim(stage: &mut Stage, user: ClientId<RecordingClient>, tag: Tag) {
    stage.client(user).call(tag.anchor(), Command::Trim(vec![(tag, Stamp::MAX)]));
    stage.wait_for("the trim", |it| it.client(user).is_settled());
}

#[track_caller]
fn assert_has_reserve(stage: &Stage, node: NodeId) {
    let free_bytes = stage.disk(node).free_bytes().unwrap();
    assert!(free_bytes >= RESERVE_BYTES, "node {node} has only {free_bytes} bytes left");
}

pub fn is_level(stage: &Stage, shard: ShardId, node: NodeId) -> bool {
    let applied = |node| stage.replica(node, shard).map(|it| it.applied);
    stage.leader(shard).is_some_and(|leader| applied(leader) == applied(node))
}

#[test]
fn a_follower_that_no_commit_needs_keeps_its_reserve_and_catches_up_after_a_partial_trim() {
    let (mut stage, small) = (cluster(), NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let (user, tags) = (stage.user(), [0, 1, 2, 3].map(|it| Tag::local(ShardId(1), 100, it)));
    pour(&mut stage, user, &tags, 150);
    stage.run_for(ms(3000));
    assert_has_reserve(&stage, small);

    tags[1..].iter().for_each(|&tag| trim(&mut stage, user, tag));
    stage.wait_for("the follower to catch up", |it| is_level(it, ShardId(1), small));
    stage.finish();
}

#[test]
fn a_node_whose_last_byte_another_program_took_frees_a_partial_trim() {
    let (mut stage, small) = (cluster(), NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let (user, tags) = (stage.user(), [0, 1, 2, 3].map(|it| Tag::local(ShardId(1), 100, it)));
    pour(&mut stage, user, &tags, 150);
    // A full node first frees its waste.
    for _ in 0..3 {
        stage.run_for(ms(5000));
        stage.disk(small).set_capacity(stage.disk(small).used_bytes());
    }
    tags[1..].iter().for_each(|&tag| trim(&mut stage, user, tag));
    stage.run_for(ms(60_000));
    let has_caught_up = is_level(&stage, ShardId(1), small);

    stage.disk(small).set_capacity(SMALL_BYTES);
    stage
        .wait_for("it to catch up once it has its room back", |it| is_level(it, ShardId(1), small));
    stage.finish();
    assert!(has_caught_up, "it stays full and out of sync");
}

#[test]
fn followers_that_other_shards_have_filled_still_commit_a_trim() {
    let mut stage = cluster();
    stage.move_to(&[NODES[1], NODES[2], NODES[0]]);
    stage.wait_for("node 2 to lead", |it| it.leader(ShardId(0)) == Some(NODES[1]));
    let small = [NODES[0], NODES[3]];
    small.into_iter().for_each(|node| stage.disk(node).set_capacity(SMALL_BYTES));
    let user = stage.user();
    pour(&mut stage, user, &[bulk(2)], 200);
    pour(&mut stage, user, &[bulk(0), bulk(1)], 400);
    // The leader learns how full they are from their answers.
    let is_refused = (0..2).any(|_| !is_taken(&mut stage, user, bulk(2)));
    assert!(is_refused, "both of its followers are full");

    let spec = WriterSpec { id: WriterId(7), home: ShardId(2), claim: 1, reserved: true };
    let task = stage.open(spec);
    stage.save(task, Tag::local(ShardId(2), 101, 0));
    [2, 1, 0].into_iter().for_each(|shard| trim(&mut stage, user, bulk(shard)));
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(2)));
    stage.finish();
}

#[test]
fn a_new_replica_copies_nothing_that_would_get_the_producers_of_its_node_refused() {
    let (mut stage, small) = (cluster(), NODES[0]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    let operator = stage.operator.clone();
    operator.move_shard(&mut stage, ShardId(1), vec![NODES[1], NODES[2], small]);
    let end = stage.now() + ms(10_000);
    stage.wait_for("the copy to get as far as it can", |it| it.now() > end);
    assert_has_reserve(&stage, small);
    assert!(is_taken(&mut stage, user, bulk(0)), "the copy has locked producers out");

    trim(&mut stage, user, bulk(1));
    stage.finish();
}

#[test]
fn a_follower_that_was_left_behind_uses_its_reserve_once_commits_need_it() {
    let (mut stage, small) = (cluster(), NODES[3]);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 300);
    // A full node first frees its waste.
    for _ in 0..3 {
        stage.disk(small).set_capacity(stage.disk(small).used_bytes() + RESERVE_BYTES);
        stage.run_for(ms(5000));
    }
    // Records that are soon trimmed leave it a snapshot behind, with little to copy.
    let churn = Tag::local(ShardId(1), 101, 0);
    pour(&mut stage, user, &[churn], 100);
    trim(&mut stage, user, churn);
    pour(&mut stage, user, &[bulk(1)], 5);
    stage.run_for(ms(3000));
    assert!(!is_level(&stage, ShardId(1), small));

    stage.stop(NODES[2], Stop::PowerCut);
    trim(&mut stage, user, bulk(1));
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));
    assert_eq!(stage.replica(small, ShardId(1)).unwrap().role, Role::Follower);
    stage.start(NODES[2]).unwrap();
    stage.finish();
}

#[test]
fn room_is_judged_without_a_follower_that_is_gone() {
    let (mut stage, small) = (cluster(), NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    stage.stop(NODES[2], Stop::PowerCut);
    let user = stage.user();
    stage.wait_for("the producer to be refused", |it| !is_taken(it, user, bulk(1)));
    assert_has_reserve(&stage, small);

    trim(&mut stage, user, bulk(1));
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));
    stage.start(NODES[2]).unwrap();
    stage.finish();
}

#[test]
fn a_trim_commits_beside_a_stopped_node_although_the_other_follower_has_no_room_to_catch_up() {
    let (mut stage, small) = (cluster(), NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.stop(NODES[2], Stop::PowerCut);
    trim(&mut stage, user, bulk(1));
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));
    stage.start(NODES[2]).unwrap();
    stage.finish();
}

#[test]
fn a_follower_that_deferred_its_copy_knows_what_it_lacks_after_a_power_cut() {
    let (mut stage, small) = (cluster(), NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.stop(NODES[2], Stop::PowerCut);
    stage.client(user).call(ShardId(1), Command::Trim(vec![(bulk(1), Stamp::ZERO)]));
    stage.wait_for("the commit", |it| it.client(user).is_settled());
    stage.stop(small, Stop::PowerCut);
    stage.start(small).unwrap();
    stage.start(NODES[2]).unwrap();
    stage.run_for(ms(1000));
    assert!(stage.replica(small, ShardId(1)).unwrap().damaged > 0);

    stage.disk(small).set_capacity(100 * SMALL_BYTES);
    stage.finish();
}

#[test]
fn a_follower_that_commits_need_does_not_spend_its_reserve_on_old_records() {
    let (mut stage, small) = (cluster(), NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    stage.restart(NODES[2], |disk| disk.wipe());
    stage.client(user).call(ShardId(1), Command::Trim(vec![(bulk(1), Stamp::ZERO)]));
    stage.wait_for("the commit", |it| it.client(user).is_settled());
    stage.run_for(ms(1000));
    let free_bytes = lasting_free_bytes(&mut stage, small);
    assert!(free_bytes >= RESERVE_BYTES, "only {free_bytes} bytes are left");

    trim(&mut stage, user, bulk(1));
    stage.finish();
}

#[test]
fn a_new_leader_counts_on_a_full_follower_at_once_if_those_with_room_wait_to_be_enrolled() {
    let (mut stage, small) = (Stage::group(5), NODES[2]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(0)], 600);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    NODES[3..5].iter().for_each(|&node| stage.disk(node).wipe());
    for node in stage.nodes() {
        stage.start(node).unwrap();
        stage.offer_topology(node);
    }
    stage.client(user).call(HOME, Command::Trim(vec![(bulk(0), Stamp::MAX)]));
    stage.run_for(ms(5000));
    assert!(stage.client(user).is_settled(), "the lead is passed back and forth");
    stage.finish();
}

/// A lost part of an index stands for a whole range of stamps, most of which may be in other files.
#[test]
fn repairs_leave_no_second_copies_however_often_a_disk_is_damaged() {
    let (mut stage, rotten) = (cluster(), NODES[3]);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 200);
    stage.run_for(ms(5000));
    let before_bytes = stage.disk(rotten).used_bytes();
    for _ in 0..20 {
        let files = stage.disk(rotten).list().unwrap();
        for (file, len) in files.into_iter().filter(|it| matches!(it.0, FileName::Table(_))) {
            let page_bytes = u64::from(StoreConfig::tiny().page_bytes);
            // The last two are its parity, which would mend the others.
            let pages = (0..len.div_ceil(page_bytes)).rev();
            for page in pages.clone().take(2).chain(pages.skip(2).step_by(16)) {
                stage.disk(rotten).flip_bit_at(file, page * page_bytes + 20);
            }
        }
        stage.run_for(ms(5000));
    }
    stage.run_for(ms(30_000));
    let after_bytes = stage.disk(rotten).used_bytes();
    assert!(after_bytes < before_bytes * 3 / 2, "it grew from {before_bytes} to {after_bytes}");
    stage.finish();
}

#[test]
fn a_move_off_two_full_replicas_ends_although_producers_keep_trying() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    NODES[1..3].iter().for_each(|&node| stage.disk(node).set_capacity(SMALL_BYTES));
    let user = stage.user();
    stage.wait_for("the producer to be refused", |it| !is_taken(it, user, bulk(0)));
    // A full node first frees its waste.
    for &node in NODES[1..3].iter().cycle().take(6) {
        stage.disk(node).set_capacity(stage.disk(node).used_bytes() + RESERVE_BYTES);
        stage.run_for(ms(2500));
    }
    stage.begin_move(&[NODES[0], NODES[3], NODES[4]]);
    stage.wait_for("the newcomers to vote", |it| {
        it.replica(NODES[0], HOME).unwrap().voters.len() > 3
    });
    let record = stage.client(user).publish(&[((bulk(0), 1, 1000), None)])[0];
    stage.outcome(record);
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(0)));
    stage.finish();
}

#[test]
fn a_follower_that_takes_the_backlogs_of_many_shards_at_once_does_not_fill_its_disk() {
    let shards = 16;
    let mut stage = Stage::new(Shape { nodes: 3, shards, replicas: 3 }, None);
    let (user, small, tags) = (stage.user(), NODES[2], Vec::from_iter((0..shards).map(bulk)));
    stage.isolate(small);
    stage.run_for(ms(2000));
    pour(&mut stage, user, &tags, 6);
    stage.disk(small).set_capacity(stage.disk(small).used_bytes() + (100 << 10));
    stage.run_for(ms(100));
    stage.heal();
    // A busy node takes many messages in one turn.
    for _ in 0..100 {
        stage.pause(small);
        stage.run_for(ms(20));
        stage.resume(small);
        for _ in 0..200 {
            stage.step();
            assert!(stage.disk(small).free_bytes().unwrap() > 0, "it has used its whole reserve");
        }
    }
    stage.disk(small).set_capacity(100 * SMALL_BYTES);
    stage.finish();
}

/// Each shard asks for a page of its snapshot while there is room, and all the pages come together.
#[test]
fn a_follower_that_copies_many_shards_at_once_keeps_the_room_that_trims_need() {
    let shards = 32;
    let mut stage = Stage::new(Shape { nodes: 3, shards, replicas: 3 }, None);
    let (user, small, tags) = (stage.user(), NODES[2], Vec::from_iter((0..shards).map(bulk)));
    stage.isolate(small);
    stage.run_for(ms(2000));
    pour(&mut stage, user, &tags, 40);
    stage.disk(small).set_capacity(stage.disk(small).used_bytes() + (150 << 10));
    stage.run_for(ms(500));
    stage.heal();
    stage.run_for(ms(5000));
    assert!(stage.disk(small).free_bytes().unwrap() > 0, "it has used its whole reserve");

    stage.stop(NODES[1], Stop::PowerCut);
    tags.iter().for_each(|&tag| trim(&mut stage, user, tag));
    stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(0)));
    stage.start(NODES[1]).unwrap();
    stage.finish();
}

/// A copy that hardly gains on its shard asks for ever larger pages.
#[test]
fn a_large_page_of_a_copy_does_not_take_the_room_that_trims_need() {
    let (mut stage, small) = (cluster(), NODES[3]);
    let user = stage.user();
    stage.isolate(small);
    pour(&mut stage, user, &[bulk(1)], 2000);
    stage.disk(small).set_capacity(1500 << 10);
    stage.run_for(ms(500));
    stage.heal();
    for _ in 0..1000 {
        while stage.client(user).open_calls() < 16 {
            stage.client(user).publish(&[((bulk(1), 1, 1400), None)]);
        }
        stage.run_for(ms(2));
    }
    let free_bytes = lasting_free_bytes(&mut stage, small);
    assert!(free_bytes >= MARKER_BYTES, "it has only {free_bytes} bytes left");
    stage.disk(small).set_capacity(1000 * SMALL_BYTES);
    stage.finish();
}

/// The most room that a node has during a second, since a rewrite borrows some and gives it back.
fn lasting_free_bytes(stage: &mut Stage, node: NodeId) -> u64 {
    let samples = (0..100).map(|_| {
        stage.run_for(ms(10));
        stage.disk(node).free_bytes().unwrap() + stage.disk(node).ballast_bytes()
    });
    samples.max().unwrap()
}

/// Whether a trim commits within a minute, when one follower is left behind and the other is harmed.
fn does_trim_commit(is_wiped: bool, harm: impl FnOnce(&mut Stage, NodeId)) -> bool {
    let (mut stage, other, small) = (cluster(), NODES[2], NODES[3]);
    stage.disk(small).set_capacity(SMALL_BYTES);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 600);
    if is_wiped {
        stage.restart(small, |disk| disk.wipe());
    }
    stage.run_for(ms(5000));
    harm(&mut stage, other);
    // This entry is larger than what is left of the segment that is being filled.
    stage.client(user).call(ShardId(1), Command::Trim(vec![(bulk(1), Stamp::ZERO); 1000]));
    stage.run_for(ms(1000));
    stage.client(user).call(ShardId(1), Command::Trim(vec![(bulk(1), Stamp::MAX)]));
    stage.run_for(ms(60_000));
    let has_committed = stage.client(user).is_settled();

    stage.disk(other).set_capacity(100 * SMALL_BYTES);
    stage.resume(other);
    stage.wait_for("the trim, once the other follower is well", |it| it.client(user).is_settled());
    stage.finish();
    has_committed
}

#[test]
fn a_trim_does_not_wait_for_a_wiped_follower_that_has_no_room_for_its_copy() {
    let pause = |stage: &mut Stage, node| stage.pause(node);
    assert!(does_trim_commit(false, pause), "a follower that has lost nothing defers its copy");
    assert!(does_trim_commit(true, pause), "the trim that would make room cannot commit");
}

#[test]
fn a_trim_does_not_wait_for_a_follower_with_no_byte_left_if_another_can_serve() {
    let fill = |stage: &mut Stage, node| stage.disk(node).set_capacity(SMALL_BYTES);
    assert!(does_trim_commit(false, fill), "the leader counts on a follower that cannot write");
}

#[test]
fn producers_are_refused_while_kept_records_fill_a_majority_and_served_after_one_trim() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 1, replicas: 3 }, None);
    NODES[1..3].iter().for_each(|&node| stage.disk(node).set_capacity(SMALL_BYTES));
    let user = stage.user();
    // A full node first frees its waste.
    for _ in 0..10 {
        stage.wait_for("the producer to be refused", |it| !is_taken(it, user, bulk(0)));
        stage.run_for(ms(5000));
    }
    stage.run_for(ms(30_000));
    assert!(!is_taken(&mut stage, user, bulk(0)), "nothing has made room");

    trim(&mut stage, user, bulk(0));
    stage.finish();
}

#[test]
fn the_leader_of_a_quiescent_shard_hands_over_when_its_disk_alone_has_filled() {
    let (mut stage, leader) = (cluster(), NODES[1]);
    let user = stage.user();
    pour(&mut stage, user, &[bulk(1)], 1);
    stage.run_for(ms(15_000));
    assert_eq!(stage.leader(ShardId(1)), Some(leader));
    stage.disk(leader).set_capacity(stage.disk(leader).used_bytes());
    stage.run_for(ms(3000));
    assert!(is_taken(&mut stage, user, bulk(1)), "a majority has room");

    stage.disk(leader).set_capacity(100 * SMALL_BYTES);
    stage.finish();
}
