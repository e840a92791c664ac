//! A store with a driver that runs every job at once, and a shard that writes numbered slices.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use tagline_log::{
    Identity, LogEnd, NodeId, Seek, ShardId, Slice, SliceMeta, Stamp, StoredSnapshot, TICK, Tag,
};
use tagline_store::*;

pub const SHARD: ShardId = ShardId(1);

pub fn identity() -> Identity {
    Identity { cluster: tagline_log::ClusterIdentity::new("shop", 1), node: NodeId(1) }
}

pub fn tag(index: u32) -> Tag {
    Tag::local(SHARD, 70, index)
}

pub fn entry(term: u64, index: u64, data: &str) -> Entry {
    Entry { term, index, kind: 0, data: Bytes::copy_from_slice(data.as_bytes()) }
}

/// The slice of `len` bytes that a [`Harness`] writes at this stamp.
pub fn slice(tag: Tag, stamp: u64, len: usize) -> Slice {
    let mark = SliceMeta { stamp: Stamp(stamp), offset: stamp, count: 1, ..SliceMeta::default() };
    let data: Vec<u8> = format!("<{stamp}>").bytes().cycle().take(len).collect();
    Slice { tag, shard: SHARD, mark, data: data.into() }
}

/// A disk that counts the bytes read from it, and the files removed. Reads of some bytes can be made to fail.
pub struct Metered {
    disk: Arc<dyn Disk>,
    read_bytes: AtomicU64,
    removed_bytes: AtomicU64,
    unreadable: Mutex<Vec<(FileName, u64)>>,
}

