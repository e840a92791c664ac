//! Reading and writing streams.

use serde_json::json;
use tagline_sql::{Action, QUERY_PARAM, SQL, Session};
use tagline_stream::{JobSpec, Rehearsal};

use crate::harness::{contents, job, select, select_with_rejects};

const SALES: &str = "CREATE TABLE sales (shopId STRING NOT NULL, cents BIGINT);";
const TOTALS: &str = "CREATE TABLE totals (shop STRING PRIMARY KEY NOT ENFORCED, cents BIGINT);";

#[test]
fn records_are_read_as_people_write_them() {
    for record in [
        r#"{"shopId":"7","cents":250}"#,
        r#" { "cents": 2.5e2, "more": [{}], "shopId": 7 } "#,
        r#"{"shopid":"\u0037","CENTS":"250"}"#,
        r#"{"SHOPID":"8","shopId":"7","shopid":"9","cents":250.0}"#,
        "\u{feff}{\"shopId\":\"7\",\"cents\":250}\r\n",
        r#"{"schema":null,"payload":{"shopId":"7","cents":250}}"#,
    ] {
        let sql = format!("{SALES}\r\n-- a comment; \r\nselect SHOPID, `cents` from Sales;;");
        assert_eq!(select(&sql, &[("sales", 0, record)]), ["7|250"], "{record}");
    }
}

