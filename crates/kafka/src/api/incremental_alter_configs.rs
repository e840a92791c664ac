//! IncrementalAlterConfigs: changes those of a topic's settings that it names, all or none.

use kafka_protocol::ResponseError::InvalidConfig;
use kafka_protocol::messages::incremental_alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    IncrementalAlterConfigsRequest as Request, IncrementalAlterConfigsResponse as Response,
};
use tagline_metadata::Edit;

use super::{ApiError, RequestContext, topic_settings, topics};

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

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
    topics::check_is_alterable(resource.resource_type)?;
    let mut limits = Vec::new();
    for config in &resource.configs {
        let value = match config.config_operation {
            SET => config.value.as_deref().map(str::to_owned),
            DELETE => None,
            operation @ (APPEND | SUBTRACT) if &*config.name == topic_settings::CLEANUP_POLICY => {
                let stream = topics::confirmed_stream(call, &resource.resource_name).await?;
                let given = config.value.as_deref().unwrap_or_default().split(',').map(str::trim);
                let others = stream
                    .cleanup
                    .policy
                    .name()
                    .split(',')
                    .filter(|&word| given.clone().all(|it| it != word));
                Some(
                    Vec::from_iter(others.chain(given.clone().filter(|_| operation == APPEND)))
                        .join(","),
                )
            }
            _ => return Err(ApiError::new(InvalidConfig, "only cleanup.policy is a list")),
        };
        limits.extend(topic_settings::limits(&config.name, value.as_deref())?);
    }
    let edit = Edit::LimitStream(resource.resource_name.to_string(), limits);
    topics::edit_or_judge(call, edit, only_judge).await
}
