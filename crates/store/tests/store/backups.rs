//! Folders that are put together from the files of two histories.

use std::sync::Arc;

use tagline_log::{Slice, Tag};
use tagline_store::*;

use crate::harness::{Harness, tag};

/// Opens the store as a node does: with another salt each time.
fn open(disk: &MemoryDisk, salt: u32) -> Harness {
    Harness::with(Arc::new(disk.clone()), StoreConfig { salt, ..StoreConfig::tiny() })
}

/// Records of one shape for any tag, so that the files of two histories have one layout.
fn write(rig: &mut Harness, tag: Tag) -> Vec<Slice> {
    let slices = (0..40).flat_map(|_| rig.write(&[(tag, 300)])).collect();
    rig.settle();
    slices
}

fn copy_of(disk: &MemoryDisk) -> MemoryDisk {
    let copy = MemoryDisk::new(0);
    copy.restore(&disk.snapshot());
    copy
}

fn overwrite(to: &MemoryDisk, from: &MemoryDisk, is_chosen: impl Fn(FileName) -> bool) {
    for (file, len) in from.list().unwrap().into_iter().filter(|it| is_chosen(it.0)) {
        let mut bytes = vec![0; len as usize];
        from.read(file, 0, &mut bytes).unwrap();
        to.remove(file).unwrap();
        to.write(file, 0, &bytes).unwrap();
    }
}

/// A folder that was restored and then given tag 2, and the one with tag 1 that the restore undid.
fn two_histories(value_log_key: Option<u32>) -> (MemoryDisk, MemoryDisk, [Vec<Slice>; 2]) {
    let undone = MemoryDisk::new(0);
    let common = write(&mut open(&undone, 1), tag(0));
    let restored = copy_of(&undone);
    let go_on = |disk, salt, tag| {
        let mut rig = open(disk, salt);
        rig.value_log_key = value_log_key;
        write(&mut rig, tag)
    };
    go_on(&undone, 2, tag(1));
    let kept = go_on(&restored, 3, tag(2));
    (restored, undone, [common, kept])
}

#[test]
fn tables_from_a_history_that_a_restore_undid_count_as_damaged() {
    let (disk, undone, [common, _]) = two_histories(None);
    overwrite(&disk, &undone, |file| matches!(file, FileName::Table(_)));
    let mut rig = open(&disk, 4);
    assert_eq!(rig.read(tag(2), 0), Err(ReadFailure::Damaged));
    assert_eq!(rig.read(tag(0), 0).unwrap(), common);
}

#[test]
fn so_do_its_segments() {
    for value_log_key in [None, Some(1)] {
        let (disk, undone, _) = two_histories(value_log_key);
        overwrite(&disk, &undone, |file| matches!(file, FileName::Segment(_)));
        assert_eq!(open(&disk, 4).read(tag(2), 0), Err(ReadFailure::Damaged));
    }
}

#[test]
fn its_manifests_take_nothing_from_the_files_that_came_after() {
    let (disk, undone, _) = two_histories(None);
    overwrite(&disk, &undone, |file| matches!(file, FileName::Manifest(_)));
    assert_eq!(open(&disk, 4).read(tag(1), 0), Err(ReadFailure::Damaged));
}

#[test]
fn no_single_file_of_it_changes_what_is_read() {
    let (disk, undone, [common, kept]) = two_histories(Some(1));
    for file in undone.list().unwrap().into_keys() {
        let disk = copy_of(&disk);
        overwrite(&disk, &undone, |it| it == file && !matches!(it, FileName::Manifest(_)));
        let mut rig = open(&disk, 4);
        for (tag, slices) in [(tag(0), &common), (tag(2), &kept)] {
            assert!(rig.read(tag, 0).ok().is_none_or(|read| read == *slices), "{file}");
        }
    }
}

#[test]
fn old_manifests_notice_that_a_later_opening_has_written() {
    let disk = MemoryDisk::new(0);
    write(&mut open(&disk, 1), tag(0));
    let old = copy_of(&disk);
    write(&mut open(&disk, 2), tag(1));
    overwrite(&disk, &old, |file| matches!(file, FileName::Manifest(_)));
    assert!(open(&disk, 3).store.has_lost_track());
}

#[test]
fn the_files_of_many_openings_stay_readable() {
    let (disk, mut slices) = (MemoryDisk::new(0), Vec::new());
    for salt in 0..30 {
        let mut rig = open(&disk, salt);
        rig.value_log_key = (salt % 2 == 0).then_some(1);
        assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
        if salt % 3 > 0 {
            slices.extend(rig.write(&[(tag(0), 300)]));
            rig.settle();
        }
    }
}

/// A machine's memory is saved just after its store has opened. So both histories go on from one
/// opening, which is the same as from two that draw one salt.
#[test]
#[should_panic(expected = "tables of the other history were taken for sound")]
fn known_issue_a_machine_that_is_restored_with_its_memory_keeps_its_salt() {
    let undone = MemoryDisk::new(0);
    write(&mut open(&undone, 1), tag(0));
    let restored = copy_of(&undone);
    write(&mut open(&undone, 2), tag(1));
    let kept = write(&mut open(&restored, 2), tag(2));
    overwrite(&restored, &undone, |file| matches!(file, FileName::Table(_)));
    let is_sound = open(&restored, 3).read(tag(2), 0).ok().is_none_or(|read| read == kept);
    assert!(is_sound, "tables of the other history were taken for sound");
}
