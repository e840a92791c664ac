//! Real tasks on real workers: takeovers, standbys, trimming, and code that panics.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::Parser;
use serde_json::{Value, json};
use tagline_log::{Command, Seek, Tag};
use tagline_metadata::status::Status;
use tagline_metadata::{Admin, Phase};
use tagline_stream::cli::{StartArgs, UpgradeArgs, WorkerArgs};
use tagline_stream::{Definition, Job, Sink, Source};
use tagline_testbed::cluster::{Layout, LocalCluster, Process};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, status_when};

const KEYS: usize = 40;

pub fn tagline(cluster: &LocalCluster, line: &str) -> String {
    cluster.cli().run(&line.split(' ').collect::<Vec<_>>()).unwrap()
}

/// Waits until a stream has this many rows, and gives all that it has.
async fn rows(cluster: &LocalCluster, stream: &str, count: usize) -> Vec<Value> {
    eventually("the rows are written", async || {
        let rows = tagline(cluster, &format!("stream read {stream}"));
        let rows: Vec<_> = rows.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
        (rows.len() >= count).then_some(rows)
    })
    .await
}

/// The built-in job `tally` on two workers that stay dead when they are killed.
struct Tally {
    cluster: LocalCluster,
    admin: Admin,
    rounds: usize,
}

impl Tally {
    async fn start(options: &str) -> Self {
        let layout = Layout { log_nodes: 3, workers: 2, restart: false, ..Layout::default() };
        let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
        tagline(&cluster, &format!("job start tally --partitions 2 {options}"));
        Self { admin: connect(&cluster).await, cluster, rounds: 0 }
    }

    fn touch(&mut self) {
        let records: String = (0..KEYS).map(|key| format!(" {key}:")).collect();
        tagline(&self.cluster, &format!("stream write touches -K :{records}"));
        self.rounds += 1;
    }

    async fn check(&self) {
        let mut counts = BTreeMap::new();
        for row in rows(&self.cluster, "tallies", KEYS * self.rounds).await {
            let count: &mut usize = counts.entry(row["key"].to_string()).or_default();
            *count += 1;
            assert!(row["count"] == *count && row["intact"] == true, "{row}");
        }
        assert_eq!(counts.into_values().collect::<Vec<_>>(), [self.rounds; KEYS]);
    }
}

fn worker_of_first_task(status: &Status) -> Process {
    let worker = status.tasks[0].worker.unwrap().0;
    Process::new(status.nodes.iter().find(|node| node.id == worker).unwrap().pid)
}

#[tokio::test]
async fn a_standby_takes_over_with_the_whole_state() {
    let mut job = Tally::start("--standbys 1").await;
    job.touch();
    job.check().await;
    let followed = |status: &Status| status.tasks.iter().all(|it| it.standbys_ready.len() == 1);
    let status = status_when(&job.admin, "standbys follow", followed).await;
    job.touch();
    kill(worker_of_first_task(&status)).await;
    job.touch();
    job.check().await;
    let standby = status.tasks[0].standbys.first().copied();
    status_when(&job.admin, "the standby runs", |it| it.tasks[0].worker == standby).await;
}

#[tokio::test]
async fn a_paused_worker_is_replaced_and_adds_nothing_when_it_wakes() {
    let mut job = Tally::start("--standbys 0").await;
    // It may hear that it was replaced before it appends. Such a round is checked, but proves less.
    for _ in 0..10 {
        job.touch();
        let zombie = worker_of_first_task(&job.admin.status().await);
        zombie.pause().unwrap();
        // These wait in its socket, so it will process them and append.
        job.touch();
        job.check().await;
        let before = refusals(&job.admin.status().await);
        zombie.resume().unwrap();
        status_when(&job.admin, "it is back", |it| it.nodes.iter().all(|node| node.up)).await;
        job.touch();
        job.check().await;
        if refusals(&job.admin.status().await) > before {
            return;
        }
    }
    panic!("the log never had to refuse the paused worker");
}

fn refusals(status: &Status) -> u64 {
    status.shards.iter().map(|shard| shard.fenced_appends).sum()
}

