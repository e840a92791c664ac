//! The account of files and free space: what exists, what waits for reuse, and what must go.
//!
//! A busy store writes over old files wherever it can. On a thinly provisioned disk a new block can
//! cost five times as much as one that was written before, and every sync waits behind it.

use std::collections::{BTreeMap, BTreeSet};

use super::preallocate::{BLANK, SpareSegment};
use super::{FileName, Room, StoreConfig};

/// Spares are kept for about this many rounds of writing at the recent rate.
const SPARE_ROUNDS: f64 = 40.0;
/// A blank is kept while `demand` is at least this: a segment about every five seconds.
const BLANK_DEMAND: f64 = 1.5;
/// The stream is fast while `demand` is at least this: a segment a second.
const FAST_DEMAND: f64 = 10.0;
/// A blank is read into the page cache if this share of about so many segments went through that.
const LEAST_CACHED_SHARE: f64 = 0.2;
const SHARE_SEGMENTS: f64 = 8.0;
/// A table is kept for reuse for each this much of `demand`.
const DEMAND_PER_TABLE: u64 = 4;
/// A round gives up this part of the spares that are too many, or one. A node that has just started
/// will want them after all, and deleting them together would hold up its syncs.
const SURPLUS_DIVISOR: u64 = 32;

pub(super) struct FilePool {
    lengths: BTreeMap<FileName, u64>,
    /// How many pages of each segment in use are synced.
    pub extents: BTreeMap<u32, u32>,
    /// The sum of `lengths`.
    used_bytes: u64,
    /// What the store used plus what the disk had free, when that was last measured.
    capacity_bytes: u64,
    /// The most that this has been since the store was opened.
    peak_capacity_bytes: u64,
    /// Segments that nothing needs, kept to be written over.
    spares: BTreeSet<FileName>,
    /// The same for large tables, which only become tables again.
    spare_tables: BTreeSet<FileName>,
    /// The sum of the lengths of both kinds of spare.
    spare_bytes: u64,
    /// Segments started lately, each counting for less as the rounds go by.
    demand: f64,
    blank: SpareSegment,
    /// The share of the latest segments that were started by logs that go through the page cache.
    cached_share: f64,
    /// Whether producers are refused. No room is then spent on speed.
    pub is_full: bool,
    /// Files to delete.
    doomed: BTreeSet<FileName>,
}

impl FilePool {
    pub fn new(
        lengths: BTreeMap<FileName, u64>,
        extents: BTreeMap<u32, u32>,
        free_bytes: u64,
    ) -> Self {
        let used_bytes: u64 = lengths.values().sum();
        let capacity_bytes = used_bytes.saturating_add(free_bytes);
        let (spares, mut doomed) = (BTreeSet::new(), BTreeSet::new());
        doomed.extend(lengths.contains_key(&BLANK).then_some(BLANK));
        let blank = if doomed.is_empty() { SpareSegment::Absent } else { SpareSegment::Busy };
        Self {
            lengths,
            extents,
            used_bytes,
            capacity_bytes,
            peak_capacity_bytes: capacity_bytes,
            spares,
            spare_tables: BTreeSet::new(),
            spare_bytes: 0,
            demand: 0.0,
            blank,
            cached_share: 1.0,
            is_full: false,
            doomed,
        }
    }

