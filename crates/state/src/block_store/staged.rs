//! Fingerprints that have been read from sealed indexes, and are not in the [index](super::fingerprints) or a
//! [run](super::run) yet.
//!
//! Entering them as they come would miss the processor's cache once for each, while all events wait. So they are only
//! appended to *groups* of a few thousand, by their low bits, and the task starts. A lookup then scans its group, which
//! takes microseconds. The first also makes a filter of the group, which spares that for nearly all absent keys.
//! Meanwhile the groups are entered one by one, each into the one part of the index that has its bits.
//!
//! A staged item takes about as much memory as one in the index, but four times as much as one in a run. So a worker
//! that is over its budget enters those of cold blocks a run at a time, before the task starts.
//!
//! A staged fingerprint already counts for its block's `indexed`, so no block is dropped that one leads to.

use std::cell::{Cell, OnceCell};
use std::ops::Range;

use super::BlockStore;
use super::cold::RUNS;
use super::run::{ORDER_END, Probe, Run};
use crate::memory::Memory;
use crate::progress::ProgressCounter;

/// With more, the ends of all groups would not fit in the processor's cache.
const MAX_GROUPS: usize = 8192;

/// With so many items for each word of a filter, it lets about 2% of absent fingerprints through.
const ITEMS_PER_WORD: usize = 6;

/// A fingerprint, and its block's distance from the first.
type Item = [u32; 2];

/// A Bloom filter that keeps each fingerprint's bits in one word.
#[derive(Clone)]
struct Filter(Box<[u64]>);

impl Filter {
    fn of<'a>(pages: impl Iterator<Item = &'a Vec<Item>> + Clone) -> Self {
        let items: usize = pages.clone().map(Vec::len).sum();
        let mut filter = Self(vec![0; items / ITEMS_PER_WORD + 1].into());
        pages.flatten().for_each(|&[fingerprint, _]| {
            let (word, bits) = filter.place(fingerprint);
            filter.0[word] |= bits;
        });
        filter
    }

    #[inline]
    fn place(&self, fingerprint: u32) -> (usize, u64) {
        // The low bits are the same for the whole group, so the high ones must reach all of the hash.
        let hash = u64::from(fingerprint.swap_bytes()).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let word = ((hash >> 48) * self.0.len() as u64) >> 16;
        (
            word as usize,
            1 << ((hash >> 42) % 64) | 1 << ((hash >> 36) % 64) | 1 << ((hash >> 30) % 64),
        )
    }

    #[inline]
    fn may_have(&self, fingerprint: u32) -> bool {
        let (word, bits) = self.place(fingerprint);
        self.0[word] & bits == bits
    }
}

pub(super) struct Staged {
    memory: Memory,
    /// The blocks whose fingerprints go to runs. No item points before them.
    cold: Range<u64>,
    /// Each group's last page. There is a power of two of them.
    open_pages: Vec<Vec<Item>>,
    /// Pages have the size of the index's, which thus takes over their memory.
    full_pages: Vec<Vec<Vec<Item>>>,
    page_items: usize,
    /// The size of all pages, which count against the budget.
    bytes: usize,
    cold_blocks: u64,
    /// How many items each run will get.
    run_items: [usize; RUNS as usize],
    /// Each is made when it gets its first.
    runs: [Option<Run>; RUNS as usize],
    /// How many groups have been entered. They go in the order of a run's pages.
    entered: usize,
    /// Each group's, once it has had a lookup.
    filters: Vec<OnceCell<Filter>>,
    /// The last fingerprint that was looked up in a group, and what was found. An event looks its key up several times.
    last_scan: Cell<Option<(u32, Option<u32>)>>,
}

