//! `tagline log`: appending to, reading and trimming tags that have names.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use tagline_testbed::cluster::Cli;

use crate::harness::cluster;

fn run(cli: &Cli, arguments: &str) -> Vec<String> {
    let output = cli.run(&Vec::from_iter(arguments.split(' '))).unwrap();
    output.lines().map(String::from).collect()
}

/// Each slice as `TAG:DATA`.
fn slices(cli: &Cli, arguments: &str) -> Vec<String> {
    let lines = run(cli, arguments);
    lines.iter().map(|line| line.split_once('\t').unwrap().1.replace('\t', ":")).collect()
}

#[test]
fn tags_are_appended_to_read_from_a_position_and_trimmed() {
    let cluster = cluster(1, &[]);
    let cli = cluster.cli();
    run(cli, "log append --tag a,b --shard 1 one");
    let positions = run(cli, "log append --tag a --shard 2 two three");
    assert_eq!(slices(cli, "log read --tag a,b"), ["a:one", "b:one", "a:two", "a:three"]);
    assert_eq!(slices(cli, "log read --tag b --ahead"), ["b:one"]);
    assert_eq!(slices(cli, &format!("log read --tag a --from {}", positions[1])), ["a:three"]);
    assert_eq!(slices(cli, "log last a"), ["a:three"]);
    run(cli, &format!("log trim a --through {}", positions[0]));
    assert_eq!(slices(cli, "log read --tag a,b"), ["b:one", "a:three"]);
    let typo = cli.run(&["log", "read", "--tag", "c"]).unwrap_err();
    assert!(typo.to_string().contains("there is no tag named c"));
}

#[test]
fn a_read_from_a_trimmed_position_fails_even_if_nothing_is_left() {
    let cluster = cluster(1, &[]);
    let cli = cluster.cli();
    let positions = run(cli, "log append --tag a one two");
    run(cli, &format!("log trim a --through {}", positions[1]));
    let error = cli.run(&["log", "read", "--tag", "a", "--from", &positions[1]]).unwrap_err();
    assert!(error.to_string().contains("trimmed"), "{error}");
    assert!(slices(cli, "log read --tag a").is_empty());
}

#[test]
fn a_windows_line_end_is_no_part_of_a_record() {
    let cluster = cluster(1, &[]);
    let mut appender = cluster.cli().command();
    appender.args(["log", "append", "--tag", "a"]).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut appender = appender.spawn().unwrap();
    appender.stdin.take().unwrap().write_all(b"one\r\n").unwrap();
    assert!(appender.wait().unwrap().success());
    assert!(cluster.cli().run(&["log", "last", "a"]).unwrap().ends_with("\tone\n"));
}

#[test]
fn a_follower_gets_every_line_of_standard_input_in_order() {
    let cluster = cluster(1, &[]);
    let lines: Vec<_> = (0..5000).map(|it| it.to_string()).collect();
    let mut follower = cluster.cli().command();
    follower.args(["log", "read", "--tag", "numbers", "--follow", "--limit", "5000"]);
    let mut follower = follower.stdout(Stdio::piped()).spawn().unwrap();

    let mut appender = cluster.cli().command();
    appender
        .args(["log", "append", "--tag", "numbers"])
        .stdin(Stdio::piped())
        .stdout(Stdio::null());
    let mut appender = appender.spawn().unwrap();
    appender.stdin.take().unwrap().write_all(lines.join("\n").as_bytes()).unwrap();
    assert!(appender.wait().unwrap().success());

    let read = BufReader::new(follower.stdout.take().unwrap()).lines();
    let read: Vec<_> = read.map(|it| it.unwrap().rsplit('\t').next().unwrap().to_owned()).collect();
    assert!(follower.wait().unwrap().success());
    assert_eq!(read, lines);
}

#[test]
fn an_append_that_stops_because_nobody_reads_its_positions_does_not_pass_for_done() {
    let cluster = cluster(1, &[]);
    let (reader, unread) = std::io::pipe().unwrap();
    drop(reader);
    let mut appender = cluster.cli().command();
    let output = appender.args(["log", "append", "--tag", "a", "one"]).stdout(unread).output();
    let output = output.unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("may not have been saved"));
}
