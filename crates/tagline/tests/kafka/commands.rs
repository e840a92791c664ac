//! `tagline stream`, beside Kafka's protocol.

use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use kafka_protocol::messages::MetadataRequest;
use serde_json::{Value, json};

use crate::harness::Cluster;
use crate::wire::*;

fn stream(cluster: &Cluster, arguments: &str) -> anyhow::Result<String> {
    cluster.cli().run(&["stream"].into_iter().chain(arguments.split(' ')).collect::<Vec<_>>())
}

#[test]
fn the_command_line_and_kafka_clients_read_each_other() {
    let cluster = Cluster::start(&[]);
    let run = |arguments| stream(&cluster, arguments).unwrap();
    assert_eq!(run("read clicks"), "");
    run("write clicks -K : k:one two");
    cluster.leader().produce(batch(&["three"], None)).unwrap();

    assert_eq!(cluster.read_all(), rows(0, &["one", "two", "three"]));
    assert_eq!(run("read clicks -K ="), "k=one\n=two\n=three\n");
    assert_eq!(run("read clicks --partition 0 --offset 1 --limit 1"), "two\n");
    let last: Value = serde_json::from_str(&run("read clicks -p 0 -o 2 --json")).unwrap();
    assert_eq!(
        [&last["offset"], &last["key"], &last["value"]],
        [&json!(2), &json!(null), &json!("three")]
    );
    assert!(stream(&cluster, "read clicks -p 0 -o 4").is_err());
}

#[test]
fn metadata_gives_the_cluster_id_that_status_shows() {
    let cluster = Cluster::start(&[]);
    let id = cluster.leader().call(&MetadataRequest::default()).unwrap().cluster_id.unwrap();
    assert_eq!(id.len(), 32);
    assert!(cluster.cli().run(&["status"]).unwrap().contains(&format!(", id {id},")));
}

#[test]
fn lines_of_input_are_spread_by_key_as_the_java_client_would() {
    let cluster = Cluster::start(&["--partitions", "6"]);
    let mut write = cluster.cli().command();
    write.args(["stream", "write", TOPIC, "-K", ":"]).stdin(Stdio::piped());
    let mut write = write.spawn().unwrap();
    let lines: String = (0..50_000).map(|number| format!("foobar:{number}\n")).collect();
    write.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    assert!(write.wait().unwrap().success());
    // Java's murmur2 of "foobar" is -790332482.
    let partition = (-790_332_482 & i32::MAX) % 6;
    assert!(stream(&cluster, &format!("read clicks -K : -p {partition}")).unwrap() == lines);
}

#[test]
fn a_byte_order_mark_is_no_part_of_the_first_key() {
    let cluster = Cluster::start(&[]);
    let mut write = cluster.cli().command();
    write.args(["stream", "write", TOPIC, "-K", ":"]).stdin(Stdio::piped());
    let mut write = write.spawn().unwrap();
    write.stdin.take().unwrap().write_all("\u{feff}a:1\n".as_bytes()).unwrap();
    assert!(write.wait().unwrap().success());
    assert_eq!(stream(&cluster, "read clicks -K :").unwrap(), "a:1\n");
}

#[test]
fn a_windows_line_end_is_no_part_of_a_value() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    let mut write = cluster.cli().command();
    write.args(["stream", "write", TOPIC, "-K", ":", "--tombstones"]).stdin(Stdio::piped());
    let mut write = write.spawn().unwrap();
    write.stdin.take().unwrap().write_all(b"a:1\r\nb:\r\n").unwrap();
    assert!(write.wait().unwrap().success());
    assert_eq!(cluster.with_leader(|it| crate::compaction::consume(it, 0)), ["0:a=1", "1:b"]);
}

#[test]
fn neither_many_records_nor_an_endless_line_make_a_batch_too_large() {
    let cluster = Cluster::start(&[]);
    let (key, records) = ("k".repeat(100_000), ["x"; 100]);
    stream(&cluster, &format!("write clicks --key {key} {}", records.join(" "))).unwrap();
    assert_eq!(cluster.read_all(), rows(0, &records));

    let mut write = cluster.cli().command();
    write.args(["stream", "write", TOPIC]).stdin(File::open("/dev/zero").unwrap());
    let complaint = write.output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&complaint).contains("a record may take at most"));
}

#[test]
fn streams_are_created_altered_described_and_deleted() {
    let cluster = Cluster::start(&["--retention", "1h"]);
    let run = |arguments| stream(&cluster, arguments).unwrap();
    let complaint = |arguments| stream(&cluster, arguments).unwrap_err().to_string();
    assert!(complaint("create clicks").contains("already exists"));
    run("alter clicks --partitions 2 --stream-bytes 1GiB");
    run("write clicks -p 1 a b c");

    let described: Value = serde_json::from_str(&run("describe clicks --json")).unwrap();
    let retention = json!({"ms": 3_600_000, "partition_bytes": null, "stream_bytes": 1 << 30});
    assert_eq!([&described["retention"], &described["offsets"][1]["end"]], [&retention, &json!(3)]);
    assert!(run("list").contains("1h, 1.0 GiB in all"));
    run("delete clicks");
    assert_eq!(run("list --json"), "[]\n");
    assert!(complaint("read clicks").contains("no stream named clicks"));
}

#[test]
fn a_query_can_start_at_a_groups_offsets() {
    let cluster = Cluster::start(&[]);
    stream(&cluster, r#"write clicks {"v":1} {"v":2} {"v":3}"#).unwrap();
    let select = |reset: &str| {
        let sql = format!(
            "CREATE TABLE clicks (v INT) WITH ('properties.group.id' = '{GROUP}', 'properties.auto.offset.reset' = '{reset}');
             SET 'execution.runtime-mode' = 'batch'; SELECT v FROM clicks"
        );
        cluster.cli().run(&["sql", "-e", &sql]).ok()
    };
    assert_eq!(
        [select("none"), select("latest"), select("earliest")],
        [None, Some("v\n".into()), Some("v\n1\n2\n3\n".into())]
    );
    cluster.with_leader(|it| it.commit(&offset_commit(2, String::new())));
    assert_eq!(select("earliest").unwrap(), "v\n3\n");
}
