//! EndTxn: answered once all of a commit can be read, or all of an abort has been dropped.

use kafka_protocol::ResponseError::TransactionalIdAuthorizationFailed;
use kafka_protocol::messages::{EndTxnRequest, EndTxnResponse};

use super::RequestContext;
use crate::error::CloseReason;
use crate::transactions::TransactionError;

pub async fn serve(
    call: &RequestContext<'_>,
    request: EndTxnRequest,
) -> Result<EndTxnResponse, CloseReason> {
    let code = match end(call, &request).await {
        Ok(()) => 0,
        Err(TransactionError::Code(error)) => call.fenced_since(2, error).code(),
        Err(TransactionError::MayBeLate) => return Err(CloseReason::MayBeLate),
    };
    Ok(EndTxnResponse::default().with_error_code(code))
}

async fn end(call: &RequestContext<'_>, request: &EndTxnRequest) -> Result<(), TransactionError> {
    let holder = call.caller.holder(
        &request.transactional_id,
        *request.producer_id,
        request.producer_epoch,
    )?;
    let transactions = &call.broker.transactions;
    let end = || transactions.end(holder, call.arrival(request.committed), request.committed);
    match end().await {
        // Flink commits what it had checkpointed without initializing, also after its cluster has been secured.
        Err(TransactionError::Code(TransactionalIdAuthorizationFailed))
            if transactions.claim(holder.name, holder.owner).await? == holder.owner =>
        {
            end().await
        }
        outcome => outcome,
    }
}
