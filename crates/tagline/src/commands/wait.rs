//! `tagline wait`: returns once the cluster is at rest, so that a script can take its next step.

use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::ProgressBar;
use tagline_security::ClusterArg;

use crate::output::line;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const MAX_REASONS: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Fail after this long, and say what is amiss
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = tagline_stream::parse_duration)]
    timeout: Duration,
}

pub async fn run(Args { cluster, timeout }: Args) -> anyhow::Result<()> {
    let (start, spinner) = (Instant::now(), ProgressBar::new_spinner());
    // The node at the address may be the one that is restarting.
    let admin = loop {
        match cluster.connect().await {
            Err(error) if start.elapsed() < timeout => {
                spinner.set_message(format!("{error:#}"));
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            connected => break connected?,
        }
    };
    loop {
        let mut reasons = admin.unrest().await;
        let Some(first) = reasons.first() else { break };
        spinner.set_message(format!("{} to go: {first}", reasons.len()));
        reasons.truncate(MAX_REASONS);
        ensure!(start.elapsed() < timeout, "the cluster is not at rest:\n{}", reasons.join("\n"));
    }
    spinner.finish_and_clear();
    Ok(line("all is up, in place and caught up")?)
}
