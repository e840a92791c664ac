//! Finding each record's schema, for every reader of streams.
//!
//! Whether a record is binary follows from its own bytes and headers and from its schema, and never from the records
//! before it. A JSON object that begins with its brace and has a field is JSON whatever id comes before it, so it waits
//! for no registry.

use std::fmt;
use std::str::FromStr;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tagline_batch::{Field, Headers};

use crate::known::MAX_KEPT;
use crate::{
    Column, DecodeError, Decoder, Format, Framed, MessagePath, Projection, Reading, SchemaId,
    Schemas, Scratch,
};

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
        let framed = self.frame_of(bytes, headers);
        let bare = self.bare.as_ref().map(|it| SchemaId::Id(it.id));
        let Some(id) = framed.map(|it| it.schema).or(bare) else { return Ok(None) };
        let is_prefixed = framed.is_some_and(|it| it.is_prefix());
        // Readers of JSON pass over an id, but not over a guid.
        let json = if is_prefixed && bytes[0] == 0 { &bytes[ID_BYTES..] } else { bytes };
        let is_read_as_json = json.len() < bytes.len() || !is_prefixed;
        let object = Object::in_bytes(json);
        if object == Some(Object::Plain) || object == Some(Object::Empty) && framed.is_none() {
            return Ok(None);
        }
        let met = self.types.iter().find(|it| it.id == id);
        let decoder = match met.map_or_else(|| schemas.decoder(id), |it| Ok(&it.decoder)) {
            Err(Unread::Bad(_)) if object.is_some() => return Ok(None),
            Err(wish @ Unread::Wants(_)) => {
                let starts_key = self.header == Framed::KEY_HEADER && is_prefixed;
                let may_be_number = starts_key && bytes.len() == size_of::<i64>();
                if may_be_number && schemas.ids_of_numbers.iter().any(|it| it.contains(&id)) {
                    return Ok(None);
                }
                schemas.guess = (starts_key && !is_read_as_json).then_some(id);
                schemas.number = may_be_number.then_some(id);
                return Err(wish);
            }
            decoder => decoder?,
        };
        if decoder.format() == Format::Json && is_read_as_json {
            return Ok(None);
        }
        let opened = framed.map(|it| it.open(decoder.format())).transpose();
        let opened = opened.map(|it| it.map_or((None, bytes), |it| (Some(it.0), it.1)));
        if object == Some(Object::AfterSpace)
            && !opened.as_ref().is_ok_and(|it| self.decodes(decoder, it))
        {
            return Ok(None);
        }
        let (named, payload) = opened.map_err(|it| bad(id, it))?;
        let at = match self.types.iter().position(|it| it.id == id && it.named == named) {
            Some(at) => at,
            None => self.add_type(id, named, decoder.clone())?,
        };
        self.scratch.reset();
        Ok(Some(Binary { ty: &self.types[at], payload, scratch: &self.scratch }))
    }

    #[inline]
    fn frame_of<'a>(&self, bytes: &'a [u8], headers: Headers<'a>) -> Option<Framed<'a>> {
        let header = headers.filter(|it| it.0 == self.header).last().and_then(|it| it.1);
        header.and_then(|it| Framed::from_header(it, bytes)).or_else(|| Framed::parse(bytes))
    }

    fn message(&self, decoder: &Decoder, named: Option<MessagePath>) -> Option<MessagePath> {
        named.or_else(|| decoder.message_named(&self.bare.as_ref()?.message))
    }

    /// Whether all of a record can be read, whichever columns the reader wants.
    #[cold]
    fn decodes(&self, decoder: &Decoder, (named, payload): &(Option<MessagePath>, &[u8])) -> bool {
        let message = self.message(decoder, named.clone());
        message.is_some_and(|it| decoder.to_json(&it, payload, &mut Vec::new()).is_ok())
    }

    #[cold]
    fn add_type(
        &mut self,
        id: SchemaId,
        named: Option<MessagePath>,
        decoder: Decoder,
    ) -> Result<usize, Unread> {
        let message = self.message(&decoder, named.clone());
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

    /// A key as JSON, behind a frame that [`Unframed`](tagline_batch::Unframed) removes. Keys may be any bytes, so one that its id does not
    /// explain is to be read as it is. It fails only for a schema that it wants.
    pub fn key_as_json(
        &mut self,
        schemas: &mut Schemas,
        key: &[u8],
        headers: Headers<'_>,
    ) -> Result<Option<Vec<u8>>, Unread> {
        let only = self.columns.as_deref().filter(|it| it.len() == 1).map(|it| &it[0].reading);
        let (reading, framed) = (only.cloned().unwrap_or_default(), self.frame_of(key, headers));
        let Binary { ty, payload, .. } = match self.identify(schemas, key, headers) {
            Ok(Some(binary)) => binary,
            Ok(None) if reading != Reading::Bytes => {
                return Ok(framed.and_then(|it| json_scalar(schemas, it)));
            }
            Ok(None) | Err(Unread::Bad(_)) => return Ok(None),
            Err(wish) => return Err(wish),
        };
        let mut json = JSON_FRAME.to_vec();
        let is_read =
            ty.projection.as_ref().is_some_and(|it| it.to_json(payload, &mut json).is_ok())
                || ty.decoder.to_json_as(&reading, &ty.message, payload, &mut json).is_ok();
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

/// Bytes that are a valid JSON object.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Object {
    Plain,
    /// Two small numbers in Avro can be these bytes.
    Empty,
    /// The length of a string that holds JSON can be a byte of white space.
    AfterSpace,
}

impl Object {
    #[inline]
    fn in_bytes(bytes: &[u8]) -> Option<Self> {
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let [b'{', members @ .., b'}'] = bytes.trim_ascii() else { return None };
        serde_json::from_slice::<IgnoredAny>(bytes).ok()?;
        Some(match bytes[0] {
            b'{' if members.trim_ascii().is_empty() => Self::Empty,
            b'{' => Self::Plain,
            _ => Self::AfterSpace,
        })
    }
}

/// A key that is JSON by its schema, and no object. Its bytes alone may also be a binary number.
fn json_scalar(schemas: &Schemas, key: Framed<'_>) -> Option<Vec<u8>> {
    let (_, json) = key.open(Format::Json).ok()?;
    let is_scalar = schemas.decoder(key.schema).is_ok_and(|it| it.format() == Format::Json)
        && Object::in_bytes(json).is_none()
        && serde_json::from_slice::<IgnoredAny>(json).is_ok();
    is_scalar.then(|| [JSON_FRAME, json].concat())
}

#[cold]
fn explain(id: SchemaId, error: DecodeError) -> String {
    format!("{error} (schema {id})")
}

fn bad(id: SchemaId, error: DecodeError) -> Unread {
    Unread::Bad(explain(id, error))
}
