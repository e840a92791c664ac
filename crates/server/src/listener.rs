//! A node's one port: telling clients, peers and other protocols apart, and reading what they send.
//! Whatever is wrong with a connection closes that connection, with a logged reason.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tagline_log::net::connection::{
    FramedConnection, Hello, HelloReply, Input, PeerHello, Purpose,
};
use tagline_log::net::connection_limit::Connections;
use tagline_log::net::frame::MAGIC;
use tagline_log::net::relay;
use tagline_log::net::socket::tune;
use tagline_log::net::tcp_info::Endpoints;
use tagline_log::protocol::{Request, Response};
use tagline_log::{
    ADMISSION_TIME, AccessRights, Authorization, ConnectionPermit, DataDirState, Identity,
    MAX_RECORD_BYTES, NodeInfo, OtherProtocol, Socket, Topology, WireError,
};
use tagline_node::ConnectionId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

use crate::events::DriverEvent;
use crate::peer_verification::PeerVerifier;
use crate::tls_acceptor::SecureAcceptor;

/// The largest frame that a client may send.
pub const MAX_REQUEST_BYTES: usize = 2 * MAX_RECORD_BYTES;
/// Some clients of other protocols connect long before they speak.
const SILENCE_TIME: Duration = Duration::from_secs(600);

pub(crate) struct PortListener {
    pub identity: Identity,
    pub topology: watch::Receiver<Topology>,
    pub callers: Arc<PeerVerifier>,
    pub foreign: mpsc::Sender<OtherProtocol>,
    pub guard: Option<SecureAcceptor>,
    pub arrivals: mpsc::Sender<DriverEvent>,
}

impl PortListener {
    pub async fn accept(self: Arc<Self>, listener: TcpListener, connections: Arc<Connections>) {
        loop {
            let (socket, from) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let slot = connections.admit(from.ip()).await;
            let port = Arc::clone(&self);
            tokio::spawn(async move {
                let admitted = slot.unless_evicted(port.admit(socket, from, slot.clone())).await;
                if let Some(Err(error)) = admitted {
                    report(&from, &error);
                }
            });
        }
    }

    /// Passes a connection on to where it belongs.
    async fn admit(
        &self,
        socket: TcpStream,
        from: SocketAddr,
        slot: ConnectionPermit,
    ) -> Result<(), WireError> {
        tune(&socket)?;
        let endpoints = Endpoints::of(&socket);
        let mut first = [0];
        let patience = if self.guard.is_some() { ADMISSION_TIME } else { SILENCE_TIME };
        let peeked = tokio::time::timeout(patience, socket.peek(&mut first)).await;
        if peeked.map_err(|_| WireError::Stalled)?? == 0 {
            return Ok(());
        }
        let (socket, first_byte, is_member) = match &self.guard {
            Some(guard) => guard.unwrap(socket, first[0], slot.clone()).await?,
            None => (Socket::plain(socket), first[0], true),
        };
        if first_byte != MAGIC[0] {
            slot.mark_foreign(endpoints);
            let foreign = OtherProtocol { socket: socket.let_loose()?, first_byte, from, slot };
            return self.foreign.try_send(foreign).map_err(|_| WireError::Magic);
        }
        let mut stream = FramedConnection::accepted(socket)?;
        let hello = match stream.be_hailed().await {
            // Our preamble lets the other side say which versions met.
            Err(error @ WireError::Version(_)) => {
                return stream.greet(&HelloReply::Welcome).await.and(Err(error));
            }
            other => other?,
        };
        let vetted = match &self.guard {
            Some(guard) if !is_member => guard.vet(&hello, from).await.map(Some),
            _ => Ok(None),
        };
        let (greeting, pass) = match vetted {
            Ok(pass) => (self.greeting(&hello), pass),
            Err(reason) => (HelloReply::Refused(reason), None),
        };
        if let (HelloReply::Welcome, Purpose::Relay(target, address)) = (&greeting, &hello.purpose)
        {
            if self.topology.borrow().nodes.get(target) != Some(address) {
                let reason = format!("it does not list node {target} at {address}");
                return stream.greet(&HelloReply::Refused(reason)).await;
            }
            slot.let_in();
            return relay::serve(stream, *target, address).await;
        }
        let greeting = match (greeting, &hello.purpose) {
            (HelloReply::Welcome, Purpose::Peer(caller)) => {
                let Some(greeting) = self.callers.greeting(caller).await else { return Ok(()) };
                greeting
            }
            (greeting, _) => greeting,
        };
        stream.greet(&greeting).await?;
        slot.let_in();
        // A peer is never kept waiting or evicted. It has two connections, since new ones replace old.
        let is_listed = |peer: &PeerHello| self.topology.borrow().nodes.contains_key(&peer.node);
        if !matches!(&hello.purpose, Purpose::Peer(peer) if is_listed(peer)) {
            stream.input.limit_to(slot);
        }
        match (greeting, hello.purpose) {
            (
                HelloReply::Peer(_),
                Purpose::Peer(PeerHello { node, route: Some(route), process, .. }),
            ) => {
                let stream = FramedConnection { endpoints, ..stream };
                drop(self.arrivals.send(DriverEvent::Peer(node, process, route, stream)).await)
            }
            (HelloReply::Welcome, Purpose::Client) => {
                drop(self.arrivals.send(DriverEvent::Client(stream, from.to_string(), pass)).await)
            }
            (HelloReply::Refused(reason) | HelloReply::Displaced(reason), _) => {
                tracing::warn!(%from, reason, "refused a connection")
            }
            _ => {}
        }
        Ok(())
    }

