//! ListGroups: the groups that this node coordinates. Clients ask every node.

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{GroupId, ListGroupsRequest, ListGroupsResponse};

use super::{Call, code_of};
use crate::Door;
use crate::groups::GroupView;

pub async fn serve(call: &Call<'_>, request: ListGroupsRequest) -> ListGroupsResponse {
    let groups = list(call.door).await.map_err(|_| CoordinatorLoadInProgress);
    let code = code_of(&groups);
    let states = request.states_filter;
    let listed = groups.into_iter().flatten().filter_map(|(name, group)| {
        let is_wanted =
            states.is_empty() || states.iter().any(|it| it.eq_ignore_ascii_case(group.state));
        (is_wanted && call.caller.check_group(&name).is_ok()).then(|| {
            ListedGroup::default()
                .with_group_id(GroupId(name.into()))
                .with_protocol_type(group.protocol_type.into())
                .with_group_state(group.state.into())
        })
    });
    ListGroupsResponse::default().with_error_code(code).with_groups(listed.collect())
}

async fn list(door: &Door) -> Result<Vec<(String, GroupView)>, ResponseError> {
    let mut groups = Vec::new();
    for shard in door.catalog().data_shards() {
        if door.leads(shard) {
            let seat = door.seats.of_shard(shard)?;
            groups.extend(seat.surely(|coordinator, _| coordinator.list()).await?);
        }
    }
    Ok(groups)
}
