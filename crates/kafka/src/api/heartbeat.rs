//! Heartbeat: answered from memory. A wrong "all is well" only delays a member, whose commits are
//! judged by the current coordinator all the same.

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress};
use kafka_protocol::messages::{HeartbeatRequest, HeartbeatResponse};

use super::{RequestContext, code_of};
use crate::groups::Identity;

pub async fn serve(call: &RequestContext<'_>, request: HeartbeatRequest) -> HeartbeatResponse {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id,
    };
    let result = beat(call, &request.group_id, who).await;
    // As in Kafka. Some clients take this error for fatal here.
    let result = if result == Err(CoordinatorLoadInProgress) { Ok(()) } else { result };
    HeartbeatResponse::default().with_error_code(code_of(&result))
}

async fn beat(
    call: &RequestContext<'_>,
    group: &str,
    who: Identity<'_>,
) -> Result<(), ResponseError> {
    let coordinator_handle = call.caller.coordinator_handle(group)?;
    let result =
        coordinator_handle.hastily(|coordinator, now| coordinator.heartbeat(now, group, who))?;
    // The member is about to drop the id that shows this, so the next coordinator could not tell.
    if result.is_err()
        && coordinator_handle.hastily(|coordinator, _| coordinator.may_have_lost_offsets(group))?
    {
        coordinator_handle.confirm().await?;
    }
    result
}
