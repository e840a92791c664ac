//! FindCoordinator: the leader of the shard that has the group or the transactional id.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use kafka_protocol::ResponseError::{CoordinatorNotAvailable, InvalidRequest};
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use kafka_protocol::messages::{FindCoordinatorRequest, FindCoordinatorResponse};

use super::{ApiError, RequestContext, metadata};
use crate::{Broker, groups, leader_cache};

const GROUP: i8 = 0;
const TRANSACTION: i8 = 1;

pub async fn serve(
    call: &RequestContext<'_>,
    request: FindCoordinatorRequest,
) -> FindCoordinatorResponse {
    let is_batched = call.version() >= 4;
    let keys = if is_batched { request.coordinator_keys } else { vec![request.key] };
    let (catalog, mut leaders, mut coordinators) =
        (call.broker.catalog(), BTreeMap::new(), Vec::new());
    for key in keys {
        let allowed = match request.key_type {
            GROUP => call.caller.check_group(&key).map_err(ApiError::from),
            TRANSACTION => call.caller.check_transactional_id(&key),
            _ => Err(ApiError(InvalidRequest, Some("Tagline has no share groups".into()))),
        };
        let found = match allowed {
            Ok(()) => {
                let leader = match leaders.entry(groups::shard_of(&catalog, &key)) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(unknown) => unknown.insert(find(call.broker, &key).await),
                };
                leader.clone().ok_or(CoordinatorNotAvailable.into())
            }
            Err(error) => Err(error),
        };
        let (code, message) = ApiError::of(&found);
        let nobody = || MetadataResponseBroker::default().with_node_id((-1).into()).with_port(-1);
        let broker = found.unwrap_or_else(|_| nobody());
        let coordinator =
            Coordinator::default().with_key(key).with_error_code(code).with_error_message(message);
        coordinators.push(
            coordinator.with_node_id(broker.node_id).with_host(broker.host).with_port(broker.port),
        );
    }
    let Some(only) = coordinators.pop_if(|_| !is_batched) else {
        return FindCoordinatorResponse::default().with_coordinators(coordinators);
    };
    FindCoordinatorResponse::default()
        .with_error_code(only.error_code)
        .with_error_message(only.error_message)
        .with_node_id(only.node_id)
        .with_host(only.host)
        .with_port(only.port)
}

async fn find(broker: &Broker, group: &str) -> Option<MetadataResponseBroker> {
    let catalog = broker.catalog();
    let shard = groups::shard_of(&catalog, group);
    let leader = broker.leaders.leaders(&[shard], leader_cache::WAIT).await.remove(&shard)?.node;
    Some(metadata::describe_broker(leader, catalog.nodes.get(&leader)?))
}
