//! Giving a vouch, which acts on all of a node's shards, without overruling silent peers by mistake.
//!
//! `status` advises a vouch for a shard that has lost most of its disks. Another of that node's shards
//! may have lost only this one, and would give up what a peer has that is merely slow to start.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tagline_control::Admin;
use tagline_log::protocol::Reply;
use tagline_log::{NodeId, NodeStatus};

use crate::output::list;

/// A poll that everyone answers ends long before this.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(70);

/// Gives the node's status after the vouch. Unless that `is_forced`, it fails if the node's disk is
/// known to have lost entries, and one of its shards waits for a peer.
pub async fn vouch(admin: &Admin, node: NodeId, is_forced: bool) -> anyhow::Result<NodeStatus> {
    let silence = || format!("node {node} does not answer");
    let deadline = Instant::now() + PATIENCE;
    loop {
        let mut status = admin.client().status(node).await.ok().with_context(silence)?;
        // The node decides. Looking first keeps witnesses from forgetting a clean stop for nothing.
        if is_forced || status.endangered_by_vouch().is_none() {
            status = match admin.vouch(node, is_forced).await.ok().with_context(silence)? {
                Reply::Status(status) => status,
                _ => bail!("you have no right to vouch for a node"),
            };
        }
        let Some(replica) = status.endangered_by_vouch().filter(|_| !is_forced) else {
            return Ok(status);
        };
        if Instant::now() >= deadline {
            bail!(
                "node {node}'s disk is damaged, rolled back or has come back empty, and shard {} \
                 waits for node {}, which may have the only copy of some records. Nothing was \
                 changed. Bring that node back, or add --force to give those records up",
                replica.shard,
                list(&replica.waiting_for)
            );
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}
