//! Standard error, written by a thread of its own. If it is a full disk, or a pipe that nobody
//! reads, lines are dropped and counted, and no other thread waits or panics.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The oldest lines are dropped when more than this is waiting, so last words always have room.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long [`flush_stderr`] waits. Standard error counts as stuck once a write has taken as long.
const FLUSH_TIME: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, writing_since: None });
static HAS_LINES: Condvar = Condvar::new();
static IS_EMPTY: Condvar = Condvar::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

struct Queue {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    writing_since: Option<Instant>,
}

/// Takes each write as whole lines, and neither waits nor fails.
pub(crate) struct QueuedStderr;

impl Write for QueuedStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| {
            // Without the thread nothing is written, which is no reason to stop.
            drop(std::thread::Builder::new().name("stderr".into()).spawn(write_lines));
        });
        let mut queue = QUEUE.lock();
        while queue.bytes + line.len() > MAX_QUEUED_BYTES && queue.pop().is_some() {
            DROPPED.fetch_add(1, Relaxed);
        }
        queue.bytes += line.len();
        queue.lines.push_back(line.into());
        HAS_LINES.notify_one();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Queue {
    fn pop(&mut self) -> Option<Vec<u8>> {
        self.lines.pop_front().inspect(|line| self.bytes -= line.len())
    }
}

fn write_lines() {
    let mut reported = 0;
    loop {
        if io::stderr().write_all(&next_line()).is_err() {
            DROPPED.fetch_add(1, Relaxed);
        } else if dropped_lines() > reported && QUEUE.lock().lines.is_empty() {
            let before = std::mem::replace(&mut reported, dropped_lines());
            tracing::warn!(
                lines = reported - before,
                "standard error did not take some of the log"
            );
        }
    }
}

fn next_line() -> Vec<u8> {
    let mut queue = QUEUE.lock();
    loop {
        let line = queue.pop();
        queue.writing_since = line.as_ref().map(|_| Instant::now());
        match line {
            Some(line) => return line,
            None => _ = IS_EMPTY.notify_all(),
        }
        HAS_LINES.wait(&mut queue);
    }
}

pub(crate) fn dropped_lines() -> u64 {
    DROPPED.load(Relaxed)
}

/// Like `eprintln!`, but it never waits or panics. The line keeps its place among those logged.
pub fn print_to_stderr(text: impl Display) {
    drop(QueuedStderr.write(format!("{text}\n").as_bytes()));
}

/// Waits until all that was printed or logged is out, but not for long, and not at all if standard
/// error is stuck. Call it before the process exits.
pub fn flush_stderr() {
    let mut queue = QUEUE.lock();
    let deadline = queue.writing_since.unwrap_or_else(Instant::now) + FLUSH_TIME;
    let is_busy = |queue: &mut Queue| !queue.lines.is_empty() || queue.writing_since.is_some();
    IS_EMPTY.wait_while_until(&mut queue, is_busy, deadline);
}
