//! The ballast: room that no other program can take from the store.
//!
//! To free space, a node must first write: a vote, a trim, a manifest, and what is live in a file that
//! is mostly dead. So it allocates a file, and shortens that by what a
//! refused write needs. The store counts the ballast as free space, and knows nothing else of it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, FileName};
use crate::reserve::Reserve;

/// Makes, refills or shortens the ballast of a store whose files take `used_bytes`. `free_bytes` includes it.
pub(crate) fn tend_ballast(disk: &dyn Disk, reserve: Reserve, used_bytes: u64, free_bytes: u64) {
    let len = disk.ballast_bytes();
    let wanted = reserve.ballast_bytes(len, used_bytes, free_bytes);
    if wanted != len
        && let Err(error) = disk.resize_ballast(wanted)
    {
        tracing::debug!(%error, "the ballast could not be resized");
    }
}

/// A disk whose writes take room from its ballast once there is no other.
pub(crate) struct BallastedDisk {
    disk: Arc<dyn Disk>,
    /// Held from shortening the ballast until the room is used, so that no refill comes between.
    resizing: Mutex<()>,
}

impl BallastedDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, resizing: Mutex::default() }
    }

    /// Repeats a write of `bytes` until it fits, or the ballast is gone.
    fn with_room(&self, bytes: usize, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let (mut outcome, mut step) = (write(), bytes.max(1) as u64);
        while outcome.as_ref().is_err_and(is_full) {
            let _resizing = self.resizing.lock();
            let len = self.disk.ballast_bytes();
            if len == 0 || self.disk.resize_ballast(len.saturating_sub(step)).is_err() {
                break;
            }
            (outcome, step) = (write(), step.saturating_mul(2));
        }
        outcome
    }
}

/// Whether a write failed for want of room.
pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Disk for BallastedDisk {
    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.with_room(data.len(), || self.disk.write(file, offset, data))
    }

    fn write_uncached(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.with_room(data.len(), || self.disk.write_uncached(file, offset, data))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.free_bytes()?.saturating_add(self.disk.ballast_bytes()))
    }

    fn resize_ballast(&self, len: u64) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        self.disk.resize_ballast(len)
    }

    fn ballast_bytes(&self) -> u64 {
        self.disk.ballast_bytes()
    }

    fn location(&self) -> String {
        self.disk.location()
    }

    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        self.disk.list()
    }

    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.disk.read(file, offset, buffer)
    }

    fn drop_cached(&self, file: FileName, bytes: std::ops::Range<u64>) {
        self.disk.drop_cached(file, bytes)
    }

    fn writes_directly(&self) -> bool {
        self.disk.writes_directly()
    }

    fn begin_direct_write(&self, file: FileName, range: Range<u64>) -> Option<Arc<File>> {
        self.disk.begin_direct_write(file, range)
    }

    fn is_log_cold(&self) -> bool {
        self.disk.is_log_cold()
    }

    fn end_direct_write(&self, file: FileName, range: Range<u64>) {
        self.disk.end_direct_write(file, range)
    }

    fn allocate(&self, file: FileName, len: u64) -> io::Result<()> {
        self.disk.allocate(file, len)
    }

    fn sync(&self, file: FileName) -> io::Result<()> {
        self.disk.sync(file)
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.disk.remove(file)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }
}
