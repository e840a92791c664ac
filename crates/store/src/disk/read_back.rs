//! Reading the write-ahead log into the page cache, just behind the direct writes that bypass it.
//!
//! A takeover reads a page for each of a task's markers of the last half minute, and a cut reads a page for each
//! slice that it moves. From the disk, each of those would be a request of its own, in front of the commits.
//! Nothing waits for the thread that reads back, and it never has more than one read at the disk.
//!
//! While the disk is [slow](super::write_times), it has enough to do, and nothing is read back. Afterwards
//! each new piece takes one along that was left out, the newest first.

use std::collections::VecDeque;
use std::fs::File;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};

use super::FileName;
use super::write_times::WriteTimes;

/// So much is read at once. The kernel would shorten a request that is larger than the device takes, and
/// a sync may have to wait behind one.
const PIECE_BYTES: u64 = 256 << 10;
const MAX_QUEUED: usize = 8;
/// Older pieces are left to whoever needs them.
const MAX_LEFT_OUT: usize = 4096;
/// So many pieces that were left out are few enough to be fetched on demand.
const FEW_PIECES: usize = 32;
/// No cut reaches further back than this. Under a light load, pieces can stay left out for far longer.
const RECENT_TIME: Duration = Duration::from_secs(10);

type Request = (FileName, Range<u64>, Advice);

#[derive(Debug)]
pub(super) struct ReadBack {
    folder: PathBuf,
    plan: Plan,
    write_times: WriteTimes,
    /// When the write that is under way began.
    write_start: Option<Instant>,
    /// The thread starts with the first write, and ends when this is dropped.
    thread: Option<SyncSender<Request>>,
}

impl ReadBack {
    pub fn new(folder: PathBuf) -> Self {
        let (plan, write_times) = (Plan::default(), WriteTimes::new());
        Self { folder, plan, write_times, write_start: None, thread: None }
    }

    /// Notes that a direct write begins.
    pub fn begin_write(&mut self) {
        self.write_start = Some(Instant::now());
    }

    /// Notes that it is synced. This never blocks.
    pub fn end_write(&mut self, file: FileName, written: Range<u64>) {
        let now = Instant::now();
        self.write_times.note(self.write_start.take().unwrap_or(now), now);
        let is_slow = self.write_times.is_slow(now);
        let thread = self.thread.get_or_insert_with(|| start(self.folder.clone()));
        self.plan.note_write(file, written, |request| {
            (!is_slow || request.2 == Advice::DontNeed) && thread.try_send(request).is_ok()
        });
    }

    /// Whether much of what was written lately has not been read back.
    pub fn is_behind(&self) -> bool {
        self.plan.left_out.len() > FEW_PIECES
            && self.write_times.was_slow_within(RECENT_TIME, Instant::now())
    }
}

/// Asks for whole pieces, and for the rest of a file once the log has left it. It never asks beyond what
/// was written, so no read is in a race with a write.
#[derive(Debug, Default)]
struct Plan {
    /// What was written, and is less than a piece.
    rest: Option<(FileName, Range<u64>)>,
    /// Oldest first.
    left_out: VecDeque<(FileName, Range<u64>)>,
}

impl Plan {
    /// `ask` says whether it has taken the request.
    fn note_write(
        &mut self,
        file: FileName,
        written: Range<u64>,
        mut ask: impl FnMut(Request) -> bool,
    ) {
        let earlier = self.left_out.len();
        let ended = self.rest.take_if(|it| it.0 != file);
        self.left_out.extend(ended.filter(|it| !it.1.is_empty()));
        let (_, range) = self.rest.get_or_insert_with(|| {
            // A segment that is used again is still cached, and each direct write would have to evict its part.
            ask((file, 0..0, Advice::DontNeed));
            (file, written.clone())
        });
        *range = range.start.min(written.start)..written.end;
        while range.end - range.start >= PIECE_BYTES {
            self.left_out.push_back((file, range.start..range.start + PIECE_BYTES));
            range.start += PIECE_BYTES;
        }
        for _ in 0..2 * (self.left_out.len() - earlier) {
            self.left_out
                .pop_back_if(|(file, range)| ask((*file, range.clone(), Advice::WillNeed)));
        }
        self.left_out.drain(..self.left_out.len().saturating_sub(MAX_LEFT_OUT));
    }
}

