//! An ordered stream of writes: frames gather into a batch while the one before is syncing. The
//! write-ahead log is one, and so is each [value log](super::value_log).
//!
//! A frame's place is fixed when it is queued. Its data is neither copied nor checksummed until
//! the batch's job runs.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::disk::AlignedBuffer;
use super::file_reuse::FilePool;
use super::io_job::{IoFailure, synced};
use super::page::{Pages, Place};
use super::preallocate::BLANK;
use super::value_log::LogId;
use super::wal_frame::{Head, Label, RaftSummaries};
use super::{FileName, WriteSeq};

/// When the stream has been quiet for this long, an empty batch is written, as proof that the last
/// real one was synced.
const WITNESS_DELAY: Duration = Duration::from_millis(50);
/// A small batch on pages never written before is followed by this many pages of zeros. Syncing
/// pages that were written before changes no metadata, which is faster on most file systems. A fast
/// stream does without: its next batch would pass them anyway, and they would add half to what it
/// writes. So does a full disk, since each restart begins a segment and leaves the last one's zeros unused.
const GROWTH_PAGES: u32 = 64;
/// Packing a larger batch would hold up the caller for far longer than handing it to another thread.
const MAX_DIRECT_BYTES: usize = 384 << 10;

/// Where a batch starts, or will.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Boundary {
    pub batch: u64,
    pub segment: u32,
    pub page: u32,
}

impl Boundary {
    /// The start of a log's first batch in this segment.
    pub fn at_start_of(segment: u32) -> Self {
        Self { batch: 1, segment, page: 0 }
    }
}

/// One group commit.
pub(super) struct Batch {
    start: Boundary,
    heads: Vec<u8>,
    /// For each frame: where its head ends in `heads`, and its data.
    frames: Vec<(usize, Bytes)>,
    payload_bytes: usize,
    /// A file to rename, if this batch starts a segment.
    spare: Option<FileName>,
    is_named: bool,
    zero_pages: u32,
    is_cached: bool,
    buffer: AlignedBuffer,
}

pub(super) struct LogWriter {
    pages: Pages,
    segment_pages: u32,
    /// Where the next batch to be opened starts, not counting `open`.
    next: Boundary,
    open: Option<Batch>,
    closed: VecDeque<Batch>,
    /// The pages of all batches that were ever closed. `synced_bytes` counts the same pages later.
    closed_bytes: u64,
    /// How much of the file being written has been written before, if only with zeros.
    prewritten_bytes: u64,
    is_writing: bool,
    is_refused: bool,
    /// Set after a full disk, until the next try is due.
    is_resting: bool,
    /// When the last batch with any content was synced, unless another followed it.
    unwitnessed_since: Option<Duration>,
    buffer: AlignedBuffer,
    /// Whether its batches go through the page cache, because they may well be read again.
    pub is_cached: bool,
    pub written: WriteSeq,
    pub synced: WriteSeq,
    /// Paces the cuts. It leaves out roll calls, so it falls ever further behind `synced_bytes`.
    pub queued_bytes: u64,
    pub synced_bytes: u64,
    pub syncs: u64,
}

impl LogWriter {
    pub fn new(pages: Pages, segment_bytes: u64, next: Boundary) -> Self {
        let start = WriteSeq(u64::from(next.segment) << 32);
        Self {
            segment_pages: (segment_bytes.min(1 << 30) / u64::from(pages.page_bytes)) as u32,
            pages,
            next,
            open: None,
            closed: VecDeque::new(),
            closed_bytes: 0,
            prewritten_bytes: 0,
            is_writing: false,
            is_refused: false,
            is_resting: false,
            unwitnessed_since: None,
            buffer: AlignedBuffer::default(),
            is_cached: false,
            written: start,
            synced: start,
            queued_bytes: 0,
            synced_bytes: 0,
            syncs: 0,
        }
    }

    /// Queues a frame, and says where its data will be.
    pub fn push(
        &mut self,
        head: &Head,
        data: Bytes,
        roll_call: impl FnOnce() -> RaftSummaries,
    ) -> Place {
        let queued = self.open.as_ref().map_or(0, |batch| batch.payload_bytes);
        if self.next.page + self.pages.count_for(queued + data.len()) > self.segment_pages {
            self.end_segment();
        }
        let mut batch = self.open.take().unwrap_or_else(|| Batch::new(self.next, roll_call()));
        let (len, before) = (data.len() as u32, batch.payload_bytes);
        batch.push(head, data);
        self.queued_bytes += (batch.payload_bytes - before) as u64;
        self.written = batch.end_mark(&self.pages);
        self.open = Some(batch);
        Place::at(FileName::Segment, self.written.0 - u64::from(len), len)
    }

