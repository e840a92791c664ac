//! Giving the disk back, and running out of it.

use std::sync::Arc;
use std::time::Duration;

use tagline_log::{ShardId, Stamp, Tag};
use tagline_store::*;

use crate::harness::{Harness, SHARD, entry, slice, tag};

/// Sizes at which a few thousand records of some kilobytes fill and empty many files.
fn brisk() -> StoreConfig {
    StoreConfig {
        segment_bytes: 256 << 10,
        cut_bytes: 512 << 10,
        table_bytes: 512 << 10,
        settle_time: Duration::from_secs(1),
        roomy_settle_time: Duration::from_secs(1),
        ..StoreConfig::default()
    }
}

#[test]
fn a_long_lived_tag_does_not_pin_the_segments_of_short_lived_ones() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let mut kept = Vec::new();
    for _ in 0..1000 {
        kept.push(rig.write(&[(tag(0), 1000), (tag(1), 60)]).remove(1));
        rig.store.trim(SHARD, tag(0), Stamp(rig.applied.saturating_sub(10)));
    }
    rig.settle();
    assert_eq!(rig.read(tag(1), 0).unwrap(), kept);
    assert!(disk.used_bytes() < 200_000, "{:?}", rig.store.usage());
    assert_eq!(rig.store.usage().disk_bytes, disk.file_bytes());
}

#[test]
fn large_slices_that_stay_live_are_written_only_once() {
    let config = StoreConfig {
        cut_bytes: 4 << 20,
        segment_bytes: 1 << 20,
        table_bytes: 4 << 20,
        ..StoreConfig::default()
    };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    (0..500).for_each(|_| drop(rig.write(&[(tag(0), 16_000), (tag(1), 16_000)])));
    rig.wait(Duration::from_secs(120));
    let usage = rig.store.usage();
    assert!(usage.rewritten_bytes < usage.written_bytes / 50, "{usage:?}");
}

#[test]
fn entries_in_value_logs_are_never_rewritten_however_their_lives_differ() {
    let mut rig = Harness::without_parity(Arc::new(MemoryDisk::new(0)), brisk());
    let mut kept = Vec::new();
    for _ in 0..1000 {
        for (key, life) in [(0, 150), (1, 900), (2, u64::MAX)] {
            let lengths = Vec::from_iter((0..40).map(|index| (tag(100 * key + index), 500)));
            rig.value_log_key = Some(key);
            kept.extend(rig.write(&lengths).into_iter().filter(|slice| slice.tag == tag(207)));
            let through = Stamp(rig.applied.saturating_sub(life));
            lengths.iter().for_each(|&(tag, _)| rig.store.trim(SHARD, tag, through));
        }
    }
    let usage = rig.store.usage();
    assert!(usage.rewritten_bytes < usage.written_bytes / 20, "{usage:?}");
    assert!(usage.disk_bytes < usage.written_bytes * 6 / 10, "{usage:?}");
    assert_eq!(rig.read(tag(207), 0).unwrap(), kept);
}

#[test]
fn at_the_usual_sizes_parity_adds_under_a_thousandth_to_what_is_written() {
    let [without, with] = [false, true].map(|has_parity| {
        let config = StoreConfig { has_parity, ..StoreConfig::default() };
        let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
        for key in (0..3).cycle().take(1500) {
            rig.value_log_key = Some(key);
            rig.write(&[(tag(key), 50_000)]);
        }
        rig.wait(Duration::from_secs(120));
        rig.store.usage()
    });
    let parity_bytes = with.rewritten_bytes - without.rewritten_bytes;
    assert!((1..with.written_bytes / 1000).contains(&parity_bytes), "{with:?}, {without:?}");
}

#[test]
fn a_store_with_room_to_spare_lets_slices_die_where_they_are_and_one_without_moves_them() {
    let rewritten_bytes = |max_disk_bytes| {
        let (roomy_settle_time, low_space_bytes) = (Duration::from_secs(8), 1 << 20);
        let config = StoreConfig { max_disk_bytes, roomy_settle_time, low_space_bytes, ..brisk() };
        let mut rig = Harness::without_parity(Arc::new(MemoryDisk::new(0)), config);
        for _ in 0..2000 {
            rig.write(&[(tag(0), 20_000), (tag(1), 6000)]);
            for (tag, life) in [(tag(0), 50), (tag(1), 600)] {
                rig.store.trim(SHARD, tag, Stamp(rig.applied.saturating_sub(life)));
            }
        }
        rig.store.usage().rewritten_bytes
    };
    assert!(rewritten_bytes(None) < 1 << 20);
    assert!(rewritten_bytes(Some(20 << 20)) > 4 << 20);
}

