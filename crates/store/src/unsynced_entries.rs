//! The entries that are not synced yet. Other replicas may commit one first, and reads then take its slices from here.
//!
//! So a read neither waits for such an entry nor meets its unwritten pages, which would pass for damage.

use std::collections::VecDeque;

use bytes::Bytes;
use tagline_log::ShardId;

use super::WriteSeq;
use super::page::Place;

/// Oldest first. Each has the mark that makes it durable.
#[derive(Default)]
pub(super) struct UnsyncedEntries(VecDeque<(WriteSeq, ShardId, Place, Bytes)>);

/// One shard's unsynced entries at one moment, in order of their places.
#[derive(Default)]
pub(super) struct EntriesInMemory(Vec<(Place, Bytes)>);

impl UnsyncedEntries {
    pub fn push(&mut self, mark: WriteSeq, shard: ShardId, place: Place, data: Bytes) {
        self.0.push_back((mark, shard, place, data));
    }

    pub fn forget_through(&mut self, synced: WriteSeq) {
        while self.0.pop_front_if(|(mark, ..)| *mark <= synced).is_some() {}
    }

    pub fn of(&self, shard: ShardId) -> EntriesInMemory {
        let entries = self.0.iter().filter(|(_, of, ..)| *of == shard);
        let mut entries = Vec::from_iter(entries.map(|(.., place, data)| (*place, data.clone())));
        entries.sort_unstable_by_key(|(place, _)| *place);
        EntriesInMemory(entries)
    }
}

impl EntriesInMemory {
    /// The bytes at `place`, if that is within one of the entries.
    pub fn get(&self, place: Place) -> Option<Bytes> {
        let later =
            self.0.partition_point(|(it, _)| (it.file, it.offset) <= (place.file, place.offset));
        let (entry, data) = self.0[..later].last().filter(|(it, _)| it.file == place.file)?;
        let start = (place.offset - entry.offset) as usize;
        let end = start + place.len as usize;
        (end <= data.len()).then(|| data.slice(start..end))
    }
}
