//! What the commands have in common: the cluster and job they start, and their progress bar.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use humantime::parse_duration;
use indicatif::{ProgressBar, ProgressStyle};

use crate::cluster::{Cli, Layout, LocalCluster, Process, Role, Status, free_ports};
use crate::kafka::Login;
use crate::load::{Load, Params};
use crate::run::{LoadRun, thousands};

/// More workers than `tagline up` starts of its own accord.
const MOST_DEFAULT_WORKERS: u16 = 32;

/// The size of a cluster and of the billing job on it. What is `None` is left to the product.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The cluster and job to start")]
pub(super) struct Setup {
    /// Log nodes
    #[arg(long, default_value_t = 3, value_name = "N")]
    pub log_nodes: u16,
    /// Data shards
    #[arg(long, default_value = "3", value_name = "N")]
    pub shards: Option<u16>,
    /// Worker processes
    #[arg(long, default_value = "8", value_name = "N")]
    pub workers: Option<u16>,
    /// The memory that each worker keeps within, such as 300MiB [default: as for `tagline up`]
    #[arg(long, value_name = "SIZE")]
    pub worker_memory: Option<String>,
    /// Racks
    #[arg(long, default_value_t = 3, value_name = "N")]
    pub racks: u16,
    /// Tasks in all
    #[arg(long, default_value_t = 400, value_name = "N")]
    pub tasks: u32,
    /// Partitions of each stream [default: the job's choice]
    #[arg(long, value_name = "N")]
    pub partitions: Option<u32>,
    /// Standbys of each task
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub standbys: u32,
    /// A further parameter of the job, such as marker-interval=10ms; may be repeated
    #[arg(long = "param", value_name = "NAME=VALUE")]
    pub params: Vec<String>,
    /// How long input is kept once the job has consumed it
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    pub input_retention: Option<Duration>,
}

impl Setup {
    /// The cluster at `address`, or else a new one that lasts as long as the second value.
    pub fn cluster(
        &self,
        tagline: &Path,
        address: Option<&str>,
    ) -> Result<(Cli, Option<LocalCluster>)> {
        if let Some(address) = address {
            return Ok((Cli::new(tagline, address), None));
        }
        if std::env::var_os("TAGLINE_CLUSTER").is_some() {
            eprintln!("starting a cluster: a benchmark heeds --cluster, but not TAGLINE_CLUSTER");
        }
        let cluster = self.start_cluster(tagline, &[])?;
        Ok((cluster.cli().clone(), Some(cluster)))
    }

    /// A new cluster, with further options for `tagline up`.
    pub fn start_cluster(&self, tagline: &Path, more: &[&str]) -> Result<LocalCluster> {
        // A process that dies in a benchmark should show, and not be replaced.
        let mut line =
            format!("--no-restart --log-nodes {} --racks {}", self.log_nodes, self.racks);
        line.extend(self.shards.map(|count| format!(" --shards {count}")));
        line.extend(self.workers.map(|count| format!(" --workers {count}")));
        line.extend(self.worker_memory.iter().map(|size| format!(" --worker-memory {size}")));
        let workers = self.workers.unwrap_or(MOST_DEFAULT_WORKERS);
        let port = free_ports(Layout { workers, ..self.layout() }.ports())?;
        LocalCluster::start_with(tagline, port, line.split(' ').chain(more.iter().copied()))
    }

    /// A new cluster that is secured, with a user who may do anything.
    pub fn secured(&self, tagline: &Path) -> Result<(Cli, LocalCluster, Login)> {
        let cluster = self.start_cluster(tagline, &["--secure"])?;
        let tls = cluster.home().join("cluster/tls/localhost");
        let (cli, password) = (cluster.cli().as_member(&tls), rand::random::<u128>().to_string());
        let mut add = cli.command();
        add.args(["user", "add", "bench", "--admin", "*"]).env("TAGLINE_NEW_PASSWORD", &password);
        ensure!(add.output()?.status.success(), "`tagline user add` failed");
        Ok((cli, cluster, Login::new(&tls.join("ca.pem"), "bench", &password)?))
    }

    /// One that two cores can carry.
    pub fn small() -> Self {
        Self {
            log_nodes: 3,
            shards: Some(2),
            workers: Some(3),
            worker_memory: None,
            racks: 3,
            tasks: 12,
            partitions: None,
            standbys: 0,
            params: Vec::new(),
            input_retention: Some(Duration::from_secs(120)),
        }
    }

