//! Runs a [`Cleaner`] for each shard that this node leads, over a real [`Client`].

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{FuturesUnordered, iter, try_unfold};
use futures::{Stream, StreamExt, TryStreamExt};
use tagline_log::{
    Answer, Client, Failure, NodeId, Operation, ReadSpec, ShardId, Slice, Stamp, Tag,
};
use tagline_metadata::Catalog;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::{Cleaner, Error, Log, Tuning};

/// The pause between two rounds on one shard.
const ROUND: Duration = Duration::from_secs(1);
/// A read is given up once it has brought nothing for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Compacts for as long as the node runs. It unpacks and compresses, so give it a thread of its own.
pub async fn run(
    client: Client,
    node: NodeId,
    catalog: watch::Receiver<Catalog>,
    mut leading: watch::Receiver<BTreeMap<ShardId, u64>>,
) {
    let (mut shards, mut cleaners) = (Vec::new(), FuturesUnordered::new());
    loop {
        let led = Vec::from_iter(leading.borrow_and_update().keys().copied());
        for shard in led {
            if !shards.contains(&shard) {
                shards.push(shard);
                cleaners.push(clean(&client, node, shard, catalog.clone(), leading.clone()));
            }
        }
        tokio::select! {
            Some(ended) = cleaners.next() => shards.retain(|&shard| shard != ended),
            changed = leading.changed() => if changed.is_err() { return },
        }
    }
}

/// Ends once the node does not lead `shard`.
async fn clean(
    client: &Client,
    node: NodeId,
    shard: ShardId,
    mut catalogs: watch::Receiver<Catalog>,
    mut leading: watch::Receiver<BTreeMap<ShardId, u64>>,
) -> ShardId {
    let (mut cleaner, epoch) = (Cleaner::new(Tuning::default(), rand::random()), Instant::now());
    let has_work = |it: &Catalog| it.streams.values().any(|it| it.cleanup.was_ever_compacted);
    let rounds = async {
        loop {
            if !has_work(&catalogs.borrow_and_update()) {
                // Looking takes a pass over all streams, so it is not done at every change.
                sleep(ROUND).await;
                match catalogs.changed().await {
                    Ok(()) => continue,
                    Err(_) => break,
                }
            }
            let catalog = || catalogs.borrow().clone();
            if let Ok(status) = client.status(node).await
                && let Some(replica) = status.replicas.iter().find(|it| it.shard == shard)
                && let Err(error) = cleaner.round(epoch.elapsed(), client, &catalog, replica).await
            {
                tracing::debug!(%shard, %error, "compaction waits for the next round");
            }
            sleep(ROUND).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        _ = leading.wait_for(|it| !it.contains_key(&shard)) => shard,
        never = rounds => never,
    }
}

impl Log for Client {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        Client::call(self, shard, operation).await
    }

    fn read(
        &self,
        tag: Tag,
        after: Stamp,
        through: Stamp,
    ) -> impl Stream<Item = Result<Slice, Error>> + Unpin {
        let (tag_starts, through) = ([(tag, after)].into(), Some(through));
        let reader = self.reader(ReadSpec { tag_starts, through, ..ReadSpec::new([tag]) });
        let batches = try_unfold(reader, async |mut reader| {
            let batch = timeout(READ_TIMEOUT, reader.next()).await.or(Err(Failure::Unknown))??;
            Ok::<_, Error>(batch.map(|it| (iter(it.slices).map(Ok), reader)))
        });
        batches.try_flatten().boxed()
    }
}