impl Staged {
    fn new(memory: Memory, cold: Range<u64>, groups: usize) -> Self {
        let groups = groups.next_power_of_two().min(MAX_GROUPS);
        Self {
            cold,
            open_pages: vec![Vec::new(); groups],
            full_pages: vec![Vec::new(); groups],
            page_items: memory.sizes().block_bytes / size_of::<Item>(),
            memory,
            bytes: 0,
            cold_blocks: 0,
            run_items: Default::default(),
            runs: Default::default(),
            entered: 0,
            filters: vec![OnceCell::new(); groups],
            last_scan: Cell::new(None),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let runs: usize = self.runs.iter().flatten().map(Run::memory_bytes).sum();
        let filters = self.filters.iter().filter_map(OnceCell::get).map(|it| size_of_val(&*it.0));
        self.bytes + 3 * size_of_val(&*self.open_pages) + runs + filters.sum::<usize>()
    }

    fn count_pages(&mut self, change: isize) {
        let (before, page_bytes) = (self.bytes, self.page_items * size_of::<Item>());
        self.bytes = before.strict_add_signed(change * page_bytes as isize);
        self.memory.budget().recount(before, self.bytes);
    }

    /// Whether it has a run's worth of cold blocks, and the worker has no room for more.
    fn is_too_large(&self) -> bool {
        self.cold_blocks > (self.cold.end - self.cold.start) / RUNS
            && self.memory.budget().is_exceeded_by(self.bytes)
    }

    #[inline]
    fn group_of(&self, fingerprint: u32) -> usize {
        fingerprint as usize & (self.open_pages.len() - 1)
    }

    /// How far the entered groups reach in the order of fingerprints.
    fn entered_order(&self) -> u64 {
        self.entered as u64 * (ORDER_END / self.open_pages.len() as u64)
    }

    #[inline]
    fn run_of(&self, block: u64) -> Option<usize> {
        let Range { start, end } = self.cold;
        (block < end).then(|| ((block - start) * RUNS / (end - start)) as usize)
    }

    fn add(&mut self, block: u64, fingerprints: &[[u8; 4]]) {
        let distance = u32::try_from(block - self.cold.start).expect("no store has 2^32 blocks");
        if self.last_scan.take().is_some() {
            self.filters.fill(OnceCell::new());
        }
        if let Some(run) = self.run_of(block) {
            self.run_items[run] += fingerprints.len();
            self.cold_blocks += 1;
        }
        for fingerprint in fingerprints.iter().map(|it| u32::from_le_bytes(*it)) {
            let group = self.group_of(fingerprint);
            if self.open_pages[group].len() == self.open_pages[group].capacity() {
                self.turn_page(group);
            }
            self.open_pages[group].push([fingerprint, distance]);
        }
    }

    #[cold]
    fn turn_page(&mut self, group: usize) {
        let full =
            std::mem::replace(&mut self.open_pages[group], Vec::with_capacity(self.page_items));
        self.full_pages[group].extend((!full.is_empty()).then_some(full));
        self.count_pages(1);
    }

    /// The last block that has the fingerprint, unless that has gone to the index. It may have been forgotten.
    pub fn get(&self, fingerprint: u32) -> Option<u64> {
        let (group, probe) = (self.group_of(fingerprint), Probe::new(fingerprint));
        if probe.order() >= self.entered_order() {
            return self
                .scan(group, fingerprint)
                .map(|distance| self.cold.start + u64::from(distance));
        }
        let runs = self.runs.iter().flatten();
        let runs = runs.filter(|run| run.is_filling_page_of(&probe) || run.may_have(&probe));
        runs.filter_map(|run| run.get(&probe)).max()
    }

    /// The greatest distance that a group has for the fingerprint.
    fn scan(&self, group: usize, fingerprint: u32) -> Option<u32> {
        if let Some((_, found)) = self.last_scan.get().filter(|it| it.0 == fingerprint) {
            return found;
        }
        let pages = || self.full_pages[group].iter().chain([&self.open_pages[group]]);
        let mut found = None;
        if self.filters[group].get_or_init(|| Filter::of(pages())).may_have(fingerprint) {
            // Comparing the distances as well lets this use vector instructions.
            let items = pages().filter(|page| page.as_flattened().contains(&fingerprint)).flatten();
            found = items.filter(|it| it[0] == fingerprint).map(|it| it[1]).max();
        }
        self.last_scan.set(Some((fingerprint, found)));
        found
    }

    fn take_next_group(&mut self) -> Vec<Vec<Item>> {
        let group = self.group_of((self.entered_order() as u32).reverse_bits());
        self.filters[group].take();
        let (mut pages, last) = (
            std::mem::take(&mut self.full_pages[group]),
            std::mem::take(&mut self.open_pages[group]),
        );
        pages.extend((!last.is_empty()).then_some(last));
        self.entered += 1;
        self.count_pages(-(pages.len() as isize));
        pages
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.memory.budget().recount(self.bytes, 0);
    }
}

impl BlockStore {
    /// Takes the fingerprints of a block from a sealed index. That block must still count as unknown.
    pub(super) fn stage(&mut self, number: u64, fingerprints: &[[u8; 4]]) {
        if self.staged.as_ref().is_some_and(|it| it.entered > 0 || it.is_too_large()) {
            self.enter_all_staged();
        }
        let cold = self.ring.live().start..self.indexed().start;
        if number >= cold.end {
            self.ring.get_mut(number).expect("it is live").indexed = fingerprints.len() as u32;
            self.live_keys += fingerprints.len();
        }
        // A move would miss those that go to the parts behind it.
        self.cold.abandon_move();
        let groups = 2 * self.ring.unknown_blocks() / self.sizes().index_blocks;
        let new = || Staged::new(self.ring.memory.clone(), cold, groups).into();
        self.staged.get_or_insert_with(new).add(number, fingerprints);
    }

    /// Enters a fraction of a millisecond's worth of staged fingerprints. Says whether there are more to enter now.
    pub fn enter_some_staged(&mut self) -> bool {
        (0..self.sizes().index_blocks.div_ceil(8)).all(|_| self.enter_staged_if_all_came())
    }

    /// Whether some of its fingerprints are not in its index yet.
    pub fn has_staged(&self) -> bool {
        self.staged.is_some()
    }

    /// Enters one group, unless there is none or more sealed indexes are to come.
    pub(super) fn enter_staged_if_all_came(&mut self) -> bool {
        self.ring.unknown_blocks() == 0 && self.enter_staged_group()
    }

    pub(super) fn enter_all_staged(&mut self) {
        while self.enter_staged_group() {
            ProgressCounter::beat();
        }
    }

    pub(super) fn enter_staged_group(&mut self) -> bool {
        let Some(mut staged) = self.staged.take() else { return false };
        let (first, indexed) = (self.ring.live().start, self.indexed());
        for &[fingerprint, distance] in staged.take_next_group().iter().flatten() {
            let number = staged.cold.start + u64::from(distance);
            if number < first {
                continue;
            } else if let Some(run) = staged.run_of(number) {
                let (start, items) = (staged.cold.start, staged.run_items[run]);
                let new = || Run::new(staged.memory.clone(), start, items);
                staged.runs[run].get_or_insert_with(new).add(fingerprint, number);
            } else if let Some(other) = self.index.load(fingerprint, number, indexed.clone()) {
                self.note_superseded(other.min(number));
                self.discount_one(other.min(number));
            }
        }
        let order = staged.entered_order();
        staged.runs.iter_mut().flatten().for_each(|run| run.store_before(order));
        if order < ORDER_END {
            self.staged = Some(staged);
            return true;
        }
        for run in std::mem::take(&mut staged.runs).into_iter().flatten() {
            tracing::debug!(end = run.end(), "loaded the index of cold blocks into the cache");
            self.cold.add(run);
        }
        true
    }
}