/// If there can be no thread, requests are dropped.
fn start(folder: PathBuf) -> SyncSender<Request> {
    let (queue, requests) = sync_channel::<Request>(MAX_QUEUED);
    let advise = move || {
        for (name, range, advice) in requests {
            let Ok(file) = File::open(folder.join(name.to_string())) else { continue };
            _ = fadvise(&file, range.start, NonZero::new(range.end - range.start), advice);
            // Reading the piece's last byte waits for it, and must not make the kernel read further.
            if advice == Advice::WillNeed && fadvise(&file, 0, None, Advice::Random).is_ok() {
                _ = file.read_at(&mut [0], range.end - 1);
            }
        }
    };
    drop(std::thread::Builder::new().name("log-read-back".into()).spawn(advise));
    queue
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: FileName = FileName::Segment(1);
    const SECOND: FileName = FileName::Segment(2);

    /// The reads that a write leads to, in KiB.
    fn write(
        plan: &mut Plan,
        (file, kib): (FileName, Range<u64>),
        is_slow: bool,
    ) -> Vec<(FileName, Range<u64>)> {
        let mut asked = Vec::new();
        plan.note_write(file, kib.start << 10..kib.end << 10, |(file, bytes, advice)| {
            if !is_slow && advice == Advice::WillNeed {
                asked.push((file, bytes.start >> 10..bytes.end >> 10));
            }
            !is_slow
        });
        asked
    }

    #[test]
    fn all_that_is_written_is_read_in_pieces_and_nothing_beyond_it() {
        let mut plan = Plan::default();
        let mut write = |file, kib| write(&mut plan, (file, kib), false);
        assert_eq!(write(FIRST, 0..8), []);
        assert_eq!(write(FIRST, 8..200), []);
        assert_eq!(write(FIRST, 200..600), [(FIRST, 256..512), (FIRST, 0..256)]);
        assert_eq!(write(FIRST, 200..600), [(FIRST, 200..456)], "it was written again");
        assert_eq!(write(SECOND, 0..4), [(FIRST, 456..600)]);
    }

    #[test]
    fn what_a_slow_spell_left_out_is_read_afterwards_at_the_pace_of_the_writes() {
        let mut plan = Plan::default();
        assert_eq!(write(&mut plan, (FIRST, 0..512), true), []);
        let mut write = |kib| write(&mut plan, (SECOND, kib), false);
        assert_eq!(write(0..256), [(SECOND, 0..256), (FIRST, 256..512)]);
        assert_eq!(write(256..512), [(SECOND, 256..512), (FIRST, 0..256)]);
        assert_eq!(write(512..768), [(SECOND, 512..768)]);
    }

    #[test]
    fn slow_writes_leave_the_log_cold() {
        let folder = tempfile::tempdir().unwrap();
        let mut read_back = ReadBack::new(folder.path().into());
        for piece in 0..64 {
            read_back.write_start = Some(Instant::now() - Duration::from_millis(10));
            read_back.end_write(FIRST, piece * PIECE_BYTES..(piece + 1) * PIECE_BYTES);
        }
        assert!(read_back.is_behind());
    }

    #[test]
    fn a_long_spell_leaves_only_its_newest_pieces_to_be_read() {
        let mut plan = Plan::default();
        write(&mut plan, (FIRST, 0..2 << 20), true);
        assert_eq!(plan.left_out.len(), MAX_LEFT_OUT);
        assert_eq!(plan.left_out.back(), Some(&(FIRST, (2 << 30) - PIECE_BYTES..2 << 30)));
    }
}
