//! State: kept in memory or in a local cache, and made durable by the deltas that ride in markers.
//!
//! There is no separate snapshot. Every live entry has been written whole at some *place* in the
//! task's changelog (a count of bytes from its start), so the changelog from the oldest such place
//! is the snapshot. The [`Changelog`] keeps that stretch short by having the oldest entries
//! written again, a few with each marker.

mod age;
mod agenda;
mod arena;
mod cache;
mod changelog;
mod dropped;
mod expiring;
mod expiring_lists;
mod floor;
mod index;
mod key_batch;
mod keys;
mod lookup;
mod memory;
mod overflow;
mod queues;
mod slots;
mod table;
mod view;

use std::cell::RefCell;
use std::rc::Rc;

pub(crate) use age::{Age, Grace, Moment};
pub(crate) use agenda::Agenda;
pub(crate) use arena::{Arena, ExpireBy};
pub use cache::CacheFile;
pub(crate) use cache::UnnamedFile;
pub(crate) use changelog::{Changelog, Fetch};
pub(crate) use dropped::dropped_store;
pub use expiring::Expiring;
pub(crate) use expiring_lists::ExpiringLists;
pub(crate) use floor::{Floor, Offer, OfferKey};
pub(crate) use key_batch::KeyBatch;
pub use keys::Keys;
pub use lookup::Lookup;
pub(crate) use memory::Unavailable;
pub use memory::{Budget, Memory, Sizes};
pub(crate) use overflow::Evictor;
pub use queues::Queues;
pub use table::Table;
pub(crate) use view::{Shown, View, Viewer};

use crate::encoding::Misfit;
use crate::schema::Codec;

/// A store, as both its operator and the task's changelog hold it.
pub(crate) type SharedStore = Rc<RefCell<dyn Store>>;

/// State that can be rebuilt from its deltas, starting at any place up to [`Store::oldest`].
pub(crate) trait Store {
    /// Roughly how long the next delta is. Zero only if nothing has changed.
    fn pending_bytes(&self) -> usize;

    /// Writes what has changed since the last delta. The marker will be at `place`.
    fn write_delta(&mut self, place: u64, out: &mut Vec<u8>);

    /// Applies a delta that was logged at `place`.
    fn apply(&mut self, place: u64, delta: &[u8]) -> Result<(), Misfit>;

    /// Called after the last delta is applied, before the first change is made.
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
    fn as_arena(&mut self) -> Option<&mut Arena> {
        None
    }
}
