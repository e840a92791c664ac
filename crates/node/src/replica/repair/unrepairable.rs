//! Damage that no peer can mend.
//!
//! A peer that is asked for slices which it needs itself says so. They count as lost only while that
//! is the last answer of every node that may have a copy: one that is silent may have the only one.
//! The replica goes on asking, and nothing is given up before an operator
//! [accepts the loss](Command::AcceptLoss).
//!
//! A damaged range is only a bound on what was lost, and may have intact slices. So a replica says
//! that it lacks a range only when it has searched its own store for those, and has found none.

use tagline_log::{Command, NodeId, OffsetGaps, Operation, SliceRange, Stamp, Tag};
use tagline_store::Page;

use super::catch_up::{MissingRange, ReplicaFetcher};
use crate::context::Context;
use crate::interface::ReadPurpose;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::backfill::Backfill;

/// How many lost ranges a status names.
const MOST_REPORTED: usize = 1000;

/// How far the search for intact slices within a damaged range has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Search {
    /// A peer will probably supply the whole range.
    Needless,
    Due,
    Running,
    FoundNone,
}

impl MissingRange {
    /// What a repair has yet to fetch.
    fn rest(&self) -> SliceRange {
        let (tag, after) = self.tags[0];
        SliceRange { tag, after, through: self.through }
    }

    /// Whether the store has none of what is wanted. If that is not known, it will be found out.
    fn check_lack(&mut self) -> bool {
        if self.damaged_after.is_some() && self.search == Search::Needless {
            self.search = Search::Due;
        }
        matches!(self.search, Search::Needless | Search::FoundNone)
    }
}

/// The parts of `range` that may be lost, given the first page of what is intact in it.
fn remains_in_doubt(range: SliceRange, page: &Page, gaps: &OffsetGaps) -> Vec<(Stamp, Stamp)> {
    let marks = Vec::from_iter(page.slices.iter().map(|slice| slice.mark));
    let (first, last) = (marks[0], marks[marks.len() - 1]);
    let holes = marks.windows(2).filter(|pair| gaps.skip(pair[0].end_offset()) != pair[1].offset);
    let mut parts = Vec::from_iter(holes.map(|pair| (pair[0].stamp, pair[1].stamp.previous())));
    if first.offset > gaps.skip(0) {
        parts.insert(0, (range.after, first.stamp.previous()));
    }
    // The next page must overlap this one, to show that nothing is missing between them.
    let has_more = page.through < range.through && marks.len() > 1;
    parts.push((if has_more { last.stamp.previous() } else { last.stamp }, range.through));
    parts
}

/// Whether a page is just two slices whose offsets do not join, although no stamp lies between them. A recovery can
/// leave such a pair, one from each history. No search can narrow that down, so neither counts as intact.
fn is_contradiction(page: &Page, gaps: &OffsetGaps) -> bool {
    matches!(&page.slices[..], [first, second]
        if second.mark.stamp.previous() == first.mark.stamp
            && gaps.skip(first.mark.end_offset()) != second.mark.offset)
}

impl ReplicaFetcher {
    /// The answer to a request for one tag's next slices, if it has yet to fetch them itself.
    fn tell_of_lack(&mut self, id: u64, tags: &[(Tag, Stamp)]) -> Option<Message> {
        let &[(tag, after)] = tags else { return None };
        let covers = |want: &&mut MissingRange| {
            let found = want.tags.binary_search_by_key(&tag, |it| it.0);
            found.is_ok_and(|at| (want.tags[at].1..want.through).contains(&after))
        };
        let covering = self.wants.iter_mut().filter(covers);
        let through = covering.filter_map(|it| it.check_lack().then_some(it.through)).max()?;
        Some(Message::Lacks { id, through })
    }

    pub fn handle_lack(&mut self, peer: NodeId, id: u64, through: Stamp) {
        if let Some((at, _)) = self.finish(id) {
            let want = &mut self.wants[at];
            want.lacked_by.insert(peer, through);
            want.check_lack();
            self.move_on(peer);
        }
    }

    /// The peer has restarted, perhaps on a disk that has more.
    pub fn forget_lacks_of(&mut self, peer: NodeId) {
        self.wants.iter_mut().for_each(|want| _ = want.lacked_by.remove(&peer));
    }

    pub(crate) fn lost_slices(&self, log: &ReplicatedLog, cx: &Context) -> Vec<SliceRange> {
        let holders = log.possible_holders(cx);
        let lost = |want: &MissingRange| {
            let (tag, after) = want.tags[0];
            let mut lacks = holders.iter().map(|node| want.lacked_by.get(node));
            let through = lacks.try_fold(want.through, |least, it| Some(least.min(*it?)))?;
            Some(SliceRange { tag, after, through })
        };
        let repairs = self.wants.iter().filter(|want| want.search == Search::FoundNone);
        let mut ranges = Vec::from_iter(repairs.filter_map(lost));
        ranges.sort_unstable();
        ranges.truncate(MOST_REPORTED);
        ranges
    }

    /// Narrows the store's gaps to what stalled repairs still lack. Nothing in a gap is served, and
    /// a peer that is not as far could otherwise neither fetch the difference nor prove it lost.
    pub(crate) fn narrow_stalled_repairs(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        if cx.store.has_pending_imports(log.shard) {
            return;
        }
        for want in self.wants.iter_mut().filter(|want| want.search == Search::FoundNone) {
            let rest = want.rest();
            if let Some(after) = want.damaged_after.filter(|&after| after < rest.after)
                && cx.store.fill_gap(log.shard, SliceRange { after, ..rest }, rest.after)
            {
                want.damaged_after = Some(rest.after);
            }
        }
    }

