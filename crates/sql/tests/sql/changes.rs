//! Jobs of many tasks, with crashes and any timing, against the answers of plain loops.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_stream::{Scheduler, Written};

use crate::harness::{contents, cramped_job, job};

#[derive(Clone, Copy)]
struct Event {
    k: Option<i64>,
    v: i64,
    second: i64,
}

type Answer = Vec<[Option<i64>; 3]>;

const TUMBLE: &str = "DESCRIPTOR(ts), INTERVAL '10' SECOND";

fn groups<K: Ord, V>(pairs: impl IntoIterator<Item = (K, V)>) -> BTreeMap<K, Vec<V>> {
    let mut groups = BTreeMap::<K, Vec<V>>::new();
    pairs.into_iter().for_each(|(key, value)| groups.entry(key).or_default().push(value));
    groups
}

/// Runs a query of `a` and `b` that gives `x`, `y` and `z`. It is upserted by `key`, or else appended.
fn check(query: &str, key: Option<&str>, answer: impl Fn(&[Event], &[Event]) -> Answer) {
    let tables = ["a", "b"].map(|name| {
        format!(
            "CREATE TABLE all_{name} (k INT, v INT, s INT, ts AS TO_TIMESTAMP_LTZ(s, 0), WATERMARK FOR ts AS ts - INTERVAL '3' SECOND)
             WITH ('topic' = '{name}'); CREATE VIEW {name} AS SELECT * FROM all_{name} WHERE v IS NOT NULL;"
        )
    });
    let key = key.map_or(String::new(), |it| format!(", PRIMARY KEY ({it})"));
    let sql = format!(
        "{} SET 'partitions' = '3'; CREATE TABLE r (x INT, y INT, z INT{key}); INSERT INTO r {query}",
        tables.concat()
    );
    let streams = if query.contains(" b ") { &["a", "b"][..] } else { &["a"] };
    for seed in 0..8 {
        let (mut rng, mut sent) = (SmallRng::seed_from_u64(seed), [Vec::new(), Vec::new()]);
        let job = if seed < 6 { job(&sql) } else { cramped_job(&sql) };
        let mut scheduler = Scheduler::new(job, seed, 20);
        if seed >= 6 {
            scheduler.job().store_as_columns();
        }
        let send = |scheduler: &mut Scheduler, stream, partition, value: Value| {
            scheduler.job().send_batch(
                stream,
                partition,
                [(None, Some(value.to_string().as_bytes()))],
            );
        };
        let keys = [3, 40][seed as usize % 2];
        for number in 0..250 {
            let (k, side) = (
                Some(rng.random_range(0..keys)).filter(|&it| it > 0),
                rng.random_range(0..streams.len()),
            );
            let event =
                Event { k, v: number * 37 % 251, second: number / 5 + rng.random_range(0..=3) };
            send(
                &mut scheduler,
                streams[side],
                rng.random_range(0..3),
                json!({"k": k, "v": event.v, "s": event.second}),
            );
            sent[side].push(event);
            scheduler.run(rng.random_range(0..30));
            if seed >= 6 && number % 60 == 30 {
                _ = scheduler.job().rescale(rng.random_range(3..12));
            }
        }
        for (stream, partition) in streams.iter().flat_map(|&it| [(it, 0), (it, 1), (it, 2)]) {
            send(&mut scheduler, stream, partition, json!({"s": 1000}));
        }
        let mut expected = Vec::from_iter(
            answer(&sent[0], &sent[1])
                .iter()
                .map(|[x, y, z]| json!({"x": x, "y": y, "z": z}).to_string()),
        );
        expected.sort();
        assert!(!expected.is_empty());
        let records = scheduler.drained().take_records("r");
        if let Some(Written { key: Some(key), value, is_deletion, .. }) = records.last() {
            let found =
                scheduler.job().look_up::<String>("r", str::from_utf8(key).unwrap()).unwrap();
            let from_task = scheduler.job().look_up_in_tasks("r", str::from_utf8(key).unwrap());
            assert_eq!(from_task.as_ref(), Ok(&found));
            assert_eq!(found.map(String::into_bytes).as_ref(), (!is_deletion).then_some(value));
        }
        assert_eq!(contents(records), expected, "seed {seed}");
        assert_eq!(contents(scheduler.drained().take_records("r-rejects")), [""; 0]);
    }
}

