//! DescribeConfigs: a topic's or a broker's settings. Other resources have none.
//!
//! A topic's settings are given only once its shards have them. Until then a shard may delete by a lower limit.

use std::collections::BTreeSet;
use std::time::Duration;

use kafka_protocol::ResponseError::RequestTimedOut;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::{DescribeConfigsRequest, DescribeConfigsResponse};
use tagline_metadata::{Catalog, Subject};
use tokio::time::{Instant, timeout_at};

use super::topic_settings::{self, Setting};
use super::{ApiError, RequestContext, topics};

const BROKER: i8 = 4;
/// How long a request waits for shards to take a change.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(5);

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeConfigsRequest,
) -> DescribeConfigsResponse {
    // Each is answered once, so that a small request cannot ask for a huge answer.
    let mut seen = BTreeSet::new();
    let mut resources = request.resources;
    resources.retain(|it| seen.insert((it.resource_type, it.resource_name.clone())));
    let deadline = Instant::now() + CONFIRMATION_PATIENCE;
    let mut results = Vec::new();
    for resource in resources {
        let settings = settings(call, &resource, deadline).await;
        let (code, message) = ApiError::of(&settings);
        let keys = resource.configuration_keys.unwrap_or_default();
        let is_wanted = |it: &Setting| keys.is_empty() || keys.iter().any(|key| key == it.name);
        let configs = settings.into_iter().flatten().filter(is_wanted).map(|setting| {
            DescribeConfigsResourceResult::default()
                .with_name(setting.name.into())
                .with_read_only(setting.is_fixed)
                .with_config_source(setting.source())
                .with_config_type(setting.kind as i8)
                .with_value(Some(setting.value.into()))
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
    deadline: Instant,
) -> Result<Vec<Setting>, ApiError> {
    // The broker without a name stands for what has been set for all of them.
    if resource.resource_type == BROKER && !resource.resource_name.is_empty() {
        return Ok(topic_settings::broker_settings(call.broker.host.node, &call.broker.catalog()));
    } else if resource.resource_type != topics::TOPIC {
        return Ok(Vec::new());
    }
    let name = &resource.resource_name;
    let stream = topics::confirmed_stream(call, name).await?;
    let catalog = topics::confirmed_catalog(call).await?;
    if let Err(error) = check_confirmed(catalog, name) {
        let mut later = call.broker.host.catalog.clone();
        let confirms =
            |it: &Catalog| it.version > catalog.version && check_confirmed(it, name).is_ok();
        if !matches!(timeout_at(deadline, later.wait_for(confirms)).await, Ok(Ok(_))) {
            return Err(error);
        }
    }
    Ok(topic_settings::settings(&stream, catalog))
}

fn check_confirmed(catalog: &Catalog, topic: &str) -> Result<(), ApiError> {
    let Some(shard) = catalog.unaware_of(&Subject::Stream(topic.into())) else { return Ok(()) };
    let reason = format!(
        "shard {shard} has yet to take the last change to this topic, and may still go by earlier settings; try again"
    );
    Err(ApiError::new(RequestTimedOut, reason))
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;
    use tagline_metadata::{Change, Retention, Stream};

    use super::*;

    #[test]
    fn a_raised_limit_is_not_shown_while_a_shard_may_still_delete_by_the_old_one() {
        let mut catalog = Catalog::default();
        let errors = [1000, 2000].map(|ms| {
            let stream = Stream {
                name: "orders".into(),
                space: 100,
                homes: vec![ShardId(1)],
                retention: Retention { ms: Some(ms), partition_bytes: None, stream_bytes: None },
                cleanup: Default::default(),
                has_append_time: false,
                inert_settings: Default::default(),
                max_batch_bytes: None,
                owner: None,
                former_owner: None,
                is_size_asked_for: false,
                bare_type: None,
                filled_tables: Default::default(),
            };

            catalog.apply(&Change::Stream(stream.into()));
            check_confirmed(&catalog, "orders").err().map(|it| it.0)
        });
        assert_eq!(errors, [None, Some(RequestTimedOut)]);
    }
}
