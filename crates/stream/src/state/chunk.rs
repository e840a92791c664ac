//! Chunks: the rows of bytes in which an [`Expiring`](super::Expiring) keeps its entries.

use crate::Time;
use crate::encoding::{Misfit, put, put_bytes, take, take_bytes};

/// A handle is a chunk's number above this many bits of offset.
pub(super) const OFFSET_BITS: u32 = 16;
pub(super) const CHUNK_BYTES: usize = 1 << OFFSET_BITS;
/// The most that two lengths and an expiry can take.
const MAX_FRAME_BYTES: usize = 20;
/// What they usually take.
const USUAL_FRAME_BYTES: usize = 4;

/// An encoded key and value, and when they expire.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub expiry: Time,
}

impl<'a> Entry<'a> {
    /// The nearer its expiry is to `base`, the fewer bytes that takes.
    #[inline]
    pub fn put(self, out: &mut Vec<u8>, base: Time) {
        put_bytes(out, self.key);
        put_bytes(out, self.value);
        put(out, &self.expiry.wrapping_sub(base));
    }

    #[inline]
    pub fn take(input: &mut &'a [u8], base: Time) -> Result<Self, Misfit> {
        let (key, value) = (take_bytes(input)?, take_bytes(input)?);
        Ok(Self { key, value, expiry: base.wrapping_add(take(input)?) })
    }

    /// About how many bytes it takes.
    pub fn weight(self) -> u64 {
        (self.key.len() + self.value.len() + USUAL_FRAME_BYTES) as u64
    }

    fn max_bytes(self) -> usize {
        self.key.len() + self.value.len() + MAX_FRAME_BYTES
    }
}

#[derive(Clone, Default)]
pub(super) struct Chunk {
    bytes: Vec<u8>,
    /// The expiry of its first entry.
    base: Time,
    /// How many of its entries the index points to.
    pub indexed: u32,
    /// A replay has reviewed it, and left its survivors in it.
    pub is_overdue: bool,
    /// Counts the times that its number was given up.
    pub generation: u32,
}

impl Chunk {
    pub fn has_room_for(&self, entry: Entry<'_>) -> bool {
        self.bytes.len() + entry.max_bytes() <= CHUNK_BYTES
    }

    /// Adds an entry, and gives its offset. An empty chunk takes one of any size.
    #[inline]
    pub fn push(&mut self, entry: Entry<'_>) -> u32 {
        let offset = self.bytes.len() as u32;
        if offset == 0 {
            self.bytes.reserve_exact(entry.max_bytes().max(CHUNK_BYTES));
            self.base = entry.expiry;
        }
        entry.put(&mut self.bytes, self.base);
        offset
    }

    /// Its entries, each with its offset.
    pub fn entries(&self) -> impl Iterator<Item = (u32, Entry<'_>)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let offset = (self.bytes.len() - rest.len()) as u32;
            Entry::take(&mut rest, self.base).ok().map(|entry| (offset, entry))
        })
    }

    /// Frees its memory, and leaves its number to a new chunk.
    pub fn give_up(&mut self) {
        *self = Self { generation: self.generation.wrapping_add(1), ..Self::default() };
    }
}

#[inline]
fn locate(chunks: &[Chunk], handle: u64) -> (&[u8], Time) {
    let chunk = &chunks[(handle >> OFFSET_BITS) as usize];
    (&chunk.bytes[handle as usize % CHUNK_BYTES..], chunk.base)
}

#[inline]
pub(super) fn key_at(chunks: &[Chunk], handle: u64) -> &[u8] {
    take_bytes(&mut locate(chunks, handle).0).expect("a handle points at an entry")
}

pub(super) fn entry_at(chunks: &[Chunk], handle: u64) -> Entry<'_> {
    let (mut bytes, base) = locate(chunks, handle);
    Entry::take(&mut bytes, base).expect("a handle points at an entry")
}

/// Where an entry is, given its chunk's number and its offset in that.
#[inline]
pub(super) fn handle(number: u32, offset: u32) -> u64 {
    u64::from(number) << OFFSET_BITS | u64::from(offset)
}
