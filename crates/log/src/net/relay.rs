//! Reaching a node through another, when only the link to it is down.
//!
//! A call that is not answered soon is raced against calls through a few other nodes. Such a *relay*
//! connects to the target and copies bytes both ways. TLS and the greeting run from end to end, so
//! the target treats the caller as it would any other, and nothing above this module sees a relay.
//!
//! What races is only a probe. A node replaces a peer's connection with each new one, so it must be
//! greeted in earnest by just one way. And a node that has only now started or woken answers the probe
//! too, so the direct call gets a last chance first.
//!
//! If a client's connections keep falling silent after their greetings, each way must also carry large packets.
//!
//! A relayed connection ends once the target answers directly again. Its owner then calls afresh.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, split};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connection::{FramedConnection, GREETING_TIME, Hello, HelloReply, Purpose};
use super::link_test::carry_large_packets;
use super::relay_choice::{RELAY_STAGGER, RelayChoice};
use super::socket::tune;
use super::traffic::Relaying;
use crate::{ClusterIdentity, ConnectError, Credentials, NodeId, Topology, WireError};

/// The wait for the first relay if the target's machine has answered. The node is then most likely
/// only busy, but the cut may be behind a proxy.
const BUSY_HEAD_START: Duration = Duration::from_millis(150);
/// The same for a [crowded](Topology::is_crowded) target, to which each relay would add a connection.
const CROWDED_HEAD_START: Duration = Duration::from_millis(2500);
/// How often the owner of a relayed connection calls the target directly.
const PROBE_PERIOD: Duration = Duration::from_secs(5);
/// A relayed connection is closed so long after its owner has left it. The target would take an
/// earlier end for the owner's death.
const LINGER_TIME: Duration = Duration::from_secs(1);
const BUFFER_BYTES: usize = 64 << 10;

type Greeted = (FramedConnection, HelloReply);

/// Calls the nodes of one cluster, and remembers which did not answer. Clones share that.
#[derive(Clone)]
pub struct Dialler {
    choice: Arc<Mutex<RelayChoice>>,
    epoch: Instant,
}

impl Default for Dialler {
    fn default() -> Self {
        Self { choice: Arc::default(), epoch: Instant::now() }
    }
}

/// One attempt to reach a node. It counts as failed if it is dropped unanswered.
pub struct Call {
    target: (NodeId, String),
    relays: Vec<(NodeId, String)>,
    /// A first refusal usually means that the node has died, which the caller must learn at once.
    was_missed: bool,
    /// Whether a way counts only once it has carried large packets.
    is_doubted: bool,
    head_start: Duration,
    is_answered: bool,
    choice: Arc<Mutex<RelayChoice>>,
}

enum Winner {
    Direct(Result<Greeted, ConnectError>),
    Relay { path: Path, probe_time: Duration, has_direct_failed: bool },
}

/// The way to a node through one relay.
struct Path {
    relay: (NodeId, String),
    target: (NodeId, String),
    /// A greeting for the target that has no effect there.
    probe: Hello,
    credentials: Credentials,
    is_doubted: bool,
}

impl Dialler {
    /// Prepares a call to `target`, unless `topology` lacks it. `own` is the caller's node, if any.
    pub fn call(&self, topology: &Topology, own: Option<NodeId>, target: NodeId) -> Option<Call> {
        let address = topology.nodes.get(&target)?.clone();
        let mut choice = self.choice.lock();
        let relays = choice.choose(self.epoch.elapsed(), topology, own, target, rand::random());
        let is_of_crowd =
            topology.is_crowded(target) && !own.is_some_and(|it| topology.is_crowded(it));
        Some(Call {
            head_start: if is_of_crowd { CROWDED_HEAD_START } else { RELAY_STAGGER },
            target: (target, address),
            relays: relays.into_iter().map(|node| (node, topology.nodes[&node].clone())).collect(),
            was_missed: choice.is_missed(target),
            is_doubted: choice.is_doubted(target),
            is_answered: false,
            choice: Arc::clone(&self.choice),
        })
    }

    /// Notes that a client's connection to `node` was answered, and then fell silent.
    pub(crate) fn note_stall(&self, node: NodeId) {
        self.choice.lock().note_stall(node);
    }
}

impl Call {
    /// The target's listed address.
    pub fn address(&self) -> &str {
        &self.target.1
    }

