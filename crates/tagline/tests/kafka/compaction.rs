//! Compacted topics, and other ways in which a topic's records go or are restamped.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use kafka_protocol::ResponseError::{InvalidRecord, OffsetOutOfRange, PolicyViolation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_batch::{BatchBuilder, Compression, Unpacker, batches};

use crate::configs::set;
use crate::harness::{Cluster, until};
use crate::wire::*;

const MAX_TIMESTAMP: i64 = -3;
/// Long enough for a few rounds of the cleaner.
const SOME_ROUNDS: Duration = Duration::from_secs(5);

/// Each record is `KEY=VALUE`, or only a key for a tombstone. Its timestamp is ten times its offset.
pub fn write(wire: &mut Wire, records: &[&str]) {
    let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
    for (offset, record) in (wire.list_offset(LATEST).unwrap()..).zip(records) {
        let mut parts = record.split('=').map(str::as_bytes);
        builder.push(10 * offset, parts.next(), parts.next());
    }
    builder.finish(None, &mut data);
    wire.produce(data).unwrap();
}

/// What a consumer gets from `offset` to the end, as `OFFSET:KEY=VALUE`.
pub fn consume(wire: &mut Wire, mut offset: i64) -> Outcome<Vec<String>> {
    let (end, mut rows, mut unpacker) = (wire.list_offset(LATEST)?, Vec::new(), Unpacker::new());
    while offset < end {
        let response = wire.call(&fetch([(0, offset)], Duration::ZERO)).map_err(lost)?;
        let answer = &response.responses[0].partitions[0];
        for batch in batches(outcome(answer.error_code, answer.records.as_deref())?.unwrap()) {
            assert!(
                unpacker.records(batch).unwrap().count() > 0,
                "kafka-go and KafkaJS cannot pass this"
            );
            for record in unpacker.records(batch).unwrap().map(Result::unwrap) {
                let at = batch.base_offset() + i64::from(record.index);
                let parts =
                    [record.key, record.value].into_iter().flatten().map(String::from_utf8_lossy);
                rows.extend(
                    (at >= offset).then(|| format!("{at}:{}", Vec::from_iter(parts).join("="))),
                );
            }
            offset = batch.base_offset() + i64::from(batch.offsets());
        }
    }
    Ok(rows)
}

pub fn delete(wire: &mut Wire, offset: i64) -> Outcome<i64> {
    let answer = &wire.call(&delete_records(offset)).unwrap().topics[0].partitions[0];
    outcome(answer.error_code, answer.low_watermark)
}

fn compacted(cluster: &Cluster) -> Wire {
    let mut wire = cluster.leader();
    write(&mut wire, &["a=1", "b=1", "c=1"]);
    write(&mut wire, &["a=2"]);
    write(&mut wire, &["a=3", "c"]);
    set(&mut wire, "max.compaction.lag.ms", 1);
    until(|| Ok(consume(&mut wire, 0)? == ["1:b=1", "4:a=3", "5:c"]));
    wire
}

#[test]
fn survivors_keep_their_offsets_and_times_and_tombstones_go_when_theirs_is_up() {
    let cluster = Cluster::start(&["--cleanup", "compact"]);
    let mut wire = compacted(&cluster);
    assert_eq!(consume(&mut wire, 2).unwrap(), ["4:a=3", "5:c"]);
    let found = [EARLIEST, 0, 11, 51, MAX_TIMESTAMP].map(|it| wire.list_offset(it).unwrap());
    assert_eq!(found, [0, 1, 4, -1, 5]);
    let refusal = wire.call(&produce([(0, batch(&["keyless"], None))])).unwrap();
    assert_eq!(refusal.responses[0].partition_responses[0].record_errors.len(), 1);
    assert_eq!(offsets(refusal), [Err(InvalidRecord)]);
    assert_eq!(delete(&mut wire, 2), Err(PolicyViolation));

    set(&mut wire, "retention.ms", 1);
    set(&mut wire, "delete.retention.ms", 1);
    // The tombstone keeps the greatest timestamp until it goes.
    let (mut builder, mut older) = (BatchBuilder::default(), Vec::new());
    builder.push(20, Some(b"d"), Some(b"1"));
    builder.finish(None, &mut older);
    wire.produce(older).unwrap();
    until(|| Ok(consume(&mut wire, 0)? == ["1:b=1", "4:a=3", "6:d=1"]));
    assert_eq!([50, MAX_TIMESTAMP].map(|it| wire.list_offset(it)), [Ok(-1), Ok(4)]);
    let read = |options: &[&str]| {
        cluster.cli().run(&[&["stream", "read", TOPIC, "-K", ":"], options].concat()).unwrap()
    };
    assert_eq!(Vec::from_iter(read(&[]).lines()), ["b:1", "a:3", "d:1"]);
    assert_eq!(Vec::from_iter(read(&["-p", "0", "-o", "2"]).lines()), ["a:3", "d:1"]);
}

