//! Which row a top-N keeps of those that tie, or whose times mislead.

use serde_json::json;

use crate::harness::{contents, job};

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

#[test]
#[should_panic(expected = "an earlier row was kept as the last")]
fn known_issue_another_partitions_row_that_was_logged_while_clocks_were_ahead_stays_the_last() {
    assert_eq!(last_row(1), [r#"{"k":7,"v":2}"#], "an earlier row was kept as the last");
}
