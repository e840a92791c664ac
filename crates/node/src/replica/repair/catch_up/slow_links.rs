//! What keeps a copy going when a state or a page takes long to cross the link.
//!
//! A leader sends its snapshot again until it hears that it has arrived, since pages would otherwise
//! queue behind the repeats. A request is waited for longer while its answer may be arriving, but not
//! for ever: what arrives may be for another shard. Both are only hints.
//!
//! The wait doubles with each request that times out, in case the peers are only slow. A peer that
//! has said nothing since its last request gets only the shortest wait, or those that are gone would
//! keep a copy from those that could serve it.

use std::collections::BTreeMap;

use tagline_log::NodeId;

use super::PendingSnapshot;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message};
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::rejoin::poll::RejoinState;
use crate::replica::repair::catch_up::ReplicaFetcher;

/// How often a follower tells its leader that it has the snapshot.
const CONFIRM_TICKS: u64 = 10;
/// For how long after a request its wait can be prolonged. Doubles while no page comes.
const LONGEST_WAIT_TICKS: u64 = 3000;
/// When a request is taken for lost. Doubles while no page comes from peers that live.
const TIMEOUT_TICKS: u32 = 50;

/// The requests for pages that are out, and how long each is waited for.
#[derive(Default)]
pub(crate) struct PageRequests {
    out: BTreeMap<u64, PageRequest>,
    /// When each peer was last asked.
    asked_ticks: BTreeMap<NodeId, u64>,
    last_id: u64,
    timeouts: u32,
}

struct PageRequest {
    peer: NodeId,
    sent_tick: u64,
    /// Ticks until it is given up.
    wait_ticks: u32,
    /// Whether the peer had said nothing at all since a request that is over.
    is_peer_silent: bool,
}

impl PageRequests {
    /// A peer addresses a page to whichever incarnation it knows when the read ends, so requests are
    /// numbered on from the incarnation: an earlier one's page must not pass for this one's.
    pub fn new(incarnation: Incarnation) -> Self {
        Self { last_id: incarnation.0 / 2, ..Self::default() }
    }

    pub fn count(&self) -> usize {
        self.out.len()
    }

    pub fn is_out(&self, id: Option<u64>) -> bool {
        id.is_some_and(|id| self.out.contains_key(&id))
    }

    pub fn next_id(&self) -> u64 {
        self.last_id + 1
    }

    /// Notes that the request with the next id has just gone to `peer`.
    pub fn begin(&mut self, peer: NodeId, cx: &mut Context) {
        let previous = self.asked_ticks.insert(peer, cx.ticks);
        let is_peer_silent = match self.out.values().find(|other| other.peer == peer) {
            Some(other) => {
                other.is_peer_silent && cx.silence_ticks(peer) > cx.ticks - other.sent_tick
            }
            None => previous.is_some_and(|tick| cx.silence_ticks(peer) > cx.ticks - tick),
        };
        let wait_ticks = TIMEOUT_TICKS << if is_peer_silent { 0 } else { self.timeouts.min(4) };
        self.last_id += 1;
        self.out.insert(
            self.last_id,
            PageRequest { peer, sent_tick: cx.ticks, wait_ticks, is_peer_silent },
        );
        // Followers seldom hear each other, and one whose disk is slow must not pass for gone.
        if is_peer_silent || self.timeouts > 0 {
            cx.ask_for_echo(peer);
        }
    }

    /// Stops waiting for a request. Gives the peer that it went to, if it was out.
    pub fn end(&mut self, id: Option<u64>) -> Option<NodeId> {
        Some(self.out.remove(&id?)?.peer)
    }

    pub fn end_all(&mut self) {
        self.out.clear();
    }

    pub fn note_page(&mut self) {
        self.timeouts = 0;
    }

    /// Gives the requests that are overdue, which the caller must end.
    pub fn handle_tick(&mut self) -> Vec<u64> {
        self.out.values_mut().for_each(|request| request.wait_ticks -= 1);
        let overdue = || self.out.iter().filter(|(_, request)| request.wait_ticks == 0);
        self.timeouts += u32::from(overdue().any(|(_, request)| !request.is_peer_silent));
        overdue().map(|(&id, _)| id).collect()
    }

    fn prolong(&mut self, peer: NodeId, tick: u64) {
        let longest = LONGEST_WAIT_TICKS << self.timeouts.min(4);
        for request in self.out.values_mut() {
            if request.peer == peer && tick < request.sent_tick + longest {
                request.wait_ticks = request.wait_ticks.max(TIMEOUT_TICKS);
            }
        }
    }
}

impl ReplicaFetcher {
    pub(in crate::replica) fn confirm_snapshot(
        &self,
        links: &PeerLinks,
        rejoin: &RejoinState,
        cx: &mut Context,
    ) {
        if let Some(PendingSnapshot { sender, term: Some(term), .. }) = self.offer
            && cx.ticks.is_multiple_of(CONFIRM_TICKS)
            && rejoin.is_cleared()
        {
            links.send(sender, Message::HasSnapshot(term), cx);
        }
    }
}

impl Replica {
    /// Something long is arriving from `peer`, which may be a page that was asked for.
    pub fn await_copy(&mut self, peer: NodeId, cx: &Context) {
        self.fetcher.requests.prolong(peer, cx.ticks);
    }
}
