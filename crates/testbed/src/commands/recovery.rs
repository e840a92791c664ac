//! `tagline bench recovery`: how long billing takes to get over a crash under load.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use serde::Serialize;

use super::setup::{Setup, follow, fresh_seed, watch};
use crate::cluster::{Node, Role, Status, Task};
use crate::load::{Load, Mess};
use crate::trial::{Plan, Report, Trial};

/// How long the load goes on after the crash.
const AFTERMATH: Duration = Duration::from_secs(15);
const PATIENCE: Duration = Duration::from_secs(60);

/// Kills part of a cluster that is running billing, and times its recovery.
#[derive(Debug, clap::Args)]
#[command(mut_arg("racks", |racks| racks.default_value("8")))]
pub struct BenchRecovery {
    /// Use this cluster, and start none. It must be on this machine, and have no billing job yet
    #[arg(long, env = "TAGLINE_CLUSTER", value_name = "HOST:PORT")]
    cluster: Option<String>,
    /// What to kill
    #[arg(long, value_enum, default_value_t = Victim::Rack)]
    kill: Victim,
    /// How long the job runs first, which is how much history it has
    #[arg(long, default_value = "30s", value_parser = parse_duration, value_name = "TIME")]
    after: Duration,
    /// Events a second
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(100..))]
    rate: u64,
    /// The job's attribution, which bounds its live state
    #[arg(long, default_value = "20s", value_parser = parse_duration, value_name = "TIME")]
    attribution: Duration,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Victim {
    /// The workers of the last rack. Recovery lasts until each of their tasks has committed again
    Rack,
    /// The log node that leads shard 1. Recovery is the longest that a charge waited
    LogNode,
}

#[derive(Serialize)]
struct Recovery {
    recovery_ms: f64,
    killed: Vec<String>,
    killed_at_seconds: f64,
    tasks_lost: usize,
    standbys: u32,
    /// The slowest charge among those due from a second before the crash.
    longest_wait_ms: f64,
    #[serde(flatten)]
    report: Report,
}

impl BenchRecovery {
    /// Runs the benchmark and prints its report.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let (cli, _own) = self.setup.cluster(tagline, self.cluster.as_deref())?;
        let load = Load {
            rate: self.rate,
            duration: self.after + AFTERMATH,
            seed: fresh_seed(),
            attribution: self.attribution,
            lateness: Duration::from_secs(5),
            mess: Mess::default(),
        };
        self.setup.start_job(&cli, &load)?;
        let has_standbys = |task: &Task| task.standbys_ready.len() >= self.setup.standbys as usize;
        let is_ready =
            |status: &Status| status.tasks.iter().all(|it| it.is_running() && has_standbys(it));
        let status = cli.wait_until("all tasks and standbys run", PATIENCE, is_ready)?;
        let is_here = |node: &Node| {
            node.process()
                .command_line()
                .is_ok_and(|line| line.iter().any(|it| node.dir.ends_with(it)))
        };
        ensure!(
            status.nodes.iter().filter(|it| it.up).all(is_here),
            "the cluster is not on this machine"
        );

        let trial = Trial::start(cli.address(), Plan::new(load.clone()))?;
        watch(&trial, &status);
        follow(&trial, self.after);
        let status = cli.status()?;
        let victims: Vec<_> = match self.kill {
            Victim::LogNode => vec![status.leader_of(1).context("shard 1 has no leader")?],
            Victim::Rack => {
                let workers = || status.nodes_of(Role::Worker).filter(|worker| worker.up);
                let last = workers().map(|worker| &worker.rack).max();
                workers().filter(|worker| Some(&worker.rack) == last).collect()
            }
        };
        let is_lost = |task: &&Task| {
            victims.iter().any(|it| it.role == Role::Worker && task.worker == Some(it.id))
        };
        let lost: Vec<_> = status.tasks.iter().filter(is_lost).collect();

        let killed_at = trial.now();
        victims.iter().try_for_each(|victim| victim.process().kill())?;
        if self.kill == Victim::Rack {
            // Tasks report with their worker's next beat, so this errs on the long side.
            cli.wait_until("the lost tasks commit again", PATIENCE, |status| {
                lost.iter().all(|&task| status.successor(task).is_some_and(|it| it.markers > 0))
            })?;
        }
        let committed_after = trial.now() - killed_at;
        follow(&trial, load.duration);
        let report = trial.finish();

        let affected = report.timeline.iter().skip(killed_at.as_secs().saturating_sub(1) as usize);
        let longest_wait_ms = affected.map(|second| second.charges.max_ms).fold(0.0, f64::max);
        let recovery = Recovery {
            recovery_ms: match self.kill {
                Victim::Rack => committed_after.as_secs_f64() * 1e3,
                Victim::LogNode => longest_wait_ms,
            },
            killed: victims.iter().map(|victim| victim.name()).collect(),
            killed_at_seconds: killed_at.as_secs_f64(),
            tasks_lost: lost.len(),
            standbys: self.setup.standbys,
            longest_wait_ms,
            report,
        };
        if self.json {
            println!("{}", serde_json::to_string(&recovery)?)
        } else {
            recovery.print()
        }
        Ok(recovery.report.correct)
    }
}

impl Recovery {
    fn print(&self) {
        let Self { recovery_ms, killed_at_seconds, tasks_lost, standbys, report, .. } = self;
        println!("{}\n\n{report}\n", report.timeline());
        println!("killed    {} at {killed_at_seconds:.2} s", self.killed.join(", "));
        println!("lost      {tasks_lost} tasks, with {standbys} standbys each");
        println!("waited    {:.0} ms at most, for a charge", self.longest_wait_ms);
        println!("recovery  {recovery_ms:.0} ms");
    }
}
