//! Finding each record's schema, for every reader of streams.
//!
//! Whether a record is binary follows from its own bytes and headers, and never from what a reader has met before:
//! a JSON object that has a field is JSON whatever id comes before it, so it waits for no registry.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tagline_batch::{Field, Headers, Unframed};

use crate::{
    Column, DecodeError, Decoder, Format, Framed, MessagePath, Projection, Reading, SchemaId,
    SchemaTexts, Scratch,
};

/// Beyond so many schemas, or so many types of record in one stream, all are forgotten and looked up afresh.
const MAX_KEPT: usize = 1024;
/// A zero and a schema's number.
const ID_BYTES: usize = 5;
/// An id and a byte order mark go before a key's JSON, so that it passes neither for text nor for a number of eight bytes.
const JSON_FRAME: &[u8] = b"\0\0\0\0\x01\xef\xbb\xbf";

/// The type of a stream's Protobuf values that have no frame. It is written `ID:MESSAGE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BareType {
    /// The schema's id.
    pub id: u32,
    /// The message's name.
    pub message: String,
}

impl fmt::Display for BareType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.id, self.message)
    }
}

impl FromStr for BareType {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once(':').and_then(|it| Some((it.0.parse().ok()?, it.1.into())));
        let (id, message) = parts.ok_or("give a schema's id and a message, as in 7:ads.Click")?;
        Ok(Self { id, message })
    }
}

/// What a reader has learned from the registry.
#[derive(Default)]
pub struct Schemas {
    known: BTreeMap<SchemaId, Result<Decoder, String>>,
    absent: BTreeSet<SchemaId>,
    absent_ranges: Vec<RangeInclusive<SchemaId>>,
    /// Unknown ids that have come before valid JSON. Later objects after them are not validated again.
    before_json: BTreeSet<SchemaId>,
}

impl Schemas {
    /// Takes the registry's answer to a [`Unread::Wants`].
    pub fn learn(&mut self, id: SchemaId, texts: Option<&SchemaTexts>) {
        match texts.map(SchemaTexts::decoder) {
            Some(compiled) => {
                self.before_json.remove(&id);
                self.known.insert(id, compiled.map_err(|it| it.0));
            }
            None => _ = self.absent.insert(id),
        }
    }

    /// Takes the answer that no id in this range has a schema. Garbage then costs few questions, whatever its ids.
    pub fn learn_absence(&mut self, ids: RangeInclusive<SchemaId>) {
        match ids.start() == ids.end() {
            true => _ = self.absent.insert(*ids.start()),
            false => self.absent_ranges.push(ids),
        }
    }

    /// Call this before reading records that may have been logged since the registry answered.
    #[inline]
    pub fn forget_absences(&mut self) {
        if !self.absent.is_empty() {
            self.absent.clear();
        }
        self.absent_ranges.clear();
        // At any other time, a reader that looks through its records again could lose what it has just learned.
        if self.known.len() >= MAX_KEPT {
            self.known.clear();
        }
    }

    fn decoder(&self, id: SchemaId) -> Result<&Decoder, Unread> {
        match self.known.get(&id) {
            Some(Ok(decoder)) => Ok(decoder),
            Some(Err(why)) => Err(Unread::Bad(format!("the schema {id} cannot be used: {why}"))),
            // Big-endian numbers begin like a frame with this id, which no schema has.
            None if id == SchemaId::Id(0)
                || self.absent.contains(&id)
                || self.absent_ranges.iter().any(|it| it.contains(&id)) =>
            {
                Err(Unread::Bad(format!("the schema {id} is not in the registry")))
            }
            None => Err(Unread::Wants(id)),
        }
    }

    /// Whether these bytes, which have this id, are JSON. A Protobuf string of 123 bytes begins like an object.
    #[inline]
    fn is_json(&mut self, id: SchemaId, bytes: &[u8]) -> bool {
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let [b'{', members @ .., b'}'] = bytes.trim_ascii() else { return false };
        if members.trim_ascii().is_empty() {
            // Two small numbers in Avro can be these bytes, so here the schema decides.
            return matches!(self.decoder(id), Err(Unread::Bad(_)));
        } else if self.before_json.contains(&id) {
            return true;
        }
        let is_valid = serde_json::from_slice::<IgnoredAny>(bytes).is_ok();
        let is_binary = |it: &Decoder| it.format() != Format::Json;
        if is_valid && self.before_json.len() < MAX_KEPT && !self.decoder(id).is_ok_and(is_binary) {
            self.before_json.insert(id);
        }
        is_valid
    }
}

