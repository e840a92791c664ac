//! A replica's own part in what its leader knows of the [copies](super::copies).
//!
//! A replica is *whole* if its disk has every slice that its state retains. It is not while it is damaged, or has
//! accepted a snapshot without its slices, as it does when it is far behind or its
//! [disk is full](crate::replica::disk_full::admission).

use tagline_log::NodeId;

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::rejoin::poll::RejoinState;

/// How often a follower says that it has deferred a copy.
const REPORT_TICKS: u64 = 5;

/// A replica that is halted at an entry keeps all later ones in its log, which is as good.
fn report_while_halted(
    leader: NodeId,
    log: &ReplicatedLog,
    links: &PeerLinks,
    rejoin: &RejoinState,
    cx: &mut Context,
) {
    let members = log.members_through(log.committed().min(log.persisted()));
    if members.joint.is_some() && rejoin.is_cleared() && cx.store.is_whole(log.shard) {
        links.send(leader, Message::Whole(members.changes), cx);
    }
}

impl Replica {
    pub(crate) fn tick_wholeness(&mut self, cx: &mut Context) {
        if self.log.has_deferred_copy() && cx.store.is_whole(self.log.shard) {
            self.log.set_deferred_copy(false, cx);
        }
        let Some(leader) = self.log.leader().filter(|&leader| leader != cx.me) else { return };
        let is_due = cx.ticks.is_multiple_of(REPORT_TICKS);
        if is_due && self.log.has_deferred_copy() {
            self.links.send(leader, Message::Deferring, cx);
        } else if is_due && self.log.undecodable().is_some() {
            report_while_halted(leader, &self.log, &self.links, &self.rejoin, cx);
        } else if self.log.state.members.joint.is_some() && self.is_whole(cx) {
            self.links.send(leader, Message::Whole(self.log.state.members.changes), cx);
        }
    }

    /// Whether its disk has every slice that its state retains.
    pub(crate) fn is_whole(&self, cx: &Context) -> bool {
        self.is_caught_up()
            && self.log.applied.index <= self.log.persisted()
            && cx.store.is_whole(self.log.shard)
    }

    /// Tells a follower that copies to hurry, if most of the voters are copying too or are out of reach.
    pub(crate) fn handle_deferring(&mut self, follower: NodeId, cx: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let has_copy = |node| match node == cx.me {
            true => !self.log.has_deferred_copy(),
            false => {
                !self.follower_watch.is_out_of_reach(node, cx)
                    && node != follower
                    && !leadership.copies.is_backfilling(node)
                    && !leadership.copies.has_snapshot(node)
            }
        };
        if !self.log.state.members.is_quorum(has_copy) {
            self.links.send(follower, Message::Hurry(leadership.term), cx);
        }
    }
}
