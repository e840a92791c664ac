//! What is there after a restart.

use std::sync::Arc;

use tagline_log::{Identity, LogEnd, NodeId, ShardId, StoredSnapshot};
use tagline_store::*;

use crate::harness::{Harness, SHARD, entry, identity, slice, tag};

#[test]
fn synced_entries_ballots_and_topology_survive_a_power_cut() {
    let disk = MemoryDisk::new(0);
    let (mut rig, ballot) =
        (Harness::on(&disk), DurableRaftState { term: 2, vote: 3, ..DurableRaftState::default() });
    rig.store.set_topology("three nodes".into());
    rig.store.append(SHARD, vec![entry(1, 1, "a"), entry(1, 2, "b"), entry(1, 3, "c")]);
    rig.store.set_ballot(SHARD, ballot);
    rig.store.append(SHARD, vec![entry(2, 2, "replaces b and c")]);
    rig.drain();
    disk.crash();

    let recovered = Harness::on(&disk).recovered;
    let entries = vec![entry(1, 1, "a"), entry(2, 2, "replaces b and c")];
    assert_eq!(recovered.topology.unwrap(), "three nodes");
    assert_eq!(recovered.shards[&SHARD], RecoveredShard { ballot, entries, ..Default::default() });
}

#[test]
fn writes_of_all_shards_that_queue_together_share_one_sync() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    (0..20).for_each(|shard| rig.store.append(ShardId(shard), vec![entry(1, 1, "x")]));
    assert!(rig.store.synced() < rig.store.written());
    rig.drain();
    assert_eq!((rig.store.synced(), rig.store.usage().syncs), (rig.store.written(), 1));
}

#[test]
fn a_torn_batch_is_cut_whole_and_is_not_a_loss() {
    for seed in 0..50 {
        let disk = MemoryDisk::new(seed);
        let mut rig = Harness::on(&disk);
        rig.store.append(SHARD, vec![entry(1, 1, "synced")]);
        rig.drain();
        rig.store.append(SHARD, vec![entry(1, 2, "short"), entry(1, 3, &"long".repeat(200))]);
        disk.fail_after(1);
        rig.drain();
        disk.crash();

        let log = &Harness::on(&disk).recovered.shards[&SHARD];
        assert!(matches!(log.entries.len(), 1 | 3) && log.lost_through.is_none(), "{log:?}");
    }
}

#[test]
fn a_failed_sync_is_never_followed_by_an_acknowledgement() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let before = rig.store.synced();
    disk.fail_next_sync();
    for index in 1..4 {
        rig.store.append(SHARD, vec![entry(1, index, "x")]);
        rig.settle();
    }
    assert_eq!(rig.store.synced(), before);
    assert!(matches!(rig.events[..], [Event::Failed(_)]));
}

#[test]
fn a_reset_keeps_the_slices_of_the_entries_that_it_drops() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let mut slices = rig.write(&[(tag(0), 10)]);
    slices.push(slice(tag(0), 8, 10));
    let checkpoint = StoredSnapshot { end: LogEnd { term: 1, index: 9 }, state: "far on".into() };
    rig.store.import(slices[1..].to_vec());
    rig.store.reset(SHARD, checkpoint.clone());
    rig.drain();
    disk.crash();

    let mut rig = Harness::on(&disk);
    assert_eq!(rig.recovered.shards[&SHARD].checkpoint, Some(checkpoint));
    assert_eq!(rig.read(tag(0), 0), Ok(slices));
}

#[test]
fn an_import_never_outlives_the_indexing_that_came_before_it() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let mut slices = rig.write(&[(tag(0), 10)]);
    slices.push(slice(tag(0), 2, 10));
    rig.store.import(slices[1..].to_vec());
    rig.drain();
    disk.crash();
    assert_eq!(Harness::on(&disk).read(tag(0), 0), Ok(slices));
}

#[test]
fn a_shard_that_comes_back_finds_nothing_of_its_earlier_stay() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    rig.write(&[(tag(0), 10)]);
    rig.settle();
    rig.store.remove_shard(SHARD);
    rig.store.import(vec![slice(tag(0), 5, 10)]);
    rig.drain();
    disk.crash();

    let mut rig = Harness::on(&disk);
    assert_eq!(rig.recovered.shards[&SHARD], RecoveredShard::default());
    assert_eq!(rig.read(tag(0), 0), Ok(vec![slice(tag(0), 5, 10)]));
}

#[test]
fn a_restart_reads_little_of_a_long_log_even_if_a_stuck_shard_has_old_entries() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    rig.store.append(ShardId(2), vec![entry(1, 1, "never applied")]);
    (0..1000).for_each(|_| drop(rig.write(&[(tag(0), 1000)])));
    disk.crash();

    let rig = Harness::on(&disk);
    assert_eq!(rig.recovered.shards[&ShardId(2)].entries, [entry(1, 1, "never applied")]);
    assert!(rig.applied > 980 && rig.take_read_bytes() < disk.used_bytes() / 10);
}

#[test]
fn the_folder_of_another_node_or_cluster_is_refused() {
    let disk = MemoryDisk::new(0);
    Harness::on(&disk);
    for other in [
        Identity { node: NodeId(2), ..identity() },
        Identity { cluster: tagline_log::ClusterIdentity::new("shop", 2), ..identity() },
        Identity { cluster: tagline_log::ClusterIdentity::new("bank", 1), ..identity() },
    ] {
        let error = Store::open(Arc::new(disk.clone()), &other, StoreConfig::tiny()).err();
        assert!(matches!(error, Some(OpenError::Foreign { owner, .. }) if owner == identity()));
    }
}

/// What a cut's filing writes in each tick in which it writes anything.
fn filed_by_tick(is_awaited: bool) -> Vec<u64> {
    let config = StoreConfig {
        cut_slices: 2000,
        cut_bytes: 1 << 20,
        cut_interval: std::time::Duration::from_secs(60),
        ..StoreConfig::tiny()
    };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(1)), config);
    let mut filed = vec![rig.store.usage().rewritten_bytes];
    for _ in 0..2 {
        rig.write(&Vec::from_iter((0..1000).map(|index| (tag(index), 1))));
    }
    let cut = is_awaited.then(|| rig.store.request_cut());
    for _ in 0..1000 {
        rig.wait(tagline_log::TICK);
        filed.push(rig.store.usage().rewritten_bytes);
        if cut.is_some_and(|it| rig.store.has_saved_cut(it)) {
            break;
        }
    }
    filed.windows(2).map(|it| it[1] - it[0]).filter(|&bytes| bytes > 0).collect()
}

#[test]
fn a_cut_is_filed_a_little_at_each_tick_unless_somebody_waits_for_it() {
    let (routine, awaited) = (filed_by_tick(false), filed_by_tick(true));
    assert_eq!(awaited.len(), 1, "{awaited:?}");
    let (routine, step_bytes) = (&routine[..20.min(routine.len())], StoreConfig::tiny().step_bytes);
    assert!(routine.len() == 20 && routine.iter().all(|&it| it < step_bytes / 4), "{routine:?}");
}
