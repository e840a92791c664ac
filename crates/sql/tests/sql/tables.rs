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
