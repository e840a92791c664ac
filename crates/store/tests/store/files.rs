//! The store on the real file system.

use std::sync::Arc;

use tagline_log::Stamp;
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
