//! How nodes tell each other which cluster they are of, before they have opened their stores.
//!
//! A node that is starting uses its port only for this and for `tagline init`. It takes no part in replication, and
//! writes nothing, until its owner has decided from the answers that it is in the right place.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use super::connections::Connections;
use super::guard::{ADMISSION_TIME, Guard};
use super::link::{Greeting, Hello, Stream};
use crate::store::FolderState;
use crate::{
    ClusterId, ConnectError, Credentials, DiskId, Membership, NodeId, Slot, Socket, Topology,
    WireError,
};

/// The pause after the operating system has failed to accept a connection.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How many addresses of peers that have called are kept.
const MAX_CALLERS: usize = 8;
/// Enough to name the disk of every node that a cluster can have.
const MAX_INIT_BYTES: usize = 256 << 10;

/// What a node says of itself to whoever asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// Which node it is.
    pub node: NodeId,
    /// What its data folder holds.
    pub folder: FolderState,
    /// Whether it has opened its store, and serves peers and clients.
    pub is_running: bool,
    /// The cluster that its command line describes, if it is a founder that is still starting.
    pub founding: Option<Box<Founding>>,
}

/// What a founder was told about its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// The cluster's name.
    pub name: String,
    /// Its id, if it is known to exist already.
    pub cluster_id: Option<ClusterId>,
    /// Its first shape, without disks.
    pub topology: Topology,
}

/// A step in creating a cluster, which a member asks of a founder that is starting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InitRequest {
    /// Store an id for the empty folder.
    Prepare,
    /// Store the cluster.
    Create {
        /// Its id.
        id: ClusterId,
        /// The id that each founder has stored.
        disks: BTreeMap<NodeId, DiskId>,
    },
}

/// A request, and where to say that it is accepted, or why not.
pub type InitCall = (InitRequest, oneshot::Sender<Result<(), String>>);

impl InitRequest {
    /// Has the founder at `address` accept it. Its next introduction shows whether it was carried out.
    pub async fn send(&self, address: &str, credentials: &Credentials) -> Result<(), ConnectError> {
        let (mut stream, _) = Stream::dial(address, &Hello::default(), credentials).await?;
        let exchange = tokio::time::timeout(ADMISSION_TIME, async {
            stream.greet(self).await?;
            stream.be_greeted::<Result<(), String>>(MAX_INIT_BYTES).await
        });
        match exchange.await.unwrap_or(Err(WireError::Stalled)) {
            Ok(outcome) => outcome.map_err(|why| ConnectError::Refused(address.into(), why)),
            Err(error) => Err(ConnectError::Unreachable(address.into(), error)),
        }
    }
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
    /// `callers` gets the addresses of the latest nodes that have called this one as their peer,
    /// and `init_calls` whatever a member asks after it has had the introduction.
    /// Drop the future before giving `listener` to a [`Server`](crate::Server).
    pub async fn serve(
        introduction: watch::Receiver<Self>,
        callers: watch::Sender<VecDeque<String>>,
        init_calls: mpsc::Sender<InitCall>,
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
            let answer = answer(
                socket,
                slot.clone(),
                guard.clone(),
                introduction.clone(),
                callers.clone(),
                init_calls.clone(),
            );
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
    init_calls: mpsc::Sender<InitCall>,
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
            let (request, (reply, outcome)) =
                (stream.be_greeted(MAX_INIT_BYTES).await?, oneshot::channel());
            drop(init_calls.send((request, reply)).await);
            if let Ok(outcome) = outcome.await {
                stream.greet(&outcome).await?;
            }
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
