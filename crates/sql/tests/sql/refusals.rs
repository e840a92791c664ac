//! What is refused, and how.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_sql::{Action, Session};

use crate::harness::select_with_rejects;

const TABLES: &str = "CREATE TABLE t (k STRING, v INT, d DECIMAL(38, 20), ts TIMESTAMP(3), WATERMARK FOR ts AS ts); CREATE TABLE o (k STRING, v INT);\n";

fn refusal(sql: &str) -> String {
    Session::default()
        .prepare(&format!("{TABLES}{sql}"))
        .err()
        .unwrap_or_else(|| panic!("{sql} was taken"))
        .to_string()
}

#[test]
fn an_error_points_at_its_place() {
    let lines = [
        "line 3, column 9: there is no column w; the columns are: k, v, d, ts",
        "    WHERE w > 1",
        "          ^",
    ];
    assert_eq!(refusal("SELECT k FROM t\n  WHERE w > 1"), lines.join("\n"));
    assert!(refusal("SELECT k FROM t WHERE v > > 1").starts_with("line 2, column 27: "));
}

#[test]
fn what_is_not_supported_is_refused_with_what_would_work() {
    for (sql, advice) in [
        ("SELECT k FROM t ORDER BY v", "ROW_NUMBER"),
        ("SELECT k, COUNT(*) FROM t GROUP BY 1", "not their positions"),
        ("SELECT k, v FROM t GROUP BY k", "v must be in GROUP BY"),
        ("SELECT k FROM t WHERE SUM(v) > 1", "only in SELECT or HAVING"),
        ("SELECT COUNT(DISTINCT *) FROM t", "SELECT DISTINCT"),
        ("SELECT JSON_VALUE(k, '$.\"a b\"') FROM t", "a path is written like"),
        ("SELECT k FROM t WHERE k = 1", "CAST"),
        ("SELECT k FROM t WHERE k = \"a\"", "single quotes"),
        ("SELECT k FROM t WHERE k = ‘a’", "typographic"),
        ("SELECT k FROM t, o WHERE t.v = o.v", "several columns"),
        ("SELECT 1 FROM t, o WHERE t.v < o.v", "needs an equality"),
        ("SELECT 1 FROM t JOIN o USING (k)", "with ON"),
        ("SELECT 1 FROM t WHERE v = 1 OR v IN (SELECT v FROM o)", "use a join"),
        (
            "SELECT 1 FROM t WHERE (k, v) NOT IN (SELECT k, v FROM o)",
            "NOT IN with a subquery of several",
        ),
        ("SELECT SUM(v) OVER (ORDER BY v) FROM t", "ORDER BY one ascending time"),
        ("SELECT LEAD(v) OVER (ORDER BY ts) FROM t", "LEAD is not supported with OVER"),
        (
            "SELECT SUM(v) OVER (ORDER BY ts ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM t",
            "FOLLOWING",
        ),
        ("SELECT SUM(v) OVER (ORDER BY ts), COUNT(*) FROM t", "beside GROUP BY"),
        ("SELECT k FROM t WHERE SUM(v) OVER (ORDER BY ts) > 1", "only in SELECT"),
        (
            "SELECT * FROM CUMULATE(TABLE t, DESCRIPTOR(ts), INTERVAL '7' HOUR, INTERVAL '1' DAY)",
            "multiple",
        ),
        ("SELECT * FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '0' DAY)", "positive"),
        ("SELECT CONVERT_TZ(k, 'UTC', 'Paris') FROM t", "'Paris' is no time zone"),
        ("SET 'table.local-time-zone' = 'Europe/Paris'", "set that first"),
        ("SELECT MAX(ARRAY[v]) FROM t", "have no order"),
        ("SELECT ARRAY[v][0] FROM t", "counted from 1"),
        ("SELECT ROW(v).w FROM t", "has no field w"),
        ("SELECT * FROM t, UNNEST(k)", "an array or a map"),
        ("CREATE TABLE u (a ARRAY<INT> PRIMARY KEY)", "cannot be part of a key"),
        ("CREATE TABLE u", "no subject u-value"),
        ("SELECT ROW_NUMBER() OVER (ORDER BY v) FROM t", "WHERE n <= N"),
        ("SELECT k FROM t EXCEPT SELECT k FROM o", "UNION"),
        ("SELECT COUNT(*) FROM t GROUP BY TUMBLE(ts, INTERVAL '1' DAY)", "FROM TABLE(TUMBLE("),
        ("SELECT * FROM TUMBLE(TABLE o, DESCRIPTOR(v), INTERVAL '1' DAY)", "WATERMARK"),
        ("SELECT * FROM SESSION(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY)", "aggregated at once"),
        ("SELECT ts + INTERVAL '1' MONTH FROM t", "HOUR or DAY"),
        ("INSERT INTO o SELECT k, MAX(v) FROM t GROUP BY k", "PRIMARY KEY"),
        ("INSERT INTO o SELECT k, d FROM t", "v of o is INT"),
        ("INSERT INTO o SELECT * FROM o", "that it reads"),
        ("CREATE TABLE u (k STRING) WITH ('format' = 'avro')", "only be 'json'"),
    ] {
        assert!(refusal(sql).contains(advice), "{}", refusal(sql));
    }
}

