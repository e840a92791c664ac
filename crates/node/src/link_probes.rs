//! Probes, which put packets on a quiet link so that its loss or delay can be [measured](crate::health).
//!
//! They are sent only while another link loses packets or is slow, and neither of its ends has been found sick.
//! Each is echoed back and forth, because messages that are sent together share one packet.
//! A copy whose requests time out also sends one with each request, to learn whether the peer lives.

use tagline_log::{NodeId, Route};

use super::context::Context;
use crate::health::Fitness;
use crate::peer::envelope::Contents;

/// How many times a probe is echoed. With one probe a tick, that makes 800 packets a second.
const ECHOES: u8 = 7;
/// How many peers a node probes at a time.
const MOST_PROBED: usize = 2;

impl Context {
    /// Probes the other replicas of the shards that this node shares with the suspect.
    pub(super) fn send_probes(&mut self) {
        let is_open = |&suspect: &NodeId| self.fitness(suspect) != Fitness::Sick;
        let lossy = self.health.suspect.filter(is_open);
        let slow = self.health.slow_suspect.filter(is_open);
        for peer in lossy.map(|it| self.others_beside(it)).unwrap_or_default() {
            if self.health.packet_loss.needs_probes(peer) {
                self.send_contents(peer, Route::Live, Contents::Probe { echoes: ECHOES });
            }
        }
        self.health.slow_suspect = None;
        for peer in slow.map(|it| self.others_beside(it)).unwrap_or_default() {
            self.ask_for_echo(peer);
        }
    }

    fn others_beside(&self, suspect: NodeId) -> Vec<NodeId> {
        let groups = self.topology.shards.values().map(|placement| &placement.replicas);
        let shared = groups.filter(|group| group.contains(&self.me) && group.contains(&suspect));
        let mut others = Vec::from_iter(shared.flatten().copied());
        others.retain(|&node| node != self.me && node != suspect);
        others.sort_unstable();
        others.dedup();
        others.truncate(MOST_PROBED);
        others
    }

    /// Has `peer` send something back, which needs neither its disk nor a replica.
    pub fn ask_for_echo(&mut self, peer: NodeId) {
        self.send_contents(peer, Route::Live, Contents::Probe { echoes: 1 });
    }

    pub(super) fn echo_probe(&mut self, peer: NodeId, echoes: u8) {
        if let Some(echoes) = echoes.min(ECHOES).checked_sub(1) {
            self.send_contents(peer, Route::Live, Contents::Probe { echoes });
        }
    }
}
