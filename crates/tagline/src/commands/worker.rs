//! `tagline worker`: a process that runs tasks of sinks, and of the jobs that are built into this program.

use tagline_security::ClusterArg;
use tagline_stream::Definition;
use tagline_stream::cli::WorkerArgs;

/// The kinds of job that this program can start and run.
pub const JOBS: &[Definition] =
    &[tagline_billing::BILLING, tagline_billing::BILLING_2, tagline_sql::SQL, crate::tally::TALLY];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    worker: WorkerArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let membership = args.cluster.membership()?;
    let worker = args.worker.with_connector(tagline_connect::postgres_connector());
    worker.serve(args.cluster.contact()?, membership, JOBS).await
}
