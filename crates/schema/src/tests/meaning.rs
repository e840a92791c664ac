//! The types that JSON lacks, and the frames around records.

use prost_reflect::DynamicMessage;
use prost_reflect::prost::Message;
use serde_json::json;
use tagline_batch::varint;

use super::*;
use crate::{Field, Framed, Parsed, Reading, SchemaId, Scratch};

fn long(number: i64) -> Vec<u8> {
    let mut bytes = Vec::new();
    varint::put(&mut bytes, number);
    bytes
}

/// The JSON text of the field `x`.
fn read_as(decoder: &Decoder, payload: &[u8], reading: Reading) -> String {
    let column = Column::at("x").read_as(reading);
    let (projection, mut out) = (decoder.project(&MessagePath::default(), &[column]), Vec::new());
    projection.unwrap().to_json(payload, &mut out).unwrap();
    String::from_utf8(out[5..out.len() - 1].to_vec()).unwrap()
}

#[test]
fn avros_logical_types_read_as_their_column_wants() {
    use Reading::*;
    let uuid = [&[32][..], &[0xab; 16]].concat();
    for (ty, logical, payload, reading, expected) in [
        ("int", "date", long(20_822), Plain, r#""2027-01-04""#),
        ("int", "date", long(-1), Milliseconds, "-86400000"),
        ("int", "time-millis", long(120_500), Plain, r#""00:02:00.5""#),
        ("long", "timestamp-millis", long(1_500), Plain, r#""1970-01-01T00:00:01.5Z""#),
        ("long", "timestamp-millis", long(i64::MAX), Plain, "9223372036854775807"),
        ("long", "timestamp-micros", long(1_500_999), Number, "1500999"),
        ("long", "timestamp-micros", long(1_500_999), Milliseconds, "1500"),
        ("long", "timestamp-nanos", long(-1), Milliseconds, "-1"),
        ("long", "local-timestamp-millis", long(0), Plain, r#""1970-01-01T00:00:00""#),
        ("long", "unheard-of", long(7), Plain, "7"),
        ("bytes", "decimal", vec![4, 0xfb, 0x1e], Plain, "-12.50"),
        ("bytes", "big-decimal", vec![8, 4, 0x04, 0xe2, 6], Plain, "1.250"),
        ("bytes", "uuid", uuid, Plain, r#""abababab-abab-abab-abab-abababababab""#),
        ("bytes", "none", vec![4, 1, 255], Plain, r#""Af8=""#),
        ("bytes", "none", vec![4, 1, 255], Bytes, r#""\\x01ff""#),
    ] {
        let ty = json!({"type": ty, "logicalType": logical, "precision": 9, "scale": 2});
        let schema = json!({"type": "record", "name": "R", "fields": [{"name": "x", "type": ty}]});
        let decoder = compile(Format::Avro, &schema.to_string());
        assert_eq!(read_as(&decoder, &payload, reading), expected, "{logical}");
    }
}

#[test]
fn protobufs_standard_messages_read_as_plain_values() {
    use Reading::*;
    let nested = r#"{fields {key: "a" value {list_value {values {null_value: NULL_VALUE} values {bool_value: false}}}}}"#;
    for (ty, value, reading, expected) in [
        (
            "google.protobuf.Timestamp",
            "{seconds: 1 nanos: 500000001}",
            Plain,
            r#""1970-01-01T00:00:01.500000001Z""#,
        ),
        ("google.protobuf.Timestamp", "{seconds: 1 nanos: 500999999}", Milliseconds, "1500"),
        (
            "google.protobuf.Timestamp",
            "{seconds: -62135596800}",
            Plain,
            r#""0001-01-01T00:00:00Z""#,
        ),
        ("google.protobuf.Duration", "{seconds: -61 nanos: -5000}", Plain, r#""-00:01:01.000005""#),
        ("google.protobuf.Int64Value", "{}", Plain, "0"),
        ("google.protobuf.StringValue", r#"{value: "a"}"#, Plain, r#""a""#),
        ("google.protobuf.Struct", nested, Plain, r#"{"a":[null,false]}"#),
        ("google.type.Date", "{year: 2027 month: 1 day: 4}", Number, "20822"),
        ("google.type.Date", "{month: 1 day: 4}", Plain, r#"{"year":0,"month":1,"day":4}"#),
        ("google.type.TimeOfDay", "{hours: 13 seconds: 5}", Plain, r#""13:00:05""#),
        ("confluent.type.Decimal", r#"{value: "\004\342" scale: 2}"#, Plain, "12.50"),
        ("E", "B", Plain, r#""B""#),
        ("E", "B", Number, "5"),
    ] {
        let imports = ["timestamp", "duration", "wrappers", "struct"]
            .map(|it| format!("google/protobuf/{it}"));
        let imports = imports.iter().map(|it| &it[..]).chain([
            "google/type/date",
            "google/type/timeofday",
            "confluent/type/decimal",
        ]);
        let imports = String::from_iter(imports.map(|it| format!("import \"{it}.proto\";")));
        let text = format!(
            "syntax = \"proto3\"; {imports} enum E {{ A = 0; B = 5; }} message M {{ {ty} x = 1; }}"
        );
        let source = Source { format: Format::Protobuf, text: &text, references: &[] };
        let Ok(Parsed::Protobuf(file, _)) = source.parse() else { panic!("{text}") };
        let message = DynamicMessage::parse_text_format(
            file.messages().next().unwrap(),
            &format!("x: {value}"),
        );
        let payload = message.unwrap().encode_to_vec();
        assert_eq!(read_as(&compile(Format::Protobuf, &text), &payload, reading), expected);
    }
}

#[test]
fn an_extension_is_a_field_and_a_field_of_the_wrong_type_is_no_zero() {
    let text = "message Bid { optional int64 price = 1; extensions 100 to 199; } extend Bid { optional string deal = 100; }";
    let decoder = compile(Format::Protobuf, text);
    assert_eq!(json(&decoder, b"\xa2\x06\x01d"), Ok(json!({"price": null, "deal": "d"})));
    assert_eq!(json(&decoder, b"\x0a\x017"), Err(DecodeError::WireType(1)));
}

#[test]
fn plain_values_are_read_in_place() {
    let decoder = compile(
        Format::Protobuf,
        r#"syntax = "proto3"; message M { string a = 1; sint64 b = 2; }"#,
    );
    let projection = decoder.project(&MessagePath::default(), &["a", "b"].map(Column::at)).unwrap();
    let (scratch, mut fields) = (Scratch::default(), [None; 2]);
    projection.read(b"\x0a\x01x\x10\x04", &scratch, &mut fields).unwrap();
    assert_eq!(fields, [Some(Field::Text("x")), Some(Field::Whole(2))]);
    assert_eq!(scratch.0.allocated_bytes(), 0);
    projection.read(b"\x0a\x01\"\x10\x03", &scratch, &mut fields).unwrap();
    assert_eq!(fields, [Some(Field::Json(r#""\"""#)), Some(Field::Json("-2"))]);
}

#[test]
fn a_frame_names_the_schema_and_the_message_before_the_value_or_in_a_header() {
    let text = r#"syntax = "proto3"; package ads.v1; message A { int32 a = 1; }
        message B { map<string, string> m = 2; message C { int32 c = 1; } int32 b = 1; }"#;
    let decoder = compile(Format::Protobuf, text);
    let read = |framed: Framed<'_>| {
        let ((message, payload), mut out) = (framed.open(Format::Protobuf)?, Vec::new());
        decoder.to_json(&message, payload, &mut out).map(|()| String::from_utf8(out).unwrap())
    };
    for (indexes, expected) in [
        (&[0][..], Ok(r#"{"a":7}"#)),
        (&[2, 0], Ok(r#"{"a":7}"#)),
        (&[2, 2], Ok(r#"{"b":7,"m":{}}"#)),
        (&[4, 2, 2], Ok(r#"{"c":7}"#)),
        (&[2, 4], Err(DecodeError::NoSuchMessage)),
        (&[1], Err(DecodeError::NoSuchMessage)),
    ] {
        let (value, expected) =
            ([&[0, 0, 0, 1, 2], indexes, &[8, 7]].concat(), expected.map(String::from));
        let framed = Framed::parse(&value).unwrap();
        assert_eq!((framed.schema, read(framed)), (SchemaId::Id(258), expected.clone()));
        let header = [&[1; 17], indexes].concat();
        let framed = Framed::from_header(&header, &[8, 7]).unwrap();
        assert_eq!((framed.schema, read(framed)), (SchemaId::Guid([1; 16]), expected));
    }
    assert_eq!([&b"{}"[..], &[8, 7], &[0, 0], &[]].map(Framed::parse), [None; 4]);
    let named = ["ads.v1.B.C", "B.C", "A", "C"].map(|it| decoder.message_named(it));
    let nested = Some(MessagePath::new(&[1, 1]));
    assert_eq!(named, [nested.clone(), nested, Some(MessagePath::default()), None]);
}

#[test]
fn every_record_of_a_union_and_every_map_fills_columns_in_another_case() {
    let record = |name: &str| json!({"type": "record", "name": name, "fields": [{"name": format!("{name}Cents"), "type": "long"}]});
    let union = json!([record("paid"), record("refunded"), {"type": "map", "values": "long"}]);
    let decoder = compile(Format::Avro, &union.to_string());
    let columns = ["paidcents", "refundedcents"].map(|it| Column::named(it).in_any_case());
    let read = |payload: &[u8]| projected(&decoder, &columns, payload).unwrap();
    assert_eq!(read(&[0, 10]), json!({"paidcents": 5}));
    assert_eq!(read(&[2, 4]), json!({"refundedcents": 2}));
    assert_eq!(read(b"\x04\x04\x12paidcents\x02\x12PaidCents\x04\0"), json!({"paidcents": 1}));
}

#[test]
fn what_connect_names_in_avro_reads_as_it_does_in_its_envelope() {
    let field = |ty: &Value| {
        compile(
            Format::Avro,
            &json!({"type": "record", "name": "R", "fields": [{"name": "x", "type": ty}]})
                .to_string(),
        )
    };
    for name in ["Date", "Time", "MicroTime", "MicroDuration", "Timestamp", "NanoTimestamp"] {
        let name = format!("io.debezium.time.{name}");
        let decoder = field(&json!({"type": "long", "connect.name": name}));
        let envelope =
            json!({"schema": {"type": "int64", "name": name}, "payload": 20_822}).to_string();
        for reading in [Reading::Plain, Reading::Time, Reading::Number] {
            let plain =
                tagline_batch::decode_logical_types(envelope.as_bytes(), |_| reading.clone());
            let plain = plain.unwrap().unwrap_or(envelope.clone());
            let expected = tagline_batch::Unframed::new(plain.as_bytes()).json();
            assert_eq!(read_as(&decoder, &long(20_822), reading).as_bytes(), expected, "{name}");
        }
    }
    let day = field(&json!({"type": "int", "connect.name": "io.debezium.time.Date"}));
    assert_eq!(read_as(&day, &long(20_822), Reading::Text), "20822");
    let parts = json!([{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]);
    let decimal =
        field(&json!({"type": "record", "name": tagline_batch::SCALED_DECIMAL, "fields": parts}));
    assert_eq!(read_as(&decimal, &[4, 4, 0x04, 0xe2], Reading::Number), "12.50");

    let dates = field(&json!({"type": "map", "values": {"type": "int", "logicalType": "date"}}));
    let payload = |day| [&[2, 2, b'k'][..], &long(day), &[0]].concat();
    assert_eq!(read_as(&dates, &payload(7), Reading::Values(Reading::Number.into())), r#"{"k":7}"#);
    let times = [Column::at("x").read_as(Reading::Values(Reading::Time.into()))];
    assert_eq!(projected(&dates, &times, &payload(-719_164)), Err(DecodeError::OutOfRange));
}
