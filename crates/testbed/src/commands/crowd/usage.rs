//! What every process of a cluster has used, by `/proc` and by its own `/metrics`.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::cluster::{Node, Role, Status};

const SCRAPE_TIME: Duration = Duration::from_secs(10);

/// One reading of each process, in the order of a status's nodes.
pub(super) struct ClusterUsage(Vec<Reading>);

struct Reading {
    kind: Kind,
    at: Instant,
    connections: usize,
    messages: f64,
    bytes: f64,
    private_bytes: u64,
    cpu: Duration,
    /// In a log node, that is the controller's thread.
    main_thread_cpu: Duration,
}

/// Processes that do like work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    /// The log node on which the controller runs.
    Controller,
    LogNode,
    Ledger,
    Join,
}

/// What a cluster used between two censuses.
#[derive(Serialize)]
pub(super) struct Costs {
    /// The controller alone, without the rest of its node.
    pub controller_cores: f64,
    /// Each figure is that of the process of the kind for which it is greatest.
    pub most: BTreeMap<Kind, Cost>,
    pub total: BTreeMap<Kind, Cost>,
}

/// Messages and bytes count both ways. Connections include Kafka clients', and messages do not.
#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Cost {
    pub connections: f64,
    pub messages_per_second: f64,
    pub bytes_per_second: f64,
    pub memory_bytes: f64,
    pub cores: f64,
}

impl ClusterUsage {
    pub fn take(status: &Status) -> Result<Self> {
        let read = |node| Reading::of(node, status).with_context(|| node.name());
        status.nodes.iter().map(read).collect::<Result<_>>().map(Self)
    }

    pub fn since(&self, earlier: &Self) -> Costs {
        let mut costs = Costs { controller_cores: 0.0, most: [].into(), total: [].into() };
        for (now, then) in self.0.iter().zip(&earlier.0) {
            let seconds = (now.at - then.at).as_secs_f64();
            let cost = Cost {
                connections: now.connections.max(then.connections) as f64,
                messages_per_second: (now.messages - then.messages) / seconds,
                bytes_per_second: (now.bytes - then.bytes) / seconds,
                memory_bytes: now.private_bytes.max(then.private_bytes) as f64,
                cores: (now.cpu - then.cpu).as_secs_f64() / seconds,
            };
            costs.most.entry(now.kind).or_default().fold(cost, f64::max);
            costs.total.entry(now.kind).or_default().fold(cost, |sum, more| sum + more);
            if now.kind == Kind::Controller {
                let cpu = now.main_thread_cpu - then.main_thread_cpu;
                costs.controller_cores = cpu.as_secs_f64() / seconds;
            }
        }
        costs
    }
}

impl Cost {
    fn fold(&mut self, other: Self, combine: fn(f64, f64) -> f64) {
        *self = Self {
            connections: combine(self.connections, other.connections),
            messages_per_second: combine(self.messages_per_second, other.messages_per_second),
            bytes_per_second: combine(self.bytes_per_second, other.bytes_per_second),
            memory_bytes: combine(self.memory_bytes, other.memory_bytes),
            cores: combine(self.cores, other.cores),
        };
    }
}

impl Reading {
    fn of(node: &Node, status: &Status) -> Result<Self> {
        let mut tasks = status.tasks.iter().filter(|task| task.worker == Some(node.id));
        let kind = match node.role {
            Role::Log if status.leader_of(0).is_some_and(|it| it.id == node.id) => Kind::Controller,
            Role::Log => Kind::LogNode,
            Role::Worker if tasks.any(|task| task.name.starts_with("ledger")) => Kind::Ledger,
            Role::Worker => Kind::Join,
        };
        let process = node.process();
        // Before the scrape, whose own connection is not the cluster's.
        let connections = process.connections()?;
        let page = scrape(&node.address).context("reading its metrics")?;
        Ok(Self {
            kind,
            at: Instant::now(),
            connections,
            messages: sum(&page, "tagline_network_messages_total"),
            bytes: sum(&page, "tagline_network_bytes_total"),
            private_bytes: process.private_bytes()?,
            cpu: process.usage().context("it has ended")?.cpu,
            main_thread_cpu: process.main_thread_cpu().context("it has ended")?,
        })
    }
}

fn scrape(address: &str) -> Result<String> {
    let (mut connection, mut page) = (TcpStream::connect(address)?, String::new());
    connection.set_read_timeout(Some(SCRAPE_TIME))?;
    let request = format!("GET /metrics HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    connection.write_all(request.as_bytes())?;
    connection.read_to_string(&mut page)?;
    ensure!(page.starts_with("HTTP/1.1 200"), "it answered {:?}", page.lines().next());
    Ok(page)
}

fn sum(page: &str, metric: &str) -> f64 {
    let series = page.lines().filter(|line| line.starts_with(metric));
    series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}
