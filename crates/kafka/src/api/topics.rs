//! What the APIs that administer topics share: edits of the catalog.

use kafka_protocol::ResponseError::*;
use tagline_metadata::{AdminError, Edit, Rejection, Right};

use super::{ApiError, ClientContext};

/// The resource type by which requests about configs name a topic.
pub const TOPIC: i8 = 2;

/// Makes an edit, or only judges it. Once made, it shows in this node's metadata.
pub async fn edit(
    caller: &ClientContext<'_>,
    edit: Edit,
    only_judge: bool,
) -> Result<(), ApiError> {
    // A request can have many of these, and one that is refused or only judged waits for nothing.
    tokio::task::yield_now().await;
    if !caller.may(Right::Admin, edit.stream().unwrap_or_default()) {
        return Err(TopicAuthorizationFailed.into());
    }
    let broker = caller.broker;
    if only_judge {
        return broker.catalog().judge(&edit).map(drop).map_err(rejected);
    }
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
