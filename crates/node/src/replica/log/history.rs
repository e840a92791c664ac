//! Which history a log is of, for the [checks](crate::replica::rejoin::history_check) that keep histories apart.

use raft::StateRole;
use tagline_log::CommitPoint;
use tagline_log::shard::{TermHistory, TermSummary};

use super::ReplicatedLog;
use crate::context::Context;
use crate::replica::write::entry;

impl ReplicatedLog {
    /// Whether it leads, and the first entry of its term has committed. No other may precede that.
    pub fn is_confirmed(&self) -> bool {
        self.raft.raft.state == StateRole::Leader && self.raft.raft.commit_to_current_term()
    }

    /// The terms of its whole log, and its outline. A state that has diverged proves nothing.
    pub fn lineage(&self) -> (TermHistory, TermSummary) {
        if self.has_diverged() {
            return Default::default();
        }
        let (mut lineage, tail) = (self.state.lineage.clone(), self.raft.store());
        tail.term_starts_after(self.applied.term).for_each(|it| lineage.push(entry::start(it)));
        let outline = lineage.outline(self.applied, tail.end());
        (lineage, outline)
    }

    pub fn outline(&self) -> TermSummary {
        self.lineage().1
    }

    pub fn conflicts_with(&self, other: &TermSummary) -> bool {
        let (lineage, own) = self.lineage();
        lineage.conflicts_with(&own, other)
    }

    /// Notes on disk that slices up to `entry` are about to be kept. The store keeps writes in order.
    pub fn remember(&mut self, entry: CommitPoint, cx: &mut Context) {
        if self.ballot.0.committed.map_or(0, |known| known.end.index) < entry.end.index
            && !self.has_diverged()
        {
            self.ballot.0.committed = Some(entry);
            cx.store.set_ballot(self.shard, self.ballot.0);
        }
    }

    /// The last entry whose trims the store may have acted on. Unlike the end of a log that was
    /// reported in a poll, it has committed, so whoever waits for it does not wait in vain.
    pub fn newest_effect(&self) -> CommitPoint {
        let named = self.ballot.0.committed.filter(|it| it.end.index > self.applied.index);
        named.unwrap_or_else(|| self.state.lineage.name(self.applied))
    }

    pub fn has_entry(&self, entry: CommitPoint) -> bool {
        let end = self.end();
        end.index >= entry.end.index && !self.lineage().0.rules_out(end, entry)
    }
}
