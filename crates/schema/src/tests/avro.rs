use apache_avro::Schema;
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::types::Value as Datum;
use apache_avro::writer::datum::GenericDatumWriter;
use base64::prelude::{BASE64_STANDARD, Engine};
use rand::SeedableRng;
use serde_json::json;

use super::*;

pub(super) fn random_type(
    rng: &mut SmallRng,
    depth: u32,
    names: &mut u32,
    may_be_union: bool,
) -> Value {
    let plain = ["null", "boolean", "int", "long", "float", "double", "bytes", "string", "string"];
    *names += 1;
    let name = format!("T{names}");
    let mut inner = |rng: &mut _, may_be_union| random_type(rng, depth + 1, names, may_be_union);
    match if depth == 0 { 0 } else { rng.random_range(if depth < 4 { 0..14 } else { 5..14 }) } {
        0 => {
            let field = |nth| json!({"name": format!("f{nth}"), "type": inner(rng, true)});
            let fields = Vec::from_iter((0..5 - depth).map(field));
            json!({"type": "record", "name": name, "namespace": "ads", "fields": fields})
        }
        1 => json!({"type": "array", "items": inner(rng, true)}),
        2 => json!({"type": "map", "values": inner(rng, true)}),
        3 if may_be_union => json!(["null", "T1"]),
        4 if may_be_union => {
            let mut branches = Vec::from_iter((0..3).map(|_| inner(rng, false)));
            let kind = |it: &Value| it.get("name").or(it.get("type")).unwrap_or(it).to_string();
            branches.sort_by_key(kind);
            branches.dedup_by_key(|it| kind(it));
            branches.into()
        }
        5 => json!({"type": "enum", "name": name, "symbols": ["A", "B", "C"]}),
        6 => json!({"type": "fixed", "name": name, "size": rng.random_range(0..4)}),
        _ => json!(plain.choose(rng)),
    }
}

fn random_datum(rng: &mut SmallRng, schema: &Schema, root: &Schema, depth: u32) -> Datum {
    let inner = |rng: &mut _, schema| random_datum(rng, schema, root, depth + 1);
    let items = 0..if depth < 6 { rng.random_range(0..4) } else { 0 };
    match schema {
        Schema::Null => Datum::Null,
        Schema::Boolean => Datum::Boolean(rng.random()),
        Schema::Int => Datum::Int(random_number(rng) as i32),
        Schema::Long => Datum::Long(random_number(rng)),
        Schema::Float => Datum::Float(f32::from_bits(rng.random())),
        Schema::Double => Datum::Double(f64::from_bits(rng.random())),
        Schema::Bytes => Datum::Bytes(random_text(rng).into()),
        Schema::String => Datum::String(random_text(rng)),
        Schema::Fixed(it) => Datum::Fixed(it.size, vec![rng.random(); it.size]),
        Schema::Enum(it) => {
            let index = rng.random_range(0..it.symbols.len());
            Datum::Enum(index as u32, it.symbols[index].clone())
        }
        Schema::Array(it) => Datum::Array(items.map(|_| inner(rng, &it.items)).collect()),
        // The library's maps have no fixed order, so more than one entry would not replay.
        Schema::Map(it) => {
            Datum::Map(items.take(1).map(|_| (random_text(rng), inner(rng, &it.types))).collect())
        }
        Schema::Union(it) => {
            let index = if depth < 6 { rng.random_range(0..it.variants().len()) } else { 0 };
            Datum::Union(index as u32, inner(rng, &it.variants()[index]).into())
        }
        Schema::Record(it) => Datum::Record(
            it.fields.iter().map(|it| (it.name.clone(), inner(rng, &it.schema))).collect(),
        ),
        Schema::Ref { .. } => inner(rng, root),
        other => unreachable!("{other:?}"),
    }
}

fn expected(datum: Datum) -> Value {
    match datum {
        Datum::Null => Value::Null,
        Datum::Boolean(it) => it.into(),
        Datum::Int(it) => it.into(),
        Datum::Long(it) => it.into(),
        Datum::Float(it) => float(it),
        Datum::Double(it) => float(it),
        Datum::Bytes(it) | Datum::Fixed(_, it) => BASE64_STANDARD.encode(it).into(),
        Datum::String(it) | Datum::Enum(_, it) => it.into(),
        Datum::Union(_, it) => expected(*it),
        Datum::Array(it) => it.into_iter().map(expected).collect(),
        Datum::Map(it) => it.into_iter().map(|it| (it.0, expected(it.1))).collect(),
        Datum::Record(it) => it.into_iter().map(|it| (it.0, expected(it.1))).collect(),
        other => unreachable!("{other:?}"),
    }
}

#[test]
fn records_read_as_the_library_reads_them_whole_damaged_or_by_path() {
    let (mut refused, mut agreed) = (0, 0);
    for seed in 0..400 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let text = random_type(rng, 0, &mut 0, false).to_string();
        let (decoder, schema) = (compile(Format::Avro, &text), Schema::parse_str(&text).unwrap());
        let writer = GenericDatumWriter::builder(&schema).validate(false).build().unwrap();
        let reader = GenericDatumReader::builder(&schema).build().unwrap();
        for _ in 0..10 {
            let datum = random_datum(rng, &schema, &schema, 0);
            let bytes = writer.write_value_to_vec(datum.clone()).unwrap();
            let whole = expected(datum);
            assert_eq!(json(&decoder, &bytes).as_ref(), Ok(&whole), "seed {seed}");
            check_paths(&decoder, &bytes, &whole, rng);

            // The library takes some records that are cut short, so it confirms only what is accepted.
            let bytes = damaged(&bytes, rng);
            match json(&decoder, &bytes).map(|it| (it, reader.read_value(&mut &bytes[..]))) {
                Ok((read, Ok(datum))) => {
                    assert_eq!(read, expected(datum), "seed {seed}");
                    agreed += 1;
                }
                Ok((read, Err(error))) => panic!("seed {seed}: read {read}, but {error}"),
                Err(_) => refused += 1,
            }
        }
    }
    assert!(refused > 1000 && agreed > 500, "{refused} refused, {agreed} agreed");
}

#[test]
fn blocks_may_have_sizes_and_the_last_of_equal_keys_counts() {
    let text = r#"{"type":"record","name":"R","fields":[
        {"name":"m","type":{"type":"map","values":{"type":"array","items":"int"}}},{"name":"n","type":"int"}]}"#;
    let bytes = [1, 12, 2, b'k', 4, 2, 4, 0, 2, 2, b'k', 2, 6, 0, 0, 14];
    let columns = ["m.k.0", "m.k.1", "n"].map(Column::at);
    let read = projected(&compile(Format::Avro, text), &columns, &bytes);
    assert_eq!(read, Ok(json!({"m.k.0": 3, "n": 7})));
}

#[test]
fn a_named_type_is_found_in_a_reference_and_in_the_enclosing_namespace() {
    let price = r#"{"type":"record","name":"Price","namespace":"ads","fields":[
        {"name":"unit","type":{"type":"enum","name":"Unit","symbols":["EUR","USD"]}},{"name":"other","type":"Unit"}]}"#;
    let text = r#"{"type":"record","name":"ads.Bid","fields":[{"name":"p","type":"Price"},{"name":"u","type":"ads.Unit"}]}"#;
    let source = Source { format: Format::Avro, text, references: &[("ads.Price", price)] };
    let read = json(&Decoder::compile(&source).unwrap(), &[2, 0, 2]);
    assert_eq!(read, Ok(json!({"p": {"unit": "USD", "other": "EUR"}, "u": "USD"})));
}
