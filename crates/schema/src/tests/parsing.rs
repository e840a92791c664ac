//! Whether records can be read depends only on what their schema says about bytes, and no schema takes much to refuse.

use base64::prelude::{BASE64_STANDARD, Engine};
use prost_reflect::prost::Message;
use prost_reflect::prost_types::{
    DescriptorProto, FileDescriptorProto, FileOptions, UninterpretedOption,
};
use serde_json::json;

use super::*;
use crate::Parsed;

fn record(name: &str, fields: Value) -> String {
    json!({"type": "record", "name": name, "fields": fields}).to_string()
}

fn avro<'a>(text: &'a str, references: &'a [(&'a str, &'a str)]) -> Source<'a> {
    Source { format: Format::Avro, text, references }
}

fn protobuf(text: &str) -> Source<'_> {
    Source { format: Format::Protobuf, text, references: &[] }
}

#[test]
fn an_avro_reference_may_use_a_type_that_is_defined_within_another() {
    let currency = json!({"type": "enum", "name": "Currency", "symbols": ["USD", "EUR"]});
    let price = record("ads.Price", json!([{"name": "currency", "type": currency}]));
    let deal = record("ads.Deal", json!([{"name": "currency", "type": "Currency"}]));
    let other = json!({"type": "fixed", "name": "ads.Other", "size": 9, "aliases": ["Deal"]});
    let click = record("ads.Click", json!([{"name": "deal", "type": "Deal"}]));
    let (other, union) = (other.to_string(), r#"["null", "ads.Deal"]"#);
    let mut references = [("p", &*price), ("d", &deal), ("o", &other), ("u", union)];
    for _ in 0..20 {
        references.rotate_left(1);
        let source = avro(&click, &references);
        assert_eq!(source.parse().unwrap().check(), Ok(()));
        let read = json(&Decoder::compile(&source).unwrap(), &[2]);
        assert_eq!(read, Ok(json!({"deal": {"currency": "EUR"}})));
    }
}

#[test]
fn what_changes_no_byte_of_avro_stops_at_most_a_registration() {
    let uuid = json!({"type": "string", "logicalType": "uuid"});
    let sized = json!([{"name": "url", "type": "string", "size": "large"}]);
    let banner = json!({"type": "error", "name": "Banner", "fields": sized});
    for (namespace, field, is_valid) in [
        ("ads", json!({"name": "x", "type": uuid, "default": ""}), true),
        ("ads", json!({"name": "x", "type": "string", "doc": null, "aliases": null}), true),
        ("ads", json!({"name": "x", "type": {"type": "string", "logicalType": null}}), true),
        ("ads", json!({"name": "größe", "type": "string"}), true),
        ("ad-server", json!({"name": "x", "type": "string"}), false),
        ("ads", json!({"name": "x y", "type": "string"}), false),
        ("ads", json!({"name": "x", "type": "string", "default": null}), false),
        ("ads", json!({"name": "x", "type": banner, "default": null}), false),
    ] {
        let text = record(&format!("{namespace}.Click"), json!([field]));
        assert!(json_text(&compile(Format::Avro, &text), b"\x02a").unwrap().contains(r#":"a""#));
        assert_eq!(avro(&text, &[]).parse().unwrap().check().is_ok(), is_valid, "{text}");
    }
}

#[test]
fn what_changes_no_byte_of_protobuf_rejects_no_record() {
    for (head, members) in [
        ("", "string _id = 2;"),
        ("", "string user_id = 2; string userid = 3;"),
        (r#"import "google/type/localized_text.proto";"#, "google.type.LocalizedText t = 2;"),
        (r#"import "confluent/type/variant.proto";"#, "confluent.type.Variant v = 2;"),
        (r#"import "no/such.proto"; option (x) = { a: -inf b: [{c: "};"}] d < e: 1 > };"#, ""),
        ("", r#"double d = 2 [(confluent.field_meta) = {rules: [{name: "r"}]}, default = -inf];"#),
        ("service S { rpc R (stream A) returns (B) { option x = 1; } }", "extensions 100 [a = 1];"),
    ] {
        let text =
            format!("syntax = 'proto3'; {head} message Click {{ string id = 0x1; {members} }}");
        assert_eq!(json(&compile(Format::Protobuf, &text), b"\x0a\x01a").unwrap()["id"], "a");
    }
}

#[test]
fn the_entries_of_maps_are_numbered_last_only_in_a_text_that_says_so() {
    let text = "syntax = 'proto3'; message Events { map<string, string> labels = 1; message Sale {} message Refund {} }";
    let Ok(Parsed::Protobuf(file, _)) = protobuf(text).parse() else { panic!() };
    let descriptor = BASE64_STANDARD.encode(file.encode_to_vec());
    for (text, index) in [(&*crate::with_entries_last(text), 0), (text, 1), (&descriptor, 1)] {
        let path = compile(Format::Protobuf, text).message_named("Events.Sale");
        assert_eq!(path, Some(MessagePath::new(&[0, index])));
    }
    let encoder = |message| crate::Encoder::compile(&protobuf(text), message, 7);
    assert!(encoder("Events").is_ok() && encoder("Events.Sale").is_err());
}

#[test]
fn the_depths_of_avros_references_do_not_add_up() {
    on_a_small_stack(|| {
        let texts = Vec::from_iter((0..200).map(|level| {
            let inner = if level == 0 { json!("long") } else { json!(format!("L{}", level - 1)) };
            let arrays = (0..100).fold(inner, |it, _| json!({"type": "array", "items": it}));
            record(&format!("L{level}"), json!([{"name": "items", "type": arrays}]))
        }));
        let references = Vec::from_iter(texts[..199].iter().map(|it| ("", it.as_str())));
        let decoder = Decoder::compile(&avro(&texts[199], &references)).unwrap();
        assert_eq!(json(&decoder, &[0]), Ok(json!({"items": []})));
    });
}

#[test]
fn deep_options_and_long_names_are_refused_before_the_library_sees_them() {
    let option = |value: String| {
        format!(
            r#"import "google/protobuf/descriptor.proto"; message A {{ optional A a = 1; }}
            extend google.protobuf.FileOptions {{ optional A x = 50000; }} option (x){value};"#
        )
    };
    let nested = |depth: usize| "a{".repeat(depth) + &"}".repeat(depth);
    let messages = String::from_iter((0..20_000).map(|it| format!("message M{it}{{}}")));
    let descriptor = |file: FileDescriptorProto| BASE64_STANDARD.encode(file.encode_to_vec());
    let named =
        |name: usize| DescriptorProto { name: Some(format!("M{name}")), ..Default::default() };
    let uninterpreted =
        UninterpretedOption { aggregate_value: Some(nested(3000)), ..Default::default() };
    let options = FileOptions { uninterpreted_option: vec![uninterpreted], ..Default::default() };
    let deepest = option(format!("{} = {{{}}}", ".a".repeat(30), nested(60)));
    let texts = [
        (option(format!(" = {{{}}}", nested(3000))), "nest over"),
        (option(format!(" = {{{}{}}}", "a<".repeat(3000), ">".repeat(3000))), "nest over"),
        (option(".a".repeat(9000) + " = {}"), "nest over"),
        (format!("package p{};", ".p".repeat(100_000)), "nest over"),
        (format!("{messages} package {};", "p".repeat(200_000)), "names have over"),
        (format!("message {} {{ {messages} }}", "p".repeat(200_000)), "names have over"),
        (
            descriptor(FileDescriptorProto { options: Some(options), ..Default::default() }),
            "uninterpreted",
        ),
        (
            descriptor(FileDescriptorProto {
                package: Some("p".repeat(200_000)),
                message_type: (0..20_000).map(named).collect(),
                ..Default::default()
            }),
            "names have over",
        ),
        (
            descriptor(FileDescriptorProto {
                syntax: Some("editions".into()),
                ..Default::default()
            }),
            "editions",
        ),
    ];
    let fixed = |it| json!({"name": format!("f{it}"), "type": {"type": "fixed", "name": format!("F{it}"), "size": 1}});
    let wide = record(&("n".repeat(400_000) + ".R"), (0..8000).map(fixed).collect());
    on_a_small_stack(move || {
        for (text, reason) in texts {
            assert!(protobuf(&text).parse().unwrap_err().0.contains(reason), "{reason}");
        }
        assert!(avro(&wide, &[]).parse().unwrap_err().0.contains("names have over"));
    });
    protobuf(&deepest).parse().unwrap();
}

#[test]
fn a_long_file_reaches_the_library_without_the_positions_that_each_error_would_search() {
    let text = String::from_iter((0..10_000).map(|it| format!("message M{it} {{}}")));
    let located =
        protox::file::File::from_source("a", &text[..text.find("message M3000").unwrap()]).unwrap();
    for text in [text, BASE64_STANDARD.encode(located.file_descriptor_proto().encode_to_vec())] {
        let Ok(Parsed::Protobuf(file, slots)) = protobuf(&text).parse() else { panic!() };
        assert_eq!(
            (file.messages().len(), &file.file_descriptor_proto().source_code_info),
            (slots.len(), &None)
        );
    }
    let error = protobuf(&"message A {}".repeat(80_000)).parse().unwrap().check().unwrap_err();
    assert!(error.0.contains("'A' is defined twice"), "{error}");
}
