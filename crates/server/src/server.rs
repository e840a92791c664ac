//! A running log node, as its owner sees it.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use tagline_log::net::local::LocalNode;
use tagline_log::net::time_slice::ask_for_short_time_slice;
use tagline_log::{
    Client, ClusterIdentity, Credentials, LoginRequest, Membership, NodeId, OtherProtocol, Session,
    ShardId, Topology, Transport,
};
use tagline_node::{Node, NodeConfig, StartError};
use tagline_store::FileDisk;
use tokio::sync::{mpsc, oneshot, watch};

use crate::driver::{Channels, Driver, now};
use crate::events::{Diversion, Question};
use crate::tls_acceptor::SecureAcceptor;

/// How many connections or questions may wait for the owner before more are dropped.
const OWNER_QUEUE: usize = 4096;

/// What a [`Server`] needs.
#[derive(Debug)]
pub struct ServerConfig {
    /// The data folder. It is created if need be.
    pub dir: PathBuf,
    /// Where peers and clients connect, whatever protocol they speak.
    pub listener: TcpListener,
    /// If given, the node speaks only TLS, and trusts only other members.
    pub membership: Option<Membership>,
    /// Whether the log's own thread writes and syncs, through io_uring, where that is allowed.
    pub uses_io_uring: bool,
    /// The rest.
    pub node: NodeConfig,
}

/// A log node on its own threads: one for all logic and sockets, and a few for the disk.
/// Dropping it stops the node as a crash would, and waits until its folder is free.
pub struct Server {
    cluster: ClusterIdentity,
    shortcut: LocalNode,
    runtime: tokio::runtime::Handle,
    offered: watch::Sender<Topology>,
    controller_alarm: watch::Sender<bool>,
    topology: watch::Receiver<Topology>,
    leading: watch::Receiver<BTreeMap<ShardId, u64>>,
    successors: watch::Receiver<BTreeMap<ShardId, NodeId>>,
    failure: watch::Receiver<Option<String>>,
    credentials: Credentials,
    foreign: Option<mpsc::Receiver<OtherProtocol>>,
    visitors: Option<mpsc::Receiver<LoginRequest>>,
    questions: Option<mpsc::Receiver<Question>>,
    diversion: Arc<OnceLock<Diversion>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Recovers the node from its folder, which blocks, and starts it.
    pub fn start(
        ServerConfig { dir, listener, membership, uses_io_uring, node: config }: ServerConfig,
    ) -> Result<Self, StartError> {
        let (identity, memory) = (config.identity.clone(), config.tuning.memory);
        let started = std::time::Instant::now();
        let disk = FileDisk::open(&dir)?;
        let mut node = Node::open(Arc::new(disk), config, rand::random(), now(started))?;
        node.certificate_expiry_s = membership.as_ref().and_then(Membership::expiry_s);

        let (shortcut, local) = LocalNode::listen(identity.node);
        let (offered, offers) = watch::channel(Topology::default());
        let (controller_alarm, lacks_controller) = watch::channel(false);
        let (topology_in, topology) = watch::channel(node.topology().clone());
        let (leading_in, leading) = watch::channel(BTreeMap::new());
        let (successors_in, successors) = watch::channel(BTreeMap::new());
        let (failure_in, failure) = watch::channel(None);
        let (foreign_in, foreign) = mpsc::channel(OWNER_QUEUE);
        let (questions_in, questions) = mpsc::channel(OWNER_QUEUE);
        let (stop, stopped) = oneshot::channel();
        let (visitors_in, visitors) = mpsc::channel(OWNER_QUEUE);
        let credentials = membership.as_ref().map(Membership::credentials).unwrap_or_default();
        let guard = membership.map(|it| SecureAcceptor::start(it, visitors_in)).transpose()?;
        let diversion = Arc::<OnceLock<_>>::default();
        let wiring = Channels {
            identity: identity.clone(),
            data_dir: dir,
            started,
            memory,
            offers,
            lacks_controller,
            topology: topology_in,
            leading: leading_in,
            successors: successors_in,
            foreign: foreign_in,
            guard,
            credentials: credentials.clone(),
            questions: questions_in,
            diversion: diversion.clone(),
        };

        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let driver = {
            let _inside = runtime.enter();
            Driver::new(
                node,
                wiring,
                tokio::net::TcpListener::from_std(listener)?,
                uses_io_uring,
                local,
            )?
        };
        let thread = std::thread::Builder::new().name("log".into()).spawn(move || {
ask_for_short_time_slice();
            // As a task, so that it takes turns with the connections instead of the I/O poll.
            let mut running = runtime.spawn(driver.run());
            runtime.block_on(async {
                tokio::select! {
                    ended = &mut running => drop(failure_in.send(Some(ended.unwrap_or_else(|it| it.to_string())))),
                    _ = stopped => {}
                }
            });
        })?;
        Ok(Self {
            cluster: identity.cluster,
            shortcut,
            runtime: handle,
            offered,
            controller_alarm,
            topology,
            leading,
            successors,
            failure,
            credentials,
            foreign: Some(foreign),
            visitors: Some(visitors),
            questions: Some(questions),
            diversion,
            running: Some((stop, thread)),
        })
    }