/// A job may give up state once room is running out, which healing must not bring about.
#[test]
fn a_new_replica_is_refused_room_before_that_runs_out() {
    for low_space_bytes in [1 << 20, 4 << 20] {
        let config = StoreConfig { max_disk_bytes: Some(40 << 20), low_space_bytes, ..brisk() };
        let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
        while rig.store.has_room_for_new_replicas(0) {
            rig.write(&[(tag(0), 50_000)]);
        }
        assert!(!rig.store.is_running_out(), "{:?}", rig.store.usage());
    }
}

#[test]
fn rewriting_waits_while_syncs_are_slow() {
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), brisk());
    (0..50).for_each(|_| drop(rig.write(&[(tag(0), 200_000), (tag(1), 50_000)])));
    rig.store.trim(SHARD, tag(0), Stamp(rig.applied));
    (0..300).for_each(|_| rig.write_slowly());
    assert!(rig.store.usage().rewritten_bytes < 500_000, "{:?}", rig.store.usage());
    rig.settle();
    assert!(rig.store.usage().rewritten_bytes > 2_000_000, "{:?}", rig.store.usage());
}

#[test]
fn slices_that_outlive_their_neighbours_for_a_while_are_moved_about_once() {
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), brisk());
    let record = [(tag(0), 20_000), (tag(1), 2000), (tag(2), 2000), (tag(3), 2000)];
    for _ in 0..4000 {
        rig.write(&record);
        for ((tag, _), life) in record.into_iter().zip([50, 400, 1000, 2000]) {
            rig.store.trim(SHARD, tag, Stamp(rig.applied.saturating_sub(life)));
        }
    }
    let usage = rig.store.usage();
    assert!(usage.rewritten_bytes < 4000 * 6000 * 5 / 4, "{usage:?}");
    assert!(usage.disk_bytes < usage.written_bytes / 4, "{usage:?}");
}

#[test]
fn a_busy_store_writes_its_tables_over_old_files_and_a_quiet_one_gives_them_back() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::with(Arc::new(disk.clone()), brisk());
    let mut kept = Vec::new();
    for _ in 0..4000 {
        kept.push(rig.write(&[(tag(0), 20_000), (tag(1), 6000)]).remove(1));
        for (tag, life) in [(tag(0), 50), (tag(1), 500)] {
            rig.store.trim(SHARD, tag, Stamp(rig.applied.saturating_sub(life)));
        }
    }
    let (usage, removed_bytes) = (rig.store.usage(), rig.removed_bytes());
    assert!(removed_bytes < usage.rewritten_bytes / 4, "{removed_bytes} removed, and {usage:?}");
    assert_eq!(rig.read(tag(1), 3500).unwrap(), kept[3500..]);

    rig.wait(Duration::from_secs(120));
    assert!(disk.used_bytes() < 2 * 500 * 6000 + 50 * 20_000, "{:?}", rig.store.usage());
    assert_eq!(rig.store.usage().disk_bytes, disk.file_bytes());
}

#[test]
fn slices_that_had_settled_before_a_restart_need_not_settle_again() {
    let disk = MemoryDisk::new(0);
    let config = StoreConfig { settle_time: Duration::from_secs(60), ..StoreConfig::tiny() };
    let mut rig = Harness::with(Arc::new(disk.clone()), config.clone());
    let stamp = |second: u64| second * 1_000_000_000;
    for second in 1..=100 {
        rig.store.import(vec![slice(tag(0), stamp(second), 1000), slice(tag(1), stamp(second), 9)]);
        rig.wait(Duration::from_secs(1));
    }
    disk.crash();
    let (mut rig, before) = (Harness::with(Arc::new(disk.clone()), config), disk.used_bytes());
    rig.store.trim(SHARD, tag(0), Stamp(stamp(100)));
    rig.wait(Duration::from_secs(10));
    assert!(disk.used_bytes() < before - 30_000, "{} of {before} are left", disk.used_bytes());
}

