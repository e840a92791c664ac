//! A node's one port: telling clients, peers and other protocols apart, and reading what they send.
//! Whatever is wrong with a connection closes that connection, with a logged reason.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};

use super::driver::Arrival;
use super::frame::MAGIC;
use super::link::{GREETING_TIME, Greeting, Hello, Input, Stream};
use crate::store::Identity;
use crate::{ConnectionId, MAX_RECORD_BYTES, Topology, WireError};

/// The largest frame that a client may send, and so the largest operation.
pub const MAX_REQUEST_BYTES: usize = 2 * MAX_RECORD_BYTES;
/// What all clients together may have in large frames that are still arriving.
const ARRIVING_BYTES: usize = 256 << 20;
const MAX_HELLO_BYTES: usize = 1024;
/// How many connections may be open that have not yet said what they are.
const MAX_STRANGERS: usize = 8192;
/// Some clients of other protocols connect long before they speak.
const SILENCE_TIME: Duration = Duration::from_secs(600);

pub(super) struct Door {
    pub identity: Identity,
    pub topology: watch::Receiver<Topology>,
    pub foreign: mpsc::Sender<std::net::TcpStream>,
    pub arrivals: mpsc::Sender<Arrival>,
    pub budget: Semaphore,
}

impl Door {
    pub fn budget() -> Semaphore {
        Semaphore::new(ARRIVING_BYTES)
    }

    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        let strangers = Arc::new(Semaphore::new(MAX_STRANGERS));
        loop {
            let place = Arc::clone(&strangers).acquire_owned().await.expect("never closed");
            let (socket, from) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let door = Arc::clone(&self);
            tokio::spawn(async move {
                if let Err(error) = door.admit(socket, from).await {
                    report(&from, &error);
                }
                drop(place);
            });
        }
    }

    /// Passes a connection on to where it belongs.
    async fn admit(&self, socket: TcpStream, from: SocketAddr) -> Result<(), WireError> {
        let mut first = [0];
        let peeked = tokio::time::timeout(SILENCE_TIME, socket.peek(&mut first)).await;
        if peeked.map_err(|_| WireError::Stalled)?? == 0 {
            return Ok(());
        }
        if first[0] != MAGIC[0] {
            return self.foreign.try_send(socket.into_std()?).map_err(|_| WireError::Magic);
        }
        let mut stream = Stream::tcp(socket)?;
        let greeted =
            tokio::time::timeout(GREETING_TIME, stream.be_greeted::<Hello>(MAX_HELLO_BYTES)).await;
        let hello = match greeted.unwrap_or(Err(WireError::Stalled)) {
            // Our preamble lets the other side say which versions met.
            Err(error @ WireError::Version(_)) => {
                return stream.greet(&Greeting::Welcome).await.and(Err(error));
            }
            other => other?,
        };
        let greeting = self.greeting(&hello);
        stream.greet(&greeting).await?;
        match (greeting, hello.from) {
            (Greeting::Welcome, Some((peer, route))) => {
                drop(self.arrivals.send(Arrival::Peer(peer, route, stream)).await)
            }
            (Greeting::Welcome, None) => {
                drop(self.arrivals.send(Arrival::Client(stream, from.to_string())).await)
            }
            (Greeting::Refused(reason), _) => tracing::warn!(%from, reason, "refused a connection"),
            (Greeting::Introduction { .. }, _) => {}
        }
        Ok(())
    }

    fn greeting(&self, hello: &Hello) -> Greeting {
        let Identity { cluster, node } = self.identity.clone();
        match &hello.to {
            None => Greeting::Introduction { cluster, topology: self.topology.borrow().clone() },
            Some((name, id)) if (name, *id) == (&cluster, node) => Greeting::Welcome,
            Some((name, id)) => Greeting::Refused(format!(
                "it is node {node} of cluster {cluster:?}, not node {id} of cluster {name:?}"
            )),
        }
    }

    /// Reads a client's requests until that fails.
    pub async fn listen_to_client(&self, connection: ConnectionId, mut input: Input) -> WireError {
        loop {
            match input.frame(MAX_REQUEST_BYTES, Some(&self.budget)).await {
                Ok(requests) => {
                    drop(self.arrivals.send(Arrival::Requests(connection, requests)).await)
                }
                Err(error) => return error,
            }
        }
    }
}

/// Logs why a connection ended: quietly if the other side just went away.
pub(super) fn report(from: &dyn std::fmt::Display, error: &WireError) {
    match error {
        WireError::Io(_) => tracing::debug!(%from, %error, "a connection ended"),
        _ => tracing::warn!(%from, reason = %error, "closed a connection"),
    }
}
