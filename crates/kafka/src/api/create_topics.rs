//! CreateTopics. A partition has as many replicas as its shard, whatever factor is asked for.

use kafka_protocol::ResponseError::{
    InvalidPartitions, InvalidReplicationFactor, UnknownTopicOrPartition,
};
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::{
    CreatableTopicConfigs, CreatableTopicResult,
};
use kafka_protocol::messages::{CreateTopicsRequest, CreateTopicsResponse};
use tagline_metadata::{Catalog, Change, Edit, Stream};
use uuid::Uuid;

use super::{ApiError, RequestContext, topic_settings, topics};

pub async fn serve(
    call: &RequestContext<'_>,
    request: CreateTopicsRequest,
) -> CreateTopicsResponse {
    let mut results = Vec::new();
    for topic in request.topics {
        let created = create(call, &topic, request.validate_only).await;
        let (code, message) = ApiError::of(&created);
        let result = created.unwrap_or_default().with_name(topic.name);
        results.push(result.with_error_code(code).with_error_message(message));
    }
    CreateTopicsResponse::default().with_topics(results)
}

async fn create(
    call: &RequestContext<'_>,
    topic: &CreatableTopic,
    only_judge: bool,
) -> Result<CreatableTopicResult, ApiError> {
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
    let stream = if only_judge {
        topics::judge(call, edit).await?.into_iter().find_map(|change| match change {
            Change::Stream(stream) => Some(stream),
            _ => None,
        })
    } else {
        topics::edit(call.caller, edit).await?;
        call.broker.catalog().stream(&topic.name).cloned()
    };
    let Some(stream) = stream else {
        // It has been deleted again, or this node is cut off.
        let undescribed = CreatableTopicResult::default();
        return Ok(undescribed.with_topic_config_error_code(UnknownTopicOrPartition.code()));
    };
    let id = if only_judge { Uuid::nil() } else { call.broker.topic_id(&stream) };
    Ok(describe(&stream, &call.broker.catalog()).with_topic_id(id))
}

fn describe(stream: &Stream, catalog: &Catalog) -> CreatableTopicResult {
    let configs = topic_settings::settings(stream, catalog).into_iter().map(|setting| {
        CreatableTopicConfigs::default()
            .with_name(setting.name.into())
            .with_read_only(setting.is_fixed)
            .with_config_source(setting.source())
            .with_value(Some(setting.value.into()))
    });
    CreatableTopicResult::default()
        .with_num_partitions(stream.tags().count() as i32)
        .with_replication_factor(topic_settings::replicas(stream, catalog) as i16)
        .with_configs(Some(configs.collect()))
}
