//! What the tasks of connections tell the driver, and what the driver asks the node's owner.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use tagline_log::net::connection::FramedConnection;
use tagline_log::net::local::LocalClient;
use tagline_log::net::tcp_info::Endpoints;
use tagline_log::protocol::{Request, Response};
use tagline_log::{AccessRights, NodeId, ProcessId, Route};
use tagline_node::{ConnectionId, Envelope};
use tokio::sync::oneshot;

pub(crate) enum DriverEvent {
    /// A greeted client, where it comes from, and its pass if it is a visitor.
    Client(FramedConnection, String, Option<AccessRights>),
    LocalClient(LocalClient),
    Requests(ConnectionId, Vec<Request>),
    /// What the door or the node's owner says to a client.
    OwnerResponse(ConnectionId, Response),
    Disconnected(ConnectionId),
    Peer(NodeId, ProcessId, Route, FramedConnection),
    /// The live connection to a peer is now this one.
    PeerLinked(NodeId, Endpoints),
    Envelopes((NodeId, ProcessId), Route, Vec<Envelope>),
    /// A peer's frame is slow to arrive, but is arriving.
    Trickle(NodeId, Route),
    PeerLost(NodeId),
    /// A huge frame is about to be read or handled.
    Strain,
    /// A peer knows another process as this node.
    Displaced(String),
}

/// A client's question to the program that embeds the node.
#[derive(Debug)]
pub struct Question {
    /// The connection that it came on.
    pub connection: ConnectionId,
    /// Outlasts the answer, so that the end of that connection can be noticed between questions.
    pub presence: Presence,
    /// What was asked.
    pub body: Bytes,
    /// For the answer. It reports as closed once the client's connection has.
    pub reply: oneshot::Sender<Bytes>,
}

/// Takes a question, or gives it back. It runs on the log's thread, so it must not block.
pub type Diversion = Box<dyn Fn(Question) -> Option<Question> + Send + Sync>;

/// Shows whether a client is still connected.
#[derive(Clone, Debug)]
pub struct Presence(Weak<()>);

impl Presence {
    /// It lasts as long as `token`.
    pub(crate) fn of(token: &Arc<()>) -> Self {
        Self(Arc::downgrade(token))
    }

    /// Whether its connection has closed.
    pub fn is_over(&self) -> bool {
        self.0.strong_count() == 0
    }
}
