//! The command line of a program that has jobs: running a worker, and starting, upgrading and
//! inspecting a job.
//!
//! The `tagline` program has these for its own jobs. Any other gets them from [`main`].

mod board;
mod budget;
mod config;
mod disk_check;
mod reachability;
mod serve;
mod start;
mod state;
mod upgrade;
mod watchdog;

use std::process::ExitCode;

use clap::Parser;
use tagline_monitor::{LogArgs, flush_stderr, print_to_stderr};
use tagline_security::ClusterArg;

pub use budget::machine_memory_bytes;
pub use config::parse_with_config;
pub use serve::WorkerArgs;
pub use start::StartArgs;
pub use state::StateArgs;
pub use upgrade::{RolloutArgs, UpgradeArgs};

use crate::Definition;

/// Runs and starts this program's Tagline jobs. Use `tagline` itself to watch and stop them.
#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    logs: LogArgs,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run tasks of this program's jobs, until it is stopped
    Worker(WorkerArgs),
    /// Start a job, or resume a stopped one, and wait until its tasks run
    Start(StartArgs),
    /// Have a job go on from its state with this program's code, or with other parameters
    Upgrade(UpgradeArgs),
    /// Show a job's committed state, now or as of a position
    State(StateArgs),
}

/// The whole of a program's `main`: gives it `worker`, `start`, `upgrade` and `state`.
///
/// ```no_run
/// # use tagline_stream::{Definition, Job};
/// # fn alerts(_: &mut Job) {}
/// fn main() -> std::process::ExitCode {
///     tagline_stream::main(&[Definition::new("alerts", alerts)])
/// }
/// ```
pub fn main(definitions: &[Definition]) -> ExitCode {
    let code = match run(parse_with_config(), definitions) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_to_stderr(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    };
    flush_stderr();
    code
}

fn run(Cli { cluster, logs, command }: Cli, definitions: &[Definition]) -> anyhow::Result<()> {
    logs.start();
    runtime()?.block_on(async {
        match command {
            Command::Worker(args) => {
                let membership = cluster.membership()?;
                args.serve(cluster.contact()?, membership, definitions).await
            }
            Command::State(args) => {
                println!("{}", args.show(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
            Command::Upgrade(args) => {
                println!("{}", args.upgrade(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
            Command::Start(args) => {
                println!("{}", args.start(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
        }
    })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
