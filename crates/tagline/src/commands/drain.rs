//! `tagline drain`: has the controller empty a node or a worker, and waits until it has.

use std::time::Duration;

use indicatif::ProgressBar;
use tagline_control::Edit;

use crate::ClusterArg;
use crate::output::line;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The node's or worker's id, as `status` shows it
    id: u32,
    /// Let it be used again
    #[arg(long)]
    undo: bool,
}

pub async fn run(Args { cluster, id, undo }: Args) -> anyhow::Result<()> {
    let admin = cluster.connect().await?;
    let version = admin.edit(Edit::Drain(id, !undo)).await?;
    if undo {
        return Ok(line(format_args!("{id} may be used again"))?);
    }
    let at_first = admin.catalog_with(version).await?.burden(id);
    let bar = ProgressBar::new(at_first as u64);
    while let left @ 1.. = admin.catalog_with(version).await?.burden(id) {
        bar.set_position(at_first.saturating_sub(left) as u64);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    bar.finish_and_clear();
    Ok(line(format_args!("{id} holds nothing, and can be switched off"))?)
}
