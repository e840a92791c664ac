//! Asks the kernel how the node's connections fare, for its [health](tagline_node::health).
//!
//! TCP hides loss from the program as an occasional delay, and a dead path as silence. Its own
//! counters show both within a second. Only busy connections are asked about, and only a few.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use tagline_log::NodeId;
use tagline_log::net::CpuTime;
use tagline_log::net::connection_limit::Connections;
use tagline_log::net::tcp_info::{Endpoints, SockDiag, TcpInfo};
use tagline_node::health::PERIOD_TICKS;
use tagline_node::{ClientContact, Node};

/// A peer's link is asked about once so many frames have come over it.
const LEAST_FRAMES: u32 = 8;
/// The most peers' links that are asked about in one round, and the most clients'.
const MAX_LOOKUPS: usize = 16;
/// After how many rounds without a request the clients that asked last are looked at. TCP's first
/// timeout takes 200 ms, and a long poll may be answered only after seconds.
const SILENT_ROUNDS_TO_LOOK: [u64; 6] = [3, 4, 6, 10, 20, 60];
/// Clients count as served for this long after a request.
const SERVING_ROUNDS: u64 = 60;
/// Withheld CPU time is a mean over so many readings, because hosts that are well withhold it in bursts too.
const WITHHELD_READINGS: usize = 10;

pub(crate) struct LinkMonitor {
    /// None where the kernel does not tell. Links then count as well.
    kernel: Option<SockDiag>,
    peers: BTreeMap<NodeId, PeerLink>,
    connections: Arc<Connections>,
    clients: ClientContact,
    /// The last readings, oldest first.
    cpu_times: VecDeque<CpuTime>,
    cpu_read_at: Instant,
    ticks: u64,
}

struct PeerLink {
    endpoints: Endpoints,
    /// Since the totals were last read.
    frames: u32,
    totals: TcpInfo,
}

impl LinkMonitor {
    pub fn new(connections: Arc<Connections>) -> Self {
        let kernel = SockDiag::open().inspect_err(|error| {
            tracing::warn!(%error, "cannot read TCP's counters, so packet loss will go unnoticed");
        });
        let (peers, clients, cpu_times) = Default::default();
        Self {
            kernel: kernel.ok(),
            peers,
            connections,
            clients,
            cpu_times,
            cpu_read_at: Instant::now(),
            ticks: 0,
        }
    }

    /// Notes which connection is now the live one to `peer`.
    pub fn watch(&mut self, peer: NodeId, endpoints: Endpoints) {
        self.peers.insert(peer, PeerLink { endpoints, frames: 0, totals: TcpInfo::default() });
    }

    pub fn note_frame(&mut self, peer: NodeId) {
        self.peers.entry(peer).and_modify(|link| link.frames = link.frames.saturating_add(1));
    }

    pub fn handle_tick(&mut self, node: &mut Node) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(PERIOD_TICKS) {
            self.look_at_peers(node);
            self.look_at_clients(node.is_cut_off());
            node.handle_client_contact(self.clients);
        }
        // By the clock, because a node that is short of CPU misses ticks.
        if self.cpu_read_at.elapsed() >= CpuTime::PERIOD {
            self.cpu_read_at = Instant::now();
            CpuTime::read().into_iter().for_each(|now| self.look_at_cpu(now, node));
        }
    }

    fn look_at_cpu(&mut self, now: CpuTime, node: &mut Node) {
        if let Some(&before) = self.cpu_times.back() {
            node.handle_cpu_shortage(now.is_small_and_full_since(before));
        }
        self.cpu_times.push_back(now);
        if self.cpu_times.len() > WITHHELD_READINGS
            && let Some(before) = self.cpu_times.pop_front()
        {
            node.handle_withheld_cpu(now.withheld_percent_since(before));
        }
    }

    fn look_at_peers(&mut self, node: &mut Node) {
        let Some(kernel) = &self.kernel else { return };
        let busy = self.peers.iter_mut().filter(|(_, link)| link.frames >= LEAST_FRAMES);
        let mut busiest_first = Vec::from_iter(busy);
        busiest_first.sort_by_key(|(_, link)| std::cmp::Reverse(link.frames));
        for (&peer, link) in busiest_first.into_iter().take(MAX_LOOKUPS) {
            link.frames = 0;
            let Some(totals) = kernel.tcp_info(link.endpoints) else { continue };
            // The total falls again when a segment turns out not to have been lost.
            let lost = (totals.lost.wrapping_sub(link.totals.lost) as i32).max(0) as u32;
            node.handle_link_counts(peer, totals.segments.wrapping_sub(link.totals.segments), lost);
            link.totals = TcpInfo { lost: link.totals.lost.wrapping_add(lost), ..totals };
        }
    }

    /// Once clients are lost, only a request shows that they can get through again. A connection
    /// that fails on the way leaves no trace here. But an outage that cuts the node off from its peers too is no
    /// evidence, and clients that call only on leaders would never end it.
    fn look_at_clients(&mut self, is_cut_off: bool) {
        let Some(silent_rounds) = self.connections.end_round() else { return };
        let is_timing_out = |endpoints| {
            let info = self.kernel.as_ref().and_then(|kernel| kernel.tcp_info(endpoints));
            info.is_some_and(|info| info.is_timing_out)
        };
        self.clients = if silent_rounds == 0 {
            ClientContact::Serving
        } else if is_cut_off {
            ClientContact::Idle
        } else if self.clients == ClientContact::Lost
            || SILENT_ROUNDS_TO_LOOK.contains(&silent_rounds)
                && self.connections.last_to_ask(MAX_LOOKUPS).into_iter().any(is_timing_out)
        {
            ClientContact::Lost
        } else if silent_rounds > SERVING_ROUNDS {
            ClientContact::Idle
        } else {
            self.clients
        };
    }
}