#[test]
fn an_aggregate_of_an_aggregate_follows_its_retractions() {
    let inner = "SELECT v % 100 AS g, SUM(v) AS total, COUNT(k) AS n FROM a GROUP BY v % 100";
    check(
        &format!(
            "SELECT n, MIN(total) + MAX(total) + AVG(total), COUNT(DISTINCT total % 9) FROM ({inner}) GROUP BY n"
        ),
        Some("x"),
        |a, _| {
            let inner = groups(a.iter().map(|it| (it.v % 100, it))).into_values();
            let outer = groups(inner.map(|all| {
                (
                    all.iter().flat_map(|it| it.k).count() as i64,
                    all.iter().map(|it| it.v).sum::<i64>(),
                )
            }));
            let row = |(n, totals): (i64, Vec<i64>)| {
                let mixed = totals.iter().min().unwrap()
                    + totals.iter().max().unwrap()
                    + totals.iter().sum::<i64>() / totals.len() as i64;
                [n, mixed, BTreeSet::from_iter(totals.iter().map(|it| it % 9)).len() as i64]
                    .map(Some)
            };
            outer.into_iter().map(row).collect()
        },
    );
}

#[test]
fn a_top_n_takes_in_rows_from_below_when_others_fall() {
    let inner = "SELECT v % 120 AS g, SUM(v) AS total FROM a GROUP BY v % 120";
    check(
        &format!(
            "SELECT n, g, total FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY total, g DESC) AS n FROM ({inner})) WHERE n <= 40"
        ),
        Some("x"),
        |a, _| {
            let totals = groups(a.iter().map(|it| (it.v % 120, it.v))).into_iter();
            let sorted =
                BTreeSet::from_iter(totals.map(|(g, all)| (all.iter().sum::<i64>(), Reverse(g))));
            (1..=40).zip(sorted).map(|(n, (total, g))| [n, g.0, total].map(Some)).collect()
        },
    );
}

#[test]
fn a_top_n_of_rows_that_only_grow_drops_those_that_are_pushed_out() {
    check(
        "SELECT v, k, s FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v DESC) AS n FROM a) WHERE n < 36",
        Some("x"),
        |a, _| {
            let is_top = |it: &&Event| {
                a.iter().filter(|other| other.k == it.k && other.v > it.v).count() < 35
            };
            a.iter().filter(is_top).map(|it| [Some(it.v), it.k, Some(it.second)]).collect()
        },
    );
}

#[test]
fn an_outer_join_pads_just_the_rows_that_have_no_partner_now() {
    let right = "(SELECT k, v % 3 AS part, MAX(v) AS most FROM b GROUP BY k, v % 3) m";
    check(
        &format!(
            "SELECT COALESCE(v, -1), COALESCE(most, -1), m.k FROM a FULL JOIN {right} ON a.k = m.k AND v > most"
        ),
        Some("x, y"),
        |a, b| {
            let right = Vec::from_iter(
                groups(b.iter().map(|it| ((it.k, it.v % 3), it.v)))
                    .into_iter()
                    .map(|(key, all)| (key.0, all.into_iter().max())),
            );
            let meet = |left: &Event, right: &(Option<i64>, Option<i64>)| {
                left.k.is_some() && left.k == right.0 && Some(left.v) > right.1
            };
            let pairs = a.iter().flat_map(|left| {
                right.iter().filter(|it| meet(left, it)).map(|it| [Some(left.v), it.1, it.0])
            });
            let lefts = a
                .iter()
                .filter(|left| !right.iter().any(|it| meet(left, it)))
                .map(|it| [Some(it.v), Some(-1), None]);
            let rights = right
                .iter()
                .filter(|it| !a.iter().any(|left| meet(left, it)))
                .map(|it| [Some(-1), it.1, it.0]);
            pairs.chain(lefts).chain(rights).collect()
        },
    );
}

