//! A log-structured map of bytes, whose entries need not be in memory.
//!
//! Entries are appended to numbered *blocks* of about 4 KiB, and a block's bytes go to the changelog
//! as they are. Memory holds an [index](fingerprints) from each key's fingerprint to its block. The
//! blocks themselves may be [in memory, in the local cache or only in the log](blocks). For those
//! that are held [only for their age](cold), the index is in the cache too. Older ones still may leave for an [archive].
//!
//! Two rules let the index be rebuilt from fingerprints alone, in any order:
//!
//! - The last block that has a fingerprint has *all* live keys with that fingerprint. So a write
//!   whose key collides with another writes that one again beside it.
//! - Blocks are forgotten strictly from the front. So an entry that was removed, or given an earlier
//!   expiry, stays hidden for as long as a replay could find it.
//!
//! Expiry logs nothing but the [cutoff] and the number of the first live block. Only entries that outlive their
//! neighbours are written again.

mod archive;
mod blocks;
mod cold;
mod cutoff;
mod delta;
mod entry;
mod expiry;
mod fetch;
mod fingerprints;
mod handover;
mod run;
mod sealed_index;
mod staged;
#[cfg(test)]
mod tests;

use std::collections::HashSet;

use foldhash::fast::FixedState;
use siphasher::sip::SipHasher13;

use super::{Grace, Memory, Sizes};
use crate::cpu::equal_keys;
use crate::encoding::Time;
use crate::schema::codec::Codec;
use crate::wide_values;
use archive::Archive;
use blocks::{Block, Blocks, Body, UNLOGGED, checksum};
use cold::Cold;
use cutoff::Clocks;
use delta::Unlogged;
use entry::{Header, Stored, entries, entry_at};
use expiry::{Reviews, review_time};
use fetch::Fetches;
use fingerprints::Fingerprints;
use sealed_index::SealedIndexes;
use staged::Staged;

pub(crate) use archive::drain;
pub use archive::{ArchiveStep, Drained, Page};
pub use cutoff::{Backlog, ExpireBy};
pub(crate) use entry::Entry;
pub(crate) use fetch::Span;
pub use fetch::{Announcing, FetchCounts};
pub(crate) use handover::CopiedBlocks;

/// A map of bytes whose entries are appended to blocks, which need not stay in memory.
pub struct BlockStore {
    ring: Blocks,
    index: Fingerprints,
    cold: Cold,
    /// There are some only for a moment after sealed indexes have been read.
    staged: Option<Box<Staged>>,
    /// The key of the hash that makes fingerprints. Producers must not be able to tell which keys
    /// collide, so it is random. It is logged, and passes from each instance to the next.
    seed: u64,
    fingerprint_mask: u32,
    /// Whether the last block is still being filled, and if so its earliest expiry.
    open: Option<Time>,
    /// The buffer in which blocks are filled. Using one again and again keeps it in the CPU's cache.
    spare: Vec<u8>,
    /// A replay keeps none.
    reviews: Reviews,
    is_replaying: bool,
    /// Set in a replay that keeps only indexes: the blocks before this one have been left to the log.
    released_end: Option<u64>,
    clocks: Clocks,
    live_bytes: u64,
    /// How many live fingerprints the index in memory has, or are staged for it.
    live_keys: usize,
    /// The last key that was looked up, and where it is, until anything changes.
    last_lookup: (Vec<u8>, Option<Lookup>),
    unlogged: Unlogged,
    seals: SealedIndexes,
    fetches: Fetches,
    archive: Option<Box<Archive>>,
    /// Whether its user announces each key before it is needed, so a task may start without them.
    pub is_on_demand: bool,
    /// Whether it is the overflow of a table that keeps few decoded values.
    pub is_seldom_read: bool,
    /// Whether it is an annex, which logs nothing before its first entry, since older releases do not know it.
    pub is_annex: bool,
    /// For those who read and write its values.
    pub codec: Codec,
}

#[derive(Clone, Copy)]
struct Lookup {
    fingerprint: u32,
    /// The block that has the fingerprint, unless all of it has expired.
    block: Option<u64>,
    /// The key's last entry in that block.
    offset: Option<usize>,
}

impl Default for BlockStore {
    fn default() -> Self {
        Self::new()
    }
}

impl BlockStore {
    /// An empty store, with no limit on its memory until it is [attached](BlockStore::attach).
    pub fn new() -> Self {
        let memory = Memory::unlimited();
        Self {
            seed: memory.seed(),
            fingerprint_mask: u32::MAX,
            ring: Blocks::new(memory, 0),
            index: Fingerprints::default(),
            cold: Cold::default(),
            staged: None,
            open: None,
            spare: Vec::new(),
            reviews: Reviews::default(),
            is_replaying: true,
            released_end: None,
            clocks: Clocks::new(Grace::of(0), 0, ExpireBy::Watermark),
            live_bytes: 0,
            live_keys: 0,
            last_lookup: (Vec::new(), None),
            unlogged: Unlogged::default(),
            seals: SealedIndexes::default(),
            fetches: Fetches::default(),
            archive: None,
            is_on_demand: false,
            is_seldom_read: false,
            is_annex: false,
            codec: Codec::default(),
        }
    }

