//! What keeps a copy going when a state or a page takes long to cross the link.
//!
//! A leader sends its snapshot again until it hears that it has arrived, since pages would otherwise
//! queue behind the repeats. A request is waited for longer while its answer may be arriving, but not
//! for ever: what arrives may be for another shard. Both are only hints.

use super::{Offer, PATIENCE_TICKS};
use crate::NodeId;
use crate::node::Context;
use crate::replica::Replica;
use crate::replica::message::Message;

/// How often a follower tells its leader that it has the snapshot.
const CONFIRM_TICKS: u64 = 10;
/// For how long after a request its wait can be prolonged. Doubles while no page comes.
const LONGEST_WAIT_TICKS: u64 = 3000;

impl Replica {
    /// Something long is arriving from `peer`, which may be the page that was asked for.
    pub fn await_copy(&mut self, peer: NodeId, cx: &Context) {
        let copier = &mut self.copier;
        let deadline = copier.asked_tick + (LONGEST_WAIT_TICKS << copier.timeouts.min(4));
        if copier.request.is_some() && copier.asked == Some(peer) && cx.ticks < deadline {
            copier.wait_ticks = copier.wait_ticks.max(PATIENCE_TICKS);
        }
    }

    pub(in crate::replica) fn confirm_snapshot(&self, cx: &mut Context) {
        if let Some(Offer { sender, term: Some(term), .. }) = self.copier.offer
            && cx.ticks.is_multiple_of(CONFIRM_TICKS)
            && self.standing.is_cleared()
        {
            self.send(sender, Message::HasSnapshot(term), cx);
        }
    }
}