#[test]
fn with_both_policies_survivors_are_deleted_on_request_by_size_and_by_age() {
    let cluster = Cluster::start(&["--cleanup", "compact,delete"]);
    let mut wire = compacted(&cluster);
    assert_eq!((delete(&mut wire, 2), wire.list_offset(EARLIEST)), (Ok(2), Ok(2)));
    assert_eq!(consume(&mut wire, 1), Err(OffsetOutOfRange));
    assert_eq!(consume(&mut wire, 2).unwrap(), ["4:a=3", "5:c"]);

    set(&mut wire, "cleanup.policy", "delete");
    (0..3).for_each(|_| write(&mut wire, &["d=1"]));
    set(&mut wire, "retention.bytes", 150);
    until(|| Ok(wire.list_offset(EARLIEST)? == 7));
    set(&mut wire, "retention.bytes", -1);
    set(&mut wire, "cleanup.policy", "compact,delete");
    until(|| Ok(consume(&mut wire, 7)? == ["8:d=1"]));
    set(&mut wire, "retention.ms", 1);
    until(|| Ok(wire.list_offset(EARLIEST)? == 9));
}

#[test]
fn records_are_deleted_up_to_any_offset_unless_a_job_has_yet_to_read_them() {
    let cluster = Cluster::with_workers(1, &["--partitions", "1"]);
    let mut wire = cluster.leader();
    (0..3).for_each(|_| write(&mut wire, &["a=1", "b=1"]));
    assert_eq!(consume(&mut wire, 0).unwrap().len(), 6);
    assert_eq!([3, 1, 7].map(|it| delete(&mut wire, it)), [Ok(3), Ok(3), Err(OffsetOutOfRange)]);
    assert_eq!(wire.list_offset(EARLIEST), Ok(3));
    assert_eq!(consume(&mut wire, 3).unwrap(), ["3:b=1", "4:a=1", "5:b=1"]);
    assert_eq!((consume(&mut wire, 2), wire.list_offset(0)), (Err(OffsetOutOfRange), Ok(3)));
    assert_eq!(cluster.cli().run(&["stream", "read", TOPIC]).unwrap().lines().count(), 3);
    cluster.cli().run(&["job", "start", "billing"]).unwrap();
    cluster.cli().run(&["job", "stop", "billing"]).unwrap();
    write(&mut wire, &["a=2"]);
    assert_eq!(delete(&mut wire, -1), Err(PolicyViolation));
}

#[test]
fn a_job_lets_go_of_a_last_batch_that_it_has_read_and_resumes_without_it() {
    let cluster = Cluster::with_workers(1, &["--partitions", "1"]);
    let rejects = || cluster.cli().run(&["stream", "read", "rejects"]).unwrap();
    for end in [2, 4] {
        cluster.cli().run(&["job", "start", "billing"]).unwrap();
        write(&mut cluster.leader(), &["a=1", "b=1"]);
        until(|| Ok(delete(&mut cluster.leader(), end) == Ok(end)));
        assert_eq!(rejects().lines().count(), end as usize);
        cluster.cli().run(&["job", "stop", "billing"]).unwrap();
    }
}

