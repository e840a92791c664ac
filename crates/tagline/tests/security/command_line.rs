//! The `tagline` program as a member, as users, and as outsiders.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::harness::{Harness, assert_refused, eventually, run};

#[test]
fn every_node_refuses_a_wrong_password_a_foreign_certificate_and_plain_text() {
    let rig = Harness::start(3, 0);
    for address in &rig.addresses {
        let line = &format!("stream list --cluster {address}");
        let wrong = "the user name or the password is wrong";
        assert_refused(run(rig.as_user("ann").env("TAGLINE_PASSWORD", "guess"), line), wrong);
        assert_refused(run(&mut rig.as_user("nobody"), line), wrong);
        assert_refused(run(rig.as_member().env("TAGLINE_TLS", &rig.impostor), line), "alert");
        assert_refused(run(rig.as_member().env_remove("TAGLINE_TLS"), line), "speaks only TLS");
    }
    let join = format!("node --id 9 --listen 127.0.0.1:0 --join {} --dir", rig.addresses[0]);
    let join = &format!("{join} {}", rig.cluster.home().join("intruder").display());
    assert_refused(run(rig.as_member().env("TAGLINE_TLS", &rig.impostor), join), "alert");
    assert_refused(run(rig.as_member().env_remove("TAGLINE_TLS"), join), "speaks only TLS");

    // Nor does a client give its password to a node that its own authority does not vouch for.
    let other = rig.cluster.home().join("other");
    assert_refused(run(rig.as_user("ann").env("TAGLINE_TLS", other), "status"), "handshake failed");
}

#[test]
fn a_user_can_do_what_was_granted_and_nothing_else() {
    let rig = Harness::start(1, 0);
    let by = |user, line| run(&mut rig.as_user(user), line);
    by("ann", "stream create ads.views").unwrap();
    by("ann", "stream write ads.views hello").unwrap();
    assert_eq!(by("rob", "stream read ads.views").unwrap(), "hello\n");
    assert_eq!(by("root", "stream read payroll").unwrap(), "secret\n");
    assert!(by("rob", "status").unwrap().contains("SHARD"));
    by("root", "recover").unwrap();

    assert!(!by("ann", "stream list").unwrap().contains("payroll"));
    assert!(!by("ann", "user list").unwrap().contains("root"));
    assert_refused(by("ann", "stream read payroll"), "no stream named");
    for (user, line) in [
        ("rob", "stream write ads.views forged"),
        ("rob", "stream delete ads.views"),
        ("ann", "stream create payroll2"),
        ("ann", "stream delete payroll"),
        ("ann", "job start billing"),
        ("ann", "recover"),
        ("ann", "shard add"),
        ("ann", "shard move --stream ads.clicks --partition 0 --to 2"),
        ("ann", "user grant ann --admin *"),
        ("ann", "user password root"),
        ("root", "log append --tag raw forged"),
    ] {
        assert_refused(by(user, line), "no right");
    }

    by("root", "user grant rob --write ads.v").unwrap();
    by("rob", "stream write ads.views again").unwrap();
    assert_refused(by("rob", "stream write ads.clicks forged"), "no right");
    run(rig.as_user("rob").env("TAGLINE_NEW_PASSWORD", "another one"), "user password rob")
        .unwrap();
    assert_refused(by("rob", "status"), "password is wrong");
    run(rig.as_user("rob").env("TAGLINE_PASSWORD", "another one"), "status").unwrap();
}

#[test]
fn a_reader_is_stopped_when_its_right_is_revoked() {
    let rig = Harness::start(1, 0);
    run(&mut rig.as_member(), "stream write ads.clicks first").unwrap();
    let mut reader = rig.as_user("rob");
    reader.args(["stream", "read", "ads.clicks", "--follow"]);
    let mut reader = reader.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "first");

    run(&mut rig.as_member(), "user revoke rob --read ads.").unwrap();
    eventually("the reader ends", || reader.try_wait().unwrap().is_some());
    let complaint = reader.wait_with_output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&complaint).contains("no right to read"));
}

