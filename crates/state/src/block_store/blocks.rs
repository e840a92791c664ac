//! An arena's live blocks in order of number, and where the bytes of each are.

use std::collections::VecDeque;
use std::ops::Range;
use std::panic::resume_unwind;

use serde::{Deserialize, Serialize};
use tagline_log::{Position, Stamp};

use crate::cache::Extent;
use crate::encoding::Time;
use crate::memory::{Memory, Unavailable};

/// The place of a block of which nothing is logged yet.
pub(super) const UNLOGGED: u64 = u64::MAX;

#[derive(Default)]
pub(super) enum Body {
    /// A replay began after the block did, and no index has described it yet.
    #[default]
    Unknown,
    /// It must be fetched from the changelog.
    InLog,
    InMemory(Vec<u8>),
    InCache(Extent),
    /// No lookup can find anything in it any more.
    Dropped,
}

/// What a sealed index says of a block, besides its fingerprints.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub bytes: u32,
    pub checksum: u32,
    pub entries: u32,
    /// The bytes of its entries that are not removals.
    pub weight: u32,
    pub last_expiry: Time,
    /// An index has these in a list of their own, which format 18 lacks.
    #[serde(skip)]
    pub last_born: Time,
    /// Once the cutoff is above this and its last birth, it is dropped, and what is left in it is written again.
    pub review: Time,
    /// Where in the changelog it starts.
    pub place: u64,
    /// The first marker that has some of it.
    pub from: Position,
    /// The stamp of the last.
    pub through: Stamp,
}

#[derive(Default)]
pub(super) struct Block {
    pub body: Body,
    pub summary: Summary,
    /// How many fingerprints of the index in memory point at it, or are staged.
    pub indexed: u32,
    /// The part of its weight that has not been written again. After a replay it is an estimate.
    pub live_bytes: u32,
}

pub(super) struct Blocks {
    pub memory: Memory,
    first: u64,
    blocks: VecDeque<Block>,
    /// The closed blocks in memory, in the order in which they came there. Some may have gone.
    evictable: VecDeque<u64>,
    resident_bytes: usize,
    /// How many blocks are only in the log.
    in_log: usize,
    unknown: usize,
    /// The last block that was read from the cache, and its bytes.
    last_read: (Option<u64>, Vec<u8>),
    /// The last block that was to be read, and was only in the log.
    pub missed: Option<u64>,
}

pub(super) fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Reads what was written with this length and checksum. If it is not there, the task's turn is abandoned.
pub(super) fn read_cached(
    memory: &Memory,
    extent: Extent,
    (length, sum): (u32, u32),
    bytes: &mut Vec<u8>,
) {
    bytes.resize(length as usize, 0);
    let is_read = memory.cache().read(extent, bytes);
    if !is_read || checksum(bytes) != sum {
        memory.cache().note_damage(extent);
        resume_unwind(Box::new(Unavailable::CacheDamaged));
    }
}

impl Blocks {
    pub fn new(memory: Memory, first: u64) -> Self {
        let (blocks, evictable, last_read) = Default::default();
        Self {
            memory,
            first,
            blocks,
            evictable,
            resident_bytes: 0,
            in_log: 0,
            unknown: 0,
            last_read,
            missed: None,
        }
    }

    #[inline]
    pub fn live(&self) -> Range<u64> {
        self.first..self.first + self.blocks.len() as u64
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<&Block> {
        self.blocks.get(number.wrapping_sub(self.first) as usize)
    }

    #[inline]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut Block> {
        self.blocks.get_mut(number.wrapping_sub(self.first) as usize)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Block)> {
        self.live().zip(&self.blocks)
    }

    #[inline]
    pub fn is_all_here(&self) -> bool {
        self.in_log == 0
    }

    pub fn unknown_blocks(&self) -> usize {
        self.unknown
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        let lists = self.blocks.capacity() * size_of::<Block>() + self.evictable.capacity() * 8;
        self.resident_bytes + lists + self.last_read.1.capacity()
    }

