//! What happens when bytes that were synced change.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tagline_log::{LogEnd, ShardId, Slice, SliceRange, Stamp};
use tagline_store::*;

use crate::harness::{Harness, SHARD, damage, entry, identity, slice, tag};

#[test]
fn a_damaged_entry_leaves_the_prefix_the_ballot_and_how_far_the_log_reached() {
    let disk = MemoryDisk::new(0);
    let (mut rig, ballot) =
        (Harness::on(&disk), DurableRaftState { term: 5, vote: 2, ..DurableRaftState::default() });
    for (index, text) in (1..).zip(["one", "two", "three"]) {
        rig.store.append(SHARD, vec![entry(1, index, text)]);
        if text == "two" {
            rig.store.set_ballot(SHARD, ballot);
        }
        rig.drain();
    }
    damage(&disk, "two");

    let (entries, lost_through) = (vec![entry(1, 1, "one")], Some(LogEnd { term: 1, index: 3 }));
    let expected = RecoveredShard { ballot, checkpoint: None, entries, lost_through };
    assert_eq!(Harness::on(&disk).recovered.shards[&SHARD], expected);
    let mut rig = Harness::on(&disk);
    assert_eq!(rig.recovered.shards[&SHARD], expected);
    rig.store.forget_loss(SHARD);
    rig.drain();
    assert_eq!(Harness::on(&disk).recovered.shards[&SHARD].lost_through, None);
}

#[test]
fn damage_to_the_last_write_is_told_from_a_torn_tail_a_moment_later() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    rig.store.append(ShardId(2), vec![entry(1, 1, "unharmed")]);
    rig.drain();
    rig.store.append(SHARD, vec![entry(1, 1, "last")]);
    rig.wait(Duration::from_millis(100));
    damage(&disk, "last");

    let shards = Harness::on(&disk).recovered.shards;
    assert_eq!(shards[&SHARD].lost_through, Some(LogEnd { term: 1, index: 1 }));
    assert_eq!(shards[&ShardId(2)].lost_through, None);
}

/// Found by seed 23806 of the model.
#[test]
fn no_flipped_bit_in_the_page_that_vouches_for_a_damaged_write_hides_the_loss() {
    let page_bytes = u64::from(StoreConfig::tiny().page_bytes);
    for byte in 0..page_bytes {
        let disk = MemoryDisk::new(byte);
        let mut rig = Harness::on(&disk);
        rig.store.append(SHARD, vec![entry(1, 1, "last")]);
        rig.wait(Duration::from_millis(100));
        damage(&disk, "last");
        let mut files = disk.list().unwrap().into_keys();
        let segment = files.rfind(|file| matches!(file, FileName::Segment(_))).unwrap();
        disk.flip_bit_at(segment, page_bytes + byte);
        assert!(Harness::on(&disk).store.has_lost_track(), "byte {byte}");
    }
}

/// Damages `text`, and says how far the next opening reports the log to have reached.
fn loss_from_damage_to(disk: &MemoryDisk, text: &str) -> Option<LogEnd> {
    damage(disk, text);
    Harness::on(disk).recovered.shards[&SHARD].lost_through
}

#[test]
fn damage_to_what_an_opening_recovered_is_a_loss_even_if_the_disk_was_full() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    rig.store.import(vec![slice(tag(0), 1, 10)]);
    rig.store.append(SHARD, vec![entry(1, 1, "last")]);
    rig.drain();
    disk.set_capacity(disk.used_bytes());
    assert_eq!(Harness::on(&disk).recovered.shards[&SHARD].entries.len(), 1);
    assert_eq!(loss_from_damage_to(&disk, "last"), Some(LogEnd { term: 1, index: 1 }));
}

/// Found by seed 8872 of the model.
#[test]
fn a_removed_shard_that_damage_brought_back_reports_what_it_loses_next() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    rig.store.import(vec![slice(tag(0), 1, 10)]);
    rig.drain();
    rig.store.append(SHARD, vec![entry(1, 1, "brought back")]);
    rig.drain();
    rig.store.remove_shard(SHARD);
    rig.store.append(ShardId(2), vec![entry(1, 1, "beside the removal")]);
    rig.drain();
    rig.store
        .set_ballot(SHARD, DurableRaftState { term: 2, vote: 0, ..DurableRaftState::default() });
    rig.drain();
    disk.set_capacity(disk.used_bytes());

    damage(&disk, "beside the removal");
    assert_eq!(Harness::on(&disk).recovered.shards[&SHARD].entries.len(), 1);
    assert_eq!(loss_from_damage_to(&disk, "brought back"), Some(LogEnd { term: 1, index: 1 }));
}