    /// Ends the batch that is gathering, and says where the next will start.
    pub fn close(&mut self) -> Boundary {
        if let Some(batch) = self.open.take() {
            let pages = self.pages.count_for(batch.payload_bytes);
            self.queued_bytes += self.pages.start_of(pages) - batch.payload_bytes as u64;
            self.closed_bytes += self.pages.start_of(pages);
            self.next.batch += 1;
            self.next.page += pages;
            self.closed.push_back(batch);
        }
        self.next
    }

    /// Makes the next batch start a segment.
    pub fn end_segment(&mut self) {
        if self.close().page > 0 {
            let numbers = LogId::of_segment(self.next.segment).segments();
            (self.next.segment, self.next.page) = (self.next.segment + 1, 0);
            assert!(numbers.contains(&self.next.segment), "segment numbers last");
        }
    }

    /// The segment that is being filled.
    pub fn active_segment(&self) -> u32 {
        self.next.segment
    }

    pub fn is_in_mid_segment(&self) -> bool {
        self.next.page > 0 || self.open.is_some()
    }

    /// How much of the disk the frames that are not yet synced will take.
    pub fn unsynced_bytes(&self) -> u64 {
        let open_pages = self.open.as_ref().map_or(0, |it| self.pages.count_for(it.payload_bytes));
        self.closed_bytes - self.synced_bytes + self.pages.start_of(open_pages)
    }

    /// Whether the last write failed for lack of room.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn retry(&mut self) {
        self.is_resting = false;
    }

    pub fn witness_if_quiet(&mut self, now: Duration, roll_call: impl FnOnce() -> RaftSummaries) {
        let is_due =
            self.unwitnessed_since.take_if(|since| now >= *since + WITNESS_DELAY).is_some();
        if is_due && self.written == self.synced {
            let witness = Batch::new(self.next, roll_call());
            self.written = witness.end_mark(&self.pages);
            self.open = Some(witness);
        }
    }

    /// The next batch to write, unless one is being written or it ends beyond `limit`.
    pub fn poll(&mut self, limit: Option<WriteSeq>, folder: &mut FilePool) -> Option<Batch> {
        if self.is_writing || self.is_resting {
            return None;
        }
        // A batch that has to wait takes nothing more, or it could be kept waiting for ever.
        if self.closed.is_empty() {
            self.close();
        }
        let is_allowed = |end| limit.is_none_or(|limit| end <= limit);
        let mut batch = self.closed.pop_front_if(|next| is_allowed(next.end_mark(&self.pages)))?;
        if batch.start.page == 0 && folder.len_of(batch.file()).is_none() {
            batch.spare = folder.start_segment(batch.file(), self.is_cached);
            let reused = folder.len_of(batch.file()).filter(|_| batch.spare != Some(BLANK));
            self.prewritten_bytes = reused.unwrap_or(0);
        }
        let end = batch.end_page(&self.pages);
        if self.pages.start_of(end) > self.prewritten_bytes
            && end - batch.start.page <= GROWTH_PAGES / 8
            && !folder.is_filling_fast()
            && !folder.is_full
        {
            batch.zero_pages = GROWTH_PAGES.min(self.segment_pages.saturating_sub(end));
        }
        (batch.buffer, batch.is_cached) = (std::mem::take(&mut self.buffer), self.is_cached);
        self.is_writing = true;
        Some(batch)
    }

    pub fn handle_synced(&mut self, now: Duration, batch: Batch, folder: &mut FilePool) {
        let end = batch.end_page(&self.pages);
        self.prewritten_bytes =
            self.prewritten_bytes.max(self.pages.start_of(end + batch.zero_pages));
        folder.grow(batch.file(), self.prewritten_bytes);
        if batch.spare == Some(BLANK) {
            folder.handle_blank_renamed();
        }
        folder.extents.insert(batch.start.segment, end);
        self.synced_bytes += self.pages.start_of(end - batch.start.page);
        self.syncs += 1;
        self.unwitnessed_since = (batch.frames.len() > 1).then_some(now);
        self.synced = batch.end_mark(&self.pages);
        (self.is_writing, self.is_refused, self.buffer) = (false, false, batch.buffer);
    }

    pub fn handle_refused(&mut self, mut batch: Batch) {
        batch.zero_pages = 0;
        self.closed.push_front(batch);
        (self.is_writing, self.is_refused, self.is_resting) = (false, true, true);
    }
}

