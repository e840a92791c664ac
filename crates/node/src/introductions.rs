//! How a node that was off hears of newer nodes while there is no controller to tell it.
//!
//! It may share no shard with them, and the peers that it knows may be gone. An operator who asked only that
//! node would then recover shards from its obsolete logs. So the others call on it with their topology.

use tagline_log::{Route, Topology};

use crate::Node;
use crate::peer::envelope::Contents;

/// The time between two calls is a tick for each node, within these limits. Each call carries the
/// topology, which grows with the cluster.
const PERIOD_TICKS: (u64, u64) = (20, 200);

impl Node {
    /// Sends the node's topology to the listed peers that it does not hear from, in turn. Call it after
    /// each tick at which no controller can be reached.
    pub fn introduce_itself(&mut self) {
        let cx = &mut self.context;
        let nodes = &cx.topology.nodes;
        let period_ticks = (nodes.len() as u64).clamp(PERIOD_TICKS.0, PERIOD_TICKS.1);
        if !cx.ticks.is_multiple_of(period_ticks) {
            return;
        }
        let turn = cx.ticks / period_ticks + u64::from(cx.me.0);
        let peer = nodes.keys().nth(turn as usize % nodes.len().max(1)).copied();
        if let Some(peer) = peer.filter(|&it| !cx.is_heard(it)) {
            cx.send_contents(peer, Route::Bulk, Contents::Topology(cx.topology.clone()));
        }
    }

    /// Keeps the topology of a peer that it does not [heed](crate::context::Context::heeds), for surveys alone.
    pub(super) fn note_unheeded(&mut self, topology: Topology) {
        let is_newer = topology.version > self.newest_known_topology().version;
        if is_newer && !topology.conflicts_with(&self.context.topology) {
            self.unheeded_topology = Some(topology);
        }
    }

    /// Its own topology, or a later one of the same history that it has been told of.
    pub(super) fn newest_known_topology(&self) -> &Topology {
        let own = &self.context.topology;
        let follows = |it: &&Topology| it.version > own.version && !it.conflicts_with(own);
        self.unheeded_topology.as_ref().filter(follows).unwrap_or(own)
    }
}
