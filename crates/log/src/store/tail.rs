//! One tag's newest items, which are in memory until a cut files them in a table.

use std::sync::Arc;

use super::item::{self, Item};
use crate::Stamp;

/// Items in stamp order; never empty. Runs may overlap, since imports may.
#[derive(Clone)]
pub(super) struct Run {
    pub items: Arc<Vec<Item>>,
    /// Whether a replay of the stream finds these items by itself.
    pub is_imported: bool,
}

#[derive(Default)]
pub(super) struct Tail {
    /// Indexing at or below this stamp is a repeat, or is of a trimmed slice.
    pub passed: Stamp,
    /// A restart is sure to recover `passed` as far as this.
    pub streamed: Stamp,
    /// The newest slice that was ever stored.
    pub held: Stamp,
    pub trimmed: Stamp,
    /// No table has a slice above this stamp.
    pub filed: Stamp,
    /// The run that is growing.
    open: Vec<Item>,
    open_is_imported: bool,
    /// A guess at how long it will get, to save growing it step by step.
    usual_len: u16,
    runs: Vec<Run>,
    /// How many of the first `runs` belong to the cut that is under way.
    cut_runs: usize,
}

impl Tail {
    /// Adds a slice of an entry, and says whether it was new.
    #[inline(always)]
    pub fn index(&mut self, item: Item, run_len: usize) -> bool {
        let is_new = item.stamp() > self.passed;
        if is_new {
            self.passed = item.stamp();
            self.push(item, false, run_len);
        }
        is_new
    }

    /// Adds a slice that came from a peer.
    pub fn import(&mut self, item: Item, run_len: usize) {
        if self.open.last().is_some_and(|last| last.stamp() >= item.stamp()) {
            self.close();
        }
        self.push(item, true, run_len);
    }

    #[inline(always)]
    fn push(&mut self, item: Item, is_imported: bool, run_len: usize) {
        if self.open.len() >= run_len || self.open_is_imported != is_imported {
            self.close();
            self.open_is_imported = is_imported;
        }
        if self.open.is_empty() {
            self.open.reserve_exact(self.usual_len.into());
        }
        self.held = self.held.max(item.stamp());
        self.open.push(item);
    }

    fn close(&mut self) {
        if !self.open.is_empty() {
            self.usual_len = self.open.len().next_power_of_two().try_into().unwrap_or(u16::MAX);
            let items = Arc::new(std::mem::take(&mut self.open));
            self.runs.push(Run { items, is_imported: self.open_is_imported });
        }
    }

    pub fn trim(&mut self, through: Stamp) {
        self.trimmed = self.trimmed.max(through);
        self.passed = self.passed.max(through);
    }

    /// What a restart might not recover, packed; or `None` if it is sure to recover everything.
    pub fn unstreamed(&self) -> Option<Vec<u8>> {
        (self.passed > self.streamed).then(|| {
            let closed = self.runs.iter().filter(|run| !run.is_imported).map(|run| &*run.items);
            let indexed = closed.chain((!self.open_is_imported).then_some(&self.open));
            let items = indexed.flat_map(|items| item::between(items, self.streamed, Stamp::MAX));
            let mut packed = Vec::new();
            item::encode(items, &mut packed);
            packed
        })
    }

    /// The first item of each run.
    pub fn firsts(&self) -> impl Iterator<Item = &Item> {
        self.runs.iter().map(|run| &run.items[0]).chain(self.open.first())
    }

    /// The runs that have anything above `after` and at or below `through`.
    pub fn runs_between(
        &self,
        after: Stamp,
        through: Stamp,
    ) -> impl Iterator<Item = Arc<Vec<Item>>> {
        let overlaps = move |items: &&Arc<Vec<Item>>| {
            items[0].stamp() <= through && items[items.len() - 1].stamp() > after
        };
        let open = item::between(&self.open, after, through);
        let open = (!open.is_empty()).then(|| Arc::new(open.to_vec()));
        self.runs.iter().map(|run| &run.items).filter(overlaps).cloned().chain(open)
    }

    /// Sets aside everything in memory for a cut. It stays readable here meanwhile.
    pub fn begin_cut(&mut self) -> &[Run] {
        self.close();
        self.cut_runs = self.runs.len();
        &self.runs
    }

    /// Forgets what the cut has filed.
    pub fn end_cut(&mut self) {
        for run in self.runs.drain(..std::mem::take(&mut self.cut_runs)) {
            self.filed = self.filed.max(run.items[run.items.len() - 1].stamp());
        }
    }
}