#[test]
fn an_inner_join_only_grows_with_or_without_bounds_on_time() {
    for (bounds, within) in [
        ("", -99..=99),
        ("AND b.ts > a.ts - INTERVAL '2' SECOND AND b.ts - INTERVAL '5' SECOND <= a.ts", -1..=5),
    ] {
        check(
            &format!("SELECT a.v, b.v, b.k FROM a, b WHERE b.k = a.k AND a.v < 99 {bounds}"),
            None,
            |a, b| {
                let pairs = a.iter().flat_map(|a| b.iter().map(move |b| (a, b)));
                let meet = |(a, b): &(&Event, &Event)| {
                    a.k.is_some()
                        && a.k == b.k
                        && a.v < 99
                        && within.contains(&(b.second - a.second))
                };
                pairs.filter(meet).map(|(a, b)| [Some(a.v), Some(b.v), b.k]).collect()
            },
        );
    }
}

#[test]
fn a_union_without_all_gives_each_row_once() {
    check("SELECT k, v % 2, 0 FROM a UNION SELECT DISTINCT k, v % 3, 0 FROM b ", None, |a, b| {
        let rows = a.iter().map(|it| (it.k, it.v % 2)).chain(b.iter().map(|it| (it.k, it.v % 3)));
        BTreeSet::from_iter(rows).into_iter().map(|(k, v)| [k, Some(v), Some(0)]).collect()
    });
}

#[test]
fn windows_of_windows_are_joined_back_to_them() {
    let query = "WITH counts AS (SELECT k, window_time AS t, COUNT(DISTINCT v % 50) AS n
                    FROM HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '6' SECOND) GROUP BY window_start, window_end, window_time, k),
                 peaks AS (SELECT window_time AS t, MAX(n) AS n FROM TUMBLE(TABLE counts, DESCRIPTOR(t), INTERVAL '2' SECOND) GROUP BY window_start, window_end)
                 SELECT SECOND(c.t), k, c.n FROM counts c JOIN peaks p ON c.t = p.t AND c.n >= p.n";
    check(query, None, |a, _| {
        let counts =
            groups(a.iter().flat_map(|it| {
                [1, 3, 5].map(|more| ((it.second / 2 * 2 + more, it.k), it.v % 50))
            }));
        let rows = Vec::from_iter(
            counts
                .into_iter()
                .map(|((t, k), all)| [Some(t), k, Some(BTreeSet::from_iter(all).len() as i64)]),
        );
        rows.iter()
            .filter(|row| rows.iter().all(|it| it[0] != row[0] || it[2] <= row[2]))
            .copied()
            .collect()
    });
}

#[test]
fn each_way_to_ask_for_a_windows_highest_row_appends_it_once() {
    let peaks = format!(
        "SELECT MAX(v) AS v, window_start AS t, window_end AS e FROM TUMBLE(TABLE a, {TUMBLE}) GROUP BY window_start, window_end"
    );
    let ranked = |rows: String| {
        format!(
            "SELECT v, k, s FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY v DESC) n FROM {rows}) WHERE n = 1"
        )
    };
    for query in [
        format!("SELECT a.v, k, s FROM a JOIN ({peaks}) p ON a.v = p.v WHERE ts >= t AND ts < e"),
        format!(
            "SELECT w.v, k, s FROM TUMBLE(TABLE a, {TUMBLE}) w JOIN ({peaks}) p ON w.v = p.v AND window_start = t AND window_end = e"
        ),
        ranked(format!("TUMBLE(TABLE a, {TUMBLE})")),
        ranked(format!(
            "(SELECT MAX(v) v, k, s, window_start, window_end FROM TUMBLE(TABLE a, {TUMBLE}) GROUP BY k, s, window_start, window_end)"
        )),
    ] {
        check(&query, None, |a, _| {
            let highest = groups(a.iter().map(|it| (it.second / 10, it)))
                .into_values()
                .flat_map(|all| all.into_iter().max_by_key(|it| it.v));
            highest.map(|it| [Some(it.v), it.k, Some(it.second)]).collect()
        });
    }
}