#[test]
fn a_trickle_of_writes_does_not_leave_a_file_for_every_cut() {
    let mut rig = Harness::on(&MemoryDisk::new(0));
    for _ in 0..200 {
        rig.write(&[(tag(0), 4)]);
        rig.wait(Duration::from_secs(1));
    }
    assert!(rig.store.usage().tables < 20, "{:?}", rig.store.usage());
}

#[test]
fn an_idle_node_takes_under_a_megabyte() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::with(Arc::new(disk.clone()), StoreConfig::default());
    rig.write(&[(tag(0), 100)]);
    rig.wait(Duration::from_secs(600));
    assert!(disk.used_bytes() < 1 << 20);
}

#[test]
fn space_goes_low_then_critical_within_an_allowance_and_a_trim_restores_it() {
    let disk = MemoryDisk::new(0);
    let config = StoreConfig { max_disk_bytes: Some(400_000), ..StoreConfig::tiny() };
    let mut rig = Harness::with(Arc::new(disk.clone()), config);
    let mut seen = Vec::new();
    while rig.store.space() < DiskSpace::Critical {
        seen.push(rig.store.space());
        rig.write(&[(tag(0), 1000)]);
    }
    assert!(seen.contains(&DiskSpace::Low) && disk.used_bytes() < 400_000);
    rig.store.trim(SHARD, tag(0), Stamp(rig.applied));
    rig.wait(Duration::from_secs(3));
    assert_eq!(rig.store.space(), DiskSpace::Plenty);
}

