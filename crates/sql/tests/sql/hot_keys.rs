//! Each operator gets one hot key at two sizes. What it costs may grow no faster than the query needs.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_stream::{ProgressCounter, Rehearsal, Scheduler};

use crate::harness::{contents, cramped_job, job, pass_log_time};

/// A stream, and a row of it.
type Record = (&'static str, Value);

#[derive(Debug, Default)]
struct Cost {
    /// Rows, timers and stored items that were handled.
    work: u64,
    logged_bytes: u64,
    /// Changes to state and rows of the result.
    largest_commit_bytes: u64,
}

fn send(job: &mut Rehearsal, records: &[Record]) {
    // A large batch of input would pass for a large commit.
    let is_wide = |it: &Record| it.1.to_string().len() > 10_000;
    for batch in records.chunk_by(|one, other| one.0 == other.0 && !is_wide(one)) {
        let values = Vec::from_iter(batch.iter().map(|(_, row)| row.to_string()));
        job.send_batch(batch[0].0, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
    }
}

/// Runs the query on these records, a hundred at a time.
fn cost_of(sql: &str, records: &[Record]) -> Cost {
    cost_until(sql, records, None)
}

/// The same, after which the log's time may go on to `end`.
fn cost_until(sql: &str, records: &[Record], end: Option<i64>) -> Cost {
    let (mut job, mut cost) = (job(sql), Cost::default());
    cost.work = ProgressCounter::beats_during(|| {
        for (time, some) in (0..).zip(records.chunks(100)).chain(end.map(|it| (it, &[][..]))) {
            job.set_log_time(time);
            send(&mut job, some);
            if some.is_empty() {
                pass_log_time(&mut job, time);
            }
            while job.step() {
                let before =
                    std::mem::replace(&mut cost.logged_bytes, job.changelog_bytes_written());
                let slices = job.stored().map(|it| it.data.len() as u64);
                cost.largest_commit_bytes = slices
                    .chain([cost.logged_bytes - before])
                    .fold(cost.largest_commit_bytes, u64::max);
            }
        }
    });
    cost
}

/// The result must be the same if a job that has next to no memory goes through crashes and rescales.
fn assert_undisturbed(sql: &str, records: &[Record]) -> Vec<String> {
    let mut calm = job(sql);
    send(&mut calm, records);
    let expected = contents(calm.take_records("result"));
    let (mut cluster, rounds) = (Scheduler::new(cramped_job(sql), 1, 30), 20);
    for (round, some) in records.chunks(records.len().div_ceil(rounds)).enumerate() {
        match round {
            0 | 7 | 12 | 15 => cluster.drained().crash(),
            3 | 10 | 17 if !cluster.job().is_rescaling() => _ = cluster.job().rescale(round as u32),
            _ => {}
        }
        send(cluster.job(), some);
        cluster.run(100);
    }
    assert!(contents(cluster.drained().take_records("result")) == expected, "the results differ");
    expected
}

/// Ten times the size may cost twenty times as much, and no commit may be large. Gives the smaller result.
fn assert_linear(sql: &str, size: usize, records: impl Fn(usize) -> Vec<Record>) -> Vec<String> {
    let [small, large] = [size, 10 * size].map(|size| cost_of(sql, &records(size)));
    assert_grows_linearly(size, &small, &large);
    assert_undisturbed(sql, &records(size))
}

#[track_caller]
fn assert_grows_linearly(size: usize, small: &Cost, large: &Cost) {
    assert!(large.largest_commit_bytes < 1 << 20, "{small:?} became {large:?}");
    assert!(large.work <= 20 * small.work.max(size as u64), "{small:?} became {large:?}");
    assert!(large.logged_bytes <= 20 * small.logged_bytes, "{small:?} became {large:?}");
}

/// Products whose prices rise as they come. Then all become cheaper than any before, the dearest first.
fn products(count: usize) -> Vec<Record> {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut product = |id: usize, price: i64| {
        let price = price + rng.random_range(0..50);
        ("products", json!({"id": id, "about": "x".repeat(200), "price": price}))
    };
    let mut all = Vec::from_iter((0..count).map(|id| product(id, id as i64)));
    all.extend((0..count).rev().map(|id| product(id, id as i64 - 2 * count as i64)));
    all
}

const PRODUCTS: &str = "CREATE TABLE products (id INT PRIMARY KEY, about STRING, price BIGINT);";

#[test]
fn the_top_rows_of_a_table_that_changes() {
    let sql = format!(
        "{PRODUCTS} CREATE TABLE result (n BIGINT PRIMARY KEY, id INT, about STRING);
        INSERT INTO result SELECT n, id, about
        FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY price DESC) AS n FROM products) WHERE n <= 3"
    );
    assert_eq!(assert_linear(&sql, 3_000, products).len(), 3);
}