    /// Has an arena that is still empty use a worker's budget and cache.
    pub fn attach(&mut self, memory: &Memory) {
        (self.seed, self.ring) = (memory.seed(), Blocks::new(memory.clone(), 0));
        self.fingerprint_mask = u32::MAX >> (32 - memory.sizes().fingerprint_bits);
        self.archive.iter_mut().for_each(|it| it.attach(memory));
    }

    /// Has a new arena hold each entry for `lifetime` and the grace, as well as until its expiry.
    pub fn hold_for(&mut self, grace: Grace, lifetime: Time, expire_by: ExpireBy) {
        self.clocks = Clocks::new(grace, lifetime, expire_by);
    }

    /// The sizes that its worker has set.
    pub fn sizes(&self) -> Sizes {
        self.ring.memory.sizes()
    }

    /// Whether it has no live block.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.ring.live().is_empty()
    }

    #[inline]
    fn fingerprint(&self, key: &[u8]) -> u32 {
        fingerprint(self.seed, self.fingerprint_mask, key)
    }

    /// The block that the fingerprint leads to, unless all of it has expired.
    #[inline]
    fn block_of(&self, fingerprint: u32) -> Option<u64> {
        self.cold.warm(fingerprint);
        let number = self.index.get(fingerprint, self.indexed().start);
        let number = number.or_else(|| self.cold.get(fingerprint));
        let number = number.max(self.staged.as_ref().and_then(|it| it.get(fingerprint)))?;
        self.may_hold_any(self.ring.get(number)?).then_some(number)
    }

    #[inline]
    fn may_hold_any(&self, Block { body, summary, .. }: &Block) -> bool {
        self.clocks.cutoff.holds(summary.last_expiry, summary.last_born)
            && !matches!(body, Body::Dropped)
    }

    fn leads_to(&self, key: &[u8], number: u64) -> bool {
        self.block_of(self.fingerprint(key)) == Some(number)
    }

    #[inline]
    fn look_up(&mut self, key: &[u8]) -> Lookup {
        if let (last, Some(lookup)) = &self.last_lookup
            && equal_keys(last, key)
        {
            return *lookup;
        }
        let fingerprint = self.fingerprint(key);
        let block = self.block_of(fingerprint);
        let offset = block.and_then(|number| entry::find(self.ring.read(number), key));
        key.clone_into(&mut self.last_lookup.0);
        *self.last_lookup.1.insert(Lookup { fingerprint, block, offset })
    }

    #[inline]
    fn found(&mut self, lookup: Lookup) -> Option<Stored<'_>> {
        let (cutoff, offset) = (self.clocks.cutoff, lookup.offset?);
        let stored = entry_at(self.ring.read(lookup.block?), offset).expect("it was found there");
        cutoff.holds(stored.entry.expiry, stored.entry.born).then_some(stored)
    }

    /// The key's entry, unless it is gone.
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Option<Entry<'_>> {
        let lookup = self.look_up(key);
        let stored = self.found(lookup)?;
        if stored.bytes >= wide_values::WIDE_BYTES {
            wide_values::note(stored.bytes);
        }
        Some(stored.entry)
    }

    /// Sets a key. An entry that is gone already only removes the one before it.
    #[inline]
    pub fn write(&mut self, mut entry: Entry<'_>) {
        let lookup = self.look_up(entry.key);
        // A key with the same fingerprint may have come while the entry was gone, and left it unmarked.
        let revived_before = self.clocks.revived_before();
        let old =
            self.found(lookup).map(|it| (it.collides || it.entry.born < revived_before, it.bytes));
        if entry.is_removal() || !self.clocks.cutoff.holds(entry.expiry, entry.born) {
            if old.is_none() {
                // It may have expired since the last delta, which a successor must know.
                self.unlogged.note_news(self.ring.get(self.ring.live().start).is_some());
                return;
            }
            entry = Entry::removal(entry.key);
        } else if entry.expiry == Time::MAX {
            entry = Entry::lasting(entry.key, entry.form, entry.value);
        }
        self.last_lookup.1 = None;
        match (lookup.block, old) {
            (Some(number), None | Some((true, _))) => {
                self.write_colliding(entry, lookup.fingerprint, number);
            }
            (block, old) => {
                self.make_room(entry.max_bytes(), entry);
                block.zip(old).inspect(|&(number, (_, bytes))| self.discount(number, bytes));
                self.append(entry, lookup.fingerprint, false);
            }
        }
    }

    /// Takes a key's last entry in block `number`, and writes it again unless a later block has the key. Long-lived
    /// entries come here several times, so it looks the key up only once, and does not search the block.
    fn write_again(&mut self, number: u64, Stored { entry, collides, bytes }: Stored<'_>) {
        let fingerprint = self.fingerprint(entry.key);
        if self.block_of(fingerprint) != Some(number) {
            return;
        } else if collides || entry.born < self.clocks.revived_before() {
            return self.write(entry);
        }
        self.last_lookup.1 = None;
        self.make_room(entry.max_bytes(), entry);
        self.discount(number, bytes);
        self.append(entry, fingerprint, false);
    }

    /// Writes an entry, and beside it the other live keys of block `number` with its fingerprint.
    #[cold]
    fn write_colliding(&mut self, entry: Entry<'_>, fingerprint: u32, number: u64) {
        let block = self.ring.read(number).to_vec();
        let mut others = self.current(&block, |key| self.fingerprint(key) == fingerprint);
        let old_bytes = others.iter().map(|it| it.bytes).sum();
        others.retain(|it| it.entry.key != entry.key);
        let group = || others.iter().map(|it| it.entry).chain([entry]);
        self.make_room(group().map(Entry::max_bytes).sum(), entry);
        self.discount(number, old_bytes);
        group().for_each(|it| self.append(it, fingerprint, !others.is_empty()));
    }

    /// The last entry in a block of each key that is wanted, unless that has expired.
    fn current<'a>(&self, block: &'a [u8], is_wanted: impl Fn(&[u8]) -> bool) -> Vec<Stored<'a>> {
        let mut all = Vec::from_iter(entries(block).filter(|it| is_wanted(it.entry.key)));
        let mut keys = HashSet::with_capacity_and_hasher(all.len(), FixedState::default());
        all.reverse();
        let cutoff = self.clocks.cutoff;
        all.retain(|it| keys.insert(it.entry.key) && cutoff.holds(it.entry.expiry, it.entry.born));
        all.reverse();
        all
    }

    /// The entries of block `number`, which has these bytes, that are neither gone nor written again.
    fn held_in<'a>(&self, number: u64, block: &'a [u8]) -> Vec<Entry<'a>> {
        let current = self.current(block, |_| true).into_iter().map(|it| it.entry);
        current.filter(|it| self.leads_to(it.key, number)).collect()
    }

    /// Sees to it that a block is open, and has room for `bytes` unless it is empty.
    #[inline]
    fn make_room(&mut self, bytes: usize, entry: Entry<'_>) {
        let block_bytes = self.ring.memory.sizes().block_bytes;
        if self.open_bytes().is_some_and(|open| open.len() + bytes <= block_bytes) {
            return;
        }
        let expiry = if entry.is_removal() { self.clocks.watermark } else { entry.expiry };
        let born = if entry.born == Time::MIN { self.birth(self.clocks.age) } else { entry.born };
        let header = Header::encode(self.seed, expiry, born);
        // A replay may start with this block.
        self.clocks.logs_samples = true;
        let number = self.ring.live().end;
        self.open_block(number, &header, UNLOGGED);
        self.unlogged.add(number, 0, &header);
    }

    #[inline]
    fn open_bytes(&mut self) -> Option<&mut Vec<u8>> {
        self.open?;
        match &mut self.ring.get_mut(self.ring.live().end - 1)?.body {
            Body::InMemory(bytes) => Some(bytes),
            _ => unreachable!("an open block is in memory"),
        }
    }

    fn open_block(&mut self, number: u64, header: &[u8], place: u64) {
        self.close_block();
        let mut bytes = std::mem::take(&mut self.spare);
        bytes.extend_from_slice(header);
        self.ring.extend_to(number + 1);
        self.ring.set_body(number, Body::InMemory(bytes));
        let summary = &mut self.ring.get_mut(number).expect("just added").summary;
        (summary.place, summary.last_expiry, summary.last_born) = (place, Time::MIN, Time::MIN);
        self.open = Some(Time::MAX);
        let likely_bytes = self.seals.unsealed.back().map_or(0, |(_, last)| last.len() + 16);
        self.seals.unsealed.push_back((number, Vec::with_capacity(likely_bytes)));
    }

    #[inline]
    fn append(&mut self, entry: Entry<'_>, fingerprint: u32, collides: bool) {
        let number = self.ring.live().end - 1;
        let Some(Block { body: Body::InMemory(block), .. }) = self.ring.get_mut(number) else {
            unreachable!("room was made")
        };
        let (start, base) = (block.len(), Header::of(block).expect("it is open"));
        entry.put(block, base, collides);
        self.unlogged.add(number, start, &block[start..]);
        let bytes = block.len() - start;
        self.index_appended(fingerprint, entry, bytes);
    }

    /// Takes note of an entry at the end of the open block. Gives the block that had its fingerprint.
    #[inline]
    fn index_appended(&mut self, fingerprint: u32, entry: Entry<'_>, bytes: usize) -> Option<u64> {
        let Entry { expiry, born, .. } = entry;
        let number = self.ring.live().end - 1;
        let block = self.ring.get_mut(number).expect("it is open");
        block.summary.entries += 1;
        if expiry != Time::MIN {
            block.summary.last_expiry = block.summary.last_expiry.max(expiry);
            block.summary.last_born = block.summary.last_born.max(born);
            block.summary.weight += bytes as u32;
            block.live_bytes += bytes as u32;
            self.live_bytes += bytes as u64;
            self.open = self.open.map(|earliest| earliest.min(expiry));
        }
        let (_, fingerprints) = self.seals.unsealed.back_mut().expect("it is not sealed");
        fingerprints.extend_from_slice(&fingerprint.to_le_bytes());
        self.point(fingerprint, number)
    }

    /// Enters one of a block's fingerprints in the index. If another entry has it too, gives the block
    /// of the earlier one.
    #[inline]
    fn point(&mut self, fingerprint: u32, number: u64) -> Option<u64> {
        let before = self.index.raise(fingerprint, number, self.indexed());
        if before.is_some_and(|before| before >= number) {
            return Some(number);
        }
        self.ring.get_mut(number).expect("it is live").indexed += 1;
        self.live_keys += 1;
        before.inspect(|&before| self.note_superseded(before))
    }

    /// Notes that one fingerprint fewer leads to a block.
    #[inline]
    fn note_superseded(&mut self, number: u64) {
        let Some(block) = self.ring.get_mut(number) else { return };
        block.indexed -= 1;
        self.live_keys -= 1;
        if block.indexed == 0 {
            self.drop_body(number);
        }
    }

    /// Notes that some bytes of a block are no longer live.
    fn discount(&mut self, number: u64, bytes: usize) {
        let Some(block) = self.ring.get_mut(number) else { return };
        let bytes = bytes.min(block.live_bytes as usize);
        block.live_bytes -= bytes as u32;
        self.live_bytes -= bytes as u64;
    }

    fn close_block(&mut self) {
        let Some(mut bytes) = self.open_bytes().map(std::mem::take) else { return };
        let (earliest, number) = (self.open.take().expect("it was open"), self.ring.live().end - 1);
        self.ring.set_body(number, Body::Dropped);
        let summary = &mut self.ring.get_mut(number).expect("it was open").summary;
        (summary.bytes, summary.checksum) = (bytes.len() as u32, checksum(&bytes));
        summary.review = review_time(&bytes, earliest, summary);
        if !self.is_replaying {
            self.reviews.add(summary.review, number, self.ring.live());
        }
        self.ring.set_body(number, Body::InMemory(bytes.to_vec()));
        let added = self.ring.in_blocks(bytes.len());
        bytes.clear();
        bytes.shrink_to(2 * self.ring.memory.sizes().block_bytes);
        self.spare = bytes;
        self.ring.spill(4 * added);
    }

    /// Visits the entries that are neither gone nor written again.
    pub fn for_each(&mut self, mut visit: impl FnMut(Entry<'_>)) {
        // Otherwise each entry would scan a group.
        self.enter_all_staged();
        let mut next = 0;
        while let Some(number) = self.visit_block_from(next, &mut visit) {
            next = number + 1;
        }
    }

    /// The same for the first block that has this number or a higher one. Gives its number.
    pub fn visit_block_from(&mut self, first: u64, visit: impl FnMut(Entry<'_>)) -> Option<u64> {
        let is_kept = |block: &Block| !matches!(block.body, Body::Dropped);
        let mut numbers = first.max(self.ring.live().start)..self.ring.live().end;
        let number = numbers.find(|&number| self.ring.get(number).is_some_and(is_kept))?;
        let block = self.ring.read(number).to_vec();
        self.held_in(number, &block).into_iter().for_each(visit);
        Some(number)
    }

    /// The number that the next new block will get.
    pub(crate) fn next_block(&self) -> u64 {
        self.ring.live().end
    }

    /// The part of its memory that it could move to the cache.
    pub fn spillable_bytes(&self) -> usize {
        self.ring.resident_bytes()
    }

    /// Moves some blocks to the cache if the worker is over its budget.
    pub fn spill(&mut self, most: usize) {
        self.ring.spill(most);
    }
}

#[inline]
fn fingerprint(seed: u64, mask: u32, key: &[u8]) -> u32 {
    // An odd factor spreads what a test's mask leaves, and changes nothing else.
    (SipHasher13::new_with_keys(seed, !seed).hash(key) as u32 & mask).wrapping_mul(0x9E37_79B1)
}
