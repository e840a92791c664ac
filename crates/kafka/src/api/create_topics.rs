//! CreateTopics. A partition has as many replicas as its shard, whatever factor is asked for.

use kafka_protocol::ResponseError::{InvalidPartitions, InvalidReplicationFactor};
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::{CreateTopicsRequest, CreateTopicsResponse};
use tagline_control::{Edit, Retention};

use super::{Call, Complaint, topics};

pub async fn serve(call: &Call<'_>, request: CreateTopicsRequest) -> CreateTopicsResponse {
    let mut results = Vec::new();
    for topic in request.topics {
        let created =
            async { topics::edit(call.caller, edit(&topic)?, request.validate_only).await };
        let (code, message) = Complaint::of(&created.await);
        let result = CreatableTopicResult::default().with_name(topic.name);
        results.push(result.with_error_code(code).with_error_message(message));
    }
    CreateTopicsResponse::default().with_topics(results)
}

fn edit(topic: &CreatableTopic) -> Result<Edit, Complaint> {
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
    let mut retention = Retention::DEFAULT;
    for config in &topic.configs {
        topics::set(&mut retention, &config.name, config.value.as_deref())?;
    }
    Ok(Edit::CreateStream { name: topic.name.to_string(), partitions, retention })
}
