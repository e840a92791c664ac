//! What a node does with its peers' messages, and with news of its connections to them.

use std::time::Duration;

use tagline_log::{NodeId, ProcessId, Route};

use tagline_store::Room;

use crate::Node;
use crate::context::Peer;
use crate::health::ClientContact;
use crate::peer::envelope::{Contents, Envelope};

/// The least time between two attempts to bring a peer's topology into line.
const GOSSIP_TICKS: u64 = 20;
/// Far longer than an election takes.
const CUT_OFF_TICKS: u64 = 200;

impl Node {
    /// Takes in a message from another node.
    pub fn handle_envelope(&mut self, from: NodeId, envelope: Envelope) {
        // Only a node of the same cluster can send one.
        if from == self.context.me
            || !self.context.begin_writing()
            || !self.take_up_format(envelope.raised_format)
            || !self.agrees_on_recoveries(from, &envelope)
        {
            return;
        }
        let cx = &mut self.context;
        let epoch_ns = envelope.wall_ns.saturating_sub(cx.running_time().as_nanos() as u64);
        let known = cx.peers.get(&from);
        let mut told_topology_tick = known.and_then(|peer| peer.told_topology_tick);
        let untold_losses = known.map_or(0, |peer| peer.untold_losses);
        // Without this, a shard could wait for a replica that learns of it only from that shard.
        if envelope.topology_version != cx.topology.version
            && told_topology_tick.is_none_or(|tick| cx.ticks >= tick + GOSSIP_TICKS)
        {
            told_topology_tick = Some(cx.ticks);
            cx.send_contents(from, Route::Bulk, Contents::Topology(cx.topology.clone()));
        }
        let Envelope { space, room, has_room, is_outgrown, vitals, .. } = envelope;
        let heard_tick = cx.ticks;
        let peer = Peer {
            epoch_ns,
            space,
            room: room.unwrap_or(Room::at_level(space)),
            has_room,
            is_outgrown,
            vitals,
            untold_losses,
            heard_tick,
            told_topology_tick,
        };
        cx.peers.insert(from, peer);
        if cx.topology.format() >= 22 {
            let lag_ms = (cx.now.wall_ns as i64).wrapping_sub(envelope.wall_ns as i64) / 1_000_000;
            cx.health.round_trips.handle_message(from, lag_ms, envelope.lag_ms);
        }
        if cx.topology.format() >= 23 {
            cx.health.neighbourhood.hear(cx.me, from, &vitals);
        }
        if envelope.losses > 0 {
            cx.health.packet_loss.count(from, 0, envelope.losses.into());
        }

        match envelope.contents {
            Contents::Topology(topology) if !cx.heeds(from) => self.note_unheeded(topology),
            _ if !cx.heeds(from) => {}
            Contents::Topology(topology) if topology.conflicts_with(&cx.topology) => {}
            Contents::Topology(topology) => self.set_topology(topology),
            Contents::Receipt | Contents::Sightings(_) | Contents::Recoveries(_) => {}
            Contents::CallMe(()) => {}
            Contents::Probe { echoes } => cx.echo_probe(from, echoes),
            Contents::Letter(shard, letter) => {
                if self
                    .replicas
                    .get(&shard)
                    .is_some_and(|it| it.is_shown_rewound(from, &letter, cx))
                {
                    tracing::error!(peer = %from, "this process has gone back in time, or stood still, as if its machine was restored with its memory; polling again");
                    self.replicas.values_mut().for_each(|replica| replica.handle_rewind(cx));
                    // It may also have forgotten its part in a shard that was made since.
                    self.first_unmade_shard = None;
                    self.other_processes += 1;
                    self.was_rewound = true;
                }
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.handle_peer_message(from, letter, cx);
                }
            }
        }
    }

    /// Notes that other processes have run as this node, perhaps since this one started. Its
    /// replicas then know as little of their own votes and acknowledgements as after a restart.
    pub fn handle_other_processes(&mut self, processes: &[ProcessId]) {
        (self.first_unmade_shard, self.other_processes) = (None, self.other_processes + 1);
        self.replicas.values_mut().for_each(|replica| replica.poll_afresh(&mut self.context));
        self.unlisted_processes.extend(processes);
    }

    /// Tells a peer that its bulk connection works, since nothing else may answer there.
    pub fn send_receipt(&mut self, peer: NodeId) {
        self.context.send_contents(peer, Route::Bulk, Contents::Receipt);
    }

    /// Notes that a long message from a peer is slowly arriving, with its others stuck behind it.
    /// Only a hint, which puts off an election or a second request.
    pub fn handle_trickle(&mut self, peer: NodeId, route: Route) {
        for replica in self.replicas.values_mut() {
            match route {
                Route::Live => replica.handle_trickle(peer, &mut self.context),
                Route::Bulk => replica.await_copy(peer, &self.context),
            }
        }
    }

    /// Notes that long work is coming, during which the node will be silent. Only a hint, which has
    /// its peers wait longer for it.
    pub fn handle_strain(&mut self) {
        self.replicas.values_mut().for_each(|replica| replica.announce_strain(&mut self.context));
    }

    /// Notes that the live connection to `peer` has carried so many more segments, both ways, and
    /// that this end has had to send so many again. Only a hint, which may make the node hand over.
    pub fn handle_link_counts(&mut self, peer: NodeId, segments: u32, lost: u32) {
        self.context.health.packet_loss.count(peer, segments, lost);
        if let Some(peer) = self.context.peers.get_mut(&peer) {
            peer.untold_losses = peer.untold_losses.saturating_add(lost.min(255) as u8);
        }
    }

    /// Notes how the clients of the node's owner fare. Only a hint, of the same kind.
    pub fn handle_client_contact(&mut self, contact: ClientContact) {
        self.context.health.clients = contact;
    }

    /// Whether most of its shards have long had no leader that it knows of. Its clients' silence then says nothing
    /// about them, since its peers are silent too.
    pub fn is_cut_off(&self) -> bool {
        let leaderless = self.replicas.values().filter(|it| it.leaderless_ticks() >= CUT_OFF_TICKS);
        2 * leaderless.count() > self.replicas.len()
    }

    /// Notes whether the node's machine is small and has no CPU to spare. Only a hint, of the same kind.
    pub fn handle_cpu_shortage(&mut self, is_short: bool) {
        self.context.health.vitals.is_cpu_bound = is_short;
    }

    /// Notes how much of the CPU time that the node's machine asks for is withheld by its host. Only a hint too.
    pub fn handle_withheld_cpu(&mut self, percent: u16) {
        self.context.health.vitals.withheld_cpu_percent = percent;
    }

    /// Notes how much CPU time the node's thread has used so far, just before a tick. Only a hint too.
    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.context.health.pauses.cpu_time = used;
    }

    /// Notes that a peer's live connection has closed. Only a hint, which hastens an election.
    pub fn handle_peer_lost(&mut self, peer: NodeId) {
        for replica in self.replicas.values_mut() {
            replica.handle_peer_lost(peer, &self.context);
        }
    }
}
