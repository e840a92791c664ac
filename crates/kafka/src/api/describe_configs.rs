//! DescribeConfigs: a topic's settings. Other resources have none.

use std::collections::BTreeSet;

use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::{DescribeConfigsRequest, DescribeConfigsResponse};

use super::topics::{self, Setting};
use super::{ApiError, RequestContext};

/// Where a value comes from, in Kafka's numbering.
const SET_ON_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeConfigsRequest,
) -> DescribeConfigsResponse {
    // Each is answered once, so that a small request cannot ask for a huge answer.
    let mut seen = BTreeSet::new();
    let mut resources = request.resources;
    resources.retain(|it| seen.insert((it.resource_type, it.resource_name.clone())));
    let results = resources.into_iter().map(|resource| {
        let settings = settings(call, &resource);
        let (code, message) = ApiError::of(&settings);
        let configs = settings.into_iter().flatten().map(|setting| {
            DescribeConfigsResourceResult::default()
                .with_name(setting.name.into())
                .with_value(Some(setting.value.into()))
                .with_read_only(setting.is_fixed)
                .with_config_source(if setting.is_default { DEFAULT } else { SET_ON_TOPIC })
        });
        DescribeConfigsResult::default()
            .with_error_code(code)
            .with_error_message(message)
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name)
            .with_configs(configs.collect())
    });
    DescribeConfigsResponse::default().with_results(results.collect())
}

fn settings(
    call: &RequestContext<'_>,
    resource: &DescribeConfigsResource,
) -> Result<Vec<Setting>, ApiError> {
    if resource.resource_type != topics::TOPIC {
        return Ok(Vec::new());
    }
    let name = &resource.resource_name;
    let stream = call.caller.visible_stream(name)?;
    let mut settings = topics::settings(&stream, &call.caller.door.catalog());
    if let Some(keys) = resource.configuration_keys.as_ref().filter(|keys| !keys.is_empty()) {
        settings.retain(|setting| keys.iter().any(|key| key == setting.name));
    }
    Ok(settings)
}
