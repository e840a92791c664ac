//! The parameter `carry`: fields of an impression that are held with it, and copied into its charge.
//!
//! An upgrade may change the list while impressions are held. So each value is stored with a hash of its name, which
//! takes far less room than the name. A field that was not carried when its impression came is null.

use std::fmt;
use std::rc::Rc;
use std::str::FromStr;

use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use tagline_stream::schema::OutputFormat;
use tagline_stream::{Data, Decoded, Id, Job, JsonField, Packed, Source, Time};

use crate::events::{BulkEvent, Impression};
use crate::inputs::{Mapping, Path};

const MAX_FIELDS: usize = 32;
/// The most that one impression's values may take together.
const MAX_BYTES: usize = 64 << 10;
/// Changing it would make every held value null.
const HASH_SEED: u32 = 0;

type NameHash = [u8; 4];

/// The paths that are carried, in order.
#[derive(Clone, Default)]
pub struct Carry(Rc<[(String, NameHash)]>);

/// Those of one impression's carried fields that are not null.
#[derive(Default, Serialize, Deserialize)]
pub struct Carried(Box<[(NameHash, Value)]>);

#[derive(Serialize, Deserialize)]
enum Value {
    Text(Packed),
    Whole(u64),
    /// The JSON of any other.
    Json(String),
}

/// The field `fields` of a charge.
pub struct Fields {
    pub carry: Carry,
    pub carried: Carried,
    pub format: OutputFormat,
}

/// An impression on its way to the join. A job that was never given `carry` has the plain type, and so pays nothing.
pub trait Forwarded: Data {
    /// Reads impressions in any format.
    fn in_any_form(job: &mut Job, carry: &Carry) -> Source<Self>;

    fn impression_id(&self) -> &Id;

    fn advertiser(&self) -> &Id;

    fn split(self) -> (Impression, Carried);
}

impl Forwarded for Impression {
    fn in_any_form(job: &mut Job, _: &Carry) -> Source<Self> {
        Mapping::new(job, "impressions", Self::FIELDS)
            .source(("impressions", Self::source), Self::decode)
    }

    #[inline]
    fn impression_id(&self) -> &Id {
        &self.impression_id
    }

    #[inline]
    fn advertiser(&self) -> &Id {
        &self.advertiser
    }

    #[inline]
    fn split(self) -> (Impression, Carried) {
        (self, Carried::default())
    }
}

/// It has an [`Impression`]'s fields and one more, so that tasks which have not been upgraded yet can read it.
#[derive(Serialize, Deserialize)]
pub struct CarryingImpression {
    impression_id: Id,
    advertiser: Id,
    cpc: u64,
    logged: Time,
    steady: Time,
    partition: u32,
    #[serde(default)]
    carried: Carried,
}

impl Forwarded for CarryingImpression {
    fn in_any_form(job: &mut Job, carry: &Carry) -> Source<Self> {
        let (mapping, carry) =
            (Mapping::new(job, "impressions", Impression::FIELDS), carry.clone());
        let more = Vec::from_iter(carry.paths().map(String::from));
        mapping.source_with_more("impressions", more, move |(own, more), message, clocks| {
            let (impression, ts) = match Impression::decode(own, message, clocks)? {
                Decoded::Event(impression, ts) => (impression, ts),
                Decoded::Heartbeat(ts) => return Ok(Decoded::Heartbeat(ts)),
            };
            let Impression { impression_id, advertiser, cpc, logged, steady, partition } =
                impression;
            let carried = carry.take(more)?;
            Ok(Decoded::Event(
                Self { impression_id, advertiser, cpc, logged, steady, partition, carried },
                ts,
            ))
        })
    }

    fn impression_id(&self) -> &Id {
        &self.impression_id
    }

    fn advertiser(&self) -> &Id {
        &self.advertiser
    }

    fn split(self) -> (Impression, Carried) {
        let Self { impression_id, advertiser, cpc, logged, steady, partition, carried } = self;
        (Impression { impression_id, advertiser, cpc, logged, steady, partition }, carried)
    }
}

