//! Fencing the tasks of a job that has been stopped. Only a member of the cluster may do that.

use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use tagline_log::{Client, Command, Failure, ShardId};

use crate::Catalog;

/// The log cannot refuse a sink's commits, which go to a database. So a sink's task begins a transaction only
/// this soon after it has sent a marker that the log took, and a stop waits for as long after its fence.
pub const SINK_LEASE: Duration = Duration::from_secs(1);

/// Has the log refuse the commits of a worker that has not heard of the stop, which made this `version`.
/// Claims are versions too, so a later start is not hindered. An error names a shard that has not confirmed.
pub async fn fence(
    client: &Client,
    catalog: &Catalog,
    name: &str,
    version: u64,
    token: u64,
) -> Result<(), (ShardId, Failure)> {
    let Some(job) = catalog.job(name).filter(|it| !it.running) else { return Ok(()) };
    let mut fences = Vec::new();
    for job in catalog.outgoing(job).iter().chain([&**job]) {
        for (task, _) in job.tasks() {
            let shard = catalog.home(job.changelog(task.index));
            let fence = Command::Fence { writer: task.writer(), claim: version, token };
            fences.push(client.call(shard, fence).map_err(move |failure| (shard, failure)));
        }
    }
    join_all(fences).await.into_iter().try_for_each(|outcome| outcome.map(drop))?;
    if job.plan.connector.is_some() {
        outlast_sink_lease().await;
    }
    Ok(())
}

/// Waits until no task of a sink that has just been fenced or removed takes further records.
pub async fn outlast_sink_lease() {
    // The task's clock may be slower.
    tokio::time::sleep(SINK_LEASE + SINK_LEASE / 20).await;
}
