//! SyncGroup: answered once the leader's assignments are saved, and earlier members' transactions have ended.

use bytes::Bytes;
use kafka_protocol::ResponseError::{
    self, CoordinatorLoadInProgress, InconsistentGroupProtocol, RebalanceInProgress,
};
use kafka_protocol::messages::{SyncGroupRequest, SyncGroupResponse};
use kafka_protocol::protocol::StrBytes;

use super::RequestContext;
use crate::groups::{GroupView, Identity, assigned_partitions, redact_assignment};

pub async fn serve(call: &RequestContext<'_>, request: SyncGroupRequest) -> SyncGroupResponse {
    let response = SyncGroupResponse::default();
    match sync(call, &request).await {
        Ok((group, assignment)) => response
            .with_protocol_type(group.as_ref().map(|it| it.protocol_type.clone().into()))
            .with_protocol_name(group.map(|it| it.protocol.into()))
            .with_assignment(assignment),
        // As in Kafka. The Java client takes this error for fatal here.
        Err(CoordinatorLoadInProgress) => response.with_error_code(RebalanceInProgress.code()),
        Err(error) => response.with_error_code(error.code()),
    }
}

/// Gives the group, for its protocol, and the member's assignment.
async fn sync(
    call: &RequestContext<'_>,
    request: &SyncGroupRequest,
) -> Result<(Option<GroupView>, Bytes), ResponseError> {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id,
    };
    let shares = request.assignments.iter();
    let shares =
        shares.map(|it| (it.member_id.to_string(), Bytes::copy_from_slice(&it.assignment)));
    let shares = shares.collect();
    let coordinator_handle = call.caller.coordinator_handle(&request.group_id)?;
    let name = &request.group_id;
    let group = coordinator_handle.hastily(|coordinator, _| coordinator.outline_for(name, who))?;
    let differs =
        |given: &Option<StrBytes>, own: &str| given.as_deref().is_some_and(|it| it != own);
    if group.as_ref().is_some_and(|it| {
        differs(&request.protocol_type, &it.protocol_type)
            || differs(&request.protocol_name, &it.protocol)
    }) {
        return Err(InconsistentGroupProtocol);
    }
    let assignment =
        coordinator_handle.eventually(|coordinator, now| coordinator.sync(now, name, who, shares));
    let mut assignment = assignment.await?;
    call.broker.offset_settler(&coordinator_handle).await_earlier_members(name, who).await?;
    // Anyone who may use the group can give another member's id.
    let may_see = |topic: &str| call.caller.may_see(topic);
    let is_hidden = |topic: &Bytes| !may_see(&String::from_utf8_lossy(topic));
    if group.as_ref().is_none_or(|it| it.protocol_type == "consumer")
        && assigned_partitions([&assignment].into_iter()).keys().any(is_hidden)
    {
        assignment = redact_assignment(&assignment, may_see);
    }
    Ok((group, assignment))
}
