//! `tagline node`: one log node, with its agent. After SIGTERM it hands over what it leads.

pub(crate) mod last_cluster;
pub(crate) mod startup;

use std::fs::{self, Permissions};
use std::num::NonZero;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use tagline_console::{LookupCall, LookupHost, LookupThread};
use tagline_controller::startup::Startup;
use tagline_controller::{Agent, Helpers, InitialNode, default_shards, genesis};
use tagline_kafka::{Broker, Host, Threads};
use tagline_log::net::socket::listen;
use tagline_log::{ClusterId, Identity, Membership, NodeId, OtherProtocol, Topology};
use tagline_metadata::{Admin, AdminError, Edit, LookupRequest, Node, SurveyRequest, WorkerId};
use tagline_monitor::HttpServer;
use tagline_node::{NodeConfig, Tuning};
use tagline_registry::Registry;
use tagline_security::{Authenticator, check_exposure};
use tagline_server::{Question, Server, ServerConfig};
use tagline_store::StoreConfig;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};

use last_cluster::LastCluster;
use startup::{Found, check_address, find_cluster};

/// How many questions may wait for the Kafka broker, and for the schema registry.
const MAX_WAITING_QUESTIONS: usize = 1024;
/// Each thread of each worker may have a few calls about lookups on their way.
const MAX_WAITING_LOOKUP_CALLS: usize = 16_384;

const DEFAULT_NAME: &str = "tagline";