    /// Connects by whichever way answers first, and greets the target. `on_reach` is called as soon
    /// as its machine has answered directly. If every way fails, the error is the direct one's.
    pub async fn dial(
        mut self,
        hello: &Hello,
        credentials: &Credentials,
        on_reach: impl FnOnce(),
    ) -> Result<Greeted, ConnectError> {
        let outcome = self.connect(hello, credentials, on_reach).await;
        self.is_answered = outcome.is_ok();
        outcome
    }

    async fn connect(
        &self,
        hello: &Hello,
        credentials: &Credentials,
        on_reach: impl FnOnce(),
    ) -> Result<Greeted, ConnectError> {
        let has_reached = AtomicBool::new(false);
        let on_reach = || {
            has_reached.store(true, Relaxed);
            on_reach();
        };
        let mut direct = Box::pin(self.dial_directly(hello, credentials, on_reach));
        let (path, probe_time, has_failed) =
            match self.race(&mut direct, &has_reached, hello, credentials).await {
                Winner::Direct(outcome) => return outcome,
                Winner::Relay { path, probe_time, has_direct_failed } => {
                    (path, probe_time, has_direct_failed)
                }
            };
        let last_chance = async {
            match has_failed {
                true => self.dial_directly(hello, credentials, || {}).await,
                false => direct.await,
            }
        };
        if let Ok(Ok(greeted)) = timeout(RELAY_STAGGER.max(2 * probe_time), last_chance).await {
            return Ok(greeted);
        }
        let (node, relay) = (self.target.0, path.relay.0);
        tracing::warn!(%node, %relay, "a node does not answer directly; using a relay");
        path.dial(hello)
            .await
            .ok_or(ConnectError::Unreachable(self.address().into(), WireError::Stalled))
    }

    async fn dial_directly(
        &self,
        hello: &Hello,
        credentials: &Credentials,
        on_reach: impl FnOnce(),
    ) -> Result<Greeted, ConnectError> {
        let mut greeted =
            FramedConnection::dial_with(self.address(), hello, credentials, on_reach).await?;
        if self.is_doubted {
            let unreachable = |error| ConnectError::Unreachable(self.address().into(), error);
            carry_large_packets(&mut greeted.0).await.map_err(unreachable)?;
            self.choice.lock().note_sound(self.target.0);
        }
        Ok(greeted)
    }

    async fn race(
        &self,
        mut direct: impl Future<Output = Result<Greeted, ConnectError>> + Unpin,
        has_reached: &AtomicBool,
        hello: &Hello,
        credentials: &Credentials,
    ) -> Winner {
        let (began, mut failure) = (Instant::now(), None);
        let (mut untried, mut attempts) = (self.relays.iter(), JoinSet::new());
        let mut next_at = began + self.head_start;
        loop {
            if let Some(error) = failure.take_if(|_| untried.len() == 0 && attempts.is_empty()) {
                return Winner::Direct(Err(error));
            }
            tokio::select! {
                biased;
                outcome = &mut direct, if failure.is_none() => match outcome {
                    Err(error @ ConnectError::Unreachable(_, WireError::Io(_))) if self.was_missed => {
                        (failure, next_at) = (Some(error), Instant::now());
                    }
                    outcome => return Winner::Direct(outcome),
                },
                Some(outcome) = attempts.join_next() => match outcome {
                    Ok(Some((path, probe_time))) => {
                        return Winner::Relay { path, probe_time, has_direct_failed: failure.is_some() };
                    }
                    _ => next_at = Instant::now(),
                },
                () = sleep_until(next_at), if untried.len() > 0 => {
                    let is_busy = failure.is_none() && has_reached.load(Relaxed);
                    if is_busy && next_at < began + BUSY_HEAD_START {
                        next_at = began + BUSY_HEAD_START;
                    } else if let Some(relay) = untried.next().cloned() {
                        let (target, credentials) = (self.target.clone(), credentials.clone());
                        let probe = Hello { to: hello.to.clone(), ..Hello::default() };
                        let is_doubted = self.is_doubted;
                        attempts.spawn(Path { relay, target, probe, credentials, is_doubted }.probe());
                        next_at = Instant::now() + RELAY_STAGGER;
                    }
                }
                // A relay that hangs must not keep the caller from finding a restarted target.
                () = sleep_until(next_at + BUSY_HEAD_START), if failure.is_some() => {
                    attempts = JoinSet::new();
                }
            }
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.choice.lock().note_outcome(self.target.0, self.is_answered);
    }
}

impl Path {
    /// Itself and how long the target took to answer through it, if it did.
    async fn probe(self) -> Option<(Self, Duration)> {
        let began = Instant::now();
        let (mut connection, _) = self.dial(&self.probe).await?;
        if self.is_doubted {
            carry_large_packets(&mut connection).await.ok()?;
        }
        Some((self, began.elapsed()))
    }