/// Found by seed 1999 of the model.
#[test]
fn a_disk_with_no_byte_free_opens_and_vouches_for_its_last_write_whatever_the_manifests_size() {
    for topology_bytes in (0..5000).step_by(13) {
        let disk = MemoryDisk::new(0);
        let mut rig = Harness::on(&disk);
        rig.store.set_topology(vec![7; topology_bytes].into());
        rig.wait(Duration::from_millis(100));
        rig.store.import(vec![slice(tag(0), 1, 10)]);
        rig.store.append(SHARD, vec![entry(1, 1, "last")]);
        rig.store.set_ballot(
            SHARD,
            DurableRaftState { term: u64::MAX, vote: 1, ..DurableRaftState::default() },
        );
        rig.drain();
        disk.set_capacity(disk.used_bytes());
        drop(Harness::on(&disk));
        let lost_through = loss_from_damage_to(&disk, "last");
        assert_eq!(lost_through, Some(LogEnd { term: 1, index: 1 }), "{topology_bytes}");
    }
}

/// Imports what was reported damaged, and says how many slices that was.
fn mend(rig: &mut Harness, slices: &[Slice]) -> usize {
    let mut copied = 0;
    for event in std::mem::take(&mut rig.events) {
        let Event::Damaged { shard, tag, after, through } = event else { panic!("{event:?}") };
        let lost = slices.iter().filter(|it| after < it.mark.stamp && it.mark.stamp <= through);
        copied += lost.clone().count();
        rig.store.import(lost.cloned().collect());
        rig.store.mended(shard, tag, after, through);
    }
    copied
}

fn hundred_slices(disk: &MemoryDisk) -> (Harness, Vec<Slice>) {
    let mut rig = Harness::on(disk);
    let slices = (0..100).flat_map(|_| rig.write(&[(tag(0), 600)])).collect();
    rig.settle();
    (rig, slices)
}

#[test]
fn scrubbing_finds_a_damaged_slice_and_it_stays_unreadable_across_restarts_until_mended() {
    let disk = MemoryDisk::new(0);
    let (mut rig, slices) = hundred_slices(&disk);
    damage(&disk, "<42>");
    rig.settle();
    assert_eq!(rig.events.len(), 1);
    disk.crash();

    let mut rig = Harness::on(&disk);
    assert_eq!(rig.read(tag(0), 0), Err(ReadFailure::Damaged));
    assert_eq!(rig.read(tag(0), 50).unwrap(), slices[50..]);
    assert!(mend(&mut rig, &slices) <= 2);
    assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
    rig.settle();
    assert_eq!(Harness::on(&disk).events, []);
}

/// Found by seed 25305 of the model.
#[test]
fn a_shard_that_is_removed_asks_for_no_repair() {
    let disk = MemoryDisk::new(0);
    let (mut rig, _) = hundred_slices(&disk);
    damage(&disk, "<42>");
    rig.settle();

    let (mut store, _) = Store::open(Arc::new(disk), &identity(), StoreConfig::tiny()).unwrap();
    store.remove_shard(SHARD);
    assert_eq!(store.poll_event(), None);
}

#[test]
fn what_is_damaged_again_during_its_repair_stays_unreadable_when_that_repair_ends() {
    let disk = MemoryDisk::new(0);
    let (mut rig, slices) = hundred_slices(&disk);
    damage(&disk, "<42>");
    rig.settle();
    let Some(Event::Damaged { shard, tag, after, through }) = rig.events.pop() else { panic!() };
    rig.store.import(slices[after.0 as usize..through.0 as usize].into());
    rig.settle();
    damage(&disk, "<42>");
    rig.settle();

    rig.store.mended(shard, tag, after, through);
    assert_eq!(rig.read(tag, 0).err(), Some(ReadFailure::Damaged));
    mend(&mut rig, &slices);
    assert_eq!(rig.read(tag, 0).unwrap(), slices);
}

#[test]
fn repairs_copy_what_was_lost_and_not_what_lies_between_so_they_take_no_more_room() {
    let disk = MemoryDisk::new(0);
    let (mut rig, slices) = hundred_slices(&disk);
    let before = disk.used_bytes();
    for round in 0..8 {
        // Two slices share a page only at their ends, so this harms no neighbour.
        let harmed = slices.iter().skip(round % 2).step_by(2);
        harmed.for_each(|slice| damage_middle(&disk, slice));
        rig.settle();
        assert_eq!(mend(&mut rig, &slices), 50);
        rig.settle();
        assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
    }
    assert!(disk.used_bytes() < 2 * before, "{before} bytes became {}", disk.used_bytes());
}

