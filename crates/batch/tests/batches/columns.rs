//! Columns give back exactly what went in, and their fields agree with a JSON parser.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::value::RawValue;
use tagline_batch::*;

use super::{reseal, their_records, validate};

const ODD_SCALARS: [&str; 22] = [
    "0",
    "-0",
    "-7",
    "1.50",
    "2E+5",
    "999999999999999999",
    "1000000000000000000",
    "true",
    "false",
    "null",
    "[]",
    "{}",
    "{ }",
    "[1, [\"a\"], {\"b\":null}]",
    "\"\"",
    "\"é\"",
    "\"a\\\"b\"",
    "\"\\ud800\"",
    "\"\u{7f}\"",
    "\"}\"",
    "12345678",
    "\"0123456789abcdeF\"",
];
const SCALAR_KINDS: u32 = 10;

fn scalar(kind: u32, rng: &mut SmallRng) -> String {
    let bits: u64 = rng.random();
    let uuid = format!("{:08x}-{:04x}-4abc-8def-{:012x}", bits as u32, bits >> 48, bits >> 16);
    match kind {
        0 => (bits >> rng.random_range(5..64)).to_string(),
        1 => (1_800_000_000_000 + bits % 9).to_string(),
        2 => format!("\"{bits:016x}\""),
        3 => format!("\"imp-{uuid}.x\""),
        4 => format!("\"{}\"", uuid.to_uppercase()),
        5 => format!("\"a{}\"", bits % 9000),
        6 => format!("\"https://example.com/a/long/way/to/page/{}/é/and/beyond\"", bits % 20),
        7 => "\"always\"".into(),
        8 => format!("\"{:09}\"", bits % 1_000_000_000),
        _ => ODD_SCALARS.choose(rng).unwrap().to_string(),
    }
}

/// `shape` decides the names, the space and the kinds, and `rng` the values.
fn object(shape: &mut SmallRng, rng: &mut SmallRng) -> String {
    let space = *["", "", " ", "\n\t"].choose(shape).unwrap();
    let fields = Vec::from_iter((0..shape.random_range(0..6)).map(|_| {
        let name =
            *["id", "", "ts", "né", "a_rather_long_name_for_a_field_to_have", "advertiser", "}"]
                .choose(shape)
                .unwrap();
        let value = match shape.random_range(0..=SCALAR_KINDS) {
            SCALAR_KINDS => object(shape, rng),
            _ if rng.random_ratio(1, 100) => scalar(rng.random_range(0..SCALAR_KINDS), rng),
            kind => scalar(kind, rng),
        };
        format!("{space}\"{name}\"{space}:{space}{value}{space}")
    }));
    format!("{space}{{{}}}", fields.join(","))
}

fn damage(bytes: &mut Vec<u8>, from: usize, rng: &mut SmallRng) {
    let at = rng.random_range(from..bytes.len());
    let byte =
        if rng.random() { rng.random() } else { *b"\"\\,:{}[]0.e- \x00\x01".choose(rng).unwrap() };
    match rng.random_range(0..4) {
        0 => bytes.insert(at, byte),
        1 => _ = bytes.remove(at),
        _ => bytes[at] = byte,
    }
}

/// A batch of records of a few shapes. In some, a value is null or is no longer JSON.
fn any_batch(rng: &mut SmallRng) -> Vec<u8> {
    let mut builder =
        BatchBuilder::new(*[Compression::None, Compression::Lz4].choose(rng).unwrap());
    let (first_shape, shapes) = (rng.random_range(0..300), *[1, 1, 1, 3, 40].choose(rng).unwrap());
    let [keys, headers, times] = [(); 3].map(|()| rng.random_range(0..4));
    let is_damaged = rng.random_ratio(1, 2);
    let count = *[1, 2, 3, 14, 60].choose(rng).unwrap();
    for _ in 0..count {
        let mut shape = SmallRng::seed_from_u64(first_shape + rng.random_range(0..shapes));
        let text = object(&mut shape, rng);
        let noise = rng.random::<[u8; 9]>();
        let noise = &noise[..rng.random_range(0..9)];
        let first_string = text.split('"').nth(3).map(str::as_bytes);
        let key = [None, first_string, Some(noise), Some(noise).filter(|_| rng.random())][keys];
        let all_headers = [("trace", Some(noise)), ("none", None)];
        let headers = &all_headers[..[0, 0, 2, rng.random_range(0..3)][headers]];
        let in_value = text.split([':', ',', '}']).find_map(|it| it.parse().ok()).unwrap_or(0);
        let time_ms = [5, in_value % (1 << 30), rng.random_range(0..1000), rng.random()][times];
        let mut value = text.clone().into_bytes();
        if is_damaged && rng.random_ratio(1, count) {
            damage(&mut value, 0, rng);
        }
        builder.push_with_headers(
            time_ms,
            key,
            Some(&value[..]).filter(|_| rng.random_ratio(999, 1000)),
            headers,
        );
    }
    let mut bytes = Vec::new();
    builder.finish(Some(Producer { id: 7, epoch: 1, sequence: 40 }), &mut bytes);
    bytes
}

fn to_columns(builder: &mut ColumnBuilder, bytes: &[u8]) -> Option<Vec<u8>> {
    let (batch, mut columns) = (Batch::parse(bytes).unwrap(), Vec::new());
    Unpacker::new().validate_with(batch, |record| builder.push(record)).unwrap();
    builder.finish(batch.compression().unwrap(), batch.producer(), &mut columns).then_some(columns)
}

