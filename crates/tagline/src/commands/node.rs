//! `tagline node`: one log node, with its agent. After SIGTERM it hands over what it leads.

use std::net::TcpListener;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytesize::ByteSize;
use tagline_control::{Admin, AdminError, Agent, Edit, Founder, Node, WorkerId, genesis};
use tagline_kafka::{Door, Host};
use tagline_log::protocol::{Inquiry, Reply};
use tagline_log::store::{Identity, StoreConfig};
use tagline_log::{
    Contact, Foreign, Membership, NodeConfig, NodeId, Server, ServerConfig, Topology, Tuning,
    discover,
};
use tagline_monitor::Site;
use tagline_security::{Gatekeeper, check_exposure};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::ClusterArg;
use crate::output::line;

const DEFAULT_NAME: &str = "tagline";
/// How long a founder looks for a cluster that exists already.
const LOOK_AROUND: Duration = Duration::from_millis(300);
/// How long the node at a `--join` address has to answer.
const JOIN_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Args {
    #[command(flatten)]
    serve: Option<Serve>,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Args)]
struct Serve {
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
    /// Create a cluster of these nodes, each written `ID=HOST:PORT[@RACK]`, with commas between.
    /// Give every founder the same list. It is harmless once the cluster exists
    #[arg(long, value_delimiter = ',', value_name = "FOUNDERS")]
    create: Vec<Founder>,
    /// With --create: how many data shards
    #[arg(long, default_value_t = 4, requires = "create")]
    shards: u16,
    /// With --create: copies of each shard [default: 3, or 1 with fewer founders]
    #[arg(long, requires = "create")]
    replicas: Option<usize>,
    /// Join the cluster of the node at this address, or at any of several with commas between
    #[arg(long, conflicts_with = "create", value_name = "HOST:PORT")]
    join: Option<String>,
    /// The most disk that it may use, such as 500GiB
    #[arg(long, value_name = "SIZE")]
    disk_quota: Option<ByteSize>,
    /// Threads that serve Kafka clients [default: by the number of cores]
    #[arg(long, value_name = "N")]
    kafka_threads: Option<NonZero<usize>>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let a restarted node vote although a peer that it waits for is gone for good
    ///
    /// You give your word that the node's disk was neither wiped nor restored from a backup. If
    /// it was, records that were acknowledged can be lost. On a damaged disk, it accepts that loss.
    Vouch {
        /// The node that is waiting
        id: u32,
        #[command(flatten)]
        cluster: ClusterArg,
    },
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    match (args.serve, args.action) {
        (Some(args), _) => serve(args).await,
        (None, Some(Action::Vouch { id, cluster })) => {
            let admin = cluster.connect().await?;
            let reply = admin.client().inquire(NodeId(id), Inquiry::Vouch).await;
            let reply = reply.ok().with_context(|| format!("node {id} does not answer"))?;
            ensure!(matches!(reply, Reply::Status(_)), "you have no right to vouch for a node");
            Ok(line(format_args!("node {id} no longer waits for its peers"))?)
        }
        (None, None) => bail!("a node needs --id and --dir"),
    }
}

async fn serve(args: Serve) -> anyhow::Result<()> {
    let membership = args.tls.as_deref().map(Membership::load).transpose()?;
    check_exposure(&args.listen, membership.is_some(), args.insecure)?;
    let (id, node) = (NodeId(args.id), args.describe()?);
    let (cluster, topology) = args.find_cluster(membership.as_ref()).await?;
    if let Some(address) = topology.as_ref().and_then(|it| it.nodes.get(&id)) {
        ensure!(*address == node.address, "node {id} is at {address}, not {}", node.address);
    }
    let listener =
        TcpListener::bind(&args.listen).with_context(|| format!("listening on {}", args.listen))?;
    let is_local = listener.local_addr()?.ip().is_loopback();
    let identity = Identity { cluster: cluster.clone(), node: id };
    let config = NodeConfig { identity, topology, store: args.store(), tuning: Tuning::default() };
    let mut server =
        Server::start(ServerConfig { dir: args.dir, listener, membership, node: config })?;
    tracing::info!(%id, cluster, address = node.address, "the node has started");

    // This thread is left to the agent, so that no Kafka client can delay the controller.
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let threads = args.kafka_threads.map_or((crate::cores() / 32).clamp(1, 4), NonZero::get);
    let kafka = builder.worker_threads(threads).thread_name("kafka").enable_all().build()?;
    let client = {
        let _inside = kafka.enter();
        server.client()
    };
    let connections = server.take_foreign_connections().expect("a new server has them");
    let visitors = server.take_visitors().expect("a new server has them");
    let (admin, leading, failed) = (Admin::new(client.clone()), server.leading(), server.failed());
    let mut agent = Agent::start(server, &cluster, node.clone());
    let gatekeeper = args.tls.is_some().then(|| Gatekeeper::new(agent.catalog()));
    if let Some(gatekeeper) = gatekeeper.clone() {
        kafka.spawn(gatekeeper.receive(visitors));
    }
    let console = tagline_console::Host {
        node: id,
        admin: admin.clone(),
        catalog: agent.catalog(),
        is_local,
        gatekeeper: gatekeeper.clone(),
    };
    let catalog = agent.catalog();
    let host = Host { node: id, client, leading, catalog, admin: admin.clone(), gatekeeper };
    let site = Site::start(tagline_console::routes(console))?;
    kafka.spawn(serve_foreigners(host, site, connections));

    let mut terminate = signal(SignalKind::terminate())?;
    let outcome = tokio::select! {
        reason = failed => Err(anyhow!(reason)),
        crash = agent.failed() => Err(crash.into()),
        Err(error) = enrol(&admin, id, node) => Err(error),
        _ = terminate.recv() => {
            admin.step_down(id).await;
            Ok(())
        }
    };
    kafka.shutdown_background();
    outcome
}