/// Flips a bit in each page that holds nothing but a part of this slice.
fn damage_middle(disk: &MemoryDisk, slice: &Slice) {
    let page_bytes = StoreConfig::tiny().page_bytes as usize;
    let text = format!("<{}>", slice.mark.stamp.0).repeat(page_bytes);
    for (file, len) in disk.list().unwrap() {
        let mut bytes = vec![0; len as usize];
        disk.read(file, 0, &mut bytes).unwrap();
        for (nth, page) in bytes.chunks_exact(page_bytes).enumerate() {
            let payload = &page[..page_bytes - 16];
            if text.as_bytes().windows(payload.len()).any(|it| it == payload) {
                disk.flip_bit_at(file, (nth * page_bytes) as u64);
            }
        }
    }
}

#[test]
fn a_read_that_meets_damage_fails_and_has_it_reported() {
    let disk = MemoryDisk::new(0);
    let config = StoreConfig { scrub_pause: Duration::from_secs(3600), ..StoreConfig::tiny() };
    let mut rig = Harness::with(Arc::new(disk.clone()), config);
    let slices = rig.write(&[(tag(0), 20)]);
    damage(&disk, "<1>");
    assert_eq!(rig.read(tag(0), 0), Err(ReadFailure::Damaged));
    rig.wait(Duration::from_millis(100));
    assert_eq!(mend(&mut rig, &slices), 1);
    assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
}

#[test]
fn the_slices_of_a_deleted_table_are_reported_as_damaged() {
    let disk = MemoryDisk::new(0);
    let (mut rig, slices) = hundred_slices(&disk);
    let table = disk.list().unwrap().into_keys().find(|file| matches!(file, FileName::Table(_)));
    disk.remove(table.unwrap()).unwrap();
    rig.settle();
    assert!(mend(&mut rig, &slices) > 0);
    assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
}

#[test]
fn either_copy_of_the_manifest_is_enough_and_with_neither_the_error_says_what_to_do() {
    let disk = MemoryDisk::new(0);
    let (_, slices) = hundred_slices(&disk);
    for copy in [0, 1] {
        disk.flip_bit_at(FileName::Manifest(copy), 30);
        assert_eq!(Harness::on(&disk).read(tag(0), 0).unwrap(), slices);
    }
    disk.flip_bit_at(FileName::Manifest(0), 30);
    disk.flip_bit_at(FileName::Manifest(1), 30);
    let error = Store::open(Arc::new(disk), &identity(), StoreConfig::tiny()).err().unwrap();
    assert!(error.to_string().contains("Start the node with --join"), "{error}");
}

fn without_manifests(seed: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    hundred_slices(&disk);
    (0..2).for_each(|copy| disk.flip_bit_at(FileName::Manifest(copy), 30));
    disk
}

fn bytes_aside(disk: &MemoryDisk) -> u64 {
    let files = disk.list().unwrap().into_iter();
    files.filter(|(file, _)| matches!(file, FileName::Aside(..))).map(|(_, len)| len).sum()
}

#[test]
fn a_folder_that_is_set_aside_keeps_its_files_and_its_doubt_until_told_otherwise() {
    let disk = without_manifests(0);
    let before = disk.file_bytes();
    Store::set_aside(&disk, &identity(), &StoreConfig::tiny()).unwrap();
    let (rig, slices) = hundred_slices(&disk);
    assert!(rig.store.has_lost_track() && rig.recovered.shards.is_empty());
    assert_eq!(bytes_aside(&disk), before);

    let disk_id = rig.store.disk_id();
    assert_ne!(disk_id, StoreConfig::tiny().disk_id, "it passes for the disk that it was");
    disk.crash();
    let mut rig = Harness::on(&disk);
    assert!(rig.store.has_lost_track() && rig.store.disk_id() == disk_id);

    rig.store.regain_track();
    rig.settle();
    assert_eq!(bytes_aside(&disk), 0);
    disk.crash();
    let mut rig = Harness::on(&disk);
    assert!(!rig.store.has_lost_track());
    assert_eq!(rig.read(tag(0), 0).unwrap(), slices);
}

#[test]
fn files_that_were_set_aside_are_deleted_after_a_crash_that_followed_the_notes_removal() {
    let disk = without_manifests(0);
    Store::set_aside(&disk, &identity(), &StoreConfig::tiny()).unwrap();
    hundred_slices(&disk);
    disk.remove(FileName::LossNote).and_then(|()| disk.sync_names()).unwrap();
    disk.crash();
    assert_ne!(bytes_aside(&disk), 0);
    Harness::on(&disk).settle();
    assert_eq!(bytes_aside(&disk), 0);
}

