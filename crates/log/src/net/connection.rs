//! Connections: how one is opened, and the sending half that its owner holds.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::delayed_ack::DelayedAck;
use super::encoder::{Encoder, Frames};
use super::frame::{Decoder, WireError, preamble};
use super::socket::{Layers, Socket, tune};
use super::tcp_info::Endpoints;
use super::traffic::CONNECTIONS;
use crate::{ClusterId, ClusterIdentity, Credentials, NodeId, NodeInfo, ProcessId, Route};

/// The largest frame that a node sends, bar a shard's state: a window and a record of slices.
pub const MAX_NODE_FRAME_BYTES: usize = 64 << 20;
/// How long connecting and greeting may take.
pub(super) const GREETING_TIME: Duration = Duration::from_secs(5);
const MAX_HELLO_BYTES: usize = 1024;
const PILE_BYTES: usize = 16 << 10;

pub type Input = Decoder<Box<dyn AsyncRead + Send + Unpin>>;
pub(super) type Output = Box<dyn AsyncWrite + Send + Unpin>;

/// The first message of whoever connects.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Hello {
    /// The cluster and node that it expects, unless it is only finding its way in.
    pub to: Option<(ClusterIdentity, NodeId)>,
    pub purpose: Purpose,
    /// Set if it is a visitor to a secured cluster.
    pub login: Option<Bytes>,
}

/// What a connection is for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Purpose {
    /// A client's requests.
    #[default]
    Client,
    /// A node calls a peer.
    Peer(PeerHello),
    /// The caller wants to be [relayed](super::relay) to this node, which is listed at this address.
    Relay(NodeId, String),
}

/// What a node says of itself when it calls a peer.
#[derive(Clone, Serialize, Deserialize)]
pub struct PeerHello {
    pub node: NodeId,
    /// None if it only wants to know which process answers.
    pub route: Option<Route>,
    pub process: ProcessId,
    /// Its listed address, for a peer that has lost its topology.
    pub address: String,
}

/// A node's answer to a [`Hello`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HelloReply {
    Welcome,
    /// For a client that is finding its way in.
    Introduction(NodeInfo),
    Refused(String),
    /// For a [`PeerHello`]: the process that it has reached.
    Peer(ProcessId),
    /// For a caller that is not the node that it takes itself for.
    Displaced(String),
}

/// Why a cluster could not be reached.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// Nothing usable answered.
    #[error("cannot reach a node at {0}: {1}")]
    Unreachable(String, WireError),
    /// A node answered, but is not the one that was expected.
    #[error("the node at {0} refuses: {1}")]
    Refused(String, String),
    /// A node answered, but serves nobody yet.
    #[error("the node at {0} has not started yet; its log says what it is waiting for")]
    Starting(String),
    /// A node answered, but is not of the cluster that was asked for, or met first.
    #[error("the node at {0} is of cluster {1}, not of the one with id {2}; check the address")]
    OtherCluster(String, ClusterIdentity, ClusterId),
    /// A peer answered, and knows another process as the node that called.
    #[error(
        "the node at {0} says that {1}. Two processes must not act as one node, so this one stops"
    )]
    Displaced(String, String),
}

/// Both halves of a connection.
pub struct FramedConnection {
    pub input: Input,
    pub output: Output,
    /// Set for a connection between two nodes.
    pub endpoints: Option<Endpoints>,
}

impl FramedConnection {
    fn tcp(socket: TcpStream) -> Self {
        let (input, output) = socket.into_split();
        Self { input: Decoder::new(Box::new(input)), output: Box::new(output), endpoints: None }
    }

    fn split(both: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let (input, output) = tokio::io::split(both);
        Self { input: Decoder::new(Box::new(input)), output: Box::new(output), endpoints: None }
    }

    pub fn accepted(Socket(layers): Socket) -> Result<Self, WireError> {
        Ok(match layers {
            Layers::Plain(wire) => Self::tcp(wire.into_tcp()?),
            Layers::Tls(stream) => Self::split(stream),
        })
    }

    /// Connects to a node and greets it.
    pub async fn dial(
        address: &str,
        hello: &Hello,
        credentials: &Credentials,
    ) -> Result<(Self, HelloReply), ConnectError> {
        Self::dial_with(address, hello, credentials, || {}).await
    }

    /// The same, calling `on_reach` as soon as the node's machine has answered.
    pub(super) async fn dial_with(
        address: &str,
        hello: &Hello,
        credentials: &Credentials,
        on_reach: impl FnOnce(),
    ) -> Result<(Self, HelloReply), ConnectError> {
        let dial = async {
            let socket = TcpStream::connect(address).await?;
            on_reach();
            tune(&socket)?;
            let endpoints =
                Endpoints::of(&socket).filter(|_| matches!(hello.purpose, Purpose::Peer(_)));
            let (stream, greeting) = Self::open(DelayedAck(socket), hello, credentials).await?;
            Ok((Self { endpoints, ..stream }, greeting))
        };
        match tokio::time::timeout(GREETING_TIME, dial).await.unwrap_or(Err(WireError::Stalled)) {
            Ok((_, HelloReply::Refused(why))) => Err(ConnectError::Refused(address.into(), why)),
            Ok(greeted) => Ok(greeted),
            Err(error) => Err(ConnectError::Unreachable(address.into(), error)),
        }
    }

