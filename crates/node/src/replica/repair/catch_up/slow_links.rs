//! What keeps a copy going when a state or a page takes long to cross the link.
//!
//! A leader sends its snapshot again until it hears that it has arrived, since pages would otherwise
//! queue behind the repeats. A request is waited for longer while its answer may be arriving, but not
//! for ever: what arrives may be for another shard. Both are only hints.
//!
//! The wait doubles with each request that times out, in case the peers are only slow. A peer that
//! has said nothing since its last request gets only the shortest wait, or those that are gone would
//! keep a copy from those that could serve it.

use tagline_log::NodeId;

use super::{PATIENCE_TICKS, PendingSnapshot, ReplicaFetcher};
use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;

/// How often a follower tells its leader that it has the snapshot.
const CONFIRM_TICKS: u64 = 10;
/// For how long after a request its wait can be prolonged. Doubles while no page comes.
const LONGEST_WAIT_TICKS: u64 = 3000;

impl ReplicaFetcher {
    /// Notes that a request has just gone to `peer`.
    pub(super) fn begin_wait(&mut self, peer: NodeId, cx: &mut Context) {
        let previous = self.asked_ticks.insert(peer, cx.ticks);
        let is_silent = previous.is_some_and(|tick| cx.silence_ticks(peer) > cx.ticks - tick);
        (self.asked, self.is_asked_silent) = (Some(peer), is_silent);
        self.wait_ticks = PATIENCE_TICKS << if is_silent { 0 } else { self.timeouts.min(4) };
        // Followers seldom hear each other, and one whose disk is slow must not pass for gone.
        if is_silent || self.timeouts > 0 {
            cx.ask_for_echo(peer);
        }
    }
}

impl Replica {
    /// Something long is arriving from `peer`, which may be the page that was asked for.
    pub fn await_copy(&mut self, peer: NodeId, cx: &Context) {
        let copier = &mut self.copier;
        let Some(asked_tick) = copier.asked_ticks.get(&peer) else { return };
        let deadline = asked_tick + (LONGEST_WAIT_TICKS << copier.timeouts.min(4));
        if copier.request.is_some() && copier.asked == Some(peer) && cx.ticks < deadline {
            copier.wait_ticks = copier.wait_ticks.max(PATIENCE_TICKS);
        }
    }

    pub(in crate::replica) fn confirm_snapshot(&self, cx: &mut Context) {
        if let Some(PendingSnapshot { sender, term: Some(term), .. }) = self.copier.offer
            && cx.ticks.is_multiple_of(CONFIRM_TICKS)
            && self.standing.is_cleared()
        {
            self.send(sender, Message::HasSnapshot(term), cx);
        }
    }
}
