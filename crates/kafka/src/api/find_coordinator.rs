//! FindCoordinator: the leader of the group's shard.

use kafka_protocol::ResponseError::{CoordinatorNotAvailable, TransactionalIdAuthorizationFailed};
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use kafka_protocol::messages::{FindCoordinatorRequest, FindCoordinatorResponse};
use tagline_batch::BatchError;

use super::{ApiError, RequestContext, metadata};
use crate::{Broker, groups, leader_cache};

const GROUP: i8 = 0;

pub async fn serve(
    call: &RequestContext<'_>,
    request: FindCoordinatorRequest,
) -> FindCoordinatorResponse {
    let found = match request.key_type {
        GROUP => match call.caller.check_group(&request.key) {
            Ok(()) => find(call.door, &request.key).await.ok_or(CoordinatorNotAvailable.into()),
            Err(error) => Err(error.into()),
        },
        // With any other error here, librdkafka would keep asking.
        _ => Err(ApiError::new(TransactionalIdAuthorizationFailed, BatchError::Transactional)),
    };
    let (code, message) = ApiError::of(&found);
    let nobody = || MetadataResponseBroker::default().with_node_id((-1).into()).with_port(-1);
    let broker = found.unwrap_or_else(|_| nobody());
    FindCoordinatorResponse::default()
        .with_error_code(code)
        .with_error_message(message)
        .with_node_id(broker.node_id)
        .with_host(broker.host)
        .with_port(broker.port)
}

async fn find(door: &Broker, group: &str) -> Option<MetadataResponseBroker> {
    let catalog = door.catalog();
    let shard = groups::shard_of(&catalog, group);
    let leader = door.scout.leaders(&[shard], leader_cache::WAIT).await.remove(&shard)?.node;
    Some(metadata::broker(leader, catalog.nodes.get(&leader)?))
}
