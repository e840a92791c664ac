//! A folder in memory that fails in every way that [`Disk`] allows, as a seed decides.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Disk, FileName};

/// Smaller than any page, so that pages tear.
const SECTOR_BYTES: usize = 32;

/// A simulated disk. Its clones are the same disk.
#[derive(Clone, Debug)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// All that a [`MemoryDisk`] held at one moment. It shares memory with the disk until they differ.
#[derive(Clone, Debug, Default)]
pub struct DiskSnapshot {
    names: BTreeMap<FileName, Inode>,
    synced_names: BTreeMap<FileName, Inode>,
    unsynced_names: Vec<NameChange>,
    files: BTreeMap<Inode, Contents>,
    ballast_bytes: u64,
}

type Inode = u64;

#[derive(Debug)]
struct State {
    now: DiskSnapshot,
    random: StdRng,
    capacity_bytes: u64,
    operations_left: Option<u64>,
    fail_next_sync: bool,
}

#[derive(Clone, Debug, Default)]
struct Contents {
    cached: Arc<Vec<u8>>,
    synced: Arc<Vec<u8>>,
    unsynced: Vec<(usize, Vec<u8>)>,
}

#[derive(Clone, Copy, Debug)]
enum NameChange {
    Create(FileName, Inode),
    Rename(FileName, FileName),
    Remove(FileName),
}

