//! CreatePartitions. Growing a topic that a running job uses is refused.

use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::{CreatePartitionsRequest, CreatePartitionsResponse};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topics};

pub async fn serve(
    call: &RequestContext<'_>,
    request: CreatePartitionsRequest,
) -> CreatePartitionsResponse {
    let mut results = Vec::new();
    for topic in request.topics {
        let grown = if topic.assignments.is_some_and(|it| !it.is_empty()) {
            Err(topics::placement_is_ours())
        } else {
            let (name, partitions) = (topic.name.to_string(), topic.count.max(0) as u32);
            let edit = Edit::GrowStream { name, partitions };
            topics::edit_or_judge(call, edit, request.validate_only).await
        };
        let (code, message) = ApiError::of(&grown);
        let result = CreatePartitionsTopicResult::default().with_name(topic.name);
        results.push(result.with_error_code(code).with_error_message(message));
    }
    CreatePartitionsResponse::default().with_results(results)
}
