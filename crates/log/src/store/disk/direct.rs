//! Writing past the page cache, for what will most likely never be read.
//!
//! It takes half the CPU and two thirds of the time, and leaves the cache to what is read again.
//! Later reads do go through the cache. Linux keeps the two in agreement unless a page is read while it
//! is being written, so these files must not be read ahead in.

use std::cell::RefCell;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;

/// What addresses, offsets and lengths must be multiples of, on any disk.
const ALIGNMENT: usize = 4 << 10;
/// The most that one system call writes.
const CHUNK_BYTES: usize = 4 << 20;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; ALIGNMENT + CHUNK_BYTES]);
}

/// Has a file opened for [`write_all_at`]. Some file systems then refuse to open it.
pub(super) fn enable(options: &mut OpenOptions) {
    #[cfg(target_os = "linux")]
    std::os::unix::fs::OpenOptionsExt::custom_flags(options, libc::O_DIRECT);
}

/// Whether the range is one of whole pages, both of the disk and of the cache.
pub(super) fn is_aligned(offset: u64, len: usize) -> bool {
    let page_bytes = ALIGNMENT.max(rustix::param::page_size());
    offset.is_multiple_of(page_bytes as u64) && len.is_multiple_of(page_bytes)
}

pub(super) fn write_all_at(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    BUFFER.with_borrow_mut(|buffer| {
        let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        let offsets = (offset..).step_by(CHUNK_BYTES);
        data.chunks(CHUNK_BYTES).zip(offsets).try_for_each(|(chunk, offset)| {
            let aligned = &mut buffer[start..start + chunk.len()];
            aligned.copy_from_slice(chunk);
            file.write_all_at(aligned, offset)
        })
    })
}
