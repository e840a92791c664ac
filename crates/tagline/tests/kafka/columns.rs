//! A job's bulk input is stored as columns or in zstd, which no reader may notice.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use kafka_protocol::messages::{DescribeLogDirsRequest, TopicName};
use kafka_protocol::records::{Record, RecordBatchDecoder};
use tagline_batch::{BatchBuilder, Compression, Producer};

use crate::configs::set_for;
use crate::harness::{Cluster, persist, until};
use crate::wire::*;

const COUNT: i64 = 200;
const KEYS: i64 = 300;

fn bids() -> TopicName {
    TopicName("bids".into())
}

fn bid(offset: i64, ts: i64) -> String {
    let id = (offset as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!(
        r#"{{"bid_id":"{id:016x}", "advertiser":"é{offset}","price":7,"ts":{ts},"geo":{{"lat":-1.5}}}}"#
    )
}

/// Each has a field of its own, so they fit no columns.
fn odd_bid(offset: i64, ts: i64) -> String {
    bid(offset, ts).replace("geo", &format!("geo{offset}"))
}

type Bid = fn(i64, i64) -> String;

/// The record at each offset has the time `start_ms` plus that.
fn batch_at(
    first: i64,
    start_ms: i64,
    producer: Producer,
    codec: Compression,
    bid: Bid,
) -> Vec<u8> {
    let (mut builder, mut bytes) = (BatchBuilder::new(codec), Vec::new());
    for offset in first..first + COUNT {
        let (key, value) = ((offset % KEYS).to_be_bytes(), bid(offset, start_ms + offset));
        builder.push_with_headers(
            start_ms + offset,
            Some(&key),
            Some(value.as_bytes()),
            &[("n", Some(&key))],
        );
    }
    builder.finish(Some(Producer { sequence: first as i32, ..producer }), &mut bytes);
    // Some producers leave the greatest timestamp unset. A batch that is rebuilt has it.
    bytes[35..43].fill(0xff);
    reseal(bytes)
}

fn decode(mut bytes: Bytes) -> Vec<Record> {
    let sets = RecordBatchDecoder::decode_all(&mut bytes).unwrap();
    let records = sets.into_iter().flat_map(|it| it.records);
    records.map(|it| Record { offset: 0, partition_leader_epoch: 0, ..it }).collect()
}

#[test]
fn fetches_searches_by_time_the_command_line_and_compaction_get_the_exact_records() {
    read_back(Compression::Zstd, bid, |fetched, _, last_ms| {
        assert_eq!(fetched[35..43], last_ms.to_be_bytes(), "it was rebuilt");
    });
}

#[test]
fn they_get_them_from_recompressed_batches_too() {
    let stored_share = read_back(Compression::None, odd_bid, |fetched, sent, _| {
        assert_eq!(fetched[16..], sent[16..], "all but its offset and epoch is as it was sent");
    });
    assert!(stored_share < 0.5, "{stored_share}");
}

/// `check` gets each batch as it is fetched and as it was sent, and its last time. Gives the share of the bytes sent
/// that were stored.
fn read_back(codec: Compression, bid: Bid, check: fn(&[u8], &[u8], i64)) -> f64 {
    let cluster = Cluster::with_workers(1, &["--partitions", "1"]);
    cluster.cli().run(&["job", "start", "billing", "--partitions", "1"]).unwrap();
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let producer = cluster.with_leader(Wire::new_producer);
    let (mut wire, mut sent_bytes) = (cluster.leader(), 0);
    // The first batch is read from the log. That fetch starts a tail, from which the second is read.
    for first in [0, COUNT] {
        let sent = batch_at(first, start_ms, producer, codec, bid);
        sent_bytes += sent.len();
        let mut request = produce([(0, sent.clone())]);
        request.topic_data[0].name = bids();
        for _ in 0..2 {
            assert_eq!(persist(|| offsets(wire.call(&request).map_err(lost)?)[0]), first);
        }
        let mut request = fetch([(0, first + 1)], Duration::from_secs(30));
        request.topics[0].topic = bids();
        let answer = wire.call(&request).unwrap().responses.remove(0).partitions.remove(0);
        let fetched = answer.records.unwrap();
        check(&fetched, &sent, start_ms + first + COUNT - 1);
        assert_eq!(decode(fetched), decode(sent.into()));
    }
    let directories = wire.call(&DescribeLogDirsRequest::default().with_topics(None)).unwrap();
    let topic = directories.results[0].topics.iter().find(|it| it.name == bids()).unwrap();
    let stored_share = topic.partitions[0].partition_size as f64 / sent_bytes as f64;
    let mut request = list_offsets(start_ms + 250);
    request.topics[0].name = bids();
    assert_eq!(wire.call(&request).unwrap().topics[0].partitions[0].offset, 250);
    let printed = || {
        let text = cluster.cli().run(&["stream", "read", "bids"]).unwrap_or_default();
        Vec::from_iter(text.lines().map(String::from))
    };
    let sent_from = |first| Vec::from_iter((first..2 * COUNT).map(|it| bid(it, start_ms + it)));
    assert_eq!(printed(), sent_from(0));

    cluster.cli().run(&["job", "remove", "billing", "--yes"]).unwrap();
    set_for(&mut wire, "bids", "cleanup.policy", "compact");
    set_for(&mut wire, "bids", "max.compaction.lag.ms", 1);
    until(|| Ok(printed() == sent_from(2 * COUNT - KEYS)));
    stored_share
}
