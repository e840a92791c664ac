//! IncrementalAlterConfigs: changes those of a topic's settings that it names, all or none.

use kafka_protocol::ResponseError::{InvalidConfig, InvalidRequest};
use kafka_protocol::messages::incremental_alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    IncrementalAlterConfigsRequest as Request, IncrementalAlterConfigsResponse as Response,
};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topics};

const SET: i8 = 0;
const DELETE: i8 = 1;

pub async fn serve(call: &RequestContext<'_>, request: Request) -> Response {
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
    Response::default().with_responses(results)
}

async fn alter(
    call: &RequestContext<'_>,
    resource: &AlterConfigsResource,
    only_judge: bool,
) -> Result<(), ApiError> {
    if resource.resource_type != topics::TOPIC {
        return Err(ApiError::new(InvalidRequest, "only topics have settings"));
    }
    let mut limits = Vec::new();
    for config in &resource.configs {
        let value = match config.config_operation {
            SET => config.value.as_deref(),
            DELETE => None,
            _ => return Err(ApiError::new(InvalidConfig, "no setting is a list")),
        };
        limits.extend(topics::limit(&config.name, value)?);
    }
    let edit = Edit::LimitStream(resource.resource_name.to_string(), limits);
    topics::edit(call.caller, edit, only_judge).await
}
