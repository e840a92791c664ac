//! What becomes of the entries that a replica has not applied, when it is offered a snapshot.
//!
//! The snapshot's terms show which of them have committed, and which never will. Both kinds are dealt with before any
//! slice is copied. A recovery from this replica takes all of its entries for committed, and must not find a dead
//! one beside slices of the history that replaced it.

use tagline_log::LogEnd;
use tagline_log::shard::TermHistory;

use crate::context::Context;
use crate::replica::Replica;
use crate::replica::log::start_raft;

impl Replica {
    /// Applies those entries of its own log that a snapshot shows to have committed. It may be one of
    /// the only majority that has them, and the snapshot is about to replace its log.
    pub(super) fn apply_entries_under(
        &mut self,
        lineage: &TermHistory,
        end: LogEnd,
        cx: &mut Context,
    ) {
        let raft_log = &self.log.raft.raft.raft_log;
        let shared = (raft_log.committed + 1..=raft_log.last_index().min(end.index))
            .rev()
            .find_map(|index| {
                let term =
                    lineage.term_at(index).filter(|&term| raft_log.match_term(index, term))?;
                Some(LogEnd { term, index })
            });
        if let Some(shared) = shared.filter(|_| self.log.halted.is_none()) {
            self.log.note_commit(shared);
            while self.log.raft.has_ready() {
                self.handle_ready(cx);
            }
        }
    }

    /// Deletes the entries that are left after that, if the snapshot has others in their place. False if it must wait
    /// for its disk first. The snapshot will be offered again.
    pub(super) fn discard_dead_entries(
        &mut self,
        lineage: &TermHistory,
        end: LogEnd,
        cx: &mut Context,
    ) -> bool {
        let (raft_log, next) = (&self.log.raft.raft.raft_log, self.log.committed() + 1);
        let is_dead = next <= raft_log.last_index().min(end.index)
            && lineage.term_at(next).is_some_and(|term| !raft_log.match_term(next, term));
        if !is_dead || self.log.halted.is_some() {
            return true;
        }
        self.drop_uncommitted(cx)
    }

    /// Stops leading, applies what has committed, and deletes all later entries. False if it cannot apply them yet.
    pub(crate) fn drop_uncommitted(&mut self, cx: &mut Context) -> bool {
        self.log.step_down();
        while self.log.raft.has_ready() {
            self.handle_ready(cx);
        }
        self.follow_role(cx);
        let log = &mut self.log;
        if log.applied.index < log.committed() || log.halted.is_some() {
            return false;
        }
        tracing::info!(shard = %log.shard, after = log.applied.index, "discarding entries that have not committed");
        self.writes.forget_rounds();
        cx.store.reset(log.shard, log.checkpoint());
        log.raft = start_raft(log.applied, log.ballot.0, &log.state, Vec::new(), cx);
        true
    }
}