    pub fn len_of(&self, file: FileName) -> Option<u64> {
        self.lengths.get(&file).copied()
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn free_bytes(&self, config: &StoreConfig) -> u64 {
        let capacity_bytes = self.capacity_bytes.min(config.max_disk_bytes.unwrap_or(u64::MAX));
        capacity_bytes.saturating_sub(self.used_bytes - self.spare_bytes)
    }

    pub fn room(&self, config: &StoreConfig) -> Room {
        config.reserve().room(self.free_bytes(config))
    }

    /// Whether space is low, or would be after a little more growth. Freeing takes time, so it
    /// must begin before anybody is refused.
    pub fn is_nearly_full(&self, config: &StoreConfig) -> bool {
        self.free_bytes(config) < config.low_space_bytes + self.margin_bytes(config)
    }

    pub fn is_within_half_the_margin(&self, config: &StoreConfig) -> bool {
        self.free_bytes(config) < config.low_space_bytes + self.margin_bytes(config) / 2
    }

    /// Whether other programs have taken over a quarter of the room that the store has been seen to have.
    pub fn is_crowded_out(&self, config: &StoreConfig) -> bool {
        let peak_bytes = self.peak_capacity_bytes.min(config.max_disk_bytes.unwrap_or(u64::MAX));
        self.capacity_bytes < peak_bytes / 4 * 3
    }

    pub fn margin_bytes(&self, config: &StoreConfig) -> u64 {
        config.low_space_bytes.max((self.used_bytes - self.spare_bytes) / 8)
    }

    /// Whether the store could grow to twice its size.
    pub fn is_roomy(&self, config: &StoreConfig) -> bool {
        self.free_bytes(config) > self.used_bytes - self.spare_bytes + config.low_space_bytes
    }

    pub fn is_filling_fast(&self) -> bool {
        self.demand >= FAST_DEMAND
    }

    /// Notes that a file exists, and is at least this long.
    pub fn grow(&mut self, file: FileName, len: u64) {
        let known = self.lengths.entry(file).or_default();
        self.used_bytes += len.saturating_sub(*known);
        *known = len.max(*known);
    }

    /// Notes a new segment, and returns the spare that is to be renamed to it, if there is one.
    pub fn start_segment(&mut self, file: FileName, is_cached: bool) -> Option<FileName> {
        self.cached_share += (f64::from(is_cached) - self.cached_share) / SHARE_SEGMENTS;
        self.demand += 1.0;
        let spare = self.take_spare().or_else(|| self.take_blank());
        self.start(file, spare)
    }

    /// The same for a table that will be about `len` bytes long. What it leaves of a longer spare is waste
    /// that no rewrite looks for, so only a store with room to spare takes one, and none much longer.
    pub fn start_table(
        &mut self,
        file: FileName,
        len: u64,
        config: &StoreConfig,
    ) -> Option<FileName> {
        let longest = if self.is_roomy(config) { len + len / 4 } else { len };
        let spares = self.spare_tables.iter().chain(self.spares.first()).copied();
        let fitting = spares.filter(|spare| self.lengths[spare] <= longest);
        let spare = fitting.max_by_key(|spare| self.lengths[spare])?;
        self.withdraw(spare);
        self.start(file, Some(spare))
    }

    fn start(&mut self, file: FileName, spare: Option<FileName>) -> Option<FileName> {
        let len = spare.and_then(|spare| self.lengths.remove(&spare));
        self.lengths.insert(file, len.unwrap_or(0));
        spare
    }

    fn take_spare(&mut self) -> Option<FileName> {
        self.spares.first().copied().inspect(|&spare| self.withdraw(spare))
    }

    fn withdraw(&mut self, spare: FileName) {
        assert!(self.spares.remove(&spare) || self.spare_tables.remove(&spare));
        self.spare_bytes -= self.lengths[&spare];
    }

    /// How many spare segments leave room for new files, since not every one can be made from a
    /// spare.
    fn affordable(&self, config: &StoreConfig) -> u64 {
        self.free_bytes(config).saturating_sub(config.low_space_bytes) / config.segment_bytes.max(1)
    }

    /// How many spare tables pay, and fit in the room that the spare segments leave.
    fn wanted_tables(&self, config: &StoreConfig) -> usize {
        let room = self.affordable(config).saturating_sub(self.spares.len() as u64);
        (room.min(self.demand as u64) / DEMAND_PER_TABLE) as usize
    }

    fn take_blank(&mut self) -> Option<FileName> {
        (self.blank == SpareSegment::Ready).then(|| {
            self.blank = SpareSegment::Busy;
            BLANK
        })
    }

    fn wants_blank(&self, config: &StoreConfig) -> bool {
        let free_bytes = self.free_bytes(config) + self.len_of(BLANK).unwrap_or(0);
        let has_room = free_bytes > config.low_space_bytes + 2 * config.segment_bytes;
        self.demand >= BLANK_DEMAND && has_room
    }

    /// Whether the next blank is likely enough to be written through the page cache. A direct write must first
    /// evict what was read.
    pub fn is_caching(&self) -> bool {
        self.cached_share >= LEAST_CACHED_SHARE
    }

    /// Whether to make a blank now.
    pub fn poll_blank(&mut self, config: &StoreConfig) -> bool {
        let is_due = self.blank == SpareSegment::Absent
            && self.spares.is_empty()
            && self.wants_blank(config);
        if is_due {
            self.blank = SpareSegment::Busy;
        }
        is_due
    }

    /// The stream can do without a blank, so a failure only puts off the next try.
    pub fn handle_blank_made(&mut self, len: Option<u64>) {
        self.blank = SpareSegment::Ready;
        match len {
            Some(len) => self.grow(BLANK, len),
            None => {
                self.demand = 0.0;
                self.doom_blank();
            }
        }
    }

    pub fn handle_blank_renamed(&mut self) {
        self.blank = SpareSegment::Absent;
    }

    fn doom_blank(&mut self) {
        let blank = self.take_blank();
        self.doomed.extend(blank);
    }

    /// Gives up every file that is not needed.
    pub fn release(&mut self, is_needed: impl Fn(FileName) -> bool, config: &StoreConfig) {
        let wants_tables = self.wanted_tables(config) > 0;
        for (&file, &len) in
            self.lengths.iter().filter(|&(&file, _)| file != BLANK && !is_needed(file))
        {
            let is_large = len >= config.segment_bytes;
            let spares = match file {
                _ if self.doomed.contains(&file) || self.spare_tables.contains(&file) => continue,
                FileName::Segment(_) => &mut self.spares,
                FileName::Table(_) if wants_tables && is_large => &mut self.spare_tables,
                _ => {
                    self.doomed.insert(file);
                    continue;
                }
            };
            self.spare_bytes += if spares.insert(file) { len } else { 0 };
        }
    }

    /// Gives up a file that no manifest names, whether or not it came to exist.
    pub fn doom(&mut self, file: FileName) {
        self.doomed.insert(file);
    }

    /// Gives up every file that `is_doomed` picks.
    pub fn doom_all(&mut self, is_doomed: impl Fn(FileName) -> bool) {
        self.doomed.extend(self.lengths.keys().filter(|&&file| is_doomed(file)));
    }

    pub fn next_doomed(&self) -> Option<FileName> {
        self.doomed.first().copied()
    }

    pub fn handle_removed(&mut self, file: FileName) {
        self.doomed.remove(&file);
        if file == BLANK {
            self.blank = SpareSegment::Absent;
        }
        self.used_bytes -= self.lengths.remove(&file).unwrap_or(0);
    }

    /// Takes a new measure of the disk, once a round, and dooms the spares that do not pay.
    pub fn handle_measured(&mut self, disk_free_bytes: u64, config: &StoreConfig) {
        self.capacity_bytes = self.used_bytes.saturating_add(disk_free_bytes);
        self.peak_capacity_bytes = self.peak_capacity_bytes.max(self.capacity_bytes);
        self.demand *= 1.0 - 1.0 / SPARE_ROUNDS;
        if !self.wants_blank(config) {
            self.doom_blank();
        }
        let count = self.spares.len() as u64;
        let surplus = count.saturating_sub(self.demand as u64 + 1);
        let kept = self.affordable(config).min(count - surplus.div_ceil(SURPLUS_DIVISOR));
        while self.spares.len() as u64 > kept {
            let spare = self.take_spare();
            self.doomed.extend(spare);
        }
        while self.spare_tables.len() > self.wanted_tables(config)
            && let Some(&oldest) = self.spare_tables.first()
        {
            self.withdraw(oldest);
            self.doomed.insert(oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blanks_are_not_cached_while_nearly_all_segments_are_written_directly() {
        let cached_blanks = |one_in: u32| {
            let mut pool = FilePool::new(BTreeMap::new(), BTreeMap::new(), 0);
            let is_caching = |&number: &u32| {
                pool.start_segment(FileName::Segment(number), number.is_multiple_of(one_in));
                pool.is_caching()
            };
            (1..=100).filter(is_caching).count()
        };
        assert_eq!([1, 2, 3].map(cached_blanks), [100; 3]);
        assert!(cached_blanks(15) < 20);
    }
}
