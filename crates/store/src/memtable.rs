//! One tag's newest items, which are in memory until a cut files them in a table.

use bytes::Bytes;
use tagline_log::Stamp;

use super::index_entry::{self, IndexEntry, Packer};
use super::value_log::LogId;
use super::{FileName, WriteSeq};

/// Packed items of one log in stamp order; never none. Runs may overlap, since imports may.
#[derive(Clone)]
pub(super) struct Run {
    pub packed: Bytes,
    pub first: Stamp,
    pub last: Stamp,
    pub weight: u64,
    /// Where its last slice ends.
    pub written: WriteSeq,
    pub len: u32,
    /// Whether a replay of the stream finds these items by itself.
    pub is_imported: bool,
}

impl Run {
    pub fn log(&self) -> LogId {
        LogId::of_segment(self.written.segment())
    }

    pub fn items(&self) -> impl Iterator<Item = IndexEntry> {
        index_entry::unpack(FileName::Segment, &self.packed)
    }
}

/// The run that is growing.
#[derive(Default)]
struct OpenRun {
    packed: Vec<u8>,
    packer: Packer,
    first: Stamp,
    weight: u64,
    len: u32,
    is_imported: bool,
}

impl OpenRun {
    #[inline(always)]
    fn push(&mut self, item: &IndexEntry) {
        self.packer.push_quickly(item, &mut self.packed);
        self.len += 1;
        self.weight += item.weight();
    }

    /// Adds items of the same log for as long as they fit and are in order, and gives the next. It works on
    /// copies of its fields, which stay in registers.
    #[inline(always)]
    fn extend(
        &mut self,
        items: &mut impl Iterator<Item = IndexEntry>,
        run_len: usize,
    ) -> Option<IndexEntry> {
        let mut next = Some(items.next()?);
        let (mut packer, mut len, mut weight) = (self.packer, self.len, self.weight);
        while let Some(item) =
            next.filter(|it| (len as usize) < run_len && it.stamp() > packer.last().0)
        {
            packer.push_quickly(&item, &mut self.packed);
            (len, weight, next) = (len + 1, weight + item.weight(), items.next());
        }
        (self.packer, self.len, self.weight) = (packer, len, weight);
        next
    }

    /// Whether the last item that was packed is in the same log as this one.
    #[inline(always)]
    fn is_in_log_of(&self, item: &IndexEntry) -> bool {
        LogId::of_address(self.packer.last().1) == LogId::of_address(item.place.address())
    }

    fn to_run(&self) -> Option<Run> {
        self.run_with(|| Bytes::copy_from_slice(&self.packed))
    }

    fn run_with(&self, packed: impl FnOnce() -> Bytes) -> Option<Run> {
        let (Self { first, weight, is_imported, .. }, (last, end)) = (self, self.packer.last());
        (self.len > 0).then(|| Run {
            packed: packed(),
            first: *first,
            last,
            weight: *weight,
            written: WriteSeq(end),
            len: self.len,
            is_imported: *is_imported,
        })
    }
}

/// What every slice needs comes first, so that it takes few cache lines.
#[derive(Default)]
#[repr(C)]
pub(super) struct TagMemtable {
    /// Indexing at or below this stamp is a repeat, or is of a trimmed slice.
    pub passed: Stamp,
    /// The newest slice that was ever stored.
    pub held: Stamp,
    open: OpenRun,
    /// A restart is sure to recover `passed` as far as this.
    pub streamed: Stamp,
    pub trimmed: Stamp,
    /// No table has a slice above this stamp.
    pub filed: Stamp,
    runs: Vec<Run>,
    /// How many of the first `runs` belong to the cut that is under way.
    cut_runs: usize,
}

impl TagMemtable {
    /// Adds a slice of an entry, and says whether it was new.
    #[inline(always)]
    pub fn index(&mut self, item: IndexEntry, run_len: usize) -> bool {
        let is_new = item.stamp() > self.passed;
        if is_new {
            self.passed = item.stamp();
            self.push(item, false, run_len);
        }
        is_new
    }

