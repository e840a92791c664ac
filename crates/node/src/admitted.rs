//! The account of what a node's leaders have admitted, and disks may know nothing of yet.

use std::iter::Sum;

/// The operations that leaders have admitted and not yet applied.
#[derive(Clone, Copy, Default)]
pub(crate) struct Admitted {
    /// These are in no entry yet.
    pub queued_bytes: u64,
    /// The leader's store knows of these, and a follower's may not.
    pub proposed_bytes: u64,
}

impl Sum for Admitted {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            queued_bytes: sum.queued_bytes + it.queued_bytes,
            proposed_bytes: sum.proposed_bytes + it.proposed_bytes,
        })
    }
}
