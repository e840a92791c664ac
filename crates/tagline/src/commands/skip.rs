//! `tagline shard skip`: giving up a committed entry that no replica can decode.
//!
//! It asks only the shard's own nodes, so it also works when the shard is the one with the catalog.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::{Client, Halt, NodeId, ReplicaStatus, ShardId};

use crate::output::{line, list};

const NODE_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than a node keeps the order.
const PATIENCE: Duration = Duration::from_secs(15);
const POLL_PAUSE: Duration = Duration::from_millis(100);
const AT_RISK: &str = "the entry's records, all later records of the same tasks, and those of \
     any producer that the damaged entry no longer names";

#[derive(clap::Args)]
pub struct Args {
    /// The shard that has stopped
    shard: u16,
    /// The entry's index, as `tagline status` gives it
    index: u64,
    /// Go ahead although a replica does not answer, has not stopped at the entry, or has restarted
    /// since it was written. If that one had applied it, the entry's records are lost, and later ones
    /// that depend on them may be too
    #[arg(long)]
    force: bool,
}

pub async fn run(client: &Client, Args { shard, index, force }: Args) -> anyhow::Result<()> {
    let (client, shard) = (client.with_patience(NODE_PATIENCE), ShardId(shard));
    let mut topology = client.topology().await;
    let place = topology.shards.remove(&shard);
    let holders =
        Vec::from_iter(place.with_context(|| format!("there is no shard {shard}"))?.holders());
    let replicas = survey(&client, shard, &holders).await;

    let progress = Vec::from_iter(replicas.iter().map(|(node, it)| (*node, it.applied, it.halt)));
    let halted = halted_nodes(shard, index, &holders, &progress, force)?;
    if let Some((node, _)) = replicas.iter().find(|(_, it)| it.may_have_applied_more && !force) {
        bail!(
            "node {node} may have applied entry {index} before a restart. If it had another build or \
             disk then, go back to that. Otherwise add --force to risk whatever was acknowledged \
             from that entry on: {AT_RISK}"
        );
    }

    let may_be_acknowledged =
        halted.len() < holders.len() || replicas.iter().any(|(_, it)| it.may_have_applied_more);
    let order = || match may_be_acknowledged && topology.format() >= 23 {
        true => NodeQuery::SkipAcknowledged((shard, index)),
        false => NodeQuery::Skip(shard, index),
    };
    // Only one with the longest log can be elected, so all are told.
    for &node in &halted {
        let reply = client.inquire(node, order()).await;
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

/// The nodes that have stopped at the entry, if it may be skipped. `progress` has the last applied
/// index of each that answered, and its halt.
fn halted_nodes(
    shard: ShardId,
    index: u64,
    holders: &[NodeId],
    progress: &[(NodeId, u64, Option<Halt>)],
    force: bool,
) -> anyhow::Result<Vec<NodeId>> {
    let halted = progress.iter().filter(|it| it.2 == Some(Halt::Undecodable { index }));
    let halted = Vec::from_iter(halted.map(|it| it.0));
    ensure!(
        !halted.is_empty(),
        "no replica of shard {shard} has stopped at entry {index}; see `tagline status`"
    );
    if let Some((node, ..)) = progress.iter().find(|it| it.1 >= index) {
        bail!("node {node} is past entry {index}, and the others are being mended from it; wait");
    }
    let others = holders.iter().filter(|node| !halted.contains(node));
    let (behind, silent): (Vec<&NodeId>, _) =
        others.partition(|&&node| progress.iter().any(|it| it.0 == node));
    ensure!(
        silent.is_empty() || force,
        "node {} does not answer, and may be able to decode entry {index}. Bring it back, or add \
         --force to risk whatever it acknowledged from that entry on: {AT_RISK}",
        list(silent)
    );
    ensure!(
        behind.is_empty() || force,
        "node {} has not come as far as entry {index}. If its disk is empty or old, it may have \
         applied that entry before. Put its latest disk back, or add --force to risk whatever it \
         acknowledged from that entry on: {AT_RISK}",
        list(behind)
    );
    Ok(halted)
}

/// The replicas of `shard` on those of `nodes` that answer.
async fn survey(client: &Client, shard: ShardId, nodes: &[NodeId]) -> Vec<(NodeId, ReplicaStatus)> {
    let answers = join_all(nodes.iter().map(|&node| client.status(node))).await;
    let replicas = answers.into_iter().flatten().filter_map(|status| {
        Some((status.id, status.replicas.into_iter().find(|replica| replica.shard == shard)?))
    });
    replicas.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_answers_from_an_empty_disk_does_not_show_that_nothing_was_acknowledged() {
        let (holders, halt) = ([1, 2, 3].map(NodeId), Some(Halt::Undecodable { index: 9 }));
        let skip = |(applied, first_halt), force| {
            let progress =
                [(holders[0], applied, first_halt), (holders[1], 8, halt), (holders[2], 8, halt)];
            halted_nodes(ShardId(1), 9, &holders, &progress, force)
        };
        assert_eq!(skip((8, halt), false).unwrap(), holders);
        let refusal = skip((0, None), false).unwrap_err().to_string();
        assert!(refusal.contains("node 1 has not come as far as entry 9"), "{refusal}");
        assert_eq!(skip((0, None), true).unwrap(), holders[1..]);
        assert!(skip((9, None), true).is_err());
    }
}
