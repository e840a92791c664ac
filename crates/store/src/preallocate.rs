//! The blank: a segment made ready ahead of time, for a busy stream that has no spare to reuse.
//!
//! It is allocated, and never written. For a log that goes through the page cache it is also read. That costs
//! the disk nothing, but fills the cache, which is most of what a write to a new file would otherwise wait for.

use std::io;

use super::FileName;
use super::page::Pages;

/// Real segments are numbered from 1.
pub(super) const BLANK: FileName = FileName::Segment(0);

const READ_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SpareSegment {
    Absent,
    /// A job is making it, renaming it or removing it.
    Busy,
    Ready,
}

pub(super) fn make(pages: &Pages, len: u64, is_cached: bool) -> io::Result<()> {
    pages.disk.allocate(BLANK, len)?;
    if !is_cached {
        return Ok(());
    }
    let mut buffer = vec![0; READ_BYTES.min(len as usize)];
    (0..len)
        .step_by(READ_BYTES)
        .try_for_each(|offset| pages.disk.read(BLANK, offset, &mut buffer).map(drop))
}
