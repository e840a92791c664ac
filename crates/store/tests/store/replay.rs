//! What an opening makes of value logs and manifests that are not as they were written.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use tagline_log::{LogEnd, Slice, SliceRange, Stamp};
use tagline_store::*;

use crate::harness::{Harness, SHARD, damage, entry, identity, slice, tag};

/// The write-ahead log's segments have the lowest numbers.
fn remove_last_value_segment(disk: &MemoryDisk) {
    let mut files = disk.list().unwrap().into_keys();
    disk.remove(files.rfind(|file| matches!(file, FileName::Segment(_))).unwrap()).unwrap();
}

#[test]
fn a_value_log_does_not_give_a_missing_segments_number_to_another() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    rig.value_log_key = Some(1);
    rig.write(&[(tag(1), StoreConfig::tiny().segment_bytes as usize)]);
    rig.write(&[(tag(0), 30)]);
    // An import makes the index of that slice durable.
    rig.store.import(vec![slice(tag(0), 3, 30)]);
    rig.drain();
    remove_last_value_segment(&disk);

    let mut rig = Harness::on(&disk);
    rig.store.append_to_value_log(SHARD, entry(2, 2, &"x".repeat(30)), 1);
    rig.drain();
    assert_eq!(rig.read(tag(0), 0), Err(ReadFailure::Damaged));
}

/// Found by seed 900226 of the model.
#[test]
fn a_last_write_whose_value_is_torn_counts_for_nothing_even_behind_a_damaged_write() {
    let disk = MemoryDisk::new(0);
    let (mut rig, ballot) =
        (Harness::on(&disk), DurableRaftState { term: 1, vote: 1, ..DurableRaftState::default() });
    rig.store.set_ballot(SHARD, ballot);
    rig.store.append(SHARD, vec![entry(1, 1, "first"), entry(1, 2, "second")]);
    rig.drain();
    rig.store
        .set_ballot(SHARD, DurableRaftState { term: 2, vote: 2, ..DurableRaftState::default() });
    rig.store.append_to_value_log(SHARD, entry(2, 1, "never synced"), 1);
    rig.drain();
    remove_last_value_segment(&disk);
    damage(&disk, "first");

    let recovered = &Harness::on(&disk).recovered.shards[&SHARD];
    let reached = Some(LogEnd { term: 1, index: 2 });
    assert_eq!((recovered.ballot, recovered.lost_through), (ballot, reached));
}

/// A disk on which the start of some files cannot be read until it is written again.
struct BadSectors(MemoryDisk, Mutex<Vec<FileName>>);

impl Disk for BadSectors {
    fn location(&self) -> String {
        self.0.location()
    }
    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        self.0.list()
    }
    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        match offset == 0 && self.1.lock().contains(&file) {
            true => Err(Errno::IO.into()),
            false => self.0.read(file, offset, buffer),
        }
    }
    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.1.lock().retain(|&bad| bad != file || offset > 0 || data.is_empty());
        self.0.write(file, offset, data)
    }
    fn allocate(&self, file: FileName, len: u64) -> io::Result<()> {
        self.0.allocate(file, len)
    }
    fn sync(&self, file: FileName) -> io::Result<()> {
        self.0.sync(file)
    }
    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, file: FileName) -> io::Result<()> {
        self.0.remove(file)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

#[test]
fn a_bad_sector_in_one_manifest_is_written_over_and_with_one_in_each_the_opening_fails() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let slices = rig.write(&[(tag(0), 30)]);
    rig.settle();
    let copies = [0, 1].map(FileName::Manifest);
    for copy in copies {
        let disk = Arc::new(BadSectors(disk.clone(), vec![copy].into()));
        assert!(Store::inspect(&*disk).unwrap().owner().is_some());
        assert_eq!(
            Harness::with(disk.clone(), StoreConfig::tiny()).read(tag(0), 0).unwrap(),
            slices
        );
        assert_eq!(*disk.1.lock(), []);
    }
    let disk = Arc::new(BadSectors(disk, Vec::from(copies).into()));
    let error = Store::open(disk, &identity(), StoreConfig::tiny()).err();
    assert!(matches!(error, Some(OpenError::Io { .. })), "{error:?}");
}

/// A store with some slices, in whose files of the chosen kinds reads have just begun to fail.
fn with_failing_reads(fails: fn(&FileName) -> bool) -> (Arc<BadSectors>, Harness, Vec<Slice>) {
    let disk = Arc::new(BadSectors(MemoryDisk::new(0), Mutex::default()));
    let mut rig = Harness::without_parity(disk.clone(), StoreConfig::tiny());
    let slices = Vec::from_iter((0..20).flat_map(|_| rig.write(&[(tag(0), 30)])));
    rig.settle();
    *disk.1.lock() = disk.list().unwrap().into_keys().filter(fails).collect();
    (disk, rig, slices)
}

