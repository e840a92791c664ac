//! The shape of a local cluster, which its folder remembers, and its processes' arguments.

use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tagline_controller::{InitialNode, genesis};
use tagline_security::Authority;
use tagline_stream::cli::machine_memory_bytes;

use super::child::CommandLine;
use crate::cores;

const FILE: &str = "cluster.json";
const HOST: &str = "127.0.0.1";

#[derive(clap::Args)]
#[group(id = "shape")]
pub struct Args {
    /// The first log node's port, and the address for clients. Other nodes' follow it, then
    /// those of the workers' metrics [default: 9092]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Log nodes. More can be added when resuming [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    log_nodes: Option<u16>,
    /// Data shards [default: by the numbers of cores and log nodes]
    #[arg(long, value_name = "S")]
    shards: Option<u16>,
    /// Copies of each shard: 1, 3 or 5 [default: 3, or 1 with fewer log nodes]
    #[arg(long, value_name = "N")]
    pub replicas: Option<u16>,
    /// Workers [default: by the number of cores]
    #[arg(long, value_name = "W")]
    workers: Option<u16>,
    /// Racks that the processes are dealt over [default: 3]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u16).range(1..))]
    racks: Option<u16>,
    /// Have everyone reach the log nodes at ports from this one up, where proxies are listening
    #[arg(long, value_name = "PORT")]
    advertise_port: Option<u16>,
    /// Speak only TLS, with certificates made in DIR/tls, and have clients log in. It is remembered
    #[arg(long)]
    secure: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Shape {
    name: String,
    port: u16,
    advertise_port: u16,
    /// The first log nodes created the cluster. Any others joined it.
    pub founders: u16,
    pub log_nodes: u16,
    pub shards: u16,
    pub replicas: u16,
    pub workers: u16,
    racks: u16,
    pub is_secure: bool,
    /// Set from a restore until the first `up`, which may still choose the ports.
    #[serde(default)]
    awaits_ports: bool,
    /// True only until the cluster has been created. Empty folders after that are lost disks.
    #[serde(default)]
    pub needs_init: bool,
    /// The log nodes that an operator has removed, counted from zero.
    #[serde(default)]
    pub removed: Vec<u16>,
}

impl Shape {
    /// The shape that `dir` remembers, as far as `args` may change it, or else a new one.
    pub fn load(dir: &Path, args: &Args) -> anyhow::Result<Self> {
        let shape = match Self::saved(dir)? {
            Some(saved) => saved.resume(args)?,
            None => Self::new(args),
        };
        shape.checked_founders().map(|_| shape)
    }

    /// The shape that `dir` remembers, if any.
    pub fn saved(dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = dir.join(FILE);
        let saved = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        saved.map(Some).with_context(|| format!("reading {}", path.display()))
    }

    /// The shape of a cluster that is restored from a backup with so many data shards.
    pub fn restored(
        args: &Args,
        name: &str,
        shards: u16,
        was_secure: bool,
    ) -> anyhow::Result<Self> {
        ensure!(
            args.shards.is_none_or(|given| given == shards),
            "the backup has {shards} data shards; `tagline shard add` makes more after the restore"
        );
        let (name, is_secure) = (name.into(), was_secure || args.secure);
        Ok(Self {
            name,
            shards,
            is_secure,
            awaits_ports: true,
            needs_init: false,
            ..Self::new(args)
        })
    }

    /// The first log nodes, unless they cannot make a cluster of this shape.
    pub fn checked_founders(&self) -> anyhow::Result<Vec<InitialNode>> {
        let last = self.port.max(self.advertise_port).checked_add(self.log_nodes - 1);
        ensure!(last.is_some(), "there are not {} ports from {} up", self.log_nodes, self.port);
        let founders =
            self.founders().map(|it| it.parse()).collect::<Result<Vec<InitialNode>, _>>()?;
        genesis(&founders, self.shards, self.replicas.into())?;
        Ok(founders)
    }

    fn new(args: &Args) -> Self {
        let (port, log_nodes) = (args.port.unwrap_or(9092), args.log_nodes.unwrap_or(3));
        let by_cores = (cores() / 4).clamp(2, 8) as u16;
        Self {
            name: format!("local-{:08x}", rand::random::<u32>()),
            port,
            advertise_port: args.advertise_port.unwrap_or(port),
            founders: log_nodes,
            log_nodes,
            shards: args.shards.unwrap_or(by_cores.min(log_nodes.max(2))),
            replicas: args.replicas.unwrap_or(if log_nodes < 3 { 1 } else { 3 }),
            workers: args.workers.unwrap_or(by_cores),
            racks: args.racks.unwrap_or(3),
            is_secure: args.secure,
            awaits_ports: false,
            needs_init: true,
            removed: Vec::new(),
        }
    }

    fn resume(mut self, args: &Args) -> anyhow::Result<Self> {
        if std::mem::take(&mut self.awaits_ports) {
            let proxied = Some(self.advertise_port).filter(|&it| it != self.port);
            self.port = args.port.unwrap_or(self.port);
            self.advertise_port = args.advertise_port.or(proxied).unwrap_or(self.port);
        }
        let fixed = [
            ("--port", args.port, self.port),
            ("--advertise-port", args.advertise_port, self.advertise_port),
            ("--shards", args.shards, self.shards),
            ("--replicas", args.replicas, self.replicas),
            ("--racks", args.racks, self.racks),
            ("--log-nodes", args.log_nodes.filter(|&it| it < self.log_nodes), self.log_nodes),
        ];
        for (option, given, saved) in fixed {
            ensure!(
                given.is_none_or(|given| given == saved),
                "this folder holds a cluster with {option} {saved}; keep that, or use a new --dir"
            );
        }
        let log_nodes = args.log_nodes.unwrap_or(self.log_nodes);
        let is_secure = self.is_secure || args.secure;
        Ok(Self { log_nodes, is_secure, workers: args.workers.unwrap_or(self.workers), ..self })
    }

