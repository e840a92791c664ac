//! `tagline bench` and the other commands that put a cluster on trial.

use std::path::Path;

use anyhow::ensure;
use tagline_testbed::commands::{
    BenchBilling, BenchCrowd, BenchLog, BenchMarkers, BenchMoves, BenchNexmark, BenchRecovery,
    Chaos, Demo,
};

#[derive(clap::Subcommand)]
pub enum TestCommand {
    /// Run billing on a cluster of processes, crash parts of it, and check every answer
    Demo(Demo),
    /// Run billing while processes, network and disks fail, and check every promise
    Chaos(Chaos),
    /// Measure something, checking every answer
    #[command(subcommand)]
    Bench(Bench),
}

#[derive(clap::Subcommand)]
pub enum Bench {
    /// The raw log: throughput, latency, and the cost of a selective read
    Log(BenchLog),
    /// A marker storm: many writers, many tags in each record, a reader on every tag
    Markers(BenchMarkers),
    /// The billing job from end to end, through the Kafka protocol
    Billing(Box<BenchBilling>),
    /// How long billing takes to get over the loss of a rack or of a log node
    Recovery(Box<BenchRecovery>),
    /// Billing on up to a thousand worker processes: what each process needs as the cluster grows
    Crowd(BenchCrowd),
    /// How long charges wait while processes are added, drained and restarted, and the job upgraded
    Moves(Box<BenchMoves>),
    /// Nexmark's queries in SQL: the CPU and latency of each, and a digest of its answer
    Nexmark(BenchNexmark),
}

impl TestCommand {
    /// True if every answer was right.
    fn hold(self, tagline: &Path) -> anyhow::Result<bool> {
        match self {
            Self::Demo(demo) => demo.run(tagline),
            Self::Chaos(chaos) => chaos.run(tagline),
            Self::Bench(Bench::Recovery(bench)) => bench.run(tagline),
            Self::Bench(Bench::Crowd(bench)) => bench.run(tagline),
            Self::Bench(Bench::Moves(bench)) => bench.run(tagline),
            Self::Bench(Bench::Nexmark(bench)) => bench.run(tagline),
            Self::Bench(Bench::Log(bench)) => bench.run(tagline),
            Self::Bench(Bench::Markers(bench)) => bench.run(tagline),
            Self::Bench(Bench::Billing(bench)) => bench.run(tagline),
        }
    }
}

pub async fn run(trial: TestCommand) -> anyhow::Result<()> {
    let tagline = std::env::current_exe()?;
    let is_right = tokio::task::spawn_blocking(move || trial.hold(&tagline)).await??;
    ensure!(is_right, "not every answer was right");
    Ok(())
}
