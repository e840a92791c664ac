//! The command line of a program that has jobs: running a worker, and starting, upgrading and
//! inspecting a job.
//!
//! The `tagline` program has these for its own jobs. Any other gets them from [`main`].

mod config;
mod disk_check;
mod handover;
mod inputs;
mod lookup;
mod output_schemas;
mod outputs;
mod replace;
mod replay;
mod rescale;
mod start;
mod state;
mod time;
mod upgrade;

use std::process::ExitCode;

use clap::Parser;
use tagline_monitor::{LogArgs, flush_stderr, print_to_stderr};
use tagline_security::ClusterArg;
use tagline_worker::process::watchdog::runtime;

use crate::Definition;

pub use config::parse_with_config;
pub use lookup::ask;
#[doc(hidden)]
pub use outputs::{Command as ClaimingCommand, OutputClaim};
pub use replace::{ReplaceOptions, ReplaceRequest};
pub use rescale::RescaleArgs;
pub use start::StartArgs;
pub use state::StateArgs;
pub use tagline_worker::WorkerArgs;
pub use tagline_worker::machine_memory_bytes;
#[doc(hidden)]
pub use time::parse_time;
pub use upgrade::{RolloutArgs, UpgradeArgs};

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
    /// Say which tasks `start` would give a job, and change nothing
    Plan(StartArgs),
    /// Have a job go on from its state with this program's code, or with other parameters
    Upgrade(UpgradeArgs),
    /// Give a job more or fewer tasks, while it runs
    Rescale(RescaleArgs),
    /// Show a job's committed state, now or as of a position
    State(StateArgs),
}

/// The whole of a program's `main`: gives it `worker`, `start`, `upgrade`, `rescale` and `state`.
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
                let admin = cluster.connect().await?;
                println!("{}", args.show(&admin, definitions, |_, _| None).await?);
                Ok(())
            }
            Command::Upgrade(args) => {
                println!("{}", args.upgrade(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
            Command::Rescale(args) => {
                println!("{}", args.rescale(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
            Command::Plan(args) => {
                println!("{}", args.plan(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
            Command::Start(args) => {
                println!("{}", args.start(&cluster.connect().await?, definitions).await?);
                Ok(())
            }
        }
    })
}
