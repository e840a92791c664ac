//! Marking in the log each place at which the cluster may have been restored from a backup.
//!
//! A restore restarts every replica. So the first to lead after one has never seen its shard at work
//! since its process started, which is not so after an ordinary failover. Such a leader marks its
//! first proposal as a *cold start*. It cannot tell a restore from a power cut, and need not.
//!
//! A cold start ends the instances of [bound](tagline_log::Append::is_bound) writers. What they have in
//! memory may follow from records, of this shard or of any other, that no longer exist.
//!
//! A shard's very first proposal is a cold start too, since the shard may have been added after a
//! restore. Only the shards with which a cluster is founded are spared that.

use tagline_log::Stamp;

use crate::replica::log::ReplicatedLog;

pub(crate) struct ColdStart {
    /// Whether the replica has seen its shard at work since the node started.
    is_warm: bool,
    /// Whether this process made it, empty, when the cluster was created.
    is_original: bool,
}

impl ColdStart {
    pub fn new(is_original: bool) -> Self {
        Self { is_warm: false, is_original }
    }

    /// Whether it must mark its first proposal, if it takes the lead now.
    pub(crate) fn is_cold(&self, log: &ReplicatedLog) -> bool {
        let tail = log.raft.store();
        let unapplied = tail.end().index.saturating_sub(log.applied.index);
        let is_blank = log.state.last_stamp == Stamp::ZERO
            && unapplied <= tail.term_starts_after(log.applied.term).count() as u64;
        !(self.is_warm || self.is_original && is_blank)
    }

    /// Notes whether a living leader has got past the proposal that it would have marked.
    pub(crate) fn note_warmth(&mut self, log: &ReplicatedLog) {
        self.is_warm = self.is_warm
            || log.leader().is_some()
                && log.applied.term == log.term()
                && log.state.has_proposal_in_term;
    }
}