#[test]
fn a_bad_record_is_rejected_and_the_rest_go_on() {
    let records =
        ["{", "[]", r#"{"cents":1}"#, r#"{"shopId":"a","cents":1.5}"#, r#"{"shopId":"a"}"#];
    let (rows, rejects) = select_with_rejects(
        &format!("{SALES} SELECT * FROM sales"),
        &records.map(|it| ("sales", 0, it)),
    );
    assert_eq!((rows, rejects.len()), (vec!["a|NULL".into()], 4));
    assert!(rejects[2].contains("shopId must not be null") && rejects[3].contains("field cents"));
}

#[test]
fn an_update_is_one_upsert_and_a_row_that_goes_is_a_tombstone() {
    let query = "SELECT shopId, SUM(cents) FROM sales GROUP BY shopId HAVING SUM(cents) > 0";
    let mut job = job(&format!("{SALES} {TOTALS} INSERT INTO totals {query}"));
    for cents in [5, 0, 2, -7] {
        job.send("sales", "", &json!({"shopId": "a\"b", "cents": cents}));
        job.run();
    }
    let records = job.take_records("totals");
    assert!(records.iter().all(|it| it.key.as_deref() == Some(b"a\"b")) && records[2].is_deletion);
    let values = Vec::from_iter(records.iter().map(|it| str::from_utf8(&it.value).unwrap()));
    assert_eq!(values, [r#"{"shop":"a\"b","cents":5}"#, r#"{"shop":"a\"b","cents":7}"#, ""]);
}

#[test]
fn a_table_with_a_primary_key_has_the_latest_row_of_each_key() {
    let sink = "CREATE TABLE sums (one INT PRIMARY KEY, shops BIGINT, cents BIGINT, most BIGINT);";
    let mut job = job(&format!(
        "{TOTALS} {sink} INSERT INTO sums SELECT 1, COUNT(*), SUM(cents), MAX(cents) FROM totals"
    ));
    for (shop, cents) in [("a", 1), ("b", 20), ("c", 300), ("d", 4000), ("a", 2)] {
        job.send("totals", shop, &json!({"shop": shop, "cents": cents}));
    }
    job.send_batch("totals", 0, [(Some(&b"c"[..]), None), (Some(br#"{"shop":"d"}"#), None)]);
    assert_eq!(contents(job.take_records("sums")), [r#"{"one":1,"shops":2,"cents":22,"most":20}"#]);
}

/// Jobs keep their plans, so a change that breaks this needs a new version of them. Its query takes each
/// second's best shop, joins that to the sales again, and upserts a row for each such shop whose name starts with `a`.
#[test]
fn a_plan_of_the_first_version_still_runs() {
    let params = [("plan".into(), include_str!("plan-1.txt").trim().into())].into();
    let mut job =
        Rehearsal::with(SQL, &JobSpec { params, partitions: Some(1), ..JobSpec::default() })
            .unwrap();
    for (shop, cents, ms) in
        [("ab", 5, 1), ("ab", 2, 2), ("c", 1, 3), ("c", 1, 5000), ("c", 1, 9000)]
    {
        job.send("sales", "", &json!({"shop": shop, "cents": cents, "ms": ms}));
    }
    assert_eq!(contents(job.take_records("best")), [r#"{"shop":"AB","euros":0.07,"sales":2}"#]);
}

#[test]
fn every_statement_in_the_documents_is_taken() {
    for page in [include_str!("../../../../README.md"), include_str!("../../../../docs/sql.md")] {
        let blocks = page.split("```sql").skip(1).filter_map(|it| it.split("```").next());
        let actions = tagline_sql::Session::default().prepare(&String::from_iter(blocks));
        assert!(!actions.unwrap_or_else(|error| panic!("{error}")).is_empty());
    }
}

#[test]
fn a_comment_ends_at_any_kind_of_line_end() {
    let lines = [
        "CREATE TABLE t (k STRING); /* it's",
        "long */ -- and so's this",
        "SELECT REPLACE(k, '\r', '--') FROM t -- but not all",
        "WHERE k <> 'b'",
    ];
    let records = [("t", 0, r#"{"k":"a\r\n"}"#), ("t", 0, r#"{"k":"b"}"#)];
    for end in ["\n", "\r\n", "\r"] {
        assert_eq!(select(&lines.join(end), &records), ["a--\n"], "{end:?}");
        let error = Session::default().prepare(&(lines.join(end) + " AND x")).err().unwrap();
        assert!(error.to_string().starts_with("line 4, column 20"), "{error}");
        assert!(!tagline_sql::is_complete(&format!("SELECT 1; -- one{end}SELECT")));
    }
}

#[test]
fn a_job_keeps_its_statement_as_it_was_written() {
    let insert = "INSERT INTO totals\n\tSELECT 'é;', cents -- all\n  FROM sales";
    let mut actions =
        Session::default().prepare(&format!("{SALES}\r\n{TOTALS} /* ñ */ {insert} ;"));
    let Ok(Some(Action::Insert(job))) = actions.as_mut().map(Vec::pop) else {
        panic!("it is a job")
    };
    assert_eq!(job.spec.params[QUERY_PARAM], insert);
}

#[test]
fn an_upsert_by_a_groupings_key_needs_no_stage_of_its_own_and_writes_the_same() {
    for (key, columns) in [("shop", "shopId"), ("cents", "cents"), ("cents, shop", "shopId, cents")]
    {
        let run = |around: &str| {
            let [shop, cents] = ["shopId", "cents"]
                .map(|it| format!("{}({it})", if columns.contains(it) { around } else { "MIN" }));
            let tables = format!(
                "{SALES} SET 'partitions' = '5'; CREATE TABLE r (shop STRING, cents BIGINT, n INT, PRIMARY KEY ({key}));"
            );
            let insert = format!(
                "INSERT INTO r SELECT {shop}, {cents}, 60 / (COUNT(*) - 2) FROM sales GROUP BY {columns}"
            );
            let actions =
                Session::default().prepare(&format!("{tables} EXPLAIN {insert}")).unwrap();
            let [Action::Print(stages)] = &actions[..] else { panic!("it prints") };
            let mut job = job(&(tables + &insert));
            for number in 0..100 {
                let (shop, cents) = (["a", "NULL", "\"é"][number % 3], (number % 7).checked_sub(1));
                job.send("sales", "", &json!({"shopId": shop, "cents": cents}));
                job.run();
            }
            let mut records = job.take_records("r");
            records.sort_by_key(|it| it.key.clone());
            (stages.contains("stage 2: upsert"), records)
        };
        let ((is_direct, direct), (is_other_direct, shuffled)) = (run(""), run("COALESCE"));
        assert!(is_direct && !is_other_direct && direct.iter().any(|it| it.is_deletion));
        assert_eq!(direct, shuffled);
    }
}

#[test]
fn records_that_are_stored_as_columns_are_read_as_their_text_is() {
    let run = |as_columns: bool| {
        let mut job = job(&format!(
            "{SALES} CREATE TABLE r (shop STRING, cents BIGINT); INSERT INTO r SELECT * FROM sales"
        ));
        if as_columns {
            job.store_as_columns();
        }
        for value in
            ["7", "-7", "7.0", "7.5", "null", r#""7""#, r#""\u0037""#, r#"{"a": 1}"#, "[7]"]
        {
            for fields in [
                r#""shopId":"a","cents""#,
                r#""shopId""#,
                r#""SHOPID""#,
                r#""shopId":"a","shopId""#,
                r#""x""#,
            ] {
                job.send_batch(
                    "sales",
                    0,
                    [(None, Some(format!("{{{fields}:{value}}}").as_bytes()))],
                );
            }
        }
        (job.take_records("r"), job.take_records("r-rejects"))
    };
    assert_eq!(run(true), run(false));
}

#[test]
fn a_key_that_changes_often_in_one_turn_is_written_once() {
    let query = "SELECT shopId, SUM(cents) FROM sales GROUP BY shopId HAVING SUM(cents) > 0";
    let mut job = job(&format!("{SALES} {TOTALS} INSERT INTO totals {query}"));
    for (shop, cents) in [("a", 5), ("b", 1), ("a", 2), ("b", -1)] {
        job.send("sales", "", &json!({"shopId": shop, "cents": cents}));
    }
    assert_eq!(job.take::<serde_json::Value>("totals"), [json!({"shop": "a", "cents": 7})]);
    assert_eq!(job.look_up::<String>("totals", "b").unwrap(), None);
}

#[test]
fn of_a_keys_records_in_several_partitions_the_last_in_the_log_counts() {
    for (key, last) in [("", Some(9)), ("PRIMARY KEY", Some(9)), ("PRIMARY KEY", None)] {
        let table = format!(
            "SET 'partitions' = '3'; SET 'tasks' = '9'; CREATE TABLE t (shop STRING {key}, n INT);"
        );
        let mut job = job(&format!(
            "{table} {TOTALS} INSERT INTO totals SELECT shop, n + 1 FROM t WHERE n > 0"
        ));
        for (partition, n) in [(2, Some(1)), (1, Some(2)), (0, last)] {
            let value = n.map(|n| json!({"shop": "a", "n": n}).to_string());
            job.set_log_time(1000 - i64::from(partition));
            job.send_batch(
                "t",
                partition,
                [(Some(&b"a"[..]), value.as_deref().map(str::as_bytes))],
            );
        }
        assert_eq!(
            contents(job.take_records("totals")),
            last.map(|_| r#"{"shop":"a","cents":10}"#).as_slice()
        );
        job.set_log_time(5);
        job.send_batch("t", 0, [(None, Some(&br#"{"shop":"a","n":3}"#[..]))]);
        assert_eq!(contents(job.take_records("totals")), [r#"{"shop":"a","cents":4}"#]);
    }
}

#[test]
fn a_field_in_another_case_counts_only_if_the_columns_own_is_missing() {
    let sql = "CREATE TABLE t (E BIGINT, N STRING, Größe INT); SELECT E, N, GRÖßE FROM t";
    for record in [
        r#"{"e":"report","E":1,"N":null,"n":"0","Größe":2}"#,
        r#"{"n":"0","N":null,"E":1,"e":"report","Größe":2}"#,
        r#"{"E":1,"GRÖßE":2}"#,
    ] {
        assert_eq!(select(sql, &[("t", 0, record)]), ["1|NULL|2"], "{record}");
    }
}

#[test]
fn a_record_is_no_envelope_if_the_table_describes_its_fields() {
    for (columns, record, row) in [
        (
            "`schema` STRING, payload STRING",
            r#"{"schema":"v1","payload":{"schema":2}}"#,
            r#"v1|{"schema":2}"#,
        ),
        ("payload STRING", r#"{"schema":"v1","payload":{"a":2}}"#, r#"{"a":2}"#),
        ("payload STRING", "\0\0\0\0{{\"schema\":1,\"payload\":\"x\"}", "x"),
        ("id INT, payload STRING", r#"{"schema":null,"payload":{"id":1,"payload":"x"}}"#, "1|x"),
    ] {
        let sql = format!("CREATE TABLE t ({columns}); SELECT * FROM t");
        assert_eq!(select(&sql, &[("t", 0, record)]), [row]);
    }
}