#[derive(clap::Args)]
#[command(arg_required_else_help = true)]
pub struct Args {
    /// This node's number, unique in its cluster
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..i64::from(WorkerId::FIRST.0)))]
    id: u32,
    /// Its data folder
    #[arg(long)]
    dir: PathBuf,
    /// The one port for peers, workers, Kafka clients and HTTP
    #[arg(long, default_value = "127.0.0.1:9092", value_name = "HOST:PORT")]
    listen: String,
    /// Secure the node with this folder of certificates, from `tagline certs`
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Listen beyond this machine although anyone who can connect can then do anything
    #[arg(long, conflicts_with = "tls")]
    insecure: bool,
    /// Where others reach it [default: as in --create, or else --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where Kafka clients reach it [default: as --advertise]
    #[arg(long, value_name = "HOST:PORT")]
    advertise_kafka: Option<String>,
    /// Its rack: a shard's replicas are kept on different ones [default: as in --create]
    #[arg(long)]
    rack: Option<String>,
    /// The cluster's name. Folders and peers of any other are refused
    /// [default: that of the cluster joined, or else "tagline"]
    #[arg(long)]
    name: Option<String>,
    /// The cluster's id, which `tagline status` shows. A node that is given it refuses the folders and
    /// peers of any other, and `tagline init`
    #[arg(long, value_name = "ID")]
    cluster_id: Option<ClusterId>,
    /// The founders of the cluster, each written `ID=HOST:PORT[@RACK]`, with commas between.
    /// Give every founder the same list. On empty folders they wait for `tagline init`
    #[arg(long, value_delimiter = ',', value_name = "FOUNDERS")]
    create: Vec<InitialNode>,
    /// With --create: how many data shards [default: one for each founder and at least 4, four
    /// for each of 8 to 64 founders, and beyond 128 founders 128 or one for every three]
    #[arg(long, requires = "create")]
    shards: Option<u16>,
    /// With --create: copies of each shard [default: 3, or 1 with fewer founders]
    #[arg(long, requires = "create")]
    replicas: Option<usize>,
    /// Join the cluster of the node at this address, or at any of several with commas between
    #[arg(long, conflicts_with = "create", value_name = "HOST:PORT")]
    join: Option<String>,
    /// The most disk that it may use, such as 500GiB
    #[arg(long, value_name = "SIZE")]
    disk_quota: Option<ByteSize>,
    /// Write the log past the page cache, through io_uring where that is allowed, and read it back into the cache.
    /// With `=false` a node takes more CPU, and reads less from its disk
    #[arg(long, env = "TAGLINE_IO_URING", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(default_value_t = true, action = clap::ArgAction::Set, value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    io_uring: bool,
    /// The most threads that serve Kafka clients. As many again take large requests and answers
    /// [default: by the number of cores]
    #[arg(long, value_name = "N")]
    kafka_threads: Option<NonZero<usize>>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    super::restore::check_complete(&args.dir)?;
    let membership = args.tls.as_deref().map(Membership::load).transpose()?;
    check_exposure(&args.listen, membership.is_some(), args.insecure)?;
    let (id, node) = (NodeId(args.id), args.describe()?);
    let (mut startup, store) = (args.startup(&node)?, args.store());
    let last_cluster = LastCluster::of(&args.dir);
    let required =
        last_cluster.as_ref().filter(|_| startup.id.is_none()).and_then(LastCluster::required);
    if let Some((id, reason)) = required {
        tracing::warn!("{reason}");
        startup.id = Some(id);
    }
    let listener = listen(&args.listen).with_context(|| format!("listening on {}", args.listen))?;
    let Found { cluster, topology, is_confirmed } =
        find_cluster(&startup, &args.dir, &store, &listener, membership.as_ref()).await?;
    topology.iter().try_for_each(|it| check_address(&startup, it))?;
    if let Some(Err(error)) = last_cluster.map(|it| it.note(cluster.id)) {
        tracing::warn!(%error, "the node cannot note its cluster outside its folder, so give it --cluster-id");
    }
    // The records, the sinks' passwords and the users' password hashes are in it.
    if let Err(error) = fs::set_permissions(&args.dir, Permissions::from_mode(0o700)) {
        // Only its owner may do that, and a mounted volume may have another.
        let failure = format!("{} cannot be closed to other accounts", args.dir.display());
        ensure!(membership.is_none(), "{failure}: {error}");
        tracing::warn!(%error, "{failure}");
    }
    let is_local = listener.local_addr()?.ip().is_loopback();
    let identity = Identity { cluster: cluster.clone(), node: id };
    let store = StoreConfig { is_read_only: !is_confirmed, ..store };
    let memory_bytes = tagline_stream::cli::machine_memory_bytes();
    let memory = tagline_log::NodeMemory::new(memory_bytes);
    let config =
        NodeConfig { identity, topology, store, tuning: Tuning { memory, ..Tuning::default() } };
    let mut server = Server::start(ServerConfig {
        dir: args.dir.clone(),
        listener,
        membership,
        uses_io_uring: args.io_uring,
        node: config,
    })?;
    tracing::info!(%id, %cluster, address = node.address, "the node has started");

    // This thread is left to the agent, so that no Kafka client can delay the controller.
    let count = args.kafka_threads.map_or((crate::cores() / 4).clamp(1, 4), NonZero::get);
    let (threads, _running) = Threads::start(count, server.runtime())?;
    let (kafka, local) = (threads.main().clone(), server.local());
    let client = {
        let _inside = kafka.enter();
        server.client()
    };
    let connections = server.take_foreign_connections().expect("a new server has them");
    let visitors = server.take_visitors().expect("a new server has them");
    let successors = server.successors();
    let (admin, leading, failed) = (Admin::new(client.clone()), server.leading(), server.failed());
    let (lookups, lookup_calls) = (LookupThread::new(|| server.client())?, divert_lookups(&server));
    let topologies = server.topology();
    let (survey_sender, surveys) = mpsc::channel(MAX_WAITING_QUESTIONS);
    let described = Node { memory_bytes: Some(memory_bytes), ..node.clone() };
    let (schema_sender, schema_requests) = mpsc::channel(MAX_WAITING_QUESTIONS);
    let helpers = Helpers { surveys: survey_sender, schemas: schema_sender };
    let mut agent = Agent::start(server, &cluster, args.dir.clone(), described, helpers);
    let gatekeeper = args.tls.is_some().then(|| Authenticator::new(agent.catalog()));
    if let Some(gatekeeper) = gatekeeper.clone() {
        kafka.spawn(gatekeeper.receive(visitors));
    }
    let registry = Registry::start(
        client.clone(),
        agent.catalog(),
        agent.logged_catalog(),
        &args.dir,
        schema_requests,
    )?;
    let lookups = lookups.start(LookupHost {
        node: id,
        memory,
        find_normalizer: super::job::key_normalizer,
        catalog: agent.catalog(),
        logged_catalog: agent.logged_catalog(),
        calls: lookup_calls,
    })?;
    let console = tagline_console::Host {
        node: id,
        admin: admin.clone(),
        catalog: agent.catalog(),
        logged_catalog: agent.logged_catalog(),
        is_local,
        lookups,
        registry,
        gatekeeper: gatekeeper.clone(),
    };
    // Unpacking and compressing must delay neither the controller nor any client.
    let cleaner = tagline_compaction::run(client.clone(), id, agent.catalog(), leading.clone());
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let cleaning = builder.worker_threads(1).thread_name("cleaner").enable_time().build()?;
    let cleaner = cleaning.spawn(cleaner);
    let catalog = agent.routing_catalog();
    let farewell = std::sync::Arc::new(tagline_kafka::Farewell::default());
    let host = Host {
        farewell: farewell.clone(),
        node: id,
        client,
        local,
        threads,
        memory,
        leading,
        successors,
        catalog,
        job_latencies: agent.job_latencies(),
        sought_starts: agent.sought_starts(),
        logged_catalog: agent.logged_catalog(),
        admin: admin.clone(),
        gatekeeper,
    };
    let site = HttpServer::start(tagline_console::routes(console))?;
    kafka.spawn(serve_foreigners(host, surveys, site, connections));

    let mut terminate = signal(SignalKind::terminate())?;
    let outcome = tokio::select! {
        reason = failed => Err(anyhow!(reason)),
        Err(crash) = cleaner => Err(crash.into()),
        crash = agent.failed() => Err(crash.into()),
        Err(error) = keep_address(&startup, topologies.clone()) => Err(error),
        Err(error) = stay_enrolled(&admin, id, node, topologies) => Err(error),
        _ = terminate.recv() => {
            admin.step_down(id, farewell.see_clients_off()).await;
            Ok(())
        }
    };
    // Tasks move between this process's runtimes with their timers, and would panic if one were shut down.
    crate::exit(outcome)
}

