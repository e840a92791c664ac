//! DeleteTopics. One that a job uses, running or stopped, is refused.

use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{DeleteTopicsRequest, DeleteTopicsResponse};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topics};

pub async fn serve(
    call: &RequestContext<'_>,
    request: DeleteTopicsRequest,
) -> DeleteTopicsResponse {
    let mut results = Vec::new();
    for name in request.topic_names {
        let deleted = topics::edit(call.caller, Edit::DeleteStream(name.to_string())).await;
        let (code, message) = ApiError::of(&deleted);
        let result = DeletableTopicResult::default().with_name(Some(name));
        results.push(result.with_error_code(code).with_error_message(message));
    }
    DeleteTopicsResponse::default().with_responses(results)
}
