//! `tagline shard skip`: giving up a committed entry that no replica can decode.
//!
//! It asks only the shard's own nodes, so it also works when the shard is the one with the catalog.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use tagline_log::protocol::{Inquiry, Reply};
use tagline_log::{Client, Halt, NodeId, ReplicaStatus, ShardId};

use crate::output::{line, list};

const NODE_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than a node keeps the order.
const PATIENCE: Duration = Duration::from_secs(15);
const POLL_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// The shard that has stopped
    shard: u16,
    /// The entry's index, as `tagline status` gives it
    index: u64,
    /// Go ahead although a replica does not answer. If that one applied the entry, what it
    /// acknowledged from it is lost, and it is copied anew when it returns
    #[arg(long)]
    force: bool,
}

pub async fn run(client: &Client, Args { shard, index, force }: Args) -> anyhow::Result<()> {
    let (client, shard) = (client.with_patience(NODE_PATIENCE), ShardId(shard));
    let place = client.topology().await.shards.remove(&shard);
    let holders =
        Vec::from_iter(place.with_context(|| format!("there is no shard {shard}"))?.holders());
    let replicas = survey(&client, shard, &holders).await;

    let is_halted = |replica: &ReplicaStatus| replica.halt == Some(Halt::Undecodable { index });
    let halted = replicas.iter().filter(|(_, replica)| is_halted(replica));
    let halted = Vec::from_iter(halted.map(|&(node, _)| node));
    ensure!(
        !halted.is_empty(),
        "no replica of shard {shard} has stopped at entry {index}; see `tagline status`"
    );
    if let Some((node, _)) = replicas.iter().find(|(_, replica)| replica.applied >= index) {
        bail!("node {node} is past entry {index}, and the others are being mended from it; wait");
    }
    let silent = holders.iter().filter(|&&it| replicas.iter().all(|&(node, _)| node != it));
    let silent = Vec::from_iter(silent);
    ensure!(
        silent.is_empty() || force,
        "node {} does not answer, and may be able to decode entry {index}. Bring it back, or add \
         --force to lose whatever it acknowledged from that entry",
        list(silent)
    );

    // Only one with the longest log can be elected, so all are told.
    for &node in &halted {
        let reply = client.inquire(node, Inquiry::Skip(shard, index)).await;
        ensure!(!matches!(reply, Ok(Reply::Owner(_))), "you have no right to skip an entry");
    }
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        let replicas = survey(&client, shard, &halted).await;
        if replicas.iter().any(|(_, replica)| replica.applied >= index) {
            return Ok(line(format_args!("shard {shard} has gone on past entry {index}"))?);
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
    bail!(
        "shard {shard} is not yet past entry {index}: a skip needs a majority of its replicas to \
         vote. See `tagline status`, and try again"
    )
}

/// The replicas of `shard` on those of `nodes` that answer.
async fn survey(client: &Client, shard: ShardId, nodes: &[NodeId]) -> Vec<(NodeId, ReplicaStatus)> {
    let answers = join_all(nodes.iter().map(|&node| client.status(node))).await;
    let replicas = answers.into_iter().flatten().filter_map(|status| {
        Some((status.id, status.replicas.into_iter().find(|replica| replica.shard == shard)?))
    });
    replicas.collect()
}