    /// This node.
    pub fn id(&self) -> NodeId {
        self.shortcut.node
    }

    /// The node's own thread. A task there reaches the node without waking another thread. It must
    /// never block, and must keep its turns short.
    pub fn runtime(&self) -> tokio::runtime::Handle {
        self.runtime.clone()
    }

    /// The way to this node for those in its process that need no session.
    pub fn local(&self) -> LocalNode {
        self.shortcut.clone()
    }

    /// A new session that reaches this node without a socket. Needs a tokio runtime.
    pub fn session(&self) -> (Transport, Session) {
        let (mut transport, session) =
            Transport::new(self.cluster.clone(), self.topology.borrow().clone());
        transport.credentials = self.credentials.clone();
        transport.set_shortcut(self.shortcut.clone());
        (transport, session)
    }

    /// A new client that reaches this node without a socket. It runs on the current runtime.
    pub fn client(&self) -> Client {
        let (transport, session) = self.session();
        Client::spawn(transport, session)
    }

    /// Gives the node a topology to work towards, if it is newer than the one it has.
    pub fn set_topology(&self, topology: Topology) {
        self.offered.send_replace(topology);
    }

    /// While this is set, the node [introduces itself](tagline_node::Node::introduce_itself) to all the others.
    pub fn lacks_controller(&self) -> watch::Sender<bool> {
        self.controller_alarm.clone()
    }

    /// The topology that the node works towards, from its disk, its owner or its peers.
    pub fn topology(&self) -> watch::Receiver<Topology> {
        self.topology.clone()
    }

    /// The shards that the node believes it leads, each with its term.
    pub fn leading(&self) -> watch::Receiver<BTreeMap<ShardId, u64>> {
        self.leading.clone()
    }

    /// For each shard that the node has led, the [likely leader](Node::likely_leader) when that ended.
    pub fn successors(&self) -> watch::Receiver<BTreeMap<ShardId, NodeId>> {
        self.successors.clone()
    }

    /// Connections that speak another protocol. Given once.
    pub fn take_foreign_connections(&mut self) -> Option<mpsc::Receiver<OtherProtocol>> {
        self.foreign.take()
    }

    /// Clients of a secured node that are not members. Given once.
    pub fn take_visitors(&mut self) -> Option<mpsc::Receiver<LoginRequest>> {
        self.visitors.take()
    }

    /// What clients [`ask`](Client::ask). Given once.
    pub fn take_questions(&mut self) -> Option<mpsc::Receiver<Question>> {
        self.questions.take()
    }

    /// Has the log's thread offer each question to another part of the owner first.
    ///
    /// # Panics
    /// If it is called twice.
    pub fn divert_questions(&self, diversion: Diversion) {
        assert!(self.diversion.set(diversion).is_ok(), "questions are diverted once");
    }

    /// Waits until the node has stopped by itself, and says why.
    pub fn failed(&self) -> impl Future<Output = String> + use<> {
        let mut failure = self.failure.clone();
        async move {
            let reason = failure.wait_for(Option::is_some).await;
            reason
                .ok()
                .and_then(|reason| reason.clone())
                .unwrap_or_else(|| "the node was stopped".into())
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            drop(thread.join());
        }
    }
}
