//! What reads and seeks return, and what they cost.

use std::sync::Arc;
use std::time::Duration;

use tagline_log::{Seek, Stamp};
use tagline_store::*;

use crate::harness::{Harness, SHARD, slice, tag};

#[test]
fn a_page_merges_tags_and_ends_on_a_whole_record() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    let records: Vec<_> = (0..3).map(|_| rig.write(&[(tag(0), 50), (tag(1), 50)])).collect();
    let tags = vec![(tag(1), Stamp(0)), (tag(0), Stamp(0))];
    let ticket = rig.store.read(SHARD, tags, Stamp(3), 300);
    assert_eq!(rig.page_of(ticket), Ok(Page { slices: records[..2].concat(), through: Stamp(2) }));
}

#[test]
fn a_read_with_nothing_in_range_is_answered_without_a_job() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    rig.write(&[(tag(0), 50)]);
    let ticket = rig.store.read(SHARD, vec![(tag(0), Stamp(1)), (tag(9), Stamp(0))], Stamp(7), 100);
    let result = Ok(Page { slices: vec![], through: Stamp(7) });
    assert_eq!(rig.store.poll_event(), Some(Event::Read { ticket, result }));
}

#[test]
fn a_read_that_a_trim_overtakes_fails() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    rig.write(&[(tag(0), 50)]);
    let ticket = rig.store.read(SHARD, vec![(tag(0), Stamp(0))], Stamp(1), 100);
    rig.store.trim(SHARD, tag(0), Stamp(1));
    assert_eq!(rig.page_of(ticket), Err(ReadFailure::Trimmed(tag(0))));
}

#[test]
fn a_trim_that_was_acted_on_is_remembered_after_a_restart() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    (0..50).for_each(|_| drop(rig.write(&[(tag(0), 500)])));
    rig.store.trim(SHARD, tag(0), Stamp(45));
    rig.settle();
    disk.crash();
    assert_eq!(Harness::on(&disk).read(tag(0), 0), Err(ReadFailure::Trimmed(tag(0))));
}

#[test]
fn a_slow_read_whose_files_are_reused_under_it_still_gets_its_slices() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    let slices = rig.write(&[(tag(0), 50)]);
    let ticket = rig.store.read(SHARD, vec![(tag(0), Stamp(0))], Stamp(1), 100);
    let slow = rig.store.poll_job().unwrap();
    for _ in 0..300 {
        rig.write(&[(tag(1), 500)]);
        rig.store.trim(SHARD, tag(1), Stamp(rig.applied));
    }
    rig.store.handle_done(slow.run());
    assert_eq!(rig.page_of(ticket).unwrap().slices, slices);
}

#[test]
fn slices_that_were_imported_twice_or_out_of_order_are_read_once_and_in_order() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    let slices: Vec<_> = (1..30).map(|stamp| slice(tag(0), stamp, 20)).collect();
    rig.store.import(slices[10..].to_vec());
    rig.store.import(slices[..20].to_vec());
    assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
    rig.settle();
    assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
}

#[test]
fn a_seek_finds_its_slice_in_a_long_log_by_reading_little() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    (0..2000).for_each(|_| drop(rig.write(&[(tag(0), 1000)])));
    rig.take_read_bytes();
    assert_eq!(rig.seek(tag(0), Seek::Offset(1234)).unwrap().unwrap().stamp, Stamp(1234));
    assert_eq!(rig.seek(tag(0), Seek::Offset(2001)), Ok(None));
    assert!(rig.take_read_bytes() < 8000);
}

#[test]
fn the_last_slice_through_a_stamp_is_found_by_reading_little_although_damage_follows_it() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    (1..=2000).for_each(|stamp| drop(rig.write(&[(tag(u32::from(stamp % 3 > 0)), 1000)])));
    rig.store.trim(SHARD, tag(0), Stamp(30));
    for through in 0..2010 {
        let last = Some(through.min(2000) / 3 * 3).filter(|&it| it > 30);
        rig.take_read_bytes();
        assert_eq!(rig.last_through(tag(0), through), Ok(last));
        assert!(rig.take_read_bytes() < 8000);
    }
    rig.store.condemn(SHARD, tag(0), Stamp(1200), Stamp(1300));
    assert_eq!(rig.seek(tag(0), Seek::Stamp(Stamp(1202))), Err(ReadFailure::Damaged));
    assert_eq!(rig.last_through(tag(0), 1200), Ok(Some(1200)));
    assert_eq!(rig.last_through(tag(0), 1201), Err(ReadFailure::Damaged));
    assert_eq!(rig.last_through(tag(0), 1303), Ok(Some(1302)));
    assert_eq!(rig.last_through(tag(2), 1201), Ok(None));
}

#[test]
fn small_slices_among_many_others_come_to_cost_about_their_own_size() {
    let config =
        StoreConfig { cut_bytes: 4 << 20, segment_bytes: 1 << 20, ..StoreConfig::default() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    let record: Vec<_> = (0..50).map(|index| (tag(index), 100)).collect();
    let written: Vec<_> = (0..2000).map(|_| rig.write(&record).remove(7)).collect();
    rig.wait(Duration::from_secs(180));
    rig.take_read_bytes();
    assert_eq!(rig.read(tag(7), 0).unwrap(), written);
    assert!(rig.take_read_bytes() < 3 * 2000 * 100);
}
