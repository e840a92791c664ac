//! Shards that are created on, or moved to, disks that are then replaced, or only hidden for a while.

use tagline_log::{NodeId, Placement, Role, ShardId, Tag};
use tagline_sim::{Shape, Stop, World, ms};
use tagline_store::DiskSnapshot;

use crate::harness::{HOME, NODES, ORDERS, Stage};

/// Nodes 4 and 5 hold no replica.
const WITH_SPARES: Shape = Shape { nodes: 5, shards: 1, replicas: 3 };

/// Adds a shard, and tells the founders that are `running`.
pub fn add_shard(stage: &mut Stage, founders: &[NodeId], running: &[NodeId]) -> ShardId {
    running.iter().for_each(|&node| stage.tell_of_unmade_shards(node));
    stage.run_for(ms(10));
    let mut topology = stage.topology().clone();
    let shard = topology.next_shard();
    topology.shards.insert(shard, Placement::new(founders.to_vec()));
    stage.announce(topology);
    running.iter().for_each(|&node| stage.offer_topology(node));
    shard
}

fn wipe(stage: &mut Stage, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
}

fn takes_a_record(mut stage: Stage, shard: ShardId) {
    stage.run_for(ms(20_000));
    assert!(stage.leader(shard).is_some(), "the new shard has no leader");
    let writer = stage.writer(shard);
    stage.save(writer, Tag::local(shard, 100, 0));
    stage.finish();
}

#[test]
fn a_shard_starts_although_a_minority_of_its_founders_has_just_been_wiped() {
    for size in [3, 5] {
        let (mut stage, founders) = (Stage::group(size as u32), &NODES[..size]);
        wipe(&mut stage, &founders[..size / 2]);
        let shard = add_shard(&mut stage, founders, founders);
        takes_a_record(stage, shard);
    }
}

#[test]
fn a_recovery_starts_a_shard_with_one_founder_wiped_and_one_dead() {
    let (mut stage, [wiped, _, dead, ..]) = (Stage::group(3), NODES);
    wipe(&mut stage, &[wiped]);
    stage.stop(dead, Stop::PowerCut);
    let shard = add_shard(&mut stage, &NODES[..3], &NODES[..2]);
    stage.run_for(ms(3000));
    assert_eq!(stage.leader(shard), None);
    stage.recover();
    stage.wait_for("a leader", |it| it.leader(shard).is_some());
}

#[test]
fn three_empty_folders_of_five_do_not_found_a_shard_however_they_restart() {
    for down in 0..3 {
        let mut stage = Stage::group(5);
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        NODES[..3].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        wipe(&mut stage, &NODES[..3]);
        stage.run_for(ms(1000));
        NODES[..down].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        let shard = add_shard(&mut stage, &NODES, &NODES[down..]);
        for node in NODES[..3].repeat(2) {
            stage.run_for(ms(2000));
            stage.restart(node, |_| {});
            stage.offer_topology(node);
        }
        stage.run_for(ms(3000));
        assert_eq!(stage.leader(shard), None);
    }
}

/// Nodes 2 and 4 share no older shard, so each can catch up.
fn add_shard_on_two_wiped_nodes() -> (Stage, ShardId) {
    let mut stage = Stage::new(WITH_SPARES, None);
    let other = add_shard(&mut stage, &NODES[2..], &NODES);
    stage.wait_for("a leader", |it| it.leader(other).is_some());
    stage.run_for(ms(1000));
    wipe(&mut stage, &[NODES[1], NODES[3]]);
    // `tagline shard add` passes over a node until its shards have enrolled its disk.
    stage.step_until(|it| {
        let is_enrolled = |node, shard| it.replica(node, shard).is_some_and(|it| it.is_enrolled);
        is_enrolled(NODES[1], HOME) && is_enrolled(NODES[3], other)
    });
    let shard = add_shard(&mut stage, &NODES[1..4], &NODES);
    (stage, shard)
}

#[test]
fn a_shard_starts_once_two_wiped_founders_have_caught_up() {
    let (mut stage, shard) = add_shard_on_two_wiped_nodes();
    stage.wait_for("both to catch up", |it| {
        let role = |(node, shard)| it.replica(node, shard).map(|it| it.role);
        [(NODES[1], HOME), (NODES[3], ShardId(1))].map(role) == [Some(Role::Follower); 2]
    });
    takes_a_record(stage, shard);
}