    /// Greets the node at the other end of `wire`.
    pub(super) async fn open(
        wire: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        hello: &Hello,
        credentials: &Credentials,
    ) -> Result<(Self, HelloReply), WireError> {
        let mut stream = match credentials.secure(wire) {
            Ok(handshake) => Self::split(handshake.await.map_err(WireError::Handshake)?),
            Err(wire) => Self::split(wire),
        };
        stream.greet(&Hello { login: credentials.login.clone(), ..hello.clone() }).await?;
        let greeting = stream.be_greeted(MAX_NODE_FRAME_BYTES).await?;
        Ok((stream, greeting))
    }

    /// The bytes that follow the greetings. The other side must not have sent any yet.
    pub(super) fn into_stream(self) -> impl AsyncRead + AsyncWrite + Send + Unpin {
        tokio::io::join(self.input.into_stream(), self.output)
    }

    pub async fn greet(&mut self, message: &impl Serialize) -> Result<(), WireError> {
        let mut encoder = Encoder::default();
        encoder.push(message);
        let mut bytes = preamble();
        bytes.extend(encoder.take().pieces().flatten());
        self.output.write_all(&bytes).await?;
        Ok(self.output.flush().await?)
    }

    /// Reads the first message of whoever connected.
    pub async fn be_hailed(&mut self) -> Result<Hello, WireError> {
        let hello = tokio::time::timeout(GREETING_TIME, self.be_greeted(MAX_HELLO_BYTES));
        hello.await.unwrap_or(Err(WireError::Stalled))
    }

    pub async fn be_greeted<M: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<M, WireError> {
        self.input.preamble().await?;
        self.input.frame(max_bytes).await?.pop().ok_or(WireError::Malformed)
    }
}

/// The sending half of a connection. Sending never waits, so the owner must watch
/// [`FrameSender::backlog_bytes`]. Dropping it closes the connection.
pub struct FrameSender {
    encoder: Encoder,
    chunks: mpsc::UnboundedSender<Frames>,
    backlog: Arc<AtomicUsize>,
    task: AbortHandle,
}

/// What a [`FrameSender`] has sent, on its way to the socket.
pub struct Backlog {
    chunks: mpsc::UnboundedReceiver<Frames>,
    bytes: Arc<AtomicUsize>,
}

impl FrameSender {
    /// Starts the task that `run` makes, which lives no longer than the link.
    pub fn spawn<F>(run: impl FnOnce(Backlog) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        CONNECTIONS.fetch_add(1, Relaxed);
        let (sender, chunks) = mpsc::unbounded_channel();
        let backlog = Arc::new(AtomicUsize::new(0));
        let task = tokio::spawn(run(Backlog { chunks, bytes: Arc::clone(&backlog) }));
        Self { encoder: Encoder::default(), chunks: sender, backlog, task: task.abort_handle() }
    }

    /// Queues a message for the next flush. True if it is the first since the last.
    pub fn push(&mut self, message: &impl Serialize) -> bool {
        let is_first = self.encoder.len() == 0;
        self.encoder.push(message);
        is_first
    }

    /// The same, without a copy of the large payloads whose owners `find_payload` gives.
    pub fn push_sharing(
        &mut self,
        message: &impl Serialize,
        find_payload: impl FnMut(&[u8]) -> Option<Bytes>,
    ) {
        self.encoder.push_sharing(message, find_payload);
    }

    pub fn flush(&mut self) {
        if self.encoder.len() > 0 {
            let mut chunk = self.encoder.take();
            // Small chunks that pile up must not take many times the memory that is counted.
            if self.backlog.load(Relaxed) > PILE_BYTES {
                chunk.compact();
            }
            self.backlog.fetch_add(chunk.len(), Relaxed);
            // If the task has ended, it has told the owner in its own way.
            drop(self.chunks.send(chunk));
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.load(Relaxed) + self.encoder.len()
    }

    pub fn is_closed(&self) -> bool {
        self.chunks.is_closed()
    }
}

impl Drop for FrameSender {
    fn drop(&mut self) {
        CONNECTIONS.fetch_sub(1, Relaxed);
        self.task.abort();
    }
}

impl Backlog {
    /// Writes until the connection fails.
    pub async fn drain_into(mut self, mut output: Output) -> WireError {
        while let Some(chunk) = self.chunks.recv().await {
            if let Err(error) = write(&chunk, &mut output).await {
                return error.into();
            }
            self.bytes.fetch_sub(chunk.len(), Relaxed);
        }
        std::future::pending().await
    }
}

async fn write(frames: &Frames, output: &mut Output) -> io::Result<()> {
    let mut pieces = Vec::from_iter(frames.pieces().map(IoSlice::new));
    let mut rest = &mut pieces[..];
    while !rest.is_empty() {
        let written = match &*rest {
            [piece] => output.write(piece).await?,
            pieces => output.write_vectored(pieces).await?,
        };
        if written == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut rest, written);
    }
    output.flush().await
}
