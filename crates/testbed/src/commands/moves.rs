//! `tagline bench moves`: what each planned change costs billing, with every output checked.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use humantime::parse_duration;
use indicatif::ProgressBar;
use serde::Serialize;

use super::setup::{Setup, follow, fresh_seed};
use crate::cluster::{Cli, Layout, LocalCluster, Node, Process, Role, free_ports};
use crate::load::{Load, Mess, Params};
use crate::run::{LoadRun, Plan, Report};

const PATIENCE: Duration = Duration::from_secs(120);
/// The load is planned for this long, and ended once the changes are over.
const OPEN_END: Duration = Duration::from_secs(24 * 3600);

/// Changes a cluster under the billing load, one way after another, and times every charge.
#[derive(Debug, clap::Args)]
#[command(mut_arg("workers", |workers| workers.default_value("4")))]
pub struct BenchMoves {
    /// Events a second
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(100..))]
    rate: u64,
    /// How long to send at least. The load goes on until the last change is over
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The job's attribution. The first change comes after it and 10s of grace, when state is at full size
    #[arg(long, default_value = "20s", value_parser = parse_duration, value_name = "TIME")]
    attribution: Duration,
    /// The changes to make, with commas between [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    changes: Vec<Change>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, Debug, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Change {
    /// Start one more worker
    AddWorker,
    /// Drain a worker, stop it and remove it
    DrainWorker,
    /// Replace every task, by changing a parameter
    Upgrade,
    /// Stop and start each worker in turn
    RestartWorkers,
    /// Stop and start each log node in turn
    RestartLog,
    /// Start one more log node
    AddLogNode,
    /// Drain a log node, stop it and remove it
    DrainLogNode,
    /// Add a shard, and move a like share of the tasks and partitions onto it
    AddShard,
}

/// What one change cost, from its start until the cluster was at rest again.
#[derive(Serialize)]
struct Cost {
    change: Change,
    at_seconds: f64,
    took_seconds: f64,
    p99_ms: f64,
    longest_wait_ms: f64,
}

#[derive(Serialize)]
struct Outcome {
    changes: Vec<Cost>,
    /// The slowest charge before the first change, the first quarter of that time aside.
    undisturbed_wait_ms: f64,
    /// The slowest charge during any change.
    longest_wait_ms: f64,
    #[serde(flatten)]
    report: Report,
}

impl BenchMoves {
    /// Runs the benchmark and prints its report.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let load = Load {
            rate: self.rate,
            duration: OPEN_END,
            seed: fresh_seed(),
            params: Params { attribution: self.attribution, ..Params::BENCHMARK },
            mess: Mess::default(),
        };
        let mut operator = Operator::new(tagline, &self.setup)?;
        self.setup.start_billing(&operator.cli, &load)?;
        operator.wait()?;
        let mut trial = LoadRun::start(operator.cli.address(), Plan::new(load.clone()))?;
        follow(&trial, load.params.holding_time());

        let changes =
            if self.changes.is_empty() { Change::value_variants() } else { &self.changes };
        let (mut spans, bar) = (Vec::new(), ProgressBar::new(changes.len() as u64));
        for &change in bar.wrap_iter(changes.iter()) {
            // Latencies are kept by the second, and no second is to count for two changes.
            let start = Duration::from_secs(trial.now().as_secs() + 1);
            trial.sleep_until(start);
            operator.make(change).with_context(|| format!("making the change {change:?}"))?;
            ensure!(trial.is_sending(), "a sender gave up during {change:?}");
            spans.push((change, start, trial.now()));
        }
        bar.finish_and_clear();
        follow(&trial, trial.wind_down(Duration::from_secs(self.seconds)));

        let (report, oracle) = (trial.finish(), trial.oracle());
        let cost = |(change, start, end): (Change, Duration, Duration)| {
            let summary = oracle.timings.charges.summary(start.as_secs()..end.as_secs() + 1);
            let (at_seconds, took_seconds) = (start.as_secs_f64(), (end - start).as_secs_f64());
            let (p99_ms, longest_wait_ms) = (summary.p99_ms, summary.max_ms);
            Cost { change, at_seconds, took_seconds, p99_ms, longest_wait_ms }
        };
        let changes: Vec<_> = spans.into_iter().map(cost).collect();
        let calm = load.params.holding_time().as_secs();
        let outcome = Outcome {
            undisturbed_wait_ms: oracle.timings.charges.summary(calm / 4..calm).max_ms,
            longest_wait_ms: changes.iter().map(|it| it.longest_wait_ms).fold(0.0, f64::max),
            changes,
            report,
        };
        match self.json {
            true => println!("{}", serde_json::to_string(&outcome)?),
            false => outcome.print(),
        }
        Ok(outcome.report.correct)
    }
}

