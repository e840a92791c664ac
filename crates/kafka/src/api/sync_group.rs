//! SyncGroup: answered once the leader's assignments are saved.

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress, RebalanceInProgress};
use kafka_protocol::messages::{SyncGroupRequest, SyncGroupResponse};

use super::{RequestContext, code_of};
use crate::groups::Identity;

pub async fn serve(call: &RequestContext<'_>, request: SyncGroupRequest) -> SyncGroupResponse {
    let assignment = sync(call, &request).await.map_err(|error| match error {
        // As in Kafka. The Java client takes this error for fatal here.
        CoordinatorLoadInProgress => RebalanceInProgress,
        _ => error,
    });
    SyncGroupResponse::default()
        .with_error_code(code_of(&assignment))
        .with_assignment(assignment.unwrap_or_default())
}

async fn sync(
    call: &RequestContext<'_>,
    request: &SyncGroupRequest,
) -> Result<Bytes, ResponseError> {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id,
    };
    let shares = request.assignments.iter();
    let shares =
        shares.map(|it| (it.member_id.to_string(), Bytes::copy_from_slice(&it.assignment)));
    let shares = shares.collect();
    let seat = call.caller.seat(&request.group_id)?;
    seat.eventually(|coordinator, now| coordinator.sync(now, &request.group_id, who, shares)).await
}
