//! `job state` and `log explain`, on real jobs.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tagline_log::Position;
use tagline_testbed::cluster::{Layout, LocalCluster, Role};

use crate::harness::{TAGLINE, eventually, kill};

struct Job(LocalCluster);

impl Job {
    fn start(arguments: &str) -> Self {
        let job = Self(LocalCluster::start(TAGLINE, &Layout::default()).unwrap());
        job.run(&format!("job start {arguments}")).unwrap();
        job
    }

    fn run(&self, line: &str) -> Result<String, String> {
        self.0.cli().run(&line.split(' ').collect::<Vec<_>>()).map_err(|it| format!("{it:#}"))
    }

    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json")).unwrap()).unwrap()
    }

    /// Waits until a stream has so many records, and gives the last one's partition and offset.
    async fn await_output(&self, stream: &str, count: usize) -> String {
        eventually("the output is written", async || {
            let rows = self.run(&format!("stream read {stream} --json")).unwrap();
            let row: Value = serde_json::from_str(rows.lines().nth(count - 1)?).unwrap();
            Some(format!("{stream} {} {}", row["partition"], row["offset"]))
        })
        .await
    }

    /// Has billing make its `n`th charge, of 10, and explains it.
    async fn charge(&self, advertiser: &str, n: usize) -> Value {
        let id = format!("i{n}");
        let shown = json!({"impression_id": id, "advertiser": advertiser, "cpc": 10, "ts": 1000});
        let click = json!({"click_id": id, "impression_id": id, "ts": 1001});
        self.run(&format!("stream write impressions -p 0 {shown}")).unwrap();
        self.run(&format!("stream write clicks -p 0 {click}")).unwrap();
        let row = eventually("the click is charged", async || {
            let rows = self.run("stream read charges --json").unwrap();
            let row = rows.lines().find(|row| row.contains(&id))?;
            Some(serde_json::from_str::<Value>(row).unwrap())
        });
        let row = row.await;
        self.json(&format!("log explain charges {} {}", row["partition"], row["offset"]))
    }

    /// Each advertiser's total.
    fn totals(&self, options: &str) -> Value {
        let state = self.json(&format!("job state billing{options}"));
        let entries = state["entries"].as_array().unwrap().iter();
        let accounts = entries.filter(|it| it["store"] == "accounts");
        accounts.map(|it| (it["key"].as_str().unwrap(), it["value"]["total"].clone())).collect()
    }
}

fn position(marker: &Value) -> &str {
    marker["position"].as_str().unwrap()
}

#[tokio::test]
async fn state_is_shown_as_of_any_retained_position_across_all_tasks() {
    let job = Job::start("billing --partitions 4 --tasks 8");
    let (mut expected, mut charges) = (json!({}), Vec::new());
    assert_eq!(job.totals(""), expected);
    for (n, advertiser) in (1..).zip(["ada", "bob", "ada", "cy", "dee", "ada"]) {
        charges.push((job.charge(advertiser, n).await, advertiser));
    }
    let place = |(marker, _): &(Value, &str)| position(marker).parse::<Position>().unwrap();
    let of_one_ledger = charges.iter().filter(|it| it.1 == "ada").map(place);
    assert!(of_one_ledger.is_sorted_by(|earlier, later| earlier < later), "{charges:?}");
    // After an election a shard's stamps run ahead, so two ledgers' positions need not follow time.
    charges.sort_by_key(place);
    let mut history = Vec::new();
    for (marker, advertiser) in charges {
        expected[advertiser] = json!(expected[advertiser].as_u64().unwrap_or(0) + 10);
        history.push((marker, expected.clone()));
    }
    let (first, _) = &history[0];
    assert!(history.iter().any(|(it, _)| it["task"] != first["task"]), "one task had them all");
    assert_eq!(job.totals(""), expected);
    assert_eq!(job.totals(" --key ada"), json!({"ada": 30}));
    for (marker, totals) in &history {
        assert_eq!(job.totals(&format!(" --at {}", position(marker))), *totals);
    }
    let (stamp, shard) = position(first).split_once('.').unwrap();
    let just_before = stamp.parse::<u64>().unwrap() - 1;
    assert_eq!(job.totals(&format!(" --at {just_before}.{shard}")), json!({}));

    // An effect is never in a cut without its cause.
    let held = job.json(&format!("job state billing --stage join --key i1 --at {stamp}.{shard}"));
    assert_eq!(held["entries"][0]["task"], "join-0", "{held}");
    let future = job.run(&format!("job state billing --at {}.1", u64::MAX)).unwrap_err();
    assert!(future.contains("in the future"), "{future}");
    job.run("job stop billing").unwrap();
    assert_eq!(job.totals(""), expected);
}