    fn greeting(&self, hello: &Hello) -> HelloReply {
        let Identity { cluster, node } = &self.identity;
        match &hello.to {
            None => {
                let folder =
                    DataDirState::Used(self.identity.clone(), self.topology.borrow().clone());
                HelloReply::Introduction(NodeInfo {
                    node: *node,
                    folder,
                    is_running: true,
                    founding: None,
                })
            }
            Some((wanted, id)) if (wanted, id) == (cluster, node) => HelloReply::Welcome,
            Some((wanted, id)) => HelloReply::Refused(format!(
                "it is node {node} of cluster {cluster}, not node {id} of cluster {wanted}"
            )),
        }
    }

    /// Reads a client's requests until that fails.
    pub async fn listen_to_client(
        &self,
        connection: ConnectionId,
        mut input: Input,
        pass: Option<AccessRights>,
    ) -> WireError {
        let arrivals = self.arrivals.clone();
        input.on_progress(move || {
            drop(arrivals.try_send(DriverEvent::OwnerResponse(connection, Response::Pong)));
        });
        let arrivals = self.arrivals.clone();
        input.on_huge_frame(move || drop(arrivals.try_send(DriverEvent::Strain)));
        if let Some(AccessRights { screen, revoked }) = pass {
            return tokio::select! {
                biased;
                () = revoked => WireError::Revoked,
                Err(error) = self.listen_to_visitor(connection, input, screen) => error,
            };
        }
        loop {
            match input.frame(MAX_REQUEST_BYTES).await {
                Ok(requests) => {
                    drop(self.arrivals.send(DriverEvent::Requests(connection, requests)).await)
                }
                Err(error) => return error,
            }
        }
    }

    async fn listen_to_visitor(
        &self,
        connection: ConnectionId,
        mut input: Input,
        mut screen: impl FnMut(Request) -> Authorization,
    ) -> Result<Infallible, WireError> {
        loop {
            for request in input.frame(MAX_REQUEST_BYTES).await? {
                let arrival = match screen(request) {
                    Authorization::Passed(request) => {
                        DriverEvent::Requests(connection, vec![request])
                    }
                    Authorization::Answered(response) => {
                        DriverEvent::OwnerResponse(connection, response)
                    }
                };
                drop(self.arrivals.send(arrival).await);
            }
        }
    }
}

/// Logs why a connection ended: quietly if the other side just went away.
pub(crate) fn report(from: &dyn std::fmt::Display, error: &WireError) {
    match error {
        WireError::Io(_) | WireError::Evicted => {
            tracing::debug!(%from, %error, "a connection ended")
        }
        _ => tracing::warn!(%from, reason = %error, "closed a connection"),
    }
}
