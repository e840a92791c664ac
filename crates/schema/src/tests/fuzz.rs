//! Damaged schemas and random records give errors, and never a panic or a stack overflow. Whatever the libraries take
//! of them is taken too. `FUZZ_SEEDS=1000000` runs longer.

use base64::prelude::{BASE64_STANDARD, Engine};
use rand::SeedableRng;

use super::*;
use crate::{Parsed, SchemaTexts};

const PROTO_WORDS: &str = r#"{ } ; = . , < > [ ] ( ) - " ' /* */ // # \ é 0 1 017 0x1F 536870911 4294967296 message enum oneof
    extend extensions reserved option map group repeated optional required package import public service stream to max
    M0 M1 E .ads.M2 ads G1 string map_entry true default google.protobuf.Timestamp"#;
const AVRO_WORDS: &str = r#"null 1 -1 1e99 [] {} "" "null" "long" "bytes" "record" "array" "fixed" "enum" "T1" "ads.T2" ".T1"
    ["null","T1"] "type" "name" "namespace" "size" "default" "aliases" "logicalType" "decimal" "items" "values""#;

fn for_each_seed(test: fn(&mut SmallRng)) {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(3000, |it| it.parse().unwrap());
    on_a_small_stack(move || {
        for seed in 0..seeds {
            let outcome = std::panic::catch_unwind(|| test(&mut SmallRng::seed_from_u64(seed)));
            assert!(outcome.is_ok(), "seed {seed}");
        }
    });
}

/// Replaces, drops or copies a few of the parts between these signs.
fn mutated(text: &str, signs: &[char], words: &str, rng: &mut SmallRng) -> String {
    let spaced =
        signs.iter().fold(text.to_owned(), |text, it| text.replace(*it, &format!(" {it} ")));
    let (mut parts, words) =
        (Vec::from_iter(spaced.split_whitespace()), Vec::from_iter(words.split_whitespace()));
    for _ in 0..rng.random_range(1..3) {
        let at = rng.random_range(0..parts.len());
        match rng.random_range(0..6) {
            0 => _ = parts.remove(at),
            1 => parts.insert(at, words.choose(rng).unwrap()),
            2 => parts[at] = parts[rng.random_range(0..parts.len())],
            _ => parts[at] = words.choose(rng).unwrap(),
        }
    }
    parts.join(" ")
}

/// Gives the decoder, if the schema has one.
fn exercise(format: Format, text: &str, rng: &mut SmallRng) -> Option<Decoder> {
    let texts = SchemaTexts::new(format, text);
    assert_eq!(texts.decoder().is_ok(), texts.with_source(|it| it.parse().is_ok()), "{text}");
    _ = texts.shape(None);
    let decoder = texts.decoder().ok()?;
    for _ in 0..20 {
        let byte = |rng: &mut SmallRng| rng.random::<u8>() >> rng.random_range(0..8);
        let bytes = Vec::from_iter((0..rng.random_range(0..24)).map(|_| byte(rng)));
        _ = json_text(&decoder, &bytes);
        _ = projected(&decoder, &["f1.f0", "f_1.x", "f2.0", "f_2"].map(Column::at), &bytes);
    }
    Some(decoder)
}

#[test]
fn avro_schemas() {
    for_each_seed(|rng| {
        let whole = avro::random_type(rng, 0, &mut 0, false).to_string();
        let text = mutated(&whole, &['{', '}', '[', ']', ',', ':'], AVRO_WORDS, rng);
        let is_taken = exercise(Format::Avro, &text, rng).is_some();
        let library = std::panic::catch_unwind(|| apache_avro::Schema::parse_str(&text).is_ok());
        assert!(is_taken || !library.unwrap_or(false), "{text}");
    });
}

#[test]
fn protobuf_texts() {
    for_each_seed(|rng| {
        let text =
            mutated(&protobuf::random_file(rng), &['{', '}', ';', '<', '>', ','], PROTO_WORDS, rng);
        let decoder = exercise(Format::Protobuf, &text, rng);
        let mut pool = prost_reflect::DescriptorPool::new();
        let file = protox::file::File::from_source("a", &text)
            .map(|it| it.file_descriptor_proto().clone());
        if file.is_ok_and(|it| pool.add_file_descriptor_proto(it).is_ok()) {
            let descriptor = BASE64_STANDARD.encode(pool.files().next().unwrap().encode_to_vec());
            let (own, librarys) = (decoder.expect(&text), compile(Format::Protobuf, &descriptor));
            assert!(own.has_layout_of(&librarys), "{text}");
        }
    });
}

#[test]
fn protobuf_descriptors() {
    for_each_seed(|rng| {
        let texts = SchemaTexts::new(Format::Protobuf, &protobuf::random_file(rng));
        let Ok(Parsed::Protobuf(file, _)) = texts.with_source(|it| it.parse()) else { panic!() };
        let mut descriptor = file.file_descriptor_proto().clone();
        descriptor.source_code_info = None;
        let bytes = prost_reflect::prost::Message::encode_to_vec(&descriptor);
        exercise(Format::Protobuf, &BASE64_STANDARD.encode(damaged(&bytes, rng)), rng);
    });
}