#[tokio::test]
async fn an_output_is_explained_by_its_task_instance_and_input() {
    let job = Job::start("tally --partitions 1");
    job.run("stream write touches -K : a: b: c:").unwrap();
    job.await_output("tallies", 3).await;
    let worker = job.json("job show tally")["tasks"][0]["worker"].as_u64().unwrap();
    kill(job.0.cli().status().unwrap().node(Role::Worker, worker).unwrap().process()).await;
    job.run("stream write touches -K : a: d:").unwrap();
    job.await_output("tallies", 5).await;

    let markers = Vec::from_iter((0..5).map(|it| job.json(&format!("log explain tallies 0 {it}"))));
    for (offset, marker) in (0..).zip(&markers) {
        // Each input gives the output with its own offset.
        let (input, output) = (&marker["inputs"][0], &marker["output"]);
        assert_eq!(json!([input["from"], input["to"]]), *output, "{marker}");
        assert!((output[0].as_u64().unwrap()..output[1].as_u64().unwrap()).contains(&offset));
        assert!(input["input"] == "touches" && input["partition"] == 0, "{marker}");
        assert!(marker["task"] == "tally-0" && marker["complete"] == true, "{marker}");
    }
    assert!(markers[2]["instance"].as_u64() < markers[3]["instance"].as_u64());
    assert!(job.run("log explain tallies 0 5").unwrap_err().contains("has no offset 5"));
    assert!(job.run("log explain touches 0 0").unwrap_err().contains("no job writes touches"));
}

#[tokio::test]
async fn an_output_is_explained_when_several_input_partitions_share_its_partition() {
    let job = Job(LocalCluster::start(TAGLINE, &Layout::default()).unwrap());
    job.run("stream create touches --partitions 2").unwrap();
    job.run("job start tally --partitions 1").unwrap();
    job.run("stream write touches -p 1 -K : a:").unwrap();
    let marker = job.json(&format!("log explain {}", job.await_output("tallies", 1).await));
    assert!(marker["task"] == "tally-1" && marker["inputs"][0]["partition"] == 1, "{marker}");
}

#[tokio::test]
async fn a_commit_too_large_for_one_marker_is_explained_too() {
    let job = Job::start("tally --partitions 1 --param block-bytes=60000");
    let records: String = (0..60).map(|key| format!(" {key}:")).collect();
    job.run(&format!("stream write touches -K :{records}")).unwrap();
    let marker = job.json(&format!("log explain {}", job.await_output("tallies", 60).await));
    let input = &marker["inputs"][0];
    assert_eq!(json!([input["from"], input["to"]]), json!([0, 60]), "{marker}");
    let state = job.json(&format!("job state tally --key 59 --at {}", position(&marker)));
    assert_eq!(state["entries"][0]["value"]["count"], 1);
}

#[tokio::test]
async fn a_position_that_is_trimmed_is_refused_unless_the_job_keeps_history() {
    let start =
        |options| Job::start(&format!("tally --partitions 1 --param block-bytes=60000{options}"));
    let jobs = [start(" --param history=1h"), start("")];
    let touch = async |job: &Job, n| {
        job.run("stream write touches -K : a:").unwrap();
        job.await_output("tallies", n).await
    };
    let mut firsts = Vec::new();
    for job in &jobs {
        let marker = job.json(&format!("log explain {}", touch(job, 1).await));
        firsts.push(format!("job state tally --at {}", position(&marker)));
    }
    let ([keeper, trimmer], mut touches) = (&jobs, 1);
    let refusal = eventually("the changelog is trimmed", async || {
        touches += 1;
        touch(keeper, touches).await;
        touch(trimmer, touches).await;
        trimmer.run(&firsts[1]).err()
    })
    .await;
    assert!(refusal.contains("no longer retained by task tally-0"), "{refusal}");
    assert!(trimmer.run("log explain tallies 0 0").unwrap_err().contains("no longer retained"));
    assert_eq!(trimmer.json("job state tally")["entries"][0]["value"]["count"], touches);
    assert_eq!(keeper.json(&firsts[0])["entries"][0]["value"]["count"], 1);
}

