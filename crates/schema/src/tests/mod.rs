//! The libraries are the oracle: they read the same random bytes under random schemas.

mod avro;
mod fuzz;
mod limits;
mod meaning;
mod parsing;
mod protobuf;
mod reader;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::Value;

use crate::{Column, DecodeError, Decoder, Format, MessagePath, Source};

fn compile(format: Format, text: &str) -> Decoder {
    Decoder::compile(&Source { format, text, references: &[] }).expect(text)
}

/// A quarter of what a thread has by default.
fn on_a_small_stack(test: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().stack_size(512 << 10).spawn(test).unwrap().join().unwrap();
}

fn json_text(decoder: &Decoder, payload: &[u8]) -> Result<String, DecodeError> {
    let mut out = Vec::new();
    decoder.to_json(&MessagePath::default(), payload, &mut out)?;
    Ok(String::from_utf8(out).unwrap())
}

fn json(decoder: &Decoder, payload: &[u8]) -> Result<Value, DecodeError> {
    json_text(decoder, payload).map(|it| serde_json::from_str(&it).unwrap())
}

fn projected(decoder: &Decoder, columns: &[Column], payload: &[u8]) -> Result<Value, DecodeError> {
    let mut out = Vec::new();
    decoder.project(&MessagePath::default(), columns)?.to_json(payload, &mut out)?;
    Ok(serde_json::from_slice(&out).unwrap())
}

/// What reading this number's shortest text gives, or its name.
fn float(number: impl serde::Serialize + Into<f64> + Copy) -> Value {
    match number.into() {
        it if it.is_nan() => "NaN".into(),
        it if it.is_infinite() => if it > 0.0 { "Infinity" } else { "-Infinity" }.into(),
        _ => serde_json::from_str(&serde_json::to_string(&number).unwrap()).unwrap(),
    }
}

fn random_text(rng: &mut SmallRng) -> String {
    let letters = ['a', 'b', '0', 'é', '"', '\\', '\n', '🙂'];
    let kinds = if rng.random() { 2 } else { letters.len() };
    let mut text = "a".repeat(rng.random_range(0..3) * 7);
    for _ in 0..rng.random_range(0..4) {
        let at = text.floor_char_boundary(rng.random_range(0..=text.len()));
        text.insert(at, *letters[..kinds].choose(rng).unwrap());
    }
    text
}

fn random_number(rng: &mut SmallRng) -> i64 {
    rng.random::<i64>() >> rng.random_range(0..64)
}

fn damaged(bytes: &[u8], rng: &mut SmallRng) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), rng.random_range(0..=bytes.len()));
    match rng.random_range(0..3) {
        0 => bytes.truncate(at),
        1 if at < bytes.len() => bytes[at] ^= 1 << rng.random_range(0..8),
        _ => bytes.insert(at, rng.random()),
    }
    bytes
}

/// Checks that random paths, some of them to nothing, give what they lead to in the whole record's JSON.
fn check_paths(decoder: &Decoder, payload: &[u8], whole: &Value, rng: &mut SmallRng) {
    let (mut columns, mut expected) = (Vec::new(), serde_json::Map::new());
    for name in (0..rng.random_range(1..5)).map(|it| format!("c{it}")) {
        let (mut path, mut value) = (Vec::new(), Some(whole));
        while path.is_empty() || value.is_some() && rng.random_ratio(2, 3) {
            let members: Vec<_> = match value {
                Some(Value::Object(it)) => it.iter().map(|it| (it.0.clone(), it.1)).collect(),
                Some(Value::Array(it)) => (0..).map(|it: u32| it.to_string()).zip(it).collect(),
                _ if rng.random_ratio(4, 5) => break,
                _ => Vec::new(),
            };
            let member = members.choose(rng).filter(|_| rng.random_ratio(9, 10));
            path.push(member.map_or("absent".into(), |it| it.0.clone()));
            value = member.map(|it| it.1);
        }
        expected.extend(value.map(|it| (name.clone(), it.clone())));
        columns.push(Column { path, ..Column::named(&name) });
    }
    assert_eq!(projected(decoder, &columns, payload), Ok(expected.clone().into()), "{columns:?}");
    let text = json_text(decoder, payload).unwrap();
    assert_eq!(projected(&Decoder::json(), &columns, text.as_bytes()), Ok(expected.into()));
    // Whatever this gives, it must not panic.
    _ = projected(decoder, &columns, &damaged(payload, rng));
}