impl Carry {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn paths(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|it| it.0.as_str())
    }

    /// Takes what an impression has at each of the paths.
    fn take(&self, fields: &[Option<JsonField<'_>>]) -> Result<Carried, String> {
        let (mut values, mut bytes) = (Vec::with_capacity(fields.len()), 0);
        for (&(_, hash), field) in self.0.iter().zip(fields) {
            let value = match *field {
                None | Some(JsonField::Json("null")) => continue,
                Some(JsonField::Whole(number)) => Value::Whole(number),
                Some(JsonField::Text(text)) => Value::of_text(text),
                Some(JsonField::Json(json)) => Value::of_json(json),
                Some(JsonField::Object) => return Err("an object is not read from columns".into()),
            };
            if let Some(JsonField::Text(text) | JsonField::Json(text)) = field {
                bytes += text.len();
            }
            values.push((hash, value));
        }
        match bytes {
            ..=MAX_BYTES => Ok(Carried(values.into())),
            _ => Err(format!("the carried fields have {bytes} bytes, over {MAX_BYTES}")),
        }
    }
}

impl Carried {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Value {
    fn of_text(text: &str) -> Self {
        Packed::new(text)
            .map_or_else(|| Self::Json(serde_json::json!(text).to_string()), Self::Text)
    }

    /// What a strict parser would refuse, such as half of a surrogate pair, becomes a string of its JSON. It must not
    /// make a charge unreadable.
    fn of_json(json: &str) -> Self {
        match serde_json::from_str(json) {
            Ok(serde_json::Value::String(text)) => Self::of_text(&text),
            // Outside strings these are only white space, and a row stays on one line.
            Ok(_) => Self::Json(json.replace(['\n', '\r'], "")),
            Err(_) => Self::of_text(json),
        }
    }

    /// A string as it is, and anything else as its JSON.
    fn to_text(&self) -> String {
        match self {
            Self::Text(text) => text.to_string(),
            Self::Whole(number) => number.to_string(),
            Self::Json(json) => serde_json::from_str(json).unwrap_or_else(|_| json.clone()),
        }
    }
}

/// Avro and Protobuf get a map of strings, in which Protobuf can have no null.
impl Serialize for Fields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for (name, hash) in self.carry.0.iter() {
            let value = self.carried.0.iter().find(|it| it.0 == *hash).map(|it| &it.1);
            match (value, self.format) {
                (None, OutputFormat::Protobuf) => {}
                (None, _) => map.serialize_entry(name, &())?,
                (Some(Value::Text(text)), _) => map.serialize_entry(name, text)?,
                (Some(Value::Whole(number)), OutputFormat::Json) => {
                    map.serialize_entry(name, number)?
                }
                (Some(Value::Json(json)), OutputFormat::Json) => {
                    let json: &RawValue = serde_json::from_str(json).expect("it was parsed before");
                    map.serialize_entry(name, json)?;
                }
                (Some(value), _) => map.serialize_entry(name, &value.to_text())?,
            }
        }
        map.end()
    }
}

impl FromStr for Carry {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut fields = Vec::<(String, NameHash)>::new();
        for path in text.split(',').map(str::trim).filter(|it| !it.is_empty()) {
            let hash = murmur2::murmur2(path.as_bytes(), HASH_SEED).to_le_bytes();
            match fields.iter().find(|it| it.1 == hash) {
                None => fields.push((path.parse::<Path>()?.to_string(), hash)),
                Some((same, _)) if same == path => {}
                Some((other, _)) => return Err(format!("{other} and {path} have the same hash")),
            }
        }
        match fields.len() {
            ..=MAX_FIELDS => Ok(Self(fields.into())),
            count => Err(format!("it names {count} fields, over {MAX_FIELDS}")),
        }
    }
}

impl fmt::Display for Carry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.paths()).join(","))
    }
}
