//! A leader applies what its followers have committed, without waiting for its own disk.
//!
//! The `raft` crate counts the leader towards a majority only once it has synced, but it also hands out no entry before
//! then. So the leader takes committed entries from its own tail, and they are passed over when Raft hands them out.
//!
//! Such a leader's state is ahead of its disk, and a power cut takes entries from it that it has answered. It then
//! returns like any replica that was behind. That is safe for three reasons:
//!
//! - Whatever counts copies goes by Raft's `matched` or `persisted`, and never by what is applied.
//! - The store puts nothing on disk before the writes that were queued ahead of it, and reads unsynced entries from memory.
//! - An entry that changes the group, the format or a disk's standing waits for the disk, with all that follow it.

use raft::eraftpb::Entry;
use tagline_store::DiskSpace;

use super::entry;
use crate::context::Context;
use crate::replica::Replica;

/// A leader waits for its disk once this part of [`Tuning::backlog_bytes`](crate::Tuning::backlog_bytes) is unsynced.
/// Otherwise the queue in front of a disk that stays slow would grow without end.
const UNSYNCED_DIVISOR: usize = 4;

impl Replica {
    /// The next entry to apply, if it has committed and need not wait for this disk.
    pub(super) fn next_early_entry(&self, cx: &Context) -> Option<&Entry> {
        let (log, applied) = (&self.log, self.log.applied);
        let is_steady = || {
            log.is_confirmed()
                && self.leading_term() == Some(log.term())
                && self.is_caught_up()
                // A move may not end before the leader's disk has all that it has applied.
                && log.state.members.joint.is_none()
                && self.writes.unsynced_bytes() <= cx.tuning.backlog_bytes / UNSYNCED_DIVISOR
                // A full disk saves trims ahead of its log, since that is how it makes room.
                && cx.store.space() == DiskSpace::Plenty
        };
        if applied.index >= log.committed() + u64::from(cx.applies_uncommitted) || !is_steady() {
            return None;
        }
        log.raft.store().after(applied.index).next().filter(|it| entry::may_apply_unsynced(it))
    }

    /// Applies all such entries. True if there were any. One that makes no sense is left for Raft to hand out.
    pub(super) fn apply_early(&mut self, cx: &mut Context) -> bool {
        let before = self.log.applied;
        while self.next_early_entry(cx).cloned().is_some_and(|entry| self.apply(&entry, cx)) {}
        self.log.applied != before
    }

    /// Whether it leads, and has applied entries that its own disk may lack.
    pub fn is_ahead_of_disk(&self) -> bool {
        self.leadership.is_some() && self.log.applied.index > self.log.persisted()
    }
}