#[tokio::test]
async fn a_job_whose_changelog_and_input_were_trimmed_resumes_exactly() {
    let mut job = Tally::start("--param block-bytes=20000 --input-retention 1ms").await;
    for _ in 0..20 {
        job.touch();
        job.check().await;
    }
    let catalog = job.admin.catalog().await.unwrap();
    let tally = catalog.job("tally").unwrap();
    let input = tally.tag("touches", 0).unwrap();
    for tag in [Tag::local(input.anchor(), tally.first_space, 0), input] {
        until_trimmed(&job.admin, tag).await;
    }
    tagline(&job.cluster, "job stop tally");
    job.touch();
    tagline(&job.cluster, "job start tally");
    job.touch();
    job.check().await;
}

#[tokio::test]
async fn once_a_stop_is_confirmed_the_log_refuses_every_earlier_claim() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let admin = connect(&cluster).await;
    tagline(&cluster, "job start billing --tasks 3");
    let catalog = admin.catalog().await.unwrap();
    tagline(&cluster, "job stop billing");
    let job = catalog.job("billing").unwrap();
    for (task, plan) in job.tasks() {
        let claim = catalog.assignments[&task].claim;
        let fence = Command::Fence { writer: task.writer(), claim, token: 1 };
        assert!(admin.client().call(plan.home, fence).await.is_err());
    }
    tagline(&cluster, "job start billing");
}