impl Disk for Metered {
    fn location(&self) -> String {
        self.disk.location()
    }
    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        self.disk.list()
    }
    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_bytes.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        let bytes = offset..offset + buffer.len() as u64;
        match self.unreadable.lock().iter().any(|it| it.0 == file && bytes.contains(&it.1)) {
            true => Err(Errno::IO.into()),
            false => self.disk.read(file, offset, buffer),
        }
    }
    fn drop_cached(&self, file: FileName, bytes: std::ops::Range<u64>) {
        self.disk.drop_cached(file, bytes)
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
        let len = self.disk.list()?.get(&file).copied().unwrap_or(0);
        self.removed_bytes.fetch_add(len, Ordering::Relaxed);
        self.disk.remove(file)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }
    fn ballast_bytes(&self) -> u64 {
        self.disk.ballast_bytes()
    }
    fn resize_ballast(&self, len: u64) -> io::Result<()> {
        self.disk.resize_ballast(len)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

pub struct Harness {
    pub store: Store,
    pub recovered: Recovered,
    /// Events other than requests for checkpoints, which are granted for [`SHARD`].
    pub events: Vec<Event>,
    /// The last entry of [`SHARD`] that was applied, which is also its last stamp.
    pub applied: u64,
    /// Set to have entries written to a value log.
    pub value_log_key: Option<u32>,
    /// Set to keep the logs' writes here, and not run them.
    pub stalled: Option<Vec<IoJob>>,
    disk: Arc<Metered>,
    now: Duration,
}

impl Harness {
    pub fn on(disk: &MemoryDisk) -> Self {
        Self::with(Arc::new(disk.clone()), StoreConfig::tiny())
    }

    /// Its tables are like those of earlier releases, so nothing in them is mended.
    pub fn without_parity(disk: Arc<dyn Disk>, config: StoreConfig) -> Self {
        Self::with(disk, StoreConfig { has_parity: false, ..config })
    }

    pub fn with(disk: Arc<dyn Disk>, config: StoreConfig) -> Self {
        let (read_bytes, removed_bytes, unreadable) = Default::default();
        let disk = Arc::new(Metered { disk, read_bytes, removed_bytes, unreadable });
        let (store, recovered) = Store::open(disk.clone(), &identity(), config).unwrap();
        let checkpoint = recovered.shards.get(&SHARD).and_then(|it| it.checkpoint.as_ref());
        let applied = checkpoint.map_or(0, |checkpoint| checkpoint.end.index);
        let mut rig = Self {
            store,
            recovered,
            events: vec![],
            applied,
            value_log_key: None,
            stalled: None,
            disk,
            now: Duration::ZERO,
        };
        rig.drain();
        rig
    }

    /// From now on, reads fail if they cover one of these offsets.
    pub fn fail_reads_at(&self, offsets: impl IntoIterator<Item = (FileName, u64)>) {
        *self.disk.unreadable.lock() = Vec::from_iter(offsets);
    }

    /// How many bytes were read from the disk since this was last asked.
    pub fn take_read_bytes(&self) -> u64 {
        self.disk.read_bytes.swap(0, Ordering::Relaxed)
    }

    /// The size of all files that were removed.
    pub fn removed_bytes(&self) -> u64 {
        self.disk.removed_bytes.load(Ordering::Relaxed)
    }

    /// Runs jobs until there are none, while time stands still.
    pub fn drain(&mut self) {
        while let Some(job) = self.store.poll_job() {
            match (&mut self.stalled, job.class()) {
                (Some(stalled), IoClass::Log | IoClass::Values) => stalled.push(job),
                _ => self.store.handle_done(job.run()),
            }
        }
        while let Some(event) = self.store.poll_event() {
            match event {
                Event::WantsCheckpoint(SHARD) if self.applied > 0 => {
                    let end = LogEnd { term: 1, index: self.applied };
                    self.store.checkpoint(SHARD, StoredSnapshot { end, state: "state".into() });
                }
                Event::WantsCheckpoint(_) => {}
                event => self.events.push(event),
            }
        }
    }

    pub fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += TICK;
            self.store.handle_tick(self.now);
            self.drain();
        }
    }

    /// Writes an entry whose sync takes two ticks.
    pub fn write_slowly(&mut self) {
        self.store.append(SHARD, vec![entry(1, self.applied + 1, "slow")]);
        for _ in 0..2 {
            self.now += TICK;
            self.store.handle_tick(self.now);
        }
        self.applied += 1;
        self.drain();
    }

    /// Lets enough time pass for all background work, scrubbing included.
    pub fn settle(&mut self) {
        self.wait(Duration::from_secs(30));
    }

    /// Appends, syncs and applies a record with a slice of each length, and lets a tick pass.
    pub fn write(&mut self, lengths: &[(Tag, usize)]) -> Vec<Slice> {
        let index = self.applied + 1;
        let slices: Vec<_> = lengths.iter().map(|&(tag, len)| slice(tag, index, len)).collect();
        let data: Vec<u8> = slices.iter().flat_map(|slice| slice.data.to_vec()).collect();
        let entry = Entry { term: 1, index, kind: 0, data: data.into() };
        match self.value_log_key {
            Some(key) => self.store.append_to_value_log(SHARD, entry, key),
            None => self.store.append(SHARD, vec![entry]),
        }
        self.drain();
        let mut start = 0;
        for Slice { tag, mark, data, .. } in &slices {
            self.store.index(SHARD, index, *tag, [(start..start + data.len(), *mark)]);
            start += data.len();
        }
        self.applied = index;
        self.wait(TICK);
        slices
    }

    fn answer(&mut self, ticket: StoreReadId) -> Event {
        self.drain();
        let is_it = |event: &Event| match event {
            Event::Read { ticket: it, .. } | Event::Found { ticket: it, .. } => *it == ticket,
            _ => false,
        };
        self.events.remove(self.events.iter().position(is_it).expect("it is answered"))
    }

    pub fn page_of(&mut self, ticket: StoreReadId) -> Result<Page, ReadFailure> {
        let Event::Read { result, .. } = self.answer(ticket) else { panic!("not a read") };
        result
    }

    /// All of a tag above a stamp, in one page.
    pub fn read(&mut self, tag: Tag, after: u64) -> Result<Vec<Slice>, ReadFailure> {
        let ticket = self.store.read(SHARD, vec![(tag, Stamp(after))], Stamp::MAX, usize::MAX);
        let page = self.page_of(ticket)?;
        if page.through == Stamp::MAX { Ok(page.slices) } else { self.read(tag, page.through.0) }
    }

    pub fn seek(&mut self, tag: Tag, seek: Seek) -> Result<Option<SliceMeta>, ReadFailure> {
        let ticket = self.store.seek(SHARD, tag, seek);
        let Event::Found { result, .. } = self.answer(ticket) else { panic!("not a seek") };
        result
    }

    pub fn last_through(&mut self, tag: Tag, through: u64) -> Result<Option<u64>, ReadFailure> {
        let ticket = self.store.last_through(SHARD, tag, Stamp(through));
        let Event::Found { result, .. } = self.answer(ticket) else { panic!("not a seek") };
        Ok(result?.map(|mark| mark.stamp.0))
    }
}

/// Flips a bit wherever `text` is on the disk.
pub fn damage(disk: &MemoryDisk, text: &str) {
    let mut found = false;
    for (file, len) in disk.list().unwrap() {
        let mut bytes = vec![0; len as usize];
        disk.read(file, 0, &mut bytes).unwrap();
        if let Some(offset) = bytes.windows(text.len()).position(|it| it == text.as_bytes()) {
            disk.flip_bit_at(file, offset as u64);
            found = true;
        }
    }
    assert!(found, "{text} is not on the disk in one piece");
}
