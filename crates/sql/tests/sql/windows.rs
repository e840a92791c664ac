//! Windows and joins by time.

use std::collections::BTreeSet;

use serde_json::json;
use tagline_sql::Session;
use tagline_stream::Scheduler;

use crate::harness::{contents, job, pass_log_time, select, select_with_rejects};

const TABLE: &str =
    "CREATE TABLE t (k STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(),
    WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);";

fn records(rows: &[(&str, i64)]) -> Vec<(&'static str, u32, String)> {
    rows.iter().map(|(key, ms)| ("t", 0, json!({"k": key, "ms": ms}).to_string())).collect()
}

#[test]
fn a_window_comes_out_once_when_the_watermark_reaches_its_end() {
    let mut job = job(&format!(
        "{TABLE} CREATE TABLE counts (until TIMESTAMP(3), n INT); INSERT INTO counts SELECT window_end, COUNT(*)
         FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECONDS)) GROUP BY window_start, window_end"
    ));
    [0, 10_999, 9_999].iter().for_each(|ms| job.send("t", "", &json!({"ms": ms})));
    assert_eq!(job.take_records("counts"), []);
    [11_000, 5].iter().for_each(|ms| job.send("t", "", &json!({"ms": ms})));
    assert_eq!(
        contents(job.take_records("counts")),
        [r#"{"until":"1970-01-01 00:00:10.000","n":2}"#]
    );
    let rejects = contents(job.take_records("counts-rejects"));
    assert!(rejects.len() == 1 && rejects[0].contains("behind the watermark of t"), "{rejects:?}");
}

#[test]
fn a_session_ends_a_gap_after_its_last_row() {
    let sql = format!(
        "{TABLE} SELECT k, SECOND(window_start), SECOND(window_end), COUNT(*)
         FROM SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY k, window_start, window_end"
    );
    let input = records(&[
        ("a", 1000),
        ("b", 2000),
        ("a", 5000),
        ("b", 7000),
        ("b", 12_001),
        ("a", 20_000),
    ]);
    assert_eq!(select(&sql, &input), ["a|1|10|2", "a|20|25|1", "b|12|17|1", "b|2|12|2"]);
}

#[test]
fn a_late_row_is_rejected_only_where_a_result_could_have_come_out() {
    let sql = format!(
        "{TABLE} SELECT x.ms, y.ms FROM t x, t y WHERE y.ts > x.ts AND y.ts <= x.ts + INTERVAL '1' SECOND"
    );
    let input = records(&[("a", 1000), ("a", 90_000), ("a", 2000)]);
    assert_eq!(select_with_rejects(&sql, &input), (vec!["1000|2000".into()], Vec::new()));
}

#[test]
fn deduplication_by_a_key_and_a_time_keeps_late_rows() {
    let sql = format!(
        "{TABLE} SELECT ms FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, ts ORDER BY arrival) AS n FROM t) WHERE n = 1"
    );
    let input = records(&[("a", 9000), ("a", 1000), ("a", 9000), ("a", 1000)]);
    assert_eq!(select(&sql, &input), ["1000", "9000"]);
}

#[test]
fn a_batch_has_totals_even_of_no_rows() {
    let sql = format!("{TABLE} SELECT COUNT(*), MAX(ms) FROM t WHERE k = 'b'");
    assert_eq!(select(&sql, &records(&[])), ["0|NULL"]);
    assert_eq!(select(&sql, &records(&[("a", 1)])), ["0|NULL"]);
    assert_eq!(select(&sql, &records(&[("b", 1)])), ["1|1"]);
}

#[test]
fn a_time_may_be_on_the_last_day_and_may_not_be_in_a_zone_without_an_offset() {
    let sql = format!("{TABLE} SELECT TRY_CAST(k AS TIMESTAMP) FROM t");
    for (text, time) in [
        ("9999-12-31", "9999-12-31 00:00:00.000"),
        ("9999-12-31T23:59:59.9999999Z", "9999-12-31 23:59:59.999"),
        ("1969-12-31 23:59:59.9995-01:00", "1970-01-01 00:59:59.999"),
        ("2024-01-01T10:00+01:00[Europe/Paris]", "2024-01-01 09:00:00.000"),
        ("2024-01-01T10:00[Europe/Paris]", "NULL"),
    ] {
        assert_eq!(select(&sql, &records(&[(text, 0)])), [time]);
    }
}

