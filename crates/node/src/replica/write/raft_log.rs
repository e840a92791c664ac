//! The end of a shard's Raft log, in memory. It is all that the `raft` crate sees.
//!
//! Entries are never read back from disk while a node runs. A follower that is further behind than
//! this tail gets the shard's state instead, and copies the slices that it lacks by tag.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use tagline_log::LogEnd;
use tagline_log::shard::Members;
use tagline_store::DurableRaftState;

pub(crate) struct RaftStorage {
    /// The entry just before the first one here.
    base: LogEnd,
    entries: VecDeque<Entry>,
    bytes: usize,
    initial: RaftState,
}

impl RaftStorage {
    /// The log as it was recovered: `entries` follow `base`, where the group was `members`.
    pub fn new(
        base: LogEnd,
        ballot: DurableRaftState,
        members: &Members,
        entries: Vec<Entry>,
    ) -> Self {
        // The commit index is not stored. But a change of members is proposed only once the last
        // has committed, and a replica must not count majorities in a group two changes old.
        let mut changes = entries.iter().filter(|it| it.entry_type == EntryType::EntryConfChangeV2);
        let commit = changes.nth_back(1).map_or(base.index, |change| change.index);
        let (term, vote) = (ballot.term, ballot.vote);
        let hard_state = HardState { term, vote, commit, ..Default::default() };
        let initial = RaftState::new(hard_state, conf_state(members));
        Self { base, bytes: entries.iter().map(weight).sum(), entries: entries.into(), initial }
    }

    /// Adds entries, in place of any at or after the first one's index.
    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let replaced = self.entries.drain((first.index - self.base.index - 1) as usize..);
        self.bytes -= replaced.map(|entry| weight(&entry)).sum::<usize>();
        self.bytes += entries.iter().map(weight).sum::<usize>();
        self.entries.extend(entries);
    }

    pub fn reset(&mut self, base: LogEnd) {
        (self.base, self.bytes) = (base, 0);
        self.entries.clear();
    }

    /// Forgets entries up to index `through`, for as long as more than `keep_bytes` are here.
    pub fn shrink(&mut self, through: u64, keep_bytes: usize) {
        while self.bytes > keep_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= through)
        {
            self.bytes -= weight(&entry);
            self.base = LogEnd { term: entry.term, index: entry.index };
        }
    }

    /// The entries that are here and come after `index`.
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.iter().skip(index.saturating_sub(self.base.index) as usize)
    }

    /// The first entry here of each term after `term`.
    pub fn term_starts_after(&self, term: u64) -> impl Iterator<Item = &Entry> {
        let first_after =
            |term| self.entries.get(self.entries.partition_point(|it| it.term <= term));
        std::iter::successors(first_after(term), move |start| first_after(start.term))
    }

    pub fn end(&self) -> LogEnd {
        self.entries.back().map_or(self.base, |last| LogEnd { term: last.term, index: last.index })
    }
}

/// What an entry takes in memory.
pub(crate) fn weight(entry: &Entry) -> usize {
    entry.data.len() + size_of::<Entry>()
}

pub(crate) fn conf_state(members: &Members) -> ConfState {
    let ids = |nodes: &[tagline_log::NodeId]| {
        nodes.iter().map(|node| node.0.into()).collect::<Vec<u64>>()
    };
    let mut state = ConfState::from((ids(members.new_group()), ids(&members.learners)));
    if let Some([old, new]) = &members.joint {
        let leaving = Vec::from_iter(old.iter().copied().filter(|node| !new.contains(node)));
        (state.voters_outgoing, state.learners_next) = (ids(old), ids(&leaving));
    }
    state
}

impl Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first = self.base.index + 1;
        if low < first {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut bytes) = (max_bytes.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            bytes += weight(entry) as u64;
            bytes <= max_bytes || entry.index == low
        };
        let wanted = self.entries.range((low - first) as usize..(high - first) as usize);
        Ok(wanted.take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.base.term),
            Some(nth) => match self.entries.get(nth as usize - 1) {
                Some(entry) => Ok(entry.term),
                None => Err(StorageError::Unavailable.into()),
            },
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    /// Only a token. The replica sends its present state in its place, which is at least as new.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        if self.base.index == 0 {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut snapshot = Snapshot::default();
        (snapshot.mut_metadata().index, snapshot.mut_metadata().term) =
            (self.base.index, self.base.term);
        Ok(snapshot)
    }
}
