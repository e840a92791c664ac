//! The command line of a program that has jobs: running a worker, and starting a job.
//!
//! The `tagline` program has these two for its own jobs. Any other gets them from [`main`].

mod config;
mod serve;
mod start;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use tagline_security::ClusterArg;
use tracing_subscriber::EnvFilter;

pub use config::parse_with_config;
pub use serve::WorkerArgs;
pub use start::StartArgs;

use crate::Definition;

/// Runs and starts this program's Tagline jobs. Use `tagline` itself to watch and stop them.
#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run tasks of this program's jobs, until killed
    Worker(WorkerArgs),
    /// Start a job, or resume a stopped one, and wait until its tasks run
    Start(StartArgs),
}

/// The whole of a program's `main`: gives it the subcommands `worker` and `start` for these jobs.
///
/// ```no_run
/// # use tagline_stream::{Definition, Job};
/// # fn alerts(_: &mut Job) {}
/// fn main() -> std::process::ExitCode {
///     tagline_stream::main(&[Definition::new("alerts", alerts)])
/// }
/// ```
pub fn main(definitions: &[Definition]) -> ExitCode {
    let filter = EnvFilter::try_from_env("TAGLINE_LOG").unwrap_or_else(|_| "info".into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // The program may have set up logging of its own.
    drop(logger.with_ansi(std::io::stderr().is_terminal()).try_init());
    match run(parse_with_config(), definitions) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(Cli { cluster, command }: Cli, definitions: &[Definition]) -> anyhow::Result<()> {
    runtime()?.block_on(async {
        match command {
            Command::Worker(args) => {
                args.serve(&cluster.cluster, cluster.membership()?, definitions).await
            }
            Command::Start(args) => {
                let admin = cluster.connect().await?;
                println!("{}", args.start(&admin, definitions).await?);
                Ok(())
            }
        }
    })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
