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
}

impl Replica {
    /// The answer to a request for one tag's next slices, if this replica is known to lack them.
    pub(crate) fn tell_of_lack(
        &mut self,
        id: u64,
        tags: &[(Tag, Stamp)],
        cx: &Context,
    ) -> Option<Message> {
        // One that was wiped while it left the shard is never offered a snapshot.
        let has_nothing = |&(tag, after): &(Tag, Stamp)| {
            self.is_empty()
                && self.rejoin.is_cleared()
                && self.is_enrolled()
                && cx.store.held_through(self.shard, tag) <= after
        };
        if matches!(tags, [only] if has_nothing(only)) {
            return Some(Message::Lacks { id, through: Stamp::MAX });
        }
        self.copier.tell_of_lack(id, tags)
    }

    /// The other members, and the nodes that the shard is moving to or from, unless their disks are banned.
    pub(crate) fn possible_holders(&self, cx: &Context) -> Vec<NodeId> {
        let all = self.state.members.all().chain(cx.placement(self.shard).holders());
        let mut others = Vec::from_iter(all.filter(|&node| node != cx.me && !self.is_banned(node)));
        others.sort_unstable();
        others.dedup();
        others
    }

    pub(crate) fn lost_slices(&self, cx: &Context) -> Vec<SliceRange> {
        let holders = self.possible_holders(cx);
        let lost = |want: &MissingRange| {
            let (tag, after) = want.tags[0];
            let mut lacks = holders.iter().map(|node| want.lacked_by.get(node));
            let through = lacks.try_fold(want.through, |least, it| Some(least.min(*it?)))?;
            Some(SliceRange { tag, after, through })
        };
        let repairs = self.copier.wants.iter().filter(|want| want.search == Search::FoundNone);
        let mut ranges = Vec::from_iter(repairs.filter_map(lost));
        ranges.sort_unstable();
        ranges.truncate(MOST_REPORTED);
        ranges
    }

    /// Starts to search one damaged range, if any needs that.
    pub(crate) fn search_damage(&mut self, cx: &mut Context) {
        let is_running = self.copier.wants.iter().any(|want| want.search == Search::Running);
        if self.copier.damaged() == 0 || is_running || cx.store.has_pending_imports(self.shard) {
            return;
        }
        if self.possible_holders(cx).is_empty() {
            self.copier.wants.iter_mut().for_each(|want| _ = want.check_lack());
        }
        if let Some(want) = self.copier.wants.iter_mut().find(|want| want.search == Search::Due) {
            want.search = Search::Running;
            let (range, bytes) = (want.rest(), cx.tuning.page_bytes);
            let ticket = cx.store.salvage(self.shard, want.tags[0], range.through, bytes);
            cx.await_store(ticket, self.shard, ReadPurpose::Salvage(range));
        }
    }

    /// Replaces a damaged range that has intact slices with the parts of it that are still in doubt.
    pub(crate) fn handle_salvage(
        &mut self,
        range: SliceRange,
        page: Option<Page>,
        cx: &mut Context,
    ) {
        let wants = &mut self.copier.wants;
        let Some(at) = wants.iter().position(|want| want.search == Search::Running) else { return };
        let want = &mut wants[at];
        let is_current =
            want.rest() == range && cx.store.trimmed(self.shard, range.tag) <= range.after;
        match page.filter(|_| is_current).zip(want.damaged_after) {
            None => want.search = Search::Due,
            Some((page, _)) if page.slices.is_empty() => want.search = Search::FoundNone,
            Some((page, damaged_after)) => {
                let gaps = self.state.tags.gaps(range.tag, self.shard);
                for (after, through) in remains_in_doubt(range, &page, &gaps) {
                    cx.store.condemn(self.shard, range.tag, after, through);
                }
                cx.store.mended(self.shard, range.tag, damaged_after, range.through);
                self.copier.requests.end(wants.remove(at).and_then(|want| want.request));
            }
        }
    }

    /// Whether the operation would give up slices that some replica may have.
    pub(crate) fn is_unproven_loss(&self, operation: &Operation, cx: &Context) -> bool {
        let Operation::Command(Command::AcceptLoss(ranges)) = operation else { return false };
        let (lost, losses) = (self.lost_slices(cx), &self.state.losses);
        let is_repeat = |it: &SliceRange| losses.skip(it.tag, it.after) >= it.through;
        !ranges.iter().all(|it| lost.binary_search(it).is_ok() || is_repeat(it))
    }

    /// The first of the ranges that a replica which follows first has yet to fill.
    pub(crate) fn uncopied_slices(&self, cx: &Context) -> Vec<SliceRange> {
        let repairs = self.copier.wants.iter().filter(|it| it.damaged_after.is_some());
        let repairs = repairs.filter(|_| self.is_backfilling()).map(MissingRange::rest);
        let mut ranges = Vec::from_iter(self.backfill.rest().chain(repairs));
        ranges.retain(|it| it.through > cx.store.trimmed(self.shard, it.tag));
        ranges.sort_unstable();
        ranges.truncate(MOST_REPORTED);
        ranges
    }

    /// Moves each repair past what has been trimmed or given up, and ends those that need no more.
    pub(crate) fn skip_needless_repairs(&mut self, cx: &mut Context) {
        let (shard, state, copier) = (self.shard, &self.state, &mut self.copier);
        copier.wants.retain_mut(|want| {
            let Some(damaged_after) = want.damaged_after else { return true };
            let (tag, after) = want.tags[0];
            let next = state.losses.skip(tag, after.max(cx.store.trimmed(shard, tag)));
            if next == after {
                return true;
            }
            want.tags[0].1 = next;
            want.lacked_by.clear();
            copier.requests.end(want.request);
            if next >= want.through {
                cx.store.mended(shard, tag, damaged_after, want.through);
            }
            next < want.through
        });
    }
}
