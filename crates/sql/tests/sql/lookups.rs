//! Joins as of a time, and tables that are idle.

use std::time::Duration;

use serde_json::json;
use tagline_sql::Session;
use tagline_stream::{Rehearsal, Scheduler};

use crate::harness::{contents, job, select};

const TABLES: &str = "
    CREATE TABLE sales (item STRING, n INT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(),
        WATERMARK FOR ts AS ts - INTERVAL '10' SECOND);
    CREATE TABLE prices (item STRING PRIMARY KEY, cents INT, maker BIGINT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3),
        WATERMARK FOR ts AS ts);
    CREATE TABLE makers (id INT, item STRING, name STRING, PRIMARY KEY (item, id));";

const RECORDS: [(&str, u32, &str); 9] = [
    ("makers", 0, r#"{"id":7,"item":"tea","name":"Ada"}"#),
    ("prices", 0, r#"{"item":"tea","cents":300,"maker":7,"ms":5000}"#),
    ("prices", 0, r#"{"item":"tea","cents":250,"maker":8,"ms":1000}"#),
    ("sales", 0, r#"{"item":"tea","n":1,"ms":999}"#),
    ("sales", 1, r#"{"item":"tea","n":2,"ms":5000}"#),
    ("sales", 2, r#"{"item":"tea","n":3,"ms":4999}"#),
    ("sales", 2, r#"{"n":4,"ms":6000}"#),
    ("prices", 0, r#"{"item":"tea","cents":1,"ms":5000}"#),
    ("sales", 1, r#"{"item":"tea","n":5,"ms":6000}"#),
];

fn rows(query: &str) -> Vec<String> {
    select(&format!("{TABLES} {query}"), &RECORDS)
}

#[test]
fn a_row_gets_the_version_of_its_time_or_of_its_arrival() {
    let query = |join, time, more| {
        rows(&format!(
            "SELECT n, cents FROM sales s {join} prices FOR SYSTEM_TIME AS OF s.{time} AS p ON p.item = s.item {more}"
        ))
    };
    assert_eq!(query("JOIN", "ts", ""), ["2|300", "3|250", "5|1"]);
    assert_eq!(query("JOIN", "arrival", ""), ["1|250", "2|250", "3|250", "5|1"]);
    // A version that fails the condition does not uncover an older one.
    assert_eq!(
        query("LEFT JOIN", "ts", "AND cents = 250"),
        ["1|NULL", "2|NULL", "3|250", "4|NULL", "5|NULL"]
    );
    assert_eq!(query("LEFT JOIN", "ts", "WHERE n > 1 AND maker IS NULL"), ["4|NULL", "5|1"]);
}

#[test]
fn joined_rows_keep_their_time_for_a_further_lookup_and_a_window() {
    let query = "
        CREATE VIEW sold AS SELECT s.ts, n * cents AS cents, name FROM sales s
        JOIN prices FOR SYSTEM_TIME AS OF s.ts p ON s.item = p.item
        LEFT JOIN makers FOR SYSTEM_TIME AS OF s.arrival ON id = maker AND makers.item = s.item;
        SELECT name, SUM(cents) FROM TABLE(TUMBLE(TABLE sold, DESCRIPTOR(ts), INTERVAL '5' SECOND))
        GROUP BY name, window_start, window_end";
    assert_eq!(rows(query), ["Ada|600", "NULL|5", "NULL|750"]);
}

#[test]
fn a_row_waits_for_versions_as_long_as_their_watermark_is_delayed() {
    let tables = TABLES.replace("AS ts);", "AS ts - INTERVAL '1' MINUTE);");
    let query =
        "SELECT n, cents FROM sales s JOIN prices FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item";
    assert_eq!(select(&format!("{tables} {query}"), &RECORDS), ["2|1", "3|250", "5|1"]);
}

#[test]
fn a_row_that_is_deleted_and_written_again_in_one_batch_is_found() {
    let mut job = job(&format!(
        "{TABLES} CREATE TABLE sold (cents INT);
        INSERT INTO sold SELECT cents FROM sales s JOIN prices FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item"
    ));
    let (key, row) = (Some(&b"tea"[..]), &br#"{"item":"tea","cents":300,"ms":1000}"#[..]);
    job.set_log_time(1_005);
    job.send_batch("prices", 0, [(key, None), (key, Some(row))]);
    job.send("sales", "", &json!({"item": "tea", "ms": 2_000}));
    assert_eq!(contents(job.take_records("sold")), [r#"{"cents":300}"#]);
}

#[test]
fn a_lookup_that_cannot_be_done_is_refused() {
    for (from, reason) in [
        ("prices FOR SYSTEM_TIME AS OF ts", "the table that follows JOIN"),
        ("sales s, prices FOR SYSTEM_TIME AS OF s.ts", "the table that follows JOIN"),
        (
            "sales s JOIN sales FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item",
            "with a PRIMARY KEY",
        ),
        ("sales s FULL JOIN prices FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item", "LEFT JOIN"),
        ("sales s JOIN prices FOR SYSTEM_TIME AS OF s.ms p ON p.item = s.item", "WATERMARK column"),
        ("sales s JOIN makers FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item", "column id equal"),
        (
            "prices s JOIN makers FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item AND id = 1",
            "only grows",
        ),
        (
            "sales s JOIN prices FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item JOIN prices q ON q.item = s.item",
            "both with and without",
        ),
    ] {
        let error = Session::default().prepare(&format!("{TABLES} SELECT 1 FROM {from}")).err();
        let error = error.unwrap_or_else(|| panic!("{from} is accepted")).to_string();
        assert!(error.contains(reason), "{from}: {error}");
    }
}

#[test]
fn a_job_that_looks_up_ranks_and_groups_is_right_through_crashes_and_rescales() {
    let sql = format!(
        "{TABLES} CREATE TABLE best (item STRING PRIMARY KEY, cents BIGINT, kinds BIGINT, least INT);
        SET 'partitions' = '4';
        INSERT INTO best SELECT item, SUM(cents), COUNT(DISTINCT cents), MIN(n) FROM (
            SELECT s.item, n, cents, ROW_NUMBER() OVER (PARTITION BY s.item ORDER BY n DESC) AS place
            FROM sales s JOIN prices FOR SYSTEM_TIME AS OF s.ts p ON p.item = s.item
        ) WHERE place <= 40 GROUP BY item"
    );
    let (mut cluster, mut rescales) = (Scheduler::new(job(&sql), 1, 20), 0);
    for n in 0..100 {
        for item in ["a", "b", "c", "d", "e"] {
            cluster.job().send("prices", item, &json!({"item": item, "cents": n / 2, "ms": n}));
            cluster.job().send("sales", &n.to_string(), &json!({"item": item, "n": n, "ms": n}));
            cluster.run(150);
        }
        rescales += u32::from(cluster.job().rescale(5 + n % 16).is_ok());
    }
    let row = |item| format!(r#"{{"item":"{item}","cents":1580,"kinds":20,"least":60}}"#);
    assert_eq!(
        contents(cluster.drained().take_records("best")),
        ["a", "b", "c", "d", "e"].map(row)
    );
    assert!(rescales > 2, "only {rescales} rescales");
}

/// A job that counts by the minute, and has had one record in one of its partitions, at the start of 1970.
fn counting(time: &str, options: &str) -> Rehearsal {
    let mut job = job(&format!(
        "CREATE TABLE t (ms BIGINT, {time}) {options}; CREATE TABLE counts (n BIGINT); SET 'partitions' = '3';
        INSERT INTO counts SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
        GROUP BY window_start, window_end"
    ));
    job.set_log_time(0);
    job.send("t", "", &json!({"ms": 0}));
    job
}

fn second_of_first_row(mut job: Rehearsal) -> Option<i64> {
    (1..120).find(|second| {
        job.set_log_time(1_000 * second);
        job.pass_age(Duration::from_secs(1));
        contents(job.take_records("counts")) == [r#"{"n":1}"#]
    })
}

#[test]
fn windows_close_with_no_further_record_by_proctime_or_after_an_idle_timeout() {
    let event_time = "ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '2' SECOND";
    let timeout = "WITH ('scan.watermark.idle-timeout' = '10 s')";
    assert_eq!(second_of_first_row(counting("ts AS PROCTIME()", "")), Some(60));
    assert_eq!(second_of_first_row(counting(event_time, timeout)), Some(72));
    assert_eq!(second_of_first_row(counting(event_time, "")), None);
}

#[test]
fn the_watermark_of_a_lookup_by_arrival_follows_the_log_although_a_partition_is_empty() {
    let mut job = job(
        "CREATE TABLE clicks (shop STRING, arrival AS PROCTIME()); CREATE TABLE shops (shop STRING PRIMARY KEY, city STRING);
        CREATE TABLE placed (city STRING); SET 'partitions' = '2';
        INSERT INTO placed SELECT city FROM clicks c LEFT JOIN shops FOR SYSTEM_TIME AS OF c.arrival AS s ON s.shop = c.shop",
    );
    job.set_log_time(50_000);
    job.send("clicks", "", &json!({"shop": "north"}));
    crate::harness::pass_log_time(&mut job, 60_000);
    assert_eq!(job.take_records("placed").len(), 1);
    job.crash();
    let (_, tasks) = job.into_tasks();
    let least = tasks.iter().filter_map(|task| task.watermark()).map(|it| it.0).min();
    assert!(least >= Some(60_000), "{least:?}");
}
