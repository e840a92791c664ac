//! The values of expressions.

use crate::harness::select_with_rejects;

const TABLE: &str = "CREATE TABLE t (i INT, n INT, d DECIMAL(10, 2), f DOUBLE, s STRING, j STRING, ts TIMESTAMP(3), big BIGINT);";
const ROW: &str = r#"{"i":7,"d":-12.35,"f":2.5,"s":"Añb/c%","j":{"a":[1,{"b":"x\ny"}]},
    "ts":"2024-02-29T23:59:58.5+01:00","big":9223372036854775807}"#;

fn eval(expr: &str) -> (Vec<String>, Vec<String>) {
    select_with_rejects(&format!("{TABLE} SELECT {expr} FROM t"), &[("t", 0, ROW)])
}

#[track_caller]
fn assert_values(cases: &[(&str, &str)]) {
    for (expr, value) in cases {
        assert_eq!(eval(expr), (vec![value.to_string()], Vec::new()), "{expr}");
    }
}

#[test]
fn a_null_is_unknown() {
    assert_values(&[
        (
            "n + 1, n = n, n IS NULL, n IS DISTINCT FROM 1, COALESCE(n, i), NULLIF(i, 7)",
            "NULL|NULL|TRUE|TRUE|7|NULL",
        ),
        (
            "n > 1 AND FALSE, n > 1 AND TRUE, n > 1 OR TRUE, NOT n > 1, (n > 1) IS NOT TRUE",
            "FALSE|NULL|TRUE|NULL|TRUE",
        ),
        ("i IN (n, 7), i IN (n, 8), i NOT IN (1, 2), i BETWEEN n AND 3", "TRUE|NULL|TRUE|FALSE"),
        (
            "CASE n WHEN NULL THEN 1 ELSE 2 END, CASE WHEN i < 0 THEN 1 END, IF(n > 0, 1, 2.5)",
            "2|NULL|2.5",
        ),
        ("s || NULL, GREATEST(i, n), LEAST(i, d)", "NULL|NULL|-12.35"),
    ]);
}

#[test]
fn numbers_keep_their_kind() {
    assert_values(&[
        ("i / 2, -i / 2, -i % 4, i / 2.0, i / 2e0", "3|-3|-3|3.500000|3.5"),
        (
            "d * 0.908, d + i, d / 3, 0.1 + 0.2 = 0.3, ABS(d), d % 5",
            "-11.21380|-5.35|-4.1166666666667|TRUE|12.35|-2.35",
        ),
        (
            "ROUND(d, 1), FLOOR(d), CEIL(d), ROUND(f), ROUND(i, -1), POWER(f, 2)",
            "-12.4|-13|-12|3.0|10|6.25",
        ),
        (
            "CAST(d AS INT), CAST(f AS DECIMAL(3, 0)), CAST(' 12 ' AS INT), TRY_CAST(s AS INT)",
            "-12|3|12|NULL",
        ),
        ("CASE WHEN i = 7 THEN 0 ELSE 1 / (i - 7) END", "0"),
    ]);
}

#[test]
fn text_is_counted_in_characters() {
    assert_values(&[
        (
            "CHAR_LENGTH(s), UPPER(s), SUBSTRING(s FROM 2 FOR 2), SUBSTR(s, -2), POSITION('b' IN s)",
            "6|AÑB/C%|ñb|c%|3",
        ),
        (
            "s LIKE 'A_b%', s LIKE 'A.%', s NOT LIKE '%!%' ESCAPE '!', TRIM(LEADING 'A' FROM s)",
            "TRUE|FALSE|FALSE|ñb/c%",
        ),
        (
            "SPLIT_INDEX(s, '/', 1), SPLIT_INDEX(s, '/', 2), REGEXP_EXTRACT(s, '(.)/(.)', 2), REPLACE(s, 'ñ', 'n')",
            "c%|NULL|c|Anb/c%",
        ),
        ("JSON_VALUE(j, '$.a[1].b'), JSON_VALUE(j, '$.a[0]'), JSON_VALUE(j, '$.a')", "x\ny|1|NULL"),
    ]);
}

#[test]
fn times_are_in_utc() {
    assert_values(&[
        (
            "ts, ts + INTERVAL '1.5' SECOND, CAST(ts AS DATE)",
            "2024-02-29 22:59:58.500|2024-02-29 23:00:00.000|2024-02-29",
        ),
        (
            "HOUR(ts), EXTRACT(DOY FROM ts), DATE_FORMAT(ts, 'dd.MM.yy''T''HH:mm:ss.SSS')",
            "22|60|29.02.24T22:59:58.500",
        ),
        (
            "FLOOR(ts TO HOUR), ts > '2024-02-29', TIMESTAMPDIFF(DAY, DATE '2024-01-01', ts)",
            "2024-02-29 22:00:00.000|TRUE|59",
        ),
        (
            "TO_TIMESTAMP_LTZ(-i, 3), TO_TIMESTAMP_LTZ(f, 0)",
            "1969-12-31 23:59:59.993|1970-01-01 00:00:02.500",
        ),
    ]);
}

