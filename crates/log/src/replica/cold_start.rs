//! Marking in the log each place at which the cluster may have been restored from a backup.
//!
//! A restore restarts every replica. So the first to lead after one has never seen its shard at work
//! since its process started, which is not so after an ordinary failover. Such a leader marks its
//! first proposal as a *cold start*. It cannot tell a restore from a power cut, and need not.
//!
//! A cold start ends the instances of [bound](crate::Append::is_bound) writers. What they have in
//! memory may follow from records, of this shard or of any other, that no longer exist.

use super::Replica;

impl Replica {
    /// Notes whether a living leader has got past the proposal that it would have marked.
    pub(super) fn note_warmth(&mut self) {
        self.is_warm |= self.leader().is_some()
            && self.applied.term == self.raft.raft.term
            && self.state.has_proposal_in_term;
    }
}
