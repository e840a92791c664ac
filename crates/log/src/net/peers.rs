//! A node's connections to its peers. Raft copes with loss, so when a peer is away or not reading,
//! its messages are dropped rather than queued.

use std::collections::BTreeMap;
use std::time::Duration;

use super::link::{ConnectError, Hello, Link, Stream};
use crate::store::Identity;
use crate::{Envelope, NodeId, Route, Topology};

const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// The pause after a failed attempt to connect.
const REDIAL_TIME: Duration = Duration::from_millis(40);
/// A peer that we write to but do not hear from is dialled afresh after this many ticks. A
/// connection that has been through a partition can take TCP far longer to get going again.
const DEAF_TICKS: u32 = 150;

pub(super) struct Peers {
    identity: Identity,
    links: BTreeMap<(NodeId, Route), Link>,
    /// For how long each peer has been silent since we first wrote to it unanswered.
    unanswered_ticks: BTreeMap<NodeId, u32>,
}

impl Peers {
    pub fn new(identity: Identity) -> Self {
        Self { identity, links: BTreeMap::new(), unanswered_ticks: BTreeMap::new() }
    }

    pub fn send(&mut self, to: NodeId, route: Route, envelope: &Envelope, topology: &Topology) {
        if self.links.get(&(to, route)).is_none_or(Link::is_closed) {
            let Some(address) = topology.nodes.get(&to).cloned() else { return };
            let Identity { cluster, node } = self.identity.clone();
            let hello = Hello { to: Some((cluster, to)), from: Some((node, route)) };
            self.links.insert((to, route), dial(address, hello));
        }
        let link = self.links.get_mut(&(to, route)).expect("just dialled");
        if link.backlog_bytes() < MAX_BACKLOG_BYTES {
            link.push(envelope);
        }
        self.unanswered_ticks.entry(to).or_default();
    }

    pub fn flush(&mut self) {
        self.links.values_mut().for_each(Link::flush);
    }

    pub fn heard(&mut self, peer: NodeId) {
        self.unanswered_ticks.remove(&peer);
    }

    pub fn handle_tick(&mut self) {
        self.unanswered_ticks.values_mut().for_each(|ticks| *ticks += 1);
        for (deaf, _) in self.unanswered_ticks.extract_if(.., |_, ticks| *ticks >= DEAF_TICKS) {
            self.links.retain(|&(peer, _), _| peer != deaf);
        }
    }
}

fn dial(address: String, hello: Hello) -> Link {
    Link::spawn(|backlog| async move {
        match Stream::dial(&address, &hello).await {
            Ok((Stream { mut input, output }, _)) => {
                // A peer sends nothing this way, so the read ends only when the connection does.
                tokio::select! {
                    _ = backlog.drain_into(output) => {}
                    _ = input.frame::<()>(0, None) => {}
                }
            }
            Err(error @ ConnectError::Refused(..)) => {
                tracing::warn!(%error, "cannot reach a peer");
                tokio::time::sleep(25 * REDIAL_TIME).await;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot reach a peer");
                tokio::time::sleep(REDIAL_TIME).await;
            }
        }
    })
}
