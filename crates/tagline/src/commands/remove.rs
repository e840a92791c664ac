//! `tagline remove`: takes a process that is gone for good out of the catalog.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tagline_metadata::Edit;
use tagline_security::ClusterArg;

use crate::output::line;

/// How long a process that was just stopped may still seem to be up.
const AFTERGLOW: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The node's or worker's id, as `status` shows it
    id: u32,
}

pub async fn run(Args { cluster, id }: Args) -> anyhow::Result<()> {
    let (admin, start) = (cluster.connect().await?, Instant::now());
    while admin.brief_status().await.nodes.iter().any(|node| node.id == id && node.up) {
        ensure!(start.elapsed() < AFTERGLOW, "{id} is running; drain it and stop it first");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    admin.edit(Edit::Forget(id)).await?;
    Ok(line(format_args!("removed {id}"))?)
}
