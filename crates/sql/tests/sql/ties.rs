//! Which row a top-N keeps of those that tie, or whose times mislead.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tagline_stream::Scheduler;

use crate::harness::{contents, job, pass_log_time};

#[test]
fn which_of_a_windows_tied_rows_rank_first_does_not_depend_on_the_number_of_tasks() {
    let rankings = [
        ("", "PARTITION BY window_start, window_end", 3),
        (", PRIMARY KEY (n)", "", 1),
        (", PRIMARY KEY (n)", "", 3),
    ];
    for (key, partition, limit) in rankings {
        let [one, others @ ..] = [1, 7, 11, 16].map(|tasks| {
            let mut job = job(&format!(
                "CREATE TABLE t (k INT, s BIGINT, ts AS TO_TIMESTAMP_LTZ(s, 0), WATERMARK FOR ts AS ts);
                CREATE TABLE best (n BIGINT, k INT {key}); SET 'tasks' = '{tasks}';
                INSERT INTO best SELECT n, k FROM (SELECT *, ROW_NUMBER() OVER ({partition} ORDER BY c DESC) AS n FROM (
                    SELECT k, COUNT(*) AS c, window_start, window_end FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                    GROUP BY k, window_start, window_end)) WHERE n <= {limit}"
            ));
            (0..50).for_each(|k| job.send("t", "", &json!({"k": k, "s": 0})));
            job.send("t", "", &json!({"k": 0, "s": 9}));
            contents(job.take_records("best"))
        });
        assert_eq!(one.len(), limit);
        assert!(others.iter().all(|it| *it == one), "{one:?}, and {others:?}");
    }
}

/// The row that is kept as the last, if the first was logged an hour ahead in partition 0, and the second in this one.
fn last_row(partition: u32) -> Vec<String> {
    let mut job = job(
        "CREATE TABLE t (k INT, v INT, arrival AS PROCTIME()); CREATE TABLE kept (k INT PRIMARY KEY, v INT);
        SET 'partitions' = '2';
        INSERT INTO kept SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival DESC) AS n FROM t)
        WHERE n = 1",
    );
    for (v, logged, partition) in [(1, 3_600_000, 0), (2, 1_000, partition)] {
        job.set_log_time(logged);
        job.send_batch(
            "t",
            partition,
            [(None, Some(json!({"k": 7, "v": v}).to_string().as_bytes()))],
        );
        job.run();
        job.crash();
    }
    contents(job.take_records("kept"))
}

#[test]
fn the_last_row_by_proctime_is_a_partitions_last_although_the_clocks_were_set_back() {
    assert_eq!(last_row(0), [r#"{"k":7,"v":2}"#]);
}

/// Each key's records are in one partition, and the clocks go ahead and are set back twice. `rows` has a key `k`, a
/// number `v` and `arrival`, and may join `names`, whose records come at any time.
fn check_last_rows(rows: &str, limit: usize) {
    let sql = format!(
        "CREATE TABLE t (k INT, v INT, ts AS TO_TIMESTAMP_LTZ(0, 0), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);
        CREATE TABLE names (v INT, ts AS TO_TIMESTAMP_LTZ(0, 0), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);
        CREATE TABLE versions (v INT PRIMARY KEY, w INT);
        CREATE TABLE kept (k INT, n BIGINT, v INT, PRIMARY KEY (k, n)); SET 'partitions' = '2'; SET 'tasks' = '7';
        CREATE VIEW ranked AS SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival DESC) AS n FROM {}
        INSERT INTO kept {}",
        rows.split_once(';').map_or(rows, |it| it.0).to_owned() + ";",
        rows.split_once(';').map_or("SELECT k, n, v FROM ranked WHERE n <= #", |it| it.1).replace('#', &limit.to_string()),
    );
    for seed in 0..4 {
        let (mut rng, mut sent) = (SmallRng::seed_from_u64(seed), BTreeMap::<_, Vec<_>>::new());
        let (mut job, mut unnamed) = (Scheduler::new(job(&sql), seed, 20), Vec::new());
        for v in 0..120 {
            let (k, lead) = (rng.random_range(0..6), [3_600_000, 60_000, 0][v as usize / 50]);
            job.job().set_log_time(1_000 + v / 3 + lead);
            job.job().send_batch(
                "t",
                k % 2,
                [(None, Some(json!({"k": k, "v": v}).to_string().as_bytes()))],
            );
            sent.entry(k).or_default().insert(0, v);
            unnamed.insert(rng.random_range(0..=unnamed.len()), v);
            while rows.contains("names")
                && (v == 119 || rng.random_ratio(1, 3))
                && let Some(v) = unnamed.pop()
            {
                job.job().send("names", "", &json!({"v": v}));
            }
            job.run(rng.random_range(0..20));
        }
        pass_log_time(job.drained(), 9_000_000);
        job.drained().idle(10);
        let rows =
            sent.iter().flat_map(|(k, all)| (1..=limit).zip(all).map(move |(n, v)| (k, n, v)));
        let expected =
            Vec::from_iter(rows.map(|(k, n, v)| format!(r#"{{"k":{k},"n":{n},"v":{v}}}"#)));
        assert_eq!(contents(job.drained().take_records("kept")), expected, "seed {seed}");
    }
}

#[test]
fn several_last_rows_by_proctime_are_in_their_partitions_order() {
    check_last_rows("t", 9);
}

#[test]
fn the_last_rows_by_proctime_are_in_their_partitions_order_behind_a_join() {
    for from in [
        "t JOIN names ON t.v = names.v AND t.k <= names.v + 9",
        "names JOIN t ON t.v = names.v AND t.k <= names.v + 9",
        "t JOIN names ON t.v = names.v AND t.ts = names.ts",
        "t LEFT JOIN versions FOR SYSTEM_TIME AS OF t.arrival ON t.v = versions.v AND w > 0",
    ] {
        for limit in [1, 9] {
            check_last_rows(&format!("(SELECT k, t.v, t.arrival FROM {from})"), limit);
        }
    }
}

#[test]
fn the_last_row_by_proctime_is_its_partitions_last_if_the_query_reads_the_stream_twice() {
    let last = "(SELECT * FROM ranked WHERE n <= #) r";
    check_last_rows(&format!("t; SELECT t.k, n, t.v FROM t JOIN {last} ON t.v = r.v"), 1);
    check_last_rows(
        "(SELECT * FROM t WHERE v % 2 = 0 UNION ALL SELECT * FROM t WHERE v % 2 = 1)",
        1,
    );
}

#[test]
#[should_panic(expected = "an earlier row was kept as the last")]
fn known_issue_another_partitions_row_that_was_logged_while_clocks_were_ahead_stays_the_last() {
    assert_eq!(last_row(1), [r#"{"k":7,"v":2}"#], "an earlier row was kept as the last");
}
