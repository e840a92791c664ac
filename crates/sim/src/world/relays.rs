//! Going round a cut link through a third node, as [real connections](tagline_log::net::relay) do.
//!
//! Each caller has the real [`RelayChoice`]. A world has no relays unless it is told to, so that its
//! cuts stand for the worse case, in which there is no way round.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_log::NodeId;
use tagline_log::net::relay_choice::{RELAY_STAGGER, RelayChoice};

use super::{Endpoint, World};
use crate::ms;

/// A node calls a peer afresh after this long without an answer.
const PEER_REDIAL_TIME: Duration = ms(1500);

#[derive(Default)]
pub(super) struct Relays {
    choices: BTreeMap<Endpoint, RelayChoice>,
    /// For each node and a peer that it is cut off from: when it next calls, and its relay.
    peers: BTreeMap<(NodeId, NodeId), (Duration, Option<NodeId>)>,
}

impl World {
    /// From now on, a call across a cut goes through another node if it can.
    pub fn use_relays(&mut self) {
        self.relays = Some(Relays::default());
    }

    /// The relay of a new connection, and how long it takes to find. None for a direct one.
    pub(super) fn find_relay(
        &mut self,
        caller: Endpoint,
        target: NodeId,
    ) -> Option<(NodeId, Duration)> {
        let mut choice = self.relays.as_mut()?.choices.remove(&caller).unwrap_or_default();
        let (mut found, is_direct) = (None, self.answers(caller, target));
        if !is_direct {
            let own = self.nodes().find(|&node| caller == node.into());
            let draw = self.rng.random();
            let relays = choice.choose(self.now, self.topology(), own, target, draw);
            // The direct call has a head start, and a last chance.
            let mut tries = relays.into_iter().zip((2..).map(|turn| turn * RELAY_STAGGER));
            found =
                tries.find(|&(it, _)| self.answers(caller, it) && self.answers(it.into(), target));
        }
        choice.note_outcome(target, is_direct || found.is_some());
        self.relays.as_mut()?.choices.insert(caller, choice);
        let (relay, _) = found?;
        self.mark(caller, "connected through a relay", format_args!("{relay}, to node {target}"));
        found
    }

    /// Whether an envelope gets round the cut between these nodes.
    pub(super) fn is_relayed(&mut self, from: NodeId, to: NodeId) -> bool {
        let (now, Some(relays)) = (self.now, &mut self.relays) else { return false };
        let (call_at, relay) =
            *relays.peers.entry((from, to)).or_insert((now + PEER_REDIAL_TIME, None));
        let next = match relay {
            Some(it) if self.answers(from.into(), it) && self.answers(it.into(), to) => {
                return true;
            }
            None if now < call_at => return false,
            Some(_) => None,
            None => self.find_relay(from.into(), to).map(|(relay, _)| relay),
        };
        let relays = self.relays.as_mut().expect("found above");
        relays.peers.insert((from, to), (now + PEER_REDIAL_TIME, next));
        false
    }

    fn answers(&self, caller: Endpoint, node: NodeId) -> bool {
        !self.is_cut(caller, node) && !self.is_cut(node, caller) && self.node(node).is_some()
    }
}
