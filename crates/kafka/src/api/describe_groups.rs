//! DescribeGroups: each group's state and members. One that does not exist is `Dead`, and from
//! version 6 on also an error.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use kafka_protocol::ResponseError::{CoordinatorLoadInProgress, GroupIdNotFound};
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::{DescribeGroupsRequest, DescribeGroupsResponse, GroupId};
use tokio::time::timeout;

use super::{ClientContext, RequestContext, acls};
use crate::groups::{
    CoordinatorHandle, GroupView, MemberView, redact_assignment, redact_subscription,
};
use crate::response_budget::COPY_PATIENCE;

/// At most what a group's description takes, apart from its members.
const OUTLINE_BYTES: usize = 2 << 10;
const NOT_FOUND_VERSION: i16 = 6;

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeGroupsRequest,
) -> DescribeGroupsResponse {
    let names = BTreeSet::from_iter(request.groups);
    let seats = Vec::from_iter(names.iter().map(|name| call.caller.coordinator_handle(name)));
    let size_of = |(name, coordinator_handle): (&GroupId, &Result<Arc<CoordinatorHandle>, _>)| {
        let members =
            coordinator_handle.as_ref().ok()?.hastily(|it, _| it.member_bytes_of(name)).ok()?;
        Some(OUTLINE_BYTES + members)
    };
    let bytes = names.iter().zip(&seats).filter_map(size_of).sum();
    let _turn = call.broker.answers.turn_to_copy(bytes).await;
    let views = names.iter().zip(&seats).map(|(name, coordinator_handle)| {
        coordinator_handle.clone()?.hastily(|coordinator, _| coordinator.describe(name))
    });
    let views = Vec::from_iter(views);

    // Each coordinator is confirmed once, however many of its groups are named.
    let key = |coordinator_handle: &Arc<CoordinatorHandle>| Arc::as_ptr(coordinator_handle).addr();
    let distinct = BTreeMap::from_iter(
        seats
            .iter()
            .flatten()
            .map(|coordinator_handle| (key(coordinator_handle), coordinator_handle)),
    );
    let confirmations =
        Vec::from_iter(distinct.into_iter().map(|(key, coordinator_handle)| async move {
            (
                key,
                timeout(COPY_PATIENCE, coordinator_handle.confirm())
                    .await
                    .unwrap_or(Err(CoordinatorLoadInProgress)),
            )
        }));
    let confirmed = BTreeMap::from_iter(join_all(confirmations).await);

    let groups =
        names.into_iter().zip(seats).zip(views).map(|((name, coordinator_handle), view)| {
            let view = coordinator_handle
                .and_then(|coordinator_handle| confirmed[&key(&coordinator_handle)])
                .and(view);
            let operations = match request.include_authorized_operations {
                true => acls::operations_on_group(call.caller, &name),
                false => acls::NOT_ASKED,
            };
            let described = match view {
                Ok(Some(group)) => describe(redact(call.caller, group)),
                Ok(None) if call.version() < NOT_FOUND_VERSION => dead(),
                Ok(None) => dead()
                    .with_error_code(GroupIdNotFound.code())
                    .with_error_message(Some("there is no such group".into())),
                Err(error) => DescribedGroup::default().with_error_code(error.code()),
            };
            described.with_authorized_operations(operations).with_group_id(name)
        });
    DescribeGroupsResponse::default().with_groups(groups.collect())
}

/// Leaves out the streams that the members read and the caller may not know of.
fn redact(caller: &ClientContext<'_>, mut group: GroupView) -> GroupView {
    let sees_every_stream = caller.may_see("");
    if group.protocol_type == "consumer" && !sees_every_stream {
        for member in &mut group.members {
            member.metadata = redact_subscription(&member.metadata, |it| caller.may_see(it));
            member.assignment = redact_assignment(&member.assignment, |it| caller.may_see(it));
        }
    }
    group
}

fn dead() -> DescribedGroup {
    DescribedGroup::default().with_group_state("Dead".into())
}

fn describe(group: GroupView) -> DescribedGroup {
    let member = |it: MemberView| {
        DescribedGroupMember::default()
            .with_member_id(it.id.into())
            .with_group_instance_id(it.instance.map(Into::into))
            .with_client_id(it.client_id.into())
            .with_client_host(it.host.into())
            .with_member_metadata(it.metadata)
            .with_member_assignment(it.assignment)
    };
    DescribedGroup::default()
        .with_group_state(group.state.into())
        .with_protocol_type(group.protocol_type.into())
        .with_protocol_data(group.protocol.into())
        .with_members(group.members.into_iter().map(member).collect())
}
