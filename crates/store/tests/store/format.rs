//! The layout of a folder belongs to its format.

use std::collections::BTreeMap;
use std::sync::Arc;

use tagline_log::{FORMAT, OLDEST_FORMAT};
use tagline_store::*;

use crate::harness::{Harness, identity, tag};

fn used_disk() -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::without_parity(Arc::new(disk.clone()), StoreConfig::tiny());
    (0..40).for_each(|it| drop(rig.write(&[(tag(0), 100), (tag(1 + it % 2), 7)])));
    rig.settle();
    disk
}

fn contents(disk: &MemoryDisk) -> BTreeMap<FileName, Vec<u8>> {
    let read = |(file, len)| {
        let mut bytes = vec![0; len as usize];
        disk.read(file, 0, &mut bytes).unwrap();
        (file, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

#[test]
fn the_same_writes_give_the_same_files_until_the_format_rises() {
    let files = contents(&used_disk());
    assert!(files.keys().any(|it| matches!(it, FileName::Table(_))));
    let checksum = crc_fast::crc32_iscsi(&files.into_values().flatten().collect::<Vec<_>>());
    let advice = "if this format was released, raise FILES_FORMAT, and go on reading the old files";
    assert_eq!(checksum, 4_261_161_816, "{advice}");
}

#[test]
fn a_folder_of_another_build_is_refused_and_unchanged_even_if_that_has_our_number() {
    for format in OLDEST_FORMAT - 1..=FORMAT + 1 {
        let disk = used_disk();
        let format_and_length = [format, 0].map(u32::to_le_bytes).concat();
        let checksum = crc_fast::crc32_iscsi(&format_and_length).to_le_bytes();
        let manifest = [&b"TAGLINE\0"[..], &checksum, &format_and_length].concat();
        (0..2).for_each(|copy| disk.write(FileName::Manifest(copy), 0, &manifest).unwrap());
        let before = contents(&disk);
        let error = Store::open(Arc::new(disk.clone()), &identity(), StoreConfig::tiny()).err();
        assert!(matches!(error, Some(OpenError::OtherFormat { version, .. }) if version == format));
        assert!(contents(&disk) == before);
    }
}

#[test]
fn an_older_folder_names_this_format_before_anything_new_is_written_to_it() {
    let disk = used_disk();
    let manifests = [0, 1].map(FileName::Manifest);
    for file in manifests {
        let mut bytes = contents(&disk).remove(&file).unwrap();
        bytes[12..16].copy_from_slice(&OLDEST_FORMAT.to_le_bytes());
        let end = 20 + u32::from_le_bytes(bytes[16..20].try_into().unwrap()) as usize;
        let checksum = crc_fast::crc32_iscsi(&bytes[12..end]);
        bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
        disk.write(file, 0, &bytes).unwrap();
    }
    Store::open(Arc::new(disk.clone()), &identity(), StoreConfig::tiny()).unwrap();
    for file in manifests {
        assert_eq!(contents(&disk)[&file][12..16], 19_u32.to_le_bytes());
    }
}