#[test]
fn a_shard_starts_although_two_wiped_founders_restart_before_they_have_caught_up() {
    let (mut stage, shard) = add_shard_on_two_wiped_nodes();
    [NODES[1], NODES[3]].into_iter().for_each(|node| stage.restart(node, |_| {}));
    NODES.into_iter().for_each(|node| stage.offer_topology(node));
    takes_a_record(stage, shard);
}

/// Restarts `spares` on empty folders, and gives their real disks.
fn unmount(stage: &mut Stage, spares: &[NodeId]) -> Vec<(NodeId, DiskSnapshot)> {
    stage.run_for(ms(1000));
    spares.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let disks = Vec::from_iter(spares.iter().map(|&node| (node, stage.disk(node).snapshot())));
    wipe(stage, spares);
    stage.run_for(ms(1000));
    disks
}

fn mount(stage: &mut Stage, disks: Vec<(NodeId, DiskSnapshot)>) {
    disks.iter().for_each(|(node, real)| stage.restart(*node, |disk| disk.restore(real)));
}

/// Offers `shard` a record that only the nodes other than `cut_off` can get.
fn publish_without(stage: &mut Stage, cut_off: NodeId, shard: ShardId, through: NodeId) {
    stage.isolate(cut_off);
    stage.run_for(ms(3000));
    let producer = stage.user_at(through);
    stage.client(producer).publish(&[((Tag::local(shard, 100, 0), 1, 20), None)]);
    stage.run_for(ms(5000));
}

/// Mounts `disks`, sees that `shard` stops for that, and gives the folders that they hide.
#[track_caller]
fn stops_on(
    stage: &mut Stage,
    shard: ShardId,
    disks: Vec<(NodeId, DiskSnapshot)>,
) -> Vec<(NodeId, DiskSnapshot)> {
    disks.iter().for_each(|&(node, _)| stage.stop(node, Stop::PowerCut));
    let folders =
        Vec::from_iter(disks.iter().map(|&(node, _)| (node, stage.disk(node).snapshot())));
    mount(stage, disks);
    settle(stage);
    assert_eq!(stage.leader(shard), None, "the shard serves as if nothing were lost");
    assert!(folders.iter().all(|&(node, _)| !stage.replica(node, shard).unwrap().is_enrolled));
    folders
}

#[test]
fn two_spare_nodes_whose_disks_are_not_mounted_lose_no_record() {
    let mut stage = Stage::new(WITH_SPARES, None);
    let disks = unmount(&mut stage, &NODES[3..]);
    let shard = add_shard(&mut stage, &NODES[2..], &NODES);
    stage.run_for(ms(2000));
    publish_without(&mut stage, NODES[2], shard, NODES[3]);
    let folders = stops_on(&mut stage, shard, disks);
    mount(&mut stage, folders);
    stage.finish();
}

#[test]
fn two_mounts_that_are_missed_in_turn_and_made_together_lose_no_record() {
    let mut stage = Stage::group(3);
    let mut disks = unmount(&mut stage, &NODES[..1]);
    disks.extend(unmount(&mut stage, &NODES[1..2]));
    publish_without(&mut stage, NODES[2], HOME, NODES[0]);
    let mut folders = stops_on(&mut stage, HOME, disks);
    mount(&mut stage, folders.split_off(1));
    stage.finish();
}

#[test]
fn a_superseded_disk_that_only_empty_peers_have_answered_elects_no_laggard() {
    let (mut stage, [first, laggard, third, ..]) = (Stage::group(3), NODES);
    let superseded = unmount(&mut stage, &[first]);
    publish_without(&mut stage, laggard, HOME, first);
    stage.stop(first, Stop::PowerCut);
    let mut others = unmount(&mut stage, &[third, laggard]);
    mount(&mut stage, superseded);
    settle(&mut stage);
    mount(&mut stage, others.split_off(1));
    settle(&mut stage);
    assert_ne!(stage.role(laggard), Role::Leader);
    mount(&mut stage, others);
    stage.finish();
}

