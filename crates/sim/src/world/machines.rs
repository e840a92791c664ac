//! Machines that pay for their packets.
//!
//! All that one process sends to another in one turn is one packet. A packet between two machines
//! takes CPU time at both ends, and the kernel's work comes first, so a machine's processes wait
//! until it is done. Processes on one machine reach each other at once and for nothing. A world in
//! which [`World::charge_for_packets`] was not called has none of this.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::NodeId;

use super::{Endpoint, World};

/// What a packet is for, by the first message in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Between two nodes.
    Replication,
    /// To or from a producer or a consumer, which are on no machine of the cluster.
    Clients,
    /// Slices for a task on another machine.
    Pushes,
    /// Calls, answers, credit, pings and beats.
    Other,
    /// TCP's acknowledgement of every second packet in a row that has had no reply.
    BareAcks,
}

/// The packets that one machine has sent and received.
pub type Packets = BTreeMap<Purpose, u64>;

#[derive(Default)]
pub(super) struct Machines {
    packet_time: Option<Duration>,
    /// The node on whose machine each client runs.
    clients: FxHashMap<usize, NodeId>,
    machines: FxHashMap<NodeId, Machine>,
    connections: FxHashMap<(Endpoint, Endpoint), Connection>,
}

#[derive(Default)]
struct Connection {
    /// Who sent the last packet, and when.
    last: Option<(Endpoint, Duration)>,
    /// How many that party has sent since the other did.
    unanswered: u64,
}

#[derive(Default)]
struct Machine {
    busy_until: Duration,
    packets: Packets,
}

impl Machines {
    fn of(&self, party: Endpoint) -> Option<NodeId> {
        match party {
            Endpoint::Node(node) => Some(node),
            Endpoint::Client(client) => self.clients.get(&client).copied(),
        }
    }

    pub fn is_local(&self, client: usize, node: NodeId) -> bool {
        self.clients.get(&client) == Some(&node)
    }

    /// How long the party's machine will be busy with the packets so far.
    pub fn backlog(&self, party: Endpoint, now: Duration) -> Duration {
        let machine = self.of(party).and_then(|node| self.machines.get(&node));
        machine.map_or(Duration::ZERO, |machine| machine.busy_until.saturating_sub(now))
    }

    pub fn note_message(&mut self, now: Duration, from: Endpoint, to: Endpoint, purpose: Purpose) {
        let Some(packet_time) = self.packet_time else { return };
        let ends = [from, to].map(|party| self.of(party));
        let connection = self.connections.entry((from.min(to), from.max(to))).or_default();
        let last = connection.last.replace((from, now));
        if ends[0] == ends[1] || last == Some((from, now)) {
            return;
        }
        let purpose = if ends.contains(&None) { Purpose::Clients } else { purpose };
        let is_reply = last.is_none_or(|(sender, _)| sender != from);
        connection.unanswered = if is_reply { 1 } else { connection.unanswered + 1 };
        let ack = connection.unanswered.is_multiple_of(2).then_some(Purpose::BareAcks);
        for node in ends.into_iter().flatten() {
            let machine = self.machines.entry(node).or_default();
            for purpose in ack.into_iter().chain([purpose]) {
                *machine.packets.entry(purpose).or_default() += 1;
                machine.busy_until = machine.busy_until.max(now) + packet_time;
            }
        }
    }
}

impl World {
    /// From now on each packet takes this long of the machines that send and receive it.
    pub fn charge_for_packets(&mut self, packet_time: Duration) {
        self.machines.packet_time = Some(packet_time);
    }

    /// Puts a client on a node's machine.
    pub fn colocate(&mut self, client: impl Into<Endpoint>, node: NodeId) {
        if let Endpoint::Client(client) = client.into() {
            self.machines.clients.insert(client, node);
        }
    }

    /// Each machine's packets since the last call.
    pub fn take_packets(&mut self) -> BTreeMap<NodeId, Packets> {
        let machines = self.machines.machines.iter_mut();
        machines.map(|(&node, machine)| (node, std::mem::take(&mut machine.packets))).collect()
    }
}
