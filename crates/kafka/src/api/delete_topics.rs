//! DeleteTopics. One that a job uses, running or stopped, is refused.

use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{DeleteTopicsRequest, DeleteTopicsResponse};
use tagline_control::Edit;

use super::{Call, Complaint, topics};

pub async fn serve(call: &Call<'_>, request: DeleteTopicsRequest) -> DeleteTopicsResponse {
    let mut results = Vec::new();
    for name in request.topic_names {
        let deleted = topics::edit(call.caller, Edit::DeleteStream(name.to_string()), false).await;
        let (code, message) = Complaint::of(&deleted);
        let result = DeletableTopicResult::default().with_name(Some(name));
        results.push(result.with_error_code(code).with_error_message(message));
    }
    DeleteTopicsResponse::default().with_responses(results)
}
