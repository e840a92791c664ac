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
pub(super) const MAX_SET_BYTES: usize = 4 << 10;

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
