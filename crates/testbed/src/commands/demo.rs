//! `tagline demo`: a cluster bills an ad exchange in plain view, survives two crashes, and has
//! every answer checked.

use std::fmt::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};

use super::setup::{Setup, cores, fresh_seed, progress, watch};
use crate::cluster::{Cli, LocalCluster, Role, Status};
use crate::load::{Load, Mess, Params};
use crate::run::{LoadRun, Plan, thousands};

const FRAME: Duration = Duration::from_millis(250);
const CHART_SECONDS: u64 = 60;

/// Starts a cluster, bills traffic on it, kills a worker and a log leader, and checks the result.
#[derive(Debug, clap::Args)]
pub struct Demo {
    /// How long traffic runs
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(3..))]
    seconds: u64,
    /// Events a second [default: 5,000 for each core, up to 100,000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..))]
    rate: Option<u64>,
}

/// Picks a victim and kills it, and says what it did.
type Crash = fn(&Status) -> Result<String>;

impl Demo {
    /// Runs the demo, on the terminal if there is one and otherwise as a line for each second.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let load = Load {
            rate: self.rate.unwrap_or((5_000 * cores()).min(100_000)),
            duration: Duration::from_secs(self.seconds),
            seed: fresh_seed(),
            params: Params {
                attribution: Duration::from_secs(10),
                lateness: Duration::from_secs(2),
                ..Params::BENCHMARK
            },
            mess: Mess::SOME,
        };
        let setup = Setup::small();
        let layout = setup.layout();
        println!("Starting {} log nodes and {} workers...", layout.log_nodes, layout.workers);
        let cluster = LocalCluster::start(tagline, &layout)?;
        setup.start_billing(cluster.cli(), &load)?;
        println!(
            "`billing` runs as {} tasks. Kafka clients reach it at {address}.\n\
             Watch it at http://{address}/",
            setup.tasks,
            address = cluster.address()
        );
        println!(
            "Sending bids, impressions, clicks and budgets; some late, repeated or garbled.\n"
        );

        let mut trial = LoadRun::start(cluster.address(), Plan::new(load.clone()))?;
        show(&trial, cluster.cli(), load.duration)?;
        let grace = load.params.grace.as_secs();
        println!(
            "\nThe last unmatched clicks are held for {grace} s, in case their impressions come...\n"
        );
        let report = trial.finish();
        println!(
            "charges   p50 {:.1} ms, and {:.0} ms at worst",
            report.p50_ms, report.charges.max_ms
        );
        println!("{}", report.verdict());
        Ok(report.correct)
    }
}

/// Draws the live view while traffic runs, and causes the crashes.
fn show(trial: &LoadRun, cli: &Cli, duration: Duration) -> Result<()> {
    let style = ProgressStyle::with_template("\n{bar:60} {pos}/{len} s\n\n{msg}")?;
    let bar = ProgressBar::with_draw_target(Some(duration.as_secs()), ProgressDrawTarget::stdout());
    bar.set_style(style);
    let mut crashes: Vec<(Duration, Crash)> =
        vec![(duration * 2 / 3, kill_a_leader), (duration / 3, kill_a_worker)];
    while trial.is_sending() {
        let now = trial.now();
        if let Some((_, crash)) = crashes.pop_if(|(at, _)| *at <= now) {
            let status = cli.status()?;
            watch(trial, &status);
            let news = crash(&status)?;
            bar.suspend(|| println!("{:3} s  kill -9 {news}", now.as_secs()));
        }
        if bar.is_hidden() && now.as_secs() > bar.position() {
            println!("{:3} s  {}", now.as_secs(), progress(trial));
        }
        bar.set_position(now.as_secs());
        bar.set_message(view(trial)?);
        trial.sleep_until(now + FRAME);
    }
    bar.finish();
    Ok(())
}

fn view(trial: &LoadRun) -> Result<String> {
    let (mut view, now) = (progress(trial), trial.now().as_secs());
    let oracle = trial.oracle();
    let chart: String = (now.saturating_sub(CHART_SECONDS)..now)
        .map(|second| column(oracle.timings.charges.summary(second..second + 1).p99_ms))
        .collect();
    write!(view, "\n{chart}  p99, click to charge\n\n")?;
    let [charges, cutoffs] = [oracle.rows.charges, oracle.rows.cutoffs].map(thousands);
    let others = thousands(oracle.rows.spend + oracle.rows.unbilled + oracle.rows.rejects);
    writeln!(view, "{charges} charges, {cutoffs} cutoffs and {others} other rows, each checked\n")?;
    write!(view, "top spenders         total  cutoffs")?;
    for (name, micros, cutoffs) in oracle.top_spenders(5) {
        let dollars = format!("${}", thousands(micros / 1_000_000));
        write!(view, "\n{name:14}{dollars:>12}{cutoffs:9}")?;
    }
    Ok(view)
}

/// A column that grows by a step with each doubling from 8 ms.
fn column(latency_ms: f64) -> char {
    const STEPS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    STEPS[((latency_ms / 8.0).log2() as usize).min(STEPS.len() - 1)]
}

fn kill_a_worker(status: &Status) -> Result<String> {
    let tasks = |id| status.tasks.iter().filter(|task| task.worker == Some(id)).count();
    let busiest = status.nodes_of(Role::Worker).max_by_key(|worker| tasks(worker.id));
    let worker = busiest.context("the cluster has no worker")?;
    worker.process().kill()?;
    Ok(format!("worker {}, which was running {} tasks", worker.id, tasks(worker.id)))
}

fn kill_a_leader(status: &Status) -> Result<String> {
    let leader = status.leader_of(1).context("shard 1 has no leader")?;
    leader.process().kill()?;
    Ok(format!("log node {}, which was leading shard 1", leader.id))
}
