//! Entries that are applied before they are synced, as a leader's are once its followers have them.

use std::time::Duration;

use tagline_log::Stamp;
use tagline_store::*;

use crate::harness::{Harness, SHARD, tag};

#[test]
fn slices_of_unsynced_entries_are_read_at_once_and_are_not_taken_for_damage() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    let mut slices = rig.write(&[(tag(0), 300)]);
    rig.stalled = Some(Vec::new());
    for key in [None, Some(1), None, Some(2 | READ_ONCE), Some(1)] {
        rig.value_log_key = key;
        slices.push(rig.write(&[(tag(1), 7), (tag(0), 300)]).remove(1));
        assert_eq!(rig.read(tag(0), 0), Ok(slices.clone()));
    }
    assert!(rig.store.synced() < rig.store.written());

    for job in rig.stalled.take().unwrap() {
        rig.store.handle_done(job.run());
    }
    rig.drain();
    rig.take_read_bytes();
    assert_eq!(rig.read(tag(0), 0), Ok(slices));
    assert!(rig.take_read_bytes() >= 6 * 300, "synced entries are kept in memory");
    assert_eq!(rig.events, []);
}

#[test]
fn neither_a_trim_nor_a_checkpoint_reaches_the_disk_before_its_entry() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let slices = rig.write(&[(tag(0), 300)]);
    rig.settle();
    rig.stalled = Some(Vec::new());
    rig.write(&[(tag(1), 10)]);
    rig.store.trim(SHARD, tag(0), Stamp(1));
    rig.wait(Duration::from_secs(5));
    disk.crash();

    let mut rig = Harness::on(&disk);
    assert_eq!((rig.applied, rig.recovered.shards[&SHARD].entries.len()), (1, 0));
    assert_eq!((rig.read(tag(0), 0), rig.read(tag(1), 0)), (Ok(slices), Ok(Vec::new())));
}
