//! Tables of Debezium's change events.

use serde_json::{Value, json};
use tagline_sql::{Action, Session};
use tagline_stream::schema::{Format, SchemaId, SchemaTexts};

use crate::harness::{contents, job, select, select_with_rejects};

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, name STRING NOT NULL, born DATE) WITH ('format' = 'debezium-json');";

fn event(op: &str, before: Value, after: Value) -> (&'static str, u32, String) {
    (
        "t",
        0,
        json!({"before": before, "after": after, "source": {"db": "shop"}, "op": op, "ts_ms": 1})
            .to_string(),
    )
}

fn row(id: u32, name: &str) -> Value {
    json!({"id": id, "name": name})
}

#[test]
fn events_upsert_and_delete_rows_and_a_tombstone_with_another_key_changes_nothing() {
    let events = [
        event("r", Value::Null, row(1, "a")),
        event("c", Value::Null, row(2, "b")),
        event("c", Value::Null, row(3, "c")),
        event("u", Value::Null, row(1, "d")),
        event("u", row(2, "b"), row(2, "e")),
        // Postgres gives only the key of a deleted row.
        event("d", json!({"id": 3, "name": null}), Value::Null),
    ];
    assert_eq!(select(&format!("{TABLE} SELECT id, name FROM t"), &events), ["1|d", "2|e"]);
    let mut job = job(&format!(
        "{TABLE} CREATE TABLE u (id INT PRIMARY KEY, name STRING); INSERT INTO u SELECT id, name FROM t"
    ));
    let values = events.iter().map(|it| Some(it.2.as_bytes())).chain([None]);
    job.send_batch("t", 0, values.map(|it| (Some(&b"any key"[..]), it)));
    // This bare value may be that of any column.
    job.send_batch("t", 0, [(Some(&b"1"[..]), None)]);
    assert_eq!(
        contents(job.take_records("u")),
        [row(1, "d"), row(2, "e")].map(|it| it.to_string())
    );
    assert_eq!(job.take_records("u-rejects"), []);
}

#[test]
fn connects_schema_explains_the_rows_dates() {
    let fields = json!([{"field": "id", "type": "int32"}, {"field": "born", "type": "int32", "name": "io.debezium.time.Date"}]);
    let schema = json!({"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": fields}]});
    let payload = json!({"before": null, "after": {"id": 1, "name": "a", "born": 31}, "op": "c"});
    let record = ("t", 0, json!({"schema": schema, "payload": payload}).to_string());
    assert_eq!(select(&format!("{TABLE} SELECT * FROM t"), &[record]), ["1|a|1970-02-01"]);
}

#[test]
fn an_event_that_cannot_be_followed_is_rejected() {
    let events = [
        event("t", Value::Null, Value::Null),
        event("u", row(1, "a"), row(2, "a")),
        ("t", 0, row(1, "a").to_string()),
    ];
    let (rows, rejects) = select_with_rejects(&format!("{TABLE} SELECT * FROM t"), &events);
    assert_eq!((rows.len(), rejects.len()), (0, 3));
    for (reject, cause) in
        rejects.iter().zip(["TRUNCATE", "changes the PRIMARY KEY", "no change event"])
    {
        assert!(reject.contains(cause), "{reject}");
    }
}

#[test]
fn a_table_that_does_not_declare_them_gives_no_rows_of_nulls() {
    let events = [
        event("c", Value::Null, row(1, "a")),
        ("t", 0, json!({"id": 2, "before": 1, "op": "+"}).to_string()),
    ];
    let (rows, rejects) = select_with_rejects("CREATE TABLE t (id INT); SELECT * FROM t", &events);
    assert_eq!(rows, ["2"]);
    assert!(matches!(&rejects[..], [only] if only.contains("'debezium-json'")), "{rejects:?}");
    let by_hand = "CREATE TABLE t (after STRING); SELECT JSON_VALUE(after, '$.name') FROM t";
    assert_eq!(select(by_hand, &events[..1]), ["a"]);
}

#[test]
fn no_earlier_format_gets_a_plan_that_would_read_events_as_rows() {
    let sql =
        format!("{TABLE} CREATE TABLE u (id INT PRIMARY KEY); INSERT INTO u SELECT id FROM t");
    let Some(Action::Insert(insert)) =
        Session::default().prepare(&sql).ok().and_then(|mut it| it.pop())
    else {
        panic!("it is planned")
    };
    assert_eq!(insert.plan_for(21), Err(22));
}

#[test]
fn such_a_table_needs_a_key_and_cannot_be_written() {
    for (sql, cause) in [
        ("CREATE TABLE t (id INT) WITH ('format' = 'debezium-json')".into(), "needs a PRIMARY KEY"),
        (
            format!(
                "{TABLE} CREATE TABLE u (id INT, name STRING, born DATE); INSERT INTO t SELECT * FROM u"
            ),
            "cannot be written",
        ),
    ] {
        let error = Session::default().prepare(&sql).err().expect("it is refused").to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_tombstone_deletes_its_row_although_compaction_has_removed_the_event_before_it() {
    let avro = r#"{"type":"record","name":"Key","fields":[{"name":"id","type":"int"}]}"#;
    for key in [&br#"{"id":1}"#[..], b"\0\0\0\0\x01\x02"] {
        let mut job = job(&format!(
            "{TABLE} CREATE TABLE u (id INT PRIMARY KEY, name STRING); INSERT INTO u SELECT id, name FROM t"
        ));
        job.register_schema(SchemaId::Id(1), SchemaTexts::new(Format::Avro, avro));
        let events = [1, 2].map(|id| event("c", Value::Null, row(id, "a")).2);
        job.send_batch("t", 0, events.iter().map(|it| (None, Some(it.as_bytes()))));
        job.send_batch("t", 0, [(Some(key), None)]);
        assert_eq!(contents(job.take_records("u")), [row(2, "a").to_string()]);
    }
}

#[test]
fn a_deletion_needs_only_the_key_of_its_old_row() {
    let events = [
        event("c", Value::Null, row(1, "a")),
        event("c", Value::Null, row(2, "b")),
        event("d", json!({"id": 1, "name": "", "born": ""}), Value::Null),
    ];
    assert_eq!(select(&format!("{TABLE} SELECT * FROM t"), &events), ["2|b|NULL"]);
}
