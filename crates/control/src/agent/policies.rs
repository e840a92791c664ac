//! Bringing a [`Policy`] to its shard, by way of another node if need be.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_log::{Client, Command, Failure, NodeId, Policy, ShardId};
use tokio::time::sleep;

use crate::{Admin, Reply, Request};

/// How long a shard gets to answer before the next of its replicas' nodes is asked to help.
const DETOUR_PAUSE: Duration = Duration::from_millis(500);

/// Asks the shard's leader.
pub(super) async fn enforce(
    client: &Client,
    shard: ShardId,
    policy: Policy,
) -> Result<(), Failure> {
    client.call(shard, Command::Enforce(policy.into())).await.map(drop)
}

/// The same, but with the help of the nodes of the shard's `replicas`. The link between this node
/// and the leader may be the only thing that is down.
pub(super) async fn deliver(
    client: Client,
    shard: ShardId,
    policy: Policy,
    replicas: Vec<NodeId>,
) -> Result<(), Failure> {
    let (admin, request) = (&Admin::new(client.clone()), &Request::Enforce(shard, policy.clone()));
    let detour = |(node, turn): (NodeId, u32)| async move {
        sleep(turn * DETOUR_PAUSE).await;
        match admin.ask(node, request).await {
            Some(Reply::Enforced(outcome)) if outcome != Err(Failure::Unknown) => outcome,
            _ => std::future::pending().await,
        }
    };
    let mut detours = FuturesUnordered::from_iter(replicas.into_iter().zip(1..).map(detour));
    tokio::select! {
        outcome = enforce(&client, shard, policy) => outcome,
        Some(outcome) = detours.next() => outcome,
    }
}
