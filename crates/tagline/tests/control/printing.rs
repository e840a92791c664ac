//! Commands print all that is stored, as it is stored, and finish their work if nobody reads.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{TAGLINE, cluster, eventually};

fn closed_pipe() -> std::io::PipeWriter {
    std::io::pipe().unwrap().1
}

#[test]
fn bytes_that_are_not_text_are_printed_unchanged_or_as_base64() {
    let cluster = cluster(1, &[]);
    let run = |line: &str, input: &[u8]| {
        let mut command = cluster.cli().command();
        command.args(line.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{line}");
        output.stdout
    };
    let row = |line| serde_json::from_slice::<Value>(&run(line, b"")).unwrap();
    run("stream create raw --partitions 1", b"");
    run("stream write raw -K :", b"key:\xe9");
    run("log append --tag raw", b"\xe9");
    let (record, encoded) = (row("stream read raw --json"), json!({"base64": "6Q=="}));
    assert_eq!((&record["key"], &record["value"]), (&json!("key"), &encoded));
    assert_eq!(row("log read --tag raw --json")["data"], encoded);
    assert!(run("log read --tag raw", b"").ends_with(b"\traw\t\xe9\n"));
}

#[tokio::test]
async fn a_follower_reads_the_partitions_that_its_stream_gains() {
    let cluster = cluster(1, &[]);
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    run("stream create events --partitions 1");
    run("stream write events old");
    let mut follower = cluster.cli().command();
    follower.args(["stream", "read", "events", "--follow", "--limit", "2"]).stdout(Stdio::piped());
    let mut follower = follower.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "old");
    run("stream alter events --partitions 2");
    run("stream write events -p 1 new");
    assert!(eventually("it has read two", async || follower.try_wait().unwrap()).await.success());
    assert_eq!(Vec::from_iter(lines), ["new"]);
}

#[test]
fn a_command_finishes_its_work_although_nobody_reads_its_output() {
    let folder = tempfile::tempdir().unwrap();
    let mut certs = Command::new(TAGLINE);
    certs.args(["certs", "one", "two", "--dir"]).arg(folder.path().join("pki"));
    assert!(certs.stdout(closed_pipe()).stderr(Stdio::null()).status().unwrap().success());
    assert!(folder.path().join("pki/two/member.pem").exists());
}

#[tokio::test]
async fn a_follower_that_nobody_reads_ends() {
    let cluster = cluster(1, &[]);
    for line in ["stream create events", "stream write events one", "log append --tag raw one"] {
        cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    }
    for line in ["stream read events -f", "log read --tag raw -f", "log read --tag raw -f --json"] {
        let mut follower = cluster.cli().command();
        let mut follower = follower.args(line.split(' ')).stdout(closed_pipe()).spawn().unwrap();
        assert!(eventually(line, async || follower.try_wait().unwrap()).await.success());
    }
}
