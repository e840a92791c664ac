//! The requests by which Kafka Streams learns that its stores have updates which a restore has lost.

use std::time::Duration;

use kafka_protocol::ResponseError::OffsetOutOfRange;
use kafka_protocol::messages::{RequestHeader, TopicName};
use kafka_protocol::protocol::{Encodable, HeaderVersion, Request};
use tagline_log::Command;

use crate::extents::call;
use crate::harness::{Cluster, persist};
use crate::renumbering::connect_as;
use crate::wire::*;

const CHANGELOG: &str = "counts-store-changelog";
const FLOOR: i64 = 1 << 40;

fn ask<R: Request>(
    cluster: &Cluster,
    client_id: &'static str,
    version: i16,
    request: &R,
) -> Outcome<R::Response> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_client_id(Some(client_id.into()));
    let (mut wire, mut frame) = (connect_as(cluster, "apache-kafka-java"), Vec::new());
    header.encode(&mut frame, <R as HeaderVersion>::header_version(version)).unwrap();
    request.encode(&mut frame, version).unwrap();
    wire.send_frame(&frame).map_err(lost)?;
    wire.receive_version::<R>(version).map_err(lost)
}

fn write(cluster: &Cluster) -> i64 {
    let mut request = produce([(0, batch(&["v"], None))]);
    request.topic_data[0].name = TopicName(CHANGELOG.into());
    cluster.with_leader(|wire| offsets(wire.call(&request).map_err(lost)?)[0])
}

fn end_for(cluster: &Cluster, client_id: &'static str) -> i64 {
    let mut request = list_offsets(LATEST);
    request.topics[0].name = TopicName(CHANGELOG.into());
    persist(|| {
        let answer = &ask(cluster, client_id, 3, &request)?.topics[0].partitions[0];
        outcome(answer.error_code, answer.offset)
    })
}

/// Where a fetch at this offset takes a consumer.
fn next_position(cluster: &Cluster, client_id: &'static str, offset: i64) -> Outcome<i64> {
    let mut request = fetch([(0, offset)], Duration::ZERO);
    request.topics[0].topic = TopicName(CHANGELOG.into());
    persist(|| {
        let answer = &ask(cluster, client_id, 11, &request)?.responses[0].partitions[0];
        // Each answer here has at most one batch. Its header has its first offset, and the last one's distance from that.
        let next = answer.records.as_deref().filter(|it| !it.is_empty()).map_or(offset, |it| {
            let distance = i32::from_be_bytes(it[23..27].try_into().unwrap());
            i64::from_be_bytes(it[..8].try_into().unwrap()) + i64::from(distance) + 1
        });
        match outcome(answer.error_code, next) {
            Err(error) if error.is_retriable() => Err(error),
            outcome => Ok(outcome),
        }
    })
}

#[test]
fn a_store_that_is_ahead_of_its_changelog_is_out_of_range_and_can_be_rebuilt() {
    let cluster = Cluster::start(&[]);
    cluster.cli().run(&["stream", "create", CHANGELOG, "--partitions", "1"]).unwrap();
    write(&cluster);
    call(&cluster, 1, Command::SkipOffsets(FLOOR as u64));
    assert_eq!([end_for(&cluster, "counts-1-admin"), end_for(&cluster, "lag")], [FLOOR, 1]);
    let restore = |offset| next_position(&cluster, "counts-1-restore-consumer", offset);
    assert_eq!([0, 1, 2, FLOOR].map(restore), [Ok(1), Ok(FLOOR), Err(OffsetOutOfRange), Ok(FLOOR)]);

    assert_eq!(write(&cluster), FLOOR);
    assert_eq!([1, 2].map(restore), [Ok(FLOOR + 1), Err(OffsetOutOfRange)]);
    assert_eq!(next_position(&cluster, "counts-1-consumer", 2), Ok(FLOOR + 1));
}
