//! Writes the catalog: gathers changes into entries, and keeps the tag within a small multiple of
//! the catalog's size with snapshots.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Asker;
use crate::protocol::encode;
use crate::{Catalog, Change, Entry, Reply};

/// Small catalogs are not snapshotted more often than this many bytes of changes.
const MIN_RUN_BYTES: usize = 64 << 10;
/// Nothing is added to a catalog that may be larger, so that a snapshot always fits in a record.
const FULL_BYTES: usize = 5 << 20;
/// With this many entries unsaved, the log is in trouble and no more edits are taken.
const MAX_UNSAVED: usize = 256;

/// An encoded [`Entry`] to append to the catalog's tag.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The slice.
    pub data: Bytes,
    /// Whether it makes the entries before it unnecessary.
    pub is_snapshot: bool,
}

pub(crate) struct Scribe {
    /// With every change made so far, saved or not.
    ahead: Catalog,
    staged: Vec<Change>,
    /// Replies that depend on everything staged so far.
    waiting: Vec<(Asker, Reply)>,
    /// For each unsaved entry, the catalog after it and the replies that it releases.
    unsaved: VecDeque<(Catalog, Vec<(Asker, Reply)>)>,
    /// The size of the last snapshot. None until this controller has written one.
    snapshot_bytes: Option<usize>,
    run_bytes: usize,
}

impl Scribe {
    pub fn new(catalog: Catalog) -> Self {
        Self {
            ahead: catalog,
            staged: Vec::new(),
            waiting: Vec::new(),
            unsaved: VecDeque::new(),
            snapshot_bytes: None,
            run_bytes: 0,
        }
    }

    pub fn ahead(&self) -> &Catalog {
        &self.ahead
    }

    pub fn is_backlogged(&self) -> bool {
        self.unsaved.len() >= MAX_UNSAVED
    }

    pub fn is_full(&self) -> bool {
        self.snapshot_bytes.unwrap_or(0) + self.run_bytes > FULL_BYTES
    }

    pub fn stage(&mut self, changes: impl IntoIterator<Item = Change>) {
        for change in changes {
            self.ahead.apply(&change);
            self.staged.push(change);
        }
    }

    /// Sends `reply` once an entry has been saved, even if there is nothing to put in it: only that
    /// proves that this controller had not been replaced when it answered.
    pub fn reply_when_saved(&mut self, asker: Asker, reply: Reply) {
        self.waiting.push((asker, reply));
    }

    pub fn poll_draft(&mut self) -> Option<Draft> {
        let changes = std::mem::take(&mut self.staged);
        let due = |bytes: usize| self.run_bytes > MIN_RUN_BYTES.max(bytes / 2);
        let is_snapshot = self.snapshot_bytes.is_none_or(due);
        let data = if is_snapshot {
            let data = encode(&Entry::Snapshot(Box::new(self.ahead.clone())));
            (self.snapshot_bytes, self.run_bytes) = (Some(data.len()), 0);
            data
        } else if changes.is_empty() && self.waiting.is_empty() {
            return None;
        } else {
            let base = self.ahead.version - changes.len() as u64;
            let data = encode(&Entry::Changes { base, changes });
            self.run_bytes += data.len();
            data
        };
        self.unsaved.push_back((self.ahead.clone(), std::mem::take(&mut self.waiting)));
        Some(Draft { data, is_snapshot })
    }

    /// Notes that the oldest unsaved entry is saved.
    pub fn saved(&mut self) -> (Catalog, Vec<(Asker, Reply)>) {
        self.unsaved.pop_front().expect("only a draft can be saved")
    }
}
