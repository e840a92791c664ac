//! When two schemas are the same, and what may be imported or deleted.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use tagline_schema::{Decoder, Format, MessagePath, Parsed, Source};

use crate::canonical::{as_descriptor, as_text};
use crate::contents::{Change, Contents, Mode, Schema};
use crate::error::{RegistryError, Result};
use crate::ids::IdClock;
use crate::rights::Caller;
use crate::rules::{self, Decision, Offer};

const EVENTS: &str =
    "syntax = 'proto3'; message Events { map<string, string> labels = 1; message Sale {} }";

fn apply<T>(
    contents: &mut Contents,
    decision: impl FnOnce(&Contents) -> Result<Decision<T>>,
) -> Result<T> {
    let (answer, changes) = decision(contents)?;
    changes.into_iter().for_each(|it| contents.apply(it));
    Ok(answer)
}

fn register(contents: &mut Contents, subject: &str, offer: &Offer) -> Result<u32> {
    let clock = IdClock::new(1_800_000_000_000, 0);
    apply(contents, |it| rules::register(it, clock, &Caller(None), subject, offer)).map(|it| it.1)
}

fn protobuf(text: &str) -> Offer {
    Offer::new(Format::Protobuf, text.into())
}

fn index_of_sale(text: &str) -> Option<MessagePath> {
    let text = &tagline_schema::with_entries_last(text);
    let source = Source { format: Format::Protobuf, text, references: &[] };
    Decoder::compile(&source).unwrap().message_named("Events.Sale")
}

#[test]
fn a_protobuf_id_stands_for_one_numbering_of_messages_in_either_form() {
    let mut contents = Contents::default();
    let Parsed::Protobuf(file, _) = contents.parse(Format::Protobuf, EVENTS, &[]).unwrap().parsed
    else {
        panic!()
    };
    let descriptor = BASE64_STANDARD.encode(file.encode_to_vec());
    let [short, long] =
        [EVENTS, &descriptor].map(|it| register(&mut contents, "e", &protobuf(it)).unwrap());
    assert_ne!(contents.schemas[&short].guid, contents.schemas[&long].guid);
    for (id, index) in [(short, 0), (long, 1)] {
        let Parsed::Protobuf(file, slots) = contents.parse_stored(id).unwrap().parsed else {
            panic!()
        };
        for form in [as_text(&file, &slots), BASE64_STANDARD.encode(as_descriptor(&file, &slots))] {
            assert_eq!(index_of_sale(&form), Some(MessagePath::new(&[0, index])), "{form}");
            assert_eq!(register(&mut contents, "e", &protobuf(&form)), Ok(id));
            let normalized = Offer { is_normalized: true, ..protobuf(&form) };
            assert_eq!(register(&mut contents, "e", &normalized), Ok(short));
        }
    }
}

#[test]
fn the_order_of_fields_makes_no_difference_even_to_a_schema_that_was_stored_without_its_identity() {
    let [written, printed] =
        ["oneof o { int32 a = 1; } int32 b = 2;", "int32 b = 2; oneof o { int32 a = 1; }"]
            .map(|it| protobuf(&format!("syntax = 'proto3'; message M {{ {it} }}")));
    let (mut contents, mut old) = (Contents::default(), Contents::default());
    let id = register(&mut contents, "m", &written).unwrap();
    assert_eq!(register(&mut contents, "other", &printed), Ok(id));

    old.apply(Change::AddSchema {
        id,
        schema: Arc::clone(&contents.schemas[&id]),
        is_imported: false,
    });
    old.apply(Change::AddVersion { subject: "m".into(), version: 1, id });
    assert_eq!(
        printed.examine(&old, &Caller(None)).unwrap().search(&old, "m", false),
        Some((1, id))
    );
    assert_eq!(register(&mut old, "other", &written), Ok(id));
}

#[test]
fn a_copy_from_a_followed_registry_can_be_imported_although_it_could_not_be_registered() {
    let text = r#"{"type":"record","name":"ad-server.Click","fields":[]}"#;
    let (mut contents, offer) = (Contents::default(), Offer::new(Format::Avro, text.into()));
    assert!(matches!(register(&mut contents, "c", &offer), Err(RegistryError::InvalidSchema(_))));
    let digest = 1_u128.to_be_bytes();
    let copy = Schema {
        format: Format::Avro,
        text: text.into(),
        references: Vec::new(),
        digest,
        guid: digest,
        has_entries_last: false,
    };
    contents.apply(Change::AddSchema { id: 1, schema: Arc::new(copy), is_imported: true });
    contents.apply(Change::SetMode { subject: String::new(), mode: Some(Mode::Import) });
    let import = |text: &str| Offer { id: Some(1), ..Offer::new(Format::Avro, text.into()) };
    assert!(register(&mut contents, "c", &import(r#""long""#)).is_err());
    assert_eq!(register(&mut contents, "c", &import(text)), Ok(1));
    contents.apply(Change::SetMode { subject: String::new(), mode: None });
    assert_eq!(register(&mut contents, "c", &offer), Ok(1));
}

#[test]
fn a_version_that_a_deleted_schema_refers_to_is_never_deleted_for_good() {
    let mut contents = Contents::default();
    register(&mut contents, "money", &protobuf("message Money {}")).unwrap();
    let references = vec![("money.proto".into(), "money".into(), Some(1))];
    let price = Offer {
        references,
        ..protobuf("import 'money.proto'; message Price { optional Money m = 1; }")
    };
    let id = register(&mut contents, "price", &price).unwrap();
    let outcomes = [("price", false), ("price", true), ("money", false), ("money", true)].map(
        |(subject, is_permanent)| {
            apply(&mut contents, |it| rules::delete_subject(it, subject, is_permanent))
        },
    );
    let refusal = Err(RegistryError::Referenced("money".into(), 1, vec![id]));
    assert_eq!(outcomes, [Ok(vec![1]), Ok(vec![1]), Ok(vec![1]), refusal]);
}

#[test]
fn in_format_22_a_schema_means_what_its_workers_take_it_for_and_keeps_that_meaning() {
    let (mut contents, old) =
        (Contents::default(), |offer| Offer { is_in_format_22: true, ..offer });
    let id = register(&mut contents, "e", &old(protobuf(EVENTS))).unwrap();
    assert_eq!(register(&mut contents, "e", &protobuf(EVENTS)), Ok(id));
    let decoder = contents.texts(id).unwrap().decoder().unwrap();
    assert_eq!(decoder.message_named("Events.Sale"), Some(MessagePath::new(&[0, 1])));

    let avro = r#"{"type":"record","name":"R","fields":[{"name":"größe","type":"long"}]}"#;
    let variant = protobuf("import 'confluent/type/variant.proto';");
    for (subject, offer) in [("a", Offer::new(Format::Avro, avro.into())), ("p", variant)] {
        assert!(register(&mut contents, subject, &old(offer.clone())).is_err());
        register(&mut contents, subject, &offer).unwrap();
    }
    register(&mut contents, "b", &old(Offer::new(Format::Avro, r#""long""#.into()))).unwrap();
}
