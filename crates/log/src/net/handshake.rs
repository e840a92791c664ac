//! How nodes tell each other which cluster they are of, before they have opened their stores.
//!
//! A node that is starting uses its port for nothing else. It takes no part in replication, and
//! writes nothing, until its owner has decided from the answers that it is in the right place.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::guard::{ADMISSION_TIME, Guard};
use super::link::{Greeting, Hello, Stream};
use crate::store::FolderState;
use crate::{ConnectError, Credentials, Membership, NodeId, Socket, WireError};

/// How many connections a starting node handles at once. More wait to be accepted.
const MAX_CONNECTIONS: usize = 1024;
/// The pause after the operating system has failed to accept a connection.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// What a node says of itself to whoever asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// Which node it is.
    pub node: NodeId,
    /// What its data folder holds.
    pub folder: FolderState,
    /// Whether it has opened its store, and serves peers and clients.
    pub is_running: bool,
}

impl Introduction {
    /// Asks the node at `address`, whether it is running or only starting.
    pub async fn ask(address: String, credentials: Credentials) -> Result<Self, ConnectError> {
        match Stream::dial(&address, &Hello::default(), &credentials).await?.1 {
            Greeting::Introduction(introduction) => Ok(introduction),
            _ => Err(ConnectError::Unreachable(address, WireError::Malformed)),
        }
    }

    /// Gives the current `introduction` to the members who ask, and hangs up on everyone else.
    /// Drop the future before giving `listener` to a [`Server`](crate::Server).
    pub async fn serve(
        introduction: watch::Receiver<Self>,
        listener: &std::net::TcpListener,
        membership: Option<Membership>,
    ) -> io::Result<Infallible> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener.try_clone()?)?;
        let guard = membership.map(|it| Guard::start(it, mpsc::channel(1).0)).transpose()?;
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => {
                    let Ok((socket, _)) = accepted else {
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                        continue;
                    };
                    let answer = answer(socket, guard.clone(), introduction.clone());
                    connections.spawn(tokio::time::timeout(ADMISSION_TIME, answer));
                }
            }
        }
    }
}

async fn answer(
    socket: TcpStream,
    guard: Option<Guard>,
    introduction: watch::Receiver<Introduction>,
) -> Result<(), WireError> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    let (socket, _, is_member) = match guard {
        Some(guard) => guard.unwrap(socket, first[0]).await?,
        None => (Socket::plain(socket), first[0], true),
    };
    let mut stream = Stream::accepted(socket)?;
    // A peer that is refused waits a second before it dials again, so it is only hung up on.
    if is_member && stream.be_hailed().await?.to.is_none() {
        let greeting = Greeting::Introduction(introduction.borrow().clone());
        stream.greet(&greeting).await?;
    }
    Ok(())
}
