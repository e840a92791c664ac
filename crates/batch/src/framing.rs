//! Finding the JSON in a record's key or value, behind or inside what Kafka's usual serializers add to it.
//! Jobs, SQL and sinks all begin to read a record here.
//!
//! ```text
//! bytes    = [0, schema id: u32], [byte order mark], (json | envelope)
//! envelope = {"schema": anything, "payload": json}
//! ```
//!
//! No JSON text starts with either prefix, so a bare value is never taken for a framed one.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A key or a value without a schema registry's five bytes or a byte order mark. Its JSON is not checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unframed<'a> {
    /// All of the JSON, with any envelope.
    pub whole: &'a [u8],
    /// The field `payload`, if the JSON is Kafka Connect's envelope.
    pub payload: Option<&'a [u8]>,
}

impl<'a> Unframed<'a> {
    /// Looks behind the prefixes, and into the envelope.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let ([0, _, _, _, _, rest @ ..] | rest) = bytes;
        let whole = rest.strip_prefix(BYTE_ORDER_MARK).unwrap_or(rest);
        Self { whole, payload: connect_payload(whole) }
    }

    /// The payload of an envelope, or else the whole.
    #[inline]
    pub fn json(self) -> &'a [u8] {
        self.payload.unwrap_or(self.whole)
    }
}

/// The start of the first name tells nearly every bare event from an envelope.
#[inline]
fn connect_payload(json: &[u8]) -> Option<&[u8]> {
    match json.trim_ascii_start().strip_prefix(b"{")?.trim_ascii_start() {
        [b'"', b's', b'c' | b'\\', ..] | [b'"', b'p', b'a' | b'\\', ..] | [b'"', b'\\', ..] => {
            parse_envelope(json)
        }
        _ => None,
    }
}

#[cold]
fn parse_envelope(json: &[u8]) -> Option<&[u8]> {
    let first_name = json.split(|&byte| byte == b'"').nth(1)?;
    if !(matches!(first_name, b"schema" | b"payload") || first_name.contains(&b'\\')) {
        return None;
    }
    let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(json).ok()?;
    let payload = *fields.get("payload")?;
    (fields.len() == 2 && fields.contains_key("schema")).then(|| payload.get().as_bytes())
}