#[test]
fn two_founders_that_hear_only_of_a_topology_from_before_their_shard_stop_it() {
    let mut topology = Stage::new(WITH_SPARES, None).topology().clone();
    topology.shards.insert(HOME, Placement::new(vec![NODES[3], NODES[4], NODES[2]]));
    let mut stage = Stage::around(World::with_topology(topology.clone(), 1));
    stage.wait_for("a leader", |it| it.leader(HOME) == Some(NODES[3]));
    publish_without(&mut stage, NODES[2], HOME, NODES[3]);
    topology.nodes.retain(|node, _| NODES[..3].contains(node));
    (topology.shards, topology.version) = Default::default();
    NODES[3..].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let disks = NODES[3..].iter().map(|&node| (node, stage.disk(node).snapshot())).collect();
    for &node in &NODES[3..] {
        stage.disk(node).wipe();
        stage.start_with(node, Some(topology.clone())).unwrap();
    }
    settle(&mut stage);
    assert_stopped(&stage, HOME);
    mount(&mut stage, disks);
    stage.finish();
}

#[test]
fn a_shard_on_two_spares_with_new_disks_starts_by_itself() {
    let mut stage = Stage::new(WITH_SPARES, None);
    unmount(&mut stage, &NODES[3..]);
    let shard = add_shard(&mut stage, &NODES[2..], &NODES);
    takes_a_record(stage, shard);
}

#[test]
fn spares_with_new_disks_need_no_operator_once_they_have_copied_a_shard() {
    let mut stage = Stage::new(WITH_SPARES, None);
    unmount(&mut stage, &NODES[3..]);
    stage.move_to(&NODES[2..]);
    let shard = add_shard(&mut stage, &NODES[2..], &NODES);
    takes_a_record(stage, shard);
}

#[test]
fn a_heal_onto_a_spare_whose_disk_is_not_mounted_loses_no_record() {
    let mut stage = Stage::new(Shape { nodes: 4, ..WITH_SPARES }, None);
    let disks = unmount(&mut stage, &NODES[3..4]);
    stage.destroy(NODES[0]);
    stage.wait_for("the shard to heal", |it| it.operator.is_content(it));
    publish_without(&mut stage, NODES[2], HOME, NODES[3]);
    mount(&mut stage, disks);
    stage.finish();
}

/// Begins to move a shard that has one replica to a spare whose disk is not mounted.
fn move_only_replica() -> (Stage, Vec<(NodeId, DiskSnapshot)>) {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 1, replicas: 1 }, None);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    let disks = unmount(&mut stage, &NODES[1..2]);
    stage.begin_move(&NODES[1..2]);
    let until = stage.now() + ms(10_000);
    stage.wait_for("ten seconds to pass", |it| it.now() > until);
    stage.save(writer, ORDERS);
    (stage, disks)
}

#[test]
fn a_shard_stops_while_a_disk_is_mounted_over_the_folder_that_its_only_replica_has_moved_to() {
    let (mut stage, disks) = move_only_replica();
    let folders = stops_on(&mut stage, HOME, disks);
    mount(&mut stage, folders);
    stage.finish();
}

#[test]
fn an_only_replica_moves_to_a_spare_with_a_new_disk_by_itself() {
    let (stage, _) = move_only_replica();
    assert_eq!(stage.role(NODES[1]), Role::Leader);
    stage.finish();
}

/// Nodes 4 and 5 run without their disks, and join node 3 in the first shard. Node 4 leads it.
fn move_to_unmounted_spares() -> (Stage, Vec<(NodeId, DiskSnapshot)>) {
    let mut stage = Stage::new(WITH_SPARES, None);
    let disks = unmount(&mut stage, &NODES[3..]);
    stage.move_to(&[NODES[1], NODES[2], NODES[3]]);
    stage.move_to(&[NODES[3], NODES[2], NODES[4]]);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(1000));
    (stage, disks)
}

/// Ends all cuts, and gives the shard's nodes the time to elect a leader if they are going to.
fn settle(stage: &mut Stage) {
    stage.heal();
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(5000));
}

#[track_caller]
fn assert_stopped(stage: &Stage, shard: ShardId) {
    assert_eq!(stage.leader(shard), None, "the shard serves as if nothing were lost");
    for &node in &NODES[3..] {
        assert_eq!(stage.replica(node, shard).map(|it| it.role), Some(Role::Stranded));
    }
}

