//! `tagline bench log` and `tagline bench markers`: the log by itself, through its Rust client.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use serde_json::{Value, json};
use tagline_log::Order;

use super::setup::{cores, settle_disk};
use crate::cluster::{Layout, LocalCluster, Process, Role};
use crate::log_load::{Outcome, Target, Traffic};
use crate::run::thousands;

/// Long enough for a killed node to be back, and to have caught up, by the next kill.
const FAILOVER_TIME: Duration = Duration::from_secs(6);
/// For so long a storm shows its usual latency, before its readers are paused.
const USUAL_TIME: Duration = Duration::from_secs(3);

/// Measures the log: at light load, then flat out in a steady state, and optionally how selective a read is.
#[derive(Debug, clap::Args)]
pub struct BenchLog {
    /// Records a second in the heavy part [default: as many as the cluster takes]
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// How long the heavy part lasts. Readers trim what they have read, so upkeep is part of it
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..), value_name = "N")]
    seconds: u64,
    /// Seconds of the heavy part that are left out of its figures; at most half of it
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    warmup: u64,
    /// The size of a record
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(16..=1 << 20))]
    bytes: u32,
    /// Also kill a leader so many times, under 200,000 records a second, and time the longest wait
    #[arg(long, default_value_t = 0, conflicts_with = "cluster", value_name = "N")]
    failovers: u64,
    /// Also write a log of so many megabytes, and time reading a tag that holds 0.1% of it
    #[arg(long, value_name = "MB")]
    selective: Option<u64>,
    /// How long the nodes get to group that log by tag before it is read a second time
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "TIME")]
    settle: Duration,
    #[command(flatten)]
    common: Common,
}

/// Measures a marker storm: many writers, many tags in each record, a live reader on every tag.
#[derive(Debug, clap::Args)]
pub struct BenchMarkers {
    /// Writers
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..), value_name = "N")]
    writers: u32,
    /// The time between two markers of a writer
    #[arg(long, default_value = "10ms", value_parser = parse_duration, value_name = "TIME")]
    interval: Duration,
    /// Tags in each marker
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..), value_name = "N")]
    tags: u32,
    /// Tags in all, and so readers
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=100_000), value_name = "N")]
    readers: u32,
    /// The size of a slice
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(16..=1 << 16))]
    bytes: u32,
    /// Only make the run in which readers take each shard's slices as they come
    #[arg(long, conflicts_with = "ordered")]
    ahead: bool,
    /// Only make the run in which they read in position order
    #[arg(long)]
    ordered: bool,
    /// How long each run lasts
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..), value_name = "N")]
    seconds: u64,
    /// Seconds of each run that are left out of its figures; at most half of it
    #[arg(long, default_value_t = 2, value_name = "SECONDS")]
    warmup: u64,
    /// Stop all readers for so long, from 3 s after the warm-up, so that they have to catch up from the store
    #[arg(long, default_value = "0s", value_parser = parse_duration, value_name = "TIME")]
    pause_readers: Duration,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, clap::Args)]
struct Common {
    /// Use this cluster instead of starting one
    #[arg(long, value_name = "HOST:PORT")]
    cluster: Option<String>,
    /// Log nodes to start
    #[arg(long, default_value_t = 3, value_name = "N")]
    log_nodes: u16,
    /// Data shards to start
    #[arg(long, default_value_t = 3, value_name = "N")]
    shards: u16,
    /// Threads for writers, and as many for readers [default: an eighth of the cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..), value_name = "N")]
    threads: Option<u16>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Common {
    fn target(&self, tagline: &Path) -> Result<(Target, Option<LocalCluster>)> {
        if let Some(address) = &self.cluster {
            return Ok((Target::connect(address)?, None));
        }
        let layout = Layout {
            log_nodes: self.log_nodes,
            shards: self.shards,
            workers: 0,
            ..Layout::default()
        };
        let cluster = LocalCluster::start(tagline, &layout)?;
        Ok((Target::connect(cluster.address())?, Some(cluster)))
    }

    fn threads(&self) -> usize {
        self.threads.map_or(cores().div_ceil(8) as usize, usize::from)
    }

    fn say(&self, what: &str, outcome: &Outcome) {
        if !self.json {
            let Outcome { per_second, latency, worst_second_p99_ms, wrong, .. } = outcome;
            let saved = thousands(outcome.saved_per_second as u64);
            let held =
                if outcome.held { String::new() } else { format!("   not held; {saved}/s saved") };
            println!(
                "{what:<30}{:>10}/s   p50 {:.2} ms   p99 {:.2} ms   \
                 worst second's p99 {worst_second_p99_ms:.2} ms   max {:.0} ms   {wrong} wrong{held}",
                thousands(*per_second as u64),
                latency.p50_ms,
                latency.p99_ms,
                latency.max_ms,
            );
        }
    }
}

impl BenchLog {
    /// Runs the benchmark. True if every slice was read once, intact and in order.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        if self.common.cluster.is_none() {
            settle_disk(Duration::from_secs(self.seconds))?;
        }
        let (target, cluster) = self.common.target(tagline)?;
        let threads = self.common.threads();
        let heavy = Traffic {
            writers: 6 * threads,
            rate: self.rate,
            tags: 192,
            tags_per_record: 1,
            slice_bytes: self.bytes as usize,
            shared: None,
            trim: true,
            readers_pause: Default::default(),
            duration: Duration::from_secs(self.seconds),
            warmup: Duration::from_secs(self.warmup.min(self.seconds / 2)),
            threads,
        };
        let (duration, warmup) = (heavy.duration.min(Duration::from_secs(3)), Duration::ZERO);
        let light = Traffic {
            writers: 6,
            rate: Some(500.0),
            trim: false,
            duration,
            warmup,
            threads: 1,
            ..heavy.clone()
        };
        let ordered = Traffic { shared: Some(Order::Ordered), ..light.clone() };
        let measure = |what, traffic| target.run(traffic).inspect(|it| self.common.say(what, it));
        let light = measure("light, tags on one shard", &light)?;
        let ordered = measure("light, tags on all shards", &ordered)?;
        let duration = FAILOVER_TIME;
        let steady = Traffic { rate: Some(200_000.0), duration, warmup, ..heavy.clone() };
        let mut failovers = Vec::new();
        for cluster in cluster.iter().flat_map(|it| (0..self.failovers).map(move |_| it)) {
            failovers.push(with_a_leader_killed(cluster, || measure("a leader killed", &steady))?);
        }
        let heavy = measure("heavy", &heavy)?;
        let selective = self
            .selective
            .map(|mb| target.measure_selectivity(mb * 1_000_000, self.settle))
            .transpose()?;

