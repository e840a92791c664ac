//! The store on the real file system.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use tagline_log::{ClusterIdentity, Identity, NodeId, Stamp};
use tagline_store::*;

use crate::harness::{Harness, SHARD, tag};

#[test]
fn a_folder_in_use_is_refused_until_its_user_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("not/yet/there");
    let first = FileDisk::open(&path).unwrap();
    assert!(matches!(FileDisk::open(&path), Err(OpenError::InUse { .. })));
    drop(first);
    FileDisk::open(&path).unwrap();
}

#[test]
fn slices_come_back_from_files_that_were_reused_and_rewritten() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("node.log"), "not the store's").unwrap();
    let open =
        || Harness::with(Arc::new(FileDisk::open(folder.path()).unwrap()), StoreConfig::tiny());
    let (mut rig, mut kept) = (open(), Vec::new());
    for _ in 0..100 {
        kept.push(rig.write(&[(tag(0), 1000), (tag(1), 30)]).remove(1));
        rig.store.trim(SHARD, tag(0), Stamp(rig.applied));
    }
    rig.settle();
    drop(rig);

    let mut rig = open();
    assert_eq!(rig.read(tag(1), 0).unwrap(), kept);
    assert!(rig.store.usage().disk_bytes < 40_000 && folder.path().join("node.log").exists());
}

#[test]
fn more_files_than_are_kept_open_can_be_used_in_turn() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    (0..300)
        .for_each(|number| disk.write(FileName::Table(number), 0, &number.to_le_bytes()).unwrap());
    for number in 0..300 {
        let mut bytes = [0; 8];
        assert_eq!(disk.read(FileName::Table(number), 0, &mut bytes).unwrap(), 4);
        assert_eq!(u64::from_le_bytes(bytes), number.into());
    }
    assert_eq!(disk.list().unwrap().len(), 300);
}

/// Pages of the usual size are written directly, if the file system allows it.
#[test]
fn slices_that_bypassed_the_page_cache_come_back_at_once_and_after_a_restart() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let config = StoreConfig {
        page_bytes: 4096,
        is_wal_direct: true,
        segment_bytes: 64 << 10,
        cut_bytes: 128 << 10,
        ..StoreConfig::tiny()
    };
    let open =
        || Harness::with(Arc::new(FileDisk::open(directory.path()).unwrap()), config.clone());
    let (mut harness, mut kept) = (open(), Vec::new());
    for round in 0..100 {
        kept.push(harness.write(&[(tag(0), 100 * round), (tag(1), 30)]).remove(1));
        harness.store.trim(SHARD, tag(0), Stamp(harness.applied));
        assert_eq!(harness.read(tag(1), 0).unwrap(), kept);
    }
    harness.settle();
    drop(harness);
    assert_eq!(open().read(tag(1), 0).unwrap(), kept);
}

/// A store on real files that has synced one entry, and the write of its second. None on a file system
/// that is not written directly.
fn second_write(directory: &Path) -> Option<(Store, DirectWrite)> {
    let (mut store, _) = open_store(directory);
    let entry = |index| vec![Entry { term: 1, index, kind: 0, data: "apples".into() }];
    store.append(SHARD, entry(1));
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run());
    }
    store.append(SHARD, entry(2));
    let write = store.poll_job().unwrap().into_direct().ok();
    let is_ext4 = rustix::fs::statfs(directory).unwrap().f_type == 0xEF53;
    assert!(write.is_some() || !is_ext4 || rustix::param::page_size() != 4096);
    Some((store, write?))
}

fn open_store(directory: &Path) -> (Store, Recovered) {
    let identity = Identity { cluster: ClusterIdentity::new("shop", 1), node: NodeId(1) };
    Store::open(
        Arc::new(FileDisk::open(directory).unwrap()),
        &identity,
        StoreConfig { is_wal_direct: true, ..StoreConfig::default() },
    )
    .unwrap()
}

#[test]
fn a_direct_write_that_is_cut_short_or_refused_is_made_again_in_the_usual_way() {
    for outcome in [Ok(512), Err(Errno::NOSPC.into()), Err(Errno::INVAL.into())] {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let Some((mut store, write)) = second_write(directory.path()) else { return };
        let Err(job) = write.finish(outcome) else { panic!("it counts as done") };
        store.handle_done(job.run());
        assert_eq!(store.synced(), store.written());
        drop(store);
        assert_eq!(open_store(directory.path()).1.shards[&SHARD].entries.len(), 2);
    }
}

#[test]
fn a_direct_write_that_the_device_fails_stops_the_store() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let Some((mut store, write)) = second_write(directory.path()) else { return };
    let Ok(done) = write.finish(Err(Errno::IO.into())) else { panic!("it is tried again") };
    store.handle_done(done);
    assert!(store.synced() < store.written());
    assert!(std::iter::from_fn(|| store.poll_event()).any(|it| matches!(it, Event::Failed(_))));
}

#[test]
fn a_directory_is_not_opened_while_a_write_of_its_last_user_is_running() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let Some((store, write)) = second_write(directory.path()) else { return };
    let held_by_the_kernel = write.file().try_clone().unwrap();
    drop((store, write));
    std::thread::scope(|scope| {
        let opening = scope.spawn(|| FileDisk::open(directory.path()).unwrap());
        std::thread::sleep(Duration::from_millis(200));
        assert!(!opening.is_finished());
        drop(held_by_the_kernel);
    });
}
