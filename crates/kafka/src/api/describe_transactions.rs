//! DescribeTransactions: each id's producer and state, and the partitions of its unfinished transaction.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_transactions_response::{TopicData, TransactionState};
use kafka_protocol::messages::{
    DescribeTransactionsRequest, DescribeTransactionsResponse, TopicName,
};

use super::RequestContext;
use crate::transactions::{id_and_epoch, state_name};

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeTransactionsRequest,
) -> DescribeTransactionsResponse {
    let mut states = Vec::new();
    for name in BTreeSet::from_iter(request.transactional_ids) {
        let refusal =
            |error: ResponseError| TransactionState::default().with_error_code(error.code());
        states
            .push(describe(call, &name).await.unwrap_or_else(refusal).with_transactional_id(name));
    }
    DescribeTransactionsResponse::default().with_transaction_states(states)
}

async fn describe(
    call: &RequestContext<'_>,
    name: &str,
) -> Result<TransactionState, ResponseError> {
    call.caller.check_transactional_id(name).map_err(|error| error.0)?;
    let (state, staged) = call.broker.transactions.describe(name).await?;
    let (catalog, mut topics) = (call.broker.catalog(), BTreeMap::<_, BTreeSet<_>>::new());
    for tag in staged.iter().map(|it| it.tag) {
        if let Some(stream) =
            catalog.stream_in(tag.space()).filter(|it| call.caller.may_see(&it.name))
        {
            topics.entry(stream.name.clone()).or_default().insert(tag.index() as i32);
        }
    }
    let topic = |(name, partitions): (String, BTreeSet<i32>)| {
        TopicData::default()
            .with_topic(TopicName(name.into()))
            .with_partitions(partitions.into_iter().collect())
    };
    let (id, epoch) = id_and_epoch(state.holder);
    Ok(TransactionState::default()
        .with_transaction_state(state_name(&state).into())
        .with_transaction_timeout_ms(state.timeout_ms as i32)
        .with_transaction_start_time_ms(state.unfinished().map_or(-1, |it| it.opened_ms as i64))
        .with_producer_id(id.into())
        .with_producer_epoch(epoch)
        .with_topics(topics.into_iter().map(topic).collect()))
}
