//! AlterConfigs: gives a topic the settings that it names, and the defaults for all others.

use kafka_protocol::messages::alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{AlterConfigsRequest, AlterConfigsResponse};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topic_settings, topics};

pub async fn serve(
    call: &RequestContext<'_>,
    request: AlterConfigsRequest,
) -> AlterConfigsResponse {
    let mut results = Vec::new();
    for resource in request.resources {
        let (code, message) = ApiError::of(&alter(call, &resource, request.validate_only).await);
        let result = AlterConfigsResourceResponse::default()
            .with_error_code(code)
            .with_error_message(message)
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name);
        results.push(result);
    }
    AlterConfigsResponse::default().with_responses(results)
}

async fn alter(
    call: &RequestContext<'_>,
    resource: &AlterConfigsResource,
    only_judge: bool,
) -> Result<(), ApiError> {
    topics::check_is_alterable(resource.resource_type)?;
    let mut limits = topic_settings::defaults();
    for config in &resource.configs {
        limits.extend(topic_settings::limits(&config.name, config.value.as_deref())?);
    }
    let edit = Edit::LimitStream(resource.resource_name.to_string(), limits);
    topics::edit_or_judge(call, edit, only_judge).await
}
