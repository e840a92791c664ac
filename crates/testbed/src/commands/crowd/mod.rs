//! `tagline bench crowd`: billing on clusters of many small processes, each twice the last, to show
//! whether any process has to grow faster than the cluster does.

mod table;
mod usage;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;

use self::usage::{ClusterUsage, Costs};
use super::recovery::{Crash, Recovery, when_ready};
use super::setup::{Setup, follow, fresh_seed};
use crate::load::{Load, Mess, Params};
use crate::run::{LoadRun, Plan, Report};

/// The load runs this long before anything is counted. Lateness is over by then.
const RUN_IN: Duration = Duration::from_secs(5);
/// It goes on this long after the crash.
const AFTERMATH: Duration = Duration::from_secs(10);
/// A cluster's shape follows from its workers: a thousand have 64 shards on 16 log nodes.
const SHARDS_PER_THOUSAND_WORKERS: u32 = 64;
const SHARDS_PER_NODE: u16 = 4;
/// The workers of one are killed.
const RACKS: u16 = 10;

/// Runs billing on clusters of several sizes, and kills a tenth of each one's workers.
#[derive(Debug, clap::Args)]
pub struct BenchCrowd {
    /// Each cluster's worker processes. It has as many tasks, and shards and log nodes in
    /// proportion
    #[arg(long, default_value = "250,500,1000", value_delimiter = ',', value_name = "N,..")]
    #[arg(value_parser = clap::value_parser!(u16).range(i64::from(RACKS)..=5000))]
    workers: Vec<u16>,
    /// Events a second for each worker
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(10..))]
    rate_each: u64,
    /// How long each cluster is measured before the crash. A minute has one window's closing in it
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Print a JSON object for each cluster
    #[arg(long)]
    json: bool,
}

/// What one cluster showed.
#[derive(Serialize)]
struct Outcome {
    workers: u16,
    shards: u16,
    log_nodes: u16,
    /// Until every task ran.
    start_ms: f64,
    #[serde(flatten)]
    recovery: Recovery,
    /// Tasks that were started again although their worker lived.
    needless_takeovers: usize,
    #[serde(flatten)]
    costs: Costs,
    #[serde(flatten)]
    report: Report,
}

impl BenchCrowd {
    /// Runs the benchmark and prints its report.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let mut outcomes = Vec::new();
        for &workers in &self.workers {
            let outcome = self.try_size(tagline, workers)?;
            if self.json {
                println!("{}", serde_json::to_string(&outcome)?);
            } else {
                println!("{workers} workers\n{}\n", outcome.report.verdict());
            }
            outcomes.push(outcome);
        }
        if !self.json {
            print!("{}", table::compare(&outcomes));
        }
        Ok(outcomes.iter().all(|it| it.report.correct))
    }

    fn try_size(&self, tagline: &Path, workers: u16) -> Result<Outcome> {
        let shards = (u32::from(workers) * SHARDS_PER_THOUSAND_WORKERS).div_ceil(1000) as u16;
        let log_nodes = (shards / SHARDS_PER_NODE).max(3);
        let tasks = workers.into();
        let setup = Setup {
            log_nodes,
            shards: Some(shards),
            workers: Some(workers),
            racks: RACKS,
            tasks,
            ..Setup::small()
        };
        let crash_at = RUN_IN + Duration::from_secs(self.seconds);
        let load = Load {
            rate: self.rate_each * u64::from(workers),
            duration: crash_at + AFTERMATH,
            seed: fresh_seed(),
            params: Params {
                attribution: Duration::from_secs(20),
                lateness: RUN_IN,
                ..Params::BENCHMARK
            },
            mess: Mess::default(),
        };
        let (cli, _own) = setup.cluster(tagline, None)?;
        let asked_at = Instant::now();
        setup.start_billing(&cli, &load)?;
        let start_ms = asked_at.elapsed().as_secs_f64() * 1e3;

        let status = when_ready(&cli, &setup)?;
        let mut trial = LoadRun::start(cli.address(), Plan::new(load.clone()))?;
        follow(&trial, RUN_IN);
        let before = ClusterUsage::take(&status)?;
        follow(&trial, crash_at);
        let costs = ClusterUsage::take(&status)?.since(&before);

        let status = when_ready(&cli, &setup)?;
        let recovery = Crash::of_rack(&status).cause(&cli)?;
        follow(&trial, load.duration);
        let report = trial.finish();
        let instances: u64 = when_ready(&cli, &setup)?.tasks.iter().map(|it| it.instance).sum();
        let needless_takeovers = instances as usize - status.tasks.len() - recovery.tasks_lost;
        Ok(Outcome {
            workers,
            shards,
            log_nodes,
            start_ms,
            recovery,
            needless_takeovers,
            costs,
            report,
        })
    }
}
