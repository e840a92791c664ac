//! ListGroups: the groups that this node coordinates. Clients ask every node.

use std::collections::HashSet;

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{GroupId, ListGroupsRequest, ListGroupsResponse};
use tokio::time::timeout;

use super::{RequestContext, code_of};
use crate::Broker;
use crate::groups::GroupView;
use crate::response_budget::COPY_PATIENCE;

/// The type of every group here.
const CLASSIC: &str = "classic";

pub async fn serve(call: &RequestContext<'_>, request: ListGroupsRequest) -> ListGroupsResponse {
    let _turn = call.broker.answers.turn_to_copy(usize::MAX).await;
    let groups = timeout(COPY_PATIENCE, list(call.broker)).await.ok().and_then(Result::ok);
    let groups = groups.ok_or(CoordinatorLoadInProgress);
    let code = code_of(&groups);
    // The filter can be as long as the client likes, so it is not searched for each group.
    let states = HashSet::<_>::from_iter(request.states_filter.iter().map(|it| it.to_lowercase()));
    let types = &request.types_filter;
    let wants_classic = types.is_empty() || types.iter().any(|it| it.eq_ignore_ascii_case(CLASSIC));
    let listed =
        groups.into_iter().filter(|_| wants_classic).flatten().filter_map(|(name, group)| {
            let is_wanted = states.is_empty() || states.contains(&group.state.to_lowercase());
            (is_wanted && call.caller.check_group(&name).is_ok()).then(|| {
                ListedGroup::default()
                    .with_group_id(GroupId(name.into()))
                    .with_protocol_type(group.protocol_type.into())
                    .with_group_state(group.state.into())
                    .with_group_type(CLASSIC.into())
            })
        });
    ListGroupsResponse::default().with_error_code(code).with_groups(listed.collect())
}

async fn list(broker: &Broker) -> Result<Vec<(String, GroupView)>, ResponseError> {
    let mut groups = Vec::new();
    for shard in broker.catalog().data_shards() {
        if broker.leads(shard) {
            let coordinator_handle = broker.coordinators.of_shard(shard)?;
            groups.extend(coordinator_handle.surely(|coordinator, _| coordinator.list()).await?);
        }
    }
    Ok(groups)
}
