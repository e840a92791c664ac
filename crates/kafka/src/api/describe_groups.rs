//! DescribeGroups: each group's state and members. One that does not exist is `Dead`.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::{DescribeGroupsRequest, DescribeGroupsResponse};

use super::Call;
use crate::groups::MemberView;

pub async fn serve(call: &Call<'_>, request: DescribeGroupsRequest) -> DescribeGroupsResponse {
    let mut groups = Vec::new();
    for name in BTreeSet::from_iter(request.groups) {
        let failed = |error: ResponseError| DescribedGroup::default().with_error_code(error.code());
        groups.push(describe(call, &name).await.unwrap_or_else(failed).with_group_id(name));
    }
    DescribeGroupsResponse::default().with_groups(groups)
}

async fn describe(call: &Call<'_>, name: &str) -> Result<DescribedGroup, ResponseError> {
    let seat = call.caller.seat(name)?;
    let Some(group) = seat.surely(|coordinator, _| coordinator.describe(name)).await? else {
        return Ok(DescribedGroup::default().with_group_state("Dead".into()));
    };
    let member = |it: MemberView| {
        DescribedGroupMember::default()
            .with_member_id(it.id.into())
            .with_group_instance_id(it.instance.map(Into::into))
            .with_client_id(it.client_id.into())
            .with_client_host(it.host.into())
            .with_member_metadata(it.metadata)
            .with_member_assignment(it.assignment)
    };
    Ok(DescribedGroup::default()
        .with_group_state(group.state.into())
        .with_protocol_type(group.protocol_type.into())
        .with_protocol_data(group.protocol.into())
        .with_members(group.members.into_iter().map(member).collect()))
}
