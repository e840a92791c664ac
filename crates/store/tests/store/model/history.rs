//! One shard's true history, as its peers know it. It grows at random.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use tagline_log::{LogEnd, ShardId, Slice, SliceMeta, Stamp, StoredSnapshot, Tag};
use tagline_store::Entry;

pub const TAGS: u32 = 6;

pub struct Committed {
    pub entry: Entry,
    pub slices: Vec<(Range<usize>, Slice)>,
    /// The highest stamp so far.
    pub stamp: Stamp,
}

/// Every entry has a term of its own, so a term identifies an entry and all before it.
#[derive(Default)]
pub struct History {
    pub shard: ShardId,
    pub committed: Vec<Committed>,
    pub slices: BTreeMap<Tag, Vec<Slice>>,
    /// Every entry ever made, committed or not, by term; each with the term before it.
    pub proposed: BTreeMap<u64, (Entry, u64)>,
}

impl History {
    pub fn tag(&self, index: u32) -> Tag {
        Tag::local(self.shard, 70, index)
    }

    pub fn end_at(&self, index: u64) -> LogEnd {
        let term = index.checked_sub(1).map_or(0, |at| self.committed[at as usize].entry.term);
        LogEnd { term, index }
    }

    pub fn end(&self) -> LogEnd {
        self.end_at(self.committed.len() as u64)
    }

    pub fn stamp_at(&self, index: u64) -> Stamp {
        index.checked_sub(1).map_or(Stamp::ZERO, |at| self.committed[at as usize].stamp)
    }

    pub fn checkpoint_at(&self, index: u64) -> StoredSnapshot {
        let state = format!("state after {index};").repeat(index as usize % 20).into();
        StoredSnapshot { end: self.end_at(index), state }
    }

    pub fn between(&self, tag: Tag, after: Stamp, through: Stamp) -> Vec<Slice> {
        let all = self.slices.get(&tag).into_iter().flatten();
        all.filter(|it| after < it.mark.stamp && it.mark.stamp <= through).cloned().collect()
    }

    /// An entry to follow `previous`, which is not committed by this.
    pub fn propose(&mut self, previous: LogEnd, data: Vec<u8>) -> Entry {
        let term = self.proposed.len() as u64 + 1;
        let entry = Entry { term, index: previous.index + 1, kind: term as u8, data: data.into() };
        self.proposed.insert(term, (entry.clone(), previous.term));
        entry
    }

    /// Commits an entry of a few records. Tags differ in how common and how large their slices are.
    pub fn commit(&mut self, random: &mut StdRng) {
        let (mut data, mut slices) = (Vec::new(), Vec::new());
        let mut stamp = self.stamp_at(self.end().index);
        for _ in 0..random.random_range(0..4) {
            stamp = stamp.plus(random.random_range(1..300));
            for index in 0..TAGS {
                if random.random_ratio(1, index + 2) {
                    let most = [300, 8, 40, 8, 1000, 3][index as usize];
                    let bytes: Vec<u8> =
                        (0..random.random_range(0..most)).map(|_| random.random()).collect();
                    data.push(0xEE);
                    let within = data.len()..data.len() + bytes.len();
                    data.extend(&bytes);
                    slices.push((within, self.add_slice(self.tag(index), stamp, bytes, random)));
                }
            }
        }
        let entry = self.propose(self.end(), data);
        self.committed.push(Committed { entry, slices, stamp });
    }

    fn add_slice(&mut self, tag: Tag, stamp: Stamp, data: Vec<u8>, random: &mut StdRng) -> Slice {
        let slices = self.slices.entry(tag).or_default();
        let (last, len) =
            slices.last().map_or((SliceMeta::default(), 0), |it| (it.mark, it.data.len()));
        let mark = SliceMeta {
            stamp,
            offset: last.end_offset(),
            count: random.random_range(1..4),
            logged_ms: stamp.0 / 1000,
            peak_ms: last.peak_ms.max(random.random_range(0..stamp.0)),
            bytes_before: last.bytes_before + len as u64,
            lead: Default::default(),
        };
        slices.push(Slice { tag, shard: self.shard, mark, data: data.into() });
        slices[slices.len() - 1].clone()
    }
}
