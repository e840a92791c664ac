//! AddPartitionsToTxn: opens a transaction's slots on the partitions' shards. Later versions are for brokers only.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError::{self, OperationNotAttempted};
use kafka_protocol::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use kafka_protocol::messages::{AddPartitionsToTxnRequest, AddPartitionsToTxnResponse};
use tagline_log::Tag;
use tagline_metadata::Right;

use super::{RequestContext, code_of};
use crate::broker::tag_of;

pub async fn serve(
    call: &RequestContext<'_>,
    request: AddPartitionsToTxnRequest,
) -> AddPartitionsToTxnResponse {
    let mut tags = Vec::new();
    for topic in &request.v3_and_below_topics {
        let stream = call.caller.stream(Right::Write, &topic.name);
        tags.extend(topic.partitions.iter().map(|&partition| tag_of(&stream, partition)));
    }
    // As in Kafka, it adds all or none.
    let added = match tags.iter().copied().collect() {
        Ok(tags) => add(call, &request, tags).await.map_err(|error| call.fenced_since(2, error)),
        Err(_) => Err(OperationNotAttempted),
    };
    let mut tags = tags.into_iter();
    let topics = request.v3_and_below_topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut tags).map(|(&partition, tag)| {
            AddPartitionsToTxnPartitionResult::default()
                .with_partition_index(partition)
                .with_partition_error_code(code_of(&tag.and(added)))
        });
        AddPartitionsToTxnTopicResult::default()
            .with_results_by_partition(answers.collect())
            .with_name(topic.name)
    });
    AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(topics.collect())
}

async fn add(
    call: &RequestContext<'_>,
    request: &AddPartitionsToTxnRequest,
    tags: Vec<Tag>,
) -> Result<(), ResponseError> {
    let (id, epoch) = (*request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
    let holder = call.caller.holder(&request.v3_and_below_transactional_id, id, epoch)?;
    let catalog = call.broker.catalog();
    let tags = Vec::from_iter(tags.into_iter().map(|tag| (tag, catalog.home(tag))));
    // Sarama names the partitions in another order at each try.
    call.broker.transactions.add(holder, call.arrival(BTreeSet::from_iter(&tags)), &tags).await
}