#[test]
fn a_full_disk_gets_room_from_each_of_several_mingled_tags_that_goes_and_then_rests() {
    let config = StoreConfig { max_disk_bytes: Some(32 << 20), ..StoreConfig::default() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    let record = [0, 1, 2, 3, 4, 5].map(|index| (tag(index), 20_000));
    // The first goes from where it was written, and the second from where it was moved to.
    for index in [0, 1] {
        while rig.store.space() < DiskSpace::Critical {
            rig.write(&record[index as usize..]);
        }
        rig.wait(Duration::from_secs(30));
        let before = rig.store.usage();
        assert!(rig.store.space() > DiskSpace::Plenty, "{before:?}");
        rig.store.trim(SHARD, tag(index), Stamp(rig.applied));
        rig.wait(Duration::from_secs(30));
        let after = rig.store.usage();
        assert!(after.free_bytes > before.free_bytes + (3 << 20), "{before:?} {after:?}");
        rig.wait(Duration::from_secs(30));
        assert_eq!(rig.store.usage().rewritten_bytes, after.rewritten_bytes);
    }
}

#[test]
fn waste_is_freed_before_space_goes_low() {
    let config = StoreConfig { max_disk_bytes: Some(32 << 20), ..StoreConfig::default() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    // What stays is 18 MB, and space is low above 25 MB. With the waste there would be 30 MB.
    for _ in 0..300 {
        rig.write(&[(tag(0), 60_000), (tag(1), 40_000)]);
        rig.store.trim(SHARD, tag(1), Stamp(rig.applied));
        for _ in 0..50 {
            assert_eq!(rig.store.space(), DiskSpace::Plenty, "{:?}", rig.store.usage());
            rig.wait(Duration::from_millis(10));
        }
    }
}

/// Writes 100 KB every half second, of which `kept` bytes stay, and says whether space went low.
fn goes_low(rig: &mut Harness, writes: usize, kept: usize, dying: Tag) -> bool {
    (0..writes).any(|_| {
        rig.write(&[(tag(0), kept), (dying, 100_000 - kept)]);
        if dying == tag(1) {
            rig.store.trim(SHARD, dying, Stamp(rig.applied));
        }
        (0..50).for_each(|_| rig.wait(Duration::from_millis(10)));
        rig.store.space() > DiskSpace::Plenty
    })
}

#[test]
fn a_nearly_full_store_first_rewrites_what_frees_most() {
    let (max_disk_bytes, rewrite_bytes_per_second) = (Some(32 << 20), 40_000);
    let config = StoreConfig { max_disk_bytes, rewrite_bytes_per_second, ..brisk() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    // Old tables of which a sixth dies, and then new ones of which nearly all does.
    assert!(!goes_low(&mut rig, 150, 84_000, tag(2)));
    rig.store.trim(SHARD, tag(2), Stamp(rig.applied));
    assert!(!goes_low(&mut rig, 400, 5_000, tag(1)), "{:?}", rig.store.usage());
}

#[test]
fn a_burst_of_rewrites_does_not_use_up_the_room_of_a_nearly_full_store() {
    let config = StoreConfig { max_disk_bytes: Some(32 << 20), ..StoreConfig::default() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    // Space is low below 8.4 MB, and one rewrite writes 1 MB or 2.
    while rig.store.usage().free_bytes > 11_000_000 {
        rig.write(&[(tag(0), 80_000), (tag(1), 20_000)]);
        rig.wait(Duration::from_millis(10));
    }
    rig.wait(Duration::from_secs(60));
    rig.store.trim(SHARD, tag(1), Stamp(rig.applied));
    for _ in 0..3000 {
        rig.wait(Duration::from_millis(10));
        assert_eq!(rig.store.space(), DiskSpace::Plenty, "{:?}", rig.store.usage());
    }
    assert!(rig.store.usage().free_bytes > 13_000_000, "{:?}", rig.store.usage());
}

#[test]
fn waste_of_under_an_eighth_does_not_get_producers_refused() {
    let config = StoreConfig { max_disk_bytes: Some(32 << 20), ..brisk() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    assert!(!goes_low(&mut rig, 200, 90_000, tag(2)));
    rig.store.trim(SHARD, tag(2), Stamp(rig.applied));
    // What stays is under 24 MB, and space is low above 25 MB.
    assert!(!goes_low(&mut rig, 55, 99_000, tag(3)), "space is low although the live data fits");
}

#[test]
fn a_write_to_a_full_disk_is_not_acknowledged_until_there_is_room() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    disk.set_capacity(disk.used_bytes() + 100);
    rig.store.append(SHARD, vec![entry(1, 1, &"x".repeat(1000))]);
    rig.settle();
    assert!(rig.store.synced() < rig.store.written() && rig.events.is_empty());
    assert_eq!(rig.store.space(), DiskSpace::Critical);

    disk.set_capacity(1 << 30);
    rig.settle();
    assert_eq!((rig.store.synced(), rig.store.space()), (rig.store.written(), DiskSpace::Plenty));
}

#[test]
fn a_trim_makes_room_even_when_nothing_can_be_written() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    (0..100).for_each(|_| drop(rig.write(&[(tag(0), 1000)])));
    disk.set_capacity(disk.used_bytes());
    rig.store.append(SHARD, vec![entry(1, 101, &"x".repeat(20_000))]);
    rig.settle();
    assert!(rig.store.synced() < rig.store.written());

    rig.store.trim(SHARD, tag(0), Stamp(100));
    rig.settle();
    assert_eq!(rig.store.synced(), rig.store.written());
}

#[test]
fn a_store_that_opens_without_room_for_its_first_cut_says_that_it_is_stuck() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::without_parity(Arc::new(disk.clone()), StoreConfig::tiny());
    (0..100).for_each(|_| drop(rig.write(&[(tag(0), 1000)])));
    rig.settle();
    disk.resize_ballast(0).unwrap();
    disk.set_capacity(disk.used_bytes() + 20_000);
    while !rig.store.is_stuck() {
        let stamp = rig.store.held_through(SHARD, tag(1)).0 + 1;
        rig.store.import(vec![slice(tag(1), stamp, 1000)]);
        rig.wait(Duration::from_millis(10));
    }
    disk.crash();
    disk.set_capacity(disk.used_bytes());
    let mut rig = Harness::without_parity(Arc::new(disk.clone()), StoreConfig::tiny());
    rig.store.append(SHARD, vec![entry(1, 101, "x")]);
    rig.settle();
    assert!(rig.store.synced() < rig.store.written());
    assert!(rig.store.is_stuck(), "its replicas would never ask for trims");

    rig.store.trim(SHARD, tag(0), Stamp(100));
    rig.settle();
    assert!(rig.store.synced() == rig.store.written() && !rig.store.is_stuck());
}

#[test]
fn retired_tags_leave_the_disk_and_the_manifest_and_stay_unreadable() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let kept = tagline_log::Tag::local(SHARD, 71, 0);
    let slices: Vec<_> = (0..500).flat_map(|it| rig.write(&[(tag(it), 500), (kept, 1)])).collect();
    rig.settle();
    let before = disk.used_bytes();
    rig.store.retire(SHARD, &vec![69..70, 70..71].into());
    rig.settle();
    assert!(disk.used_bytes() < before / 3, "{} of {before} bytes are left", disk.used_bytes());

    disk.crash();
    let mut rig = Harness::on(&disk);
    assert_eq!(rig.store.held_through(SHARD, tag(7)), tagline_log::Stamp::ZERO);
    assert_eq!(rig.read(tag(7), 0), Err(ReadFailure::Trimmed(tag(7))));
    assert!(rig.read(kept, 0).unwrap().iter().eq(slices.iter().filter(|it| it.tag == kept)));
}

#[test]
fn writes_that_wait_for_a_sync_count_against_the_room_however_many_syncs_came_before() {
    let config = StoreConfig { max_disk_bytes: Some(16 << 20), ..StoreConfig::default() };
    let mut rig = Harness::with(Arc::new(MemoryDisk::new(0)), config);
    for shard in (100..300).map(ShardId) {
        rig.store.append(shard, vec![entry(1, 1, "every batch names every shard")]);
    }
    for _ in 0..3000 {
        rig.write(&[(tag(0), 10)]);
        rig.store.trim(SHARD, tag(0), Stamp(rig.applied));
    }
    assert_eq!(rig.store.space(), DiskSpace::Plenty);
    let all_the_room = "x".repeat(rig.store.usage().free_bytes as usize);
    rig.store.append(SHARD, vec![entry(1, rig.applied + 1, &all_the_room)]);
    assert_eq!(rig.store.space(), DiskSpace::Exhausted);
}

#[test]
fn the_ballast_is_kept_however_much_room_there_is_and_refilled_after_use() {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::on(&disk);
    let mut ballast_at = |capacity_bytes| {
        disk.set_capacity(capacity_bytes);
        rig.write(&[(tag(0), 5000)]);
        rig.settle();
        disk.ballast_bytes()
    };
    assert_eq!([1000, 700, 1000].map(|kib| ballast_at(kib << 10)), [12 << 10; 3]);
    assert!(ballast_at(disk.used_bytes()) < 12 << 10);
    assert_eq!([700, 2000].map(|kib| ballast_at(kib << 10)), [12 << 10; 2]);
}

/// Has another program fill a disk of this size, and expects a trim to free it.
fn trim_what_came_after_the_last_cut(size_bytes: u64) {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(size_bytes);
    let config = StoreConfig { cut_bytes: 1 << 20, ..StoreConfig::tiny() };
    let mut rig = Harness::with(Arc::new(disk.clone()), config);
    for _ in 0..20 {
        rig.write(&[(tag(0), 2000)]);
    }
    disk.set_capacity(disk.used_bytes());
    rig.store.append(SHARD, vec![entry(1, rig.applied + 1, &"x".repeat(5000))]);
    rig.drain();
    assert_eq!(rig.store.is_stuck(), disk.ballast_bytes() == 0);
    rig.store.trim(SHARD, tag(0), Stamp(rig.applied));
    rig.settle();
    assert!(!rig.store.is_stuck(), "the trim has freed nothing");
    assert!(disk.free_bytes().unwrap() > 20_000, "most of the 40,000 bytes are still in use");
}

#[test]
fn the_ballast_lets_a_trim_free_what_came_after_the_last_cut() {
    trim_what_came_after_the_last_cut(700 << 10);
}

#[test]
fn so_it_does_if_a_roomy_disk_is_filled_at_one_stroke() {
    trim_what_came_after_the_last_cut(1 << 40);
}

#[test]
fn restarts_on_a_full_disk_do_not_use_up_the_reserve() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(300 << 10);
    let mut rig = Harness::on(&disk);
    while rig.store.space() < DiskSpace::VeryLow {
        rig.write(&[(tag(0), 1000)]);
    }
    rig.settle();
    let before = disk.used_bytes();
    // Each life begins a term, and is too short for a checkpoint.
    for term in 2..40 {
        disk.crash();
        let mut rig = Harness::on(&disk);
        rig.store.append(SHARD, vec![entry(term, rig.applied + term - 1, "first")]);
        rig.drain();
    }
    assert!(disk.used_bytes() < before + 10_000, "{} more", disk.used_bytes() - before);
}