    /// The same for slices of one entry. Gives how many were new.
    #[inline]
    pub fn index_all(
        &mut self,
        mut items: impl Iterator<Item = IndexEntry>,
        run_len: usize,
    ) -> u64 {
        let (mut next, mut new) = (items.next(), 0);
        while let Some(item) = next {
            if self.index(item, run_len) {
                let len = self.open.len;
                next = self.open.extend(&mut items, run_len);
                self.passed = self.open.packer.last().0;
                self.held = self.held.max(self.passed);
                new += u64::from(1 + self.open.len - len);
            } else {
                next = items.next();
            }
        }
        new
    }

    /// Adds a slice that came from a peer.
    pub fn import(&mut self, item: IndexEntry, run_len: usize) {
        if self.open.packer.last().0 >= item.stamp() {
            self.close();
        }
        self.push(item, true, run_len);
    }

    #[inline(always)]
    fn push(&mut self, item: IndexEntry, is_imported: bool, run_len: usize) {
        let is_alike = self.open.is_imported == is_imported && self.open.is_in_log_of(&item);
        if self.open.len as usize >= run_len || !is_alike {
            self.close();
        }
        let open = &mut self.open;
        if open.len == 0 {
            (open.first, open.is_imported) = (item.stamp(), is_imported);
        }
        open.push(&item);
        self.held = self.held.max(item.stamp());
    }

    /// A buffer that is nearly full becomes the run, and the next gets one of the same size. Any
    /// other is copied and kept, unless the tag has gone quiet.
    #[inline(never)]
    fn close(&mut self) {
        let mut open = std::mem::take(&mut self.open);
        let mut buffer = std::mem::take(&mut open.packed);
        let packed = || match buffer.len() {
            len if 4 * len < 3 * buffer.capacity() => Bytes::copy_from_slice(&buffer),
            len => std::mem::replace(&mut buffer, Vec::with_capacity(len + len / 16)).into(),
        };
        if let Some(run) = open.run_with(packed) {
            self.runs.push(run);
            buffer.clear();
            self.open.packed = buffer;
        }
    }

    pub fn trim(&mut self, through: Stamp) {
        self.trimmed = self.trimmed.max(through);
        self.passed = self.passed.max(through);
    }

    /// The runs that may have something above `after` and at or below `through`.
    pub fn runs_between(&self, after: Stamp, through: Stamp) -> impl Iterator<Item = Run> {
        self.runs_from(0, after, through)
    }

    /// The same without those of the cut under way, which may just have found some of them damaged.
    pub fn uncut_runs_between(&self, after: Stamp, through: Stamp) -> impl Iterator<Item = Run> {
        self.runs_from(self.cut_runs, after, through)
    }

    fn runs_from(&self, first: usize, after: Stamp, through: Stamp) -> impl Iterator<Item = Run> {
        let overlaps = move |run: &Run| run.first <= through && run.last > after;
        let closed = self.runs[first..].iter().filter(move |run| overlaps(run)).cloned();
        closed.chain(self.open.to_run().filter(overlaps))
    }

    /// What a restart might not recover, packed; or `None` if it is sure to recover everything.
    pub fn unstreamed(&self) -> Option<Vec<u8>> {
        (self.passed > self.streamed).then(|| {
            let runs: Vec<Run> = self.runs_between(self.streamed, Stamp::MAX).collect();
            let indexed = runs.iter().filter(|run| !run.is_imported).flat_map(Run::items);
            let mut packed = Vec::new();
            index_entry::pack(indexed.filter(|item| item.stamp() > self.streamed), &mut packed);
            packed
        })
    }

    /// Sets aside everything in memory for a cut. It stays readable here meanwhile.
    pub fn begin_cut(&mut self) -> &[Run] {
        self.close();
        self.cut_runs = self.runs.len();
        &self.runs
    }

    /// Forgets what the cut has filed.
    pub fn end_cut(&mut self) {
        let filed = self.runs.drain(..std::mem::take(&mut self.cut_runs));
        self.filed = filed.map(|run| run.last).fold(self.filed, Stamp::max);
        self.runs.shrink_to_fit();
    }
}