impl Batch {
    fn new(start: Boundary, standings: RaftSummaries) -> Self {
        let (heads, frames, buffer) = Default::default();
        let mut batch = Self {
            start,
            heads,
            frames,
            payload_bytes: 0,
            spare: None,
            is_named: start.page > 0,
            zero_pages: 0,
            is_cached: false,
            buffer,
        };
        batch.push(&Head::RollCall(standings), Bytes::new());
        batch
    }

    fn push(&mut self, head: &Head, data: Bytes) {
        let before = self.heads.len();
        head.encode(data.len(), &mut self.heads);
        self.payload_bytes += self.heads.len() - before + data.len();
        self.frames.push((self.heads.len(), data));
    }

    pub fn segment(&self) -> u32 {
        self.start.segment
    }

    fn file(&self) -> FileName {
        FileName::Segment(self.start.segment)
    }

    fn end_page(&self, pages: &Pages) -> u32 {
        self.start.page + pages.count_for(self.payload_bytes)
    }

    fn end_mark(&self, pages: &Pages) -> WriteSeq {
        let offset = (self.start.page * pages.payload_bytes()) as usize + self.payload_bytes;
        let offset = u32::try_from(offset).expect("a segment is under 4 GiB");
        WriteSeq(Place { file: self.file(), offset, len: 0 }.address())
    }

    /// Makes its pages, followed by its zeros, and returns the length of the pages.
    fn pack(&mut self, pages: &Pages) -> usize {
        let (file, first, end) = (self.file(), self.start.page, self.end_page(pages));
        let mut start = 0;
        let pieces = self.frames.iter().flat_map(|(head_end, data)| {
            [&self.heads[std::mem::replace(&mut start, *head_end)..*head_end], data]
        });
        let batch = self.start.batch;
        let label = |page| Label { batch, is_first: page == first, is_last: page + 1 == end };
        let [len, zeros] = [end - first, self.zero_pages].map(|it| pages.start_of(it) as usize);
        let pack = |buffer: &mut _| {
            pages.pack((file, first), pieces, |page| label(page).to_bits(), buffer)
        };
        self.buffer.fill(len + zeros, pack);
        len
    }

    pub fn packed(&self) -> &[u8] {
        self.buffer.bytes()
    }

    /// Where its pages go.
    pub fn extent(&self, pages: &Pages) -> (FileName, Range<u64>) {
        (self.file(), pages.start_of(self.start.page)..pages.start_of(self.end_page(pages)))
    }

    /// Packs it and gives its file, if one direct write is all that it takes.
    pub fn prepare_direct(&mut self, pages: &Pages) -> Option<Arc<File>> {
        if !self.is_named || self.is_cached || self.payload_bytes > MAX_DIRECT_BYTES {
            return None;
        }
        let (name, range) = self.extent(pages);
        pages.disk.begin_direct_write(name, range).inspect(|_| _ = self.pack(pages))
    }

    /// Writes and syncs the batch. It can be tried again after [`IoFailure::NoRoom`].
    pub fn write(&mut self, pages: &Pages) -> Result<(), IoFailure> {
        let (file, first, end) = (self.file(), self.start.page, self.end_page(pages));
        if !self.is_named {
            match self.spare {
                Some(spare) => pages.disk.rename(spare, file)?,
                None => pages.disk.write(file, 0, &[])?,
            }
            self.is_named = true;
            // The name is durable before any page is valid under it, so it is never given twice.
            synced(pages.disk.sync_names())?;
        }
        let len = self.pack(pages);
        let write = |page, data| match self.is_cached {
            true => pages.disk.write(file, pages.start_of(page), data),
            false => pages.disk.write_uncached(file, pages.start_of(page), data),
        };
        let (data, zeros) = self.buffer.bytes().split_at(len);
        write(first, data)?;
        // The zeros are only an aid to speed, which a nearly full disk can do without.
        if !zeros.is_empty() && write(end, zeros).is_err() {
            self.zero_pages = 0;
        }
        synced(pages.disk.sync(file))?;
        if !self.is_cached {
            pages.disk.end_direct_write(file, pages.start_of(first)..pages.start_of(end));
        }
        // Frees the data on this thread rather than the caller's.
        self.frames.iter_mut().for_each(|(_, data)| *data = Bytes::new());
        Ok(())
    }
}
