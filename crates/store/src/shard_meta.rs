//! What the store remembers about each shard, and how a frame changes it.
//!
//! The same code applies a frame when it is queued and when it is replayed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tagline_log::{LogEnd, ShardId, Spaces, Stamp, StoredSnapshot, Tag};

use super::gaps::Gaps;
use super::index_entry::{self, IndexEntry};
use super::page::Place;
use super::wal_frame::{Head, RaftSummaries, RaftSummary};
use super::{DurableRaftState, Event, FileName, Lendable, ShardIndex};

/// One stay of a shard on this node, from its first write to its removal. Tables know shards by
/// this, so a shard that comes back finds nothing of its earlier stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ShardGeneration(pub u32);

/// An entry whose data is in a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StoredEntry {
    pub term: u64,
    pub kind: u8,
    address: u64,
    len: u32,
}

impl StoredEntry {
    pub fn place(&self) -> Place {
        self.part(0..self.len as usize)
    }

    #[inline]
    pub fn part(&self, within: Range<usize>) -> Place {
        assert!(within.end <= self.len as usize, "a slice is within its entry");
        Place::at(FileName::Segment, self.address + within.start as u64, within.len() as u32)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RaftLog {
    pub ballot: DurableRaftState,
    pub checkpoint: Option<StoredSnapshot>,
    /// Those after the checkpoint.
    pub entries: VecDeque<StoredEntry>,
    pub lost_through: Option<LogEnd>,
}

impl RaftLog {
    /// What comes before the first of `entries`.
    pub fn base(&self) -> LogEnd {
        self.checkpoint.as_ref().map_or_else(LogEnd::default, |checkpoint| checkpoint.end)
    }

    pub fn end(&self) -> LogEnd {
        let index = self.base().index + self.entries.len() as u64;
        self.entries.back().map_or(self.base(), |last| LogEnd { term: last.term, index })
    }

    #[inline]
    pub fn entry(&self, index: u64) -> Option<&StoredEntry> {
        self.entries.get(index.checked_sub(self.base().index + 1)? as usize)
    }

    fn append(&mut self, end: LogEnd, kind: u8, place: Place) {
        let allowed = self.base().index + 1..=self.end().index + 1;
        assert!(allowed.contains(&end.index), "entry {} is outside {allowed:?}", end.index);
        self.entries.truncate((end.index - allowed.start()) as usize);
        let (address, len) = (place.address(), place.len);
        self.entries.push_back(StoredEntry { term: end.term, kind, address, len });
    }

    pub fn set_checkpoint(&mut self, checkpoint: StoredSnapshot) {
        assert!(checkpoint.end.index <= self.end().index, "a checkpoint is within the log");
        if let Some(covered) = checkpoint.end.index.checked_sub(self.base().index) {
            self.entries.drain(..covered as usize);
            self.checkpoint = Some(checkpoint);
        }
    }

    /// Notes that the log once reached `end`.
    pub fn note_loss(&mut self, end: LogEnd) {
        if end > self.end() {
            self.lost_through = self.lost_through.max(Some(end));
        }
    }
}

/// Slices of a tag, above `after` and at or below `through`, that this disk has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Gap {
    pub tag: Tag,
    pub after: Stamp,
    pub through: Stamp,
}

impl Gap {
    pub fn report(self, shard: ShardId) -> Event {
        Event::Damaged { shard, tag: self.tag, after: self.after, through: self.through }
    }

    /// The part above `after` and at or below `through`.
    pub fn within(self, after: Stamp, through: Stamp) -> Option<Self> {
        let (after, through) = (self.after.max(after), self.through.min(through));
        (after < through).then_some(Self { after, through, ..self })
    }
}

#[derive(Default)]
pub(super) struct Shard {
    pub tenancy: ShardGeneration,
    pub log: RaftLog,
    pub tails: Lendable<ShardIndex>,
    pub retired: Spaces,
    /// None of them reaches below its tag's trim point. Each is reported once, and mended by
    /// itself.
    pub gaps: Gaps,
    /// Those of the gaps that are [doubts](super::unreadable), each with the table that may still have its slices.
    pub doubts: Vec<(u32, Gap)>,
    /// Former gaps, each with the number of the first cut that covers the slices that filled it.
    /// Until that cut, a manifest must still list it.
    pub mended: Vec<(u64, Gap)>,
    /// How many [repairs](super::repair) wait for a look at the index, and the gaps that they fill.
    pub pending_imports: usize,
    pub filled_by_pending: Vec<Gap>,
}

impl Shard {
    /// Says whether the trim point rose.
    pub fn trim(&mut self, tag: Tag, through: Stamp) -> bool {
        let tail = self.tails.0.entry(tag).or_default();
        let rises = through > tail.trimmed;
        tail.trim(through);
        let shrink = |gap: &mut Gap| {
            gap.after = if gap.tag == tag { gap.after.max(through) } else { gap.after };
            gap.after < gap.through
        };
        self.gaps.retain_of(tag, shrink);
        self.doubts.retain_mut(|(_, gap)| shrink(gap));
        rises
    }

    /// Takes out what trims have left of the gap that was reported so. Any that overlap it stay:
    /// they may stand for the very slices that were imported to fill this one.
    pub fn close_gap(&mut self, reported: Gap) -> Option<Gap> {
        let left = reported.within(self.trimmed(reported.tag), Stamp::MAX)?;
        self.gaps.remove(left).then_some(())?;
        if let Some(at) = self.doubts.iter().position(|it| it.1 == left) {
            self.doubts.remove(at);
        }
        Some(left)
    }

