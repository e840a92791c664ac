//! Writing and syncing the logs from the driver's own thread, through io_uring.

use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};
use rustc_hash::FxHashMap;
use tagline_store::{DirectWrite, IoResult};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(crate) struct Ring {
    ring: AsyncFd<IoUring>,
    running: FxHashMap<u64, DirectWrite>,
    last_id: u64,
}

impl Ring {
    pub fn open() -> std::io::Result<Self> {
        let ring = AsyncFd::with_interest(IoUring::new(16)?, Interest::READABLE)?;
        Ok(Self { ring, running: FxHashMap::default(), last_id: 0 })
    }

    #[allow(unsafe_code, reason = "io_uring has no safe interface")]
    pub fn submit(&mut self, write: DirectWrite) {
        self.last_id += 1;
        let (file, data) = (types::Fd(write.file.as_raw_fd()), write.bytes());
        let entry = opcode::Write::new(file, data.as_ptr(), data.len() as u32)
            .offset(write.offset)
            .rw_flags(libc::RWF_DSYNC)
            .build()
            .user_data(self.last_id);
        self.running.insert(self.last_id, write);
        // SAFETY: `running` keeps the file and the buffer until the write has completed.
        unsafe { self.ring.get_mut().submission().push(&entry) }.expect("each log has one write");
        self.ring.get_ref().submit().expect("the ring takes a write");
    }

    pub fn poll_done(&mut self) -> Option<IoResult> {
        let done = self.ring.get_mut().completion().next()?;
        Some(self.running.remove(&done.user_data())?.finish(done.result()))
    }

    pub async fn next_done(&mut self) -> IoResult {
        loop {
            if let Some(done) = self.poll_done() {
                return done;
            }
            self.ring.readable().await.expect("the runtime is running").clear_ready();
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while self.ring.get_ref().submit_and_wait(self.running.len()).is_err() {}
    }
}
