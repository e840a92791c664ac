//! Noticing that a node takes no new connections, as behind a firewall whose rule has changed.
//!
//! Its peers keep the connections that they have, so it would lead on, out of reach of any client that restarts. So a
//! leader that no peer has called lately asks for a call. If several peers are heard meanwhile and none gets through,
//! the node is [sick](crate::health) until one does.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use tagline_log::{NodeId, Route};

use crate::Node;
use crate::peer::envelope::Contents;

/// It asks one peer after so long without a call, and from then on a few in each round.
const CALM_TICKS: u64 = 1000;
const ROUND_TICKS: u64 = 100;
const PEERS_PER_ROUND: usize = 3;
/// One cut link, or a peer that is slow to call, proves nothing.
const FAILED_ROUNDS: u64 = 5;
const LEAST_FAILED_PEERS: usize = 2;
/// Even the replicas of an idle shard hear each other within this time.
const KNOWN_TICKS: u64 = 500;

#[derive(Default)]
pub(crate) struct PortCheck {
    called_at_tick: u64,
    /// The peers that were asked in the last round.
    asked: Vec<NodeId>,
    /// Those that have been heard after they were asked, and in how many rounds there were any.
    failed: BTreeSet<NodeId>,
    failed_rounds: u64,
}

impl PortCheck {
    fn is_closed(&self) -> bool {
        self.failed_rounds >= FAILED_ROUNDS && self.failed.len() >= LEAST_FAILED_PEERS
    }
}

impl Node {
    /// Checks the node's port. Call it at each tick, and say whether a peer has connected since the last.
    pub fn check_port(&mut self, was_called: bool) {
        let (cx, check) = (&mut self.context, &mut self.port_check);
        if was_called || cx.topology.format() < 23 || cx.led_shards == 0 && !check.is_closed() {
            *check = PortCheck { called_at_tick: cx.ticks, ..PortCheck::default() };
        } else if let Some(ticks) = (cx.ticks - check.called_at_tick).checked_sub(CALM_TICKS)
            && ticks.is_multiple_of(ROUND_TICKS)
        {
            check.asked.retain(|&peer| cx.silence_ticks(peer) < ROUND_TICKS);
            check.failed_rounds += u64::from(!check.asked.is_empty());
            check.failed.extend(&check.asked);
            let known = cx.peers.iter().filter(|(_, it)| cx.ticks - it.heard_tick < KNOWN_TICKS);
            let count = if ticks == 0 { 1 } else { PEERS_PER_ROUND };
            check.asked = known.map(|(&peer, _)| peer).sample(&mut cx.rng, count);
            for &peer in &check.asked {
                cx.send_contents(peer, Route::Live, Contents::CallMe(()));
                cx.ask_for_echo(peer);
            }
        }
        cx.health.takes_no_connections = check.is_closed();
    }
}
