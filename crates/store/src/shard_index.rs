//! The part of one shard's index that is in memory. It can be lent to the thread that applies the shard's entries.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use tagline_log::{ShardId, SliceMeta, Stamp, Tag};

use super::Store;
use super::index_entry::IndexEntry;
use super::memtable::TagMemtable;
use super::shard_meta::StoredEntry;

/// Each tag's newest items.
#[derive(Default)]
pub struct ShardIndex(pub(super) FxHashMap<Tag, TagMemtable>);

/// Files the slices of one entry in a [`ShardIndex`]. They count towards the next cut once it is dropped.
pub struct EntryIndexer {
    entry: StoredEntry,
    run_len: usize,
    items: u64,
    store_items: Arc<AtomicU64>,
}

impl EntryIndexer {
    /// As [`Store::index`].
    #[inline]
    pub fn index(
        &mut self,
        index: &mut ShardIndex,
        tag: Tag,
        slices: impl IntoIterator<Item = (Range<usize>, SliceMeta)>,
    ) {
        let entry = self.entry;
        let items = slices
            .into_iter()
            .map(move |(within, mark)| IndexEntry { mark, place: entry.part(within) });
        self.items += index.0.entry(tag).or_default().index_all(items, self.run_len);
    }
}

impl Drop for EntryIndexer {
    fn drop(&mut self) {
        self.store_items.fetch_add(self.items, Relaxed);
    }
}

impl ShardIndex {
    /// As [`Store::trim`], for an index that is lent. The store must have been [told](Store::expect_trims).
    pub fn trim(&mut self, tag: Tag, through: Stamp) {
        self.0.entry(tag).or_default().trim(through);
    }
}

impl Store {
    /// Files ranges of a committed entry's data as slices of `tag`. The entry need not be synced. A tag's slices must come
    /// in stamp order. One that was indexed before, or is trimmed, is ignored.
    ///
    /// # Panics
    /// If the entry is not in the log after the checkpoint, or is shorter than a range.
    pub fn index(
        &mut self,
        shard: ShardId,
        entry_index: u64,
        tag: Tag,
        slices: impl IntoIterator<Item = (Range<usize>, SliceMeta)>,
    ) {
        self.indexer(shard, entry_index).index(self.shard_index(shard), tag, slices);
    }

    /// Prepares to index many tags of an entry, now or later.
    pub fn indexer(&self, shard: ShardId, entry_index: u64) -> EntryIndexer {
        let log = &self.shards.present.get(&shard).expect("an indexed entry is in a log").log;
        EntryIndexer {
            entry: *log.entry(entry_index).expect("an indexed entry is in the log"),
            run_len: self.shards.run_len,
            items: 0,
            store_items: Arc::clone(&self.shards.items),
        }
    }

    /// The index of a shard that has had an entry. It may be lent only while the shard [is whole](Self::is_whole).
    pub fn shard_index(&mut self, shard: ShardId) -> &mut super::Lendable<ShardIndex> {
        &mut self.shards.present.get_mut(&shard).expect("the shard has a log").tails
    }

    /// Notes that a lent index is going to be trimmed.
    pub fn expect_trims(&mut self) {
        self.shards.trims_version += 1;
    }
}
