//! No single write and no burst may take the room that a node needs in order to free some.

use tagline_log::{Command, HolderId, Move, NodeId, ShardId, Stamp, Tag, WriterId, WriterSpec};
use tagline_sim::{Fate, MovingClient, Shape, ms};
use tagline_store::Disk;

use super::{SMALL_BYTES, bulk, is_taken, trim};
use crate::harness::{HOME, NODES, Stage};

/// Below this a disk is exhausted.
const LAST_BYTES: u64 = 16 << 10;

/// Runs for two seconds, and says whether the node's disk was ever exhausted.
fn is_ever_exhausted(stage: &mut Stage, node: NodeId) -> bool {
    (0..2000).any(|_| {
        stage.run_for(ms(1));
        stage.disk(node).free_bytes().unwrap() + stage.disk(node).ballast_bytes() < LAST_BYTES
    })
}

/// It goes by the records that were stored, since the store's own rewrites may use all that is left.
#[track_caller]
fn assert_stops_where_space_is_very_low(stage: &mut Stage, shards: u16, free_bytes: u64) {
    stage.run_for(ms(2000));
    let replicas = (0..shards).filter_map(|shard| stage.replica(NODES[0], ShardId(shard)));
    let stored_bytes: u64 = replicas.map(|it| it.counters.bytes).sum();
    assert!((1..free_bytes - (64 << 10)).contains(&stored_bytes), "{stored_bytes} bytes");
}

#[test]
fn a_marker_that_is_larger_than_the_room_waits_and_leaves_room_for_a_trim() {
    for followers_are_short in [false, true] {
        let mut stage = Stage::group(3);
        let task = stage.open(WriterSpec { id: WriterId(7), home: HOME, claim: 1, reserved: true });
        let (user, leader) = (stage.user(), stage.leader(HOME));
        let is_short = |&node: &NodeId| !followers_are_short || Some(node) != leader;
        let short = Vec::from_iter(NODES[..3].iter().copied().filter(is_short));
        short.iter().for_each(|&node| stage.disk(node).leave_free(130 << 10));
        stage.run_for(ms(500));
        stage.save(task, bulk(0));
        let marker = stage.client(task.user).append(task.instance, &[(bulk(0), 1, 150 << 10)]);
        assert!(!is_ever_exhausted(&mut stage, short[0]));
        trim(&mut stage, user, bulk(0));

        short.iter().for_each(|&node| stage.disk(node).set_capacity(100 * SMALL_BYTES));
        assert!(matches!(stage.outcome(marker), Fate::Saved(_)));
        stage.finish();
    }
}

#[test]
fn bursts_for_all_of_a_nodes_shards_share_its_room() {
    let mut stage = Stage::new(Shape { nodes: 1, shards: 8, replicas: 1 }, None);
    let user = stage.user();
    stage.disk(NODES[0]).leave_free(120 << 10);
    stage.run_for(ms(500));
    stage.pause(NODES[0]);
    for shard in (0..8).cycle().take(200) {
        stage.client(user).publish(&[((bulk(shard), 1, 1000), None)]);
    }
    stage.run_for(ms(20));
    stage.resume(NODES[0]);
    assert_stops_where_space_is_very_low(&mut stage, 8, 120 << 10);
}

#[test]
fn so_do_bursts_at_the_leaders_on_different_nodes() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 6, replicas: 3 }, None);
    let users = [(); 12].map(|()| stage.user());
    for (user, shard) in users.into_iter().zip((0..6).cycle()) {
        assert!(is_taken(&mut stage, user, bulk(shard)));
    }
    NODES[..3].iter().for_each(|&node| stage.disk(node).leave_free(170 << 10));
    stage.run_for(ms(500));
    NODES[..3].iter().for_each(|&node| stage.pause(node));
    for (user, shard) in users.into_iter().zip((0..6).cycle()).cycle().take(60) {
        stage.client(user).publish(&[((bulk(shard), 1, 8000), None)]);
    }
    stage.run_for(ms(20));
    NODES[..3].iter().for_each(|&node| stage.resume(node));
    assert_stops_where_space_is_very_low(&mut stage, 6, (170 << 10) + 12_000);
}

#[test]
fn a_move_waits_while_its_new_home_has_no_room_for_it() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 2, replicas: 1 }, None);
    let (user, tag) = (stage.user(), Tag::local(HOME, 100, 0));
    let holds = (0..20_000).map(|holder| (HolderId(holder << 40), tag, Stamp::ZERO));
    stage.client(user).call(HOME, Command::Hold(holds.collect()));
    stage.wait_for("the holds", |it| it.client(user).is_settled());
    let node = stage.leader(ShardId(1)).unwrap();
    stage.disk(node).leave_free(100 << 10);
    stage.run_for(ms(500));
    let what = Move { number: 1, from: HOME, to: ShardId(1), writers: Vec::new(), tags: vec![tag] };
    let porter = stage.launch(|topology, seed| MovingClient::new(topology, seed, what));
    assert!(!is_ever_exhausted(&mut stage, node));

    stage.disk(node).set_capacity(100 * SMALL_BYTES);
    stage.wait_for("the move", |it| it.client(porter).outcome.is_some());
    assert!(stage.client(porter).outcome.take().unwrap().is_ok());
}