async fn until_trimmed(admin: &Admin, tag: Tag) {
    eventually("a tag is trimmed", async || {
        let info = admin.client().describe(tag.anchor(), vec![tag]).await.ok()?;
        let first = admin.client().seek(tag.anchor(), tag, Seek::Offset(0)).await.ok()?;
        (info[0].end_offset() > 0 && first.is_none_or(|mark| mark.offset > 0)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn billing_starts_on_input_that_was_trimmed_and_resumes_after_trimming_its_shuffles() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let admin = connect(&cluster).await;
    let write = |stream, value: Value| tagline(&cluster, &format!("stream write {stream} {value}"));
    let bid = |ts| json!({"bid_id": "b", "advertiser": "acme", "price": 1, "ts": ts});
    tagline(&cluster, "stream create bids --partitions 1 --retention 1ms");
    write("bids", bid(0));
    until_trimmed(&admin, admin.catalog().await.unwrap().stream("bids").unwrap().tag(0).unwrap())
        .await;

    for minute in 0..4 {
        tagline(&cluster, "job start billing --tasks 3");
        let (id, ts) = (minute.to_string(), minute * 60_000);
        write("bids", bid(ts));
        write(
            "impressions",
            json!({"impression_id": id, "advertiser": "acme", "cpc": 5, "ts": ts}),
        );
        write("clicks", json!({"click_id": id, "impression_id": id, "ts": ts}));
        for stream in ["bids", "impressions", "clicks"] {
            write(stream, json!({"heartbeat": true, "ts": ts + 65_000}));
        }
        let row = json!({"advertiser": "acme", "window_start": ts, "bids": 1, "impressions": 1, "clicks": 1, "spend": 5});
        assert_eq!(rows(&cluster, "spend", minute + 1).await[minute..], [row]);
        if minute == 2 {
            // The watermarks of the second shuffle, which both ledger tasks read.
            let job = admin.catalog().await.unwrap().job("billing").unwrap().clone();
            until_trimmed(&admin, Tag::shared(job.plan.tasks[1].home, job.first_space + 4, 0))
                .await;
        }
        tagline(&cluster, "job stop billing");
    }
    let totals: Vec<_> =
        rows(&cluster, "charges", 4).await.iter().map(|it| it["total"].clone()).collect();
    assert_eq!(totals, [5, 10, 15, 20]);
}

static IS_MENDED: AtomicBool = AtomicBool::new(false);

fn fragile(job: &mut Job) {
    let checked = |number: u32| {
        assert!(number != 13 || IS_MENDED.load(Ordering::Relaxed), "unlucky");
        number
    };
    let (numbers, copies) = job.read(Source::json("numbers")).branch(u32::clone);
    copies.write(Sink::json("copies"));
    numbers.map(checked).write(Sink::json("checked"));
}

#[derive(Parser)]
pub struct Line<A: clap::Args> {
    #[command(flatten)]
    pub args: A,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_panic_stops_one_task_at_its_record_and_commits_nothing_of_that_step() {
    const JOBS: &[Definition] = &[Definition::new("fragile", fragile)];
    let cluster = cluster(1, &[]);
    let (admin, address) = (connect(&cluster).await, cluster.address().to_owned());
    let worker = Line::<WorkerArgs>::parse_from(["", "--threads", "1"]).args;
    tokio::spawn(async move { worker.serve(&address, None, JOBS).await });
    let start = Line::<StartArgs>::parse_from(["", "fragile", "--partitions", "2"]).args;
    start.start(&admin, JOBS).await.unwrap();

    tagline(&cluster, "stream write numbers -p 0 11 12 13 14");
    let status =
        status_when(&admin, "it fails", |it| it.tasks[0].report.phase == Phase::Failed).await;
    let error = status.tasks[0].report.error.as_deref();
    assert_eq!(error, Some("at numbers partition 0 offset 2: panicked: unlucky"));
    tagline(&cluster, "stream write numbers -p 1 99");
    assert_eq!(rows(&cluster, "copies -p 1", 1).await, [99]);
    assert_eq!(rows(&cluster, "copies -p 0", 2).await, [11, 12]);

    IS_MENDED.store(true, Ordering::Relaxed);
    for stream in ["checked", "copies"] {
        assert_eq!(rows(&cluster, &format!("{stream} -p 0"), 4).await, [11, 12, 13, 14]);
        assert_eq!(rows(&cluster, &format!("{stream} -p 1"), 1).await, [99]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_panic_after_a_shuffle_names_the_input_record() {
    fn shuffled(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("numbers")).key_by(u32::clone);
        let checked = numbers.scan("seen", |_: &mut u8, number, out| {
            assert!(number != 13, "unlucky");
            out.emit(number);
        });
        checked.write(Sink::json("checked"));
    }
    const JOBS: &[Definition] = &[Definition::new("shuffled", shuffled)];
    let cluster = cluster(1, &[]);
    let (admin, address) = (connect(&cluster).await, cluster.address().to_owned());
    let worker = Line::<WorkerArgs>::parse_from(["", "--threads", "1"]).args;
    tokio::spawn(async move { worker.serve(&address, None, JOBS).await });
    let start = Line::<StartArgs>::parse_from(["", "shuffled", "--partitions", "2"]).args;
    start.start(&admin, JOBS).await.unwrap();

    tagline(&cluster, "stream write numbers -p 0 11 12 13");
    let error = eventually("it fails", async || {
        let mut errors = admin.status().await.tasks.into_iter().filter_map(|it| it.report.error);
        errors.find(|error| error.contains("unlucky"))
    })
    .await;
    let is_named = error.contains("numbers partition 0 offset 2");
    assert!(is_named, "the error does not name the input record: {error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_a_bad_record_has_stopped_goes_on_after_the_upgrade_that_its_error_advises() {
    fn copy(job: &mut Job) {
        job.read(Source::<u32>::json("numbers")).write(Sink::json("copies"));
    }
    fn copy_or_reject(job: &mut Job) {
        copy(job);
        job.rejects().map(|reject| reject.offset).write(Sink::json("bad"));
    }
    const JOBS: &[Definition] =
        &[Definition::new("copy", copy), Definition::new("copy", copy_or_reject).version(2)];
    let cluster = cluster(1, &[]);
    let (admin, address) = (connect(&cluster).await, cluster.address().to_owned());
    let worker = Line::<WorkerArgs>::parse_from(["", "--threads", "1"]).args;
    tokio::spawn(async move { worker.serve(&address, None, JOBS).await });
    let start = Line::<StartArgs>::parse_from(["", "copy", "--partitions", "2"]).args;
    start.start(&admin, &JOBS[..1]).await.unwrap();

    tagline(&cluster, "stream write numbers -p 1 11 twelve 13");
    status_when(&admin, "it fails", |it| it.tasks[1].report.phase == Phase::Failed).await;
    Line::<UpgradeArgs>::parse_from(["", "copy"]).args.upgrade(&admin, JOBS).await.unwrap();
    assert_eq!(rows(&cluster, "copies -p 1", 2).await, [11, 13]);
    assert_eq!(rows(&cluster, "bad -p 1", 1).await, [1]);
}
