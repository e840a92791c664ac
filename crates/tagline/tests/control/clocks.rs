//! Billing on log nodes whose clocks are all wrong at once. No record and no charge may be lost.
//!
//! The nodes run with `shifted_clock.c` preloaded, so the machine's own clock is never touched.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tagline_log::ShardId;
use tagline_metadata::Admin;
use tagline_testbed::cluster::{Layout, LocalCluster, Process};

use crate::harness::{TAGLINE, connect, eventually, kill, log_node, status_when};

const DAY_S: i64 = 86_400;
/// Several rounds of retention.
const LONG_ENOUGH_TO_TRIM: Duration = Duration::from_secs(4);

struct Rig {
    cluster: LocalCluster,
    admin: Admin,
    /// Each log node, and the command that starts it with the shifted clock.
    nodes: Vec<(Process, Vec<String>)>,
    /// How far the true time is from this machine's.
    true_shift_s: i64,
    /// How many clicks were acknowledged.
    clicks: usize,
}

impl Rig {
    /// A cluster that has charged some clicks.
    async fn start() -> Self {
        let layout = Layout { workers: 1, restart: false, ..Layout::default() };
        let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
        let (library, shift) = (cluster.home().join("clock.so"), cluster.home().join("shift"));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control/shifted_clock.c");
        let built =
            Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
        assert!(built.unwrap().success());
        fs::write(&shift, 0i64.to_ne_bytes()).unwrap();
        let prefix = [
            "env".to_string(),
            format!("LD_PRELOAD={}", library.display()),
            format!("CLOCK_SHIFT_FILE={}", shift.display()),
        ];
        let nodes = (1..=3).map(|id| log_node(&cluster, id));
        let nodes = nodes.map(|node| (node, [&prefix[..], &node.command_line().unwrap()].concat()));
        let (nodes, admin) = (nodes.collect(), connect(&cluster).await);
        let mut rig = Self { cluster, admin, nodes, true_shift_s: 0, clicks: 0 };
        rig.reboot_all(0).await;
        rig.run("job start billing --partitions 2").unwrap();
        rig.bill_more().await;
        // Records start to age only once their shard has sampled them.
        tokio::time::sleep(LONG_ENOUGH_TO_TRIM).await;
        rig
    }

    fn run(&self, line: &str) -> anyhow::Result<String> {
        self.cluster.cli().run(&Vec::from_iter(line.split(' ')))
    }

    fn set_clocks(&self, shift_s: i64) {
        let mut file = File::options().write(true).open(self.cluster.home().join("shift")).unwrap();
        file.write_all(&shift_s.to_ne_bytes()).unwrap();
    }

    async fn reboot_all(&mut self, shift_s: i64) {
        for &(process, _) in &self.nodes {
            kill(process).await;
        }
        self.set_clocks(shift_s);
        for (process, command) in &mut self.nodes {
            *process = self.cluster.spawn(command).unwrap();
        }
        status_when(&self.admin, "every shard is whole again", |status| {
            let mut shards = status.shards.iter();
            status.controller.is_some()
                && shards.all(|shard| shard.leader.is_some() && shard.in_sync.len() == 3)
        })
        .await;
    }

    fn true_time_ms(&self) -> i64 {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
        now.as_millis() as i64 + 1000 * self.true_shift_s
    }

    /// Writes an impression and its click, dated at the true time.
    fn click(&mut self) -> anyhow::Result<()> {
        let (id, ts) = (self.clicks, self.true_time_ms());
        let shown = format!(r#"{{"impression_id":"i{id}","advertiser":"a","cpc":7,"ts":{ts}}}"#);
        let clicked = format!(r#"{{"click_id":"c{id}","impression_id":"i{id}","ts":{ts}}}"#);
        self.run(&format!("stream write impressions -k i{id} {shown}"))?;
        self.run(&format!("stream write clicks -k i{id} {clicked}"))?;
        self.clicks += 1;
        Ok(())
    }

    /// Sends more clicks, and checks that every record and every charge so far is there.
    async fn bill_more(&mut self) {
        status_when(&self.admin, "no shard doubts the clocks", |status| {
            status.shards.iter().all(|shard| shard.leader.is_some() && shard.clock_skew.is_none())
        })
        .await;
        (0..5).for_each(|_| self.click().unwrap());
        let count = |stream| self.run(&format!("stream read {stream}")).unwrap().lines().count();
        let is_billed = async || (count("charges") >= self.clicks).then_some(());
        eventually("every click is charged", is_billed).await;
        let counts = ["impressions", "clicks", "charges", "rejects", "unbilled"].map(count);
        assert_eq!(counts, [self.clicks, self.clicks, self.clicks, 0, 0]);
        let logged_ms = self.admin.client().time_ms(ShardId(1)).await.unwrap() as i64;
        assert!(logged_ms.abs_diff(self.true_time_ms()) < 600_000, "the log's time is wrong");
    }

    /// Checks that the status, the nodes' logs and a producer's error all say what is wrong.
    async fn expect_refusals(&mut self, how_far: &str) {
        let explains = |text: &str| text.contains(how_far) && text.contains("tagline clock accept");
        status_when(&self.admin, "every shard doubts the clocks", |status| {
            status.shards.iter().all(|shard| shard.clock_skew.is_some())
                && status.warnings.iter().any(|warning| explains(warning))
        })
        .await;
        let error = self.click().unwrap_err().to_string();
        assert!(explains(&error), "{error}");
        eventually("a node logs it", async || explains(&self.cluster.output()).then_some(())).await;
        tokio::time::sleep(LONG_ENOUGH_TO_TRIM).await;
    }
}

#[tokio::test]
async fn clocks_that_go_eight_days_ahead_and_are_put_right_cost_no_record() {
    let mut rig = Rig::start().await;
    rig.set_clocks(8 * DAY_S);
    rig.expect_refusals("m ahead of the log's time").await;
    rig.set_clocks(0);
    rig.bill_more().await;
}

#[tokio::test]
async fn nodes_that_boot_a_year_behind_acknowledge_no_click_that_they_would_reject() {
    let mut rig = Rig::start().await;
    rig.reboot_all(-365 * DAY_S).await;
    rig.expect_refusals("m behind the log's time").await;
    rig.set_clocks(0);
    rig.bill_more().await;
}

#[tokio::test]
async fn a_cluster_that_was_off_for_eight_days_goes_on_with_all_its_records_after_one_command() {
    let mut rig = Rig::start().await;
    rig.true_shift_s = 8 * DAY_S;
    rig.reboot_all(8 * DAY_S).await;
    rig.expect_refusals("m ahead of the log's time").await;
    rig.run("clock accept").unwrap();
    tokio::time::sleep(LONG_ENOUGH_TO_TRIM).await;
    rig.bill_more().await;
}

#[tokio::test]
async fn a_wrong_time_that_was_accepted_can_be_taken_back() {
    let mut rig = Rig::start().await;
    for (shift_s, how_far) in [(8 * DAY_S, "m ahead of"), (0, "m behind")] {
        rig.set_clocks(shift_s);
        rig.expect_refusals(how_far).await;
        rig.run("clock accept").unwrap();
    }
    rig.bill_more().await;
}
