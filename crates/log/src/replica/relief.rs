//! The way out for a follower whose disk has no room at all.
//!
//! A shard takes appends while most of its disks have room, so one of them can fill to the brim.
//! That replica cannot store the entries that carry trims, and so would never apply them. Instead
//! it asks for the leader's trim points, which are committed, and gives its store those at once.

use super::Replica;
use super::message::Message;
use crate::node::Context;
use crate::store::LogEnd;
use crate::{NodeId, Spaces, Stamp, Tag};

/// How often a replica asks, while its disk refuses writes.
const ASK_TICKS: u64 = 100;

impl Replica {
    pub(super) fn ask_for_trims(&self, cx: &mut Context) {
        if cx.store.is_stuck()
            && cx.ticks.is_multiple_of(ASK_TICKS)
            && let Some(leader) = self.leader().filter(|&leader| leader != cx.me)
        {
            self.send(leader, Message::WantTrims, cx);
        }
    }

    pub(super) fn serve_trims(&self, peer: NodeId, cx: &mut Context) {
        let points = self.state.tags.extents().map(|(tag, trimmed, _)| (tag, trimmed));
        let trims = points.filter(|&(_, trimmed)| trimmed > Stamp::ZERO).collect();
        let retired = self.state.tags.retired().clone();
        self.send(peer, Message::Trims { applied: self.applied, trims, retired }, cx);
    }

    /// The store is then ahead of the state, just as after copying from a peer that has trimmed.
    pub(super) fn handle_trims(
        &mut self,
        applied: LogEnd,
        trims: Vec<(Tag, Stamp)>,
        retired: &Spaces,
        cx: &mut Context,
    ) {
        self.copier.trusted_from = self.copier.trusted_from.max(applied);
        trims.into_iter().for_each(|(tag, through)| cx.store.trim(self.shard, tag, through));
        cx.store.retire(self.shard, retired);
    }
}
