//! Deduplication by a key and its time, which remembers keys only for the horizon.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_sql::{Action, Session};
use tagline_stream::{Rehearsal, Scheduler};

use crate::harness::{contents, cramped_job, job, pass_log_time};

const START: i64 = 1_800_000_000_000;
const MINUTE: i64 = 60_000;
const TABLES: &str = "CREATE TABLE kept (id INT, copy INT);
    CREATE TABLE t (id INT, copy INT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);";

fn statement(keys: &str, limit: u32) -> String {
    format!(
        "INSERT INTO kept SELECT id, copy FROM
        (SELECT *, ROW_NUMBER() OVER (PARTITION BY {keys} ORDER BY arrival) AS n FROM t) WHERE n <= {limit}"
    )
}

fn send(job: &mut Rehearsal, partition: u32, [id, copy, ms]: [i64; 3]) {
    let value = json!({"id": id, "copy": copy, "ms": ms}).to_string();
    job.send_batch("t", partition, [(None, Some(value.as_bytes()))]);
}

fn pass(job: &mut Rehearsal, now: i64, minutes: u64) {
    job.pass_age(Duration::from_mins(minutes));
    pass_log_time(job, now);
    job.idle(10);
}

#[test]
fn a_repeat_is_dropped_within_the_horizon_and_rejected_beyond_it_and_a_late_row_is_kept() {
    let mut job = job(&format!("SET 'horizon' = '10m'; {TABLES} {}", statement("id, ts", 1)));
    let mut now = START;
    let mut outcome = |minutes: u64, row| {
        now += minutes as i64 * MINUTE;
        pass(&mut job, now, minutes);
        send(&mut job, 0, row);
        pass(&mut job, now + 1_000, 0);
        let rejects = job.take::<Value>("kept-rejects");
        assert!(rejects.iter().all(|it| it["reason"].as_str().unwrap().contains("horizon")));
        [job.take::<Value>("kept").len(), rejects.len()]
    };
    assert_eq!(outcome(0, [1, 0, START]), [1, 0]);
    assert_eq!(outcome(5, [1, 1, START]), [0, 0]);
    assert_eq!(outcome(1, [2, 0, START - 9_000 * MINUTE]), [1, 0]);
    assert_eq!(outcome(30, [1, 2, START]), [0, 1]);
    assert_eq!(outcome(1, [3, 0, START + 1]), [1, 0]);
}

#[test]
fn the_first_logged_copy_is_the_only_one_through_crashes_and_rescales_and_no_state_is_left() {
    for seed in 0..8 {
        let settings = "SET 'horizon' = '2m'; SET 'partitions' = '3'; SET 'tasks' = '6';";
        let job = cramped_job(&format!("{settings} {TABLES} {}", statement("id, ts", 1)));
        let (mut scheduler, mut now) = (Scheduler::new(job, seed, 50), START);
        for round in 0..12 {
            for (copy, id) in (0..).zip((0..20 * (round + 1)).chain(20 * round..20 * (round + 1))) {
                now += 1;
                scheduler.job().set_log_time(now);
                let copy = if id / 20 == round && copy == id { 0 } else { 1 };
                send(scheduler.job(), (now % 3) as u32, [id, copy, START + id / 20 * MINUTE]);
                scheduler.run(seed as u32);
            }
            if round % 2 == 1 {
                scheduler.job().rescale(4 + (round as u32 + seed as u32) % 5).unwrap();
            }
            scheduler.run(300);
            now = START + (round + 1) * MINUTE;
            pass(scheduler.drained(), now, 1);
        }
        let job = scheduler.drained();
        let mut expected = Vec::from_iter((0..240).map(|id| format!(r#"{{"id":{id},"copy":0}}"#)));
        expected.sort();
        assert_eq!(contents(job.take_records("kept")), expected, "seed {seed}");
        assert!(job.take::<Value>("kept-rejects").len() > 100, "seed {seed}");
        let held = job.state_bytes();
        pass(job, now + 10 * MINUTE, 10);
        assert!(job.state_bytes() < held, "seed {seed}");
    }
}

#[test]
fn only_the_first_row_of_a_key_with_a_time_has_bounded_state() {
    for (keys, limit, is_bounded) in [("id, ts", 1, true), ("id", 1, false), ("id, ts", 2, false)] {
        let actions =
            Session::default().prepare(&format!("{TABLES} {}", statement(keys, limit))).unwrap();
        let [Action::Insert(insert)] = &actions[..] else { panic!("it starts one job") };
        assert_eq!(insert.warnings.is_empty(), is_bounded, "{keys}, {limit}");
    }
}
