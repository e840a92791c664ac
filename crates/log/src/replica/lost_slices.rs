//! Damage that no peer can mend.
//!
//! A peer that is asked for slices which it needs itself says so. They count as lost only while that
//! is the last answer of every node that may have a copy: one that is silent may have the only one.
//! The replica goes on asking, and nothing is given up before an operator
//! [accepts the loss](Command::AcceptLoss).

use super::Replica;
use super::copier::{Copier, Want};
use super::message::Message;
use crate::node::Context;
use crate::{Command, NodeId, Operation, SliceRange, Stamp, Tag};

/// How many lost ranges a status names.
const MOST_REPORTED: usize = 1000;

impl Copier {
    /// The answer to a request for one tag's next slices, if it has yet to fetch them itself.
    pub fn tell_of_lack(&self, id: u64, tags: &[(Tag, Stamp)]) -> Option<Message> {
        let &[(tag, after)] = tags else { return None };
        let covers = |want: &&Want| {
            let found = want.tags.binary_search_by_key(&tag, |it| it.0);
            found.is_ok_and(|at| (want.tags[at].1..want.through).contains(&after))
        };
        let through = self.wants.iter().filter(covers).map(|want| want.through).max()?;
        Some(Message::Lacks { id, through })
    }

    pub fn handle_lack(&mut self, peer: NodeId, id: u64, through: Stamp) {
        if let Some(want) = self.wants.front_mut().filter(|_| self.request == Some(id)) {
            want.lacked_by.insert(peer, through);
            self.move_on();
        }
    }

    /// The peer has restarted, perhaps on a disk that has more.
    pub fn forget_lacks_of(&mut self, peer: NodeId) {
        self.wants.iter_mut().for_each(|want| _ = want.lacked_by.remove(&peer));
    }
}

impl Replica {
    /// The other members, and the nodes that the shard is moving to or from.
    pub(super) fn possible_holders(&self, cx: &Context) -> Vec<NodeId> {
        let all = self.state.members.all().chain(cx.placement(self.shard).holders());
        let mut others = Vec::from_iter(all.filter(|&node| node != cx.me));
        others.sort_unstable();
        others.dedup();
        others
    }

    pub(super) fn lost_slices(&self, cx: &Context) -> Vec<SliceRange> {
        let holders = self.possible_holders(cx);
        let lost = |want: &Want| {
            let (tag, after) = want.tags[0];
            let mut lacks = holders.iter().map(|node| want.lacked_by.get(node));
            let through = lacks.try_fold(want.through, |least, it| Some(least.min(*it?)))?;
            Some(SliceRange { tag, after, through })
        };
        let repairs = self.copier.wants.iter().filter(|want| want.damaged_after.is_some());
        let mut ranges = Vec::from_iter(repairs.filter_map(lost));
        ranges.sort_unstable();
        ranges.truncate(MOST_REPORTED);
        ranges
    }

    /// Whether the operation would give up slices that some replica may have.
    pub(super) fn is_unproven_loss(&self, operation: &Operation, cx: &Context) -> bool {
        let Operation::Command(Command::AcceptLoss(ranges)) = operation else { return false };
        let (lost, losses) = (self.lost_slices(cx), &self.state.losses);
        let is_repeat = |it: &SliceRange| losses.skip(it.tag, it.after) >= it.through;
        !ranges.iter().all(|it| lost.binary_search(it).is_ok() || is_repeat(it))
    }

    /// Moves each repair past what has been trimmed or given up, and ends those that need no more.
    pub(super) fn skip_needless_repairs(&mut self, cx: &mut Context) {
        let (shard, losses, copier) = (self.shard, &self.state.losses, &mut self.copier);
        let mut is_first = true;
        copier.wants.retain_mut(|want| {
            let is_asked_for = std::mem::take(&mut is_first);
            let Some(damaged_after) = want.damaged_after else { return true };
            let (tag, after) = want.tags[0];
            let next = losses.skip(tag, after.max(cx.store.trimmed(shard, tag)));
            if next == after {
                return true;
            }
            want.tags[0].1 = next;
            want.lacked_by.clear();
            copier.request.take_if(|_| is_asked_for);
            if next >= want.through {
                cx.store.mended(shard, tag, damaged_after, want.through);
            }
            next < want.through
        });
    }
}
