//! The `tagline` program: every kind of process in a cluster, and the tools to work with one.

mod commands;
mod output;
mod parent;
mod tally;

use std::io::IsTerminal;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tagline_control::Admin;
use tagline_log::Client;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exactly-once stream processing on a replicated, tagged log.
#[derive(Parser)]
#[command(name = "tagline", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// How a command finds its cluster.
#[derive(Clone, clap::Args)]
struct ClusterArg {
    /// Any node's address, or several with commas between
    #[arg(
        long,
        global = true,
        env = "TAGLINE_CLUSTER",
        default_value = "127.0.0.1:9092",
        value_name = "HOST:PORT"
    )]
    cluster: String,
}

impl ClusterArg {
    async fn connect(&self) -> anyhow::Result<Admin> {
        let client = tokio::time::timeout(Duration::from_secs(2), Client::connect(&self.cluster));
        let silent = || format!("{} does not answer; try another node's address", self.cluster);
        Ok(Admin::new(client.await.ok().with_context(silent)??))
    }
}

/// How many cores this process may use, for defaults that suit the machine.
fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn main() -> ExitCode {
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::is_closed(&error) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: commands::Command) -> anyhow::Result<()> {
    parent::follow()?;
    // The usual soft limit of 1,024 open files is too few for a node's connections.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

    let filter = EnvFilter::try_from_env("TAGLINE_LOG").unwrap_or_else(|_| "info".into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    logger.with_ansi(std::io::stderr().is_terminal()).init();

    let mut builder = match command.is_parallel() {
        true => tokio::runtime::Builder::new_multi_thread(),
        false => tokio::runtime::Builder::new_current_thread(),
    };
    let runtime = builder.enable_all().build()?;
    let outcome = runtime.block_on(command.run());
    // A read of standard input cannot be interrupted, so it is not waited for.
    runtime.shutdown_background();
    outcome
}