#[test]
fn deduplication_keeps_the_first_or_the_last_to_arrive() {
    let input = records(&[("a", 2), ("a", 1), ("b", 7), ("a", 9), ("a", 3)]);
    let query = |order| {
        format!(
            "SELECT k, ms FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY {order}) AS n FROM t) WHERE n = 1"
        )
    };
    for (order, kept) in
        [("arrival", "a|2"), ("arrival DESC", "a|3"), ("ts", "a|1"), ("ts DESC", "a|9")]
    {
        assert_eq!(select(&format!("{TABLE} {}", query(order)), &input), [kept, "b|7"]);
    }
    let mut first = job(&format!(
        "{TABLE} CREATE TABLE firsts (k STRING, ms BIGINT); INSERT INTO firsts {}",
        query("arrival")
    ));
    first.set_log_time(1_000);
    [2, 1].iter().for_each(|ms| first.send("t", "", &json!({"k": "a", "ms": ms})));
    pass_log_time(&mut first, 2_000);
    assert_eq!(contents(first.take_records("firsts")), [r#"{"k":"a","ms":2}"#]);
}

/// The rows that deduplication keeps in runs over a backlog, in which rows 0 to 5 are spread over three partitions.
fn kept_from_backlog(order: &str) -> BTreeSet<String> {
    let run = |seed| {
        let mut job = job(&format!(
            "SET 'partitions' = '3'; SET 'tasks' = '9';
            CREATE TABLE t (v INT, arrival AS PROCTIME()); CREATE TABLE kept (n BIGINT PRIMARY KEY, v INT);
            INSERT INTO kept SELECT n, v FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY {order}) AS n FROM t)
            WHERE n = 1"
        ));
        for v in 0..6 {
            job.set_log_time(1_000 * i64::from(v));
            job.send_batch("t", v % 3, [(None, Some(json!({"v": v}).to_string().as_bytes()))]);
        }
        let mut scheduler = Scheduler::new(job, seed, 0);
        scheduler.run(200);
        pass_log_time(scheduler.job(), 6_000);
        contents(scheduler.drained().take_records("kept"))
    };
    (0..20).flat_map(run).collect()
}

