//! Which schema a record has, and when it is JSON.

use tagline_batch::{Headers, Unframed};

use crate::known::MAX_KEPT;
use crate::{Column, Format, RecordReader, SchemaId, SchemaTexts, Schemas, Unread};

const CLICK: &str =
    r#"syntax = "proto3"; message Other {} message Click { string id = 1; int64 CPC = 2; }"#;
const ID: SchemaId = SchemaId::Id(7);

fn read(
    reader: &mut RecordReader,
    schemas: &mut Schemas,
    value: &[u8],
) -> Result<Option<String>, Unread> {
    let json = reader.value_as_json(schemas, value, Headers::default())?;
    Ok(json.map(|it| String::from_utf8(it).unwrap()))
}

#[test]
fn a_record_waits_for_its_schema_and_an_absence_is_not_remembered() {
    let columns = vec![Column::named("cpc").in_any_case()];
    let (mut reader, mut schemas) =
        (RecordReader::of_values(None, Some(columns)), Schemas::default());
    let value = b"\0\0\0\0\x07\x02\x02\x10\x05";
    assert_eq!(read(&mut reader, &mut schemas, value), Err(Unread::Wants(ID)));
    schemas.learn(ID, None).unwrap();
    let reject = Unread::Bad("the schema 7 is not in the registry".into());
    assert_eq!(read(&mut reader, &mut schemas, value), Err(reject));
    schemas.forget_absences();
    assert_eq!(read(&mut reader, &mut schemas, value), Err(Unread::Wants(ID)));
    schemas.learn(ID, Some(&SchemaTexts::new(Format::Protobuf, CLICK))).unwrap();
    assert_eq!(read(&mut reader, &mut schemas, value), Ok(Some(r#"{"cpc":5}"#.into())));
}

#[test]
fn one_answer_covers_a_range_of_ids_until_there_are_new_records() {
    let mut schemas = Schemas::default();
    let is_wanted = |schemas: &Schemas| {
        [4, 5, 9, 10].map(|it| matches!(schemas.decoder(SchemaId::Id(it)), Err(Unread::Wants(_))))
    };
    schemas.learn_absence(SchemaId::Id(5)..=SchemaId::Id(9));
    assert_eq!(is_wanted(&schemas), [true, false, false, true]);
    schemas.forget_absences();
    assert_eq!(is_wanted(&schemas), [true; 4]);
}

#[test]
fn no_answer_is_forgotten_before_there_are_new_records() {
    let (mut schemas, ids) = (Schemas::default(), (1..3 * MAX_KEPT as u32).map(SchemaId::Id));
    let texts = SchemaTexts::new(Format::Avro, r#""int""#);
    ids.clone()
        .zip([None, Some(&texts)].into_iter().cycle())
        .for_each(|it| schemas.learn(it.0, it.1).unwrap());
    assert!(ids.into_iter().all(|id| !matches!(schemas.decoder(id), Err(Unread::Wants(_)))));
}

#[test]
fn a_json_object_needs_no_schema_and_a_lookalike_does() {
    let avro = r#"{"type":"record","name":"R","fields":[{"name":"n","type":"int"},{"name":"s","type":"string"}]}"#;
    let (mut reader, mut schemas) = (RecordReader::of_values(None, None), Schemas::default());
    let (json, lookalike) = (b"\0\0\0\0\x07{\"n\":1}\n", b"\0\0\0\0\x07{\x02}");
    assert_eq!(read(&mut reader, &mut schemas, lookalike), Err(Unread::Wants(ID)));
    assert_eq!(read(&mut reader, &mut schemas, json), Ok(None));
    assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07{}"), Err(Unread::Wants(ID)));
    schemas.learn(ID, None).unwrap();
    assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07{}"), Ok(None));
    schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, avro))).unwrap();
    assert!(matches!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07{}"), Err(Unread::Bad(_))));
    assert_eq!(read(&mut reader, &mut schemas, json), Ok(None));
    assert_eq!(read(&mut reader, &mut schemas, lookalike), Ok(Some(r#"{"n":-62,"s":"}"}"#.into())));
}

#[test]
fn a_stream_of_bare_protobuf_may_also_have_json_and_frames() {
    let mut reader = RecordReader::of_values(Some("7:Click".parse().unwrap()), None);
    let mut schemas = Schemas::default();
    schemas.learn(ID, Some(&SchemaTexts::new(Format::Protobuf, CLICK))).unwrap();
    let id = "}".repeat(123);
    let lookalike = format!("\n{{{id}");
    let expected = format!(r#"{{"id":"{id}","CPC":0}}"#);
    assert_eq!(read(&mut reader, &mut schemas, lookalike.as_bytes()), Ok(Some(expected)));
    assert_eq!(read(&mut reader, &mut schemas, b"\n{\"id\":\"a\"}"), Ok(None));
    assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07\0"), Ok(Some("{}".into())));
}

#[test]
fn a_key_that_its_id_does_not_explain_stays_as_it_is() {
    let (mut reader, mut schemas) =
        (RecordReader::of_keys(Some(vec![Column::named("id")])), Schemas::default());
    schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, r#""string""#))).unwrap();
    let mut read = |key: &[u8]| reader.key_as_json(&mut schemas, key, Headers::default());
    assert_eq!(Unframed::new(&read(b"\0\0\0\0\x07\x02a").unwrap().unwrap()).json(), br#""a""#);
    assert_eq!([read(b"\0\0\0\0\x07\x7f"), read(&9_u64.to_be_bytes())], [Ok(None), Ok(None)]);
}

#[test]
fn a_string_that_holds_json_is_read_by_its_schema_whatever_its_length() {
    let avro = r#"{"type":"record","name":"R","fields":[{"name":"body","type":"string"}]}"#;
    let proto = "syntax = 'proto3'; message R { string body = 1; }";
    let (mut reader, mut schemas) =
        (RecordReader::of_values(Some("8:R".parse().unwrap()), None), Schemas::default());
    schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, avro))).unwrap();
    schemas.learn(SchemaId::Id(8), Some(&SchemaTexts::new(Format::Protobuf, proto))).unwrap();
    for body in (0..50).map(|it| format!(r#"{{"u":"{}"}}"#, "a".repeat(it))) {
        let length = body.len() as u8;
        for start in [&[0, 0, 0, 0, 7, 2 * length][..], &[b'\n', length]] {
            let read = read(&mut reader, &mut schemas, &[start, body.as_bytes()].concat());
            assert_eq!(read, Ok(Some(serde_json::json!({"body": body}).to_string())));
        }
    }
    assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07 {\"n\":1}"), Ok(None));
}

#[test]
fn keys_are_read_as_confluents_serializers_write_them() {
    for (format, schema, key, json) in [
        (Format::Json, r#"{"type":"integer"}"#, &b"333"[..], "333"),
        (Format::Avro, r#""bytes""#, b"gone", r#""Z29uZQ==""#),
        (Format::Avro, r#""bytes""#, b"\x08gone", r#""Z29uZQ==""#),
    ] {
        let (mut reader, mut schemas) = (RecordReader::of_keys(None), Schemas::default());
        schemas.learn(ID, Some(&SchemaTexts::new(format, schema))).unwrap();
        let read =
            reader.key_as_json(&mut schemas, &[b"\0\0\0\0\x07", key].concat(), Headers::default());
        assert_eq!(Unframed::new(&read.unwrap().unwrap()).json(), json.as_bytes());
    }
}

#[test]
fn a_schema_that_does_not_compile_rejects_no_record() {
    let (mut reader, mut schemas) = (RecordReader::of_values(None, None), Schemas::default());
    let error =
        schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, r#""Unknown""#))).unwrap_err();
    assert!(error.0.ends_with("--give-up-schema 7`"), "{error}");
    assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07\0"), Err(Unread::Wants(ID)));
}

#[test]
fn a_guid_at_the_start_of_a_key_is_only_a_guess() {
    let (id, mut schemas) = (SchemaId::Guid([1; 16]), Schemas::default());
    for (mut reader, is_guess) in
        [(RecordReader::of_keys(None), true), (RecordReader::of_values(None, None), false)]
    {
        assert_eq!(read(&mut reader, &mut schemas, &[1; 32]), Err(Unread::Wants(id)));
        assert_eq!(schemas.is_guess(id), is_guess);
    }
}

#[test]
fn an_id_that_is_taken_for_a_number_in_a_key_is_still_wanted_for_other_records() {
    let (mut keys, mut values) = (RecordReader::of_keys(None), RecordReader::of_values(None, None));
    let (mut schemas, number) = (Schemas::default(), (7_i64 << 24).to_be_bytes());
    assert_eq!(read(&mut keys, &mut schemas, &number), Err(Unread::Wants(ID)));
    assert!(schemas.may_be_number(ID));
    schemas.take_for_numbers(SchemaId::Id(1)..=SchemaId::Id(9));
    assert_eq!(read(&mut keys, &mut schemas, &number), Ok(None));
    for (reader, bytes) in [(&mut values, &number[..]), (&mut keys, &number[..7])] {
        assert_eq!(read(reader, &mut schemas, bytes), Err(Unread::Wants(ID)));
        assert!(!schemas.may_be_number(ID));
    }
}

#[test]
#[should_panic(expected = "its first byte is lost")]
fn known_issue_a_key_of_bytes_loses_a_first_byte_that_equals_its_length() {
    let (mut reader, mut schemas) = (RecordReader::of_keys(None), Schemas::default());
    schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, r#""bytes""#))).unwrap();
    let read = reader.key_as_json(&mut schemas, b"\0\0\0\0\x07\x02\x05", Headers::default());
    let json = read.unwrap().unwrap();
    assert!(Unframed::new(&json).json() == br#""AgU=""#, "its first byte is lost");
}
