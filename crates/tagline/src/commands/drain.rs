//! `tagline drain`: has the controller empty a node or a worker, and waits until it has.

use std::time::Duration;

use indicatif::ProgressBar;
use tagline_control::{Catalog, Edit};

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
    let at_first = burden(&admin.catalog_with(version).await?, id);
    let bar = ProgressBar::new(at_first);
    while let left @ 1.. = burden(&admin.catalog_with(version).await?, id) {
        bar.set_position(at_first.saturating_sub(left));
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    bar.finish_and_clear();
    Ok(line(format_args!("{id} holds nothing, and can be switched off"))?)
}

/// How many replicas, tasks and standbys a process has.
fn burden(catalog: &Catalog, id: u32) -> u64 {
    let replicas = catalog.shards.values().flat_map(|place| place.holders()).map(|node| node.0);
    let duties = catalog.assignments.values().flat_map(|it| it.standbys.iter().chain([&it.worker]));
    replicas.chain(duties.map(|worker| worker.0)).filter(|&holder| holder == id).count() as u64
}
