//! Reaching a shard's leader by way of other nodes, when the link to it is the only thing that is down.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_log::{Answer, Client, Failure, NodeId};
use tagline_metadata::Admin;
use tagline_metadata::protocol::{Reply, Request};
use tokio::time::sleep;

/// How long a shard gets to answer before the next of its replicas' nodes is asked to help. Three such
/// pauses fit between two ticks.
const DETOUR_PAUSE: Duration = Duration::from_millis(300);

/// Has the [command](Request::shard_command) of `request` carried out: directly or, if that takes long,
/// by the nodes of the shard's `replicas`. So it may be carried out more than once.
pub(super) async fn deliver(
    client: Client,
    request: Request,
    replicas: Vec<NodeId>,
) -> Result<Answer, Failure> {
    let (shard, command) = request.shard_command().expect("it is a request for a shard");
    let (admin, request) = (&Admin::new(client.clone()), &request);
    let detour = |(node, turn): (NodeId, u32)| async move {
        sleep(turn * DETOUR_PAUSE).await;
        match admin.ask(node, request).await {
            Some(Reply::Relayed(outcome)) if outcome != Err(Failure::Unknown) => outcome,
            _ => std::future::pending().await,
        }
    };
    let mut detours = FuturesUnordered::from_iter(replicas.into_iter().zip(1..).map(detour));
    tokio::select! {
        outcome = client.call(shard, command) => outcome,
        Some(outcome) = detours.next() => outcome,
    }
}