#[test]
fn a_power_cut_at_any_step_of_setting_aside_does_not_make_the_folder_look_new() {
    for steps in 0..60 {
        let (disk, config) = (without_manifests(steps), StoreConfig::tiny());
        let open = || Store::open(Arc::new(disk.clone()), &identity(), config.clone());
        let recover = || {
            open().or_else(|_| Store::set_aside(&disk, &identity(), &config).and_then(|()| open()))
        };
        disk.fail_after(steps);
        drop(recover());
        disk.crash();
        assert!(recover().unwrap().0.has_lost_track(), "after {steps} steps");
    }
}

#[test]
fn a_damaged_folder_on_a_full_disk_gives_up_just_enough_to_start() {
    let disk = without_manifests(0);
    let before = disk.used_bytes();
    disk.set_capacity(before);
    Store::set_aside(&disk, &identity(), &StoreConfig::tiny()).unwrap();
    assert!(Harness::on(&disk).store.has_lost_track());
    assert!(bytes_aside(&disk) > before / 2);
}

#[test]
fn with_every_record_of_lost_writes_damaged_too_the_store_keeps_the_prefix_and_its_doubt() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    for (index, text) in (1..).zip(["one", "two", "three"]) {
        rig.store.append(SHARD, vec![entry(1, index, text)]);
        rig.drain();
    }
    ["two", "three"].into_iter().for_each(|text| damage(&disk, text));
    for _ in 0..2 {
        let rig = Harness::on(&disk);
        assert!(rig.store.has_lost_track());
        assert_eq!(rig.recovered.shards[&SHARD].entries, [entry(1, 1, "one")]);
    }
}

#[test]
fn a_manifest_from_before_a_wipe_takes_nothing_from_the_files_that_came_after() {
    let live = |salt, tag| {
        let disk = MemoryDisk::new(0);
        let config = StoreConfig { salt, ..StoreConfig::tiny() };
        let mut rig = Harness::with(Arc::new(disk.clone()), config);
        (0..40).for_each(|_| drop(rig.write(&[(tag, 500)])));
        rig.settle();
        disk
    };
    let (before, after) = (live(1, tag(0)), live(2, tag(1)));
    for manifest in [0, 1].map(FileName::Manifest) {
        let mut bytes = vec![0; before.list().unwrap()[&manifest] as usize];
        before.read(manifest, 0, &mut bytes).unwrap();
        after.write(manifest, 0, &bytes).unwrap();
    }
    assert_eq!(Harness::on(&after).read(tag(0), 0), Err(ReadFailure::Damaged));
}

/// The batches that were lost have the same numbers as those that were written after the loss.
#[test]
fn writes_from_after_a_loss_are_not_replayed_on_top_of_a_backup_of_the_lost_ones() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let append = |rig: &mut Harness, entries| {
        rig.store.append(SHARD, entries);
        rig.drain();
    };
    append(&mut rig, vec![entry(1, 1, "one")]);
    append(&mut rig, vec![entry(1, 2, "lost")]);
    append(&mut rig, vec![entry(1, 3, "later")]);
    let backup = Vec::from_iter(disk.list().unwrap().into_iter().map(|(file, len)| {
        let mut bytes = vec![0; len as usize];
        disk.read(file, 0, &mut bytes).unwrap();
        (file, bytes)
    }));
    damage(&disk, "lost");

    let mut rig = Harness::on(&disk);
    append(&mut rig, vec![entry(2, 2, "two"), entry(2, 3, "three")]);
    append(&mut rig, vec![entry(2, 4, "four")]);
    append(&mut rig, vec![entry(2, 5, "five")]);
    for (file, bytes) in backup {
        disk.remove(file).unwrap();
        disk.write(file, 0, &bytes).unwrap();
    }

    let recovered = &Harness::on(&disk).recovered.shards[&SHARD];
    let backed_up = [entry(1, 1, "one"), entry(1, 2, "lost"), entry(1, 3, "later")];
    assert_eq!(recovered.entries, backed_up);
    assert_eq!(recovered.lost_through, Some(LogEnd { term: 2, index: 5 }));
}

/// A deferred copy does this on the node's own thread. It takes a fraction of a second, and would take
/// many minutes with a pass over the known damage for each tag.
#[test]
fn half_a_million_tags_are_condemned_in_one_pass_and_each_only_once() {
    const TAGS: u32 = 500_000;
    let mut rig = Harness::on(&MemoryDisk::new(0));
    rig.write(&[(tag(0), 10)]);
    let range = |nth| SliceRange { tag: tag(nth), after: Stamp(1), through: Stamp(2) };
    let began = Instant::now();
    let ranges = (0..TAGS).map(range).inspect(|_| assert!(began.elapsed().as_secs() < 60));
    rig.store.condemn_all(SHARD, ranges.clone().step_by(2));
    rig.store.condemn_all(SHARD, ranges);
    assert_eq!(rig.store.usage().damaged_ranges, u64::from(TAGS));
}
