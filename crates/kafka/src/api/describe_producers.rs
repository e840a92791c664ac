//! DescribeProducers: the producers whose unfinished transactions include each partition. Flink's sink finds
//! the transactions that it has left open by this.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError::NotLeaderOrFollower;
use kafka_protocol::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use kafka_protocol::messages::{DescribeProducersRequest, DescribeProducersResponse};
use tagline_log::MAX_OPERATION_TAGS;
use tagline_log::transaction::{SlotFilter, StagedTag};

use super::{RequestContext, code_of};
use crate::broker::tag_of;
use crate::transactions::{are_served, id_and_epoch};

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeProducersRequest,
) -> DescribeProducersResponse {
    let (catalog, mut tags, mut by_shard) =
        (call.broker.catalog(), Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for topic in &request.topics {
        let stream = call.caller.visible_stream(&topic.name);
        tags.extend(topic.partition_indexes.iter().map(|&partition| tag_of(&stream, partition)));
    }
    tags.iter()
        .flatten()
        .for_each(|&tag| _ = by_shard.entry(catalog.home(tag)).or_default().insert(tag));
    let (_turn, mut found) = (call.broker.answers.turn_to_copy(usize::MAX).await, BTreeMap::new());
    for (shard, tags) in
        by_shard.into_iter().filter(|it| are_served(&catalog) && call.broker.leads(it.0))
    {
        for lot in Vec::from_iter(tags).chunks(MAX_OPERATION_TAGS) {
            let Some(staged) =
                call.broker.transactions.staged(shard, SlotFilter::Tags(lot.into())).await
            else {
                break;
            };
            found.extend(lot.iter().map(|&tag| (tag, Vec::new())));
            staged
                .into_iter()
                .for_each(|it| found.entry(it.tag).or_default().push(producer_state(it)));
        }
    }

    let mut tags = tags.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partition_indexes.iter().zip(&mut tags).map(|(&partition, tag)| {
            // A partition that is named again gets no second copy.
            let producers = tag
                .and_then(|tag| found.get_mut(&tag).map(std::mem::take).ok_or(NotLeaderOrFollower));
            PartitionResponse::default()
                .with_partition_index(partition)
                .with_error_code(code_of(&producers))
                .with_error_message(None)
                .with_active_producers(producers.unwrap_or_default())
        });
        TopicResponse::default().with_partitions(answers.collect()).with_name(topic.name)
    });
    DescribeProducersResponse::default().with_topics(topics.collect())
}

fn producer_state(staged: StagedTag) -> ProducerState {
    let (id, epoch) = id_and_epoch(staged.id.producer);
    ProducerState::default()
        .with_producer_id(id.into())
        .with_producer_epoch(epoch.into())
        .with_last_sequence(-1)
        .with_last_timestamp(-1)
        .with_coordinator_epoch(-1)
        .with_current_txn_start_offset(staged.first_offset as i64)
}
