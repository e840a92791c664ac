//! `tagline bench nexmark`: the CPU and latency of Nexmark's queries in SQL.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;

use super::setup::{group, named_process};
use crate::cluster::{Layout, LocalCluster, Process};
use crate::nexmark::{Event, Figures, Generator, Load, MAX_EVENTS, Query};
use crate::run::thousands;

/// Enough for every query to have output.
const MIN_EVENTS: u64 = 50_000;

/// Runs each query as a job on a new cluster, and drives and times it through Kafka clients.
#[derive(Debug, clap::Args)]
pub struct BenchNexmark {
    /// The queries to run, such as q5 [default: all]
    #[arg(value_parser = Query::named, value_name = "QUERY")]
    queries: Vec<Query>,
    /// Events a second
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long to send the events that are measured
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// How long to send before that
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..), value_name = "SECONDS")]
    warmup: u16,
    /// Decides every event. Runs with one seed and equally many events must print equal digests
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long the producers hold an event back, to batch it. The default is the Java client's
    #[arg(long, default_value = "5ms", value_parser = parse_duration, value_name = "TIME")]
    linger: Duration,
    /// The output has ended once it has paused for this much longer than it ever did
    #[arg(long, default_value = "1s", value_parser = parse_duration, value_name = "TIME")]
    settle: Duration,
    /// Print a JSON object for each query
    #[arg(long)]
    json: bool,
    /// Run nothing, and print the first N events, each after its stream's name
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_EVENTS))]
    print_events: Option<u64>,
    /// Use this Kafka cluster, where the one query is running already on empty streams
    #[arg(long, value_name = "HOST:PORT", requires = "watch")]
    #[arg(conflicts_with_all = ["workers", "shards", "partitions", "settings"])]
    cluster: Option<String>,
    /// Count the CPU of this process of that cluster, under a name; may be repeated
    #[arg(long, value_parser = named_process, value_name = "NAME=PID", requires = "cluster")]
    watch: Vec<(String, Process)>,
    /// Worker processes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000), value_name = "N")]
    workers: u16,
    /// Data shards, on three log nodes
    #[arg(long, default_value_t = 3, value_name = "N")]
    shards: u16,
    /// Partitions of each stream
    #[arg(long, default_value_t = 3, value_name = "N")]
    partitions: u32,
    /// A setting of `tagline sql`, such as marker-interval=10ms; may be repeated
    #[arg(long = "set", value_parser = set_statement, value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

impl BenchNexmark {
    /// Runs the benchmark and prints its report.
    pub fn run(mut self, tagline: &Path) -> Result<bool> {
        let (generator, rate) = (Generator::new(self.seed), u64::from(self.rate));
        if let Some(count) = self.print_events {
            return print_events(&generator, count).map(|()| true);
        }
        let [warmup_events, measured_events] =
            [self.warmup, self.seconds].map(|it| rate * u64::from(it));
        ensure!(
            warmup_events.min(measured_events) >= MIN_EVENTS,
            "the warm-up and the measured part each need {} events: raise --rate, or the times",
            thousands(MIN_EVENTS)
        );
        ensure!(
            warmup_events + measured_events <= MAX_EVENTS,
            "a run has at most {} events",
            thousands(MAX_EVENTS)
        );
        ensure!(
            self.cluster.is_none() || self.queries.len() == 1,
            "--cluster takes exactly one query"
        );
        if self.queries.is_empty() {
            self.queries.extend(Query::all());
        }
        let Self { linger, settle, .. } = self;
        let load = Load { generator, rate, warmup_events, measured_events, linger, settle };
        if !self.json {
            println!("query  events/core-s   p50 ms   p99 ms        rows  digest            cores");
        }
        let mut all = Vec::new();
        for &query in &self.queries {
            let figures = match &self.cluster {
                Some(address) => load.run(address, query, &self.watch),
                None => self.on_new_cluster(tagline, &load, query),
            };
            let figures = figures.context(query.name)?;
            println!(
                "{}",
                if self.json { serde_json::to_string(&figures)? } else { line(&figures) }
            );
            all.push(figures);
        }
        if !self.json && all.len() > 1 {
            let mean = |figure: fn(&Figures) -> f64| {
                (all.iter().map(|it| figure(it).ln()).sum::<f64>() / all.len() as f64).exp()
            };
            let (events, p50, p99) =
                (mean(|it| it.events_per_core_second), mean(|it| it.p50_ms), mean(|it| it.p99_ms));
            println!("{}  (geometric)", first_columns("mean", events, p50, p99));
        }
        Ok(true)
    }

    fn on_new_cluster(&self, tagline: &Path, load: &Load, query: Query) -> Result<Figures> {
        let Self { workers, shards, .. } = *self;
        let layout = Layout { workers, shards, restart: false, ..Layout::default() };
        let cluster = LocalCluster::start(tagline, &layout)?;
        let (cli, file) = (cluster.cli(), cluster.home().join("query.sql"));
        let partitions = self.partitions.to_string();
        for stream in Event::STREAMS {
            cli.run(&["stream", "create", stream, "--partitions", &partitions])?;
        }
        let settings = format!("SET 'partitions' = '{partitions}';\n{}", self.settings.concat());
        std::fs::write(&file, settings + &query.sql())?;
        cli.run(&["sql", "-f", &file.to_string_lossy()])?;
        let nodes = cli.status()?.nodes;
        let processes: Vec<_> =
            nodes.iter().map(|it| (group(it.role).into(), it.process())).collect();
        let figures = load.run(cli.address(), query, &processes)?;
        let rejects = cli.run(&["stream", "read", &format!("{}-rejects", query.name)])?;
        ensure!(
            rejects.is_empty(),
            "a row was rejected: {}",
            rejects.lines().next().unwrap_or_default()
        );
        Ok(figures)
    }
}

fn set_statement(text: &str) -> Result<String, &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok(format!("SET '{name}' = '{value}';\n"))
}

fn print_events(generator: &Generator, count: u64) -> Result<()> {
    let (mut out, mut json) = (BufWriter::new(std::io::stdout().lock()), Vec::new());
    for number in 0..count {
        let stream = Event::STREAMS[generator.event(number, &mut json).stream()];
        writeln!(out, "{stream} {}", str::from_utf8(&json)?)?;
    }
    Ok(out.flush()?)
}

fn line(figures: &Figures) -> String {
    let Figures { query, events_per_core_second, p50_ms, p99_ms, rows, seconds, .. } = *figures;
    let cores =
        figures.cpu_seconds.iter().map(|(group, cpu)| format!("{:.2} {group}", cpu / seconds));
    let start = first_columns(query, events_per_core_second, p50_ms, p99_ms);
    format!(
        "{start} {:>11}  {}  {}",
        thousands(rows),
        figures.digest,
        cores.collect::<Vec<_>>().join(", ")
    )
}

fn first_columns(name: &str, events: f64, p50_ms: f64, p99_ms: f64) -> String {
    format!("{name:5} {:>14} {p50_ms:8.1} {p99_ms:8.1}", thousands(events as u64))
}
