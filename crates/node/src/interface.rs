//! What passes between a node and its driver, and the names under which it waits for its store.

use std::time::Duration;

use bytes::Bytes;
use tagline_log::protocol::{RequestId, Response};
use tagline_log::{NodeId, Route, ShardId, SliceRange, Tag};
use tagline_store::IoJob;

use crate::deferred_apply::ApplyJob;
use crate::peer::envelope::Envelope;

/// A reading of both clocks. Neither affects what is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Since some moment before the node started. Never goes back.
    pub monotonic: Duration,
    /// Since the Unix epoch. May jump.
    pub wall_ns: u64,
}

/// Names a client's connection. The driver never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Something for the driver to do.
pub enum Output {
    /// Send this to a client, in order, if it is still connected.
    Respond(ConnectionId, Response),
    /// Try to send this to a peer.
    Send {
        /// The peer.
        to: NodeId,
        /// The connection to use.
        route: Route,
        /// The message.
        envelope: Envelope,
    },
    /// Run this off the node's thread, and give the result to [`Node::handle_done`](crate::Node::handle_done).
    Job(IoJob),
    /// Run this off the node's thread if a core is free, or else on it.
    Apply(ShardId, ApplyJob),
    /// Put this to the node's owner, and send the client a
    /// [`Reply::Owner`](tagline_log::protocol::Reply).
    Question(ConnectionId, RequestId, Bytes),
    /// Before the next output, put this where it outlasts the process but not the machine, and no copy of the disk has it.
    /// It is for the next [`Node::begin_process`](crate::Node::begin_process). If that fails, remove the earlier one.
    CrashNotes(Vec<u8>),
    /// The disk can no longer be trusted. Stop the node; it will catch up when it is restarted.
    Failed(String),
}

/// One request or subscription of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ClientRequest {
    pub connection: ConnectionId,
    pub id: RequestId,
}

/// Why the store was asked to read.
pub(crate) enum ReadPurpose {
    Page(ClientRequest),
    Seek(ClientRequest, Tag),
    Last(ClientRequest),
    /// For a peer's request with this id. The read begins at these trim points, later than was asked.
    Copy {
        peer: NodeId,
        id: u64,
        trims: Vec<(Tag, tagline_log::Stamp)>,
        is_backfill: bool,
    },
    Backup(ClientRequest),
    /// A search for what is intact within a damaged range.
    Salvage(SliceRange),
    /// A query whose asker has been sent elsewhere.
    Abandoned,
}
