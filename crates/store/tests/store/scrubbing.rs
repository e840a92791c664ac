//! Scrubbing a disk that has a cache.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tagline_store::{Disk, Event, FileName, MemoryDisk, StoreConfig};

use crate::harness::{Harness, tag};

/// Each file of data rots on the medium, which shows only once it has left the cache.
struct HiddenRot {
    disk: MemoryDisk,
    uncached: Mutex<BTreeSet<FileName>>,
}

impl Disk for HiddenRot {
    fn drop_cached(&self, file: FileName, bytes: Range<u64>) {
        if !matches!(file, FileName::Manifest(_)) && bytes.contains(&0) {
            self.uncached.lock().insert(file);
        }
    }
    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let filled = self.disk.read(file, offset, buffer)?;
        if self.uncached.lock().contains(&file) {
            buffer.fill(0);
        }
        Ok(filled)
    }
    fn location(&self) -> String {
        self.disk.location()
    }
    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        self.disk.list()
    }
    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.disk.write(file, offset, data)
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
    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

#[test]
fn scrubbing_finds_rot_that_the_cache_hides() {
    let disk = HiddenRot { disk: MemoryDisk::new(0), uncached: Mutex::default() };
    let mut rig = Harness::with(Arc::new(disk), StoreConfig::tiny());
    rig.write(&[(tag(0), 3000)]);
    rig.settle();
    rig.wait(Duration::from_secs(20));
    assert!(matches!(rig.events[..], [Event::Damaged { .. }, ..]), "{:?}", rig.events);
}
