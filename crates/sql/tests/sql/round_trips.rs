//! After a takeover, each operator gets through a backlog in few round trips to the log.

use serde_json::json;
use tagline_stream::Rehearsal;

use crate::harness::{contents, job_with_many_blocks};

const KEYS: usize = 10_000;
const BATCH: usize = 100;
const TABLES: &str = "
    CREATE TABLE orders (id INT, about STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts);
    CREATE TABLE payments (id INT, about STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts);";

fn send(job: &mut Rehearsal, stream: &str, first: usize) {
    let row = |id| json!({"id": id, "about": format!("about {id}"), "ms": 5}).to_string();
    let values = Vec::from_iter((first..first + BATCH).map(row));
    job.send_batch(stream, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
}

/// Fills a query's state with orders. The result must be the same if it is taken over before a `backlog` comes.
#[track_caller]
fn check(sql: &str, backlog: &str, most_round_trips: usize) {
    let run = |is_taken_over| {
        let mut job = job_with_many_blocks(&format!("{TABLES} {sql}"));
        for first in (0..KEYS).step_by(BATCH) {
            send(&mut job, "orders", first);
            job.run();
        }
        if is_taken_over {
            job.crash();
        }
        (0..KEYS).step_by(BATCH).rev().for_each(|first| send(&mut job, backlog, first));
        (job.run_counting_round_trips(), contents(job.take_records("result")))
    };
    let [(_, expected), (round_trips, result)] = [false, true].map(run);
    assert!(result.len() == KEYS && result == expected, "{} rows", result.len());
    assert!((1..=most_round_trips).contains(&round_trips), "{round_trips} round trips");
}

#[test]
fn an_aggregation() {
    let sql = "CREATE TABLE result (id INT PRIMARY KEY, n BIGINT);
        INSERT INTO result SELECT id, COUNT(*) FROM orders GROUP BY id";
    check(sql, "orders", 20);
}

#[test]
fn an_interval_join() {
    let sql = "CREATE TABLE result (id INT, about STRING);
        INSERT INTO result SELECT o.id, o.about FROM orders o JOIN payments p
        ON o.id = p.id AND p.ts BETWEEN o.ts AND o.ts + INTERVAL '1' MINUTE";
    check(sql, "payments", 25);
}

#[test]
fn a_top_n() {
    let sql = "CREATE TABLE result (id INT PRIMARY KEY, about STRING);
        INSERT INTO result SELECT id, about
        FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY about DESC) AS n FROM orders) WHERE n = 1";
    check(sql, "orders", 5);
}