#[test]
fn the_maximum_of_a_table_that_changes() {
    let sql = format!(
        "{PRODUCTS} CREATE TABLE result (about STRING PRIMARY KEY, label STRING);
        INSERT INTO result SELECT about, MAX(CAST(price AS STRING) || about) FROM products GROUP BY about"
    );
    assert_eq!(assert_linear(&sql, 3_000, products).len(), 1);
}

#[test]
fn a_lookup_in_a_history_that_comes_newest_first_or_in_no_order() {
    let sql = "CREATE TABLE rates (currency STRING PRIMARY KEY, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts);
        CREATE TABLE orders (currency STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts);
        CREATE TABLE result (age BIGINT);
        INSERT INTO result SELECT o.ms - r.ms FROM orders o JOIN rates FOR SYSTEM_TIME AS OF o.ts AS r ON r.currency = o.currency";
    for stride in [1, 7_919] {
        let result = assert_linear(sql, 4_000, |count| {
            let record = |stream, ms| (stream, json!({"currency": "EUR", "ms": ms}));
            let rates = (0..count).rev().map(|it| record("rates", it * stride % count * 10));
            rates.chain((0..count).map(|it| record("orders", it * 10 + 3))).collect()
        });
        assert!(result == vec![r#"{"age":3}"#; 4_000], "{:?}", (result.len(), result.last()));
    }
}

const ORDERS: &str = "CREATE TABLE orders (id INT PRIMARY KEY, currency STRING, status INT);
    CREATE TABLE currencies (currency STRING PRIMARY KEY, symbol STRING);";

fn order(id: usize, currency: &str, status: usize) -> Record {
    ("orders", json!({"id": id, "currency": currency, "status": status}))
}

fn currency(symbol: &str) -> Record {
    ("currencies", json!({"currency": "EUR", "symbol": symbol.repeat(100)}))
}

#[test]
fn updates_in_a_join_of_either_side() {
    let sql = format!(
        "{ORDERS} CREATE TABLE result (id INT PRIMARY KEY, status INT, symbol STRING);
        INSERT INTO result SELECT id, status, symbol FROM orders o LEFT JOIN currencies c ON o.currency = c.currency"
    );
    let result = assert_linear(&sql, 1_500, |count| {
        let orders = |status| (0..count).map(move |it| order(it * status % count, "EUR", status));
        orders(1).chain([currency("a")]).chain(orders(7)).chain([currency("b")]).collect()
    });
    let is_current = |it: &&String| it.contains(r#""status":7,"symbol":"b"#);
    assert_eq!(result.iter().filter(is_current).count(), 1_500);
}

#[test]
fn rows_that_share_a_primary_key_and_are_mostly_alike() {
    let sql = format!(
        "{ORDERS} CREATE TABLE result (currency STRING PRIMARY KEY, status INT);
        INSERT INTO result SELECT currency, status FROM orders"
    );
    let result = assert_linear(&sql, 2_000, |count| {
        let placed = (0..count).map(|id| order(id, "EUR", if id == 5 { 9 } else { id % 3 }));
        let moved = (0..count).map(|it| it * 7 % count).filter(|&id| id != 5);
        placed.chain(moved.map(|id| order(id, "USD", 0))).collect()
    });
    assert_eq!(result, [r#"{"currency":"EUR","status":9}"#, r#"{"currency":"USD","status":0}"#]);
}

/// Each visitor comes twice within a minute, and the last visit closes all windows.
fn count_visitors(windows: &str) -> Vec<String> {
    let sql = format!(
        "CREATE TABLE visits (visitor STRING, n BIGINT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3),
            WATERMARK FOR ts AS ts - INTERVAL '30' SECOND);
        CREATE TABLE result (visitors BIGINT, total BIGINT, visits BIGINT);
        INSERT INTO result SELECT COUNT(DISTINCT visitor), SUM(DISTINCT n), COUNT(*)
        FROM TABLE({windows}) GROUP BY window_start, window_end"
    );
    let result = assert_linear(&sql, 3_000, |count| {
        let visit =
            |n: usize, ms| ("visits", json!({"visitor": format!("{n:036}"), "n": n, "ms": ms}));
        // The second ten seconds come after the third, so two sessions grow large before they merge.
        let swapped = |ms: usize| [0, 2, 1, 3, 4, 5][ms / 10_000] * 10_000 + ms % 10_000;
        let visits = (0..2 * count).map(|it| visit(it % count, swapped(it * 30_000 / count)));
        visits.chain([visit(0, 10_000_000)]).collect()
    });
    let all = r#"{"visitors":3000,"total":4498500,"visits":6000}"#;
    assert!(result.iter().any(|it| it == all), "{result:?}");
    result
}

#[test]
fn distinct_values_of_tumbling_windows() {
    assert_eq!(count_visitors("TUMBLE(TABLE visits, DESCRIPTOR(ts), INTERVAL '1' HOUR)").len(), 1);
}

#[test]
fn distinct_values_of_hopping_windows() {
    let windows = "HOP(TABLE visits, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '1' MINUTE)";
    assert_eq!(count_visitors(windows).len(), 23);
}

#[test]
fn distinct_values_of_sessions() {
    assert_eq!(
        count_visitors("SESSION(TABLE visits, DESCRIPTOR(ts), INTERVAL '8' SECOND)").len(),
        1
    );
}

#[test]
fn a_row_of_a_keyed_table_that_is_too_large_to_shuffle_is_rejected() {
    let lookup =
        "SELECT p.* FROM views v JOIN pages FOR SYSTEM_TIME AS OF v.arrival AS p ON p.id = v.id";
    for query in ["SELECT * FROM pages", lookup] {
        let mut job = job(&format!(
            "CREATE TABLE pages (id STRING PRIMARY KEY, body STRING); CREATE TABLE views (id STRING, arrival AS PROCTIME());
            CREATE TABLE result (id STRING PRIMARY KEY, body STRING); INSERT INTO result {query}"
        ));
        for (id, body) in [(2, 4_300_000), (2, (4 << 20) - 1_100), (2_200_000, 1), (1, 1)] {
            send(&mut job, &[("pages", json!({"id": "a".repeat(id), "body": "x".repeat(body)}))]);
        }
        job.send_batch("pages", 0, [(Some("a".repeat(4_300_000).as_bytes()), None)]);
        if query == lookup {
            send(&mut job, &[("views", json!({"id": "aa"})), ("views", json!({"id": "a"}))]);
        }
        assert_eq!(contents(job.take_records("result")), [r#"{"id":"a","body":"x"}"#]);
    }
}

#[test]
fn an_update_with_one_partner_among_many_rows_deletes_nothing() {
    let mut job = job(&format!(
        "{ORDERS} CREATE TABLE bands (currency STRING, low INT); CREATE TABLE result (id INT PRIMARY KEY, low INT);
        INSERT INTO result SELECT id, low FROM orders o JOIN bands b ON o.currency = b.currency AND status BETWEEN low AND low + 9"
    ));
    send(
        &mut job,
        &Vec::from_iter((0..2_000).map(|it| ("bands", json!({"currency": "EUR", "low": 10 * it})))),
    );
    job.run();
    for status in [5, 19_000] {
        send(&mut job, &[order(1, "EUR", status)]);
        assert_eq!(
            Vec::from_iter(job.take_records("result").iter().map(|it| it.is_deletion)),
            [false]
        );
    }
}

#[test]
fn a_wide_row_with_some_partners_is_joined_in_small_commits() {
    let sql = format!(
        "{ORDERS} CREATE TABLE result (id INT PRIMARY KEY, symbol STRING);
        INSERT INTO result SELECT id, symbol FROM orders o JOIN currencies c ON o.currency = c.currency"
    );
    let orders = (0..200).map(|id| order(id, "EUR", 0));
    let cost = cost_of(&sql, &Vec::from_iter(orders.chain([currency(&"x".repeat(300))])));
    assert!(cost.largest_commit_bytes < 1 << 20, "{cost:?}");
}

#[test]
fn every_other_operator() {
    let windows = |call: &str| {
        format!(
            "SELECT k, SUM(n) FROM {call}, INTERVAL '2' SECOND) GROUP BY k, window_start, window_end"
        )
    };
    let top = |over: &str, from: &str| {
        format!(
            "SELECT k, n FROM (SELECT *, ROW_NUMBER() OVER ({over}) AS r FROM {from}) WHERE r <= 3"
        )
    };
    let queries = [
        "SELECT k, n FROM a UNION SELECT k, n FROM b".into(),
        "SELECT k, SUM(n) + MIN(n) + COUNT(DISTINCT n) FROM a GROUP BY k".into(),
        "SELECT 1, COUNT(DISTINCT c) FROM (SELECT MAX(n) c FROM a GROUP BY n / 2)".into(),
        "SELECT a.k, a.n FROM a JOIN b ON a.k = b.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '5' SECOND".into(),
        "SELECT a.k, d.n FROM a JOIN d FOR SYSTEM_TIME AS OF a.arrival ON d.k = a.k".into(),
        windows("TUMBLE(TABLE a, DESCRIPTOR(ts)"),
        windows("HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND"),
        windows("SESSION(TABLE a PARTITION BY k, DESCRIPTOR(ts)"),
        top("PARTITION BY k ORDER BY n DESC", "a"),
        top("PARTITION BY k ORDER BY arrival DESC", "a"),
        top("PARTITION BY window_end ORDER BY n DESC", "TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '10' MINUTE)"),
    ];
    let columns = "(k INT, n BIGINT, ts AS TO_TIMESTAMP_LTZ(3 * n, 0), arrival AS PROCTIME(), WATERMARK FOR ts AS ts)";
    for query in queries {
        let sql = format!(
            "CREATE TABLE a {columns}; CREATE TABLE b {columns}; CREATE TABLE d (k INT PRIMARY KEY, n BIGINT);
            CREATE TABLE result (k INT, n BIGINT PRIMARY KEY); INSERT INTO result {query}"
        );
        let streams = ["d", "b", "a"]
            .into_iter()
            .filter(|&it| query.split([' ', ',', ')']).any(|word| word == it));
        println!("{query}");
        let result = assert_linear(&sql, 1_000, |count| {
            let rows = |n| streams.clone().map(move |it| (it, json!({"k": 7, "n": n})));
            (0..count).flat_map(rows).collect()
        });
        assert!(!result.is_empty());
    }
}

#[test]
fn distinct_values_of_a_large_key_are_stored_in_small_commits() {
    for from in [
        "t GROUP BY k",
        "TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY k, window_start, window_end",
        "SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY k, window_start, window_end",
    ] {
        let sql = format!(
            "CREATE TABLE t (k STRING, n BIGINT, ts AS TO_TIMESTAMP_LTZ(n, 3), WATERMARK FOR ts AS ts);
            CREATE TABLE result (n BIGINT PRIMARY KEY); INSERT INTO result SELECT COUNT(DISTINCT n % 1000) FROM {from}"
        );
        let result = assert_linear(&sql, 40, |count| {
            let times = (0..count).chain([100_000_000]);
            times.map(|n| ("t", json!({"k": "k".repeat(20_000), "n": n}))).collect()
        });
        assert_eq!(result, [r#"{"n":40}"#], "{from}");
    }
}

#[test]
fn the_first_rows_by_proctime() {
    let sql = "CREATE TABLE t (n INT, arrival AS PROCTIME()); CREATE TABLE result (n INT);
        INSERT INTO result SELECT n FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY arrival) AS r FROM t) WHERE r <= 9000";
    let records = |count| Vec::from_iter((0..count).map(|n| ("t", json!({"n": n}))));
    assert_linear(sql, 1_000, records);
    let mut job = job(sql);
    job.set_log_time(0);
    send(&mut job, &records(10_000));
    (1..4).for_each(|time| pass_log_time(&mut job, time));
    assert_eq!(job.take_records("result").len(), 9_000);
}

const VIEWS: &str = "CREATE TABLE views (id INT, who STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);";

/// Views by different visitors that are so far apart, and then one that is days later.
fn views(count: usize, gap_ms: usize) -> Vec<Record> {
    let view = |id: usize, ms| ("views", json!({"id": id, "who": format!("{id:0100}"), "ms": ms}));
    let all = (0..count).map(|id| view(id, (id ^ 5) * gap_ms));
    all.chain([view(count, 200_000_000), view(count + 1, 400_000_000)]).collect()
}

#[test]
fn aggregates_over_a_frame_that_holds_all_rows() {
    let frames = ["", "ROWS 100000 PRECEDING", "RANGE INTERVAL '1' HOUR PRECEDING"];
    for (frame, gap_ms) in frames.into_iter().flat_map(|it| [(it, 0), (it, 10)]) {
        let sql = format!(
            "{VIEWS} CREATE TABLE result (id INT, visitors BIGINT, first STRING);
            INSERT INTO result SELECT id, COUNT(DISTINCT who) OVER w, MIN(who) OVER w FROM views WINDOW w AS (ORDER BY ts {frame})"
        );
        assert_eq!(assert_linear(&sql, 1_200, |count| views(count, gap_ms)).len(), 1_201);
    }
}

#[test]
fn a_row_far_back() {
    let sql = format!(
        "{VIEWS} CREATE TABLE result (id INT, who STRING);
        INSERT INTO result SELECT id, LAG(who, 1000) OVER (ORDER BY ts) FROM views"
    );
    let rows = assert_linear(&sql, 1_200, |count| views(count, 10));
    assert_eq!(rows.iter().filter(|it| it.contains("null")).count(), 1_000);
}

#[test]
fn distinct_values_in_windows_that_grow_or_are_in_a_zone() {
    for (window, count) in [
        ("CUMULATE(TABLE views, DESCRIPTOR(ts), INTERVAL '1' HOUR,", 5 + 22),
        ("TUMBLE(TABLE views, DESCRIPTOR(ts),", 2),
    ] {
        let sql = format!(
            "SET 'table.local-time-zone' = 'America/New_York'; {VIEWS} CREATE TABLE result (ts TIMESTAMP(3), visitors BIGINT);
            INSERT INTO result SELECT window_end, COUNT(DISTINCT who) FROM {window} INTERVAL '1' DAY) GROUP BY window_start, window_end"
        );
        let rows = assert_linear(&sql, 2_000, |count| views(count, 100));
        assert!(rows[0].ends_with(":2000}") && rows.len() == count, "{rows:?}");
    }
}

#[test]
fn the_rows_whose_value_is_in_a_subquery_or_is_not() {
    for (test, count) in [("IN", 5_000), ("NOT IN", 0)] {
        let sql = format!(
            "CREATE TABLE clicks (id INT, address STRING); CREATE TABLE listed (address STRING); CREATE TABLE result (id INT PRIMARY KEY);
            INSERT INTO result SELECT id FROM clicks WHERE address {test} (SELECT address FROM listed)"
        );
        let rows = assert_linear(&sql, 5_000, |count| {
            let clicks = (0..count).map(|id| ("clicks", json!({"id": id, "address": "a"})));
            clicks.chain((0..count).map(|_| ("listed", json!({"address": "a"})))).collect()
        });
        assert_eq!(rows.len(), count);
    }
}

#[test]
fn the_rows_that_one_value_or_a_null_in_a_subquery_takes_away_and_gives_back() {
    let sql = "CREATE TABLE clicks (id INT, address STRING); CREATE TABLE listed (id INT PRIMARY KEY, address STRING);
        CREATE TABLE result (id INT PRIMARY KEY);
        INSERT INTO result SELECT id FROM clicks WHERE address NOT IN (SELECT address FROM listed)";
    let records = |count: usize| {
        let click = |id: usize| ("clicks", json!({"id": id, "address": (["a", "b"][id % 2])}));
        let entry =
            |id: usize, address: Option<&str>| ("listed", json!({"id": id, "address": address}));
        // The busy value is listed many times. Then a null takes all rows away, and only the other value's come back.
        let entries = (1..=count).map(|id| entry(id, Some("a")));
        let null = [None, Some("c")].map(|address| entry(0, address));
        Vec::from_iter((0..count).map(click).chain(entries).chain(null))
    };
    let [small, large] = [2_000, 20_000].map(|size| cost_of(sql, &records(size)));
    assert!(large.largest_commit_bytes < 1 << 20, "{large:?}");
    assert!(large.work <= 11 * small.work, "{small:?} became {large:?}");
    // Each change of the join's index logs a page, and a larger index has fewer changes to a page.
    assert!(large.logged_bytes <= 20 * small.logged_bytes, "{small:?} became {large:?}");
    let mut expected = Vec::from_iter((0..1_000).map(|it| json!({"id": 2 * it + 1}).to_string()));
    expected.sort();
    assert!(assert_undisturbed(sql, &records(2_000)) == expected, "other rows are left");
}

#[test]
fn the_items_of_one_long_array() {
    let sql = "CREATE TABLE orders (items ARRAY<ROW<price INT>>); CREATE TABLE result (price INT);
        INSERT INTO result SELECT price FROM orders, UNNEST(items) AS u(price)";
    let order = |count: usize| vec![("orders", json!({"items": vec![json!({"price": 1}); count]}))];
    assert_eq!(assert_linear(sql, 2_000, order).len(), 2_000);
}

#[test]
fn the_rows_and_values_of_one_key_that_all_expire() {
    for query in [
        "SELECT 0, COUNT(DISTINCT who) FROM seen",
        "SELECT 0, COUNT(*) FROM seen JOIN rare ON seen.id = rare.id",
    ] {
        let sql = format!(
            "SET 'table.exec.state.ttl' = '1h'; CREATE TABLE seen (id INT, who STRING); CREATE TABLE rare (id INT);
            CREATE TABLE result (id INT PRIMARY KEY, n BIGINT); INSERT INTO result {query}"
        );
        let [small, large] = [5_000, 50_000].map(|count| {
            let records =
                (0..count).map(|it| ("seen", json!({"id": 1, "who": format!("{it:030}")})));
            cost_until(&sql, &Vec::from_iter(records), Some(7_200_000))
        });
        assert_grows_linearly(5_000, &small, &large);
    }
}
