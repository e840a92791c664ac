//! A check before `tagline node vouch`, which acts on all of a node's shards.
//!
//! `status` advises a vouch for a shard that has lost most of its disks. Another of that node's shards
//! may have lost only this one, and would give up what a peer has that is merely slow to start.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tagline_control::Admin;
use tagline_log::{NodeId, Role, ShardId};

use crate::output::list;

/// A poll that everyone answers ends long before this.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(70);

/// Fails if the node's disk is known to have lost entries, and one of its shards waits for a peer.
pub async fn check_for_silent_peers(admin: &Admin, node: NodeId) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = admin.client().status(node).await.ok();
        let replicas = status.with_context(|| format!("node {node} does not answer"))?.replicas;
        let waits = Vec::from_iter(replicas.into_iter().map(|it| {
            // One that has a leader needs no vouch, and one that awaits the only copy refuses it.
            let is_safe = it.leader.is_some() || it.awaits_only_copy;
            (it.shard, it.role, if is_safe { Vec::new() } else { it.waiting_for })
        }));
        let Some((shard, peers)) = endangered_shard(&waits) else { return Ok(()) };
        if Instant::now() >= deadline {
            bail!(
                "node {node}'s disk is damaged or has come back empty, and shard {shard} waits for \
                 node {}, which may have the only copy of some records. Nothing was changed. Bring \
                 that node back, or add --force to give those records up",
                list(peers)
            );
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

/// `waits` has the role of each replica, and the peers that a vouch would make it do without.
fn endangered_shard(waits: &[(ShardId, Role, Vec<NodeId>)]) -> Option<(ShardId, &[NodeId])> {
    let has_lost_entries = waits.iter().any(|(_, role, _)| *role == Role::Stranded);
    let (shard, _, peers) = waits.iter().find(|(.., peers)| !peers.is_empty())?;
    has_lost_entries.then_some((*shard, peers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vouch_for_a_stranded_shard_does_not_give_up_what_another_shards_silent_peer_has() {
        let waits =
            [(ShardId(1), Role::Stranded, vec![]), (ShardId(2), Role::Returning, vec![NodeId(4)])];
        assert_eq!(endangered_shard(&waits), Some((ShardId(2), &[NodeId(4)][..])));
        assert_eq!(endangered_shard(&waits[..1]), None, "every peer has answered");
        assert_eq!(endangered_shard(&waits[1..]), None, "the disk may be current");
    }
}
