//! Recovery of billing under the standard load, and what the crash cost those it did not strike.

use std::time::Duration;

use anyhow::Result;
use humantime::parse_duration;
use serde::Serialize;

use super::{Crash, Recovery, when_ready};
use crate::cluster::{Cli, Status, Task};
use crate::commands::setup::{Setup, follow, fresh_seed, watch};
use crate::load::{Load, Mess, Params};
use crate::oracle::{Struck, Summary};
use crate::run::{LoadRun, Plan, Report};

/// How long after attribution and grace the first impressions have expired, so that state is at full size.
const FIRST_EXPIRIES: Duration = Duration::from_secs(10);
/// How long the load goes on after the crash.
const AFTERMATH: Duration = Duration::from_secs(15);

#[derive(Debug, clap::Args)]
#[group(id = "billing")]
#[command(next_help_heading = "With billing")]
pub(super) struct Options {
    /// What to kill
    #[arg(long, value_enum, default_value_t = Victim::Rack)]
    kill: Victim,
    /// How long the job runs first, which is how much history it has [default: the attribution and 20s]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    after: Option<Duration>,
    /// Events a second
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(100..))]
    rate: u64,
    /// The job's attribution, which bounds its live state
    #[arg(long, default_value = "10m", value_parser = parse_duration, value_name = "TIME")]
    attribution: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Victim {
    /// The workers of the last rack. Recovery lasts until each of their tasks has committed again
    Rack,
    /// The log node that leads shard 1. Recovery is the longest that a charge waited
    LogNode,
    /// Two of the control shard's three replicas, for good. Recovery is as for a log node
    ControlShard,
}

#[derive(Serialize)]
struct Outcome {
    #[serde(flatten)]
    recovery: Recovery,
    killed_at_seconds: f64,
    /// The slowest charge among those due from a second before the crash.
    longest_wait_ms: f64,
    /// Charges that passed through no lost task or shard, in the seconds that recovery took.
    bystanders: Summary,
    /// Their p99 in the worst second from then on. New standbys are built after the recovery.
    bystanders_worst_second_ms: f64,
    #[serde(flatten)]
    report: Report,
}

impl Options {
    pub fn run(&self, cli: &Cli, setup: &Setup, json: bool) -> Result<bool> {
        let after =
            self.after.unwrap_or(self.attribution + Params::BENCHMARK.grace + FIRST_EXPIRIES);
        let load = Load {
            rate: self.rate,
            duration: after + AFTERMATH,
            seed: fresh_seed(),
            params: Params { attribution: self.attribution, ..Params::BENCHMARK },
            mess: Mess::default(),
        };
        setup.start_billing(cli, &load)?;
        let status = when_ready(cli, setup)?;
        let mut trial = LoadRun::start(cli.address(), Plan::new(load.clone()))?;
        watch(&trial, &status);
        follow(&trial, after);

        let status = when_ready(cli, setup)?;
        let crash = match self.kill {
            Victim::Rack => Crash::of_rack(&status),
            Victim::LogNode => Crash::of_leader(&status)?,
            Victim::ControlShard => Crash::of_control_shard(&status)?,
        };
        trial.oracle().struck = Some(struck(&status, &crash));
        let killed_at = trial.now();
        let mut recovery = crash.cause(cli)?;
        follow(&trial, load.duration);

        let first = killed_at.as_secs().saturating_sub(1);
        let report = trial.finish();
        let timings = &trial.oracle().timings;
        let longest_wait_ms = timings.charges.summary(first..u64::MAX).max_ms;
        if self.kill != Victim::Rack {
            recovery.recovery_ms = longest_wait_ms;
        }
        let last = (killed_at + Duration::from_secs_f64(recovery.recovery_ms / 1e3)).as_secs();
        let bystanders = timings.bystanders.summary(first..last + 1);
        let p99_ms = |second| timings.bystanders.summary(second..second + 1).p99_ms;
        let worst_ms = (first..load.duration.as_secs()).map(p99_ms).fold(0.0, f64::max);
        let killed_at_seconds = killed_at.as_secs_f64();
        let outcome = Outcome {
            recovery,
            killed_at_seconds,
            longest_wait_ms,
            bystanders,
            bystanders_worst_second_ms: worst_ms,
            report,
        };
        if json {
            println!("{}", serde_json::to_string(&outcome)?);
        } else {
            let (report, Summary { count, p99_ms, max_ms, .. }) = (&outcome.report, bystanders);
            println!("{}\n\n{report}\n", report.timeline());
            println!(
                "crash     at {killed_at_seconds:.2} s; a charge waited {longest_wait_ms:.0} ms"
            );
            println!("others    {count} charges meanwhile: p99 {p99_ms:.1} ms, max {max_ms:.1} ms");
            println!("          p99 {worst_ms:.1} ms in their worst second until the end");
            outcome.recovery.print();
        }
        Ok(outcome.report.correct)
    }
}

/// A charge passes through the `join` task of its click's partition and the `ledger` task of its
/// own, and through the home shards of those two.
fn struck(status: &Status, crash: &Crash) -> Struck {
    let is_struck = |task: &&Task| {
        let leader = status.shard(task.shard).and_then(|shard| shard.leader);
        crash.victims.iter().any(|victim| [task.worker, leader].contains(&Some(victim.id)))
    };
    let partitions = |stage: &str| {
        let tasks =
            status.tasks.iter().filter(is_struck).filter(|task| task.name.starts_with(stage));
        tasks.flat_map(|task| task.partitions.iter().copied()).collect()
    };
    Struck { clicks: partitions("join"), charges: partitions("ledger") }
}
