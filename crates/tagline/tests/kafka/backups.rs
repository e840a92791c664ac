//! What Kafka clients find in a cluster that is restored from a backup, and what a restore refuses.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use kafka_protocol::ResponseError::{OffsetOutOfRange, OutOfOrderSequenceNumber};
use serde_json::Value;
use tagline_batch::Producer;
use tagline_testbed::cluster::{BackupReport, Layout, LocalCluster, free_ports};

use crate::harness::{Cluster, persist};
use crate::wire::*;

fn run(cluster: &Cluster, line: &str) -> anyhow::Result<String> {
    let line = line.replace("HOME", &cluster.local.home().display().to_string());
    cluster.cli().run(&Vec::from_iter(line.split(' ')))
}

#[track_caller]
fn assert_refused(outcome: anyhow::Result<String>, reason: &str) {
    assert!(outcome.as_ref().is_err_and(|it| it.to_string().contains(reason)), "{outcome:?}");
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

#[test]
fn clients_find_records_offsets_and_sequence_numbers_as_they_were_at_the_cut() {
    let old = Cluster::start(&[]);
    let producer = old.with_leader(Wire::new_producer);
    let numbered = |value, sequence| batch(&[value], Some(Producer { sequence, ..producer }));
    for (value, sequence) in [("a", 0), ("b", 1), ("c", 2), ("d", 3)] {
        old.with_leader(|wire| wire.produce(numbered(value, sequence)));
        old.with_leader(|wire| wire.commit(&offset_commit(sequence.into(), String::new())));
        if sequence < 2 {
            run(&old, "backup --to HOME/backups").unwrap();
        }
    }
    let report = run(&old, "backup verify --json --from HOME/backups").unwrap();
    let report: BackupReport = serde_json::from_str(&report).unwrap();
    assert_eq!(report.offsets(TOPIC), [2]);

    let layout = Layout { log_nodes: 1, shards: 1, workers: 0, ..Layout::default() };
    let new = LocalCluster::restore(old.cli().executable(), &report, &layout).unwrap();
    let wire = &mut Wire::connect(new.address()).unwrap();
    assert_eq!(persist(|| wire.fetch(0)), (rows(0, &["a", "b"]), 2));
    assert_eq!(persist(|| wire.committed()), Some(1));
    assert_eq!(wire.fetch(4), Err(OffsetOutOfRange));
    // A retry is recognised, and a producer that would leave a gap is refused.
    assert_eq!(persist(|| wire.produce(numbered("b", 1))), 1);
    assert_eq!(wire.produce(numbered("e", 4)), Err(OutOfOrderSequenceNumber));
    assert_eq!(wire.produce(numbered("c", 2)), Ok(2));
    assert!(persist(|| wire.new_producer()).id > producer.id);

    let id_of =
        |status: String| serde_json::from_str::<Value>(&status).unwrap()["cluster_id"].clone();
    let old_id = id_of(run(&old, "status --json").unwrap());
    assert_refused(new.cli().run(&["status", "--cluster-id", old_id.as_str().unwrap()]), "cluster");
    let backups = old.local.home().join("backups").display().to_string();
    assert_refused(new.cli().run(&["backup", "--to", &backups]), "a folder of its own");
}

#[test]
fn a_restore_refuses_damage_overwrites_nothing_and_leaves_nothing_that_runs_if_it_is_killed() {
    let cluster = Cluster::start(&[]);
    let home = cluster.local.home();
    for _ in 0..20 {
        cluster.with_leader(|wire| wire.produce(batch(&[&"x".repeat(500_000)], None)));
    }
    run(&cluster, "backup --to HOME/backups").unwrap();
    let backups = contents(&home.join("backups"));
    assert_refused(run(&cluster, "restore --from HOME/backups --dir HOME/backups"), "not empty");
    assert_refused(run(&cluster, "restore --from HOME/cluster --dir HOME/new"), "no complete");
    assert_eq!(contents(&home.join("backups")), backups);

    let (largest, bytes) = backups.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    fs::write(largest, [&bytes[..9000], b"y", &bytes[9001..]].concat()).unwrap();
    assert_refused(run(&cluster, "backup verify --from HOME/backups"), "damaged");
    assert_refused(run(&cluster, "restore --from HOME/backups --dir HOME/new"), "damaged");
    assert!(!home.join("new").exists());
    fs::write(largest, bytes).unwrap();

    // Each restore is killed a little later than the last, until one has got to its end.
    let (new, port) = (home.join("new"), free_ports(1).unwrap());
    for millis in (0..).map(|attempt| attempt * attempt / 2) {
        let mut restore = cluster.cli().command();
        restore.arg("restore").arg("--from").arg(home.join("backups")).arg("--dir").arg(&new);
        let mut restore = restore.stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(millis));
        restore.kill().unwrap();
        restore.wait().unwrap();
        let files = if new.exists() { contents(&new) } else { continue };
        if new.join("restore.incomplete").exists() {
            assert_refused(run(&cluster, "up --dir HOME/new"), "has not finished");
        } else if !files.is_empty() {
            return assert!(new.join("cluster.json").exists() && millis > 0);
        }
        // A node's note is removed only after all folders, and then the shape, have been written.
        if new.join("node-1/0.manifest").exists() && !new.join("cluster.json").exists() {
            let node = format!("node --id 1 --dir HOME/new/node-1 --listen 127.0.0.1:{port}");
            assert_refused(run(&cluster, &node), "has not finished");
        }
        fs::remove_dir_all(&new).unwrap();
    }
}
