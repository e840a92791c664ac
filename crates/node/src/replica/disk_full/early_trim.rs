//! The way out for a follower that has no room for the entries before a trim.
//!
//! A shard takes appends while a majority has [room](super::admission), so a follower can be left behind,
//! and other programs can fill its disk to the brim. That replica would never apply the trims that
//! free it. Instead it gets the leader's trim points, which are committed, and gives its store those
//! at once.

use tagline_log::{CommitPoint, NodeId, Spaces, Stamp, Tag};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;

/// How often trim points are asked for, or sent unasked.
const PERIOD_TICKS: u64 = 100;

impl Replica {
    pub(crate) fn tick_relief(&mut self, cx: &mut Context) {
        if !cx.ticks.is_multiple_of(PERIOD_TICKS) {
            return;
        }
        for follower in std::mem::take(&mut self.room.left_behind) {
            self.serve_trims(follower, cx);
        }
        if (cx.store.is_stuck() || self.is_copy_out_of_room(cx))
            && let Some(leader) = self.leader().filter(|&leader| leader != cx.me)
        {
            self.send(leader, Message::WantTrims { past: self.rejoin.past() }, cx);
        }
    }

    pub(crate) fn serve_trims(&self, peer: NodeId, cx: &mut Context) {
        let points = self.state.tags.extents().map(|(tag, trimmed, _)| (tag, trimmed));
        let trims = points.filter(|&(_, trimmed)| trimmed > Stamp::ZERO).collect();
        let retired = self.state.tags.retired().clone();
        let applied = self.state.lineage.name(self.applied);
        self.send(peer, Message::Trims { applied, trims, retired }, cx);
    }

    /// The store is then ahead of the state, just as after copying from a peer that has trimmed.
    pub(crate) fn handle_trims(
        &mut self,
        applied: CommitPoint,
        trims: Vec<(Tag, Stamp)>,
        retired: &Spaces,
        cx: &mut Context,
    ) {
        self.expect_entry(applied, cx);
        trims.into_iter().for_each(|(tag, through)| cx.store.trim(self.shard, tag, through));
        cx.store.retire(self.shard, retired);
    }
}
