//! Finding out whether a caller is the peer that it says it is, by calling that peer's address back.
//!
//! Source addresses would say nothing behind a proxy or on a machine with several. What counts is
//! that the listed address leads to the same process. [`PeerProcesses`] keeps the account.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tagline_log::net::connection::{FramedConnection, Hello, HelloReply, PeerHello, Purpose};
use tagline_log::net::relay::{Call, Dialler};
use tagline_log::{
    ConnectError, Credentials, Identity, NodeId, ProcessId, Route, Topology, WireError,
};
use tagline_node::PeerProcesses;
use tokio::sync::watch;

/// This node as it presents itself to its peers, and the processes that it takes for them.
pub(crate) struct PeerVerifier {
    pub identity: Identity,
    pub process: ProcessId,
    pub credentials: Credentials,
    pub topology: watch::Receiver<Topology>,
    pub processes: Mutex<PeerProcesses>,
    pub dialler: Dialler,
    /// Set whenever a peer has called, for the check of this node's port.
    pub was_called: AtomicBool,
}

/// Why a process is not taken for the peer that it says it is.
pub(super) enum PeerMismatch {
    /// Another process is that peer. The text is for the one that is not.
    Displaced(String),
    /// Nothing answers at that peer's address.
    Unreachable,
}

impl PeerVerifier {
    /// Whether messages from `process` count as `peer`'s, which may take a call to its address. A
    /// node that is not listed yet has none, and is heard so that it can bring the topology.
    pub async fn judge(&self, peer: NodeId, process: ProcessId) -> Result<(), PeerMismatch> {
        while !self.processes.lock().believes(peer, process) {
            if self.processes.lock().is_replaced(peer, process) {
                let reason = format!("another process has taken this one's place as node {peer}");
                return Err(PeerMismatch::Displaced(reason));
            }
            let Some(call) = self.call(&self.topology.borrow(), peer) else { break };
            let address = call.address().to_owned();
            match self.dial(peer, call, None, || {}).await {
                Ok((_, found)) if found == process => {}
                Ok(_) => {
                    let reason = format!("node {peer} is at {address}, where another process runs");
                    return Err(PeerMismatch::Displaced(reason));
                }
                Err(error) => {
                    tracing::debug!(%peer, %error, "cannot call a peer back");
                    return Err(PeerMismatch::Unreachable);
                }
            }
        }
        Ok(())
    }

    /// Prepares a call to `peer`, unless `topology` lacks it.
    pub fn call(&self, topology: &Topology, peer: NodeId) -> Option<Call> {
        self.dialler.call(topology, Some(self.identity.node), peer)
    }

    /// Calls `peer` at its listed address, and notes which process answers. Without a route, that
    /// is all that the connection is for.
    pub async fn dial(
        &self,
        peer: NodeId,
        call: Call,
        route: Option<Route>,
        on_reach: impl FnOnce(),
    ) -> Result<(FramedConnection, ProcessId), ConnectError> {
        let (hello, address) = (self.hello(peer, route), call.address().to_owned());
        let check = self.processes.lock().begin_check(peer);
        match call.dial(&hello, &self.credentials, on_reach).await? {
            (stream, HelloReply::Peer(process)) => {
                self.processes.lock().finish_check(check, process);
                Ok((stream, process))
            }
            (_, HelloReply::Displaced(why)) => Err(ConnectError::Displaced(address, why)),
            _ => Err(ConnectError::Unreachable(address, WireError::Malformed)),
        }
    }

    /// Shows `peer` that its port takes connections, if it does. No relay is tried, since others are asked too.
    pub async fn knock(&self, peer: NodeId) {
        if let Some(address) = self.address_of(peer) {
            drop(
                FramedConnection::dial(&address, &self.hello(peer, None), &self.credentials).await,
            );
        }
    }

    fn hello(&self, peer: NodeId, route: Option<Route>) -> Hello {
        let Identity { cluster, node } = self.identity.clone();
        let address = self.address_of(node).unwrap_or_default();
        let caller = PeerHello { node, route, process: self.process, address };
        Hello { to: Some((cluster, peer)), purpose: Purpose::Peer(caller), login: None }
    }

    /// The answer to a node that has called, or none if it cannot be told yet who that is.
    pub async fn greeting(&self, caller: &PeerHello) -> Option<HelloReply> {
        self.was_called.store(true, Relaxed);
        let verdict = match caller.route {
            Some(_) => self.judge(caller.node, caller.process).await,
            None => Ok(()),
        };
        match verdict {
            Ok(()) => Some(HelloReply::Peer(self.process)),
            Err(PeerMismatch::Displaced(reason)) => Some(HelloReply::Displaced(reason)),
            Err(PeerMismatch::Unreachable) => None,
        }
    }

    fn address_of(&self, node: NodeId) -> Option<String> {
        self.topology.borrow().nodes.get(&node).cloned()
    }
}
