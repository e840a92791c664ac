//! The format that a task knows its cluster to use.

use std::cell::Cell;
use std::rc::Rc;

/// Says whether an operator may store or send what a format has added. Until then, a worker of the last release may
/// take the task over. A worker can be late to hear of a new format, so an operator must heed whatever it finds.
#[doc(hidden)]
#[derive(Clone, Default)]
pub struct ClusterFormat(Rc<Cell<u32>>);

impl ClusterFormat {
    /// Whether the cluster is known to use this format or a later one.
    #[inline]
    pub fn has(&self, format: u32) -> bool {
        self.0.get() >= format
    }

    pub(crate) fn raise(&self, format: u32) {
        self.0.set(self.0.get().max(format));
    }
}
