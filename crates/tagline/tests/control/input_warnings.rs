//! Input that puts a job's results at risk shows in `status`, the console and the metrics.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, connect, eventually, status_when};
use crate::jobs::tagline;
use crate::monitoring::{get, total};

const MINUTE_MS: u64 = 60_000;

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn billing() -> LocalCluster {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    tagline(&cluster, "job start billing --partitions 2");
    cluster
}

fn write(cluster: &LocalCluster, stream: &str, partition: u32, value: &Value) {
    tagline(cluster, &format!("stream write {stream} -p {partition} {value}"));
}

/// Waits until `status` and the console have the warning, and the metric has reached `least`.
async fn expect_warning(cluster: &LocalCluster, text: &str, metric: &str, least: f64) {
    let admin = connect(cluster).await;
    let status =
        status_when(&admin, text, |it| it.warnings.iter().any(|it| it.contains(text))).await;
    eventually("the console and the metrics show it", async || {
        let pages: String = status.nodes.iter().map(|it| get(&it.address, "/metrics").1).collect();
        let is_shown = get(cluster.address(), "/api/overview").1.contains(text);
        (is_shown && total(&pages, metric) >= least).then_some(())
    })
    .await;
}

#[tokio::test]
async fn rejects_are_warned_of_and_do_not_hold_up_a_rolling_restart() {
    let cluster = billing();
    let click = json!({"click_id": "c", "impression_id": "i", "ts": now_ms() * 1000});
    (0..2).for_each(|partition| write(&cluster, "clicks", partition, &click));
    let warning = "job billing has rejected 2 of 2 records of clicks";
    expect_warning(&cluster, warning, "tagline_task_rejects_total", 2.0).await;
    tagline(&cluster, "wait --timeout 1m");
}

#[tokio::test]
async fn an_event_that_is_later_than_grace_is_warned_of_where_its_time_matters() {
    let cluster = billing();
    write(&cluster, "budgets", 0, &json!({"advertiser": "a", "budget": 1, "ts": 0}));
    for minutes in [50, 61] {
        let ts = now_ms() - minutes * MINUTE_MS;
        write(&cluster, "clicks", 0, &json!({"click_id": "c", "impression_id": "i", "ts": ts}));
    }
    let warning = "has had 1 of 2 events of clicks later than its grace";
    expect_warning(&cluster, warning, "tagline_task_late_events_total", 1.0).await;
    let printed = tagline(&cluster, "status");
    assert!(!printed.contains("of budgets"), "{printed}");
}

#[tokio::test]
async fn a_heartbeat_from_a_fast_clock_is_warned_of() {
    let cluster = billing();
    write(&cluster, "clicks", 1, &json!({"heartbeat": true, "ts": now_ms() + 50 * MINUTE_MS}));
    let warning = "ahead of the log's time, in clicks partition 1";
    expect_warning(&cluster, warning, "tagline_job_watermark_lead_seconds", 2400.0).await;
}

#[tokio::test]
async fn a_partition_that_holds_windows_back_is_warned_of_until_it_gets_a_heartbeat() {
    let cluster = billing();
    let heartbeat = json!({"heartbeat": true, "ts": now_ms()});
    let bid = json!({"bid_id": "b", "advertiser": "a", "price": 1, "ts": now_ms() - 5 * MINUTE_MS});
    write(&cluster, "bids", 0, &bid);
    write(&cluster, "bids", 0, &heartbeat);
    for stream in ["impressions", "clicks"] {
        (0..2).for_each(|partition| write(&cluster, stream, partition, &heartbeat));
    }
    let warning = "held back by bids partition 1, which has had no event";
    expect_warning(&cluster, warning, "tagline_job_watermark_delay_seconds", 290.0).await;

    write(&cluster, "bids", 1, &heartbeat);
    status_when(&connect(&cluster).await, "the warning has gone", |status| {
        status.warnings.is_empty() && status.jobs.iter().any(|job| job.watermark_ms.is_some())
    })
    .await;
}
