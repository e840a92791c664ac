//! A disk that cannot tell what it has lost: alone it heals, and in a majority it stops its shard.

use std::sync::Arc;

use tagline_log::{Identity, NodeId, ReadSpec, Role, Stamp};
use tagline_sim::{Fate, Stop, ms};
use tagline_store::{Disk, Event, FileName, MemoryDisk, Store, StoreConfig};

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn ruin(disk: &MemoryDisk) {
    (0..2).for_each(|copy| disk.flip_bit_at(FileName::Manifest(copy), 30));
}

fn has_remains(stage: &Stage, node: NodeId) -> bool {
    let files = stage.disk(node).list().unwrap();
    files.keys().any(|file| matches!(file, FileName::LossNote | FileName::Aside(..)))
}

#[test]
fn nodes_that_lose_both_manifests_one_after_another_each_heal_and_clear_up() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    for node in stage.nodes() {
        stage.save(writer, ORDERS);
        stage.restart(node, ruin);
        assert!(has_remains(&stage, node));
        stage.wait_for("it to heal", |it| !has_remains(it, node));
    }
    stage.finish();
}

#[test]
fn two_of_five_heal_together() {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    NODES[..2].iter().for_each(|&node| stage.restart(node, ruin));
    stage.finish();
}

#[test]
fn a_ruined_majority_does_not_follow_a_laggard_even_after_another_restart() {
    let (mut stage, [first, second, laggard, ..]) = (Stage::group(3), NODES);
    let writer = stage.writer(HOME);
    stage.isolate(laggard);
    stage.save(writer, ORDERS);
    [first, second].into_iter().for_each(|node| stage.restart(node, ruin));
    stage.heal();
    let record = stage.append(writer, ORDERS);
    for _ in 0..2 {
        stage.run_for(ms(3000));
        assert_eq!([first, second].map(|node| stage.role(node)), [Role::Stranded; 2]);
        assert_eq!((stage.leader(HOME), stage.fate(record)), (None, Fate::Unknown));
        [first, second].into_iter().for_each(|node| stage.restart(node, |_| {}));
    }
    let aside = stage.disk(first).list().unwrap().into_keys();
    assert!(aside.filter(|file| matches!(file, FileName::Aside(..))).count() > 2);
}

#[test]
fn a_recovery_of_a_ruined_majority_goes_on_from_the_sound_replica() {
    let (mut stage, [first, second, ..]) = (Stage::group(3), NODES);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(100));
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    [first, second].into_iter().for_each(|node| ruin(stage.disk(node)));
    stage.nodes().for_each(|node| stage.start(node).unwrap());
    stage.wait_for("the shard to stop", |it| it.role(first) == Role::Stranded);
    stage.recover();
    stage.finish();
}

#[test]
fn a_ruined_replica_without_peers_does_not_start_again_from_nothing() {
    let mut stage = Stage::group(1);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.restart(NODES[0], ruin);
    stage.run_for(ms(3000));
    assert_eq!(stage.role(NODES[0]), Role::Stranded);
}

/// Takes the third slice out of a node's store, and leaves no sign of it.
fn lose_a_slice(disk: &MemoryDisk, node: NodeId) {
    let identity = Identity { cluster: tagline_log::ClusterIdentity::new("simulated", 1), node };
    let (mut store, mut recovered) =
        Store::open(Arc::new(disk.clone()), &identity, StoreConfig::tiny()).unwrap();
    let drain = |store: &mut Store| {
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run());
        }
    };
    store.read(HOME, vec![(ORDERS, Stamp::ZERO)], Stamp::MAX, usize::MAX);
    drain(&mut store);
    let Some(Event::Read { result: Ok(mut page), .. }) = store.poll_event() else { panic!() };
    page.slices.remove(2);

    let log = recovered.shards.remove(&HOME).unwrap();
    store.remove_shard(HOME);
    store.set_ballot(HOME, log.ballot);
    store.import(page.slices);
    store.reset(HOME, log.checkpoint.unwrap());
    store.append(HOME, log.entries);
    drain(&mut store);
}

#[test]
fn a_hole_that_a_store_knows_nothing_of_is_neither_copied_nor_served_and_is_mended() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let records = [(); 5].map(|()| stage.save(writer, ORDERS));
    stage.run_for(ms(2000));
    stage.restart(NODES[1], |disk| lose_a_slice(disk, NODES[1]));
    stage.wait_for("it to be back", |it| it.role(NODES[1]) == Role::Follower);
    // Enough to have an empty replica copy the slices, which it asks of a follower first.
    (0..100).for_each(|_| _ = stage.save(writer, ORDERS));
    for node in [NODES[2], NODES[0]] {
        stage.restart(node, MemoryDisk::wipe);
        stage.wait_for("it to catch up", |it| it.operator.is_content(it));
    }
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.wait_for("the records", |it| it.seen(read).len() >= records.len());
    assert_eq!(stage.seen(read)[..records.len()], records);
    assert!(stage.coverage().count("slices are missing") > 0, "nobody came upon the hole");
    stage.finish();
}