#[test]
fn a_new_job_does_not_get_the_deleted_records_of_a_batch_that_stays() {
    let cluster = Cluster::with_workers(1, &["--partitions", "1"]);
    let mut wire = cluster.leader();
    write(&mut wire, &["a=1", "b=1", "c=1"]);
    assert_eq!(delete(&mut wire, 2), Ok(2));
    cluster.cli().run(&["job", "start", "billing"]).unwrap();
    let rejects = || cluster.cli().run(&["stream", "read", "rejects"]).unwrap();
    until(|| Ok(rejects().contains(r#""offset":2"#)));
    assert_eq!(rejects().lines().count(), 1);
}

#[test]
fn log_append_time_replaces_a_producers_timestamps_and_a_retry_is_still_stored_once() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    set(&mut wire, "message.timestamp.type", "LogAppendTime");
    let before_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let sent = batch(&["1", "2"], Some(cluster.with_leader(Wire::new_producer)));
    let response = wire.call(&produce([(0, sent.clone())])).unwrap();
    let time_ms = response.responses[0].partition_responses[0].log_append_time_ms;
    assert!(time_ms >= before_ms);
    assert_eq!((wire.produce(sent), wire.list_offset(LATEST)), (Ok(0), Ok(2)));
    assert_eq!([time_ms, time_ms + 1].map(|it| wire.list_offset(it)), [Ok(0), Ok(-1)]);
    assert_eq!(cluster.read_all(), rows(0, &["1", "2"]));
}

#[test]
fn tombstones_stay_once_compaction_is_turned_off() {
    let cluster = Cluster::start(&["--cleanup", "compact"]);
    let mut wire = cluster.leader();
    write(&mut wire, &["a=1", "a", "b=1"]);
    set(&mut wire, "max.compaction.lag.ms", 1);
    until(|| Ok(consume(&mut wire, 0)? == ["1:a", "2:b=1"]));
    set(&mut wire, "cleanup.policy", "delete");
    set(&mut wire, "delete.retention.ms", 1);
    sleep(SOME_ROUNDS);
    assert_eq!(cluster.with_leader(|wire| consume(wire, 0)), ["1:a", "2:b=1"]);
}

#[test]
fn a_last_tombstone_stays_until_a_record_follows_so_that_no_consumer_needs_an_empty_batch() {
    let cluster = Cluster::start(&["--cleanup", "compact"]);
    let mut wire = compacted(&cluster);
    write(&mut wire, &["b"]);
    set(&mut wire, "delete.retention.ms", 1);
    until(|| Ok(consume(&mut wire, 0)? == ["4:a=3", "6:b"]));
    sleep(SOME_ROUNDS);
    assert_eq!(cluster.with_leader(|wire| consume(wire, 0)), ["4:a=3", "6:b"]);
    write(&mut wire, &["d=1"]);
    until(|| Ok(consume(&mut wire, 0)? == ["4:a=3", "7:d=1"]));
}

/// One batch, in which each record has its timestamp as its key.
fn write_at(wire: &mut Wire, times_ms: &[i64]) {
    let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
    times_ms.iter().for_each(|&ms| builder.push(ms, Some(ms.to_string().as_bytes()), Some(b"")));
    builder.finish(None, &mut data);
    wire.produce(data).unwrap();
}

/// Returns once all that was written before has been through a pass.
fn compact(wire: &mut Wire) {
    let end = wire.list_offset(LATEST).unwrap();
    write_at(wire, &[0, 0]);
    set(wire, "max.compaction.lag.ms", 1);
    until(|| Ok(consume(wire, end)?.len() == 1));
}

#[test]
fn the_greatest_timestamp_is_that_of_a_record_which_was_not_deleted() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    let mut wire = cluster.leader();
    write_at(&mut wire, &[90, 80, 10, 70, 20]);
    assert_eq!((delete(&mut wire, 1), wire.list_offset(MAX_TIMESTAMP)), (Ok(1), Ok(1)));
    set(&mut wire, "cleanup.policy", "compact,delete");
    compact(&mut wire);
    assert_eq!((delete(&mut wire, 2), wire.list_offset(MAX_TIMESTAMP)), (Ok(2), Ok(3)));
}

/// Sarama keeps a record's distance from its batch's timestamp in 64 bits of nanoseconds.
#[test]
fn survivors_whose_timestamps_are_centuries_apart_share_no_batch() {
    let cluster = Cluster::start(&["--cleanup", "compact"]);
    let mut wire = cluster.leader();
    write_at(&mut wire, &[1_800_000_000_000_000]);
    write_at(&mut wire, &[1_800_000_000_000]);
    compact(&mut wire);
    let response = wire.call(&fetch([(0, 0)], Duration::ZERO)).unwrap();
    let records = response.responses[0].partitions[0].records.as_deref().unwrap();
    assert_eq!(Vec::from_iter(batches(records).map(|it| it.base_offset())), [0, 1]);
}

#[test]
fn a_large_record_that_its_producer_packed_well_does_not_stop_compaction() {
    let cluster = Cluster::start(&["--cleanup", "compact"]);
    let (mut wire, mut rng) = (cluster.leader(), StdRng::seed_from_u64(0));
    let value = Vec::from_iter((0..700_000).map(|_| rng.random::<u8>())).repeat(14);
    let (mut builder, mut data) = (BatchBuilder::new(Compression::Zstd), Vec::new());
    builder.push(0, Some(b"large"), Some(&value));
    builder.finish(None, &mut data);
    wire.produce(data).unwrap();
    compact(&mut wire);
}

/// What `stream read` says if its output is not taken while `overtake` runs.
fn error_of_overtaken_read(options: &[&str], overtake: impl FnOnce(&mut Wire)) -> String {
    let cluster = Cluster::start(&["--cleanup", "compact", "--partitions", "1"]);
    let (mut wire, value) = (cluster.leader(), "x".repeat(500_000));
    (0..60).for_each(|key| write(&mut wire, &[&format!("key{key}={value}")]));
    compact(&mut wire);
    let mut read = cluster.cli().command();
    read.args(["stream", "read", TOPIC])
        .args(options)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut read = read.spawn().unwrap();
    let mut lines = BufReader::new(read.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    overtake(&mut wire);
    lines.for_each(drop);
    String::from_utf8(read.wait_with_output().unwrap().stderr).unwrap()
}

#[test]
fn a_read_up_to_the_present_fails_if_a_pass_replaces_its_records_by_later_ones() {
    let error = error_of_overtaken_read(&[], |wire| {
        write(wire, &["key59=new"]);
        compact(wire);
    });
    assert!(error.contains("min.compaction.lag.ms"), "{error}");
}

#[test]
fn a_read_fails_if_the_tombstone_of_a_record_that_it_gave_is_dropped_ahead_of_it() {
    let error = error_of_overtaken_read(&["--follow", "--limit", "61"], |wire| {
        write(wire, &["key0", "last=1"]);
        set(wire, "delete.retention.ms", 1);
        until(|| Ok(consume(wire, 62)? == ["63:last=1"]));
    });
    assert!(error.contains("delete.retention.ms"), "{error}");
}
