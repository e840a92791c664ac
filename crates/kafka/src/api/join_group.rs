//! JoinGroup: answered once the group's next generation has gathered.
//!
//! A static leader that has restarted is not told to skip its assignment, as version 9 allows. What it
//! assigns shows the coordinator whether the topics' partitions have changed meanwhile.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, MemberIdRequired};
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::{JoinGroupRequest, JoinGroupResponse};

use super::{RequestContext, millis};
use crate::groups::{Admission, Join, MemberMetadata, MemberView};

const NULLABLE_PROTOCOL_VERSION: i16 = 7;

pub async fn serve(call: &RequestContext<'_>, request: JoinGroupRequest) -> JoinGroupResponse {
    let no_protocol = (call.version() < NULLABLE_PROTOCOL_VERSION).then(Default::default);
    let response = JoinGroupResponse::default().with_protocol_name(no_protocol);
    match join(call, &request).await {
        Err(error) => response.with_error_code(error.code()).with_member_id(request.member_id),
        Ok(Admission::Invited(id)) => {
            response.with_error_code(MemberIdRequired.code()).with_member_id(id.into())
        }
        Ok(Admission::Joined(joined)) => {
            let member = |it: MemberView| {
                JoinGroupResponseMember::default()
                    .with_member_id(it.id.into())
                    .with_group_instance_id(it.instance.map(Into::into))
                    .with_metadata(it.metadata)
            };
            response
                .with_generation_id(joined.generation)
                .with_protocol_type(Some(request.protocol_type))
                .with_protocol_name(Some(joined.protocol.into()))
                .with_leader(joined.leader.into())
                .with_member_id(joined.member.into())
                .with_members(joined.members.into_iter().map(member).collect())
        }
    }
}

async fn join(
    call: &RequestContext<'_>,
    request: &JoinGroupRequest,
) -> Result<Admission, ResponseError> {
    let rebalance_timeout_ms = match call.version() {
        0 => request.session_timeout_ms,
        _ => request.rebalance_timeout_ms,
    };
    // Metadata is copied, so that a member does not keep its connection's buffer in memory.
    let protocols = request.protocols.iter();
    let protocols = protocols.map(|it| (it.name.to_string(), Bytes::copy_from_slice(&it.metadata)));
    let join = Join {
        member: request.member_id.to_string(),
        takes_invitation: call.version() >= 4,
        protocol_type: request.protocol_type.to_string(),
        profile: MemberMetadata {
            instance: request.group_instance_id.as_deref().map(String::from),
            client_id: call.header.client_id.as_deref().unwrap_or_default().into(),
            host: format!("/{}", call.caller.address),
            session_timeout: millis(request.session_timeout_ms),
            rebalance_timeout: millis(rebalance_timeout_ms),
            protocols: protocols.collect(),
        },
        user: call.caller.user(),
        account: call.caller.login.as_ref().map(|it| it.shared_account()),
    };
    let coordinator_handle = call.caller.coordinator_handle(&request.group_id)?;
    if call.caller.is_veteran.load(Ordering::Relaxed) && join.member.is_empty() {
        coordinator_handle
            .hastily(|coordinator, now| coordinator.note_veteran(now, &request.group_id))?;
    }
    coordinator_handle
        .eventually(|coordinator, now| coordinator.join(now, &request.group_id, join))
        .await
}