/// There can be thousands a second, so they do not pass through the controller's thread.
fn divert_lookups(server: &Server) -> mpsc::Receiver<LookupCall> {
    let (sender, calls) = mpsc::channel(MAX_WAITING_LOOKUP_CALLS);
    server.divert_questions(Box::new(move |question| {
        if !LookupRequest::is_in(&question.body) {
            return Some(question);
        }
        let Question { connection, body, reply, .. } = question;
        drop(sender.try_send(LookupCall { connection: connection.0, body, reply }));
        None
    }));
    calls
}

async fn serve_foreigners(
    host: Host,
    surveys: mpsc::Receiver<SurveyRequest>,
    site: HttpServer,
    mut connections: mpsc::Receiver<OtherProtocol>,
) {
    let broker = Broker::open(host, surveys);
    while let Some(client) = connections.recv().await {
        match HttpServer::recognises(client.first_byte) {
            true => site.serve(client.from.ip(), Some(client.slot), async { Ok(client.socket) }),
            false => broker.accept(client),
        }
    }
}

/// Fails once the node's id is listed at another address: another new node was quicker to take it.
async fn keep_address(
    startup: &Startup,
    mut topologies: watch::Receiver<Topology>,
) -> anyhow::Result<()> {
    while topologies.changed().await.is_ok() {
        check_address(startup, &topologies.borrow())?;
    }
    Ok(())
}

/// Adds the node to the catalog whenever that does not list it, and fails if it has been removed.
/// It may learn that only some time after its start.
async fn stay_enrolled(
    admin: &Admin,
    id: NodeId,
    node: Node,
    mut topologies: watch::Receiver<Topology>,
) -> anyhow::Result<()> {
    while topologies.wait_for(|it| !it.nodes.contains_key(&id)).await.is_ok() {
        match admin.edit(Edit::AddNode(id, node.clone())).await {
            Err(AdminError::Unavailable) => tracing::warn!("waiting for the controller, to join"),
            outcome => {
                outcome?;
                _ = topologies.wait_for(|it| it.nodes.contains_key(&id)).await;
            }
        }
    }
    Ok(())
}

impl Args {
    fn describe(&self) -> anyhow::Result<Node> {
        let founder = self.create.iter().find(|it| it.id.0 == self.id);
        ensure!(self.create.is_empty() || founder.is_some(), "--create must list this node");
        let address = self.advertise.as_ref().or(founder.map(|it| &it.address));
        let address = address.unwrap_or(&self.listen).clone();
        let wildcard =
            address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_unspecified());
        ensure!(!wildcard, "others cannot connect to {address}; give --advertise");
        Ok(Node {
            kafka_address: self.advertise_kafka.clone().unwrap_or_else(|| address.clone()),
            address,
            rack: self.rack.clone().or(founder.map(|it| it.rack.clone())).unwrap_or_default(),
            host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            pid: std::process::id(),
            dir: std::path::absolute(&self.dir)?.display().to_string(),
            disk: None,
            process: None,
            memory_bytes: None,
            newest_format: tagline_log::format::newest(),
        })
    }

    /// Under a small quota, the room kept back and the files' sizes shrink in proportion.
    fn store(&self) -> StoreConfig {
        let usual = StoreConfig { is_wal_direct: self.io_uring, ..StoreConfig::default() };
        let Some(ByteSize(quota)) = self.disk_quota else { return usual };
        let unit = (quota / 32).max(1 << 20).next_multiple_of(1 << 20);
        StoreConfig {
            max_disk_bytes: Some(quota),
            low_space_bytes: usual.low_space_bytes.min(quota / 4),
            segment_bytes: usual.segment_bytes.min(unit),
            table_bytes: usual.table_bytes.min(unit),
            cut_bytes: usual.cut_bytes.min(2 * unit),
            ..usual
        }
    }

    fn startup(&self, node: &Node) -> anyhow::Result<Startup> {
        let seeds = self.join.iter().flat_map(|seeds| seeds.split(','));
        let seeds = Vec::from_iter(seeds.map(|seed| seed.trim().to_owned()));
        let is_told = !self.create.is_empty() || !seeds.is_empty();
        ensure!(is_told || !is_empty(&self.dir), "a new node needs --create or --join");
        let replicas = self.replicas.unwrap_or(if self.create.len() < 3 { 1 } else { 3 });
        let shards = self.shards.unwrap_or(default_shards(self.create.len()));
        let first = (!self.create.is_empty()).then(|| genesis(&self.create, shards, replicas));
        Ok(Startup {
            node: NodeId(self.id),
            address: node.address.clone(),
            name: self.name.clone().or_else(|| seeds.is_empty().then(|| DEFAULT_NAME.into())),
            id: self.cluster_id,
            genesis: first.transpose()?,
            seeds,
        })
    }
}

fn is_empty(dir: &std::path::Path) -> bool {
    dir.read_dir().map_or(true, |mut entries| entries.next().is_none())
}
