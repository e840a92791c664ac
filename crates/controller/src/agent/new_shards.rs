//! Telling the log which shards are younger than this process.
//!
//! A replica with an empty log normally waits for all of its peers, since its disk may be from before
//! the shard was made. So a shard would never start if a founder died while it was being made. But no
//! earlier process can have had a replica of a shard that the catalog did not list when this one was
//! already running. Only the control shard can prove that: a peer's catalog may be behind.

use std::time::Duration;

use tagline_log::protocol::NodeQuery;
use tagline_log::{Client, NodeId, ShardId};
use tagline_metadata::CATALOG_TAG;
use tokio::sync::watch;
use tokio::time::sleep;

use super::RETRY_PAUSE;
use super::catalog_follower::Progress;

/// How often it looks whether the log has heard of another process, and must be told afresh.
const CHECK_PAUSE: Duration = Duration::from_millis(500);

pub(super) async fn tell_log(client: Client, me: NodeId, mut progress: watch::Receiver<Progress>) {
    let mut told = None;
    super::wait_for_turn(&client).await;
    loop {
        let other_processes = client.status(me).await.ok().map(|it| it.other_processes);
        match other_processes.filter(|&it| Some(it) != told) {
            None => sleep(CHECK_PAUSE).await,
            Some(count) => match tell(&client, me, count, &mut progress).await {
                Some(()) => told = Some(count),
                None => {
                    sleep(RETRY_PAUSE).await;
                    super::wait_for_turn(&client).await;
                }
            },
        }
    }
}

async fn tell(
    client: &Client,
    me: NodeId,
    other_processes: u64,
    progress: &mut watch::Receiver<Progress>,
) -> Option<()> {
    let end = client.describe(ShardId::CONTROL, vec![CATALOG_TAG]).await.ok()?[0].last?.stamp;
    let shard = progress.wait_for(|(read, _)| *read >= end).await.ok()?.1.topology().next_shard();
    client.inquire(me, NodeQuery::NoShardsFrom { shard, other_processes }).await.ok().map(drop)
}
