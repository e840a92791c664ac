//! `tagline sql --replace` and `tagline job upgrade --replace`, on real processes.

use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, eventually};

const TABLES: &str =
    "CREATE TABLE raw (k INT, v INT, ip STRING); CREATE TABLE sums (k INT PRIMARY KEY, n BIGINT);";

fn sql(cluster: &LocalCluster, options: &[&str], select: &str) -> Result<String, String> {
    let text = format!("{TABLES} INSERT INTO sums {select} GROUP BY k");
    cluster.cli().run(&[&["sql", "-e", &text], options].concat()).map_err(|it| it.to_string())
}

/// Sends a row from each of two addresses, and waits for the sum that must follow.
async fn expect_sum(cluster: &LocalCluster, sum: u32) {
    let rows = [r#"{"k":1,"v":10,"ip":"b"}"#, r#"{"k":1,"v":1,"ip":"a"}"#];
    cluster.cli().run(&[&["stream", "write", "raw", "--key", "1"], &rows[..]].concat()).unwrap();
    eventually(&format!("the sum is {sum}"), async || {
        let (_, body) = crate::monitoring::get(cluster.address(), "/api/jobs/sums/state/sums/1");
        body.contains(&format!(r#"n\":{sum}}}"#)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_changed_query_keeps_the_sums_and_drops_nothing_unless_it_is_told_to() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let (filtered, counted) =
        ("SELECT k, SUM(v) FROM raw WHERE ip <> 'b'", "SELECT k, COUNT(*) FROM raw");
    sql(&cluster, &["--replace"], "SELECT k, SUM(v) FROM raw").unwrap();
    expect_sum(&cluster, 11).await;

    assert!(sql(&cluster, &[], filtered).unwrap_err().contains("--replace"));
    let shown = sql(&cluster, &["--replace"], filtered).unwrap();
    assert!(shown.contains("keeps the groups") && shown.contains("replaced sums"), "{shown}");
    assert!(!sql(&cluster, &["--replace"], filtered).unwrap().contains("replaced"));
    expect_sum(&cluster, 12).await;

    assert!(
        sql(&cluster, &["--replace", "--check"], counted).unwrap().contains("drops the groups")
    );
    assert!(sql(&cluster, &["--replace"], counted).unwrap_err().contains("--allow-drop"));
    expect_sum(&cluster, 13).await;
    cluster.cli().run(&["job", "stop", "sums"]).unwrap();
    sql(&cluster, &["--replace", "--allow-drop"], counted).unwrap();
    expect_sum(&cluster, 2).await;

    // The stopped job's replacement may not have ended yet.
    sql(&cluster, &["--replace"], counted).unwrap();
    sql(&cluster, &["--replace", "--allow-drop", "--reprocess"], counted).unwrap();
    expect_sum(&cluster, 10).await;
    let shown = sql(&cluster, &["--replace", "--allow-drop", "--reprocess"], counted).unwrap();
    assert!(
        shown.contains("does not read its input again") && !shown.contains("replaced"),
        "{shown}"
    );
}

#[tokio::test]
async fn billing_with_adjustments_is_replaced_after_a_move_and_keeps_its_state_for_a_new_attribution()
 {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    run("job start billing --partitions 1 --tasks 2 --param adjustments=refunds");
    run("shard add 1");
    run("shard move --job billing --task join-0 --to 2");
    run("job upgrade billing --replace --param attribution=5m");
    run(r#"stream write refunds {"adjustment_id":"r","advertiser":"a","amount":-1,"ts":0}"#);
    assert!(run("stream read rejects --follow --limit 1").contains("below zero"));
    eventually("status counts the refund once", async || {
        let status = cluster.cli().run(&["status"]).unwrap_or_else(|it| format!("{it:#}"));
        status.contains("has rejected 1 of the records of refunds").then_some(())
    })
    .await;
}
