//! InitProducerId: a new id for an idempotent producer, also for one that asks for a new epoch. A transactional
//! one is answered once the last holder of its name has been fenced, and that one's transaction settled.

use kafka_protocol::ResponseError::{
    self, CoordinatorLoadInProgress, InvalidTransactionTimeout, TransactionalIdAuthorizationFailed,
};
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};
use tagline_log::transaction::MAX_TIMEOUT_MS;
use tagline_metadata::Right;

use super::{RequestContext, code_of};
use crate::FIRST_SOURCE;
use crate::transactions::{id_and_epoch, producer};

pub async fn serve(
    call: &RequestContext<'_>,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let given = match &request.transactional_id {
        Some(name) => {
            register(call, name, &request).await.map_err(|error| call.fenced_since(4, error))
        }
        None => fresh_id(call).await.map(|id| (id, 0)),
    };
    let (id, epoch) = given.unwrap_or((-1, -1));
    InitProducerIdResponse::default()
        .with_error_code(code_of(&given))
        .with_producer_id(id.into())
        .with_producer_epoch(epoch)
}

async fn fresh_id(call: &RequestContext<'_>) -> Result<i64, ResponseError> {
    call.broker.producer_ids.next(&call.broker.host).await.ok_or(CoordinatorLoadInProgress)
}

async fn register(
    call: &RequestContext<'_>,
    name: &str,
    request: &InitProducerIdRequest,
) -> Result<(i64, i16), ResponseError> {
    call.caller.check_transactional_id(name).map_err(|error| error.0)?;
    let timeout_ms = u32::try_from(request.transaction_timeout_ms).unwrap_or(0);
    if !(1..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
        return Err(InvalidTransactionTimeout);
    }
    let (source, renews) = (
        FIRST_SOURCE + fresh_id(call).await? as u64,
        producer(*request.producer_id, request.producer_epoch),
    );
    let (transactions, user) = (&call.broker.transactions, call.caller.user());
    let register = |owner| {
        transactions.register((name, owner), source, timeout_ms, renews, call.arrival(renews))
    };
    let holder = match register(user).await {
        // An administrator may fence another user's id, as `forceTerminateTransaction` does. It stays that user's.
        Err(TransactionalIdAuthorizationFailed) => match transactions.claim(name, user).await? {
            owner if owner == user || call.caller.may(Right::Admin, name) => register(owner).await,
            _ => Err(TransactionalIdAuthorizationFailed),
        },
        holder => holder,
    };
    holder.map(id_and_epoch)
}
