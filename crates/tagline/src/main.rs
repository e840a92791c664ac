//! The `tagline` program: every kind of process in a cluster, and the tools to work with one.

#[cfg(test)]
mod advice;
mod allocator;
mod commands;
mod output;
mod parent;
mod tally;

use std::sync::LazyLock;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tagline_log::{FORMAT, OLDEST_FORMAT, WIRE_VERSION};
use tagline_monitor::{LogArgs, flush_stderr, print_to_stderr};
use tagline_stream::cli::parse_with_config;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (release, build) = (env!("CARGO_PKG_VERSION"), env!("TAGLINE_BUILD"));
    format!(
        "{release} ({build}; disk format {FORMAT}, opens {OLDEST_FORMAT} to {FORMAT}; wire version {WIRE_VERSION})"
    )
});

/// Exactly-once stream processing on a replicated, tagged log.
#[derive(clap::Parser)]
#[command(name = "tagline", version = VERSION.as_str())]
struct Cli {
    #[command(flatten)]
    logs: LogArgs,
    #[command(subcommand)]
    command: commands::Command,
}

/// How many cores this process may use, for defaults that suit the machine.
fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn main() {
    exit(run(parse_with_config()))
}

/// Reports the outcome of a command, and ends the process.
fn exit(outcome: anyhow::Result<()>) -> ! {
    if let Err(error) = &outcome {
        print_to_stderr(format_args!("error: {error:#}"));
    }
    flush_stderr();
    std::process::exit(outcome.is_err().into())
}

fn run(Cli { logs, command }: Cli) -> anyhow::Result<()> {
    parent::follow()?;
    // The usual soft limit of 1,024 open files is too few for a node's connections.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    logs.start();
    if matches!(command, commands::Command::Node(_) | commands::Command::Worker(_)) {
        allocator::prepare_memory_ahead();
    }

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