impl Outcome {
    fn print(&self) {
        println!("{}\n\n{}\n", self.report.timeline(), self.report);
        println!("change            at s  took s  p99 ms  longest wait ms");
        println!("{:38}{:17.1}", "none", self.undisturbed_wait_ms);
        for Cost { change, at_seconds, took_seconds, p99_ms, longest_wait_ms } in &self.changes {
            let name = change.to_possible_value().expect("none is hidden");
            let name = name.get_name();
            println!(
                "{name:16}{at_seconds:6.0}{took_seconds:8.1}{p99_ms:8.1}{longest_wait_ms:17.1}"
            );
        }
    }
}

/// Does what the operations guide says, with the commands and signals that it names.
struct Operator {
    cluster: LocalCluster,
    cli: Cli,
    /// How many changes have been made, which keeps new names and ids apart.
    turn: u16,
}

impl Operator {
    fn new(tagline: &Path, setup: &Setup) -> Result<Self> {
        let cluster = LocalCluster::start(tagline, &Layout { restart: false, ..setup.layout() })?;
        let status = cluster.cli().status()?;
        let addresses = Vec::from_iter(status.nodes_of(Role::Log).map(|it| it.address.as_str()));
        Ok(Self { cli: Cli::new(tagline, addresses.join(",")), cluster, turn: 0 })
    }

    fn make(&mut self, change: Change) -> Result<()> {
        self.turn += 1;
        let history = format!("history={}ms", self.turn);
        match change {
            Change::AddWorker => self.add_worker()?,
            Change::AddLogNode => self.add_log_node()?,
            Change::DrainWorker => self.retire(&self.all(Role::Worker)?[0])?,
            Change::DrainLogNode => self.retire(self.all(Role::Log)?.get(1).context("too few")?)?,
            Change::Upgrade => {
                drop(self.cli.run(&["job", "upgrade", "billing", "--param", &history])?)
            }
            Change::AddShard => {
                self.cli.run(&["shard", "add"])?;
                self.cli.run(&["shard", "rebalance"])?;
            }
            Change::RestartWorkers => self.restart_in_turn(Role::Worker)?,
            Change::RestartLog => self.restart_in_turn(Role::Log)?,
        }
        self.wait()
    }

    fn all(&self, role: Role) -> Result<Vec<Node>> {
        Ok(self.cli.status()?.nodes_of(role).cloned().collect())
    }

    fn wait(&self) -> Result<()> {
        self.cli.run(&["wait", "--timeout", &format!("{}s", PATIENCE.as_secs())]).map(drop)
    }

    /// Like the first, with another name and no port.
    fn add_worker(&mut self) -> Result<()> {
        let mut words = self.all(Role::Worker)?[0].process().command_line()?;
        let name = format!("added-{}", self.turn);
        for (option, value) in [("--name", name.as_str()), ("--listen", "127.0.0.1:0")] {
            let at = words.iter().position(|word| word == option).context("an unusual worker")?;
            words[at + 1] = value.into();
        }
        self.start(&words)
    }

    fn add_log_node(&mut self) -> Result<()> {
        let id = self.all(Role::Log)?.iter().map(|node| node.id).max().unwrap_or(0) + 1;
        let (port, seeds) = (free_ports(1)?, self.cli.address());
        let dir = self.cluster.home().join(format!("cluster/node-{id}"));
        let [program, dir] = [self.cli.executable(), &dir].map(|it| it.display().to_string());
        let options = format!("--id {id} --rack new-{id} --listen 127.0.0.1:{port} --join {seeds}");
        let words = [program, "node".into(), "--dir".into(), dir].into_iter();
        self.start(&Vec::from_iter(words.chain(options.split(' ').map(String::from))))
    }

    fn retire(&self, node: &Node) -> Result<()> {
        self.cli.run(&["drain", &node.id.to_string()])?;
        stop(node.process())?;
        self.cli.run(&["remove", &node.id.to_string()]).map(drop)
    }

    fn restart_in_turn(&mut self, role: Role) -> Result<()> {
        for node in self.all(role)? {
            let words = node.process().command_line()?;
            stop(node.process())?;
            self.cluster.spawn(&words)?;
            self.wait()?;
        }
        Ok(())
    }

    fn start(&mut self, words: &[String]) -> Result<()> {
        let pid = self.cluster.spawn(words)?.pid();
        let joined = self.cli.wait_until("it has joined", PATIENCE, |status| {
            status.nodes.iter().any(|node| node.pid == pid && node.up)
        });
        joined.map(drop)
    }
}

fn stop(process: Process) -> Result<()> {
    let start = Instant::now();
    process.terminate()?;
    while !process.has_ended() {
        ensure!(start.elapsed() < PATIENCE, "process {} does not stop", process.pid());
        sleep(Duration::from_millis(10));
    }
    Ok(())
}