#[test]
fn billing_charges_each_click_once_on_a_secured_cluster_that_loses_a_node_and_a_worker() {
    let rig = Harness::start(3, 2);
    let root = |line: &str| run(&mut rig.as_user("root"), line).unwrap();
    root("job start billing --partitions 2");
    root("user add exchange --write impressions,clicks");
    root("user add finance --read charges");
    let ts = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis();
    let anywhere = rig.addresses.join(",");
    let by = |user, line: &str| run(rig.as_user(user).env("TAGLINE_CLUSTER", &anywhere), line);
    let bill = |id: u64| {
        let shown = format!(r#"{{"impression_id":"i{id}","advertiser":"a","cpc":7,"ts":{ts}}}"#);
        let clicked = format!(r#"{{"click_id":"c{id}","impression_id":"i{id}","ts":{ts}}}"#);
        by("exchange", &format!("stream write impressions -k i{id} {shown}")).unwrap();
        by("exchange", &format!("stream write clicks -k i{id} {clicked} {clicked}")).unwrap();
    };
    eventually("every node knows the users", || {
        rig.addresses.iter().all(|it| by("finance", &format!("status --cluster {it}")).is_ok())
    });

    (1..=5).for_each(bill);
    let status: Value = serde_json::from_str(&root("status --json")).unwrap();
    let nodes = status["nodes"].as_array().unwrap();
    for victim in [&nodes[1], &nodes[3]] {
        let pid = victim["pid"].as_u64().unwrap() as u32;
        tagline_testbed::cluster::Process::new(pid).kill().unwrap();
    }
    (6..=10).for_each(bill);

    let charges = || by("finance", "stream read charges").unwrap();
    eventually("all are charged", || charges().lines().count() >= 10);
    let total = |row| serde_json::from_str::<Value>(row).unwrap()["total"].as_u64().unwrap();
    let charges = charges();
    assert_eq!(
        Vec::from_iter(charges.lines().map(total)),
        Vec::from_iter((1..=10).map(|it| 7 * it))
    );
}

#[test]
fn a_user_who_may_only_write_a_stream_is_shown_its_offsets() {
    let rig = Harness::start(1, 0);
    run(&mut rig.as_member(), "user add clerk --write payroll").unwrap();
    let described = run(&mut rig.as_user("clerk"), "stream describe payroll --json").unwrap();
    assert_eq!(serde_json::from_str::<Value>(&described).unwrap()["offsets"][0]["end"], 1);
    assert!(run(&mut rig.as_user("clerk"), "stream read payroll").is_err());
}

#[test]
fn a_secured_nodes_folder_is_closed_to_other_accounts() {
    let rig = Harness::start(1, 0);
    let folder = rig.cluster.home().join("cluster/node-1");
    assert_eq!(folder.metadata().unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_user_is_shown_a_stall_or_is_told_that_it_cannot_be() {
    let rig = Harness::start(1, 0);
    run(&mut rig.as_member(), "user add oncall --read *").unwrap();
    let start = || run(&mut rig.as_member(), "job start tally --partitions 1 --wait 1s");
    let status = |user| {
        let text = run(&mut rig.as_user(user), "status --json").unwrap_or_default();
        serde_json::from_str::<Value>(&text).unwrap_or_default()
    };
    eventually("the job exists", || start().is_err() && status("root")["jobs"][0].is_object());
    run(&mut rig.as_member(), "stream write touches -K : a: b:").unwrap();
    eventually("who reads all is shown the stall", || {
        let job = &status("oncall")["jobs"][0];
        job["lag"] == 2 && job["tasks_stalled"] == 1 && job["tasks_unconfirmed"] == 0
    });
    eventually("others are warned", || {
        let told = status("rob");
        told["warnings"].to_string().contains("cannot tell")
            && told["jobs"][0]["tasks_unconfirmed"] == 1
    });
}
