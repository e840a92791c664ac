//! A message's value as JSON, without [what serializers add to it](Unframed).

use serde::de::DeserializeOwned;
use tagline_batch::Unframed;
use tagline_state::encoding::as_text;

use crate::json::QuickReader;
use crate::message::Message;

impl<'a> Message<'a> {
    /// Its value, for a decoder of JSON: without a schema registry's five bytes or a byte order mark,
    /// and only the `payload` if it is Kafka Connect's envelope. The JSON itself is not checked.
    #[inline(always)]
    pub fn json(&self) -> Option<&'a [u8]> {
        if let Some([b'{', b'"', first, ..]) = self.value
            && !matches!(first, b's' | b'p' | b'\\')
        {
            return self.value;
        }
        Some(Unframed::new(self.value?).json())
    }

    /// The same as text, unless it is not UTF-8.
    #[inline]
    pub fn json_text(&self) -> Option<&'a str> {
        as_text(self.json()?)
    }
}

/// As [`from_json`], and quicker for a flat object.
#[inline]
pub(crate) fn from_json_quickly<T: DeserializeOwned>(
    message: &Message<'_>,
    reader: &mut QuickReader,
) -> Result<T, String> {
    message.json_text().and_then(|text| reader.read(text)).map_or_else(|| from_json(message), Ok)
}

/// Deserializes [`Message::json`]. A type that describes the envelope itself is given all of it.
fn from_json<T: DeserializeOwned>(message: &Message<'_>) -> Result<T, String> {
    let Unframed { whole, payload } = Unframed::new(message.value.ok_or("the value is null")?);
    let event = match payload {
        Some(payload) => serde_json::from_slice(payload)
            .or_else(|error| serde_json::from_slice(whole).map_err(|_| error)),
        // Text is checked once as a whole, and bytes string by string.
        None => as_text(whole).map_or_else(|| serde_json::from_slice(whole), serde_json::from_str),
    };
    event.map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use serde::Deserialize;
    use serde_json::Value;

    use super::*;

    fn message(value: &[u8]) -> Message<'_> {
        Message {
            key: None,
            headers: Default::default(),
            value: Some(value),
            partition: 0,
            offset: 0,
            logged: 0,
        }
    }

    #[test]
    fn an_object_is_unwrapped_just_if_its_only_fields_are_schema_and_payload() {
        let names = ["schema", "payload", r"\u0073chema", r"p\u0061yload", r"sch\u0065ma", "page"];
        let prefixes: [&[u8]; 4] =
            [b"", b"\0\0\0{\"", b"\xef\xbb\xbf", b"\0\0\0\0\x07\xef\xbb\xbf"];
        let (mut rng, mut envelopes) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..10_000 {
            let space = ["", " ", "\r\n\t"].choose(&mut rng).unwrap();
            let fields = Vec::from_iter((0..rng.random_range(0..4)).map(|_| {
                let value = ["null", "7", r#"{"schema":1,"payload":2}"#].choose(&mut rng).unwrap();
                format!("\"{}\":{space}{value}", names.choose(&mut rng).unwrap())
            }));
            let text = format!("{space}{{{space}{}}}{space}", fields.join(","));
            let mut expected: Value = serde_json::from_str(&text).unwrap();
            let object = expected.as_object().unwrap();
            if object.len() == 2 && ["schema", "payload"].iter().all(|it| object.contains_key(*it))
            {
                (expected, envelopes) = (expected["payload"].take(), envelopes + 1);
            }
            let value = [prefixes.choose(&mut rng).unwrap(), text.as_bytes()].concat();
            assert_eq!(from_json(&message(&value)), Ok(expected), "{text}");
            let cut = rng.random_range(0..value.trim_ascii_end().len());
            assert!(from_json::<Value>(&message(&value[..cut])).is_err(), "{text}");
        }
        assert!(envelopes > 1000, "{envelopes}");
    }

    #[test]
    fn a_type_may_describe_the_envelope_itself() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Envelope {
            payload: u8,
        }
        let message = message(br#"{"schema":null,"payload":7}"#);
        assert_eq!(from_json(&message), Ok(Envelope { payload: 7 }));
        assert_eq!(message.json(), Some(&b"7"[..]));
    }
}