/// Why a record was not read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unread {
    /// It can be, once the registry's answer about this schema has been [learned](Schemas::learn).
    Wants(SchemaId),
    /// It never can be.
    Bad(String),
}

/// Reads the values of one stream, or its keys.
pub struct RecordReader {
    header: &'static str,
    bare: Option<BareType>,
    columns: Option<Vec<Column>>,
    types: Vec<RecordType>,
    scratch: Scratch,
}

struct RecordType {
    id: SchemaId,
    /// None for the stream's bare type.
    named: Option<MessagePath>,
    message: MessagePath,
    decoder: Decoder,
    projection: Option<Projection>,
}

/// A key or a value that is Avro or Protobuf.
pub struct Binary<'a> {
    ty: &'a RecordType,
    payload: &'a [u8],
    scratch: &'a Scratch,
}

impl RecordReader {
    /// Reads these columns of values, or else all of their fields. Those without a frame are of the `bare` type, if there is one.
    pub fn of_values(bare: Option<BareType>, columns: Option<Vec<Column>>) -> Self {
        let (types, scratch) = Default::default();
        Self { header: Framed::VALUE_HEADER, bare, columns, types, scratch }
    }

    /// The same for keys.
    pub fn of_keys(columns: Option<Vec<Column>>) -> Self {
        Self { header: Framed::KEY_HEADER, ..Self::of_values(None, columns) }
    }

    /// Finds the schema of a key or a value. Gives none for one that is JSON, or that names no schema.
    #[inline(always)]
    pub fn identify<'a>(
        &'a mut self,
        schemas: &mut Schemas,
        bytes: &'a [u8],
        headers: Headers<'a>,
    ) -> Result<Option<Binary<'a>>, Unread> {
        if !matches!(bytes, [0 | 1, ..]) && headers.is_empty() && self.bare.is_none() {
            return Ok(None);
        }
        self.look_closely(schemas, bytes, headers)
    }

    fn look_closely<'a>(
        &'a mut self,
        schemas: &mut Schemas,
        bytes: &'a [u8],
        headers: Headers<'a>,
    ) -> Result<Option<Binary<'a>>, Unread> {
        let header = headers.filter(|it| it.0 == self.header).last().and_then(|it| it.1);
        let in_header = header.and_then(|it| Framed::from_header(it, bytes));
        let framed = in_header.or_else(|| Framed::parse(bytes));
        let bare = self.bare.as_ref().map(|it| SchemaId::Id(it.id));
        let Some(id) = framed.map(|it| it.schema).or(bare) else { return Ok(None) };
        let is_prefixed = framed.is_some() && in_header.is_none();
        // Readers of JSON pass over an id, but not over a guid.
        let json = if is_prefixed && bytes[0] == 0 { &bytes[ID_BYTES..] } else { bytes };
        if (framed.is_some() && schemas.is_json(id, json)) || (framed.is_none() && is_object(bytes))
        {
            return Ok(None);
        }
        let decoder = match self.types.iter().find(|it| it.id == id) {
            Some(met) => &met.decoder,
            None => schemas.decoder(id)?,
        };
        if decoder.format() == Format::Json && (json.len() < bytes.len() || !is_prefixed) {
            return Ok(None);
        }
        let opened =
            framed.map(|it| it.open(decoder.format())).transpose().map_err(|it| bad(id, it))?;
        let (named, payload) = opened.map_or((None, bytes), |it| (Some(it.0), it.1));
        let at = match self.types.iter().position(|it| it.id == id && it.named == named) {
            Some(at) => at,
            None => self.add_type(id, named, decoder.clone())?,
        };
        self.scratch.reset();
        Ok(Some(Binary { ty: &self.types[at], payload, scratch: &self.scratch }))
    }

    #[cold]
    fn add_type(
        &mut self,
        id: SchemaId,
        named: Option<MessagePath>,
        decoder: Decoder,
    ) -> Result<usize, Unread> {
        let message = named.clone().or_else(|| decoder.message_named(&self.bare.as_ref()?.message));
        let message = message.ok_or_else(|| bad(id, DecodeError::NoSuchMessage))?;
        let projection = self.columns.as_ref().map(|it| decoder.project(&message, it));
        let projection = projection.transpose().map_err(|it| bad(id, it))?;
        if self.types.len() >= MAX_KEPT {
            self.types.clear();
        }
        self.types.push(RecordType { id, named, message, decoder, projection });
        Ok(self.types.len() - 1)
    }

    /// A value as JSON, unless it is to be read as it is.
    pub fn value_as_json(
        &mut self,
        schemas: &mut Schemas,
        value: &[u8],
        headers: Headers<'_>,
    ) -> Result<Option<Vec<u8>>, Unread> {
        let Some(binary) = self.identify(schemas, value, headers)? else { return Ok(None) };
        let mut json = Vec::new();
        binary.to_json(&mut json).map_err(Unread::Bad)?;
        Ok(Some(json))
    }

    /// A key as JSON, behind a frame that [`Unframed`] removes. Keys may be any bytes, so one that its id does not
    /// explain is to be read as it is. It fails only for a schema that it wants.
    pub fn key_as_json(
        &mut self,
        schemas: &mut Schemas,
        key: &[u8],
        headers: Headers<'_>,
    ) -> Result<Option<Vec<u8>>, Unread> {
        let reading =
            if let Some([only]) = self.columns.as_deref() { only.reading } else { Reading::Plain };
        let Binary { ty, payload, .. } = match self.identify(schemas, key, headers) {
            Ok(Some(binary)) => binary,
            Ok(None) | Err(Unread::Bad(_)) => return Ok(None),
            Err(wish) => return Err(wish),
        };
        let mut json = JSON_FRAME.to_vec();
        let is_read =
            ty.projection.as_ref().is_some_and(|it| it.to_json(payload, &mut json).is_ok())
                || ty.decoder.to_json_as(reading, &ty.message, payload, &mut json).is_ok();
        Ok(is_read.then_some(json))
    }
}

