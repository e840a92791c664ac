//! What a node answers on its port before it has opened its store.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tagline_log::net::connection::{FramedConnection, Hello, HelloReply, Purpose};
use tagline_log::net::connection_limit::Connections;
use tagline_log::net::node_info::MAX_INIT_BYTES;
use tagline_log::{
    ADMISSION_TIME, ConnectionPermit, InitCall, Membership, NodeInfo, Socket, WireError,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::tls_acceptor::SecureAcceptor;

/// The pause after the operating system has failed to accept a connection.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How many addresses of peers that have called are kept.
const MAX_CALLERS: usize = 8;

/// Gives the current `introduction` to the members who ask, and hangs up on everyone else.
/// `callers` gets the addresses of the latest nodes that have called this one as their peer,
/// and `init_calls` whatever a member asks after it has had the introduction.
/// Drop the future before giving `listener` to a [`Server`](crate::server::Server).
pub async fn serve_while_starting(
    introduction: watch::Receiver<NodeInfo>,
    callers: watch::Sender<VecDeque<String>>,
    init_calls: mpsc::Sender<InitCall>,
    listener: &std::net::TcpListener,
    membership: Option<Membership>,
) -> io::Result<Infallible> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener.try_clone()?)?;
    let guard = membership.map(|it| SecureAcceptor::start(it, mpsc::channel(1).0)).transpose()?;
    // A node that is starting serves no large requests, so the least budget is enough.
    let memory = tagline_log::NodeMemory::new(0);
    let (connections, mut answers) = (Connections::new(guard.is_some(), memory), JoinSet::new());
    loop {
        while answers.try_join_next().is_some() {}
        let Ok((socket, from)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let slot = connections.admit(from.ip()).await;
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

async fn answer(
    socket: TcpStream,
    slot: ConnectionPermit,
    guard: Option<SecureAcceptor>,
    introduction: watch::Receiver<NodeInfo>,
    callers: watch::Sender<VecDeque<String>>,
    init_calls: mpsc::Sender<InitCall>,
) -> Result<(), WireError> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    let (socket, _, is_member) = match guard {
        Some(guard) => guard.unwrap(socket, first[0], slot).await?,
        None => (Socket::plain(socket), first[0], true),
    };
    let mut stream = FramedConnection::accepted(socket)?;
    if !is_member {
        return Ok(());
    }
    // A peer that is refused waits a second before it dials again, so it is only hung up on.
    match stream.be_hailed().await? {
        Hello { to: None, .. } => {
            let greeting = HelloReply::Introduction(introduction.borrow().clone());
            stream.greet(&greeting).await?;
            let (request, (reply, outcome)) =
                (stream.be_greeted(MAX_INIT_BYTES).await?, oneshot::channel());
            drop(init_calls.send((request, reply)).await);
            if let Ok(outcome) = outcome.await {
                stream.greet(&outcome).await?;
            }
        }
        Hello { purpose: Purpose::Peer(caller), .. } => callers.send_modify(|addresses| {
            addresses.retain(|address| *address != caller.address);
            addresses.truncate(MAX_CALLERS - 1);
            addresses.push_front(caller.address);
        }),
        _ => {}
    }
    Ok(())
}