#[tokio::test]
async fn the_partition_that_keeps_a_window_open_is_named() {
    let job = Job::start("billing --partitions 2");
    let beat = |stream: &str, partition: u32, ts: u64| {
        let heartbeat = json!({"heartbeat": true, "ts": ts});
        job.run(&format!("stream write {stream} -p {partition} {heartbeat}")).unwrap();
    };
    for (stream, partition) in [("bids", 0), ("impressions", 0), ("impressions", 1)] {
        beat(stream, partition, 900_000);
    }
    beat("bids", 1, 100_000);
    beat("clicks", 0, 900_000);
    let is_named = async |text: &str| {
        let shown = async || job.run("job show billing").unwrap().contains(text).then_some(());
        eventually(text, shown).await;
    };
    is_named("held back by clicks partition 1\n").await;
    beat("clicks", 1, 900_000);
    is_named("held back by bids partition 1, at 1970-01-01T00:01:35.000Z").await;
}

#[tokio::test]
async fn state_and_explanations_reach_across_a_move() {
    let job = Job::start("billing --partitions 1 --tasks 2");
    let before = job.charge("ada", 1).await;
    for task in ["join-0", "ledger-0"] {
        job.run(&format!("shard move --job billing --task {task} --to 2")).unwrap();
    }
    let after = job.charge("ada", 2).await;

    assert!(position(&before).ends_with(".1") && position(&after).ends_with(".2"));
    assert_eq!(job.json("log explain charges 0 0"), before);
    assert_eq!(before["instance"], after["instance"]);
    assert_eq!(job.totals(&format!(" --at {}", position(&before))), json!({"ada": 10}));
    assert_eq!(job.totals(""), json!({"ada": 20}));

    job.run("job stop billing").unwrap();
    job.run("job start billing").unwrap();
    job.charge("ada", 3).await;
    assert_eq!(job.totals(""), json!({"ada": 30}));
}

#[tokio::test]
async fn an_explanation_names_no_record_that_was_deleted_before_the_job_started() {
    let job = Job(LocalCluster::start(TAGLINE, &Layout::default()).unwrap());
    job.run("stream create touches --partitions 1 --retention 1ms").unwrap();
    job.run("stream write touches -K : a: b:").unwrap();
    let is_trimmed =
        async || (job.json("stream describe touches")["offsets"][0]["start"] == 2).then_some(());
    eventually("the records are deleted", is_trimmed).await;
    job.run("job start tally --partitions 1 --param history=1h").unwrap();
    job.run("stream write touches -K : c:").unwrap();
    let marker = job.json(&format!("log explain {}", job.await_output("tallies", 1).await));
    let input = &marker["inputs"][0];
    assert_eq!(json!([input["from"], input["to"]]), json!([null, 3]), "{marker}");
}

#[tokio::test]
async fn an_explanation_names_no_record_from_before_a_replays_period() {
    let job = Job(LocalCluster::start(TAGLINE, &Layout::default()).unwrap());
    job.run("stream create touches --partitions 1").unwrap();
    job.run("stream write touches -K : a: b:").unwrap();
    let from = Some(SystemTime::now() + Duration::from_secs(1));
    tokio::time::sleep(Duration::from_secs(2)).await;
    let params = tagline_stream::Replay { from, ..Default::default() }.params();
    let from = params.values().next().unwrap();
    job.run(&format!("job start tally --partitions 1 --param history=1h --from {from}")).unwrap();
    job.run("stream write touches -K : c:").unwrap();
    let marker = job.json(&format!("log explain {}", job.await_output("tallies", 1).await));
    let input = &marker["inputs"][0];
    assert!(input["to"] == 3 && (input["from"].is_null() || input["from"] == 2), "{marker}");
}

#[tokio::test]
async fn an_explanation_names_no_record_from_after_a_replays_period() {
    let job = Job(LocalCluster::start(TAGLINE, &Layout::default()).unwrap());
    job.run("stream create touches --partitions 1").unwrap();
    job.run("stream write touches -K : a: b:").unwrap();
    let until = Some(SystemTime::now() + Duration::from_secs(1));
    tokio::time::sleep(Duration::from_secs(2)).await;
    ["c:", "d:"]
        .iter()
        .for_each(|it| _ = job.run(&format!("stream write touches -K : {it}")).unwrap());
    let params = tagline_stream::Replay { until, ..Default::default() }.params();
    let until = params.values().next().unwrap();
    // The interval puts the whole input into one commit.
    let options = "--param history=1h --param marker-interval=2s";
    job.run(&format!("job start tally --partitions 1 {options} --until {until}")).unwrap();
    let marker = job.json(&format!("log explain {}", job.await_output("tallies", 2).await));
    assert_eq!(marker["inputs"][0]["to"], 2, "{marker}");
}
