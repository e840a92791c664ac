//! Damage to a table's pages, and what its parity mends.

use std::sync::Arc;
use std::time::Duration;

use tagline_log::{Slice, Stamp};
use tagline_store::*;

use crate::harness::{Harness, SHARD, tag};

const SLICES: usize = 60;
const PARITY_PAGES: u64 = 2;

/// A store whose slices are filed, and one of its tables.
struct Filed {
    disk: MemoryDisk,
    rig: Harness,
    tags: u32,
    written: Vec<Slice>,
    table: FileName,
    /// How many the table has, with its parity.
    pages: u64,
}

fn page_start(page: u64) -> u64 {
    page * u64::from(StoreConfig::tiny().page_bytes)
}

/// There is one table, and it is only an index.
fn filed(tags: u32) -> Filed {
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
    let mut rig = Harness::with(Arc::new(disk.clone()), config);
    let written =
        Vec::from_iter((0..SLICES as u32).flat_map(|nth| rig.write(&[(tag(nth % tags), 600)])));
    rig.settle();
    let files = disk.list().unwrap().into_iter();
    let tables = Vec::from_iter(files.filter(|it| matches!(it.0, FileName::Table(_))));
    let [(table, len)] = tables[..] else { panic!("{tables:?}") };
    assert!(len < 100 * SLICES as u64, "slices were moved into the table");
    Filed { disk, rig, tags, written, table, pages: len / page_start(1) }
}

/// The table holds the slices too, because their segments had become mostly waste.
fn moved() -> Filed {
    let disk = MemoryDisk::new(0);
    let mut rig = Harness::with(Arc::new(disk.clone()), StoreConfig::tiny());
    let write = |nth| rig.write(&[(tag(nth % 3), 40), (tag(3), 600)]).remove(0);
    let written = Vec::from_iter((0..SLICES as u32).map(write));
    rig.store.trim(SHARD, tag(3), written[SLICES - 1].mark.stamp);
    rig.settle();
    let holds_a_slice = |&(file, len): &(FileName, u64)| {
        let (mut bytes, part) = (vec![0; len as usize], &written[0].data[..16]);
        disk.read(file, 0, &mut bytes).unwrap();
        matches!(file, FileName::Table(_)) && bytes.windows(16).any(|it| it == part)
    };
    let (table, len) = disk.list().unwrap().into_iter().find(holds_a_slice).unwrap();
    Filed { disk, rig, tags: 3, written, table, pages: len / page_start(1) }
}

impl Filed {
    fn damage(&self, pages: &[u64]) {
        pages.iter().for_each(|&page| self.disk.flip_bit_at(self.table, page_start(page)));
    }

    /// How many slices can still be had, once the store has dealt with its damage.
    fn salvaged(self) -> usize {
        let Self { mut rig, tags, written, .. } = self;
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
        found.len()
    }
}

fn salvaged(tags: u32, damaged_pages: &[u64]) -> usize {
    let store = filed(tags);
    store.damage(damaged_pages);
    store.salvaged()
}

/// For each page of the index, if that is damaged together with all the parity.
fn salvaged_without_parity(tags: u32) -> Vec<usize> {
    let parity = filed(tags).pages - PARITY_PAGES;
    (0..parity).map(|page| salvaged(tags, &[page, parity, parity + 1])).collect()
}

#[test]
fn what_a_block_lists_before_its_damaged_page_is_kept() {
    let counts = salvaged_without_parity(1);
    assert!(counts.iter().any(|&it| it > SLICES / 2), "{counts:?}");
}

#[test]
fn what_a_section_lists_before_its_damaged_page_is_kept() {
    let counts = salvaged_without_parity(SLICES as u32);
    assert!(counts.last() > Some(&(SLICES / 2)), "{counts:?}");
}

/// Each tag has one block of one slice here, and a page has room for only so many entries of either kind.
#[test]
fn a_page_that_parity_cannot_mend_costs_a_section_only_the_entries_on_it() {
    let most_on_a_page = page_start(1) as usize / 8;
    let counts = salvaged_without_parity(SLICES as u32);
    assert!(counts.iter().all(|&it| SLICES - it <= most_on_a_page), "{counts:?}");
}

#[test]
fn no_one_damaged_page_of_an_index_loses_a_slice() {
    for tags in [1, 7, SLICES as u32] {
        let counts = Vec::from_iter((0..filed(tags).pages).map(|page| salvaged(tags, &[page])));
        assert!(counts.len() > 3 && counts.iter().all(|&it| it == SLICES), "{tags}: {counts:?}");
    }
}

#[test]
fn no_two_damaged_pages_of_one_table_lose_a_slice() {
    for tags in [1, 7] {
        let pages = filed(tags).pages;
        for pair in (0..pages).flat_map(|last| (0..last).map(move |first| [first, last])) {
            assert_eq!(salvaged(tags, &pair), SLICES, "{tags}: {pair:?}");
        }
    }
}

#[test]
fn no_one_or_two_damaged_pages_lose_a_slice_that_was_moved_into_their_table() {
    let pages = moved().pages;
    for last in 0..pages {
        for damaged in (0..last).map(|first| vec![first, last]).chain([vec![last]]) {
            let store = moved();
            store.damage(&damaged);
            assert_eq!(store.salvaged(), SLICES, "{damaged:?}");
        }
    }
}

#[test]
fn moved_slices_that_parity_cannot_mend_are_reported() {
    let store = moved();
    store.damage(&[0, store.pages - 2, store.pages - 1]);
    assert!((1..SLICES).contains(&store.salvaged()));
}

#[test]
fn parity_that_cannot_be_read_for_a_while_still_mends_its_table() {
    // The longer spell outlasts the store's patience, so that it asks its peers meanwhile.
    for seconds in [10, 45] {
        let mut store = filed(1);
        let (table, parity) = (store.table, store.pages - PARITY_PAGES..store.pages);
        store.damage(&[0]);
        store.rig.fail_reads_at(parity.map(|page| (table, page_start(page))));
        store.rig.wait(Duration::from_secs(seconds));
        store.rig.fail_reads_at([]);
        store.rig.settle();
        assert_eq!(store.salvaged(), SLICES, "{seconds}");
    }
}

/// If that happens to the same slices on every replica, they can only be given up.
#[test]
#[should_panic(expected = "intact slices are out of reach")]
fn known_issue_three_damaged_pages_of_one_table_hide_the_slices_that_they_list() {
    assert!(salvaged(1, &[0, 1, 2]) == SLICES, "intact slices are out of reach");
}
