//! Value logs: where large entries go instead of the write-ahead log, so that they are written once.
//!
//! A segment can be reused only when all that it holds is dead, and whatever outlives its
//! neighbours has to be copied out first. So the owner gives each large entry a key, the same for
//! entries that will die at about the same time. Each key's entries fill segments of their own,
//! which die whole. The write-ahead log gets only a pointer.
//!
//! A batch of the write-ahead log and the values that it points to are written side by side, and
//! count as one group commit: none of it is synced until all is, and only then is the next batch
//! written. So a restart never searches a value log, and has to check only the last batch's values.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::WriteSeq;
use super::file_pool::FilePool;
use super::page::{Pages, Place};
use super::wal::{Batch, Boundary, LogWriter};
use super::wal_frame::{Head, RaftSummaries};

/// Set in the key of entries that their readers take as they commit. Those bypass the page cache.
pub const READ_ONCE: u32 = 1 << 31;
/// With more busy keys than this, some share a log, and their entries may have to be copied.
pub(super) const VALUE_LOGS: usize = 6;
/// The bits of a segment's number above these say which log it is of.
const SEQUENCE_BITS: u32 = 29;

/// The write-ahead log, or one of the value logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogId(u8);

impl LogId {
    pub const WAL: Self = Self(0);
    pub const VALUES: [Self; VALUE_LOGS] = [Self(1), Self(2), Self(3), Self(4), Self(5), Self(6)];

    pub fn of_segment(number: u32) -> Self {
        Self((number >> SEQUENCE_BITS) as u8)
    }

    /// The log that holds the bytes at a [`Place::address`].
    #[inline]
    pub fn of_address(address: u64) -> Self {
        Self::of_segment((address >> 32) as u32)
    }

    /// The numbers that its segments may have.
    pub fn segments(self) -> std::ops::RangeInclusive<u32> {
        let base = u32::from(self.0) << SEQUENCE_BITS;
        base + 1..=base + ((1 << SEQUENCE_BITS) - 1)
    }

    /// Its place in a list of the value logs.
    pub fn value_index(self) -> Option<usize> {
        usize::from(self.0).checked_sub(1).filter(|&index| index < VALUE_LOGS)
    }
}

/// The write-ahead log and the value logs.
pub(super) struct Logs {
    pub wal: LogWriter,
    values: Vec<ValueLog>,
    /// For each value that is not synced: the last write before its pointer, and the value's own.
    unsynced: VecDeque<(WriteSeq, WriteSeq)>,
    /// The end of the last batch of the write-ahead log that is synced along with its values.
    pub synced: WriteSeq,
}

struct ValueLog {
    stream: LogWriter,
    key: Option<u32>,
    used_at: Duration,
}

impl Logs {
    /// Each log starts at a segment that never existed.
    pub fn new(
        pages: &Pages,
        segment_bytes: u64,
        wal: Boundary,
        values: [Boundary; VALUE_LOGS],
    ) -> Self {
        let stream = |next| LogWriter::new(pages.clone(), segment_bytes, next);
        let value_log =
            |next| ValueLog { stream: stream(next), key: None, used_at: Duration::ZERO };
        let (wal, values) = (stream(wal), values.map(value_log).into());
        Self { synced: wal.synced, wal, values, unsynced: VecDeque::new() }
    }

    pub fn all(&self) -> impl Iterator<Item = &LogWriter> {
        [&self.wal].into_iter().chain(self.values.iter().map(|log| &log.stream))
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut LogWriter> {
        [&mut self.wal].into_iter().chain(self.values.iter_mut().map(|log| &mut log.stream))
    }

    /// The log that a segment is of.
    pub fn holding(&mut self, segment: u32) -> &mut LogWriter {
        match LogId::of_segment(segment).value_index() {
            Some(index) => &mut self.values[index].stream,
            None => &mut self.wal,
        }
    }

    /// Whether a segment is being filled.
    pub fn is_active(&self, segment: u32) -> bool {
        self.all().any(|log| log.active_segment() == segment)
    }

    /// Queues a value, and says where it will be. Its pointer must be the next write to the
    /// write-ahead log. A key that has no log takes the one that has been idle longest.
    pub fn push_value(&mut self, now: Duration, key: u32, data: Bytes) -> Place {
        let rank = |log: &&mut ValueLog| (log.key != Some(key), log.key.is_some(), log.used_at);
        let log = self.values.iter_mut().min_by_key(rank).expect("there are value logs");
        (log.key, log.used_at) = (Some(key), now);
        log.stream.is_cached = key & READ_ONCE == 0;
        let place = log.stream.push(&Head::Value, data, RaftSummaries::new);
        self.unsynced.push_back((self.wal.written, log.stream.written));
        place
    }

    /// The next batch to write, of any log. The write-ahead log goes no further than `limit`.
    pub fn poll(&mut self, limit: Option<WriteSeq>, folder: &mut FilePool) -> Option<Batch> {
        let value = self.values.iter_mut().find_map(|log| log.stream.poll(None, folder));
        value.or_else(|| (self.synced == self.wal.synced).then(|| self.wal.poll(limit, folder))?)
    }

    pub fn handle_synced(&mut self, now: Duration, batch: Batch, folder: &mut FilePool) {
        self.holding(batch.segment()).handle_synced(now, batch, folder);
        while let Some(&(_, value)) = self.unsynced.front()
            && self.holding(value.segment()).synced >= value
        {
            self.unsynced.pop_front();
        }
        if self
            .unsynced
            .front()
            .is_none_or(|&(before_pointer, _)| before_pointer >= self.wal.synced)
        {
            self.synced = self.wal.synced;
        }
    }

    /// Ends the batches that the value logs are gathering, and says where their next will start.
    /// One that was idle since `since` gives up its segment, which can then be freed.
    pub fn close_values(&mut self, since: Duration) -> [Boundary; VALUE_LOGS] {
        std::array::from_fn(|index| {
            let log = &mut self.values[index];
            if log.used_at < since {
                log.stream.end_segment();
            }
            log.stream.close()
        })
    }

    /// Whether a value log that has gone idle still keeps a segment from being freed.
    pub fn has_open_values(&self) -> bool {
        self.values.iter().any(|log| log.stream.is_in_mid_segment())
    }
}