#[test]
fn reads_that_fail_for_a_while_cost_no_slice() {
    let (disk, mut rig, slices) = with_failing_reads(|it| !matches!(it, FileName::Manifest(_)));
    assert_eq!(rig.read(tag(0), 0), Err(ReadFailure::Damaged));
    rig.wait(Duration::from_secs(20));
    disk.1.lock().clear();
    rig.settle();
    assert_eq!(rig.read(tag(0), 0), Ok(slices));
    assert_eq!(rig.events, []);
}

#[test]
fn a_sector_that_stays_unreadable_is_reported_as_damage() {
    let (_, mut rig, _) = with_failing_reads(|it| !matches!(it, FileName::Manifest(_)));
    rig.wait(Duration::from_secs(70));
    assert!(matches!(rig.events[..], [Event::Damaged { .. }, ..]), "{:?}", rig.events);
}

#[test]
fn a_store_that_can_read_nothing_stops_and_loses_nothing() {
    let (disk, mut rig, slices) = with_failing_reads(|_| true);
    rig.store.read(SHARD, vec![(tag(0), Stamp::ZERO)], Stamp::MAX, 1000);
    while let Some(job) = rig.store.poll_job() {
        rig.store.handle_done(job.run());
    }
    assert!(matches!(rig.store.poll_event(), Some(Event::Failed(_))));
    assert_eq!(Harness::on(&disk.0).read(tag(0), 0), Ok(slices));
}

/// Tables, segments, and both.
const DATA_FILES: [fn(&FileName) -> bool; 3] = [
    |it| matches!(it, FileName::Table(_)),
    |it| matches!(it, FileName::Segment(_)),
    |it| !matches!(it, FileName::Manifest(_)),
];

#[test]
fn reads_that_fail_for_minutes_cost_no_slice_with_or_without_a_restart() {
    for (fails, restarts) in DATA_FILES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut rig, slices) = with_failing_reads(fails);
        rig.wait(Duration::from_secs(200));
        assert_eq!(rig.read(tag(0), 0), Err(ReadFailure::Damaged));
        disk.1.lock().clear();
        if restarts {
            rig = Harness::on(&disk.0);
        }
        rig.wait(Duration::from_secs(40));
        assert_eq!(rig.read(tag(0), 0), Ok(slices));
        assert!(rig.store.is_whole(SHARD));
        let withdrawn = rig.events.iter().filter(|it| matches!(it, Event::Readable { .. }));
        assert_eq!(2 * withdrawn.count(), rig.events.len(), "{:?}", rig.events);
    }
}

#[test]
fn a_file_with_a_bad_sector_is_given_up_once_its_slices_have_been_fetched_again() {
    for fails in DATA_FILES {
        let (_, mut rig, slices) = with_failing_reads(fails);
        rig.wait(Duration::from_secs(100));
        assert!(!rig.events.is_empty());
        for event in std::mem::take(&mut rig.events) {
            let Event::Damaged { shard, tag, after, through } = event else { panic!("{event:?}") };
            let lost = slices.iter().filter(|it| after < it.mark.stamp && it.mark.stamp <= through);
            rig.store.import_lacking(shard, lost.cloned().collect());
            rig.store.mended(shard, tag, after, through);
        }
        rig.wait(Duration::from_secs(100));
        assert_eq!((rig.read(tag(0), 0), &rig.events[..]), (Ok(slices), &[][..]));
    }
}

#[test]
fn the_rest_of_a_partly_filled_gap_is_withdrawn_when_reads_succeed_again() {
    let (disk, mut rig, slices) = with_failing_reads(DATA_FILES[0]);
    rig.wait(Duration::from_secs(100));
    let Event::Damaged { shard, tag, after, through } = rig.events[0] else { panic!("no damage") };
    let first = slices.iter().find(|it| it.mark.stamp > after).unwrap();
    assert!(first.mark.stamp < through);
    rig.store.import_lacking(shard, vec![first.clone()]);
    rig.settle();
    assert!(rig.store.fill_gap(shard, SliceRange { tag, after, through }, first.mark.stamp));
    disk.1.lock().clear();
    rig.wait(Duration::from_secs(40));
    assert!(rig.store.is_whole(SHARD));
    assert_eq!(rig.read(tag, 0), Ok(slices));
}

#[test]
fn a_last_batch_that_cannot_be_read_fails_the_opening_and_is_not_taken_for_torn() {
    let disk = MemoryDisk::new(0);
    let shards_on =
        |disk| Store::open(disk, &identity(), StoreConfig::tiny()).map(|it| it.1.shards.len());
    Harness::on(&disk).write(&[(tag(0), 30)]);
    let segments = Vec::from_iter(disk.list().unwrap().into_keys().filter(DATA_FILES[1]));
    let opened = shards_on(Arc::new(BadSectors(disk.clone(), segments.into())));
    assert!(matches!(opened, Err(OpenError::Io { .. })), "{opened:?}");
    assert_eq!(shards_on(Arc::new(disk)).unwrap(), 1);
}
