//! Results that are written as Avro or Protobuf, and read again.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_sql::SQL;
use tagline_stream::Rehearsal;
use tagline_stream::schema::{Format, SchemaId, SchemaTexts};

use crate::harness::{contents, job, spec};

/// Writes `rows` as a table with these columns and options, and copies that back into JSON. Gives the copy, and the
/// reasons for which the writer has rejected rows. The reader must reject none.
pub fn round_trip(columns: &str, options: &str, rows: &[Value]) -> (Vec<String>, Vec<String>) {
    let tables = format!(
        "CREATE TABLE t ({columns}); CREATE TABLE copy ({columns}); CREATE TABLE coded ({columns}) WITH ({options});"
    );
    let [mut writer, mut reader] = writer_and_reader(&tables);
    rows.iter().for_each(|it| writer.send_batch("t", 0, [(None, Some(it.to_string().as_bytes()))]));
    writer.run();
    reader.receive_from(&mut writer, "coded");
    assert_eq!(reasons(&mut reader, "copy-rejects"), [""; 0], "{options}");
    (contents(reader.take_records("copy")), reasons(&mut writer, "coded-rejects"))
}

fn writer_and_reader(tables: &str) -> [Rehearsal; 2] {
    let mut writing = spec(&format!("{tables} INSERT INTO coded SELECT * FROM t"));
    let mut reader = job(&format!("{tables} INSERT INTO copy SELECT * FROM coded"));
    let schemas = Rehearsal::with(SQL, &writing).unwrap().output_schemas();
    for (id, (subject, schema)) in (1..).zip(schemas) {
        let param = if subject == "coded-key" { "output-key-schema" } else { "output-schema" };
        writing.params.insert(format!("{param}.coded"), id.to_string());
        reader.register_schema(SchemaId::Id(id), schema);
    }
    [Rehearsal::with(SQL, &writing).unwrap(), reader]
}

fn reasons(job: &mut Rehearsal, stream: &str) -> Vec<String> {
    job.take::<Value>(stream).iter().map(|it| it["reason"].as_str().unwrap().into()).collect()
}

pub const FORMATS: [&str; 2] = ["'format' = 'avro-confluent'", "'format' = 'protobuf'"];

#[test]
fn a_time_that_no_reader_would_take_is_rejected_by_its_writer() {
    let rows = [
        json!({"ts": "0000-12-31 23:59:59.999"}),
        json!({"day": "0000-12-31"}),
        json!({"ts": "0001-01-01 00:00:00.000", "day": "0001-01-01"}),
        json!({"ts": "9999-12-31 23:59:59.999", "day": "9999-12-31"}),
    ];
    for format in FORMATS {
        let (copy, reasons) = round_trip("day DATE, ts TIMESTAMP(3)", format, &rows);
        assert_eq!(copy, rows[2..].iter().map(Value::to_string).collect::<Vec<_>>());
        assert_eq!(reasons.iter().filter(|it| it.contains("before the year 1")).count(), 2);
    }
}

#[test]
fn a_deletion_with_a_binary_key_deletes_its_row_in_the_next_job() {
    for (format, key) in
        ["avro-confluent", "protobuf"].into_iter().flat_map(|it| [(it, "id"), (it, "id, day")])
    {
        let columns = format!("day DATE, id STRING, PRIMARY KEY ({key})");
        let [mut writer, mut reader] = writer_and_reader(&format!(
            "CREATE TABLE t ({columns}); CREATE TABLE copy ({columns}); SET 'partitions' = '3';
            CREATE TABLE coded ({columns}) WITH ('key.format' = '{format}');"
        ));
        let rows =
            ["a", "b", "c", "d"].map(|id| json!({"day": "2027-01-04", "id": id}).to_string());
        writer.send_batch("t", 0, rows.iter().map(|it| (None, Some(it.as_bytes()))));
        writer.run();
        writer.send_batch("t", 0, rows[..3].iter().map(|it| (Some(it.as_bytes()), None)));
        writer.run();
        reader.receive_from(&mut writer, "coded");
        assert_eq!(reasons(&mut reader, "copy-rejects"), [""; 0], "{format}");
        assert_eq!(contents(reader.take_records("copy")), rows[3..], "{format}");
    }
}