    /// For a caller that must know the cluster's shape before it starts.
    pub fn layout(&self) -> Layout {
        let (Self { log_nodes, shards, workers, racks, .. }, usual) = (self, Layout::default());
        let (shards, workers) = (shards.unwrap_or(usual.shards), workers.unwrap_or(usual.workers));
        Layout { log_nodes: *log_nodes, shards, workers, racks: *racks, ..usual }
    }

    /// Starts the billing job, and returns once its tasks run.
    pub fn start_billing(&self, cli: &Cli, load: &Load) -> Result<()> {
        let Params { attribution, grace, is_grace_auto, skew, lateness } = load.params;
        let times = [("attribution", attribution), ("skew", skew), ("lateness", lateness)];
        let times = times.into_iter().chain((!is_grace_auto).then_some(("grace", grace)));
        let mut params =
            Vec::from_iter(times.map(|(name, it)| format!("{name}={}ms", it.as_millis())));
        params.extend((load.mess.adjustments > 0.0).then(|| "adjustments=adjustments".into()));
        self.start(cli, "billing", &params)
    }

    /// The same for any kind of job.
    pub fn start(&self, cli: &Cli, kind: &str, params: &[String]) -> Result<()> {
        let Self { tasks, standbys, input_retention, .. } = self;
        let mut line = format!("job start {kind} --tasks {tasks} --standbys {standbys}");
        line.extend(
            input_retention.map(|time| format!(" --input-retention {}ms", time.as_millis())),
        );
        line.extend(params.iter().map(|param| format!(" --param {param}")));
        line.extend(self.partitions.map(|count| format!(" --partitions {count}")));
        line.extend(self.params.iter().map(|param| format!(" --param {param}")));
        cli.run(&line.split(' ').collect::<Vec<_>>()).map(drop)
    }
}

/// Writes out what others have left unwritten on the disk that a new cluster will use. The kernel
/// would do it in the middle of a long run, and every sync would wait behind the last build.
pub(super) fn settle_disk(run: Duration) -> Result<()> {
    /// By default the kernel writes out what has waited this long.
    const LONG_RUN: Duration = Duration::from_secs(30);
    if run >= LONG_RUN {
        rustix::fs::syncfs(File::open(std::env::temp_dir())?)?;
    }
    Ok(())
}

/// Has the trial measure the cluster's processes, which must be on this machine.
pub(super) fn watch(trial: &LoadRun, status: &Status) {
    for node in &status.nodes {
        trial.watch(group(node.role), node.process());
    }
}

/// The name under which processes of a role are measured.
pub(super) fn group(role: Role) -> &'static str {
    if role == Role::Log { "log" } else { "workers" }
}

/// Parses the value of `--watch`.
pub(super) fn named_process(text: &str) -> Result<(String, Process), &'static str> {
    let (name, pid) = text.split_once('=').ok_or("expected NAME=PID")?;
    Ok((name.into(), Process::new(pid.parse().map_err(|_| "the pid is not a number")?)))
}

/// Shows the trial's progress on a terminal, until `end`.
pub(super) fn follow(trial: &LoadRun, end: Duration) {
    let style = ProgressStyle::with_template("{bar:24} {pos}/{len} s  {msg}");
    let bar = ProgressBar::new(end.as_secs()).with_style(style.expect("the template is valid"));
    while trial.is_sending() && trial.now() < end {
        bar.set_position(trial.now().as_secs());
        bar.set_message(progress(trial));
        trial.sleep_until(end.min(trial.now() + Duration::from_millis(250)));
    }
    bar.finish_and_clear();
}

/// The last whole second, in a line.
pub(super) fn progress(trial: &LoadRun) -> String {
    let (second, rate) = (trial.now().as_secs().saturating_sub(1), thousands(trial.rate()));
    let oracle = trial.oracle();
    let charges = oracle.timings.charges.summary(second..second + 1);
    let (p50, p99, wrong) = (charges.p50_ms, charges.p99_ms, oracle.findings.count);
    format!("{rate} events/s, p50 {p50:.1} ms, p99 {p99:.1} ms, {wrong} wrong")
}

/// How many cores this process may use, for defaults that suit the machine.
pub(super) fn cores() -> u64 {
    std::thread::available_parallelism().map_or(2, |cores| cores.get() as u64)
}

/// A fresh seed, small enough for any JSON reader to hold exactly.
pub(super) fn fresh_seed() -> u64 {
    rand::random::<u64>() >> 16
}
