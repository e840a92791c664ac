//! AddOffsetsToTxn: opens a transaction's slot on a group's shard, for the notice that will commit its offsets.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{AddOffsetsToTxnRequest, AddOffsetsToTxnResponse};

use super::{RequestContext, code_of};
use crate::groups::{notices_tag, shard_of};

pub async fn serve(
    call: &RequestContext<'_>,
    request: AddOffsetsToTxnRequest,
) -> AddOffsetsToTxnResponse {
    let added = add(call, &request).await.map_err(|error| call.fenced_since(2, error));
    AddOffsetsToTxnResponse::default().with_error_code(code_of(&added))
}

async fn add(
    call: &RequestContext<'_>,
    request: &AddOffsetsToTxnRequest,
) -> Result<(), ResponseError> {
    let holder = call.caller.holder(
        &request.transactional_id,
        *request.producer_id,
        request.producer_epoch,
    )?;
    call.caller.check_group(&request.group_id)?;
    let shard = shard_of(&call.broker.catalog(), &request.group_id);
    call.broker.transactions.add(holder, call.arrival(shard), &[(notices_tag(shard), shard)]).await
}
