//! Rows, arrays and maps, and tables whose columns come from their schemas. `flink_queries` has their functions.

use serde_json::json;
use tagline_sql::{Action, Session};
use tagline_stream::schema::{Format, SchemaTexts};

use crate::binary::{FORMATS, round_trip};
use crate::harness::{contents, job, select, select_with_rejects};

#[test]
fn values_that_are_spelled_differently_are_one_group() {
    let sql = "CREATE TABLE t (r ROW<a DOUBLE, m MAP<INT, STRING>>); SELECT r, COUNT(*) FROM t GROUP BY r";
    let rows = [
        r#"{"r":{"a":1,"m":{"10":"x","9":"y"}}}"#,
        r#"{"R":{ "m" : {"09":"z", "9":"\u0079", "10":"x"}, "other":[], "A":"1e0" }}"#,
    ];
    assert_eq!(select(sql, &rows.map(|it| ("t", 0, it))), ["(1.0, {9=y, 10=x})|2"]);
}

#[test]
fn a_part_that_does_not_fit_rejects_its_record_and_names_the_field() {
    let sql = "CREATE TABLE t (r ROW<a ARRAY<INT>>); SELECT r.a[1] FROM t";
    let rows = [r#"{"r":{"a":[1,"x"]}}"#, r#"{"r":[1]}"#, r#"{"r":{"a":[7]}}"#];
    let (rows, rejects) = select_with_rejects(sql, &rows.map(|it| ("t", 0, it)));
    assert_eq!(rows, ["7"]);
    assert!(rejects[0].contains("field r: field a: 'x' is not a value of INT"), "{rejects:?}");
    assert!(rejects[1].contains("is not a value of ROW<"), "{rejects:?}");
}

#[test]
fn a_row_is_inserted_by_position_and_written_as_an_object() {
    let mut job = job("CREATE TABLE t (k STRING, v INT); CREATE TABLE o (r ROW<name STRING, totals ARRAY<DECIMAL(4, 1)>>);
        INSERT INTO o SELECT ROW(k, ARRAY[v, NULL]) FROM t");
    job.send("t", "", &json!({"k": "a\"", "v": 2}));
    assert_eq!(contents(job.take_records("o")), [r#"{"r":{"name":"a\"","totals":[2.0,null]}}"#]);
}

#[test]
fn the_items_of_a_row_that_is_replaced_are_retracted() {
    let sql = "CREATE TABLE t (id INT PRIMARY KEY, tags ARRAY<STRING>);
        SELECT tag, COUNT(*) FROM t CROSS JOIN UNNEST(tags) AS u(tag) GROUP BY tag";
    let rows = [
        r#"{"id":1,"tags":["a","b","b"]}"#,
        r#"{"id":2,"tags":["b"]}"#,
        r#"{"id":1,"tags":["c","b"]}"#,
    ];
    assert_eq!(select(sql, &rows.map(|it| ("t", 0, it))), ["b|2", "c|1"]);
}

#[test]
fn a_row_that_unnest_would_make_too_much_of_is_rejected_alone() {
    let sql = "CREATE TABLE t (s STRING, a ARRAY<INT>); SELECT COUNT(s) FROM t, UNNEST(a) AS u(x)";
    let rows = [100_000, 30]
        .map(|count| ("t", 0, json!({"s": "x".repeat(1 << 20), "a": vec![1; count]}).to_string()));
    let (rows, rejects) = select_with_rejects(sql, &rows);
    assert_eq!((rows, rejects.len()), (vec!["30".into()], 1));
}

#[test]
fn nested_values_are_written_and_read_in_either_format() {
    let columns = "a ARRAY<ROW<d DECIMAL(4, 2), ts TIMESTAMP(3)>>, m MAP<INT, ROW<l ARRAY<STRING>>>, r ROW<b BOOLEAN, day DATE>";
    let whole = json!({"a": [{"d": 1.25, "ts": "2027-01-04 10:00:00.500"}], "m": {"7": {"l": ["x"]}}, "r": {"b": false, "day": null}});
    let rows =
        [whole, json!({"a": [null], "m": {}, "r": null}), json!({"r": {"day": "0000-01-01"}})];
    for (format, kept) in FORMATS.into_iter().zip([2, 1]) {
        let (copy, reasons) = round_trip(columns, format, &rows);
        assert_eq!(copy, Vec::from_iter(rows[..kept].iter().rev().map(|it| it.to_string())));
        assert_eq!(reasons.len(), 3 - kept, "{reasons:?}");
    }
    let sql = "CREATE TABLE t (a ARRAY<ARRAY<INT>>); CREATE TABLE o (a ARRAY<ARRAY<INT>>) WITH ('format' = 'protobuf'); INSERT INTO o SELECT * FROM t";
    assert!(Session::default().prepare(sql).is_err_and(|it| it.to_string().contains("into a ROW")));
}

fn described(format: Format, schema: &str, table: &str) -> String {
    let (mut session, sql) = (Session::default(), format!("CREATE TABLE t {table}; DESCRIBE t"));
    assert_eq!(Session::schemas_wanted_by(&sql), ["t"]);
    session.add_schema("t", SchemaTexts::new(format, schema), None);
    let actions = session.prepare(&sql).unwrap_or_else(|it| panic!("{it}"));
    let [Action::Print(columns)] = &actions[..] else { panic!("it prints") };
    columns.replace('\n', "; ").replace('`', "")
}

#[test]
fn a_table_without_fields_has_those_of_its_schema() {
    let avro = r#"{"type": "record", "name": "R", "fields": [
        {"name": "ms", "type": "long"}, {"name": "price", "type": ["null", {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}]},
        {"name": "either", "type": ["int", "string"]}, {"name": "next", "type": ["null", "R"]},
        {"name": "after", "type": {"type": "record", "name": "P", "fields": [{"name": "x", "type": "float"}]}},
        {"name": "ps", "type": {"type": "map", "values": {"type": "array", "items": "P"}}}]}"#;
    assert_eq!(
        described(Format::Avro, avro, "(ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts)"),
        "ms BIGINT; price DECIMAL(9, 2); either STRING; next STRING; after ROW<x DOUBLE>; ps MAP<STRING, ARRAY<ROW<x DOUBLE>>>; ts TIMESTAMP(3)"
    );
    assert_eq!(
        described(
            Format::Avro,
            avro,
            "(PRIMARY KEY (x)) WITH ('format' = 'debezium-avro-confluent')"
        ),
        "x DOUBLE"
    );
    let protobuf = r#"syntax = "proto3"; import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto";
        message R { enum K { A = 0; } uint64 id = 1; K kind = 2; google.protobuf.Timestamp ts = 3; google.protobuf.Int32Value n = 4;
          repeated P ps = 5; map<int32, bool> m = 6; }
        message P { R back = 1; }"#;
    assert_eq!(
        described(Format::Protobuf, protobuf, ""),
        "id DECIMAL(20, 0); kind STRING; ts TIMESTAMP(3); n INT; ps ARRAY<ROW<back STRING>>; m MAP<STRING, BOOLEAN>"
    );
    let json = r##"{"type": "object", "properties": {"a": {"type": ["null", "integer"]}, "b": {"type": "array", "items": {"$ref": "#/$defs/p"}}},
        "$defs": {"p": {"properties": {"p": {"$ref": "#/$defs/p"}}}}}"##;
    assert_eq!(described(Format::Json, json, ""), "a BIGINT; b ARRAY<ROW<p STRING>>");
}

#[test]
fn a_schema_that_doubles_at_each_level_is_cut_short() {
    let messages = (0..40).map(|it| format!("message M{it} {{ M{0} a = 1; M{0} b = 2; }}", it + 1));
    let schema = format!("syntax = 'proto3'; {} message M40 {{}}", String::from_iter(messages));
    assert!(described(Format::Protobuf, &schema, "").ends_with("; b STRING"));
}
