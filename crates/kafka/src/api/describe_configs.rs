//! DescribeConfigs: a topic's or a broker's settings. Other resources have none.

use std::collections::BTreeSet;

use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::{DescribeConfigsRequest, DescribeConfigsResponse};

use super::topic_settings::{self, Setting};
use super::{ApiError, RequestContext, topics};

const BROKER: i8 = 4;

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
    let mut results = Vec::new();
    for resource in resources {
        let settings = settings(call, &resource).await;
        let (code, message) = ApiError::of(&settings);
        let keys = resource.configuration_keys.unwrap_or_default();
        let is_wanted = |it: &Setting| keys.is_empty() || keys.iter().any(|key| key == it.name);
        let configs = settings.into_iter().flatten().filter(is_wanted).map(|setting| {
            DescribeConfigsResourceResult::default()
                .with_name(setting.name.into())
                .with_value(Some(setting.value.into()))
                .with_read_only(setting.is_fixed)
                .with_config_source(if setting.is_default { DEFAULT } else { SET_ON_TOPIC })
        });
        let result = DescribeConfigsResult::default()
            .with_error_code(code)
            .with_error_message(message)
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name);
        results.push(result.with_configs(configs.collect()));
    }
    DescribeConfigsResponse::default().with_results(results)
}

async fn settings(
    call: &RequestContext<'_>,
    resource: &DescribeConfigsResource,
) -> Result<Vec<Setting>, ApiError> {
    // The broker without a name stands for what has been set for all of them.
    if resource.resource_type == BROKER && !resource.resource_name.is_empty() {
        return Ok(topic_settings::broker_settings(call.broker.host.node, &call.broker.catalog()));
    } else if resource.resource_type != topics::TOPIC {
        return Ok(Vec::new());
    }
    let name = &resource.resource_name;
    let stream = topics::confirmed_stream(call, name).await?;
    Ok(topic_settings::settings(&stream, topics::confirmed_catalog(call).await?))
}
