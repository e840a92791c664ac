//! Runs [retention](crate::retention) for each shard that this node leads.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tagline_log::{Answer, Client, Failure, NodeId, Operation, ShardId, Tag, TagInfo};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Admin, Catalog, SoughtStarts};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Leading;
use crate::retention::{Cluster, ROUND, Trimmer};

/// A node that takes longer to answer a question is passed over.
const ASK_PATIENCE: Duration = Duration::from_millis(250);

pub(super) async fn enforce(
    client: Client,
    me: NodeId,
    catalog: watch::Receiver<Catalog>,
    leading: Leading,
    sought_starts: SoughtStarts,
) {
    let (client, epoch) = (client.with_patience(3 * ROUND), Instant::now());
    let node = LocalNode { client, sought_starts };
    let mut shards: BTreeMap<ShardId, Trimmer> = BTreeMap::new();
    loop {
        tokio::time::sleep(ROUND).await;
        node.sought_starts.sweep(Instant::now().into_std());
        let (catalog, led) = (catalog.borrow().clone(), leading.borrow().clone());
        let data = catalog.data_shards().into_iter().filter(|shard| led.contains_key(shard));
        shards = data.map(|shard| (shard, shards.remove(&shard).unwrap_or_default())).collect();
        let Ok(status) = node.client.status(me).await else { continue };
        let (node, catalog, replicas) = (&node, &catalog, &status.replicas);
        let rounds = shards.iter_mut().map(|(&shard, trimmer)| async move {
            let Some(replica) = replicas.iter().find(|it| it.shard == shard) else { return };
            if let Err(failure) = trimmer.round(epoch.elapsed(), node, catalog, replica).await {
                tracing::debug!(%shard, %failure, "retention waits for the next round");
            }
        });
        join_all(rounds).await;
    }
}

struct LocalNode {
    client: Client,
    sought_starts: SoughtStarts,
}

impl Cluster for LocalNode {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        self.client.call(shard, operation).await
    }

    async fn survey(&self, tags: &[Tag]) -> Result<Vec<TagInfo>, Failure> {
        self.client.with_patience(ROUND).survey(tags).await
    }

    async fn ask(&self, node: NodeId, request: &Request) -> Option<Reply> {
        Admin::new(self.client.with_patience(ASK_PATIENCE)).ask(node, request).await
    }

    fn sought_starts(&self) -> Option<&SoughtStarts> {
        Some(&self.sought_starts)
    }
}
