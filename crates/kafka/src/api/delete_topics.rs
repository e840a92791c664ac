//! DeleteTopics, by name or by id. One that a job uses, running or stopped, is refused.

use kafka_protocol::ResponseError::{InvalidRequest, UnknownTopicId, UnknownTopicOrPartition};
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{DeleteTopicsRequest, DeleteTopicsResponse, TopicName};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topics};

pub async fn serve(
    call: &RequestContext<'_>,
    request: DeleteTopicsRequest,
) -> DeleteTopicsResponse {
    let named = request.topic_names.into_iter();
    let named = named.map(|name| DeleteTopicState::default().with_name(Some(name)));
    let mut results = Vec::new();
    for mut topic in named.chain(request.topics) {
        let (code, message) = ApiError::of(&delete(call, &mut topic).await);
        let result =
            DeletableTopicResult::default().with_name(topic.name).with_topic_id(topic.topic_id);
        results.push(result.with_error_code(code).with_error_message(message));
    }
    DeleteTopicsResponse::default().with_responses(results)
}

/// Fills in whichever of the topic's name and id it was not given.
async fn delete(call: &RequestContext<'_>, topic: &mut DeleteTopicState) -> Result<(), ApiError> {
    let (broker, caller) = (call.broker, call.caller);
    match (&topic.name, topic.topic_id.is_nil()) {
        (Some(name), true) => {
            let stream = caller.visible_stream(name);
            topics::edit(caller, Edit::DeleteStream(name.to_string())).await?;
            topic.topic_id = stream.map(|it| broker.topic_id(&it)).unwrap_or_default();
            Ok(())
        }
        (None, false) => {
            let catalog = topics::confirmed_catalog(call).await?;
            let stream = broker.stream_with_id_in(catalog, topic.topic_id);
            let stream = stream.filter(|it| caller.may_see(&it.name)).ok_or(UnknownTopicId)?;
            topic.name = Some(TopicName(stream.name.clone().into()));
            // Until then, the controller cannot be told to spare a new topic of that name.
            let edit = match catalog.format() {
                22.. => Edit::DeleteStreamInSpace((stream.name.clone(), stream.space)),
                _ => Edit::DeleteStream(stream.name.clone()),
            };
            topics::edit(caller, edit).await.map_err(|error| match error.0 {
                UnknownTopicOrPartition => UnknownTopicId.into(),
                _ => error,
            })
        }
        _ => Err(ApiError::new(InvalidRequest, "give either a topic's name or its id")),
    }
}
