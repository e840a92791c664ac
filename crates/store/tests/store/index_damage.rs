//! Damage to a table's index, which leaves the bytes of its slices intact.

use std::sync::Arc;
use std::time::Duration;

use tagline_log::{Slice, Stamp};
use tagline_store::*;

use crate::harness::{Harness, SHARD, tag};

const SLICES: usize = 60;

/// Files slices of so many tags in a table that is only an index, and damages a page of that, and perhaps its parity.
/// Says how many slices can still be had. None if the index has no such page.
fn salvaged(tags: u32, page: u64, has_parity: bool) -> Option<usize> {
    let (disk, never) = (MemoryDisk::new(0), Duration::from_secs(3600));
    let config = StoreConfig {
        block_slices: 256,
        segment_bytes: 1 << 16,
        cut_bytes: 1 << 20,
        cut_interval: Duration::from_secs(5),
        settle_time: never,
        roomy_settle_time: never,
        ..StoreConfig::tiny()
    };
    let page_bytes = u64::from(config.page_bytes);
    let mut rig = Harness::with(Arc::new(disk.clone()), config);
    rig.store.note_format(22);
    let written =
        Vec::from_iter((0..SLICES as u32).flat_map(|nth| rig.write(&[(tag(nth % tags), 600)])));
    rig.settle();
    let files = disk.list().unwrap().into_iter();
    let tables = Vec::from_iter(files.filter(|it| matches!(it.0, FileName::Table(_))));
    let [(table, len)] = tables[..] else { panic!("{tables:?}") };
    assert!(len < 100 * SLICES as u64, "slices were moved into the table");
    let parity = len - page_bytes;
    disk.flip_bit_at(table, Some(page * page_bytes).filter(|&it| it < parity)?);
    if !has_parity {
        disk.flip_bit_at(table, parity);
    }
    rig.settle();

    let mut found = Vec::new();
    for tag in (0..tags).map(tag) {
        let ticket = rig.store.salvage(SHARD, (tag, Stamp::ZERO), Stamp::MAX, usize::MAX);
        found.extend(rig.page_of(ticket).unwrap().slices);
    }
    let is_reported = |slice: &Slice| {
        rig.events.iter().any(|event| {
            matches!(*event, Event::Damaged { tag, after, through, .. }
                if tag == slice.tag && after < slice.mark.stamp && slice.mark.stamp <= through)
        })
    };
    assert!(found.iter().all(|it| written.contains(it)), "a slice was made up");
    assert!(written.iter().all(|it| found.contains(it) || is_reported(it)), "a loss is silent");
    Some(found.len())
}

fn salvaged_by_page(tags: u32, has_parity: bool) -> Vec<usize> {
    (0..).map_while(|page| salvaged(tags, page, has_parity)).collect()
}

#[test]
fn what_a_block_lists_before_its_damaged_page_is_kept() {
    let counts = salvaged_by_page(1, false);
    assert!(counts.iter().any(|&it| it > SLICES / 2), "{counts:?}");
}

#[test]
fn what_a_section_lists_before_its_damaged_page_is_kept() {
    let counts = salvaged_by_page(SLICES as u32, false);
    assert!(counts.last() > Some(&(SLICES / 2)), "{counts:?}");
}

#[test]
fn no_one_damaged_page_of_an_index_loses_a_slice() {
    for tags in [1, 7, SLICES as u32] {
        let counts = salvaged_by_page(tags, true);
        assert!(counts.len() > 1 && counts.iter().all(|&it| it == SLICES), "{tags}: {counts:?}");
    }
}

/// If that happens to the same slices on every replica, they can only be given up.
#[test]
#[should_panic(expected = "intact slices are out of reach")]
fn known_issue_two_damaged_pages_of_one_table_hide_the_slices_that_they_list() {
    assert!(salvaged(1, 0, false).unwrap() == SLICES, "intact slices are out of reach");
}
