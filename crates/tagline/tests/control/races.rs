//! Changes that are made at once, to different parts of one thing, all stay.

use serde_json::{Value, json};
use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, cluster};

const ROUNDS: u64 = 15;

fn run(cluster: &LocalCluster, line: &str) -> String {
    cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap()
}

fn read(cluster: &LocalCluster, line: &str) -> Value {
    serde_json::from_str(&run(cluster, line)).unwrap()
}

fn at_once(cluster: &LocalCluster, lines: &[&str]) {
    std::thread::scope(|scope| {
        for line in lines {
            scope.spawn(move || run(cluster, line));
        }
    });
}

#[test]
fn settings_that_are_changed_at_once_all_stay() {
    let cluster = cluster(3, &[]);
    for round in 100..100 + ROUNDS {
        let partitions = format!("settings --default-partitions {round}");
        at_once(&cluster, &[&partitions, &format!("settings --heal-after {round}s")]);
        let settings = read(&cluster, "settings");
        assert_eq!(settings["default_partitions"], round);
        assert_eq!(settings["heal_after_ms"], round * 1000);
    }
}

#[test]
fn limits_of_a_stream_that_are_changed_at_once_all_stay() {
    let cluster = cluster(3, &[]);
    run(&cluster, "stream create notes --partitions 1");
    for round in 2..2 + ROUNDS {
        let lines =
            ["--retention {}ms", "--partition-bytes {}", "--stream-bytes {}", "--partitions {}"]
                .map(|it| format!("stream alter notes {}", it.replace("{}", &round.to_string())));
        at_once(&cluster, &lines.each_ref().map(String::as_str));
        let stream = &read(&cluster, "stream list --json")[0];
        let retention = json!({"ms": round, "partition_bytes": round, "stream_bytes": round});
        assert_eq!([&stream["retention"], &stream["partitions"]], [&retention, &json!(round)]);
    }
}

/// Changes two parameters at once, again and again, after the job has been through `prelude`.
fn race_parameters(prelude: &str, rounds: u64) {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    run(&cluster, "job start billing --tasks 2");
    run(&cluster, prelude);
    for round in 1..=rounds {
        let upgrade = |name| format!("job upgrade billing --wait 1m --param {name}={round}ms");
        at_once(&cluster, &[&upgrade("lateness"), &upgrade("marker-interval")]);
        let both =
            json!({"lateness": format!("{round}ms"), "marker-interval": format!("{round}ms")});
        assert_eq!(read(&cluster, "job list --json")[0]["params"], both);
    }
}

#[test]
fn parameters_of_a_stopped_job_that_are_changed_at_once_all_stay() {
    race_parameters("job stop billing", ROUNDS);
}

#[test]
fn parameters_of_a_running_job_that_are_changed_at_once_are_all_rolled_out() {
    race_parameters("job show billing", 4);
}

#[test]
fn a_start_that_names_no_standbys_does_not_undo_one_that_does() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    run(&cluster, "job start billing --tasks 2");
    for standbys in (1..=ROUNDS).map(|round| round % 2) {
        let named = format!("job start billing --standbys {standbys}");
        at_once(&cluster, &[&named, "job start billing"]);
        assert_eq!(read(&cluster, "job list --json")[0]["standbys"], standbys);
    }
}

#[test]
fn a_start_that_says_how_long_input_is_kept_leaves_its_other_limits() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    run(&cluster, "job start billing --tasks 2");
    run(&cluster, "stream alter clicks --partition-bytes 7000 --stream-bytes unlimited");
    run(&cluster, "job start billing --input-retention 9s");
    let retention = json!({"ms": 9000, "partition_bytes": 7000, "stream_bytes": null});
    assert_eq!(read(&cluster, "stream describe clicks --json")["retention"], retention);
}
