//! Choosing records by their keys and their times, for people who search a stream.

use std::collections::BTreeMap;

use serde_json::Value;
use serde_json::value::RawValue;
use tagline_batch::Record;

use crate::{RecordText, SchemaLookupError};

/// Which records are wanted.
#[derive(Clone, Debug, Default)]
pub struct RecordFilter {
    /// The key as it is shown, and its value if it is a JSON object or string.
    key: Option<(String, Option<Value>)>,
    from_ms: Option<i64>,
    until_ms: Option<i64>,
}

impl RecordFilter {
    /// Those with this key, whose timestamps are at or after `from_ms` and before `until_ms`.
    pub fn new(
        key: Option<String>,
        from_ms: Option<i64>,
        until_ms: Option<i64>,
    ) -> Result<Self, &'static str> {
        if from_ms.zip(until_ms).is_some_and(|(from, until)| until <= from) {
            return Err("the time to search until must be after the time to search from");
        }
        let key = key.map(|key| {
            let value = serde_json::from_str::<Value>(&key).ok();
            (key, value.filter(|it| it.is_object() || it.is_string()))
        });
        Ok(Self { key, from_ms, until_ms })
    }

    /// The key that is wanted, if only one is.
    pub fn key(&self) -> Option<&str> {
        self.key.as_ref().map(|it| it.0.as_str())
    }

    /// The earliest timestamp that is wanted, as a [seek](tagline_log::Seek::PeakMs) takes it.
    pub fn earliest_ms(&self) -> Option<u64> {
        self.from_ms.and_then(|it| it.try_into().ok())
    }

    /// Whether a record is wanted. With a `decoder`, a key in Avro or Protobuf is also matched as it is shown.
    pub async fn takes(
        &self,
        record: &Record<'_>,
        decoder: Option<&mut RecordText>,
    ) -> Result<bool, SchemaLookupError> {
        let time = record.timestamp_ms;
        if self.from_ms.is_some_and(|it| time < it) || self.until_ms.is_some_and(|it| time >= it) {
            return Ok(false);
        } else if self.key.is_none() || self.has_key(record.key) {
            return Ok(true);
        }
        // A schema's id is in a header, or else follows one of two magic bytes.
        let may_have_schema =
            |key: &[u8]| matches!(key, [0 | 1, ..]) || record.headers().next().is_some();
        match decoder.filter(|_| record.key.is_some_and(may_have_schema)) {
            Some(decoder) => Ok(self.has_key(decoder.of(record).await?[0].as_deref())),
            None => Ok(false),
        }
    }

    /// An object is matched by its value, so spaces and the order of fields do not matter. Any key may be in quotes.
    fn has_key(&self, key: Option<&[u8]>) -> bool {
        let (Some((text, value)), Some(key)) = (&self.key, key) else { return false };
        let is_it = |value: &Value| match value.as_str() {
            Some(unquoted) => key == unquoted.as_bytes(),
            None => {
                serde_json::from_slice::<Value>(key).is_ok_and(|it| it == *value)
                    && str::from_utf8(key).is_ok_and(|key| has_same_digits(text.trim(), key.trim()))
            }
        };
        key == text.as_bytes() || value.as_ref().is_some_and(is_it)
    }
}

/// Whether two texts that are equal as [`Value`]s also have the same numbers, which those round to doubles.
fn has_same_digits(one: &str, other: &str) -> bool {
    fn parts(json: &str) -> Vec<&RawValue> {
        let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(json);
        let values = fields.map(|it| it.into_values().collect());
        values.or_else(|_| serde_json::from_str(json)).unwrap_or_default()
    }
    fn digits(number: &str) -> String {
        let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace(['-', '.'], "").trim_matches('0').into()
    }
    match one.as_bytes() {
        [b'{' | b'[', ..] => {
            parts(one).iter().zip(parts(other)).all(|it| has_same_digits(it.0.get(), it.1.get()))
        }
        [b'-' | b'0'..=b'9', ..] => digits(one) == digits(other),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_that_round_to_one_double_are_different_keys() {
        let wanted = r#"{"id": [1000000000000000000001], "price": 1.50}"#;
        let filter = RecordFilter::new(Some(wanted.into()), None, None).unwrap();
        let keys = [1, 2].map(|it| format!(r#"{{"price":1.5,"id":[100000000000000000000{it}]}}"#));
        assert_eq!(keys.map(|it| filter.has_key(Some(it.as_bytes()))), [true, false]);
    }
}