#[test]
fn a_query_past_a_limit_is_refused() {
    let doubling = String::from_iter((0..40).map(|it| {
        format!("CREATE VIEW v{} AS SELECT * FROM v{it} UNION ALL SELECT * FROM v{it};", it + 1)
    }));
    for sql in [
        format!("SELECT {}1{} FROM t", "(".repeat(5000), ")".repeat(5000)),
        format!("SELECT v{} FROM t", " + v".repeat(9000)),
        format!("SELECT v{} FROM t", ", v".repeat(50_000)),
        format!("SELECT {}v{} FROM t", "NULLIF(".repeat(40), ", 1)".repeat(40)),
        format!("SELECT v FROM t{}", " UNION ALL SELECT v FROM t".repeat(3000)),
        format!("CREATE VIEW v0 AS SELECT * FROM t; {doubling}"),
        format!("CREATE TABLE u (a {}INT{})", "ARRAY<".repeat(40), ">".repeat(40)),
        format!("CREATE TABLE u (a {}INT{})", "ARRAY<".repeat(4000), ">".repeat(4000)),
        format!("SELECT * FROM {}t{}", "(SELECT ROW(v, v) AS v FROM ".repeat(20), ")".repeat(20)),
    ] {
        assert!(refusal(&sql).contains("at most"), "{}", refusal(&sql));
    }
}

#[test]
fn the_columns_of_a_select_get_distinct_names() {
    let sql = format!("{TABLES} SELECT * FROM t JOIN o ON t.k = o.k");
    let actions = Session::default().prepare(&sql).unwrap();
    let [Action::Select(select)] = &actions[..] else { panic!("it selects") };
    assert_eq!(Vec::from_iter(select.columns()), ["k", "v", "d", "ts", "k0", "v0"]);
}

#[test]
fn explain_shows_the_stages_and_the_state_that_has_no_bound() {
    let actions = Session::default()
        .prepare(&format!("{TABLES} EXPLAIN SELECT k, COUNT(*) FROM t WHERE v > 0 GROUP BY k"))
        .unwrap();
    let [Action::Print(text)] = &actions[..] else { panic!("it prints") };
    let lines = [
        "  1. stage 1: read t",
        "  2. stage 1: filter",
        "  3. stage 1: compute columns",
        "  4. stage 2: aggregate",
        "  5. stage 2: print",
        "this query's state has no bound: GROUP BY or DISTINCT without a window keeps every key",
    ];
    assert_eq!(*text, lines.join("\n"));
}

#[test]
fn a_primary_key_is_state_without_a_bound_whether_it_is_read_or_written() {
    for query in ["SELECT * FROM keyed", "INSERT INTO keyed SELECT * FROM plain"] {
        let sql = format!(
            "CREATE TABLE plain (k INT); CREATE TABLE keyed (k INT PRIMARY KEY); EXPLAIN {query}"
        );
        let actions = Session::default().prepare(&sql).unwrap();
        let [Action::Print(text)] = &actions[..] else { panic!("it prints") };
        assert!(text.ends_with("no bound: a table with a PRIMARY KEY keeps every key"), "{text}");
    }
}