    /// Adds unknown blocks until it has all before `end`.
    pub fn extend_to(&mut self, end: u64) {
        let len = (end.saturating_sub(self.first) as usize).max(self.blocks.len());
        if len > self.blocks.capacity() {
            self.blocks.reserve_exact(len + len / 8 - self.blocks.len());
        }
        self.unknown += len - self.blocks.len();
        self.blocks.resize_with(len, Block::default);
    }

    pub fn pop_front(&mut self) -> Option<Block> {
        self.get(self.first)?;
        self.set_body(self.first, Body::Dropped);
        self.first += 1;
        while self.evictable.pop_front_if(|number| *number < self.first).is_some() {}
        self.blocks.pop_front()
    }

    /// A block counts for its summary's bytes while it is in memory, so an open one counts for none.
    pub fn set_body(&mut self, number: u64, body: Body) {
        let block = self.get_mut(number).expect("only live blocks change");
        let (bytes, before) = (block.summary.bytes as usize, self.resident_bytes);
        match &body {
            Body::InMemory(_) if bytes > 0 => {
                self.resident_bytes += bytes;
                self.evictable.push_back(number);
            }
            Body::InLog => self.in_log += 1,
            _ => {}
        }
        match std::mem::replace(&mut self.blocks[(number - self.first) as usize].body, body) {
            Body::InMemory(_) => self.resident_bytes -= bytes,
            Body::InLog => self.in_log -= 1,
            Body::InCache(extent) => self.memory.cache().free(extent),
            Body::Unknown => self.unknown -= 1,
            Body::Dropped => {}
        }
        self.memory.budget().recount(before, self.resident_bytes);
    }

    /// How many usual blocks a block of this size counts for. One with a wide value must push out as many.
    pub fn in_blocks(&self, bytes: usize) -> usize {
        (bytes / self.memory.sizes().block_bytes).max(1)
    }

    /// Moves up to `most` blocks to the cache, as far as the budget asks for that.
    pub fn spill(&mut self, most: usize) {
        for _ in 0..most {
            let is_over = self.memory.budget().is_exceeded_by(self.resident_bytes);
            let Some(&number) = self.evictable.front().filter(|_| is_over) else { return };
            if !self.spill_block(number) {
                return;
            }
        }
    }

    /// Moves a closed block to the cache, if it is in memory. Gives `false` if the cache refused it.
    pub fn spill_block(&mut self, number: u64) -> bool {
        if let Some(Block { body: Body::InMemory(bytes), .. }) = self.get(number) {
            let Some(extent) = self.memory.cache().write(bytes) else { return false };
            self.set_body(number, Body::InCache(extent));
        }
        self.forget_evicted();
        true
    }

    /// Drops the bytes of a block that a saved index describes.
    pub fn release(&mut self, number: u64) {
        self.set_body(number, Body::InLog);
        self.forget_evicted();
    }

    fn forget_evicted(&mut self) {
        while let Some(&first) = self.evictable.front()
            && !matches!(self.get(first), Some(Block { body: Body::InMemory(_), .. }))
        {
            self.evictable.pop_front();
        }
    }

    /// A block's bytes. If they are not on this machine, the task's turn is abandoned.
    #[inline]
    pub fn read(&mut self, number: u64) -> &[u8] {
        let block = &self.blocks[(number - self.first) as usize];
        match &block.body {
            Body::InMemory(bytes) => bytes,
            &Body::InCache(extent) => {
                let (known, bytes) = &mut self.last_read;
                if known.take() != Some(number) {
                    let written = (block.summary.bytes, block.summary.checksum);
                    read_cached(&self.memory, extent, written, bytes);
                }
                *known = Some(number);
                bytes
            }
            Body::InLog => {
                self.missed = Some(number);
                resume_unwind(Box::new(Unavailable::NotFetched))
            }
            Body::Unknown | Body::Dropped => unreachable!("no lookup leads to block {number}"),
        }
    }
}

impl Drop for Blocks {
    fn drop(&mut self) {
        while self.pop_front().is_some() {}
    }
}
