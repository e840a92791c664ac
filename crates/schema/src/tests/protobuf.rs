use std::fmt::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use prost_reflect::prost::Message;
use prost_reflect::{
    DynamicMessage, FieldDescriptor, Kind, MapKey, MessageDescriptor, ReflectMessage,
    Value as Datum,
};
use rand::SeedableRng;

use super::*;
use crate::Parsed;

/// The first twelve may be a map's keys.
const TYPES: [&str; 20] = [
    "string", "bool", "int32", "int64", "uint32", "uint64", "sint32", "sint64", "fixed32",
    "fixed64", "sfixed32", "sfixed64", "float", "double", "bytes", "E", "M0", "M1", "M2", "M2",
];

pub(super) fn random_file(rng: &mut SmallRng) -> String {
    let version = rng.random_range(2..=3);
    let mut text = format!("syntax = \"proto{version}\"; package ads; enum E {{ A = 0; B = 1; }}");
    for message in 0..3 {
        write!(text, "message M{message} {{").unwrap();
        for nth in 1..rng.random_range(2..12) {
            let number = nth * 2 + if rng.random_ratio(1, 5) { 1000 } else { 0 };
            let [ty, other] = [(); 2].map(|()| TYPES.choose(rng).unwrap());
            let (field, key) = (format!("f_{nth} = {number}"), TYPES[..12].choose(rng).unwrap());
            let rival = format!("g_{nth} = {}", number + 1);
            match rng.random_range(0..8) {
                0 => write!(text, "repeated {ty} {field};"),
                1 => write!(text, "map<{key}, {ty}> {field};"),
                2 => write!(text, "oneof o{nth} {{ {ty} {field}; {other} {rival}; }}"),
                3 if version == 2 => {
                    write!(text, "optional group G{nth} = {number} {{ optional {ty} x = 1; }}")
                }
                4.. if version == 3 => write!(text, "{ty} {field};"),
                _ => write!(text, "optional {ty} {field};"),
            }
            .unwrap();
        }
        text += "}";
    }
    text
}

fn random_message(rng: &mut SmallRng, ty: &MessageDescriptor, depth: u32) -> DynamicMessage {
    let mut message = DynamicMessage::new(ty.clone());
    for field in ty.fields().filter(|_| depth < 4) {
        if rng.random_ratio(1, 2) {
            continue;
        }
        let value = match field.kind() {
            // The library's maps have no fixed order, so further entries come from joining messages.
            Kind::Message(entry) if field.is_map() => {
                let key = random_value(rng, &entry.map_entry_key_field(), depth);
                let value = random_value(rng, &entry.map_entry_value_field(), depth);
                Datum::Map([(key.into_map_key().unwrap(), value)].into())
            }
            _ if field.is_list() => Datum::List(
                (0..rng.random_range(0..3)).map(|_| random_value(rng, &field, depth)).collect(),
            ),
            _ => random_value(rng, &field, depth),
        };
        message.set_field(&field, value);
    }
    message
}

fn random_value(rng: &mut SmallRng, field: &FieldDescriptor, depth: u32) -> Datum {
    let number = random_number(rng);
    match field.kind() {
        Kind::Message(ty) => Datum::Message(random_message(rng, &ty, depth + 1)),
        Kind::Enum(_) => Datum::EnumNumber(rng.random_range(-1..3)),
        kind => match Datum::default_value(&kind) {
            Datum::Bool(_) => Datum::Bool(rng.random()),
            Datum::I32(_) => Datum::I32(number as i32),
            Datum::I64(_) => Datum::I64(number),
            Datum::U32(_) => Datum::U32(number as u32),
            Datum::U64(_) => Datum::U64(number as u64),
            Datum::F32(_) => Datum::F32(f32::from_bits(rng.random())),
            Datum::F64(_) => Datum::F64(f64::from_bits(rng.random())),
            Datum::String(_) => Datum::String(random_text(rng)),
            _ => Datum::Bytes(random_text(rng).into()),
        },
    }
}

fn expected(message: &DynamicMessage) -> Value {
    let read = |field: FieldDescriptor| {
        let is_null = field.supports_presence() && !message.has_field(&field);
        let value = (!is_null).then(|| expected_value(&message.get_field(&field), &field));
        (field.name().to_owned(), value.unwrap_or_default())
    };
    message.descriptor().fields().map(read).collect()
}

fn expected_value(value: &Datum, field: &FieldDescriptor) -> Value {
    match value {
        Datum::Bool(it) => (*it).into(),
        Datum::I32(it) => (*it).into(),
        Datum::I64(it) => (*it).into(),
        Datum::U32(it) => (*it).into(),
        Datum::U64(it) => (*it).into(),
        Datum::F32(it) => float(*it),
        Datum::F64(it) => float(*it),
        Datum::String(it) => it.clone().into(),
        Datum::Bytes(it) => BASE64_STANDARD.encode(it).into(),
        Datum::EnumNumber(number) => {
            let symbol = field.kind().as_enum().unwrap().get_value(*number);
            symbol.map_or((*number).into(), |it| it.name().into())
        }
        Datum::Message(it) => expected(it),
        Datum::List(items) => items.iter().map(|it| expected_value(it, field)).collect(),
        Datum::Map(entries) => {
            let field = field.kind().as_message().unwrap().map_entry_value_field();
            let name = |key: &MapKey| match expected_value(&key.clone().into(), &field) {
                Value::String(text) => text,
                other => other.to_string(),
            };
            entries.iter().map(|it| (name(it.0), expected_value(it.1, &field))).collect()
        }
    }
}

#[test]
fn messages_read_as_the_library_reads_them_whole_joined_damaged_or_by_path() {
    let (mut refused, mut agreed, mut stricter) = (0, 0, 0);
    for seed in 0..400 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let text = random_file(rng);
        let source = Source { format: Format::Protobuf, text: &text, references: &[] };
        let Ok(Parsed::Protobuf(file, _)) = source.parse() else { panic!("{text}") };
        let (decoder, ty) = (compile(Format::Protobuf, &text), file.messages().next().unwrap());
        let oracle =
            |bytes: &[u8]| DynamicMessage::decode(ty.clone(), bytes).map(|it| expected(&it));
        for _ in 0..10 {
            let parts = 0..rng.random_range(1..4);
            let bytes =
                Vec::from_iter(parts.flat_map(|_| random_message(rng, &ty, 0).encode_to_vec()));
            let whole = oracle(&bytes).unwrap();
            assert_eq!(json(&decoder, &bytes).as_ref(), Ok(&whole), "seed {seed}: {text}");
            check_paths(&decoder, &bytes, &whole, rng);

            // A value that a later one replaces is not read, so damage to it may pass.
            let bytes = damaged(&bytes, rng);
            match (json(&decoder, &bytes), oracle(&bytes)) {
                // The library does not check the wire type of a map or a group.
                (Err(_), Ok(_)) if text.contains("map<") || text.contains("group") => stricter += 1,
                (read, Ok(whole)) => {
                    assert_eq!(read, Ok(whole), "seed {seed}: {text}");
                    agreed += 1;
                }
                (read, Err(_)) => refused += u32::from(read.is_err()),
            }
        }
    }
    assert!(refused > 1000 && agreed > 500, "{refused} refused, {agreed} agreed");
    assert!(stricter < agreed / 20, "{stricter} refused by the decoder alone");
}
