//! Writes the catalog: gathers changes into entries, and keeps the tag within a small multiple of
//! the catalog's size with snapshots.
//!
//! Every entry must fit in a record, or no controller could ever start again. So the catalog has a
//! limit well below that, and a run of changes that is too long is written as a snapshot instead.
//!
//! Every node is sent every entry, and every node causes changes. So that this work does not grow with
//! the square of the cluster, changes that no output waits for are gathered for longer in a larger one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tagline_metadata::protocol::{Reply, encode, encoded_len};
use tagline_metadata::{Catalog, Change, Entry};

use super::Asker;

/// Small catalogs are not snapshotted more often than this many bytes of changes.
const MIN_RUN_BYTES: usize = 64 << 10;
/// How large edits may make the catalog. The rest of a record is for what keeps jobs running.
pub(super) const ROOM_FOR_EDITS: usize = 5 << 20;
/// How large new workers, and the edits that keep a cluster going, may make it.
pub(super) const ROOM_FOR_WORKERS: usize = 7 << 20;
/// A change adds at most this many times its own size: a stream's name is kept in three places.
const MAX_GROWTH: usize = 3;
/// With this many entries unsaved, the log is in trouble and no more edits are taken.
const MAX_UNSAVED: usize = 256;
/// In a cluster of up to so many nodes, each change is written at once.
const SMALL_CLUSTER_NODES: usize = 12;
/// In a larger one, routine changes get an entry only this long after the last, for each node and in all.
const GATHERING_PER_NODE: Duration = Duration::from_millis(4);
const MAX_GATHERING: Duration = Duration::from_secs(2);

/// An encoded [`Entry`] to append to the catalog's tag.
#[derive(Clone, Debug)]
pub struct PendingEntry {
    /// The slice.
    pub data: Bytes,
    /// Whether it makes the entries before it unnecessary.
    pub is_snapshot: bool,
}

/// What one change adds to the catalog's size.
struct Growth {
    most_bytes: isize,
    is_exact: bool,
}

pub(crate) struct CatalogWriter {
    /// With every change made so far, saved or not.
    ahead: Catalog,
    staged: Vec<Change>,
    /// Whether any of them is more than routine.
    is_pressing: bool,
    /// When the last entry was drafted.
    drafted_at: Duration,
    /// The version that the staged changes apply to.
    base: u64,
    /// Replies that depend on everything staged so far.
    waiting: Vec<(Asker, Reply)>,
    /// For each unsaved entry, the catalog after it and the replies that it releases.
    unsaved: VecDeque<(Catalog, Vec<(Asker, Reply)>)>,
    /// Whether there is a snapshot to build on. If not, that is the first thing to be written.
    has_snapshot: bool,
    /// The size of the catalog at the last snapshot.
    snapshot_bytes: usize,
    /// The size of the entries since then.
    run_bytes: usize,
    staged_bytes: usize,
    /// At least the size of `ahead`, but for the tokens of edits, whose number is limited.
    size_bound: usize,
    /// Whether measuring `ahead` would hardly lower that.
    is_bound_tight: bool,
}

impl CatalogWriter {
    pub fn new(catalog: Catalog) -> Self {
        let bytes = encoded_len(&catalog);
        Self {
            snapshot_bytes: bytes,
            size_bound: bytes,
            is_bound_tight: true,
            base: catalog.version,
            ahead: catalog,
            staged: Vec::new(),
            is_pressing: false,
            drafted_at: Duration::ZERO,
            waiting: Vec::new(),
            unsaved: VecDeque::new(),
            has_snapshot: false,
            run_bytes: 0,
            staged_bytes: 0,
        }
    }

    /// Goes on from an earlier controller's snapshot, if the catalog is large. Every node is sent each
    /// snapshot, and a new controller has more urgent things to send.
    pub fn inherit_run(&mut self, run_bytes: usize) {
        (self.has_snapshot, self.run_bytes) = (self.snapshot_bytes > MIN_RUN_BYTES, run_bytes);
    }

    /// Makes the next entry a snapshot, which is due at once.
    pub fn start_afresh(&mut self) {
        self.has_snapshot = false;
    }

    pub fn ahead(&self) -> &Catalog {
        &self.ahead
    }

    pub fn is_backlogged(&self) -> bool {
        self.unsaved.len() >= MAX_UNSAVED
    }

