//! Writing and syncing the logs from the driver's own thread, through io_uring.
//!
//! A group commit is then one system call, and wakes no other thread of ours. Whatever is more than one
//! direct write, such as the start of a segment, is left to the [disk's threads](crate::io_threads).

use std::io;
use std::os::fd::AsRawFd;
use std::time::Instant;

use io_uring::{IoUring, opcode, types};
use rustc_hash::FxHashMap;
use rustix::io::ReadWriteFlags;
use tagline_log::phases::Phase;
use tagline_store::{DirectWrite, IoJob, IoResult};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Each of the store's logs has one write at a time, and there are fewer logs than this.
const ENTRIES: u32 = 16;

pub(crate) struct Ring {
    ring: AsyncFd<IoUring>,
    running: FxHashMap<u64, (DirectWrite, Phase, Instant)>,
    last_id: u64,
}

#[allow(unsafe_code, reason = "io_uring has no safe interface; see journal/commit-path.md")]
impl Ring {
    /// Fails where io_uring is forbidden, or is older than in Linux 5.12. Needs a tokio runtime.
    pub fn open() -> io::Result<Self> {
        let ring = IoUring::new(ENTRIES)?;
        if !ring.params().is_feature_native_workers() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // SAFETY: The ring owns its descriptor, and is never replaced.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        Ok(Self { ring, running: FxHashMap::default(), last_id: 0 })
    }

    /// Queues a write, which will complete only once it is durable.
    pub fn push(&mut self, write: DirectWrite, phase: Phase) {
        self.last_id += 1;
        let (file, data) = (types::Fd(write.file().as_raw_fd()), write.bytes());
        let entry = opcode::Write::new(file, data.as_ptr(), data.len() as u32)
            .offset(write.offset())
            .rw_flags(ReadWriteFlags::DSYNC.bits() as i32)
            .build()
            .user_data(self.last_id);
        self.running.insert(self.last_id, (write, phase, Instant::now()));
        // SAFETY: `running` keeps the file and the buffer, which is on the heap, until the write completes.
        unsafe { self.ring.get_mut().submission().push(&entry) }.expect("each log has one write");
    }

    /// Hands the kernel what is queued. If it is short of memory, the writes stay for the next call.
    pub fn submit(&mut self) {
        if !self.ring.get_mut().submission().is_empty() {
            _ = self.ring.get_ref().submit();
        }
    }

    /// The next write that has completed, or its job if a thread must do it again.
    pub fn poll_done(&mut self) -> Option<Result<IoResult, Box<IoJob>>> {
        let done = self.ring.get_mut().completion().next()?;
        let written = usize::try_from(done.result())
            .map_err(|_| io::Error::from_raw_os_error(-done.result()));
        let (write, phase, start) = self.running.remove(&done.user_data())?;
        phase.observe(start.elapsed());
        Some(write.finish(written))
    }

    /// Waits until a write has completed. Cancel-safe.
    pub async fn completed(&mut self) {
        while self.ring.get_mut().completion().is_empty() {
            match self.ring.readable().await {
                Ok(mut readiness) => readiness.clear_ready(),
                Err(_) => std::future::pending().await,
            }
        }
    }
}

impl Drop for Ring {
    /// The kernel may still be reading the buffers.
    fn drop(&mut self) {
        while !self.running.is_empty() {
            _ = self.ring.get_ref().submit_and_wait(1);
            self.poll_done();
        }
    }
}
