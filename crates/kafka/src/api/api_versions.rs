//! ApiVersions: what is served here.

use std::sync::atomic::Ordering;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiVersionsRequest, ApiVersionsResponse};

use super::{APIS, Call};

pub async fn serve(call: &Call<'_>, request: ApiVersionsRequest) -> ApiVersionsResponse {
    call.caller.is_librdkafka.store(is_librdkafka(&request), Ordering::Relaxed);
    listing()
}

/// Confluent's bindings of librdkafka give their own names.
pub fn is_librdkafka(request: &ApiVersionsRequest) -> bool {
    let name = &request.client_software_name;
    name.contains("rdkafka") || name.starts_with("confluent-kafka")
}

/// The answer to a version that is too new.
pub fn refusal() -> ApiVersionsResponse {
    listing().with_error_code(ResponseError::UnsupportedVersion.code())
}

pub fn listing() -> ApiVersionsResponse {
    let apis = APIS.iter().map(|(key, versions)| {
        ApiVersion::default()
            .with_api_key(*key)
            .with_min_version(*versions.start())
            .with_max_version(*versions.end())
    });
    ApiVersionsResponse::default().with_api_keys(apis.collect())
}
