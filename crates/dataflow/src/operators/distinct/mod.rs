//! Windows whose aggregates hold sets of distinct values.
//!
//! An aggregate is logged whole whenever it changes, so its sets must stay small. A pane with large sets is therefore
//! shuffled before it closes, and the receiver keeps each value as an entry of its own, in an
//! [annex](crate::graph::annex).

mod early_panes;
mod sessions;
mod windows;

use std::rc::Rc;

pub(super) use early_panes::EarlyPanes;
pub(super) use sessions::SessionValues;
pub(super) use windows::WindowValues;

/// An aggregate's sets are large once they take more than this.
const MAX_SET_BYTES: usize = 4 << 10;
/// Each value is stored with its key, so the sets of a larger key are large so many times sooner.
const USUAL_KEY_BYTES: usize = 128;

fn key_bytes(key: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(key).unwrap_or(0)
}

pub(super) fn is_large<A, V>(
    sets: &Sets<A, V>,
    key: &impl serde::Serialize,
    aggregate: &A,
) -> bool {
    sets.size_bytes(aggregate) > MAX_SET_BYTES / (1 + key_bytes(key) / USUAL_KEY_BYTES)
}

/// How a window gets at the sets in an aggregate `A`, whose values are of type `V`.
#[doc(hidden)]
pub trait DistinctSets<A, V> {
    /// About how large they are. It is zero only if they are empty.
    fn size_bytes(&self, aggregate: &A) -> usize;

    /// Empties them.
    fn take(&self, aggregate: &mut A) -> Vec<V>;

    /// Adds a value that is known to be new to an aggregate whose sets are empty, and are to stay so.
    fn count(&self, aggregate: &mut A, value: &V);
}

pub(super) type Sets<A, V> = Rc<dyn DistinctSets<A, V>>;