        let is_right =
            [&light, &ordered, &heavy].into_iter().chain(&failovers).all(|it| it.wrong == 0);
        if self.common.json {
            let report = json!({
                "per_second": heavy.per_second, "p50_ms": light.latency.p50_ms, "p99_ms": light.latency.p99_ms,
                "right": is_right, "heavy": heavy, "light": light, "light_ordered": ordered, "selective": selective,
                "failovers": failovers,
            });
            println!("{report}");
        } else if let Some(it) = selective {
            println!(
                "reading {} records: {:.0} ms alone; among {} MB, {:.0} ms at once and {:.0} ms later",
                thousands(it.records_read.into()),
                it.alone_ms,
                it.log_bytes / 1_000_000,
                it.scattered_ms,
                it.settled_ms,
            );
        }
        Ok(is_right)
    }
}

impl BenchMarkers {
    /// Runs the benchmark. True if every slice was read once, intact and in order. It is an error
    /// if they were, but not at the rate that was asked for.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let runs = [("ahead", Order::Ahead, self.ordered), ("ordered", Order::Ordered, self.ahead)];
        let (mut report, mut is_right, mut is_held) = (json!({}), true, true);
        for (name, order, _) in runs.into_iter().filter(|(.., is_left_out)| !is_left_out) {
            let (outcome, figures) = self.storm(tagline, name, order)?;
            is_right &= outcome.wrong == 0;
            is_held &= outcome.held;
            report[name] = figures;
        }
        if self.common.json {
            println!("{report}");
        }
        ensure!(is_held || !is_right, "every slice was right, but the rate was not held");
        Ok(is_right)
    }

    /// One run, on a cluster of its own so that it inherits no backlog.
    fn storm(&self, tagline: &Path, name: &str, order: Order) -> Result<(Outcome, Value)> {
        if self.common.cluster.is_none() {
            settle_disk(Duration::from_secs(self.seconds))?;
        }
        let (target, cluster) = self.common.target(tagline)?;
        let status = cluster.as_ref().map(|cluster| cluster.cli().status()).transpose()?;
        let nodes: Vec<_> =
            status.iter().flat_map(|it| it.nodes_of(Role::Log)).map(|it| it.process()).collect();
        let warmup = Duration::from_secs(self.warmup.min(self.seconds / 2));
        let pause_at = warmup + USUAL_TIME;
        let traffic = Traffic {
            writers: self.writers as usize,
            rate: Some(f64::from(self.writers) / self.interval.as_secs_f64().max(1e-6)),
            tags: self.readers as usize,
            tags_per_record: self.tags as usize,
            slice_bytes: self.bytes as usize,
            shared: Some(order),
            trim: true,
            readers_pause: pause_at..pause_at + self.pause_readers,
            duration: Duration::from_secs(self.seconds),
            warmup,
            threads: self.common.threads().min(self.writers as usize),
        };
        let (outcome, (cores, resident_mb)) = std::thread::scope(|scope| {
            let watcher = scope.spawn(|| watch(&nodes, traffic.duration));
            (target.run(&traffic), watcher.join().expect("the watcher does not panic"))
        });
        let outcome = outcome?;
        self.common.say(&format!("markers, read {name}"), &outcome);
        if !self.common.json && !nodes.is_empty() {
            println!(
                "the log used {cores:.1} cores; its memory through the run, in MB: {resident_mb:?}"
            );
        }
        let mut figures = serde_json::to_value(&outcome)?;
        (figures["log_cores"], figures["log_resident_mb"]) = (json!(cores), json!(resident_mb));
        Ok((outcome, figures))
    }
}

/// Kills the leader of the first data shard in the middle of `run`.
fn with_a_leader_killed(
    cluster: &LocalCluster,
    run: impl FnOnce() -> Result<Outcome>,
) -> Result<Outcome> {
    std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            std::thread::sleep(FAILOVER_TIME / 2);
            cluster.cli().status()?.leader_of(1).context("shard 1 has no leader")?.process().kill()
        });
        let outcome = run();
        killer.join().expect("the killer does not panic").and(outcome)
    })
}

/// The cores that some processes use over a time, and their memory after each tenth of it.
fn watch(processes: &[Process], duration: Duration) -> (f64, Vec<u64>) {
    let usages = || processes.iter().filter_map(|process| process.usage());
    let cpu = || usages().map(|usage| usage.cpu).sum::<Duration>();
    let sample = |_| {
        std::thread::sleep(duration / 10);
        usages().map(|usage| usage.resident_bytes).sum::<u64>() >> 20
    };
    let (before, resident_mb) = (cpu(), (0..10).map(sample).collect());
    (cpu().saturating_sub(before).div_duration_f64(duration), resident_mb)
}
