//! Connections that the log cannot judge by itself, and passes to the program that embeds it.

use std::net::SocketAddr;
use std::pin::Pin;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::{ConnectionPermit, Socket};
use crate::protocol::{Request, Response};

/// A connection that speaks another protocol.
pub struct OtherProtocol {
    /// With nothing read. It joins the runtime that first uses it.
    pub socket: Socket,
    /// What the first read will begin with.
    pub first_byte: u8,
    /// The other end.
    pub from: SocketAddr,
    /// Keep this for as long as the socket, and close that when this is evicted.
    pub slot: ConnectionPermit,
}

/// A client of a secured log that is not a member, and asks to be let in.
pub struct LoginRequest {
    /// What it gave to [`Credentials::visitor`](super::Credentials::visitor).
    pub login: Bytes,
    /// The other end.
    pub from: SocketAddr,
    /// For its pass, or the reason why it gets none.
    pub verdict: oneshot::Sender<Result<AccessRights, String>>,
}

/// What a visitor may do.
pub struct AccessRights {
    /// Sees each request, on the log's thread.
    pub screen: Box<dyn FnMut(Request) -> Authorization + Send>,
    /// The connection is closed when this ends.
    pub revoked: Pin<Box<dyn Future<Output = ()> + Send>>,
}

/// What becomes of a visitor's request.
#[derive(Debug, PartialEq, Eq)]
pub enum Authorization {
    /// The node gets this one in its place.
    Passed(Request),
    /// The node never sees it, and the visitor gets this.
    Answered(Response),
}
