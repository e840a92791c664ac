//! The values in Kafka Connect's envelope that only its schema explains.
//!
//! Connect writes bytes and decimals in base64, a date as a number of days, and a time of day as one of
//! milliseconds. Read as they stand, many of those are valid values too, but other ones.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::time::{self, Time};
use crate::{Reading, plain_text};

/// The name of Connect's decimal, whose bytes are the unscaled number.
pub const CONNECTS_DECIMAL: &str = "org.apache.kafka.connect.data.Decimal";
/// That of Debezium's, which is a struct of its scale and those bytes.
pub const SCALED_DECIMAL: &str = "io.debezium.data.VariableScaleDecimal";

/// A field is not what its schema says, or is out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a value is not of the type that its Kafka Connect schema names, or is out of range")]
pub struct LogicalTypeError;

/// The envelope with such values written plainly, if it is an envelope and has any. `reading` is given
/// the name of each field, or none for a payload that is no struct.
pub fn decode_logical_types(
    envelope: &[u8],
    reading: impl Fn(Option<&str>) -> Reading,
) -> Result<Option<String>, LogicalTypeError> {
    #[derive(Deserialize)]
    struct Envelope<'a> {
        schema: Value,
        #[serde(borrow)]
        payload: &'a RawValue,
    }
    let Ok(Envelope { schema, payload }) = serde_json::from_slice(envelope) else {
        return Ok(None);
    };
    let plain = match schema["fields"].as_array() {
        Some(fields) => decode_struct(fields, payload.get(), |name| reading(Some(name)))?,
        None => decode(&schema, payload.get(), &reading(None))?,
    };
    Ok(plain.map(|it| format!(r#"{{"schema":null,"payload":{it}}}"#)))
}

/// The new JSON, unless it stays as it is.
type Decoded = Result<Option<Box<RawValue>>, LogicalTypeError>;

fn decode_struct(schemas: &[Value], json: &str, reading: impl Fn(&str) -> Reading) -> Decoded {
    let Ok(mut fields) = serde_json::from_str::<BTreeMap<String, Box<RawValue>>>(json) else {
        return Ok(None);
    };
    let mut has_changed = false;
    let schemas = schemas.iter().filter_map(|it| Some((it["field"].as_str()?, it)));
    for (name, schema) in BTreeMap::from_iter(schemas) {
        if let Some(value) = fields.get_mut(name)
            && let Some(plain) = decode(schema, value.get(), &reading(name))?
        {
            (*value, has_changed) = (plain, true);
        }
    }
    Ok(has_changed.then(|| to_raw_value(&fields).expect("its keys are strings")))
}

fn decode(schema: &Value, json: &str, reading: &Reading) -> Decoded {
    let [kind, name] = ["type", "name"].map(|it| schema[it].as_str().unwrap_or_default());
    let text = match (kind, name, reading) {
        _ if *reading == Reading::Plain || json == "null" => return Ok(None),
        ("array", ..) => {
            let items: Vec<Box<RawValue>> = serde_json::from_str(json).or(Err(LogicalTypeError))?;
            let items = items.into_iter().map(|it| decoded(&schema["items"], it, reading));
            return Ok(to_raw_value(&items.collect::<Result<Vec<_>, _>>()?).ok());
        }
        ("map", ..) if reading.has_members() => {
            return decode_map(&schema["values"], json, reading);
        }
        ("struct", ..) if reading.has_members() => {
            let fields = schema["fields"].as_array().map_or(&[][..], Vec::as_slice);
            return decode_struct(fields, json, |name| reading.of_member(name).clone());
        }
        // With `decimal.format=NUMERIC` it is a number already.
        (_, CONNECTS_DECIMAL, _) if !json.starts_with('"') => return Ok(None),
        (_, CONNECTS_DECIMAL, _) => {
            return decimal(&schema["parameters"]["scale"], json).map(Some).ok_or(LogicalTypeError);
        }
        (_, SCALED_DECIMAL, _) => {
            let parts: Value = serde_json::from_str(json).or(Err(LogicalTypeError))?;
            return decimal(&parts["scale"], &parts["value"].to_string())
                .map(Some)
                .ok_or(LogicalTypeError);
        }
        ("bytes", _, Reading::Bytes) => bytes(json).map(|it| plain_text::hex(&it)),
        _ if *reading == Reading::Number || json.starts_with('"') => return Ok(None),
        _ => {
            let Some((kind, unit)) = time::named_by_connect(name) else { return Ok(None) };
            let count = json.parse().ok().or_else(|| time::whole_count(json.parse().ok()?));
            count.and_then(|count| Time { kind, unit, count, nanos: 0 }.iso_8601())
        }
    };
    Ok(to_raw_value(&text.ok_or(LogicalTypeError)?).ok())
}

fn decoded(
    schema: &Value,
    json: Box<RawValue>,
    reading: &Reading,
) -> Result<Box<RawValue>, LogicalTypeError> {
    Ok(decode(schema, json.get(), reading)?.unwrap_or(json))
}

/// Connect writes a map whose keys are no strings as an array of pairs.
fn decode_map(values: &Value, json: &str, reading: &Reading) -> Decoded {
    let pairs = |pairs: Vec<(Value, Box<RawValue>)>| {
        let name = |key: Value| key.as_str().map_or_else(|| key.to_string(), String::from);
        BTreeMap::from_iter(pairs.into_iter().map(|(key, value)| (name(key), value)))
    };
    let entries = serde_json::from_str(json).or_else(|_| serde_json::from_str(json).map(pairs));
    let entries = entries.or(Err(LogicalTypeError))?.into_iter().map(|(key, value)| {
        decoded(values, value, reading.of_member(&key)).map(|value| (key, value))
    });
    Ok(to_raw_value(&entries.collect::<Result<BTreeMap<_, _>, _>>()?).ok())
}

fn bytes(json: &str) -> Option<Vec<u8>> {
    STANDARD.decode(serde_json::from_str::<String>(json).ok()?).ok()
}

fn decimal(scale: &Value, json: &str) -> Option<Box<RawValue>> {
    let scale = scale.to_string().trim_matches('"').parse().ok()?;
    RawValue::from_string(plain_text::decimal(&bytes(json)?, scale)?).ok()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn plain(name: &str, scale: i32, json: &str, to: Reading) -> Result<String, LogicalTypeError> {
        let kind = if ["", "Decimal"].contains(&name) { "bytes" } else { "int64" };
        let is_debeziums = name == "VariableScaleDecimal";
        let name = if is_debeziums {
            SCALED_DECIMAL.into()
        } else {
            format!("org.apache.kafka.connect.data.{name}")
        };
        let schema = serde_json::json!({"type": kind, "name": name, "parameters": {"scale": scale.to_string()}});
        Ok(decode(&schema, json, &to)?.map_or(json.into(), |it| it.get().into()))
    }

    #[test]
    fn a_decimal_has_the_digits_of_its_unscaled_number() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5_000 {
            let (number, scale) =
                (rng.random::<i128>() >> rng.random_range(0..128), rng.random_range(0..45));
            let json = format!("\"{}\"", STANDARD.encode(number.to_be_bytes()));
            let text = plain("Decimal", scale, &json, Reading::Number).unwrap();
            assert_eq!(text.replace('.', "").parse(), Ok(number));
            assert_eq!(text.split_once('.').unwrap_or_default().1.len(), scale as usize);
        }
    }

    #[test]
    fn a_value_is_decoded_only_for_a_column_that_would_misread_it() {
        for (name, json, to, expected) in [
            ("Date", "2932896", Reading::Text, r#""9999-12-31""#),
            ("Date", "-1", Reading::Text, r#""1969-12-31""#),
            ("Date", "20822", Reading::Number, "20822"),
            ("Time", "120000", Reading::Text, r#""00:02:00""#),
            ("MicroTimestamp", "1500001", Reading::Text, r#""1970-01-01T00:00:01.500001Z""#),
            ("", r#""AQID""#, Reading::Bytes, r#""\\x010203""#),
            ("", r#""AQID""#, Reading::Text, r#""AQID""#),
            ("MicroTime", "-90000500000", Reading::Text, r#""-25:00:00.5""#),
            ("MicroDuration", "9.0E7", Reading::Text, r#""00:01:30""#),
            ("VariableScaleDecimal", r#"{"scale":2,"value":"BOI="}"#, Reading::Number, "12.50"),
            ("Decimal", "12.5", Reading::Number, "12.5"),
            ("Decimal", r#""BOI=""#, Reading::Plain, r#""BOI=""#),
        ] {
            assert_eq!(plain(name, 2, json, to).unwrap(), expected);
        }
        assert_eq!(plain("Decimal", -2, r#""BOI=""#, Reading::Number).unwrap(), "1250E2");
    }

    #[test]
    fn a_value_within_a_struct_or_a_map_is_decoded_for_its_part_of_the_column() {
        let price = serde_json::json!({"field": "Price", "type": "bytes", "name": CONNECTS_DECIMAL, "parameters": {"scale": "2"}});
        let schema =
            serde_json::json!({"type": "map", "values": {"type": "struct", "fields": [price]}});
        let reading =
            Reading::Values(Reading::Fields([("price".into(), Reading::Number)].into()).into());
        for json in [r#"{"7":{"Price":"1234"}}"#, r#"[[7,{"Price":"1234"}]]"#] {
            let plain = decode(&schema, json, &reading).unwrap().unwrap();
            assert_eq!(plain.get(), r#"{"7":{"Price":-26588.24}}"#);
        }
    }

    #[test]
    fn any_value_under_any_schema_gives_json_or_an_error() {
        let names = ["", "Decimal", "Date", "Time", "NanoTime", "Timestamp"];
        let (mut rng, mut errors) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..5_000 {
            let number = (rng.random::<i64>() >> rng.random_range(0..64)).to_string();
            let json = *[&number, &number, r#""""#, r#""gA==""#, r#""?""#, "[]", "1.5"]
                .choose(&mut rng)
                .unwrap();
            let scale = rng.random::<i32>() >> rng.random_range(14..32);
            match plain(names.choose(&mut rng).unwrap(), scale, json, Reading::Bytes) {
                Ok(text) => assert!(serde_json::from_str::<&RawValue>(&text).is_ok(), "{text}"),
                Err(LogicalTypeError) => errors += 1,
            }
        }
        assert!((1_000..4_000).contains(&errors), "{errors}");
    }
}
