//! Heartbeat: answered from memory. A wrong "all is well" only delays a member, whose commits are
//! judged by the current coordinator all the same.

use kafka_protocol::ResponseError::CoordinatorLoadInProgress;
use kafka_protocol::messages::{HeartbeatRequest, HeartbeatResponse};

use super::{RequestContext, code_of};
use crate::groups::Identity;

pub async fn serve(call: &RequestContext<'_>, request: HeartbeatRequest) -> HeartbeatResponse {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id,
    };
    let result = call.caller.seat(&request.group_id).and_then(|seat| {
        seat.hastily(|coordinator, now| coordinator.heartbeat(now, &request.group_id, who))?
    });
    // As in Kafka. Some clients take this error for fatal here.
    let result = if result == Err(CoordinatorLoadInProgress) { Ok(()) } else { result };
    HeartbeatResponse::default().with_error_code(code_of(&result))
}