    /// Whether these changes would leave the catalog within `room`, or no larger than it is.
    /// Measuring it takes milliseconds, so that is done only if there is no other way to tell.
    pub fn fits(&mut self, changes: &[Change], room: usize) -> bool {
        let growths = Vec::from_iter(changes.iter().map(|change| self.growth(change)));
        let most = growths.iter().map(|growth| growth.most_bytes.max(0) as usize).sum::<usize>();
        if most == 0 || self.size_bound + most <= room {
            return true;
        }
        if !self.is_bound_tight {
            (self.size_bound, self.is_bound_tight) = (encoded_len(&self.ahead), true);
        }
        if matches!(growths[..], [Growth { is_exact: true, .. }]) {
            return self.size_bound + most <= room;
        }
        let mut after = self.ahead.clone();
        changes.iter().for_each(|change| after.apply(change));
        encoded_len(&after) <= room.max(self.size_bound)
    }

    fn growth(&self, change: &Change) -> Growth {
        let (most_bytes, is_exact) = match change {
            Change::Served(_) => (0, true),
            Change::StreamGone(_)
            | Change::AccountGone(_)
            | Change::Enforced(..)
            | Change::EnforcedButStaged(_) => (0, false),
            Change::Stream(new) if let Some(old) = self.ahead.stream_in(new.space) => {
                let mut after = self.ahead.clone();
                after.apply(change);
                let listed = |it: &Catalog| it.unenforced_bytes(&new.name) as isize;
                let grown = encoded_len(new) as isize - encoded_len(old) as isize;
                (grown + listed(&after) - listed(&self.ahead), true)
            }
            _ => ((MAX_GROWTH * encoded_len(change)) as isize, false),
        };
        Growth { most_bytes, is_exact }
    }

    pub fn stage(&mut self, changes: impl IntoIterator<Item = Change>) {
        for change in changes {
            let Growth { most_bytes, is_exact } = self.growth(&change);
            self.size_bound = self.size_bound.saturating_add_signed(most_bytes);
            self.is_bound_tight &= is_exact;
            self.ahead.apply(&change);
            self.staged_bytes += encoded_len(&change);
            self.is_pressing |= !is_routine(&change);
            self.staged.push(change);
        }
    }

    /// Sends `reply` once an entry has been saved, even if there is nothing to put in it: only that
    /// proves that this controller had not been replaced when it answered.
    pub fn reply_when_saved(&mut self, asker: Asker, reply: Reply) {
        self.waiting.push((asker, reply));
    }

    fn is_gathering(&self, now: Duration) -> bool {
        let nodes = self.ahead.nodes.len();
        let is_awaited = self.is_pressing || !self.waiting.is_empty() || !self.has_snapshot;
        let length = MAX_GATHERING.min(GATHERING_PER_NODE * nodes as u32);
        nodes > SMALL_CLUSTER_NODES && !is_awaited && now < self.drafted_at + length
    }

    pub fn poll_draft(&mut self, now: Duration) -> Option<PendingEntry> {
        if self.is_gathering(now) {
            return None;
        }
        let changes = std::mem::take(&mut self.staged);
        let base = std::mem::replace(&mut self.base, self.ahead.version);
        let run_bytes = self.run_bytes + std::mem::take(&mut self.staged_bytes);
        let is_snapshot =
            !self.has_snapshot || run_bytes > MIN_RUN_BYTES.max(self.snapshot_bytes / 2);
        let data = if is_snapshot {
            let data = encode(&Entry::Snapshot(Box::new(self.ahead.clone())));
            (self.has_snapshot, self.snapshot_bytes, self.run_bytes) = (true, data.len(), 0);
            (self.size_bound, self.is_bound_tight) = (data.len(), true);
            data
        } else if changes.is_empty() && self.waiting.is_empty() {
            return None;
        } else {
            let data = encode(&Entry::Changes { base, changes });
            self.run_bytes += data.len();
            data
        };
        (self.is_pressing, self.drafted_at) = (false, now);
        self.unsaved.push_back((self.ahead.clone(), std::mem::take(&mut self.waiting)));
        Some(PendingEntry { data, is_snapshot })
    }

    /// Notes that the oldest unsaved entry is saved.
    pub fn saved(&mut self) -> (Catalog, Vec<(Asker, Reply)>) {
        self.unsaved.pop_front().expect("only a draft can be saved")
    }
}

/// Whether it is of a kind that each machine of a cluster causes by itself, and that no output waits for.
fn is_routine(change: &Change) -> bool {
    matches!(
        change,
        Change::Node(..) | Change::Worker(..) | Change::WorkerGone(_) | Change::Milestone(..)
    )
}