impl MemoryDisk {
    /// An empty disk of one terabyte.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            now: DiskSnapshot::default(),
            random: StdRng::seed_from_u64(seed),
            capacity_bytes: 1 << 40,
            operations_left: None,
            fail_next_sync: false,
        })))
    }

    /// Cuts the power and restores it. Each unsynced change is kept, lost or torn.
    pub fn crash(&self) {
        self.revive();
        let State { now, random, .. } = &mut *self.0.lock();
        for change in now.unsynced_names.drain(..) {
            if random.random() {
                change.apply(&mut now.synced_names);
            }
        }
        now.names = now.synced_names.clone();
        now.drop_nameless();
        now.files.values_mut().for_each(|contents| contents.tear(random));
    }

    /// Makes every operation after the next `operations` fail, as if the process had died there.
    pub fn fail_after(&self, operations: u64) {
        self.0.lock().operations_left = Some(operations);
    }

    /// Makes the next sync of a file fail, and lose some of what it should have saved.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Cancels planned failures. Unsynced writes stay readable, as when only a process died.
    pub fn revive(&self) {
        let mut state = self.0.lock();
        (state.operations_left, state.fail_next_sync) = (None, false);
    }

    /// Flips one bit of one file, unless all are empty, and says which file.
    pub fn flip_bit(&self) -> Option<FileName> {
        let (name, offset) = {
            let State { now, random, .. } = &mut *self.0.lock();
            let files: Vec<_> = now.lengths().filter(|&(_, len)| len > 0).collect();
            let &(name, len) = files.get(random.random_range(0..files.len().max(1)))?;
            (name, random.random_range(0..len))
        };
        self.flip_bit_at(name, offset);
        Some(name)
    }

    /// Flips a bit of the byte at `offset`, if there is one.
    pub fn flip_bit_at(&self, file: FileName, offset: u64) {
        let State { now, random, .. } = &mut *self.0.lock();
        let bit = 1u8 << random.random_range(0..8u32);
        let Ok(contents) = now.contents(file) else { return };
        for copy in [&mut contents.cached, &mut contents.synced] {
            if let Some(byte) = Arc::make_mut(copy).get_mut(offset as usize) {
                *byte ^= bit;
            }
        }
    }

    /// Sets the total size beyond which files cannot grow.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Has another program take all but so many bytes, which include the ballast.
    pub fn leave_free(&self, bytes: u64) {
        self.set_capacity(self.file_bytes() + bytes);
    }

    /// The total size of the store's files.
    pub fn file_bytes(&self) -> u64 {
        self.used_bytes() - self.ballast_bytes()
    }

    /// The total size of the files, with the ballast.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().now.used_bytes()
    }

    /// What the disk holds now.
    pub fn snapshot(&self) -> DiskSnapshot {
        self.0.lock().now.clone()
    }

    /// Rolls the disk back.
    pub fn restore(&self, snapshot: &DiskSnapshot) {
        self.0.lock().now = snapshot.clone();
    }

    /// Deletes everything.
    pub fn wipe(&self) {
        self.restore(&DiskSnapshot::default());
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        match &mut state.operations_left {
            Some(0) => return Err(io::Error::other("the simulated disk has stopped")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl DiskSnapshot {
    fn lengths(&self) -> impl Iterator<Item = (FileName, u64)> {
        self.names.iter().map(|(&name, inode)| (name, self.files[inode].cached.len() as u64))
    }

    fn used_bytes(&self) -> u64 {
        self.ballast_bytes + self.lengths().map(|(_, len)| len).sum::<u64>()
    }

    fn contents(&mut self, name: FileName) -> io::Result<&mut Contents> {
        let contents = self.names.get(&name).and_then(|inode| self.files.get_mut(inode));
        contents.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn drop_nameless(&mut self) {
        let mut keep = |inode: &Inode| self.files.remove_entry(inode);
        self.files = self.names.values().filter_map(&mut keep).collect();
    }
}

impl NameChange {
    fn apply(self, names: &mut BTreeMap<FileName, Inode>) {
        match self {
            Self::Create(name, inode) => names.insert(name, inode),
            Self::Rename(from, to) => names.remove(&from).and_then(|inode| names.insert(to, inode)),
            Self::Remove(name) => names.remove(&name),
        };
    }
}

impl Contents {
    fn tear(&mut self, random: &mut StdRng) {
        for (offset, data) in self.unsynced.drain(..) {
            let survival = [0.0, 0.5, 0.95, 1.0][random.random_range(0..4)];
            for (sector, bytes) in data.chunks(SECTOR_BYTES).enumerate() {
                if random.random_bool(survival) {
                    overwrite(&mut self.synced, offset + sector * SECTOR_BYTES, bytes);
                }
            }
        }
        self.cached = self.synced.clone();
    }
}

fn overwrite(file: &mut Arc<Vec<u8>>, offset: usize, data: &[u8]) {
    let (file, end) = (Arc::make_mut(file), offset + data.len());
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(data);
}

impl Disk for MemoryDisk {
    fn location(&self) -> String {
        "the simulated disk".to_owned()
    }

    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        Ok(self.operate()?.now.lengths().collect())
    }

    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.operate()?;
        let rest = state.now.contents(file)?.cached.get(offset as usize..).unwrap_or_default();
        let len = rest.len().min(buffer.len());
        buffer[..len].copy_from_slice(&rest[..len]);
        Ok(len)
    }

    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        let State { now, capacity_bytes, .. } = &mut *self.operate()?;
        if !now.names.contains_key(&file) {
            let inode = now.files.last_key_value().map_or(0, |(last, _)| last + 1);
            now.files.insert(inode, Contents::default());
            now.change(NameChange::Create(file, inode));
        }
        let room = capacity_bytes.saturating_sub(now.used_bytes());
        let contents = now.contents(file)?;
        let allowed = (contents.cached.len() as u64 + room).saturating_sub(offset);
        let part = &data[..allowed.min(data.len() as u64) as usize];
        if !part.is_empty() {
            overwrite(&mut contents.cached, offset as usize, part);
            contents.unsynced.push((offset as usize, part.to_vec()));
        }
        if part.len() < data.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn allocate(&self, file: FileName, len: u64) -> io::Result<()> {
        let end = self.0.lock().now.contents(file).map_or(0, |it| it.cached.len() as u64);
        self.write(file, end, &vec![0; len.saturating_sub(end) as usize])
    }

    fn sync(&self, file: FileName) -> io::Result<()> {
        let State { now, random, fail_next_sync, .. } = &mut *self.operate()?;
        let contents = now.contents(file)?;
        if std::mem::take(fail_next_sync) {
            contents.tear(random);
            return Err(io::Error::other("the simulated disk failed to sync"));
        }
        for (offset, data) in contents.unsynced.drain(..) {
            overwrite(&mut contents.synced, offset, &data);
        }
        Ok(())
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        let now = &mut self.operate()?.now;
        now.contents(from)?;
        now.change(NameChange::Rename(from, to));
        Ok(())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.operate()?.now.change(NameChange::Remove(file));
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let now = &mut self.operate()?.now;
        if !now.unsynced_names.is_empty() {
            now.unsynced_names.clear();
            now.synced_names = now.names.clone();
            now.drop_nameless();
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.operate()?;
        Ok(state.capacity_bytes.saturating_sub(state.now.used_bytes()))
    }

    fn ballast_bytes(&self) -> u64 {
        self.0.lock().now.ballast_bytes
    }

    fn resize_ballast(&self, len: u64) -> io::Result<()> {
        if len > self.ballast_bytes() + self.free_bytes()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.lock().now.ballast_bytes = len;
        Ok(())
    }
}
