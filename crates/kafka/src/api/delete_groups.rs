//! DeleteGroups: forgets groups that have no members, and their offsets.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::{DeleteGroupsRequest, DeleteGroupsResponse};

use super::{RequestContext, code_of};

pub async fn serve(
    call: &RequestContext<'_>,
    request: DeleteGroupsRequest,
) -> DeleteGroupsResponse {
    let mut results = Vec::new();
    for name in request.groups_names {
        let code = code_of(&delete(call, &name).await);
        results.push(DeletableGroupResult::default().with_group_id(name).with_error_code(code));
    }
    DeleteGroupsResponse::default().with_results(results)
}

async fn delete(call: &RequestContext<'_>, name: &str) -> Result<(), ResponseError> {
    let coordinator_handle = call.caller.settled_coordinator(name).await?;
    coordinator_handle.surely(|coordinator, now| coordinator.delete(now, name)).await?
}
