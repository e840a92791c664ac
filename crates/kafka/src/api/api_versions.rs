//! ApiVersions: what is served here.

use std::sync::atomic::Ordering;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, ApiVersionsResponse};

use super::{APIS, RequestContext};
use crate::compat::Library;

pub async fn serve(call: &RequestContext<'_>, request: ApiVersionsRequest) -> ApiVersionsResponse {
    let library = Library::of(&request);
    *call.caller.library.lock() = library;
    call.caller
        .is_veteran
        .store(library.was_a_member(call.header.correlation_id), Ordering::Relaxed);
    let is_alike = library.may_be_renamed_librdkafka(call.version(), call.header.correlation_id);
    call.caller.may_be_librdkafka.store(is_alike, Ordering::Relaxed);
    listing()
}

/// The answer to a version that is too new. As in Kafka it lists only this API, so that the client asks
/// again and gives its name. franz-go makes do with a longer list.
pub fn refusal() -> ApiVersionsResponse {
    let mut refusal = listing().with_error_code(ResponseError::UnsupportedVersion.code());
    refusal.api_keys.retain(|it| it.api_key == ApiKey::ApiVersions as i16);
    refusal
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
