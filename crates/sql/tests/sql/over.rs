//! `OVER` in a running job. `flink_queries` has its answers.

use serde_json::{Value, json};
use tagline_sql::Session;

use crate::harness::{job, pass_log_time};

const TABLES: &str = "CREATE TABLE t (v INT, s INT, ts AS TO_TIMESTAMP_LTZ(s, 0), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);
    CREATE TABLE o (v INT, total BIGINT); SET 'partitions' = '2';";

fn totals(job: &mut tagline_stream::Rehearsal) -> Vec<(i64, i64)> {
    job.take::<Value>("o")
        .iter()
        .map(|it| (it["v"].as_i64().unwrap(), it["total"].as_i64().unwrap()))
        .collect()
}

#[test]
fn rows_by_proctime_are_in_the_logs_order_whatever_their_times_and_a_quiet_partition_holds_none_back()
 {
    let mut job = job(&format!(
        "{TABLES} INSERT INTO o SELECT v, SUM(v) OVER (ORDER BY arrival RANGE INTERVAL '1' SECOND PRECEDING) FROM t"
    ));
    for (v, partition, logged) in [(1, 1, 1_000), (2, 0, 1_500), (4, 1, 2_400)] {
        job.set_log_time(logged);
        job.send_batch(
            "t",
            partition,
            [(None, Some(json!({"v": v, "s": -v}).to_string().as_bytes()))],
        );
    }
    (3..8).for_each(|second| pass_log_time(&mut job, 1000 * second));
    assert_eq!(totals(&mut job), [(1, 1), (2, 3), (4, 6)]);
}

#[test]
fn a_late_row_is_rejected_and_counts_for_no_other() {
    let mut job =
        job(&format!("{TABLES} INSERT INTO o SELECT v, SUM(v) OVER (ORDER BY ts) FROM t"));
    for (v, partition, s) in [(1, 0, 5), (2, 0, 4), (4, 1, 3), (8, 0, 9), (16, 1, 9)] {
        job.send_batch(
            "t",
            partition,
            [(None, Some(json!({"v": v, "s": s}).to_string().as_bytes()))],
        );
    }
    assert_eq!(totals(&mut job), [(4, 4), (1, 5)]);
    assert_eq!(job.take::<Value>("o-rejects").len(), 1);
}

#[test]
fn rows_cannot_go_both_by_their_arrival_and_by_their_time() {
    let sql =
        format!("{TABLES} SELECT SUM(v) OVER (ORDER BY arrival), SUM(v) OVER (ORDER BY ts) FROM t");
    assert!(
        Session::default().prepare(&sql).is_err_and(|it| it.to_string().contains("PROCTIME()"))
    );
}