#[test]
fn a_row_whose_value_cannot_be_computed_is_rejected() {
    for (expr, reason) in [
        ("1 / (i - 7)", "division by zero"),
        ("big + 1", "does not fit BIGINT"),
        ("CAST(big AS INT)", "does not fit INT"),
        ("CAST(d AS DECIMAL(3, 2))", "-12.35 does not fit"),
        ("CAST(s AS INT)", "is not a value of INT"),
        ("SQRT(d)", "not a finite number"),
    ] {
        let (rows, rejects) = eval(expr);
        assert!(
            rows.is_empty() && rejects.len() == 1 && rejects[0].contains(reason),
            "{expr}: {rejects:?}"
        );
    }
}

#[test]
fn a_product_is_rounded_to_its_type_before_it_must_fit() {
    assert_values(&[
        ("CAST(d AS DECIMAL(38, 18)) * CAST(i * 3 AS DECIMAL(38, 18))", "-259.350000"),
        ("(1.0 * (i * 1000) / (i - 4)) * (1.0 * (i * 1000) / (i - 4))", "5444444.444444"),
    ]);
}

#[test]
fn a_double_is_rounded_as_its_decimal_text_is() {
    let amounts = (-2000..2000).map(|it| format!("{}e-3", it * 10 + 5)).chain(["1e-300".into()]);
    let records = Vec::from_iter(amounts.map(|it| ("t", 0, format!(r#"{{"f":{it}}}"#))));
    let query = "SELECT f FROM t WHERE ROUND(f, 2) <> CAST(CAST(f AS DECIMAL(9, 2)) AS DOUBLE)";
    assert_eq!(select_with_rejects(&format!("{TABLE} {query}"), &records), (vec![], vec![]));
    assert_values(&[("ROUND(f * 1e307, 2) = f * 1e307, ROUND(f * 100, -2)", "TRUE|300.0")]);
}

#[test]
fn casts_dates_and_patterns_give_what_flink_gives() {
    assert_values(&[
        ("TO_TIMESTAMP(s), TO_TIMESTAMP('2027-01-03 10:00:00')", "NULL|2027-01-03 10:00:00.000"),
        (
            "CAST(ts AS DATE) + INTERVAL '1' DAY, TIMESTAMPADD(DAY, i, CAST(ts AS DATE)), CAST(ts AS DATE) - INTERVAL '1' HOUR",
            "2024-03-01|2024-03-07|2024-02-28 23:00:00.000",
        ),
        (
            r"REGEXP_REPLACE(s, '\W', '_'), REGEXP_REPLACE(s, '[^\w/]', ''), REGEXP('٣', '\d'), REGEXP('<a', '^\<a'), REGEXP('\w', '\\w')",
            "A_b_c_|Ab/c|FALSE|TRUE|TRUE",
        ),
        (
            "TRY_CAST('1' AS BOOLEAN), CAST('No' AS BOOLEAN), TRY_CAST('1.5' AS INT), CAST('-.9' AS INT), TRY_CAST('1.x' AS INT), TRY_CAST('.' AS INT)",
            "TRUE|FALSE|1|0|NULL|NULL",
        ),
        (
            "CAST(f * 4e6 AS STRING), CAST(-f / 1e4 AS STRING), CAST(f AS STRING), CAST(f - f AS STRING)",
            "1.0E7|-2.5E-4|2.5|0.0",
        ),
    ]);
}

#[test]
fn an_average_of_integers_fits_although_their_sum_does_not() {
    let sql = format!("{TABLE} SELECT AVG(big), AVG(-big), AVG(-i) FROM t");
    let records = [("t", 0, ROW), ("t", 1, ROW), ("t", 1, r#"{"i":6}"#)];
    assert_eq!(
        select_with_rejects(&sql, &records).0,
        ["9223372036854775807|-9223372036854775807|-6"]
    );
}

#[test]
fn a_sum_is_rejected_only_while_it_does_not_fit() {
    for (ty, large, one) in [("DECIMAL(38, 0)", "9e37", "1"), ("DOUBLE", "1.7e308", "1.0")] {
        for from in [
            "t",
            "TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY window_start, window_end",
        ] {
            let sql =
                format!("CREATE TABLE t (v {ty}, ts AS PROCTIME()); SELECT SUM(v) FROM {from}");
            let mut records = vec![("t", 0, r#"{"v":1}"#.to_string())];
            for (sign, sum) in [("", None), ("-", Some(one)), ("-", None), ("", Some(one))] {
                records.extend((0..8).map(|it| ("t", it % 3, format!(r#"{{"v":{sign}{large}}}"#))));
                let (rows, rejects) = select_with_rejects(&sql, &records);
                assert_eq!(rows, sum.as_slice(), "{sql}");
                assert!(sum.is_some() || rejects[0].contains("SUM"));
            }
        }
    }
}

#[test]
fn an_aggregate_that_nothing_reads_rejects_no_row() {
    let records = [("t", 0, r#"{"n": 0}"#), ("t", 1, r#"{"n": "x"}"#), ("t", 2, r#"{"n": 1}"#)];
    let windows =
        "TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY k, window_start, window_end";
    for from in ["t", "t GROUP BY k", windows] {
        let sql = format!(
            "CREATE TABLE t (k INT, n INT, ts AS PROCTIME()); SELECT c FROM (SELECT SUM(1 / n) s, COUNT(*) c, MAX(n) m FROM {from})"
        );
        assert_eq!(crate::harness::select(&sql, &records), ["3"]);
    }
}

#[test]
fn a_pattern_may_be_made_of_a_constant_whose_function_was_corrected() {
    let sql = "CREATE TABLE t (s STRING); SELECT s FROM t WHERE s LIKE CAST(1e7 AS STRING) || '%'";
    assert_eq!(crate::harness::select(sql, &[("t", 0, r#"{"s": "1.0E7!"}"#)]), ["1.0E7!"]);
}

#[test]
fn a_text_that_stands_in_for_a_date_is_a_date() {
    assert_values(&[
        ("COALESCE(CAST(ts AS DATE), '2027-01-01')", "2024-02-29"),
        ("CASE WHEN i < 0 THEN CAST(ts AS DATE) ELSE '2027-01-01' END", "2027-01-01"),
        ("GREATEST(CAST(ts AS DATE), '2027-01-01 10:00:00')", "2027-01-01 10:00:00.000"),
    ]);
}

#[test]
fn a_pattern_for_times_has_quotes_and_brackets_as_in_java() {
    assert_values(&[(
        "DATE_FORMAT(ts, 'HH ''o''''clock'''), DATE_FORMAT(ts, 'HH:mm[:ss]')",
        "22 o'clock|22:59:58",
    )]);
}

#[test]
fn decimals_whose_digits_are_more_than_38_in_all_lose_places_and_no_row() {
    let (total, share) =
        ("CAST(-d * 100 AS DECIMAL(38, 2))", "0.30 / CAST(i - 4 AS DECIMAL(38, 2))");
    let wide = |first| format!("CAST('{first}e37' AS DECIMAL(38, 0))");
    assert_values(&[
        (
            &format!("{total} + {share}, {total} % ({share}), GREATEST({total}, {share})"),
            "1235.100000|0.00000000000000000000000000000000000|1235.000000",
        ),
        (
            &format!("{share} < 10000, {total} IN ({share}, 1235), {share} > -{}", wide(9)),
            "TRUE|TRUE|TRUE",
        ),
        (
            "ROUND(CAST(99.96 AS DECIMAL(38, 36)), 1), ROUND(CAST(i * 10 AS DECIMAL(38, 36)), -2)",
            "100.0|100",
        ),
        (&format!("{} / {}", wide(5), wide(7)), "0.714286"),
    ]);
}

#[test]
fn a_time_that_no_timestamp_holds_is_null_and_moves_no_watermark() {
    assert_values(&[("TO_TIMESTAMP_LTZ(big, 0), TO_TIMESTAMP_LTZ(big / 1000, 3)", "NULL|NULL")]);
    for time in ["TO_TIMESTAMP_LTZ(ms, 3)", "TIMESTAMP '1970-01-01' + ms * INTERVAL '0.001' SECOND"]
    {
        let sql = format!(
            "CREATE TABLE t (ms BIGINT, ts AS {time}, WATERMARK FOR ts AS ts);
             SELECT COUNT(*) FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY window_start, window_end"
        );
        let records =
            [1, 1000, 1].map(|it| ("t", 0, format!(r#"{{"ms":{}}}"#, it * 1_700_000_000_000_i64)));
        let (rows, rejects) = select_with_rejects(&sql, &records);
        assert_eq!(rows, ["2"]);
        assert!(matches!(&rejects[..], [it] if it.contains("out of range")), "{rejects:?}");
    }
}

#[test]
fn patterns_and_times_are_read_as_java_reads_them() {
    assert_values(&[
        (
            "REGEXP_EXTRACT(s || '\r\n', '(.)$'), REGEXP('Ä', '(?i)ä'), REGEXP('Ä', '(?iu)ä')",
            "%|FALSE|TRUE",
        ),
        (
            r"REGEXP_REPLACE(s, '\p{Punct}|\P{Alpha}', ''), REGEXP_REPLACE(s, '.*', 'X'), REGEXP(s, 'A.*+%')",
            "Abc|XX|FALSE",
        ),
        (
            "TO_TIMESTAMP('2027-1-3 9:05:07.5'), FLOOR(CAST(ts AS DATE) TO DAY)",
            "2027-01-03 09:05:07.500|2024-02-29",
        ),
    ]);
}

#[test]
fn the_widest_decimals_are_rounded_to_a_whole_number_that_their_own_type_lacks() {
    let wide = |value| format!("CAST({value} + i - 7 AS DECIMAL(38, 36))");
    assert_values(&[
        (&format!("CEIL({}), FLOOR({})", wide("99.5"), wide("-99.5")), "100|-100"),
        ("CEIL(CAST(0.5 AS DECIMAL(38, 38))), FLOOR(CAST(-0.5 AS DECIMAL(38, 38)))", "1|-1"),
    ]);
}