async fn serve_foreigners(host: Host, site: Site, mut connections: mpsc::Receiver<Foreign>) {
    let door = Door::open(host);
    while let Some(client) = connections.recv().await {
        match Site::recognises(client.first_byte) {
            true => site.serve(client.from.ip(), async { Ok(client.socket) }),
            false => drop(tokio::spawn(door.clone().serve(client))),
        }
    }
}

/// Adds the node to the catalog, unless it is there.
async fn enrol(admin: &Admin, id: NodeId, node: Node) -> anyhow::Result<()> {
    while !admin.client().topology().await.nodes.contains_key(&id) {
        match admin.edit(Edit::AddNode(id, node.clone())).await {
            Err(AdminError::Unavailable) => tracing::warn!("waiting for the controller, to join"),
            outcome => return Ok(outcome.map(drop)?),
        }
    }
    Ok(())
}

impl Serve {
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
        })
    }

    /// Under a small quota, the room kept back and the files' sizes shrink in proportion.
    fn store(&self) -> StoreConfig {
        let usual = StoreConfig::default();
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

    /// The cluster's name, and its shape unless the node must go by what its folder remembers.
    async fn find_cluster(
        &self,
        membership: Option<&Membership>,
    ) -> anyhow::Result<(String, Option<Topology>)> {
        let name = self.name.clone().unwrap_or_else(|| DEFAULT_NAME.into());
        let discover = |seeds: &str| discover(Contact::of_member(seeds, membership));
        if let Some(seeds) = &self.join {
            let found = timeout(JOIN_PATIENCE, discover(seeds)).await;
            return match (found.context("no answer").and_then(|it| Ok(it?)), &self.name) {
                (Ok((theirs, _)), Some(ours)) if theirs != *ours => {
                    bail!("{seeds} belongs to cluster {theirs}, not to {ours}")
                }
                (Ok((theirs, topology)), _) => Ok((theirs, Some(topology))),
                (Err(error), _) if is_empty(&self.dir) => {
                    Err(error.context(format!("joining {seeds}")))
                }
                (Err(_), _) => Ok((name, None)),
            };
        }
        if self.create.is_empty() {
            ensure!(!is_empty(&self.dir), "a new node needs --create or --join");
            return Ok((name, None));
        }
        let replicas = self.replicas.unwrap_or(if self.create.len() < 3 { 1 } else { 3 });
        let first = genesis(&self.create, self.shards, replicas)?;
        // A founder whose disk was wiped should not go by a shape that the cluster has outgrown.
        let seeds = Vec::from_iter(first.nodes.values().cloned()).join(",");
        if is_empty(&self.dir)
            && let Ok(Ok((theirs, topology))) = timeout(LOOK_AROUND, discover(&seeds)).await
            && theirs == name
        {
            // It may have been given more shards since.
            let founders = |it: &Topology| {
                let shards = it.shards.values().take(first.shards.len());
                Vec::from_iter(shards.map(|place| place.founders.clone()))
            };
            ensure!(
                founders(&topology) == founders(&first),
                "cluster {name} was created with other founders, --shards or --replicas"
            );
            return Ok((name, Some(topology)));
        }
        Ok((name, Some(first)))
    }
}

fn is_empty(dir: &std::path::Path) -> bool {
    dir.read_dir().map_or(true, |mut entries| entries.next().is_none())
}
