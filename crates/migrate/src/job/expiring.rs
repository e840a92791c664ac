//! Stores of entries that expire, which in format 15 also held what overflowed from tables.
//!
//! Their deltas name places in the old changelog, so the live entries are collected and written afresh.
//!
//! ```text
//! format 14      delta = watermark, (key, value, expiry - the expiry before)*
//! formats 15, 18 delta = watermark, first live block, sealed index or none, piece*
//!                piece = block - first live block, offset in the block, bytes
//!                block = seed: u64, base: i64, entry*
//!                entry = length of the rest, key length * 4 + flags, key, [expiry - base, value]
//! ```

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut};
use siphasher::sip::SipHasher13;
use tagline_state::Time;
use tagline_state::encoding::{put, take};

use super::widening::Widening;
use crate::old_format::OldFormat;

const REMOVED: usize = 1;
const COLLIDES: usize = 2;
const BLOCK_BYTES: usize = 4000;

/// Its seed and counts, the indexes before it, and for each block ten numbers and its fingerprints.
type SealedIndex<'a> = (u64, usize, Vec<[u64; 3]>, u64, Vec<([u64; 10], &'a [u8])>);

#[derive(Default)]
pub struct ExpiringStore {
    /// Entries that expire below it are gone. None until the first delta.
    watermark: Option<Time>,
    entries: HashMap<Vec<u8>, (Time, Vec<u8>)>,
    /// The live blocks of format 15. One whose start was not seen is empty.
    blocks: BTreeMap<u64, Vec<u8>>,
}

impl ExpiringStore {
    pub fn apply(&mut self, format: OldFormat, mut delta: &[u8]) -> Result<()> {
        self.watermark = Some(take(&mut delta)?);
        if format == OldFormat::V14 {
            let mut expiry: Time = 0;
            while !delta.is_empty() {
                let (key, value, step): (&[u8], &[u8], Time) = take(&mut delta)?;
                expiry = expiry.wrapping_add(step);
                self.entries.insert(key.into(), (expiry, value.into()));
            }
            return Ok(());
        }
        let (first, _): (u64, Option<SealedIndex<'_>>) = take(&mut delta)?;
        self.blocks = self.blocks.split_off(&first);
        while !delta.is_empty() {
            let (ahead, offset, piece): (u64, usize, &[u8]) = take(&mut delta)?;
            let block = self.blocks.entry(first + ahead).or_default();
            if block.len() == offset {
                block.extend(piece);
            }
        }
        Ok(())
    }

    fn unpack_blocks(&mut self) -> Result<()> {
        for block in std::mem::take(&mut self.blocks).into_values() {
            ensure!(block.len() >= 16, "its changelog lacks the start of a live block");
            let mut rest = &block[8..];
            let base = rest.get_i64_le();
            while !rest.is_empty() {
                let mut body: &[u8] = take(&mut rest)?;
                let head: usize = take(&mut body)?;
                let key = body.split_off(..head >> 2).context("an entry is cut short")?;
                if head & REMOVED == 0 {
                    let expiry = base.wrapping_add(take(&mut body)?);
                    self.entries.insert(key.into(), (expiry, body.into()));
                } else {
                    self.entries.remove(key);
                }
            }
        }
        Ok(())
    }

    /// Deltas of format 18 that have all of it, a block in each, roughly in order of expiry.
    pub fn into_deltas(mut self, values: &Widening, seed: u64) -> Result<Vec<Vec<u8>>> {
        let Some(watermark) = self.watermark else { return Ok(Vec::new()) };
        self.unpack_blocks()?;
        let mut live = Vec::new();
        for (key, (expiry, mut value)) in self.entries.into_iter().filter(|it| it.1.0 >= watermark)
        {
            if !values.is_same() {
                values.convert(&mut &std::mem::take(&mut value)[..], &mut value)?;
            }
            let fingerprint = SipHasher13::new_with_keys(seed, !seed).hash(&key) as u32;
            live.push((fingerprint, expiry, key, value));
        }
        // All keys that have one fingerprint must be in one block.
        live.sort_unstable();
        let mut groups = Vec::from_iter(live.chunk_by(|a, b| a.0 == b.0));
        groups.sort_unstable_by_key(|group| group[0].1);

        let (mut blocks, mut base, mut body) = (Vec::<Vec<u8>>::new(), 0, Vec::new());
        for group in groups {
            let mut block = blocks.pop_if(|it| it.len() < BLOCK_BYTES).unwrap_or_default();
            if block.is_empty() {
                base = group[0].1;
                block.put_u64_le(seed);
                block.put_i64_le(base);
            }
            for (_, expiry, key, value) in group {
                body.clear();
                put(&mut body, &(key.len() << 2 | if group.len() > 1 { COLLIDES } else { 0 }));
                body.extend(key);
                put(&mut body, &expiry.wrapping_sub(base));
                body.extend(value);
                put(&mut block, &body);
            }
            blocks.push(block);
        }
        let mut start = Vec::new();
        put(&mut start, &(watermark, 0_u64, None::<()>));
        let deltas = blocks.into_iter().enumerate().map(|(number, block)| {
            let mut delta = start.clone();
            put(&mut delta, &(number, 0_usize, block));
            delta
        });
        // Even with no entry, the watermark says which were let go, so that none of those counts again.
        Ok([start.clone()].into_iter().chain(deltas).collect())
    }
}

#[cfg(test)]
mod tests {
    use tagline_state::schema::shape::Shape;
    use tagline_state::{BlockStore, Store};

    use super::*;

    /// Among so many keys, a few share a fingerprint.
    #[test]
    fn every_live_entry_is_found_again_and_no_expired_one() {
        const KEYS: u32 = 200_000;
        let (mut old, mut delta) = (ExpiringStore::default(), Vec::new());
        put(&mut delta, &(1000 as Time));
        for key in (0..KEYS).map(u32::to_le_bytes) {
            put(&mut delta, &(&key[..], &key[..2], 1 as Time));
        }
        old.apply(OldFormat::V14, &delta).unwrap();
        let mut new = BlockStore::new();
        let same = Widening::Same(Shape::of_type::<(u8, u8)>());
        old.into_deltas(&same, 1).unwrap().iter().for_each(|it| new.apply(0, it).unwrap());
        new.resume();
        for (expiry, key) in (1..).zip((0..KEYS).map(u32::to_le_bytes)) {
            let found = new.get(&key).map(|entry| (entry.expiry, entry.value));
            assert_eq!(found, (expiry >= 1000).then_some((expiry, &key[..2])));
        }
    }
}