#[test]
fn a_damaged_query_is_refused_or_runs_and_never_panics() {
    let queries = [
        "SELECT k , SUM ( v * d ) , AVG ( DISTINCT d / 0.3 ) FILTER ( WHERE v IN ( 1 , NULL ) ) FROM t GROUP BY k HAVING MIN ( ts ) > '2020-01-01'",
        "SELECT ROUND ( d , 1 ) , - v , SUBSTRING ( k , v , 2 ) , CAST ( ts AS STRING ) , CASE WHEN k LIKE 'a%' THEN v % 2 ELSE 1e3 END FROM t",
        "SELECT COUNT ( * ) , window_end FROM HOP ( TABLE t , DESCRIPTOR ( ts ) , INTERVAL '1' DAY , INTERVAL '2' DAY ) GROUP BY window_start , window_end",
        "SELECT * FROM t a LEFT JOIN t b ON a.k = b.k AND a.ts BETWEEN b.ts - INTERVAL '1' DAY AND b.ts",
        "SELECT k FROM ( SELECT * , ROW_NUMBER ( ) OVER ( PARTITION BY k ORDER BY v DESC ) n FROM t ) WHERE n <= 2 UNION ALL SELECT k FROM t",
    ];
    let records =
        [r#"{"k":"a","v":-2147483648,"d":1e17,"ts":"2024-01-01"}"#, r#"{"ts":"9999-01-01"}"#];
    assert_damage_is_harmless(TABLES, &queries, &records);
}

fn assert_damage_is_harmless(tables: &str, queries: &[&str], records: &[&str]) {
    let words = Vec::from_iter(queries.iter().flat_map(|it| it.split(' ')));
    let records = Vec::from_iter(records.iter().map(|&it| ("t", 0, it)));
    let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..4000 {
        let mut query = Vec::from_iter(queries.choose(&mut rng).unwrap().split(' '));
        let at = rng.random_range(0..query.len());
        query.splice(at..at + rng.random_range(0..2), words.choose(&mut rng).copied());
        let sql = format!("{tables}{}", query.join(" "));
        if Session::default().prepare(&sql).is_ok() {
            select_with_rejects(&sql, &records);
            taken += 1;
        }
    }
    assert!((100..1000).contains(&taken), "{taken}");
}

#[test]
fn a_hint_is_refused_wherever_it_stands() {
    let prepare = |query| {
        tagline_sql::Session::default().prepare(&format!("CREATE TABLE t (k STRING); {query}"))
    };
    for query in [
        "SELECT k FROM t /*+ OPTIONS('topic' = 'u') */;",
        "SELECT /*+STATE_TTL('t' = '1d')*/ k FROM t;",
    ] {
        assert!(prepare(query).is_err_and(|it| it.to_string().contains("hint")), "{query}");
        assert!(tagline_sql::is_complete(query));
    }
    assert!(prepare("SELECT '/*+ a */' /* + b */ FROM t --+ c").is_ok());
}

#[test]
fn no_part_of_a_constant_is_taken_for_a_name() {
    let sql = |item| format!("{TABLES} SELECT {item} FROM t");
    let is_taken = |item| Session::default().prepare(&sql(item)).is_ok();
    let misread =
        ["v * 1_000", "1.5_0", "1e3_0", "0b101", "0o17", "0X1F", "1e", "10k", "'a'\n'b'", "k 'a'"];
    assert_eq!(Vec::from_iter(misread.into_iter().filter(|&it| is_taken(it))), [""; 0]);
    for item in misread {
        assert!(
            Session::of_earlier_releases()[1].prepare(&sql(item)).is_ok(),
            "an old job has {item}"
        );
    }
    for item in ["1 _000", "1e3", "1.5E-3 x", "1`x`", "1/**/x", "'a''b'", "'a' b", "k AS 'a'"] {
        assert!(is_taken(item), "{item}");
    }
}

#[test]
fn no_part_of_a_typed_decimal_or_of_a_test_for_null_is_dropped() {
    let sql = ["DECIMAL '0.25'", "NUMERIC '0.25'", "k ISNULL", "k notnull"]
        .map(|item| format!("{TABLES} SELECT {item} FROM t"));
    assert_eq!(sql.each_ref().map(|it| Session::default().prepare(it).is_ok()), [false; 4]);
    assert!(sql.iter().all(|it| Session::of_earlier_releases()[1].prepare(it).is_ok()));
    let sound = format!("{TABLES} SELECT DECIMAL(3, 2) '0.25', DECIMAL '7', k AS isnull FROM t");
    assert!(Session::default().prepare(&sound).is_ok());
}

#[test]
fn a_damaged_query_over_nested_values_or_earlier_rows_is_refused_or_runs_and_never_panics() {
    let table = "SET 'table.local-time-zone' = 'Europe/Paris'; CREATE TABLE t (k STRING, v INT, a ARRAY<ROW<x INT, m MAP<INT, DATE>>>,
        ts TIMESTAMP_LTZ(3), p AS PROCTIME(), WATERMARK FOR ts AS ts);";
    let queries = [
        "SELECT a [ 1 ] . m [ v ] , CARDINALITY ( a ) , MAP [ k , ARRAY [ v , NULL ] ] , ROW ( ts , a ) , CAST ( a AS STRING ) FROM t ORDER BY v DESC , 2 LIMIT 3",
        "SELECT x , MAP_KEYS ( m ) , ARRAY_CONTAINS ( a , a [ v ] ) FROM t LEFT JOIN UNNEST ( a ) AS u ( x , m ) ON TRUE WHERE v NOT IN ( SELECT v FROM t )",
        "SELECT LAG ( a , 2 , NULL ) OVER ( ORDER BY ts ) , AVG ( DISTINCT v ) OVER ( PARTITION BY k ORDER BY ts ROWS 1 PRECEDING ) , MD5 ( k ) FROM t",
        "SELECT MAX ( ts ) , window_time FROM CUMULATE ( TABLE t , DESCRIPTOR ( ts ) , INTERVAL '1' DAY , INTERVAL '2' DAY ) GROUP BY window_start , window_end , window_time",
        "SELECT CONVERT_TZ ( k , 'UTC' , k ) , FLOOR ( ts TO DAY ) , COUNT ( * ) OVER ( ORDER BY p RANGE INTERVAL '1' DAY PRECEDING ) FROM t",
    ];
    let records = [
        r#"{"k":"a","v":-2147483648,"a":[null,{"x":1,"m":{"1":"0000-01-01"}}],"ts":"0000-01-01"}"#,
        r#"{"v":2,"a":[],"ts":"9999-12-31 23:59:59"}"#,
    ];
    assert_damage_is_harmless(table, &queries, &records);
}

