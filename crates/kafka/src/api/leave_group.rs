//! LeaveGroup: of one member before version 3, and of a list since.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{LeaveGroupRequest, LeaveGroupResponse};

use super::{RequestContext, code_of};
use crate::groups::MAX_MEMBERS;

pub async fn serve(call: &RequestContext<'_>, request: LeaveGroupRequest) -> LeaveGroupResponse {
    let is_single = call.version() < 3;
    let members = match is_single {
        true => vec![MemberIdentity::default().with_member_id(request.member_id)],
        false => request.members,
    };
    let response = LeaveGroupResponse::default();
    match leave(call, &request.group_id, members).await {
        Err(error) => response.with_error_code(error.code()),
        Ok(members) if is_single => response.with_error_code(members[0].error_code),
        Ok(members) => response.with_members(members),
    }
}

async fn leave(
    call: &RequestContext<'_>,
    group: &str,
    members: Vec<MemberIdentity>,
) -> Result<Vec<MemberResponse>, ResponseError> {
    // Each is looked for among all the group's members.
    if members.len() > MAX_MEMBERS {
        return Err(ResponseError::InvalidRequest);
    }
    let coordinator_handle = call.caller.coordinator_handle(group)?;
    coordinator_handle
        .surely(|coordinator, now| {
            let leave = |it: MemberIdentity| {
                let left =
                    coordinator.leave(now, group, &it.member_id, it.group_instance_id.as_deref());
                MemberResponse::default()
                    .with_error_code(code_of(&left))
                    .with_member_id(it.member_id)
                    .with_group_instance_id(it.group_instance_id)
            };
            members.into_iter().map(leave).collect()
        })
        .await
}
