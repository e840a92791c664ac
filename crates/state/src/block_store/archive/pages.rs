//! The pages of an archive that have been fetched, or asked for.
//!
//! They are kept only while lookups go on using them: a few in memory, and the rest in the local cache.

use std::collections::{BTreeMap, VecDeque};
use std::panic::resume_unwind;
use std::time::Duration;

use smallvec::SmallVec;

use super::super::blocks::{checksum, read_cached};
use super::segment::{Address, listed_pages};
use crate::FetchCounts;
use crate::cache::Extent;
use crate::memory::{Memory, Unavailable};

/// The most that is kept in memory, in blocks.
const RESIDENT_BLOCKS: usize = 256;
/// Pages that have not been used since the last sweep are dropped this often,
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
/// or as soon as so many more have come.
const SWEEP_PAGES: usize = 2048;

enum Body {
    InMemory(Vec<u8>),
    InCache { extent: Extent, bytes: u32, checksum: u32 },
}

struct Page {
    body: Body,
    is_used: bool,
}

pub(super) struct Pages {
    memory: Memory,
    here: BTreeMap<Address, Page>,
    /// For a head, the fingerprints whose pages are to be asked for once it has come. `None` stands for all.
    awaited: BTreeMap<Address, Vec<Option<u32>>>,
    unsent: VecDeque<Address>,
    /// How many it has asked for in all.
    asked: u64,
    resident_bytes: usize,
    /// When the next sweep is due, and how many pages the last one left.
    next_sweep: (Duration, usize),
    buffer: Vec<u8>,
}

impl Pages {
    pub fn new(memory: Memory) -> Self {
        let (here, awaited, unsent, resident_bytes, next_sweep, buffer) = Default::default();
        Self { memory, here, awaited, unsent, asked: 0, resident_bytes, next_sweep, buffer }
    }

    /// Says whether a page is here, and asks for it if not.
    pub fn request(&mut self, address: Address) -> bool {
        if let Some(page) = self.here.get_mut(&address) {
            page.is_used = true;
            return true;
        }
        self.awaited.entry(address).or_insert_with(|| {
            self.unsent.push_back(address);
            self.asked += 1;
            Vec::new()
        });
        false
    }

    /// The same for the pages of a segment that may have a fingerprint, or else for all of them.
    pub fn request_listed(&mut self, head: Address, fingerprint: Option<u32>) -> bool {
        if !self.request(head) {
            self.awaited.entry(head).or_default().push(fingerprint);
            return false;
        }
        self.listed(head, fingerprint).into_iter().filter(|&it| !self.request(it)).count() == 0
    }

    /// The addresses of those pages. The head must be here.
    pub fn listed(&mut self, head: Address, fingerprint: Option<u32>) -> SmallVec<[Address; 2]> {
        listed_pages(self.read(head), fingerprint).map(|stamp| (head.0, stamp)).collect()
    }

    /// A page's bytes. If they are not on this machine, it asks for them, and the task's turn is abandoned.
    pub fn read(&mut self, address: Address) -> &[u8] {
        if !self.here.contains_key(&address) {
            self.request(address);
        }
        match self.here.get(&address).map(|page| &page.body) {
            Some(Body::InMemory(bytes)) => bytes,
            Some(&Body::InCache { extent, bytes, checksum }) => {
                read_cached(&self.memory, extent, (bytes, checksum), &mut self.buffer);
                &self.buffer
            }
            None => resume_unwind(Box::new(Unavailable::NotFetched)),
        }
    }

    pub fn poll_fetch(&mut self) -> Option<Address> {
        self.unsent.pop_front()
    }

    pub fn is_fetching(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn fetch_counts(&self) -> FetchCounts {
        FetchCounts { asked: self.asked, awaited: self.awaited.len() as u64 }
    }

    /// Takes a page that it has asked for, unless the log no longer has that.
    pub fn supply(&mut self, address: Address, bytes: Option<&[u8]>) {
        let fingerprints = self.awaited.remove(&address).expect("only what was asked for comes");
        let Some(bytes) = bytes else { return };
        tracing::debug!(tag = %address.0, "fetched a page of an archive");
        let fits = self.resident_bytes < RESIDENT_BLOCKS * self.memory.sizes().block_bytes;
        let body = match (!fits).then(|| self.memory.cache().write(bytes)).flatten() {
            Some(extent) => {
                Body::InCache { extent, bytes: bytes.len() as u32, checksum: checksum(bytes) }
            }
            None => {
                self.resident_bytes += bytes.len();
                Body::InMemory(bytes.to_vec())
            }
        };
        self.here.insert(address, Page { body, is_used: true });
        for stamp in fingerprints.into_iter().flat_map(|it| listed_pages(bytes, it)) {
            self.request((address.0, stamp));
        }
    }

    pub fn remove(&mut self, address: Address) {
        match self.here.remove(&address).map(|page| page.body) {
            Some(Body::InMemory(bytes)) => self.resident_bytes -= bytes.len(),
            Some(Body::InCache { extent, .. }) => self.memory.cache().free(extent),
            None => {}
        }
    }

    /// Drops the pages that are no longer used, if that is due. No event may be waiting for any.
    pub fn sweep(&mut self, now: Duration) {
        if now < self.next_sweep.0 && self.here.len() < self.next_sweep.1 + SWEEP_PAGES {
            return;
        }
        let mut unused = Vec::new();
        for (&address, page) in &mut self.here {
            unused.extend((!std::mem::take(&mut page.is_used)).then_some(address));
        }
        unused.into_iter().for_each(|address| self.remove(address));
        self.next_sweep = (now + SWEEP_PERIOD, self.here.len().min(SWEEP_PAGES));
    }

    pub fn memory_bytes(&self) -> usize {
        self.resident_bytes + self.here.len() * size_of::<(Address, Page)>()
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        while let Some((&address, _)) = self.here.first_key_value() {
            self.remove(address);
        }
    }
}