    pub fn retire(&mut self, spaces: &Spaces) {
        self.retired = self.retired.union(spaces);
        self.tails.0.retain(|&tag, _| !spaces.has(tag));
        self.gaps.retain_tags(|tag| !spaces.has(tag));
        self.doubts.retain(|(_, gap)| !spaces.has(gap.tag));
    }

    pub fn trimmed(&self, tag: Tag) -> Stamp {
        if self.retired.has(tag) {
            return Stamp::MAX;
        }
        self.tails.0.get(&tag).map_or(Stamp::ZERO, |tail| tail.trimmed)
    }
}

/// Every tag's trim point at one moment. A tenancy that is absent has no live slices at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trims(pub BTreeMap<ShardGeneration, ShardTrims>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ShardTrims {
    pub points: FxHashMap<Tag, Stamp>,
    pub retired: Spaces,
    /// It names the entry behind these trims. Its own frame may never reach the disk.
    pub ballot: DurableRaftState,
}

impl Trims {
    pub fn of(&self, tenancy: ShardGeneration, tag: Tag) -> Stamp {
        let trims = self.0.get(&tenancy).filter(|it| !it.retired.has(tag));
        trims.map_or(Stamp::MAX, |it| it.points.get(&tag).copied().unwrap_or_default())
    }
}

/// The state of the node, as of the last frame queued.
#[derive(Default)]
pub(super) struct Shards {
    pub topology: Option<Bytes>,
    pub present: BTreeMap<ShardId, Shard>,
    /// Removed shards, whose slices are kept while a restart could bring them back.
    pub leaving: Vec<Shard>,
    pub last_tenancy: ShardGeneration,
    /// How many items have been added to tails.
    pub items: Arc<AtomicU64>,
    /// Rises whenever slices may have died.
    pub trims_version: u64,
    /// The most items in one run of a tail.
    pub run_len: usize,
}

impl Shards {
    #[inline]
    pub fn admit(&mut self, id: ShardId) -> &mut Shard {
        self.present.entry(id).or_insert_with(|| {
            self.last_tenancy.0 += 1;
            Shard { tenancy: self.last_tenancy, ..Shard::default() }
        })
    }

    pub fn remove(&mut self, id: ShardId) {
        self.leaving.extend(self.present.remove(&id));
    }

    pub fn all(&self) -> impl Iterator<Item = &Shard> {
        self.present.values().chain(&self.leaving)
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.present.values_mut().chain(&mut self.leaving)
    }

    pub fn standings(&self) -> RaftSummaries {
        let standing = |log: &RaftLog| RaftSummary { ballot: log.ballot, end: log.end() };
        self.present.iter().map(|(&id, shard)| (id, standing(&shard.log))).collect()
    }

    pub fn trims(&self) -> Trims {
        let of_shard = |shard: &Shard| {
            let trimmed = shard.tails.0.iter().filter(|(_, tail)| tail.trimmed > Stamp::ZERO);
            let points = trimmed.map(|(&tag, tail)| (tag, tail.trimmed)).collect();
            let (retired, ballot) = (shard.retired.clone(), shard.log.ballot);
            (shard.tenancy, ShardTrims { points, retired, ballot })
        };
        Trims(self.all().map(of_shard).collect())
    }

    /// Applies a frame whose data is at `place`.
    pub fn apply(&mut self, head: Head, data: &[u8], place: Place) {
        let run_len = self.run_len;
        match head {
            Head::RollCall(_) | Head::Value => {}
            Head::Entry { shard, end, kind } => self.admit(shard).log.append(end, kind, place),
            Head::Pointer { shard, end, kind, address, len } => {
                self.admit(shard).log.append(end, kind, Place::at(FileName::Segment, address, len));
            }
            Head::Ballot(shard, ballot) => {
                let shard = self.admit(shard);
                shard.log.ballot = ballot;
                if !data.is_empty() {
                    shard.add_uncopied(data);
                }
            }
            Head::Topology => self.topology = Some(Bytes::copy_from_slice(data)),
            Head::Import { shard, tag, mark } => {
                self.items.fetch_add(1, Relaxed);
                self.admit(shard)
                    .tails
                    .0
                    .entry(tag)
                    .or_default()
                    .import(IndexEntry { mark, place }, run_len);
            }
            Head::Reset { shard, end } => {
                let log = &mut self.admit(shard).log;
                log.entries.clear();
                log.checkpoint = Some(StoredSnapshot { end, state: Bytes::copy_from_slice(data) });
            }
            Head::Indexed { shard, tag, trimmed } => {
                let shard = self.admit(shard);
                let tail = shard.tails.0.entry(tag).or_default();
                for item in index_entry::unpack(FileName::Segment, data) {
                    tail.index(item, run_len);
                }
                tail.streamed = tail.passed.max(trimmed);
                shard.trim(tag, trimmed);
            }
            Head::Remove(shard) => self.remove(shard),
            Head::ForgetLoss(shard) => self.admit(shard).log.lost_through = None,
            Head::NoteLoss(shard) => self.admit(shard).log.note_loss(LogEnd::MAX),
        }
    }
}
