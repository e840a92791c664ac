//! Values at the edges: an hour that comes twice, lists with nulls, guarded keys, and rows that multiply.

use serde_json::json;
use tagline_sql::{Action, Session};
use tagline_stream::ProgressCounter;

use crate::harness::{contents, job, refusal, select, select_with_rejects};

#[test]
fn an_instant_is_rounded_within_an_hour_that_comes_twice() {
    let sql = "SET 'table.local-time-zone' = 'America/New_York'; CREATE TABLE t (ts TIMESTAMP_LTZ(3));
        SELECT TIMESTAMPDIFF(SECOND, FLOOR(ts TO MINUTE), ts), TIMESTAMPDIFF(SECOND, ts, CEIL(ts TO HOUR)),
        TIMESTAMPDIFF(HOUR, FLOOR(ts TO DAY), ts) FROM t";
    let records = [5, 6].map(|hour| ("t", 0, format!(r#"{{"ts":"2026-11-01T0{hour}:30:10Z"}}"#)));
    assert_eq!(select(sql, &records), ["10|1790|1", "10|1790|2"]);
}

#[test]
fn a_union_of_local_times_and_instants_has_no_time() {
    let sql = |zone| {
        format!(
            "SET 'table.local-time-zone' = '{zone}';
            CREATE TABLE a (ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts); CREATE TABLE b (ts TIMESTAMP(3), WATERMARK FOR ts AS ts);
            CREATE VIEW v AS SELECT ts FROM a UNION ALL SELECT ts FROM b; SELECT * FROM TUMBLE(TABLE v, DESCRIPTOR(ts), INTERVAL '1' HOUR)"
        )
    };
    assert!(refusal(&sql("Asia/Tokyo")).is_some_and(|it| it.contains("not the time")));
    assert_eq!(refusal(&sql("UTC")), None);
}

const SHOPS: &str = "CREATE TABLE t (id INT, city STRING, rate DECIMAL(38, 10), sought DECIMAL(38, 6), place ROW<id INT, city STRING>);";

#[test]
fn a_list_is_compared_as_its_parts_are() {
    let mut records = Vec::new();
    for (id, city) in [json!(1), json!(2), json!(null)]
        .iter()
        .flat_map(|id| [json!("Bern"), json!("Oslo"), json!(null)].map(|city| (id, city)))
    {
        let row = json!({"id": id, "city": city, "rate": "0.1234567891", "sought": "0.123457", "place": {"id": id, "city": city}});
        records.push(("t", 0, row.to_string()));
    }
    for (whole, parts) in [
        ("(id, city) <> (1, 'Bern')", "id <> 1 OR city <> 'Bern'"),
        ("ROW(id, city) = ROW(id, city)", "id = id AND city = city"),
        ("place = (1, 'Bern')", "id = 1 AND city = 'Bern'"),
        (
            "(id, city) NOT IN ((1, 'Bern'), (2, 'Rome'))",
            "NOT (id = 1 AND city = 'Bern' OR id = 2 AND city = 'Rome')",
        ),
        (
            "(id, (city, rate)) = (1, ('Bern', sought))",
            "id = 1 AND city = 'Bern' AND rate = sought",
        ),
        (
            "CASE (id, city) WHEN (id, city) THEN 1 END",
            "CASE WHEN id = id AND city = city THEN 1 END",
        ),
    ] {
        let sql = format!("{SHOPS} SELECT ({whole}) IS NOT DISTINCT FROM ({parts}) FROM t");
        let rows = select(&sql, &records);
        assert!(
            rows.len() == 9 && rows.iter().all(|it| it.eq_ignore_ascii_case("true")),
            "{whole}: {rows:?}"
        );
    }
}

#[test]
fn nested_decimals_are_not_compared_if_one_would_lose_places() {
    for test in [
        "ARRAY_CONTAINS(ARRAY[rate], sought)",
        "ARRAY[rate] = ARRAY[sought]",
        "MAP[sought, 1][rate]",
    ] {
        let why = refusal(&format!("{SHOPS} SELECT {test} FROM t"));
        assert!(why.is_some_and(|it| it.contains("lose places")), "{test}");
        assert_eq!(
            refusal(&format!("{SHOPS} SELECT {} FROM t", test.replace("sought", "rate"))),
            None
        );
    }
}

#[test]
fn a_joins_key_is_not_computed_for_a_row_that_its_own_conditions_give_no_partner() {
    let tables = "CREATE TABLE e (kind STRING, ref STRING, arrival AS PROCTIME()); CREATE TABLE ads (id INT PRIMARY KEY, cpc INT);";
    let records = [
        ("ads", 0, r#"{"id":7,"cpc":100}"#),
        ("e", 0, r#"{"kind":"ad","ref":"7"}"#),
        ("e", 0, r#"{"kind":"page","ref":"/checkout"}"#),
    ];
    let (guard, equality) = ("e.kind = 'ad'", "a.id = CAST(e.ref AS INT)");
    for from in [
        "e LEFT JOIN ads a",
        "ads a RIGHT JOIN e",
        "e FULL JOIN ads a",
        "e LEFT JOIN ads FOR SYSTEM_TIME AS OF e.arrival a",
    ] {
        for on in [[guard, equality], [equality, guard]] {
            let sql = format!("{tables} SELECT kind, cpc FROM {from} ON {}", on.join(" AND "));
            assert_eq!(select(&sql, &records), ["ad|100", "page|NULL"], "{sql}");
        }
    }
}

#[test]
fn a_condition_that_may_fail_is_tested_only_on_a_row_that_has_a_partner() {
    let tables = "CREATE TABLE e (n INT, ref STRING, arrival AS PROCTIME()); CREATE TABLE ads (id BIGINT PRIMARY KEY);";
    let records = [
        ("ads", 0, r#"{"id":8}"#),
        ("e", 0, r#"{"n":7,"ref":"7"}"#),
        ("e", 0, r#"{"n":1,"ref":"/"}"#),
    ];
    for table in ["ads", "ads FOR SYSTEM_TIME AS OF e.arrival"] {
        for on in [
            "CAST(ref AS INT) > 0 AND id = n + 1",
            "REGEXP(ref, '^[0-9]+$') AND id = CAST(ref AS INT) + 1",
        ] {
            let sql = format!("{tables} SELECT n, id FROM e LEFT JOIN {table} a ON {on}");
            assert_eq!(select(&sql, &records), ["1|NULL", "7|8"], "{sql}");
        }
    }
}

#[test]
fn parentheses_around_a_batch_query_keep_its_order() {
    let sql = "SET 'execution.runtime-mode' = 'batch'; CREATE TABLE t (x INT); ((SELECT x FROM t ORDER BY x DESC LIMIT 3))";
    let Some(Action::Select(select)) = Session::default().prepare(sql).unwrap().pop() else {
        panic!("it is a SELECT")
    };
    let mut run = select.start(&[("t", 1)]).unwrap();
    let values = [2, 9, 1, 5].map(|x| json!({"x": x}).to_string());
    run.feed(("t", 0), 1, values.iter().map(|it| (None, Some(it.as_bytes()))));
    run.end();
    assert_eq!(
        Vec::from_iter(run.take_rows().iter().map(|it| it.values.concat())),
        ["9", "5", "2"]
    );
}

const PAIRS: &str = "CREATE TABLE o (id INT PRIMARY KEY, n BIGINT);
    INSERT INTO o SELECT id, COUNT(*) FROM t, UNNEST(xs) AS a(x), UNNEST(xs) AS b(y) GROUP BY id";

#[test]
fn unnests_that_follow_each_other_share_one_limit_and_reject_a_row_whole() {
    for key in ["", "PRIMARY KEY"] {
        let mut job = job(&format!("CREATE TABLE t (id INT {key}, xs ARRAY<INT>); {PAIRS}"));
        for (id, count) in [(1, 1_000), (2, 30), (1, 2)] {
            job.send("t", "", &json!({"id": id, "xs": vec![1; count]}));
        }
        assert_eq!(contents(job.take_records("o")), [r#"{"id":1,"n":4}"#, r#"{"id":2,"n":900}"#]);
        let rejects = contents(job.take_records("o-rejects"));
        assert!(matches!(&rejects[..], [only] if only.contains("32 MiB")), "{rejects:?}");
    }
}

#[test]
fn windows_count_towards_that_limit_and_what_cannot_share_it_is_refused() {
    let tables = "CREATE TABLE t (xs ARRAY<INT>, s STRING, ts AS PROCTIME()); CREATE VIEW items AS SELECT * FROM t, UNNEST(xs) AS a(x);";
    let hop = |table| {
        format!("HOP(TABLE {table}, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)")
    };
    let record = [("t", 0, json!({"xs": vec![1; 500], "s": "s".repeat(10_000)}).to_string())];
    for query in [
        format!("SELECT x FROM {}", hop("items")),
        format!("SELECT x FROM {}, UNNEST(xs) AS a(x)", hop("t")),
        format!("SELECT s FROM {}", hop("t")),
    ] {
        let (rows, rejects) = select_with_rejects(&format!("{tables} {query}"), &record);
        assert!(
            rows.is_empty()
                && !rejects.is_empty()
                && rejects.iter().all(|it| it.contains("32 MiB")),
            "{query}"
        );
    }
    for (query, why) in [
        (
            "SELECT y FROM (SELECT xs FROM items UNION ALL SELECT xs FROM t), UNNEST(xs) AS b(y)"
                .into(),
            "another UNNEST",
        ),
        (
            format!("CREATE VIEW v AS SELECT ts FROM {}; SELECT ts FROM {}", hop("t"), hop("v")),
            "windows of windows",
        ),
    ] {
        assert!(
            refusal(&format!("{tables} {query}")).is_some_and(|it| it.contains(why)),
            "{query}"
        );
    }
}

#[test]
fn each_match_of_a_pattern_shows_the_watchdog_that_the_task_goes_on() {
    let mut job = job(
        "CREATE TABLE t (s STRING); CREATE TABLE o (s STRING); INSERT INTO o SELECT s FROM t WHERE REGEXP(s, 'x(?!y)')",
    );
    job.send_batch("t", 0, [(None, Some(&br#"{"s":"a"}"#[..])); 500]);
    assert!(ProgressCounter::beats_during(|| job.run()) >= 500);
}