#[test]
fn a_shard_stops_if_two_disks_are_mounted_over_the_folders_that_it_has_moved_to() {
    let (mut stage, disks) = move_to_unmounted_spares();
    publish_without(&mut stage, NODES[2], HOME, NODES[3]);
    NODES[3..].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let folders = NODES[3..].iter().map(|&node| (node, stage.disk(node).snapshot())).collect();
    mount(&mut stage, disks);
    settle(&mut stage);
    assert_stopped(&stage, HOME);
    for node in NODES[2..].iter().copied() {
        stage.restart(node, |_| {});
        settle(&mut stage);
        assert_stopped(&stage, HOME);
    }
    mount(&mut stage, folders);
    stage.finish();
}

#[test]
fn the_shard_goes_on_after_late_mounts_once_one_of_the_folders_is_back() {
    let (mut stage, disks) = move_to_unmounted_spares();
    publish_without(&mut stage, NODES[2], HOME, NODES[3]);
    NODES[3..].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let folder = vec![(NODES[3], stage.disk(NODES[3]).snapshot())];
    mount(&mut stage, disks);
    settle(&mut stage);
    stage.restart(NODES[4], |_| {});
    settle(&mut stage);
    assert!(stage.replica(NODES[4], HOME).unwrap().has_lost, "the loss is forgotten");
    mount(&mut stage, folder);
    settle(&mut stage);
    stage.restart(NODES[4], |_| {});
    assert!(!stage.replica(NODES[4], HOME).unwrap().has_lost, "the loss is not made up for");
    takes_a_record(stage, HOME);
}

#[test]
fn a_shard_stops_if_one_such_disk_is_mounted_and_the_other_folder_is_wiped() {
    let (mut stage, mut disks) = move_to_unmounted_spares();
    publish_without(&mut stage, NODES[2], HOME, NODES[3]);
    disks.pop();
    mount(&mut stage, disks);
    wipe(&mut stage, &NODES[4..]);
    settle(&mut stage);
    assert_stopped(&stage, HOME);
}

#[test]
fn a_recovery_after_disks_were_mounted_late_keeps_all_that_the_third_replica_has() {
    let (mut stage, disks) = move_to_unmounted_spares();
    mount(&mut stage, disks);
    settle(&mut stage);
    assert_stopped(&stage, HOME);
    stage.recover();
    takes_a_record(stage, HOME);
}

#[test]
fn disks_that_are_mounted_late_need_no_operator_if_each_catches_up_before_the_next() {
    let (mut stage, disks) = move_to_unmounted_spares();
    for disk in disks {
        mount(&mut stage, vec![disk]);
        settle(&mut stage);
    }
    takes_a_record(stage, HOME);
}

#[test]
fn a_leader_in_office_does_not_enrol_a_majority_of_disks_alone() {
    let (mut stage, disks) = move_to_unmounted_spares();
    stage.move_to(&NODES[2..]);
    stage.wait_for("node 3 to lead", |it| it.leader(HOME) == Some(NODES[2]));
    let folders = stops_on(&mut stage, HOME, disks);
    mount(&mut stage, folders);
    takes_a_record(stage, HOME);
}

/// Only one disk is lost here, but the three logs look as they do in the next test.
#[test]
fn a_shard_goes_on_if_one_founder_is_rolled_back_and_another_has_never_had_an_entry() {
    let (mut stage, mut disks) = move_to_unmounted_spares();
    stage.isolate(NODES[4]);
    let shard = add_shard(&mut stage, &[NODES[3], NODES[2], NODES[4]], &NODES);
    let writer = stage.writer(shard);
    stage.save(writer, Tag::local(shard, 100, 0));
    disks.pop();
    mount(&mut stage, disks);
    stage.restart(NODES[4], |_| {});
    stage.restart(NODES[2], |_| {});
    settle(&mut stage);
    takes_a_record(stage, shard);
}

#[test]
fn a_shard_stops_if_two_disks_are_mounted_over_the_folders_that_founded_it() {
    let (mut stage, disks) = move_to_unmounted_spares();
    let shard = add_shard(&mut stage, &[NODES[3], NODES[2], NODES[4]], &NODES);
    stage.run_for(ms(2000));
    publish_without(&mut stage, NODES[2], shard, NODES[3]);
    mount(&mut stage, disks);
    settle(&mut stage);
    assert_stopped(&stage, shard);
}
