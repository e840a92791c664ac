//! The store on the real file system.

use std::sync::Arc;

use tagline_log::Stamp;
use tagline_log::store::*;

use crate::rig::{Rig, SHARD, tag};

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
    let open = || Rig::with(Arc::new(FileDisk::open(folder.path()).unwrap()), StoreConfig::tiny());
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

#[test]
fn what_is_written_past_the_cache_is_read_back_although_the_file_was_read_before_its_reuse() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let (old, new) = (FileName::Segment(1), FileName::Segment(1 << 29 | 1));
    let mut expected = vec![1; 6 << 20];
    disk.write(old, 0, &expected).unwrap();
    disk.rename(old, new).unwrap();
    // Whole pages, more than one system call takes, and a range that cannot bypass the cache.
    for (value, range) in [(2, 4096..8192), (3, 8192..5 << 20), (4, 100..200)] {
        expected[range.clone()].fill(value);
        disk.write_uncached(new, range.start as u64, &expected[range]).unwrap();
        let mut found = vec![0; expected.len()];
        disk.read(new, 0, &mut found).unwrap();
        assert!(found == expected);
    }
}