impl<'a> Binary<'a> {
    /// Appends the reader's columns as an object, or else the whole record.
    pub fn to_json(&self, out: &mut Vec<u8>) -> Result<(), String> {
        let RecordType { id, message, decoder, projection, .. } = self.ty;
        let written = match projection {
            Some(projection) => projection.to_json(self.payload, out),
            None => decoder.to_json(message, self.payload, out),
        };
        written.map_err(|error| explain(*id, error))
    }

    /// See [`Projection::read`].
    ///
    /// # Panics
    /// If the reader has no columns, or more than there are fields.
    #[inline]
    pub fn read(&self, fields: &mut [Option<Field<'a>>]) -> Result<(), String> {
        let projection = self.ty.projection.as_ref().expect("the reader has columns");
        projection.read(self.payload, self.scratch, fields).map_err(|it| explain(self.ty.id, it))
    }
}

#[inline]
fn is_object(bytes: &[u8]) -> bool {
    let json = Unframed::new(bytes).whole;
    matches!(json.trim_ascii(), [b'{', .., b'}'])
        && serde_json::from_slice::<IgnoredAny>(json).is_ok()
}

#[cold]
fn explain(id: SchemaId, error: DecodeError) -> String {
    format!("{error} (schema {id})")
}

fn bad(id: SchemaId, error: DecodeError) -> Unread {
    Unread::Bad(explain(id, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLICK: &str =
        r#"syntax = "proto3"; message Other {} message Click { string id = 1; int64 CPC = 2; }"#;
    const ID: SchemaId = SchemaId::Id(7);

    fn read(
        reader: &mut RecordReader,
        schemas: &mut Schemas,
        value: &[u8],
    ) -> Result<Option<String>, Unread> {
        let json = reader.value_as_json(schemas, value, Headers::default())?;
        Ok(json.map(|it| String::from_utf8(it).unwrap()))
    }

    #[test]
    fn a_record_waits_for_its_schema_and_an_absence_is_not_remembered() {
        let columns = vec![Column::named("cpc").in_any_case()];
        let (mut reader, mut schemas) =
            (RecordReader::of_values(None, Some(columns)), Schemas::default());
        let value = b"\0\0\0\0\x07\x02\x02\x10\x05";
        assert_eq!(read(&mut reader, &mut schemas, value), Err(Unread::Wants(ID)));
        schemas.learn(ID, None);
        let reject = Unread::Bad("the schema 7 is not in the registry".into());
        assert_eq!(read(&mut reader, &mut schemas, value), Err(reject));
        schemas.forget_absences();
        assert_eq!(read(&mut reader, &mut schemas, value), Err(Unread::Wants(ID)));
        schemas.learn(ID, Some(&SchemaTexts::new(Format::Protobuf, CLICK)));
        assert_eq!(read(&mut reader, &mut schemas, value), Ok(Some(r#"{"cpc":5}"#.into())));
    }

    #[test]
    fn one_answer_covers_a_range_of_ids_until_there_are_new_records() {
        let mut schemas = Schemas::default();
        let is_wanted = |schemas: &Schemas| {
            [4, 5, 9, 10]
                .map(|it| matches!(schemas.decoder(SchemaId::Id(it)), Err(Unread::Wants(_))))
        };
        schemas.learn_absence(SchemaId::Id(5)..=SchemaId::Id(9));
        assert_eq!(is_wanted(&schemas), [true, false, false, true]);
        schemas.forget_absences();
        assert_eq!(is_wanted(&schemas), [true; 4]);
    }

    #[test]
    fn no_answer_is_forgotten_before_there_are_new_records() {
        let (mut schemas, ids) = (Schemas::default(), (1..3 * MAX_KEPT as u32).map(SchemaId::Id));
        let texts = SchemaTexts::new(Format::Avro, r#""int""#);
        ids.clone()
            .zip([None, Some(&texts)].into_iter().cycle())
            .for_each(|it| schemas.learn(it.0, it.1));
        assert!(ids.into_iter().all(|id| !matches!(schemas.decoder(id), Err(Unread::Wants(_)))));
    }

    #[test]
    fn a_json_object_needs_no_schema_and_a_lookalike_does() {
        let avro = r#"{"type":"record","name":"R","fields":[{"name":"n","type":"int"},{"name":"s","type":"string"}]}"#;
        let (mut reader, mut schemas) = (RecordReader::of_values(None, None), Schemas::default());
        let (json, lookalike) = (b"\0\0\0\0\x07 {\"n\":1}\n", b"\0\0\0\0\x07{\x02}");
        assert_eq!(read(&mut reader, &mut schemas, lookalike), Err(Unread::Wants(ID)));
        assert_eq!(read(&mut reader, &mut schemas, json), Ok(None));
        assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07{}"), Err(Unread::Wants(ID)));
        schemas.learn(ID, None);
        assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07{}"), Ok(None));
        schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, avro)));
        assert!(matches!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07{}"), Err(Unread::Bad(_))));
        assert_eq!(read(&mut reader, &mut schemas, json), Ok(None));
        assert_eq!(
            read(&mut reader, &mut schemas, lookalike),
            Ok(Some(r#"{"n":-62,"s":"}"}"#.into()))
        );
    }

    #[test]
    fn a_stream_of_bare_protobuf_may_also_have_json_and_frames() {
        let mut reader = RecordReader::of_values(Some("7:Click".parse().unwrap()), None);
        let mut schemas = Schemas::default();
        schemas.learn(ID, Some(&SchemaTexts::new(Format::Protobuf, CLICK)));
        let id = "}".repeat(123);
        let lookalike = format!("\n{{{id}");
        let expected = format!(r#"{{"id":"{id}","CPC":0}}"#);
        assert_eq!(read(&mut reader, &mut schemas, lookalike.as_bytes()), Ok(Some(expected)));
        assert_eq!(read(&mut reader, &mut schemas, b"\n{\"id\":\"a\"}"), Ok(None));
        assert_eq!(read(&mut reader, &mut schemas, b"\0\0\0\0\x07\0"), Ok(Some("{}".into())));
    }

    #[test]
    fn a_key_that_its_id_does_not_explain_stays_as_it_is() {
        let (mut reader, mut schemas) =
            (RecordReader::of_keys(Some(vec![Column::named("id")])), Schemas::default());
        schemas.learn(ID, Some(&SchemaTexts::new(Format::Avro, r#""string""#)));
        let mut read = |key: &[u8]| reader.key_as_json(&mut schemas, key, Headers::default());
        assert_eq!(Unframed::new(&read(b"\0\0\0\0\x07\x02a").unwrap().unwrap()).json(), br#""a""#);
        assert_eq!([read(b"\0\0\0\0\x07\x7f"), read(&9_u64.to_be_bytes())], [Ok(None), Ok(None)]);
    }
}