#[test]
fn options_of_startup_that_would_do_nothing_or_are_incomplete_are_refused() {
    let cases = [
        ("'scan.startup.mode' = 'latest'", "can only be 'earliest-offset'"),
        ("'scan.startup.mode' = 'timestamp'", "needs 'scan.startup.timestamp-millis'"),
        (
            "'scan.startup.mode' = 'timestamp', 'scan.startup.timestamp-millis' = '-1'",
            "whole number",
        ),
        ("'scan.startup.timestamp-millis' = '1'", "has no effect"),
        ("'scan.startup.mode' = 'latest-offset', 'properties.group.id' = 'g'", "has no effect"),
        (
            "'properties.group.id' = 'g', 'properties.auto.offset.reset' = 'end'",
            "'earliest', 'latest' or 'none'",
        ),
        (
            "'scan.startup.mode' = 'specific-offsets', 'scan.startup.specific-offsets' = 'partition:0,offset:1;partition:0,offset:2'",
            "each partition once",
        ),
    ];
    for (options, reason) in cases {
        let said = refusal(&format!("CREATE TABLE late (k INT) WITH ({options})"));
        assert!(said.contains(reason), "{said}");
    }
    let keyed = refusal(
        "CREATE TABLE late (k INT PRIMARY KEY) WITH ('scan.startup.mode' = 'latest-offset')",
    );
    assert!(keyed.contains("oldest records"), "{keyed}");
}