    /// The nodes' data is no use without this, so it is made as durable as they are.
    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        let draft = dir.join(FILE).with_extension("new");
        let mut file = std::fs::File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.sync_all()?;
        std::fs::rename(draft, dir.join(FILE))?;
        Ok(std::fs::File::open(dir)?.sync_all()?)
    }

    pub fn save_as_created(&self, dir: &Path) -> anyhow::Result<()> {
        Self { needs_init: false, ..self.clone() }.save(dir)
    }

    /// The folder of certificates that all the processes share, made afresh, if there is to be one.
    pub fn certify(&self, dir: &Path) -> anyhow::Result<Option<PathBuf>> {
        let issue = || Authority::open(&dir.join("tls"))?.issue(&["localhost", HOST], 730);
        self.is_secure.then(issue).transpose()
    }

    /// The log nodes that are still in the cluster, counted from zero.
    pub fn nodes(&self) -> impl Iterator<Item = u16> {
        (0..self.log_nodes).filter(|index| !self.removed.contains(index))
    }

    pub fn first_node(&self) -> u16 {
        self.nodes().next().unwrap_or(0)
    }

    pub fn listen_address(&self, index: u16) -> String {
        format!("{HOST}:{}", self.port + index)
    }

    pub fn listen_addresses(&self) -> impl Iterator<Item = String> {
        self.nodes().map(|index| self.listen_address(index))
    }

    /// Where others reach a log node.
    pub fn address(&self, index: u16) -> String {
        format!("{HOST}:{}", self.advertise_port + index)
    }

    /// A worker's port follows the nodes'. It is not worth failing for, so any other will do.
    fn metrics_address(&self, worker: u16) -> String {
        let port = self.port.checked_add(self.log_nodes).and_then(|it| it.checked_add(worker));
        let free = port.filter(|&port| TcpListener::bind((HOST, port)).is_ok());
        format!("{HOST}:{}", free.unwrap_or(0))
    }

    fn rack(&self, index: u16) -> String {
        format!("rack-{}", index % self.racks + 1)
    }

    fn founders(&self) -> impl Iterator<Item = String> {
        (0..self.founders).map(|it| format!("{}={}@{}", it + 1, self.address(it), self.rack(it)))
    }

    /// Enough addresses that one of them is likely to answer.
    pub fn seeds(&self) -> String {
        Vec::from_iter(
            self.nodes().take(self.founders.min(5).into()).map(|index| self.address(index)),
        )
        .join(",")
    }

    pub fn node_commands(
        &self,
        dir: &Path,
        quota: Option<ByteSize>,
    ) -> impl Iterator<Item = CommandLine> {
        self.nodes().map(move |index| {
            let name = format!("node-{}", index + 1);
            let mut options = vec![
                ("--name", self.name.clone()),
                ("--id", (index + 1).to_string()),
                ("--dir", dir.join(&name).display().to_string()),
                ("--listen", self.listen_address(index)),
                ("--advertise", self.address(index)),
                ("--rack", self.rack(index)),
            ];
            options.extend(quota.map(|quota| ("--disk-quota", quota.as_u64().to_string())));
            if index < self.founders {
                options.push(("--create", Vec::from_iter(self.founders()).join(",")));
                options.push(("--shards", self.shards.to_string()));
                options.push(("--replicas", self.replicas.to_string()));
            } else {
                options.push(("--join", self.seeds()));
            }
            (name, arguments("node", options))
        })
    }

    pub fn worker_commands(
        &self,
        dir: &Path,
        threads: Option<usize>,
        memory: Option<ByteSize>,
    ) -> impl Iterator<Item = CommandLine> {
        let shared = || machine_memory_bytes() / 2 / u64::from(self.workers).max(1);
        let memory_bytes = memory.map_or_else(shared, |it| it.as_u64());
        // Most cores are left to the log and to clients. A few busy threads cost less than many
        // that keep waking.
        let share = cores() / 4 / usize::from(self.workers).max(1);
        let threads = threads.unwrap_or(share.clamp(1, 4));
        // Cores are shared out by the thread, and every task waits for the log's few.
        let nice = if usize::from(self.workers) * threads > cores() { 10 } else { 0 };
        (0..self.workers).map(move |index| {
            let name = format!("worker-{}", index + 1);
            let options = vec![
                ("--cluster", self.seeds()),
                ("--name", name.clone()),
                ("--rack", self.rack(index)),
                ("--dir", dir.join(&name).display().to_string()),
                ("--threads", threads.to_string()),
                ("--memory", memory_bytes.to_string()),
                ("--nice", nice.to_string()),
                ("--listen", self.metrics_address(index)),
            ];
            (name, arguments("worker", options))
        })
    }
}

fn arguments(command: &str, options: Vec<(&str, String)>) -> Vec<String> {
    let options = options.into_iter().flat_map(|(option, value)| [option.into(), value]);
    [command.into()].into_iter().chain(options).collect()
}
