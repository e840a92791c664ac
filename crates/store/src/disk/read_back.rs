//! Reading the write-ahead log into the page cache, just behind the direct writes that bypass it.
//!
//! A takeover reads a page for each of a task's recent markers. From the disk, each of those would be a
//! request of its own, in front of the commits, just when a machine has died. Nothing waits for the
//! thread that does this. It reads one piece at a time, and pieces are left out once it is a few megabytes behind,
//! so it never has a queue of reads in front of the writes.

use std::fs::File;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};

use rustix::fs::{Advice, fadvise};

use super::FileName;

/// So much is read at once. The kernel would shorten a request that is larger than the device takes, and
/// a sync may have to wait behind one.
const PIECE_BYTES: u64 = 256 << 10;
const MAX_QUEUED: usize = 32;

type Request = (FileName, Range<u64>, Advice);

#[derive(Debug)]
pub(super) struct ReadBack {
    folder: PathBuf,
    /// What was written and is yet to be asked for.
    unread: Option<(FileName, Range<u64>)>,
    /// The thread starts with the first write, and ends when this is dropped.
    thread: Option<SyncSender<Request>>,
}

impl ReadBack {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, unread: None, thread: None }
    }

    /// Notes a direct write that has ended. This never blocks.
    pub fn note_write(&mut self, file: FileName, written: Range<u64>) {
        let thread = self.thread.get_or_insert_with(|| start(self.folder.clone()));
        plan(&mut self.unread, file, written, |request| _ = thread.try_send(request));
    }
}

/// Asks for whole pieces, and for the rest of a file once the log has left it. It never asks beyond what
/// was written, so no read is in a race with a write.
fn plan(
    unread: &mut Option<(FileName, Range<u64>)>,
    file: FileName,
    written: Range<u64>,
    mut ask: impl FnMut(Request),
) {
    if let Some((left, rest)) = unread.take_if(|it| it.0 != file).filter(|it| !it.1.is_empty()) {
        ask((left, rest, Advice::WillNeed));
    }
    let (_, range) = unread.get_or_insert_with(|| {
        // A segment that is used again is still cached, and each direct write would have to evict its part.
        ask((file, 0..0, Advice::DontNeed));
        (file, written.clone())
    });
    *range = range.start.min(written.start)..written.end;
    while range.end - range.start >= PIECE_BYTES {
        ask((file, range.start..range.start + PIECE_BYTES, Advice::WillNeed));
        range.start += PIECE_BYTES;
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

    #[test]
    fn all_that_is_written_is_read_in_pieces_and_nothing_beyond_it() {
        let (mut unread, [first, second]) = (None, [1, 2].map(FileName::Segment));
        let mut write = |file, kib: Range<u64>| {
            let mut asked = Vec::new();
            plan(&mut unread, file, kib.start << 10..kib.end << 10, |(file, bytes, advice)| {
                asked.push((file, bytes.start >> 10..bytes.end >> 10, advice == Advice::WillNeed))
            });
            asked
        };
        assert_eq!(write(first, 0..8), [(first, 0..0, false)]);
        assert_eq!(write(first, 8..200), []);
        assert_eq!(write(first, 200..600), [(first, 0..256, true), (first, 256..512, true)]);
        assert_eq!(write(first, 200..600), [(first, 200..456, true)], "it was written again");
        assert_eq!(write(second, 0..4), [(first, 456..600, true), (second, 0..0, false)]);
    }
}
