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