#[test]
fn a_binary_key_is_in_confluents_frame() {
    let [mut writer, _] = writer_and_reader(
        "CREATE TABLE t (id STRING); CREATE TABLE copy (id STRING PRIMARY KEY);
        CREATE TABLE coded (id STRING PRIMARY KEY) WITH ('key.format' = 'avro-confluent');",
    );
    writer.send_batch("t", 0, [(None, Some(&br#"{"id":"ab"}"#[..]))]);
    assert_eq!(writer.take_records("coded")[0].key.as_deref(), Some(&b"\0\0\0\0\x01\x04ab"[..]));
}

#[test]
fn an_enum_is_its_number_in_a_column_that_is_named_like_a_field_of_debeziums() {
    let mut job = job(
        "CREATE TABLE t (`source` INT); CREATE TABLE copy (`source` INT); INSERT INTO copy SELECT * FROM t",
    );
    let text =
        "syntax = 'proto3'; message Visit { Kind source = 1; } enum Kind { NONE = 0; WEB = 1; }";
    job.register_schema(SchemaId::Id(1), SchemaTexts::new(Format::Protobuf, text));
    job.send_batch("t", 0, [(None, Some(&b"\0\0\0\0\x01\0\x08\x01"[..]))]);
    assert_eq!(contents(job.take_records("copy")), [r#"{"source":1}"#]);
}

/// A generated value: its type in SQL, its schemas in Connect and in Avro, and itself in Connect's JSON and plainly.
struct Sample {
    sql: String,
    connect: Value,
    avro: Value,
    encoded: Value,
    plain: Value,
}

fn sample(rng: &mut SmallRng, name: &str, depth: u32) -> Sample {
    let (day, second) = (rng.random_range(1..=28), rng.random_range(0..60_i64));
    let time = |sql: &str, meaning: &str, count: i64, plain: Value| {
        let meaning = format!("io.debezium.time.{meaning}");
        let (connect, avro) = (
            json!({"type": "int64", "name": meaning}),
            json!({"type": "long", "connect.name": meaning}),
        );
        Sample { sql: sql.into(), connect, avro, encoded: count.into(), plain }
    };
    match rng.random_range(if depth < 3 { 0..10 } else { 4..10 }) {
        0 => {
            let Sample { sql, connect, avro, encoded, plain } = sample(rng, name, depth + 1);
            let (connect, avro) = (
                json!({"type": "array", "items": connect}),
                json!({"type": "array", "items": avro}),
            );
            Sample {
                sql: format!("ARRAY<{sql}>"),
                connect,
                avro,
                encoded: json!([encoded]),
                plain: json!([plain]),
            }
        }
        1 => {
            let Sample { sql, connect, avro, encoded, plain } = sample(rng, name, depth + 1);
            let (connect, avro) =
                (json!({"type": "map", "values": connect}), json!({"type": "map", "values": avro}));
            Sample {
                sql: format!("MAP<INT, {sql}>"),
                connect,
                avro,
                encoded: json!([[7, encoded]]),
                plain: json!({"7": plain}),
            }
        }
        2 | 3 => record(rng, name, depth + 1),
        4 => time("DATE", "Date", day - 1, format!("1970-01-{day:02}").into()),
        5 => time(
            "TIMESTAMP(3)",
            "MicroTimestamp",
            second * 1_000_000,
            format!("1970-01-01 00:00:{second:02}").into(),
        ),
        6 | 7 => time("BIGINT", "NanoTimestamp", second, second.into()),
        _ => {
            let cents = rng.random_range(-8_000_000..8_000_000_i32);
            Sample {
                sql: "DECIMAL(9, 2)".into(),
                connect: json!({"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}),
                avro: json!({"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}),
                encoded: base64_of_24_bits(cents).into(),
                plain: (f64::from(cents) / 100.0).into(),
            }
        }
    }
}

fn base64_of_24_bits(number: i32) -> String {
    let letters = Vec::from_iter(('A'..='Z').chain('a'..='z').chain('0'..='9').chain(['+', '/']));
    [18, 12, 6, 0].iter().map(|shift| letters[(number >> shift & 63) as usize]).collect()
}

/// Its fields are in another case than its columns.
fn record(rng: &mut SmallRng, name: &str, depth: u32) -> Sample {
    let [mut one, mut other] = ["A", "B"].map(|it| sample(rng, &format!("{name}{it}"), depth));
    (one.connect["field"], other.connect["field"]) = ("A".into(), "B".into());
    let fields = json!([{"name": "A", "type": one.avro}, {"name": "B", "type": other.avro}]);
    Sample {
        sql: format!("ROW<a {}, b {}>", one.sql, other.sql),
        connect: json!({"type": "struct", "fields": [one.connect, other.connect]}),
        avro: json!({"type": "record", "name": name, "fields": fields}),
        encoded: json!({"A": one.encoded, "B": other.encoded}),
        plain: json!({"A": one.plain, "B": other.plain}),
    }
}

#[test]
fn a_generated_row_gives_the_same_columns_in_every_encoding() {
    for seed in 0..100 {
        let Sample { sql, connect, avro, encoded, plain } =
            record(&mut SmallRng::seed_from_u64(seed), "R", 0);
        let columns = &sql["ROW<".len()..sql.len() - 1];
        let mut job = job(&format!(
            "CREATE TABLE t ({columns}); CREATE TABLE copy ({columns}); INSERT INTO copy SELECT * FROM t"
        ));
        let mut values = [plain.clone(), json!({"schema": connect, "payload": encoded})]
            .map(|it| it.to_string().into_bytes())
            .to_vec();
        let union = json!([{"type": "record", "name": "First", "fields": []}, avro]);
        for (id, schema) in (1..).zip([avro, union]) {
            let (schema, mut value) =
                (SchemaTexts::new(Format::Avro, &schema.to_string()), Vec::new());
            schema
                .encoder("", id)
                .unwrap()
                .encode(plain.to_string().as_bytes(), &mut value)
                .unwrap();
            job.register_schema(SchemaId::Id(id), schema);
            values.push(value);
        }
        job.send_batch("t", 0, values.iter().map(|it| (None, Some(&it[..]))));
        assert_eq!(reasons(&mut job, "copy-rejects"), [""; 0], "seed {seed}");
        let rows = Vec::from_iter(job.take_records("copy").into_iter().map(|it| it.value));
        assert_eq!(rows, vec![rows[0].clone(); 4], "seed {seed}");
    }
}

#[test]
fn a_text_within_a_row_or_a_map_keeps_what_connect_has_written_as_in_the_last_release() {
    let columns = "day STRING, r ROW<day STRING, price STRING>, m MAP<STRING, STRING>";
    let mut job = job(&format!(
        "CREATE TABLE t ({columns}); CREATE TABLE copy ({columns}); INSERT INTO copy SELECT * FROM t"
    ));
    let day =
        json!({"field": "day", "type": "int32", "name": "org.apache.kafka.connect.data.Date"});
    let price = json!({"field": "price", "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}});
    let fields = json!([day, {"field": "r", "type": "struct", "fields": [day, price]}, {"field": "m", "type": "map", "values": day}]);
    let payload = json!({"day": 1, "r": {"day": 1, "price": "BOI="}, "m": {"a": 1}});
    let value =
        json!({"schema": {"type": "struct", "fields": fields}, "payload": payload}).to_string();
    job.send_batch("t", 0, [(None, Some(value.as_bytes()))]);
    let row = r#"{"day":"1970-01-02","r":{"day":"1","price":"BOI="},"m":{"a":"1"}}"#;
    assert_eq!(contents(job.take_records("copy")), [row]);
}

#[test]
fn a_table_without_a_key_asks_for_no_schema_of_a_deletion() {
    let mut job = job(
        "CREATE TABLE t (id INT); CREATE TABLE copy (id INT); INSERT INTO copy SELECT * FROM t",
    );
    // A task that asked for this one would wait for good.
    job.register_schema(SchemaId::Id(298), SchemaTexts::new(Format::Avro, "damaged"));
    let key = 5_000_000_000_i64.to_be_bytes();
    job.send_batch("t", 0, [(Some(&key[..]), None), (None, Some(&br#"{"id":1}"#[..]))]);
    assert_eq!(contents(job.take_records("copy")), [r#"{"id":1}"#]);
}
