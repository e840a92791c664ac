//! InitProducerId: a new id for an idempotent producer, also for one that asks for a new epoch.

use kafka_protocol::ResponseError::{
    CoordinatorLoadInProgress, TransactionalIdAuthorizationFailed,
};
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};

use super::{RequestContext, code_of};

pub async fn serve(
    call: &RequestContext<'_>,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let id = match request.transactional_id {
        Some(_) => Err(TransactionalIdAuthorizationFailed),
        None => {
            call.broker.producer_ids.next(&call.broker.host).await.ok_or(CoordinatorLoadInProgress)
        }
    };
    InitProducerIdResponse::default()
        .with_error_code(code_of(&id))
        .with_producer_id(id.unwrap_or(-1).into())
        .with_producer_epoch(id.map_or(-1, |_| 0))
}
