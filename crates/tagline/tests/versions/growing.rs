//! Billing gains an input, a shuffle and an output under load, while processes die and its ledger is asked.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tagline_testbed::cluster::{Layout, LocalCluster, Process, Role};

use crate::{Fleet, PATIENCE, TAGLINE};

const NOTES: u64 = 20;

/// None if the node is down, or says that it cannot answer.
fn look_up(node: &str, advertiser: &str) -> Option<Value> {
    let (mut socket, mut response) = (TcpStream::connect(node).ok()?, String::new());
    let request = format!("GET /api/jobs/billing/state/accounts/{advertiser} HTTP/1.0\r\n\r\n");
    socket
        .write_all(request.as_bytes())
        .and_then(|()| socket.read_to_string(&mut response))
        .ok()?;
    let (head, body) = response.split_once("\r\n\r\n").filter(|it| !it.0.contains(" 503 "))?;
    assert!(head.contains(" 200 "), "{response}");
    Some(serde_json::from_str::<Value>(body).unwrap()["value"].take())
}

pub fn billing_grows_through_crashes_and_no_lookup_is_behind_a_consumer() {
    let mut fleet = Fleet(LocalCluster::start(TAGLINE, &Layout::default()).unwrap());
    let times = "attribution=1s --param lateness=500ms --param grace=10s";
    fleet.tagline(&format!("job start billing --tasks 24 --param {times}"));
    fleet.tagline("stream create notes --partitions 3");
    fleet.tagline(&format!("stream write notes{}", r#" "early""#.repeat(NOTES as usize)));
    let new = [(); 3].map(|()| fleet.add_worker("billing-5"));
    let status = fleet.0.cli().status().unwrap();
    let nodes = Vec::from_iter(status.nodes_of(Role::Log));
    let load = "bench billing --json --audit --rate 3000 --seconds 8 --attribution 1s --grace 10s \
                --lateness 500ms --late 0 --orphans 0 --linger-clicks 2ms";
    let mut consumer = fleet.0.cli().command();
    consumer.args(["stream", "read", "charges", "--follow"]).stdout(Stdio::piped());
    let mut consumer = consumer.spawn().unwrap();
    let rows = BufReader::new(consumer.stdout.take().unwrap()).lines();
    static CHARGES: Mutex<Vec<Value>> = Mutex::new(Vec::new());
    thread::spawn(move || {
        let charges = rows.map(|row| serde_json::from_str(&row.unwrap()).unwrap());
        charges.for_each(|charge| CHARGES.lock().unwrap().push(charge));
    });

    let answers = thread::scope(|scope| {
        let load =
            scope.spawn(|| fleet.tagline(&format!("{load} --cluster {}", fleet.0.address())));
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(2));
            let upgrade = scope.spawn(|| fleet.run("billing-5", "upgrade billing"));
            while fleet.tasks_on(new[0]) == 0 && !upgrade.is_finished() {}
            new[0].kill().unwrap();
            Process::new(nodes[0].pid).kill().unwrap();
            upgrade.join().unwrap().unwrap();
            new[1].kill().unwrap();
        });
        let mut answers = Vec::new();
        for node in nodes.iter().cycle().take_while(|_| !load.is_finished()) {
            thread::sleep(Duration::from_millis(1));
            let Some(read) = CHARGES.lock().unwrap().last().cloned() else { continue };
            let advertiser = read["advertiser"].as_str().unwrap();
            let Some(account) = look_up(&node.address, advertiser) else { continue };
            assert!(account["seq"].as_u64() >= read["seq"].as_u64(), "{account} after {read}");
            answers.push(format!("{advertiser} {} {}", account["seq"], account["total"]));
        }
        assert_eq!(serde_json::from_str::<Value>(&load.join().unwrap()).unwrap()["correct"], true);
        answers
    });
    consumer.kill().and_then(|()| consumer.wait()).unwrap();

    let ledger = fleet.tagline("stream read charges");
    let ledger = ledger.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
    let entry =
        |it: Value| format!("{} {} {}", it["advertiser"].as_str().unwrap(), it["seq"], it["total"]);
    let ledger = Vec::from_iter(ledger.map(entry));
    assert!(answers.len() >= 20, "only {} lookups were answered", answers.len());
    assert_eq!(answers.iter().find(|answer| !ledger.contains(answer)), None);

    let start = Instant::now();
    loop {
        let mut counts = BTreeMap::new();
        for row in fleet.tagline("stream read counts").lines() {
            let (key, count): (String, u64) = serde_json::from_str(row).unwrap();
            assert_eq!(counts.insert(key, count).unwrap_or(0) + 1, count, "{row}");
        }
        if counts.get("early") >= Some(&NOTES) {
            return assert_eq!(counts["early"], NOTES);
        }
        assert!(start.elapsed() < PATIENCE, "the notes from before the upgrade were not counted");
    }
}
