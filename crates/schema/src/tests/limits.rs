//! Small records that would take much time, memory or stack are refused.

use prost_reflect::prost::encoding::bytes::encode;
use serde_json::json;

use super::*;
use crate::MAX_DEPTH;

fn avro_field(ty: Value) -> Decoder {
    let schema = json!({"type": "record", "name": "R", "fields": [{"name": "x", "type": ty}]});
    compile(Format::Avro, &schema.to_string())
}

#[test]
fn nesting_has_a_limit_in_every_format() {
    let list = avro_field(json!(["null", "R"]));
    let nested = |depth: usize| json_text(&list, &[vec![2; depth - 1], vec![0]].concat()).map(drop);
    assert_eq!(
        [100, 101, 100_000].map(nested),
        [Ok(()), Err(DecodeError::TooDeep), Err(DecodeError::TooDeep)]
    );
    assert_eq!(json(&avro_field(json!("R")), &[]), Err(DecodeError::TooDeep));

    let chain = compile(Format::Protobuf, r#"syntax = "proto3"; message M { M m = 1; }"#);
    let lists = r#"syntax = "proto3"; import "google/protobuf/struct.proto"; message M { google.protobuf.ListValue m = 1; }"#;
    let wrap = |depth: u8, number: fn(u8) -> u32| {
        (1..depth).rev().fold(Vec::new(), |inner, level| {
            let mut outer = Vec::new();
            encode(number(level), &inner, &mut outer);
            outer
        })
    };
    assert!(json_text(&chain, &wrap(MAX_DEPTH, |_| 1)).is_ok());
    assert_eq!(json_text(&chain, &wrap(MAX_DEPTH + 1, |_| 1)), Err(DecodeError::TooDeep));
    let values = wrap(200, |level| if level > 1 && level % 2 == 1 { 6 } else { 1 });
    assert_eq!(json(&compile(Format::Protobuf, lists), &values), Err(DecodeError::TooDeep));
    assert_eq!(json(&chain, &[0x13; 100_000]), Err(DecodeError::TooDeep));
}

#[test]
fn values_that_take_no_bytes_have_a_limit() {
    let nulls = avro_field(json!({"type": "array", "items": "null"}));
    assert_eq!(json(&nulls, &[6, 0]), Ok(json!({"x": [null, null, null]})));
    let endless = [0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f, 0];
    assert_eq!(json(&nulls, &endless), Err(DecodeError::TooManyValues));

    let leaf = json!({"type": "record", "name": "T0", "fields": []});
    let doubled = (1..30).fold(leaf, |half, level| {
        let fields =
            json!([{"name": "a", "type": half}, {"name": "b", "type": format!("T{}", level - 1)}]);
        json!({"type": "record", "name": format!("T{level}"), "fields": fields})
    });
    let read = projected(&avro_field(doubled), &[Column::at("y")], &[]);
    assert_eq!(read, Err(DecodeError::TooManyValues));
}

#[test]
fn json_has_a_limit_of_size_and_a_failure_writes_nothing() {
    let name = "n".repeat(100_000);
    let text = format!(r#"syntax = "proto3"; message M {{ repeated M m = 1; int32 {name} = 2; }}"#);
    let (decoder, mut out) = (compile(Format::Protobuf, &text), b"kept".to_vec());
    let outcome = decoder.to_json(&MessagePath::default(), &[0x0a, 0].repeat(100_000), &mut out);
    assert_eq!((outcome, &out[..]), (Err(DecodeError::TooLarge), &b"kept"[..]));
}

#[test]
fn the_fields_of_one_record_share_that_limit() {
    let item = json!({"type": "record", "name": "I", "fields": [{"name": "n".repeat(100_000), "type": "null"}]});
    let decoder = avro_field(json!({"type": "array", "items": item}));
    // Thirty items make 3 MB, which is near the limit for two bytes.
    let (payload, column) = ([60, 0], Column::named("x"));
    let read = |columns: &[Column]| {
        let projection = decoder.project(&MessagePath::default(), columns).unwrap();
        projection.to_json(&payload, &mut Vec::new())
    };
    assert_eq!(read(std::slice::from_ref(&column)), Ok(()));
    assert_eq!(read(&[column.clone(), column]), Err(DecodeError::TooLarge));
}
