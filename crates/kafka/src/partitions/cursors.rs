//! Reads of a partition's past, some of which go on from one fetch to the next.
//!
//! Finding an offset in the log costs a commit. So a read that stops short of the partition's end is
//! parked under its next offset, and the log reads ahead for it while the consumer is busy. Only a few
//! are parked at once, and only briefly. Any other fetch searches the log again.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Buf;
use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, OffsetOutOfRange};
use parking_lot::Mutex;
use tagline_batch::{HEADER_BYTES, batches};
use tagline_log::{ReadError, Reader, Slice, Tag};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Allowance, label, restore};
use crate::host::PATIENCE;
use crate::rope::Rope;

/// Each holds its read's window and what it has left over, which is usually 2 MiB in all.
const MAX_LASTING: usize = 48;
/// A parked read is ended after one to two of these.
const PARKED_TIME: Duration = Duration::from_secs(1);

/// After rebuilding so many records from columns, other connections get a turn.
const TURN_RECORDS: u32 = 1 << 10;

/// A node's parked reads.
pub struct Cursors {
    parked: Mutex<Vec<(Instant, Read)>>,
    lasting: Arc<Semaphore>,
}

struct Read {
    /// The partition, and the offset that its consumer will ask for next.
    position: (Tag, u64),
    reader: Reader,
    /// Taken from the reader, and not yet served.
    slices: VecDeque<Slice>,
    /// Those behind them, as they are stored. Columns take far more room once they are rebuilt.
    stored: VecDeque<Slice>,
    /// Set if it may be parked.
    permit: Option<OwnedSemaphorePermit>,
}

/// A read that a fetch is using. Dropping it parks the read, if that may last.
pub struct Cursor<'a> {
    cursors: &'a Cursors,
    read: Option<Read>,
}

/// What was read of a partition's past.
pub enum History<'a> {
    /// Batches that have their offsets.
    Batches(Vec<u8>),
    Log(Cursor<'a>),
    /// No record follows, although the partition only ends at this offset.
    NoneBefore(u64),
}

impl Cursors {
    /// Starts sweeping on the current runtime.
    pub fn start() -> Arc<Self> {
        let lasting = Arc::new(Semaphore::new(MAX_LASTING));
        let cursors = Arc::new(Self { parked: Mutex::default(), lasting });
        tokio::spawn(sweep(Arc::downgrade(&cursors)));
        cursors
    }

    /// The right to a read that outlasts its fetch, if there is room for one more.
    pub(super) fn permit(&self) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.lasting).try_acquire_owned().ok()
    }

    pub(super) fn open(
        &self,
        position: (Tag, u64),
        reader: Reader,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Cursor<'_> {
        let (slices, stored) = Default::default();
        let read = Read { position, reader, slices, stored, permit };
        Cursor { cursors: self, read: Some(read) }
    }

    pub(super) fn resume(&self, position: (Tag, u64)) -> Option<Cursor<'_>> {
        let mut parked = self.parked.lock();
        let index = parked.iter().position(|(_, read)| read.position == position)?;
        Some(Cursor { cursors: self, read: Some(parked.swap_remove(index).1) })
    }
}

async fn sweep(cursors: Weak<Cursors>) {
    loop {
        tokio::time::sleep(PARKED_TIME).await;
        let Some(cursors) = cursors.upgrade() else { return };
        cursors.parked.lock().retain(|(since, _)| since.elapsed() < PARKED_TIME);
    }
}

impl Cursor<'_> {
    fn read(&mut self) -> &mut Read {
        self.read.as_mut().expect("only dropping takes it")
    }

    /// Reads until it has `max_bytes`, or has reached the offset `end` or the end of the read.
    pub(super) async fn fill(&mut self, end: u64, max_bytes: usize) -> Result<(), ResponseError> {
        let Read { reader, slices, stored, permit, .. } = self.read();
        let reading = async {
            let mut bytes: usize = slices.iter().map(|slice| slice.data.len()).sum();
            let mut rebuilt = 0;
            while slices.back().is_none_or(|last| bytes < max_bytes && last.mark.end_offset() < end)
            {
                let Some(mut slice) = stored.pop_front() else {
                    let Some(batch) = reader.next().await? else { break };
                    stored.extend(batch.slices);
                    continue;
                };
                if let Some(data) = restore(&slice.data) {
                    (slice.data, rebuilt) = (data.into(), rebuilt + slice.mark.count);
                }
                bytes += slice.data.len();
                slices.push_back(slice);
                if rebuilt >= TURN_RECORDS {
                    rebuilt = 0;
                    tokio::task::yield_now().await;
                }
            }
            Ok(())
        };
        let error = match tokio::time::timeout(PATIENCE, reading).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(ReadError::Trimmed(_))) => OffsetOutOfRange,
            // A consumer that was told the same would skip what is still there.
            Ok(Err(ReadError::Forbidden | ReadError::TooManyTags)) | Err(_) => NotLeaderOrFollower,
        };
        *permit = None;
        // The read may have stopped at a lost record. What came before it is good.
        if slices.is_empty() { Err(error) } else { Ok(()) }
    }

    /// Whether it has nothing to serve. After [`Self::fill`], its read is then over.
    pub(super) fn is_spent(&mut self) -> bool {
        let Read { slices, permit, .. } = self.read();
        permit.take_if(|_| slices.is_empty());
        slices.is_empty()
    }
}

impl Drop for Cursor<'_> {
    fn drop(&mut self) {
        if let Some(read) = self.read.take().filter(|read| read.permit.is_some()) {
            self.cursors.parked.lock().push((Instant::now(), read));
        }
    }
}

impl History<'_> {
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Batches(bytes) => bytes.is_empty(),
            Self::NoneBefore(_) => true,
            Self::Log(cursor) => cursor.read.iter().all(|read| read.slices.is_empty()),
        }
    }

    /// As many of its first batches as are allowed.
    pub fn take(self, allowance: Allowance) -> Rope {
        let mut records = Rope::default();
        match self {
            Self::NoneBefore(_) => {}
            Self::Batches(mut bytes) => {
                let mut taken = 0;
                for len in batches(&bytes).map(|batch| batch.as_bytes().len()) {
                    if !allowance.admits(taken, len) {
                        break;
                    }
                    taken += len;
                }
                bytes.truncate(taken);
                records.push(bytes.into());
            }
            Self::Log(mut cursor) => {
                let Read { position, slices, .. } = cursor.read();
                while let Some(Slice { mark, mut data, .. }) =
                    slices.pop_front_if(|next| allowance.admits(records.len(), next.data.len()))
                {
                    // Only the header is copied, to be given its offset.
                    let (at, header_bytes) = (records.end.len(), HEADER_BYTES.min(data.len()));
                    records.end.extend_from_slice(&data[..header_bytes]);
                    label(&mut records.end[at..], &mark);
                    data.advance(header_bytes);
                    records.push(data);
                    position.1 = mark.end_offset();
                }
            }
        }
        records
    }
}