    /// Starts to search one damaged range, if any needs that.
    pub(crate) fn search_damage(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        let is_running = self.wants.iter().any(|want| want.search == Search::Running);
        if self.damaged() == 0 || is_running || cx.store.has_pending_imports(log.shard) {
            return;
        }
        if log.possible_holders(cx).is_empty() {
            self.wants.iter_mut().for_each(|want| _ = want.check_lack());
        }
        if let Some(want) = self.wants.iter_mut().find(|want| want.search == Search::Due) {
            want.search = Search::Running;
            let (range, bytes) = (want.rest(), cx.tuning.page_bytes);
            let ticket = cx.store.salvage(log.shard, want.tags[0], range.through, bytes);
            cx.await_store(ticket, log.shard, ReadPurpose::Salvage(range));
        }
    }

    /// Replaces a damaged range that has intact slices with the parts of it that are still in doubt.
    pub(crate) fn handle_salvage(
        &mut self,
        range: SliceRange,
        page: Option<Page>,
        log: &ReplicatedLog,
        cx: &mut Context,
    ) {
        let wants = &mut self.wants;
        let Some(at) = wants.iter().position(|want| want.search == Search::Running) else { return };
        let want = &mut wants[at];
        let is_current =
            want.rest() == range && cx.store.trimmed(log.shard, range.tag) <= range.after;
        let gaps = log.state.tags.gaps(range.tag, log.shard);
        match page.filter(|_| is_current).zip(want.damaged_after) {
            None => want.search = Search::Due,
            Some((page, _)) if page.slices.is_empty() || is_contradiction(&page, &gaps) => {
                want.search = Search::FoundNone
            }
            Some((page, damaged_after)) => {
                for (after, through) in remains_in_doubt(range, &page, &gaps) {
                    cx.store.condemn(log.shard, range.tag, after, through);
                }
                cx.store.mended(log.shard, range.tag, damaged_after, range.through);
                self.requests.end(wants.remove(at).and_then(|want| want.request));
            }
        }
    }

    /// Whether the operation would give up slices that some replica may have.
    pub(crate) fn is_unproven_loss(
        &self,
        operation: &Operation,
        log: &ReplicatedLog,
        cx: &Context,
    ) -> bool {
        let Operation::Command(Command::AcceptLoss(ranges)) = operation else { return false };
        let (lost, losses) = (self.lost_slices(log, cx), &log.state.losses);
        let is_repeat = |it: &SliceRange| losses.skip(it.tag, it.after) >= it.through;
        !ranges.iter().all(|it| lost.binary_search(it).is_ok() || is_repeat(it))
    }

    /// The first of the ranges that a replica which follows first has yet to fill.
    pub(crate) fn uncopied_slices(
        &self,
        log: &ReplicatedLog,
        backfill: &Backfill,
        cx: &Context,
    ) -> Vec<SliceRange> {
        let repairs = self.wants.iter().filter(|it| it.damaged_after.is_some());
        let repairs = repairs.filter(|_| log.is_backfilling()).map(MissingRange::rest);
        let mut ranges = Vec::from_iter(backfill.rest().chain(repairs));
        ranges.retain(|it| it.through > cx.store.trimmed(log.shard, it.tag));
        ranges.sort_unstable();
        ranges.truncate(MOST_REPORTED);
        ranges
    }

    /// Moves each repair past what has been trimmed or given up, and ends those that need no more.
    pub(crate) fn skip_needless_repairs(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        let (shard, state) = (log.shard, &log.state);
        self.wants.retain_mut(|want| {
            let Some(damaged_after) = want.damaged_after else { return true };
            let (tag, after) = want.tags[0];
            let next = state.losses.skip(tag, after.max(cx.store.trimmed(shard, tag)));
            if next == after {
                return true;
            }
            want.tags[0].1 = next;
            want.lacked_by.clear();
            self.requests.end(want.request);
            if next >= want.through {
                cx.store.mended(shard, tag, damaged_after, want.through);
            }
            next < want.through
        });
    }
}

impl Replica {
    /// The answer to a request for one tag's next slices, if this replica is known to lack them.
    pub(crate) fn tell_of_lack(
        &mut self,
        id: u64,
        tags: &[(Tag, Stamp)],
        cx: &Context,
    ) -> Option<Message> {
        // One that was wiped while it left the shard is never offered a snapshot. One that waits for its enrolment may
        // wait for these very slices. But its node's enrolled disk may have them, so it speaks only beside a leader that
        // has had them too.
        let counts = self.rejoin.is_cleared() && self.rejoin.is_enrolled()
            || self.rejoin.reports().any(|(_, it)| it.leads_with_all_copied)
                && !self.rejoin.is_enrolled();
        let has_nothing = |&(tag, after): &(Tag, Stamp)| {
            self.log.is_empty() && counts && cx.store.held_through(self.log.shard, tag) <= after
        };
        if matches!(tags, [only] if has_nothing(only)) {
            return Some(Message::Lacks { id, through: Stamp::MAX });
        }
        self.fetcher.tell_of_lack(id, tags)
    }
}