fn assert_fields_are_those_of_the_text(template: Template, row: Row) {
    let mut value = Vec::new();
    row.write_value(&mut value);
    let value = String::from_utf8(value).unwrap();
    let parsed: BTreeMap<String, &RawValue> = serde_json::from_str(&value).expect(&value);
    let ours = BTreeMap::from_iter(template.fields().map(|(name, id)| (name, row.field(id))));
    assert!(ours.keys().eq(parsed.keys()), "{value}");
    for (field, json) in ours.into_values().zip(parsed.values().map(|it| it.get())) {
        match field {
            Field::Text(text) => assert_eq!(serde_json::from_str::<&str>(json).unwrap(), text),
            Field::Whole(number) => assert!(number.to_string() == json && json.len() <= 18),
            Field::Json(text) => assert_eq!(text, json),
            Field::Object => assert!(json.starts_with('{')),
        }
    }
}

#[test]
fn columns_give_back_the_exact_batch_and_the_fields_that_a_parser_finds() {
    let (mut rng, mut builder) = (SmallRng::seed_from_u64(1), ColumnBuilder::default());
    let (mut unpacker, mut fitted) = (Unpacker::new(), 0);
    for _ in 0..8000 {
        let original = any_batch(&mut rng);
        let Some(bytes) = to_columns(&mut builder, &original) else { continue };
        fitted += 1;
        let batch = Batch::parse(&bytes).unwrap();
        assert_eq!(unpacker.restore(batch).unwrap().as_ref(), Some(&original));
        assert_eq!(super::our_rows(&bytes), super::our_rows(&original));
        assert_eq!(batch.max_timestamp_ms(), validate(&original).unwrap());
        let columns = unpacker.columns(batch).unwrap().unwrap();
        for row in columns.rows() {
            assert_fields_are_those_of_the_text(
                columns.templates().nth(row.template()).unwrap(),
                row,
            );
        }
    }
    assert!((3000..7000).contains(&fitted), "{fitted}");
}

#[test]
fn damaged_columns_give_an_error_or_a_sound_batch() {
    let (mut rng, mut builder) = (SmallRng::seed_from_u64(2), ColumnBuilder::default());
    let (mut unpacker, mut outcomes) = (Unpacker::new(), [0; 2]);
    while outcomes.iter().any(|&it| it < 10_000) {
        let Some(sound) = to_columns(&mut builder, &any_batch(&mut rng)) else { continue };
        for _ in 0..30 {
            let mut bytes = sound.clone();
            (0..rng.random_range(1..4))
                .for_each(|_| damage(&mut bytes, HEADER_BYTES - 2, &mut rng));
            let bytes = reseal(bytes);
            let batch = Batch::parse(&bytes).unwrap();
            if let Ok(Some(columns)) = unpacker.columns(batch) {
                for row in columns.rows() {
                    let template = columns.templates().nth(row.template()).unwrap();
                    template.fields().for_each(|(_, id)| _ = row.field(id));
                }
            }
            let restored = unpacker.restore(batch).ok().flatten().filter(|it| !it.is_empty());
            outcomes[usize::from(restored.is_some())] += 1;
            assert!(restored.is_none_or(|it| validate(&it).is_ok()));
        }
    }
}

fn bids(compression: Compression, prices: impl Iterator<Item = String>) -> Vec<u8> {
    let (mut builder, mut bytes) = (BatchBuilder::new(compression), Vec::new());
    for (n, price) in (1_u64..).zip(prices) {
        let (id, ts) =
            (format!("{:016x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15)), 1_800_000_000_000 + n / 10);
        let value = format!(
            r#"{{"bid_id":"{id}","advertiser":"a{}","price":{price},"ts":{ts}}}"#,
            n * n % 900
        );
        builder.push(ts as i64, Some(id.as_bytes()), Some(value.as_bytes()));
    }
    builder.finish(None, &mut bytes);
    bytes
}

#[test]
fn a_bid_takes_under_18_bytes_and_clients_get_it_back_in_its_own_codec() {
    for compression in Compression::ALL {
        let original = bids(compression, (0..70).map(|it| (it * 14_000).to_string()));
        let bytes = to_columns(&mut ColumnBuilder::default(), &original).unwrap();
        assert!(bytes.len() < 70 * 18, "{}", bytes.len());
        assert_eq!(
            validate(&bytes),
            Err(BatchError::UnknownCompression(7)),
            "no client may send one"
        );
        let restored = Unpacker::new().restore(Batch::parse(&bytes).unwrap()).unwrap().unwrap();
        assert_eq!(Batch::parse(&restored).unwrap().compression(), Ok(compression));
        assert_eq!(their_records(&restored), their_records(&original));
    }
}

#[test]
fn one_odd_value_does_not_change_the_kind_of_its_field_in_later_batches() {
    let (mut builder, mut unpacker) = (ColumnBuilder::default(), Unpacker::new());
    let kinds = ["1.5", "15"].map(|price| {
        let bytes =
            to_columns(&mut builder, &bids(Compression::None, [price.into()].into_iter())).unwrap();
        let columns = unpacker.columns(Batch::parse(&bytes).unwrap()).unwrap().unwrap();
        columns.templates().next().unwrap().fields().nth(2).unwrap().1.kind()
    });
    assert_eq!(kinds, [FieldKind::Json, FieldKind::Whole]);
}
