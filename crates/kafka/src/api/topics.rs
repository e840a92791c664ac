//! What the APIs that administer topics share: edits of the catalog.

use std::sync::Arc;

use kafka_protocol::ResponseError::*;
use tagline_metadata::{AdminError, Catalog, Change, Edit, Rejection, Right, Stream};

use super::{ApiError, ClientContext, RequestContext};

/// The resource type by which requests about configs name a topic.
pub const TOPIC: i8 = 2;

/// The catalog from which a request about topics is answered. The node's own copy may be old.
pub async fn confirmed_catalog<'a>(call: &'a RequestContext<'_>) -> Result<&'a Catalog, ApiError> {
    let read = async || Box::new(call.broker.host.confirmed_catalog().await);
    let confirmed = call.confirmed.get_or_init(read).await;
    confirmed.as_deref().map_err(|error| ApiError::new(RequestTimedOut, error))
}

/// A stream that the caller may know of, with every change that has been confirmed.
pub async fn confirmed_stream(
    call: &RequestContext<'_>,
    name: &str,
) -> Result<Arc<Stream>, ApiError> {
    if !call.caller.may_see(name) {
        return Err(TopicAuthorizationFailed.into());
    }
    Ok(confirmed_catalog(call).await?.stream(name).cloned().ok_or(UnknownTopicOrPartition)?)
}

/// Makes an edit, or only judges it.
pub async fn edit_or_judge(
    call: &RequestContext<'_>,
    wish: Edit,
    only_judge: bool,
) -> Result<(), ApiError> {
    if only_judge { judge(call, wish).await.map(drop) } else { edit(call.caller, wish).await }
}

/// The changes that an edit would lead to.
pub async fn judge(call: &RequestContext<'_>, wish: Edit) -> Result<Vec<Change>, ApiError> {
    check_right(call.caller, &wish).await?;
    let catalog = confirmed_catalog(call).await?;
    call.broker.judging.run(|| catalog.judge(&wish)).await.map_err(rejected)
}

async fn check_right(caller: &ClientContext<'_>, edit: &Edit) -> Result<(), ApiError> {
    // A request can have many edits, and one that is refused or only judged waits for nothing.
    tokio::task::yield_now().await;
    let is_allowed = caller.may(Right::Admin, edit.stream().unwrap_or_default());
    is_allowed.then_some(()).ok_or(TopicAuthorizationFailed.into())
}

/// Makes an edit, which then shows in this node's metadata.
pub async fn edit(caller: &ClientContext<'_>, edit: Edit) -> Result<(), ApiError> {
    check_right(caller, &edit).await?;
    let broker = caller.broker;
    let verdict = match &caller.login {
        Some(login) => broker.host.admin.edit_by(login.account().clone(), edit).await,
        None => broker.host.admin.edit(edit).await,
    };
    match verdict {
        Ok(version) => {
            broker.await_catalog(version).await;
            Ok(())
        }
        Err(AdminError::Rejected(rejection)) => Err(rejected(rejection)),
        Err(unavailable) => Err(ApiError::new(RequestTimedOut, unavailable)),
    }
}

pub fn rejected(rejection: Rejection) -> ApiError {
    let code = match rejection {
        Rejection::InvalidName(_) => InvalidTopicException,
        Rejection::InvalidPartitions(_) => InvalidPartitions,
        Rejection::StreamExists(_) => TopicAlreadyExists,
        Rejection::UnknownStream(_) => UnknownTopicOrPartition,
        Rejection::SizeOfCompacted(_) => InvalidConfig,
        Rejection::Forbidden => TopicAuthorizationFailed,
        _ => PolicyViolation,
    };
    ApiError::new(code, rejection)
}

pub fn placement_is_ours() -> ApiError {
    ApiError::new(InvalidReplicaAssignment, "replicas are placed by shard, not by partition")
}

pub fn check_is_alterable(resource_type: i8) -> Result<(), ApiError> {
    let advice = "only a topic's settings can be changed here; see `tagline settings`";
    (resource_type == TOPIC).then_some(()).ok_or_else(|| ApiError::new(InvalidRequest, advice))
}
