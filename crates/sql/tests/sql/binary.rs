//! Results that are written as Avro or Protobuf, and read again.

use serde_json::{Value, json};
use tagline_sql::SQL;
use tagline_stream::Rehearsal;
use tagline_stream::schema::SchemaId;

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
