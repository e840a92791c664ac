//! CreateTopics. A partition has as many replicas as its shard, whatever factor is asked for.

use kafka_protocol::ResponseError::{InvalidPartitions, InvalidReplicationFactor};
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::{CreateTopicsRequest, CreateTopicsResponse};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topic_settings, topics};

pub async fn serve(
    call: &RequestContext<'_>,
    request: CreateTopicsRequest,
) -> CreateTopicsResponse {
    let mut results = Vec::new();
    for topic in request.topics {
        let (code, message) = ApiError::of(&create(call, &topic, request.validate_only).await);
        let result = CreatableTopicResult::default().with_name(topic.name);
        results.push(result.with_error_code(code).with_error_message(message));
    }
    CreateTopicsResponse::default().with_topics(results)
}

async fn create(
    call: &RequestContext<'_>,
    topic: &CreatableTopic,
    only_judge: bool,
) -> Result<(), ApiError> {
    if !topic.assignments.is_empty() {
        return Err(topics::placement_is_ours());
    }
    if !matches!(topic.replication_factor, -1 | 1..) {
        return Err(InvalidReplicationFactor.into());
    }
    let partitions = match topic.num_partitions {
        -1 => None,
        count => Some(count.try_into().map_err(|_| InvalidPartitions)?),
    };
    let mut limits = Vec::new();
    for config in &topic.configs {
        limits.extend(topic_settings::limits(&config.name, config.value.as_deref())?);
    }
    let edit = Edit::CreateStream { name: topic.name.to_string(), partitions, limits };
    topics::edit_or_judge(call, edit, only_judge).await
}
