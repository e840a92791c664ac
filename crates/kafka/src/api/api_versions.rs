//! ApiVersions: what is served here.

use std::sync::atomic::Ordering;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, ApiVersionsResponse};

use super::metadata::broker_id;
use super::{APIS, RequestContext};
use crate::compat::Library;
use crate::{Broker, transactions};

pub async fn serve(call: &RequestContext<'_>, request: ApiVersionsRequest) -> ApiVersionsResponse {
    let library = Library::of(&request);
    *call.caller.library.lock() = library;
    call.caller
        .is_veteran
        .store(library.was_a_member(call.header.correlation_id), Ordering::Relaxed);
    let is_alike = library.may_be_renamed_librdkafka(call.version(), call.header.correlation_id);
    call.caller.may_be_librdkafka.store(is_alike, Ordering::Relaxed);
    answer(call.broker, &request)
}

/// The versions, unless the client meant to reach another node, whose address this one has taken over.
pub fn answer(broker: &Broker, request: &ApiVersionsRequest) -> ApiVersionsResponse {
    let error = match (&request.cluster_id, request.node_id) {
        (None, -1) => return served_now(broker),
        (None, _) | (_, -1) => ResponseError::InvalidRequest,
        (Some(cluster), node) if is_this_node(broker, cluster, node) => return served_now(broker),
        _ => ResponseError::RebootstrapRequired,
    };
    ApiVersionsResponse::default().with_error_code(error.code())
}

/// A cluster that was restored has a new id, but its clients may go on with the first one.
fn is_this_node(broker: &Broker, cluster: &str, node: i32) -> bool {
    let own = broker.host.client.cluster().id;
    let ids = [own, broker.catalog().first_cluster(own)];
    broker_id(broker.host.node) == node && ids.iter().any(|id| id.to_string() == cluster)
}

/// The answer to a version that is too new. As in Kafka it lists only this API, so that the client asks
/// again and gives its name. franz-go makes do with a longer list.
pub fn refusal() -> ApiVersionsResponse {
    let mut refusal = listing().with_error_code(ResponseError::UnsupportedVersion.code());
    refusal.api_keys.retain(|it| it.api_key == ApiKey::ApiVersions as i16);
    refusal
}

/// Transactions are announced once the cluster has finished the upgrade that brings them.
fn served_now(broker: &Broker) -> ApiVersionsResponse {
    use ApiKey::*;
    let mut listing = listing();
    if !transactions::are_served(&broker.host.catalog.borrow()) {
        let withheld = [
            AddPartitionsToTxn,
            AddOffsetsToTxn,
            EndTxn,
            TxnOffsetCommit,
            DescribeProducers,
            DescribeTransactions,
            ListTransactions,
        ]
        .map(|it| it as i16);
        listing.api_keys.retain(|it| !withheld.contains(&it.api_key));
    }
    listing
}

fn listing() -> ApiVersionsResponse {
    let apis = APIS.iter().map(|(key, versions)| {
        ApiVersion::default()
            .with_api_key(*key)
            .with_min_version(*versions.start())
            .with_max_version(*versions.end())
    });
    ApiVersionsResponse::default().with_api_keys(apis.collect())
}