#[test]
fn groups_that_are_upserted_by_their_own_key_come_and_go() {
    let query =
        "SELECT v % 2, SUM(v), k FROM a WHERE k > 0 GROUP BY k, v % 2 HAVING SUM(v) % 5 > 0";
    check(query, Some("x, z"), |a, _| {
        let sums = groups(a.iter().filter_map(|it| Some(((it.k?, it.v % 2), it.v)))).into_iter();
        let rows = sums.map(|((k, odd), all)| [odd, all.iter().sum(), k]);
        rows.filter(|row| row[1] % 5 > 0).map(|row| row.map(Some)).collect()
    });
    let query =
        "SELECT n, n % 2, COUNT(*) FROM (SELECT COUNT(*) AS n FROM a GROUP BY k) GROUP BY n, n % 2";
    check(query, Some("y, x"), |a, _| {
        let counts =
            groups(a.iter().map(|it| (it.k, ()))).into_values().map(|all| (all.len() as i64, ()));
        groups(counts).into_iter().map(|(n, all)| [n, n % 2, all.len() as i64].map(Some)).collect()
    });
}

#[test]
fn a_top_n_is_upserted_by_its_own_key_with_or_without_the_number() {
    for (limit, key) in [(1, "x"), (1, "x, y"), (3, "x, y"), (3, "z")] {
        let ranked =
            "SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v) AS n FROM a WHERE k > 0";
        check(&format!("SELECT k, n, v FROM ({ranked}) WHERE n <= {limit}"), Some(key), |a, _| {
            let first = |(k, all)| {
                (1..=limit).zip(BTreeSet::from_iter(all)).map(move |(n, v)| [k, n, v].map(Some))
            };
            groups(a.iter().filter_map(|it| Some((it.k?, it.v))))
                .into_iter()
                .flat_map(first)
                .collect()
        });
    }
}

#[test]
fn the_last_logged_row_of_an_upserted_union_counts_whichever_stream_is_read_first() {
    for seed in 0..10 {
        let mut job = job("CREATE TABLE a (v INT); CREATE TABLE b (v INT); CREATE TABLE o (k INT PRIMARY KEY, v INT);
            SET 'tasks' = '3'; INSERT INTO o SELECT 1, v FROM a UNION ALL SELECT 1, v FROM b");
        // The order of sending stands for that of reading.
        for (stream, v) in [("a", 2), ("b", 1)] {
            job.set_log_time(1_000 * v);
            job.send(stream, "", &json!({"v": v}));
        }
        let mut scheduler = Scheduler::new(job, seed, 0);
        scheduler.run(100);
        assert_eq!(contents(scheduler.drained().take_records("o")), [r#"{"k":1,"v":2}"#]);
    }
}

#[test]
fn a_keyed_table_that_gets_another_key_settles_on_the_rows_that_were_logged_last() {
    for seed in 0..10 {
        let job = job("CREATE TABLE a (id INT PRIMARY KEY, k INT); CREATE TABLE b (id INT PRIMARY KEY, k INT);
            CREATE TABLE o (k INT PRIMARY KEY, id INT); SET 'tasks' = '9';
            INSERT INTO o SELECT k, id FROM a UNION ALL SELECT k, id FROM b");
        let (mut rng, mut rows) = (SmallRng::seed_from_u64(seed), Vec::new());
        let mut scheduler = Scheduler::new(job, seed, 20);
        for number in 0..200 {
            // Ten records of one stream share each millisecond.
            let stream = ["a", "b"][number / 10 % 2];
            let (id, k) = (rng.random_range(0..30), rng.random_range(0..8));
            let value = (k > 0).then(|| format!(r#"{{"k":{k},"id":{id}}}"#));
            scheduler.job().set_log_time(number as i64 / 10);
            let key = id.to_string();
            scheduler.job().send_batch(
                stream,
                0,
                [(Some(key.as_bytes()), value.as_deref().map(str::as_bytes))],
            );
            scheduler.run(rng.random_range(0..3));
            rows.retain(|(it, _)| *it != (stream, id));
            rows.extend(value.map(|it| ((stream, id), (k, it))));
        }
        let last = BTreeMap::from_iter(rows.into_iter().map(|it| it.1)).into_values();
        assert_eq!(
            contents(scheduler.drained().take_records("o")),
            Vec::from_iter(last),
            "seed {seed}"
        );
    }
}
