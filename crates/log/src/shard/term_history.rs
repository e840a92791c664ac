//! Which leaders wrote a shard's log, so that two histories of one shard can be told apart.
//!
//! Raft compares logs by term and index. That is sound only while no term has two leaders, and a
//! restore from a backup uses terms again. So each leader puts a random id in the first entry of its
//! term. It appends nothing more until that entry has committed, so a term with a second entry is
//! *confirmed*: every log that ends in that term or a later one must have its first entry.

use serde::{Deserialize, Serialize};

use crate::position::{CommitPoint, LogEnd};

/// How many terms are remembered. A replica from before them is copied anew.
const KEPT_TERMS: usize = 4096;

/// The first entry of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermStart {
    /// Raft's number for the term.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
    /// None if the entry could not be decoded.
    pub id: Option<u32>,
}

/// The latest terms that have entries in a log, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermHistory(Vec<TermStart>);

/// The little that a peer needs to know of a log to check it against its own.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TermSummary {
    applied: LogEnd,
    confirmed: Option<TermStart>,
    last: Option<TermStart>,
}

impl TermStart {
    fn may_be(self, other: Self) -> bool {
        (self.term, self.index) == (other.term, other.index)
            && self.id.zip(other.id).is_none_or(|(own, others)| own == others)
    }
}

impl TermHistory {
    /// Adds the newest term, and forgets the oldest if there are too many.
    pub fn push(&mut self, start: TermStart) {
        if self.0.len() >= KEPT_TERMS {
            self.0.remove(0);
        }
        self.0.push(start);
    }

    /// The term of the entry at `index`, if the log has one there and remembers its term.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        let later = self.0.partition_point(|start| start.index <= index);
        self.0[..later].last().map(|start| start.term)
    }

    /// Names `end`, which is the last entry of a state with this lineage.
    pub fn name(&self, end: LogEnd) -> CommitPoint {
        CommitPoint { end, term_id: self.0.last().and_then(|last| last.id) }
    }

    /// Whether a state with this lineage, as of `applied`, neither includes `entry` nor ever will.
    pub fn rules_out(&self, applied: LogEnd, entry: CommitPoint) -> bool {
        if applied.index < entry.end.index && applied.term != entry.end.term {
            return applied.term > entry.end.term;
        }
        self.0.iter().rfind(|start| start.index <= entry.end.index).is_some_and(|&start| {
            !start.may_be(TermStart { term: entry.end.term, id: entry.term_id, ..start })
        })
    }

    /// Whether `entry` is from before the terms that it remembers, and so may be of another history.
    pub fn has_forgotten(&self, entry: CommitPoint) -> bool {
        self.0.len() >= KEPT_TERMS && (1..self.0[0].index).contains(&entry.end.index)
    }

    /// The outline of a log with these terms, which is applied up to `applied` and ends at `end`.
    pub fn outline(&self, applied: LogEnd, end: LogEnd) -> TermSummary {
        let mut next_index = end.index.saturating_add(1);
        let confirmed = self.0.iter().rev().copied().find(|start| {
            std::mem::replace(&mut next_index, start.index).saturating_sub(start.index) > 1
        });
        TermSummary { applied, confirmed, last: self.0.last().copied() }
    }

    /// Whether this log, of which `own` is the outline, and the other cannot both have come from
    /// one history. Some conflicts show from one side only, so both replicas must check.
    pub fn conflicts_with(&self, own: &TermSummary, other: &TermSummary) -> bool {
        let (Some(first), Some(last)) = (self.0.first(), self.0.last()) else { return false };
        let is_remembered = |term| first.index == 1 || term >= first.term;
        let start_of = |term| self.0.iter().find(|start| start.term == term);

        let lacks_a_confirmed_term = other.confirmed.is_some_and(|theirs| {
            theirs.term <= last.term
                && is_remembered(theirs.term)
                && !start_of(theirs.term).is_some_and(|ours| ours.may_be(theirs))
        });
        let has_another_leader = (other.last)
            .is_some_and(|theirs| start_of(theirs.term).is_some_and(|ours| !ours.may_be(theirs)));
        let committed = own.applied.index.max(own.confirmed.map_or(0, |start| start.index));
        let has_committed_otherwise = other.applied.index <= committed
            && (self.0.iter().rfind(|start| start.index <= other.applied.index))
                .is_some_and(|start| start.term != other.applied.term);
        // The entries that have committed never go back in term.
        let has_ended_their_term_sooner = own.confirmed.is_some_and(|ours| {
            ours.term > other.applied.term && ours.index <= other.applied.index
        });
        lacks_a_confirmed_term
            || has_another_leader
            || has_committed_otherwise
            || has_ended_their_term_sooner
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log, as the term and its leader's id for each entry, and how many entries are applied.
    type Log<'a> = (&'a [(u64, u32)], u64);

    fn conflict(one: Log, other: Log) -> bool {
        let describe = |(entries, applied): Log| {
            let mut lineage = TermHistory::default();
            for (index, &(term, id)) in (1..).zip(entries) {
                if lineage.0.last().is_none_or(|last| last.term != term) {
                    lineage.push(TermStart { term, index, id: Some(id) });
                }
            }
            let at = |index: u64| {
                let term = index.checked_sub(1).map_or(0, |nth| entries[nth as usize].0);
                LogEnd { term, index }
            };
            let outline = lineage.outline(at(applied), at(entries.len() as u64));
            (lineage, outline)
        };
        let (one, other) = (describe(one), describe(other));
        one.0.conflicts_with(&one.1, &other.1) || other.0.conflicts_with(&other.1, &one.1)
    }

    const A: (u64, u32) = (1, 10);

    #[test]
    fn logs_that_raft_allows_do_not_conflict() {
        assert!(!conflict((&[], 0), (&[A, A, (2, 20), (2, 20)], 4)));
        assert!(!conflict((&[A, A, A, A], 2), (&[A, A, (2, 20), (2, 20)], 4)));
        // Figure 8 of the Raft paper: an entry of term 1 commits in term 3, past a leader of term 2.
        assert!(!conflict((&[A, A, A], 3), (&[A, A, (2, 20)], 2)));
    }

    #[test]
    fn an_entry_of_another_history_is_ruled_out_or_known_to_be_forgotten() {
        let foreign = CommitPoint { end: LogEnd { term: 2, index: 25 }, term_id: Some(99) };
        let mut lineage = TermHistory::default();
        for term in 1..2 * KEPT_TERMS as u64 {
            lineage.push(TermStart { term, index: 10 * term, id: Some(0) });
            let is_ruled_out = lineage.rules_out(LogEnd { term, index: 10 * term + 9 }, foreign);
            assert!(term == 1 || is_ruled_out != lineage.has_forgotten(foreign), "{term}");
        }
    }

    #[test]
    fn two_leaders_of_one_term_conflict() {
        assert!(conflict((&[A, A, (2, 20)], 0), (&[A, A, (2, 21)], 0)));
    }

    #[test]
    fn a_later_term_that_lacks_a_confirmed_one_conflicts_although_nothing_is_applied() {
        assert!(conflict((&[A, A, (2, 20), (2, 20)], 0), (&[A, A, (9, 90), (9, 90)], 0)));
    }

    #[test]
    fn entries_applied_beyond_the_end_of_their_term_conflict() {
        assert!(conflict((&[A, A, (2, 20), (2, 20)], 0), (&[A, A, A, A, A, A], 6)));
        assert!(conflict((&[A, A, (2, 20)], 3), (&[A, A, A], 3)));
    }
}
