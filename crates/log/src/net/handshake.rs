//! How nodes tell each other which cluster they are of, before they have opened their stores.
//!
//! A node that is starting uses its port for nothing else. It takes no part in replication, and
//! writes nothing, until its owner has decided from the answers that it is in the right place.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::connections::Connections;
use super::guard::{ADMISSION_TIME, Guard};
use super::link::{Greeting, Hello, Stream};
use crate::store::FolderState;
use crate::{ConnectError, Credentials, Membership, NodeId, Slot, Socket, WireError};

/// The pause after the operating system has failed to accept a connection.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How many addresses of peers that have called are kept.
const MAX_CALLERS: usize = 8;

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
    /// `callers` gets the addresses of the latest nodes that have called this one as their peer.
    /// Drop the future before giving `listener` to a [`Server`](crate::Server).
    pub async fn serve(
        introduction: watch::Receiver<Self>,
        callers: watch::Sender<VecDeque<String>>,
        listener: &std::net::TcpListener,
        membership: Option<Membership>,
    ) -> io::Result<Infallible> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener.try_clone()?)?;
        let guard = membership.map(|it| Guard::start(it, mpsc::channel(1).0)).transpose()?;
        let (connections, mut answers) = (Connections::new(guard.is_some()), JoinSet::new());
        loop {
            while answers.try_join_next().is_some() {}
            let Ok((socket, from)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let Some(slot) = connections.admit(from.ip()).await else { continue };
            let answer =
                answer(socket, slot.clone(), guard.clone(), introduction.clone(), callers.clone());
            let answer = tokio::time::timeout(ADMISSION_TIME, answer);
            answers.spawn(async move { slot.unless_evicted(answer).await });
        }
    }
}

async fn answer(
    socket: TcpStream,
    slot: Slot,
    guard: Option<Guard>,
    introduction: watch::Receiver<Introduction>,
    callers: watch::Sender<VecDeque<String>>,
) -> Result<(), WireError> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    let (socket, _, is_member) = match guard {
        Some(guard) => guard.unwrap(socket, first[0], slot).await?,
        None => (Socket::plain(socket), first[0], true),
    };
    let mut stream = Stream::accepted(socket)?;
    if !is_member {
        return Ok(());
    }
    // A peer that is refused waits a second before it dials again, so it is only hung up on.
    match stream.be_hailed().await? {
        Hello { to: None, .. } => {
            let greeting = Greeting::Introduction(introduction.borrow().clone());
            stream.greet(&greeting).await?;
        }
        Hello { from: Some(caller), .. } => callers.send_modify(|addresses| {
            addresses.retain(|address| *address != caller.address);
            addresses.truncate(MAX_CALLERS - 1);
            addresses.push_front(caller.address);
        }),
        _ => {}
    }
    Ok(())
}