    async fn dial(&self, hello: &Hello) -> Option<Greeted> {
        let (credentials, (target, address)) = (&self.credentials, self.target.clone());
        let (cluster, _) = hello.to.clone()?;
        let tunnel = open_tunnel(cluster, &self.relay, self.target.clone(), credentials).await?;
        let (near, mut far) = tokio::io::duplex(BUFFER_BYTES);
        let mended =
            direct_answer(address, self.probe.clone(), credentials.clone(), self.is_doubted);
        tokio::spawn(async move {
            let mut tunnel = tunnel.into_stream();
            tokio::select! {
                () = splice(&mut far, &mut tunnel) => return,
                () = mended => tracing::info!(node = %target, "a node answers directly again"),
            }
            drop(far);
            sleep(LINGER_TIME).await;
        });
        let greeting = timeout(GREETING_TIME, FramedConnection::open(near, hello, credentials));
        greeting.await.ok()?.ok().filter(|it| !matches!(it.1, HelloReply::Refused(_)))
    }
}

/// A connection to `relay`, whose further bytes go to `target` and come from there.
pub(super) async fn open_tunnel(
    cluster: ClusterIdentity,
    (relay, relay_address): &(NodeId, String),
    (target, address): (NodeId, String),
    credentials: &Credentials,
) -> Option<FramedConnection> {
    let purpose = Purpose::Relay(target, address);
    let request = Hello { to: Some((cluster, *relay)), purpose, login: None };
    Some(FramedConnection::dial(relay_address, &request, credentials).await.ok()?.0)
}

/// Ends when the node at `address` answers so soon that a new call would need no relay.
async fn direct_answer(address: String, hello: Hello, credentials: Credentials, is_doubted: bool) {
    loop {
        sleep(PROBE_PERIOD).await;
        let call = async {
            let greeted = FramedConnection::dial(&address, &hello, &credentials).await;
            let Ok((mut connection, _)) = greeted else { return false };
            !is_doubted || carry_large_packets(&mut connection).await.is_ok()
        };
        if timeout(BUSY_HEAD_START, call).await == Ok(true) {
            return;
        }
    }
}

/// Connects a caller, who is yet to be greeted, to the node `target` at `address`. Ends when either
/// of them hangs up.
pub async fn serve(
    mut caller: FramedConnection,
    target: NodeId,
    address: &str,
) -> Result<(), WireError> {
    let socket = tokio::select! {
        socket = timeout(GREETING_TIME, TcpStream::connect(address)) => {
            socket.map_err(std::io::Error::from)??
        }
        // The caller says nothing before it is greeted, so this is its hanging up.
        ending = caller.input.preamble() => return ending,
    };
    tune(&socket)?;
    caller.greet(&HelloReply::Welcome).await?;
    let _counted = Relaying::to(target);
    splice(caller.into_stream(), socket).await;
    Ok(())
}

/// Copies both ways until either ends. Nobody closes only half of a connection, and the other half
/// may lead into a cut link, where it would never end.
async fn splice(near: impl AsyncRead + AsyncWrite, far: impl AsyncRead + AsyncWrite) {
    let ((near_input, near_output), (far_input, far_output)) = (split(near), split(far));
    tokio::select! {
        () = copy(near_input, far_output) => {}
        () = copy(far_input, near_output) => {}
    }
}

async fn copy(input: impl AsyncRead + Unpin, mut output: impl AsyncWrite + Unpin) {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    while let Ok(bytes @ [_, ..]) = input.fill_buf().await
        && output.write_all(bytes).await.and(output.flush().await).is_ok()
    {
        let count = bytes.len();
        input.consume(count);
    }
}
