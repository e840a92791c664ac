//! How Confluent's serializers name a record's schema, before its value or in a header.
//!
//! ```text
//! frame   = (0, id: u32 | 1, guid: 16 bytes), [indexes]
//! indexes = count, index * count      only for Protobuf, as zigzag varints; a count of 0 means the first message
//! ```

use smallvec::SmallVec;
use tagline_batch::varint;

use crate::{DecodeError, Format, MAX_DEPTH};

/// A schema's name in its registry.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum SchemaId {
    /// Its number.
    Id(u32),
    /// A digest of its text, which serializers use in headers.
    Guid([u8; 16]),
}

impl SchemaId {
    /// All that there can be.
    pub const GUIDS: std::ops::RangeInclusive<Self> =
        Self::Guid([0; 16])..=Self::Guid([u8::MAX; 16]);

    /// A sentence for an operator whose tasks wait for this schema.
    pub fn how_to_give_up(self) -> String {
        format!(
            "To have its records rejected instead, run `tagline settings --give-up-schema {self}`"
        )
    }
}

impl std::str::FromStr for SchemaId {
    type Err = uuid::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let guid = |_| uuid::Uuid::try_parse(text).map(|it| Self::Guid(it.into_bytes()));
        text.parse().map(Self::Id).or_else(guid)
    }
}

impl std::fmt::Display for SchemaId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::Id(id) => id.fmt(f),
            Self::Guid(guid) => uuid::Uuid::from_bytes(guid).fmt(f),
        }
    }
}

/// One of a Protobuf file's messages, by its index in the file and in each message around it.
/// The default is the file's first, and is the only one that other formats have.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessagePath(SmallVec<[u32; 4]>);

impl MessagePath {
    /// From the outermost index to the innermost.
    pub fn new(indexes: &[u32]) -> Self {
        Self(if indexes == [0] { SmallVec::new() } else { indexes.into() })
    }

    /// The inverse of [`MessagePath::new`].
    pub fn indexes(&self) -> &[u32] {
        if self.0.is_empty() { &[0] } else { &self.0 }
    }
}

/// A key or a value, with the name of its schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Framed<'a> {
    /// Its schema.
    pub schema: SchemaId,
    after_id: &'a [u8],
    /// The payload, if the frame is in a header.
    apart: Option<&'a [u8]>,
}

impl<'a> Framed<'a> {
    /// The header that may have a value's frame.
    pub const VALUE_HEADER: &'static str = "__value_schema_id";
    /// The header that may have a key's frame.
    pub const KEY_HEADER: &'static str = "__key_schema_id";

    /// Reads the frame at the start of a key or a value. No JSON text and no bare Protobuf begins like one.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (schema, after_id) = match bytes.split_first()? {
            (0, rest) => rest
                .split_first_chunk()
                .map(|it| (SchemaId::Id(u32::from_be_bytes(*it.0)), it.1))?,
            (1, rest) => rest.split_first_chunk().map(|it| (SchemaId::Guid(*it.0), it.1))?,
            _ => return None,
        };
        Some(Self { schema, after_id, apart: None })
    }

    /// Reads the frame in a header, which belongs to this key or value.
    pub fn from_header(header: &'a [u8], payload: &'a [u8]) -> Option<Self> {
        Some(Self { apart: Some(payload), ..Self::parse(header)? })
    }

    pub(crate) fn is_prefix(self) -> bool {
        self.apart.is_none()
    }

    /// The type of the record and its bytes, given the format of its schema.
    #[inline]
    pub fn open(self, format: Format) -> Result<(MessagePath, &'a [u8]), DecodeError> {
        let (mut rest, mut indexes) = (self.after_id, SmallVec::<[u32; 4]>::new());
        if format == Format::Protobuf {
            let mut next = || varint::take_i32(&mut rest).and_then(|it| u32::try_from(it).ok());
            let count = next().filter(|&it| it <= MAX_DEPTH.into());
            for _ in 0..count.ok_or(DecodeError::NoSuchMessage)? {
                indexes.push(next().ok_or(DecodeError::NoSuchMessage)?);
            }
        }
        Ok((MessagePath::new(&indexes), self.apart.unwrap_or(rest)))
    }
}
