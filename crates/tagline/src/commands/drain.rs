//! `tagline drain`: has the controller empty a node or a worker, and waits until it has.

use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::ProgressBar;
use tagline_log::NodeId;
use tagline_metadata::status::Role;
use tagline_metadata::{Admin, Edit, WorkerId};
use tagline_security::ClusterArg;

use crate::output::line;

/// How long nothing may move before the command says what it waits for.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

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
    let (mut last_left, mut unchanged_since) = (at_first, Some(Instant::now()));
    loop {
        let catalog = admin.catalog_with(version).await?;
        let is_listed =
            catalog.nodes.contains_key(&NodeId(id)) || catalog.workers.contains_key(&WorkerId(id));
        ensure!(
            !is_listed || catalog.draining.contains(&id),
            "the drain was undone, and {id} may be used again"
        );
        let left @ 1.. = catalog.burden(id) else { break };
        if left != last_left {
            (last_left, unchanged_since) = (left, Some(Instant::now()));
        } else if unchanged_since.take_if(|it| it.elapsed() >= EXPLAIN_AFTER).is_some() {
            let reason = explain(&admin, id, left).await;
            bar.suspend(|| eprintln!("{reason}"));
        }
        bar.set_position(at_first.saturating_sub(left) as u64);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    bar.finish_and_clear();
    Ok(line(format_args!("{id} holds nothing, and can be switched off"))?)
}

/// What a drain that makes no progress is waiting for.
async fn explain(admin: &Admin, id: u32, left: usize) -> String {
    let (role, held, need) = match id < WorkerId::FIRST.0 {
        true => (Role::Log, "replicas", "a node that has no replica of its shard"),
        false => (Role::Worker, "tasks", "a worker that has its job's code"),
    };
    let mut others = admin.brief_status().await.nodes;
    others.retain(|it| it.role == role && it.id != id);
    let unusable = others.iter().filter(|it| !it.up || it.draining);
    let unusable = unusable
        .map(|it| format!("; {} is {}", it.id, if it.up { "being drained" } else { "down" }));
    format!(
        "{id} still holds {left} {held}. Each waits until it has been taken over by {need}, is up \
         and is not being drained{}. `tagline drain {id} --undo` gives up",
        String::from_iter(unusable)
    )
}
