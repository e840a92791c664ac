//! The epochs that are told to a librdkafka that cannot forget its own.

use kafka_protocol::ResponseError::UnknownTopicOrPartition;
use kafka_protocol::messages::{ApiVersionsRequest, MetadataRequest};

use crate::harness::{Cluster, until};
use crate::leaders::call_in;

/// The leader's epoch that a new connection is told when it asks for the second time.
fn told(cluster: &Cluster, [name, version]: [&'static str; 2]) -> i32 {
    let hello = ApiVersionsRequest::default()
        .with_client_software_name(name.into())
        .with_client_software_version(version.into());
    cluster.with_leader(|wire| {
        call_in(wire, 3, &hello)?;
        let request = MetadataRequest::default().with_topics(None);
        call_in(wire, 12, &request)?;
        let topic = call_in(wire, 12, &request)?.topics.pop();
        let partition = topic.and_then(|it| it.partitions.into_iter().next());
        let epoch = partition.map(|it| it.leader_epoch).filter(|&epoch| epoch >= 0);
        epoch.ok_or(UnknownTopicOrPartition)
    })
}

/// A restored leader may be in the term that the client knows, and its shard may be idle.
#[test]
fn only_a_librdkafka_that_cannot_forget_is_told_an_epoch_that_rises_within_a_term() {
    let cluster = Cluster::start(&[]);
    // None if the term has changed meanwhile.
    let added = |version| {
        let plain = told(&cluster, ["kgo", ""]);
        let epoch = told(&cluster, ["librdkafka", version]);
        (told(&cluster, ["kgo", ""]) == plain).then_some(epoch - plain)
    };
    let mut first = None;
    until(|| Ok(added("2.6.1").is_some_and(|now| now > *first.get_or_insert(now))));
    until(|| Ok(added("2.8.0") == Some(0)));
}