#[test]
fn a_result_that_changes_follows_proctime_whichever_partition_is_read_first() {
    assert_eq!(Vec::from_iter(kept_from_backlog("arrival DESC")), [r#"{"n":1,"v":5}"#]);
    assert_eq!(Vec::from_iter(kept_from_backlog("arrival, v DESC")), [r#"{"n":1,"v":0}"#]);
}

#[test]
fn the_first_row_by_proctime_is_the_first_in_the_log() {
    let kept = Vec::from_iter(kept_from_backlog("arrival"));
    assert_eq!(kept, [r#"{"n":1,"v":0}"#], "a later row came first");
}

#[test]
fn a_bare_select_keeps_rows_for_the_grace_that_is_set_and_in_a_batch_for_ever() {
    for (setting, pairs) in
        [("'grace' = '1h'", 0), ("'grace' = '24h'", 1), ("'execution.runtime-mode' = 'batch'", 1)]
    {
        let tables = ["a", "b"].map(|it| {
            format!("CREATE TABLE {it} (k INT, s INT, ts AS TO_TIMESTAMP_LTZ(s, 0), WATERMARK FOR ts AS ts);")
        });
        let sql = format!(
            "{} SET {setting}; SELECT a.k FROM a JOIN b ON a.k = b.k AND a.ts = b.ts",
            tables.concat()
        );
        let mut actions = Session::default().prepare(&sql).unwrap();
        let Some(tagline_sql::Action::Select(select)) = actions.pop() else {
            panic!("it is a SELECT")
        };
        let (mut run, mut found) = (select.start(&[("a", 1), ("b", 1)]).unwrap(), 0);
        for minute in 0..=181 {
            let row = if minute % 181 == 0 {
                json!({"k": 1, "s": 0})
            } else {
                json!({"k": -minute, "s": minute * 60})
            };
            let stream = ["a", "b"][minute as usize % 2];
            run.feed((stream, 0), minute * 60_000, [(None, Some(row.to_string().as_bytes()))]);
            found += run.take_rows().len();
        }
        assert_eq!(found, pairs, "{setting}");
    }
}

#[test]
fn the_first_rows_by_proctime_do_not_depend_on_event_time_crashes_or_rescales() {
    for seed in 0..10 {
        let job = job("SET 'partitions' = '3'; SET 'tasks' = '9'; CREATE TABLE kept (v INT, n BIGINT);
            CREATE TABLE t (v INT, ts AS TO_TIMESTAMP_LTZ(-v, 0), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);
            INSERT INTO kept SELECT v, n FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY v / 10 ORDER BY arrival) AS n FROM t)
            WHERE n <= 3");
        let (mut scheduler, mut expected) = (Scheduler::new(job, seed, 20), Vec::new());
        for v in 10..100 {
            pass_log_time(scheduler.job(), v.into());
            scheduler.job().send_batch(
                "t",
                v % 3,
                [(None, Some(json!({"v": v}).to_string().as_bytes()))],
            );
            scheduler.run(seed as _);
            if v % 30 == 1 {
                _ = scheduler.job().rescale(v / 10 + 3);
            }
            expected.extend((v % 10 < 3).then(|| format!(r#"{{"v":{v},"n":{}}}"#, v % 10 + 1)));
        }
        assert_eq!(contents(scheduler.drained().take_records("kept")), expected, "seed {seed}");
    }
}

#[test]
fn first_rows_by_proctime_that_cannot_wait_for_the_log_are_refused_but_for_old_jobs() {
    let tables = "CREATE TABLE d (v INT PRIMARY KEY); CREATE TABLE kept (v INT PRIMARY KEY);
        CREATE TABLE t (v INT, ts AS TO_TIMESTAMP_LTZ(v, 0), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);";
    let windows = "TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY)";
    let beside =
        format!("UNION ALL SELECT MAX(v) FROM {windows} GROUP BY window_start, window_end");
    let joined = "(SELECT t.* FROM t JOIN d FOR SYSTEM_TIME AS OF t.ts ON d.v = t.v)";
    for (from, rest) in [(windows, ""), ("t", &beside), (joined, "")] {
        for start in ["", "INSERT INTO kept"] {
            let sql = |order| {
                format!(
                    "{tables} {start} SELECT v FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY {order}) AS n FROM {from}) WHERE n = 1 {rest}"
                )
            };
            let error = Session::default().prepare(&sql("arrival")).err().expect("it is refused");
            assert!(error.to_string().contains("a second column"), "{error}");
            assert!(Session::default().prepare(&sql("arrival, v")).is_ok());
            assert!(Session::of_earlier_releases()[1].prepare(&sql("arrival")).is_ok());
        }
    }
}

#[test]
fn the_first_row_by_proctime_is_exact_behind_windows_of_proctime() {
    for seed in 0..20 {
        let mut job = job("SET 'partitions' = '3'; SET 'tasks' = '9'; CREATE TABLE kept (v INT);
            CREATE TABLE t (v INT, arrival AS PROCTIME());
            INSERT INTO kept SELECT v FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY arrival) AS n
            FROM TUMBLE(TABLE t, DESCRIPTOR(arrival), INTERVAL '1' DAY)) WHERE n = 1");
        for v in 0..3 {
            pass_log_time(&mut job, v.into());
            job.send_batch("t", v, [(None, Some(json!({"v": v}).to_string().as_bytes()))]);
        }
        (3..6).for_each(|time| pass_log_time(&mut job, time));
        let mut scheduler = Scheduler::new(job, seed, 0);
        scheduler.run(200);
        assert_eq!(
            contents(scheduler.drained().take_records("kept")),
            [r#"{"v":0}"#],
            "a later row came first"
        );
    }
}

#[test]
fn a_session_is_written_as_soon_as_the_watermark_has_passed_its_end() {
    let mut job = job("CREATE TABLE t (k INT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts);
        CREATE TABLE r (n BIGINT); SET 'tasks' = '3'; INSERT INTO r SELECT COUNT(*)
        FROM SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '100' SECOND) GROUP BY k, window_start, window_end");
    for (k, ms, rows) in
        [(1, 7, ""), (1, 100_007, ""), (2, 200_007, ""), (2, 200_008, r#"{"n":2}"#)]
    {
        job.send("t", "", &json!({"k": k, "ms": ms}));
        assert_eq!(contents(job.take_records("r")).concat(), rows, "{ms}");
    }
}

#[test]
fn no_row_of_a_batch_is_late() {
    let sql = "CREATE TABLE t (s BIGINT, ts AS TO_TIMESTAMP_LTZ(s, 0), WATERMARK FOR ts AS ts) WITH ('scan.watermark.idle-timeout' = '1s');
        SELECT COUNT(*) FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_start, window_end";
    let records = [1_700_000_000, 70, 61, 1, 2, 3].map(|it| ("t", 0, format!(r#"{{"s":{it}}}"#)));
    assert_eq!(crate::harness::select(sql, &records), ["1", "2", "3"]);
}
