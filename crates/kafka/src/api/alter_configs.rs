//! IncrementalAlterConfigs: changes a topic's settings.

use kafka_protocol::ResponseError::{InvalidConfig, InvalidRequest};
use kafka_protocol::messages::incremental_alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    IncrementalAlterConfigsRequest as Request, IncrementalAlterConfigsResponse as Response,
};
use tagline_control::{Edit, Right};

use super::topics::{self, Config};
use super::{Call, Complaint};

const SET: i8 = 0;
const DELETE: i8 = 1;

pub async fn serve(call: &Call<'_>, request: Request) -> Response {
    let mut results = Vec::new();
    for resource in request.resources {
        let (code, message) = Complaint::of(&alter(call, &resource, request.validate_only).await);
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
    call: &Call<'_>,
    resource: &AlterConfigsResource,
    only_judge: bool,
) -> Result<(), Complaint> {
    if resource.resource_type != topics::TOPIC {
        return Err(Complaint::new(InvalidRequest, "only topics have settings"));
    }
    let name = resource.resource_name.to_string();
    let before = Config::from(&*call.caller.stream(Right::Admin, &name)?);
    let mut after = before;
    for config in &resource.configs {
        let value = match config.config_operation {
            SET => config.value.as_deref(),
            DELETE => None,
            _ => return Err(Complaint::new(InvalidConfig, "no setting is a list")),
        };
        topics::set(&mut after, &config.name, value)?;
    }
    if after.max_batch_bytes != before.max_batch_bytes {
        let edit = Edit::LimitBatches(name.clone(), after.max_batch_bytes);
        topics::edit(call.caller, edit, only_judge).await?;
    }
    topics::edit(call.caller, Edit::SetRetention(name, after.retention), only_judge).await
}
