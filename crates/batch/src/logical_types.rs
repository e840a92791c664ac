//! The values in Kafka Connect's envelope that only its schema explains.
//!
//! Connect writes bytes and decimals in base64, a date as a number of days, and a time of day as one of
//! milliseconds. Read as they stand, many of those are valid values too, but other ones.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use jiff::SignedDuration;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::plain_text;

const PACKAGES: [&str; 3] =
    ["org.apache.kafka.connect.data.", "io.debezium.time.", "io.debezium.data."];
const DAY_NS: i64 = 86_400_000_000_000;

/// What a field is read into.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// Nothing, or a column that keeps the JSON as it is.
    Verbatim,
    /// A column of numbers, which gets a date or a time as the number that stands for it.
    Number,
    /// A column of bytes, which gets them as `\x` and hexadecimal digits.
    Bytes,
    /// Any other column.
    Other,
}

/// A field is not what its schema says, or is out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a value is not of the type that its Kafka Connect schema names, or is out of range")]
pub struct LogicalTypeError;

/// The envelope with such values written plainly, if it is an envelope and has any. `destination` is given
/// the name of each field, or none for a payload that is no struct.
pub fn decode_logical_types(
    envelope: &[u8],
    destination: impl Fn(Option<&str>) -> Destination,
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
        Some(fields) => decode_struct(fields, payload.get(), |name| destination(Some(name)))?,
        None => decode(&schema, payload.get(), destination(None))?,
    };
    Ok(plain.map(|it| format!(r#"{{"schema":null,"payload":{it}}}"#)))
}

/// The new JSON, unless it stays as it is.
type Decoded = Result<Option<Box<RawValue>>, LogicalTypeError>;

fn decode_struct(
    schemas: &[Value],
    json: &str,
    destination: impl Fn(&str) -> Destination,
) -> Decoded {
    let Ok(mut fields) = serde_json::from_str::<BTreeMap<String, Box<RawValue>>>(json) else {
        return Ok(None);
    };
    let mut has_changed = false;
    let schemas = schemas.iter().filter_map(|it| Some((it["field"].as_str()?, it)));
    for (name, schema) in BTreeMap::from_iter(schemas) {
        if let Some(value) = fields.get_mut(name)
            && let Some(plain) = decode(schema, value.get(), destination(name))?
        {
            (*value, has_changed) = (plain, true);
        }
    }
    Ok(has_changed.then(|| to_raw_value(&fields).expect("its keys are strings")))
}

fn decode(schema: &Value, json: &str, destination: Destination) -> Decoded {
    let name = schema["name"].as_str().unwrap_or_default();
    let name = PACKAGES.iter().find_map(|it| name.strip_prefix(it));
    let text = match (schema["type"].as_str().unwrap_or_default(), name.unwrap_or_default()) {
        _ if destination == Destination::Verbatim || json == "null" => return Ok(None),
        ("array", _) => {
            let items: Vec<Box<RawValue>> = serde_json::from_str(json).or(Err(LogicalTypeError))?;
            let plain = |it: Box<RawValue>| {
                Ok(decode(&schema["items"], it.get(), destination)?.unwrap_or(it))
            };
            let items: Result<Vec<_>, _> = items.into_iter().map(plain).collect();
            return Ok(to_raw_value(&items?).ok());
        }
        // With `decimal.format=NUMERIC` it is a number already.
        (_, "Decimal") if !json.starts_with('"') => return Ok(None),
        (_, "Decimal") => {
            return decimal(&schema["parameters"]["scale"], json).map(Some).ok_or(LogicalTypeError);
        }
        (_, "VariableScaleDecimal") => {
            let parts: Value = serde_json::from_str(json).or(Err(LogicalTypeError))?;
            return decimal(&parts["scale"], &parts["value"].to_string())
                .map(Some)
                .ok_or(LogicalTypeError);
        }
        ("bytes", _) if destination == Destination::Bytes => {
            bytes(json).map(|it| plain_text::hex(&it))
        }
        _ if destination == Destination::Number || json.starts_with('"') => return Ok(None),
        (_, "Date") => after_1970(json, DAY_NS).map(|it| it.date().to_string()),
        (_, name) => {
            let (name, unit_ns) = match (name.strip_prefix("Micro"), name.strip_prefix("Nano")) {
                (Some(name), _) => (name, 1_000),
                (_, Some(name)) => (name, 1),
                _ => (name, 1_000_000),
            };
            match name {
                "Time" | "Duration" => duration(json, unit_ns).map(plain_text::hours_and_minutes),
                "Timestamp" => after_1970(json, unit_ns).map(|it| format!("{it}Z")),
                _ => return Ok(None),
            }
        }
    };
    Ok(to_raw_value(&text.ok_or(LogicalTypeError)?).ok())
}

fn bytes(json: &str) -> Option<Vec<u8>> {
    STANDARD.decode(serde_json::from_str::<String>(json).ok()?).ok()
}

fn duration(count: &str, unit_ns: i64) -> Option<SignedDuration> {
    let whole = || count.parse::<f64>().ok().filter(|it| it.fract() == 0.0).map(|it| it as i128);
    SignedDuration::try_from_nanos_i128(
        count.parse().ok().or_else(whole)?.checked_mul(unit_ns.into())?,
    )
}

fn after_1970(count: &str, unit_ns: i64) -> Option<jiff::civil::DateTime> {
    plain_text::after_1970(duration(count, unit_ns)?)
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

    fn plain(
        name: &str,
        scale: i32,
        json: &str,
        to: Destination,
    ) -> Result<String, LogicalTypeError> {
        let kind = if ["", "Decimal"].contains(&name) { "bytes" } else { "int64" };
        let name = format!("org.apache.kafka.connect.data.{name}");
        let schema = serde_json::json!({"type": kind, "name": name, "parameters": {"scale": scale.to_string()}});
        Ok(decode(&schema, json, to)?.map_or(json.into(), |it| it.get().into()))
    }

    #[test]
    fn a_decimal_has_the_digits_of_its_unscaled_number() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5_000 {
            let (number, scale) =
                (rng.random::<i128>() >> rng.random_range(0..128), rng.random_range(0..45));
            let json = format!("\"{}\"", STANDARD.encode(number.to_be_bytes()));
            let text = plain("Decimal", scale, &json, Destination::Number).unwrap();
            assert_eq!(text.replace('.', "").parse(), Ok(number));
            assert_eq!(text.split_once('.').unwrap_or_default().1.len(), scale as usize);
        }
    }

    #[test]
    fn a_value_is_decoded_only_for_a_column_that_would_misread_it() {
        for (name, json, to, expected) in [
            ("Date", "2932896", Destination::Other, r#""9999-12-31""#),
            ("Date", "-1", Destination::Other, r#""1969-12-31""#),
            ("Date", "20822", Destination::Number, "20822"),
            ("Time", "120000", Destination::Other, r#""00:02:00""#),
            ("MicroTimestamp", "1500001", Destination::Other, r#""1970-01-01T00:00:01.500001Z""#),
            ("", r#""AQID""#, Destination::Bytes, r#""\\x010203""#),
            ("", r#""AQID""#, Destination::Other, r#""AQID""#),
            ("MicroTime", "-90000500000", Destination::Other, r#""-25:00:00.5""#),
            ("MicroDuration", "9.0E7", Destination::Other, r#""00:01:30""#),
            ("VariableScaleDecimal", r#"{"scale":2,"value":"BOI="}"#, Destination::Number, "12.50"),
            ("Decimal", "12.5", Destination::Number, "12.5"),
            ("Decimal", r#""BOI=""#, Destination::Verbatim, r#""BOI=""#),
        ] {
            assert_eq!(plain(name, 2, json, to).unwrap(), expected);
        }
        assert_eq!(plain("Decimal", -2, r#""BOI=""#, Destination::Number).unwrap(), "1250E2");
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
            match plain(names.choose(&mut rng).unwrap(), scale, json, Destination::Bytes) {
                Ok(text) => assert!(serde_json::from_str::<&RawValue>(&text).is_ok(), "{text}"),
                Err(LogicalTypeError) => errors += 1,
            }
        }
        assert!((1_000..4_000).contains(&errors), "{errors}");
    }
}
