//! State: kept in memory or in a local cache, and made durable by the deltas that ride in markers.
//!
//! There is no separate snapshot. Every live entry has been written whole at some *place* in the
//! task's changelog (a count of bytes from its start), so the changelog from the oldest such place
//! is the snapshot. The [`Changelog`] keeps that stretch short by having the oldest entries
//! written again, a few with each marker.

mod age;
mod block_store;
mod borrowed_key;
mod cache;
mod changed;
#[allow(missing_docs, reason = "much is public only for the crates above")]
mod changelog;
mod committed;
mod cpu;
mod digest;
mod dropped;
pub mod encoding;
mod expiring;
mod expiring_lists;
mod floor;
mod id;
mod index;
mod json_view;
mod key_batch;
mod key_groups;
mod keys;
mod memory;
mod once;
mod packed;
pub mod progress;
mod queues;
pub mod round_trip;
#[allow(missing_docs, reason = "much is public only for the crates above")]
pub mod schema;
mod shed;
mod slots;
mod spill;
mod store_copy;
mod table;
mod time_queue;
mod undo;
mod untyped_table;
mod wide_values;

pub use encoding::{Data, Key, Time};
pub use id::Id;
pub use packed::Packed;
pub use progress::ProgressCounter;
pub use shed::{Shed, ShedScope};

use std::cell::RefCell;
use std::rc::Rc;

use encoding::DecodeError;
use schema::codec::Codec;

pub use age::{Age, Grace, Moment};
pub use block_store::{
    Announcing, ArchiveStep, Backlog, BlockStore, Drained, ExpireBy, FetchCounts, Page,
};
pub use borrowed_key::Lookup;
pub use cache::CacheFile;
pub use cache::UnnamedFile;
pub use changed::ChangeFlag;
pub use changelog::{Changelog, Fetch};
pub use committed::CommittedTable;
pub use cpu::{prefetch, prefetch_whole};
pub use dropped::dropped_store;
pub use expiring::{Archived, Expiring};
pub use expiring_lists::ExpiringLists;
pub use floor::{Floor, Offer, OfferKey};
pub use index::hash as key_hash;
pub use json_view::{Shown, View, Viewer};
pub use key_batch::KeyBatch;
pub use key_groups::{KeyGroup, KeyGroups};
pub use keys::Keys;
pub use memory::Unavailable;
pub use memory::{Budget, Memory, Sizes};
pub use once::{Events, Novelty, Once};
pub use queues::Queues;
pub use spill::{Evict, Evictor};
pub use store_copy::{CopySource, KeyFilter, StoreCopy};
pub use table::{Hint, Table, Warmer};
pub use time_queue::TimeQueue;
pub use untyped_table::UntypedTable;
pub use wide_values::take_wide_bytes;

/// A store, as both its operator and the task's changelog hold it.
pub type SharedStore = Rc<RefCell<dyn Store>>;

/// State that can be rebuilt from its deltas, starting at any place up to [`Store::oldest`].
pub trait Store {
    /// Roughly how long the next delta is. Zero only if nothing has changed.
    fn pending_bytes(&self) -> usize;

    /// Has it set this flag whenever it gains pending bytes.
    fn report_changes_to(&mut self, flag: ChangeFlag);

    /// Writes what has changed since the last delta. The marker will be at `place`.
    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>);

    /// Applies a delta that was logged at `place`.
    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), DecodeError>;

    /// Makes the changes of another store's delta as its own: see [`StoreCopy`].
    fn copy_delta(&mut self, source: &mut CopySource, delta: &[u8]) -> Result<(), DecodeError>;

    /// Removes every entry, so that a copy can start again.
    fn clear(&mut self);

    /// Called after the last delta is applied, before the first change is made, and again after a copy.
    fn resume(&mut self) {}

    /// What it would take to log every live entry.
    fn live_bytes(&self) -> u64;

    /// About how much memory it takes.
    fn memory_bytes(&self) -> usize;

    /// The earliest place that a live entry depends on.
    fn oldest(&mut self) -> Option<u64>;

    /// Has the oldest entries go in the next delta, and says how many bytes that adds.
    fn renew_oldest(&mut self) -> usize;

    /// How many times the task's live state may be logged after an entry before it is renewed.
    fn patience(&self) -> u64;

    /// What its values are encoded with, if they can be of a job's own type.
    fn codec(&self) -> Option<&Codec> {
        None
    }

    /// Itself, if it is of the kind whose entries need not be in memory.
    fn as_arena(&mut self) -> Option<&mut BlockStore> {
        None
    }
}
