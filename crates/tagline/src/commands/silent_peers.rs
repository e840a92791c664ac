//! A check before `tagline node vouch`, which acts on all of a node's shards.
//!
//! `status` advises a vouch for a shard that has lost most of its disks. Another of that node's shards
//! may have lost only this one, and would give up what a peer has that is merely slow to start.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tagline_control::Admin;
use tagline_log::NodeId;

use crate::output::list;

/// A poll that everyone answers ends long before this.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(70);

/// Fails if the node's disk is known to have lost entries, and one of its shards waits for a peer.
pub async fn check_for_silent_peers(admin: &Admin, node: NodeId) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = admin.client().status(node).await.ok();
        let status = status.with_context(|| format!("node {node} does not answer"))?;
        let Some(replica) = status.endangered_by_vouch() else { return Ok(()) };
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
