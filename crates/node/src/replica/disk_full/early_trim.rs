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
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;

/// How often trim points are asked for, or sent unasked.
const PERIOD_TICKS: u64 = 100;

pub(crate) fn serve_trims(peer: NodeId, log: &ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
    let points = log.state.tags.extents().map(|(tag, trimmed, _)| (tag, trimmed));
    let trims = points.filter(|&(_, trimmed)| trimmed > Stamp::ZERO).collect();
    let retired = log.state.tags.retired().clone();
    let applied = log.state.lineage.name(log.applied);
    links.send(peer, Message::Trims { applied, trims, retired }, cx);
}

impl Replica {
    pub(crate) fn tick_relief(&mut self, cx: &mut Context) {
        if !cx.ticks.is_multiple_of(PERIOD_TICKS) {
            return;
        }
        for follower in std::mem::take(&mut self.disk_admission.left_behind) {
            serve_trims(follower, &self.log, &self.links, cx);
        }
        if (cx.store.is_stuck() || self.is_copy_out_of_room(cx))
            && let Some(leader) = self.log.leader().filter(|&leader| leader != cx.me)
        {
            self.links.send(leader, Message::WantTrims { past: self.history.past() }, cx);
        }
    }

    /// The store is then ahead of the state, just as after copying from a peer that has trimmed.
    pub(crate) fn handle_trims(
        &mut self,
        applied: CommitPoint,
        trims: Vec<(Tag, Stamp)>,
        retired: &Spaces,
        cx: &mut Context,
    ) {
        self.fetcher.expect_entry(applied, &mut self.log, cx);
        trims.into_iter().for_each(|(tag, through)| cx.store.trim(self.log.shard, tag, through));
        cx.store.retire(self.log.shard, retired);
    }
}
