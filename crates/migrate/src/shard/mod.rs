//! One shard of the old cluster, as of the end of its log, and the edits that converting it takes.

mod apply;
mod clock;
mod entry;
mod moves;
mod producers;
mod state;

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tagline_log::{Position, ShardId, Slice, SliceMeta, Stamp, Tag, WriterId};

use crate::folder::{FileKind, Folder, Pages, Place, Replica, damaged};
use crate::old_format::OldFormat;
use producers::{Table, Table14, Table15};
use state::State;

/// Raft's kind for an entry that is not a change of members.
const NORMAL_ENTRY: u8 = 0;

pub struct Shard {
    pub format: OldFormat,
    pub state: State,
    pages: Rc<Pages>,
    /// Those that are not trimmed, in order.
    slices: BTreeMap<Tag, Vec<(SliceMeta, Body)>>,
}

enum Body {
    OnDisk(Place),
    InMemory(Bytes),
}

impl Shard {
    /// Takes a folder's replica of the shard, and applies all of its log.
    pub fn load(id: ShardId, folder: &mut Folder) -> Result<Self> {
        let replica = folder.replicas.remove(&id).unwrap_or_default();
        let (format, pages, slices) = (folder.format, folder.pages.clone(), BTreeMap::new());
        let mut shard = Self { format, state: State::new(id), pages, slices };
        match format {
            OldFormat::V14 => shard.replay::<Table14>(replica)?,
            OldFormat::V15 => shard.replay::<Table15>(replica)?,
        }
        shard.forget_unretained();
        ensure!(shard.is_whole(), damaged(&shard.pages.dir));
        Ok(shard)
    }

    fn replay<T: Table>(&mut self, replica: Replica) -> Result<()> {
        if let Some((_, state)) = &replica.checkpoint {
            self.state = State::decode::<T>(self.format, state)?;
        }
        let mut term = replica.base().term;
        for (tag, mut slices) in replica.slices {
            slices.sort_by_key(|(mark, _)| mark.stamp);
            slices.dedup_by_key(|(mark, _)| mark.stamp);
            let slices = slices.into_iter().map(|(mark, place)| (mark, Body::OnDisk(place)));
            self.slices.insert(tag, slices.collect());
        }
        self.forget_unretained();
        for entry in replica.entries {
            if std::mem::replace(&mut term, entry.term) != entry.term {
                self.state.raise_stamp(self.state.ceiling);
            }
            if entry.kind == NORMAL_ENTRY && entry.len > 0 {
                let place =
                    Place { kind: FileKind::Segment, address: entry.address, len: entry.len };
                self.apply::<T>(&self.pages.read(place)?)?;
            }
        }
        Ok(())
    }

    fn forget_unretained(&mut self) {
        self.slices.retain(|tag, slices| {
            let Some(state) = self.state.tags.states.get(tag) else { return false };
            slices.retain(|(mark, _)| state.trimmed < mark.stamp && mark.stamp <= state.last.stamp);
            true
        });
    }

    /// Whether every slice that the state speaks of was found.
    fn is_whole(&self) -> bool {
        self.state.tags.states.iter().all(|(&tag, state)| {
            let mut next = (state.trimmed == Stamp::ZERO).then_some(state.arrival.1);
            let is_dense = self.marks(tag).all(|mark| {
                next.replace(mark.end_offset()).is_none_or(|offset| offset == mark.offset)
            });
            let is_empty = state.last.stamp <= state.trimmed.max(state.arrival.0);
            is_empty || is_dense && next == Some(state.last.end_offset())
        })
    }

    pub fn marks(&self, tag: Tag) -> impl Iterator<Item = SliceMeta> {
        self.slices.get(&tag).into_iter().flatten().map(|&(mark, _)| mark)
    }

    pub fn read(&self, tag: Tag) -> impl Iterator<Item = Result<Slice>> {
        self.slices.get(&tag).into_iter().flatten().map(move |(mark, body)| {
            let data = match body {
                Body::OnDisk(place) => self.pages.read(*place)?,
                Body::InMemory(data) => data.clone(),
            };
            Ok(Slice { tag, shard: self.state.shard, mark: *mark, data })
        })
    }

    pub fn read_all(&self) -> impl Iterator<Item = Result<Slice>> {
        self.slices.keys().flat_map(|&tag| self.read(tag))
    }

    /// Saves a record for a writer, with a tag, a count and bytes for each of its slices.
    pub fn append(&mut self, id: WriterId, record: impl IntoIterator<Item = (Tag, u32, Bytes)>) {
        let position = Position { stamp: self.state.next_stamp(), shard: self.state.shard };
        for (tag, count, data) in record {
            self.store(tag, count, self.state.clock.logged_ms(), data);
        }
        let writer = self.state.writers.states.entry(id).or_default();
        (writer.next_number, writer.last) = (writer.next_number + 1, Some(position));
    }

    /// Adds a slice to the record that has the last stamp.
    fn store(&mut self, tag: Tag, count: u32, declared_ms: u64, data: Bytes) {
        let (stamp, logged_ms) = (self.state.last_stamp, self.state.clock.logged_ms());
        let state = self.state.tags.of(tag);
        let (offset, bytes_before) = (state.last.end_offset(), state.total_bytes);
        let peak_ms = state.last.peak_ms.max(declared_ms);
        state.last =
            SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, ..state.last };
        state.total_bytes += data.len() as u64;
        self.slices.entry(tag).or_default().push((state.last, Body::InMemory(data)));
    }

    /// Trims all that a tag has here.
    pub fn clear(&mut self, tag: Tag) {
        if let Some((last, _)) = self.slices.remove(&tag).and_then(|mut it| it.pop()) {
            self.state.tags.of(tag).trimmed = last.stamp;
        }
    }

    /// Gives each of a tag's slices other bytes. Their stamps and offsets stay.
    pub fn rewrite(&mut self, tag: Tag, convert: impl Fn(&Slice) -> Result<Bytes>) -> Result<()> {
        let Some(first) = self.marks(tag).next() else { return Ok(()) };
        let (mut slices, mut bytes_before, mut last) = (Vec::new(), first.bytes_before, first);
        for slice in self.read(tag) {
            let slice = slice?;
            let data = convert(&slice)?;
            last = SliceMeta { bytes_before, ..slice.mark };
            bytes_before += data.len() as u64;
            slices.push((last, Body::InMemory(data)));
        }
        self.slices.insert(tag, slices);
        let state = self.state.tags.of(tag);
        (state.last, state.total_bytes) = (last, bytes_before);
        Ok(())
    }
}
