//! `tagline bench recovery`: how long a job takes to get over a crash under load.

mod billing;
mod tally;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::setup::Setup;
use crate::cluster::{Cli, Node, Role, Status, Task};

const PATIENCE: Duration = Duration::from_secs(120);

/// Kills part of a cluster that is running a job, and times its recovery.
#[derive(Debug, clap::Args)]
#[command(mut_arg("racks", |racks| racks.default_value("8")))]
pub struct BenchRecovery {
    /// Use this cluster, and start none. It must be on this machine, and have no jobs yet
    #[arg(long, value_name = "HOST:PORT")]
    cluster: Option<String>,
    /// The job to run
    #[arg(long, value_enum, default_value_t = Job::Billing)]
    job: Job,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    billing: billing::Options,
    #[command(flatten)]
    tally: tally::Options,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Job {
    /// Its state expires
    Billing,
    /// Its state is overwritten, and never expires
    Tally,
}

impl BenchRecovery {
    /// Runs the benchmark and prints its report.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let (cli, _own) = self.setup.cluster(tagline, self.cluster.as_deref())?;
        match self.job {
            Job::Billing => self.billing.run(&cli, &self.setup, self.json),
            Job::Tally => self.tally.run(&cli, &self.setup, self.json),
        }
    }
}

/// Processes to kill, and the tasks that they run.
pub(super) struct Crash<'a> {
    victims: Vec<&'a Node>,
    lost: Vec<&'a Task>,
}

/// What became of a crash.
#[derive(Serialize)]
pub(super) struct Recovery {
    pub recovery_ms: f64,
    killed: Vec<String>,
    pub tasks_lost: usize,
}

impl<'a> Crash<'a> {
    /// Of the workers in the last rack.
    pub fn of_rack(status: &'a Status) -> Self {
        let workers = || status.nodes_of(Role::Worker).filter(|worker| worker.up);
        let last = workers().map(|worker| &worker.rack).max();
        let victims: Vec<_> = workers().filter(|worker| Some(&worker.rack) == last).collect();
        let is_lost = |task: &&Task| victims.iter().any(|victim| task.worker == Some(victim.id));
        Self { lost: status.tasks.iter().filter(is_lost).collect(), victims }
    }

    fn of_leader(status: &'a Status) -> Result<Self> {
        Ok(Self {
            victims: vec![status.leader_of(1).context("shard 1 has no leader")?],
            lost: vec![],
        })
    }

    /// Of a majority of the control shard that leaves every data shard its own.
    fn of_control_shard(status: &'a Status) -> Result<Self> {
        let (control, data) = status.shards.split_first().context("the cluster has no shards")?;
        let subset = |bits: u32| {
            let chosen = control.replicas.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
            Vec::from_iter(chosen.map(|(_, &id)| id))
        };
        let is_majority = |of: &[u64], nodes: &[u64]| {
            2 * of.iter().filter(|id| nodes.contains(id)).count() > of.len()
        };
        let nodes = (0..1 << control.replicas.len()).map(subset).find(|nodes| {
            is_majority(&control.replicas, nodes)
                && !data.iter().any(|shard| is_majority(&shard.replicas, nodes))
        });
        let nodes =
            nodes.context("a data shard would go down too; try --log-nodes 6 --shards 1")?;
        let victims = nodes.iter().filter_map(|&id| status.node(Role::Log, id)).collect();
        Ok(Self { victims, lost: vec![] })
    }

    /// Kills the victims, and waits until every lost task has committed again. Tasks report with
    /// their worker's next beat, and the status is polled, so the time errs on the long side.
    pub fn cause(&self, cli: &Cli) -> Result<Recovery> {
        for victim in &self.victims {
            // On another machine, the same pid would be a stranger.
            let words = victim.process().command_line().unwrap_or_default();
            let is_here = words.iter().any(|word| victim.dir.ends_with(word) && !word.is_empty());
            ensure!(is_here, "{} is not on this machine", victim.name());
        }
        let killed_at = Instant::now();
        self.victims.iter().try_for_each(|victim| victim.process().kill())?;
        if !self.lost.is_empty() {
            cli.wait_until("the lost tasks commit again", PATIENCE, |status| {
                self.lost.iter().all(|task| status.successor(task).is_some_and(|it| it.markers > 0))
            })?;
        }
        Ok(Recovery {
            recovery_ms: killed_at.elapsed().as_secs_f64() * 1e3,
            killed: self.victims.iter().map(|victim| victim.name()).collect(),
            tasks_lost: self.lost.len(),
        })
    }
}

impl Recovery {
    fn print(&self) {
        println!("killed    {}, and so {} tasks", self.killed.join(", "), self.tasks_lost);
        println!("recovery  {:.0} ms", self.recovery_ms);
    }
}

/// The status, once every task runs and has its standbys.
pub(super) fn when_ready(cli: &Cli, setup: &Setup) -> Result<Status> {
    let is_ready =
        |task: &Task| task.is_running() && task.standbys_ready.len() >= setup.standbys as usize;
    cli.wait_until("all tasks and standbys run", PATIENCE, |status| {
        status.tasks.iter().all(is_ready)
    })
}
