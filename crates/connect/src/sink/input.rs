//! Reading a task's partitions into rows, and checking that no offset is skipped or comes twice.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::BytesMut;
use futures::stream::{LocalBoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use tagline_batch::{BatchError, KeyFormat, Unpacker};
use tagline_log::{Batch, Slice};
use tagline_schema::Framed;

use super::takeover::{Start, before_gap};
use super::{Cluster, Cursors, Row, SinkCursor, Stop};

/// A transaction takes no further slices once it has this much.
const TRANSACTION_BYTES: usize = 4 << 20;

/// What one transaction is to commit.
pub struct Rows {
    /// Each partition's are in order.
    pub rows: Vec<Row>,
    /// The cursors after them, for the partitions that have moved.
    pub ends: Cursors,
    /// When the oldest was logged.
    pub oldest_ms: u64,
}

/// The most rows in a transaction. It outlives an attempt, since an error may come of a transaction's
/// size, as a timeout does.
pub struct RowLimit(Cell<usize>);

impl Default for RowLimit {
    fn default() -> Self {
        Self(Cell::new(usize::MAX))
    }
}

impl RowLimit {
    /// Takes the first rows off a batch that has too many.
    pub fn split(&self, batch: &mut Rows) -> Option<Rows> {
        let limit = Some(self.0.get()).filter(|&it| it < batch.rows.len())?;
        let rows = Vec::from_iter(batch.rows.drain(..limit));
        Some(Rows { ends: cursors_after(&rows), rows, oldest_ms: batch.oldest_ms })
    }

    /// It halves with each failure, and grows by an eighth with each commit that it has limited.
    pub fn learn(&self, rows: usize, has_committed: bool) {
        self.0.update(|limit| match has_committed {
            false => (rows / 2).max(1),
            true => limit.max(rows + rows / 8 + 1),
        });
    }
}

pub fn cursors_after(rows: &[Row]) -> Cursors {
    let after = |row: &Row| SinkCursor { offset: row.offset + 1, stamp: row.stamp };
    rows.iter().map(|row| (row.partition, after(row))).collect()
}

pub struct Input<'a> {
    reads: SelectAll<LocalBoxStream<'a, (u32, Result<Batch, Stop>)>>,
    /// Their cursors are as far as slices have been unpacked.
    partitions: BTreeMap<u32, Start>,
    /// Slices of one partition that have come and are not unpacked yet.
    waiting: (u32, std::vec::IntoIter<Slice>),
    unpacker: Unpacker,
}

/// The error of a partition that does not go on from its cursor. The next attempt finds out why.
pub fn changed(partition: u32) -> Stop {
    Stop::Failed(format!("partition {partition} has lost records; comparing it with the table"))
}

impl Start {
    fn is_followed_by(&self, Slice { mark, .. }: &Slice) -> bool {
        let Self { cursor, gaps, .. } = self;
        (mark.offset..mark.end_offset()).contains(&gaps.skip(cursor.offset))
            && before_gap(gaps, cursor.offset) == cursor.offset
            && (mark.offset >= cursor.offset
                || [mark.stamp, Default::default()].contains(&cursor.stamp)
                // Compaction joins slices, which then have one stamp.
                || cursor.offset < self.compacted.end)
    }
}

impl<'a> Input<'a> {
    pub fn open(cluster: &'a impl Cluster, partitions: BTreeMap<u32, Start>) -> Self {
        let read = |(&partition, start): (&u32, &Start)| {
            cluster
                .read(partition, start.compacted.clone(), start.after)
                .map(move |it| (partition, it))
                .boxed_local()
        };
        let reads = partitions.iter().map(read).collect();
        Self { reads, partitions, waiting: Default::default(), unpacker: Unpacker::new() }
    }

    /// Waits for a slice, and takes all others that have come too. It is cancel-safe.
    pub async fn next(&mut self) -> Result<Rows, Stop> {
        let mut batch = Rows { rows: Vec::new(), ends: Cursors::new(), oldest_ms: u64::MAX };
        let mut bytes = 0;
        while bytes < TRANSACTION_BYTES {
            if let Some(next) = self.waiting.1.as_slice().first()
                && !self.partitions[&self.waiting.0].is_followed_by(next)
            {
                // The rows before it are committed first, so that the next attempt finds the cursor there.
                return if batch.ends.is_empty() {
                    Err(changed(self.waiting.0))
                } else {
                    Ok(batch)
                };
            } else if let Some(slice) = self.waiting.1.next() {
                bytes += self.unpack(self.waiting.0, &slice, &mut batch)?;
                continue;
            }
            let read = match batch.ends.is_empty() {
                true => self.reads.next().await,
                false => self.reads.next().now_or_never().flatten(),
            };
            let Some((partition, read)) = read else { break };
            let Batch { slices, gaps, .. } = read?;
            let known = &self.partitions[&partition].gaps;
            let mut all = known.clone();
            gaps.iter().for_each(|(_, gaps)| all.merge(gaps));
            // The table's history must have a gap before its cursor crosses that.
            if all != *known {
                return Err(changed(partition));
            }
            self.waiting = (partition, slices.into_iter());
        }
        Ok(batch)
    }

    /// Gives the memory that the rows take. A compacted slice has fewer records than offsets.
    fn unpack(&mut self, partition: u32, slice: &Slice, batch: &mut Rows) -> Result<usize, Stop> {
        let Start { cursor, .. } = self.partitions.get_mut(&partition).expect("it is read");
        let mark = slice.mark;
        let unreadable = |error: BatchError| {
            let offset = mark.offset;
            Stop::Failed(format!("cannot read offset {offset} of partition {partition}: {error}"))
        };
        let records = tagline_batch::Batch::parse(&slice.data)
            .and_then(|it| self.unpacker.records(it))
            .map_err(unreadable)?;
        let mut bytes = records.bytes_left();
        let mut buffer = BytesMut::with_capacity(bytes);
        let mut keep = |field: &[u8]| {
            buffer.extend_from_slice(field);
            buffer.split().freeze()
        };
        for record in records {
            let record = record.map_err(unreadable)?;
            let offset = mark.offset + u64::from(record.index);
            if offset >= cursor.offset {
                let (key, value) = (record.key.map(&mut keep), record.value.map(&mut keep));
                let (stamp, timestamp_ms) = (mark.stamp, record.timestamp_ms);
                let key_format = KeyFormat::in_headers(record.headers());
                let names_schema =
                    |(name, _)| [Framed::KEY_HEADER, Framed::VALUE_HEADER].contains(&name);
                let headers =
                    record.headers().any(names_schema).then(|| keep(record.headers().as_bytes()));
                batch.rows.push(Row {
                    partition,
                    offset,
                    stamp,
                    timestamp_ms,
                    key,
                    key_format,
                    value,
                    headers: headers.unwrap_or_default(),
                    ..Row::default()
                });
                bytes += size_of::<Row>();
            }
        }
        *cursor = SinkCursor { offset: mark.end_offset(), stamp: mark.stamp };
        batch.ends.insert(partition, *cursor);
        batch.oldest_ms = batch.oldest_ms.min(mark.logged_ms);
        Ok(bytes)
    }
}
