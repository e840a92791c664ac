//! What the formats have in common: a record is a tree of values that are read in place, one level at a time.

use std::cell::Cell;

use bumpalo::Bump;
pub(crate) use tagline_batch::time::{Time, TimeKind, Unit};

use crate::{DecodeError, MAX_DEPTH, MAX_JSON_BYTES, MessagePath};

/// A record may have this many values, and so many more for each byte. Some take no bytes,
/// and a nested one is passed over once for each level around it.
const FREE_VALUES: usize = 1 << 16;
const VALUES_PER_BYTE: usize = 32;
/// The same for its JSON, in which each value has the name of its field.
const FREE_JSON_BYTES: usize = 4 << 20;
const JSON_BYTES_PER_BYTE: usize = 4096;

/// The index of a type in a compiled schema.
pub type TypeId = u32;
/// In a table of picks, a field that is not wanted.
pub(crate) const UNWANTED: u32 = u32::MAX;

pub(crate) type Result<T, E = DecodeError> = std::result::Result<T, E>;

/// Memory for the values that are not in a record as they are read. It is allocated only when needed.
#[derive(Debug, Default)]
pub struct Scratch(pub(crate) Bump);

impl Scratch {
    /// Frees what earlier records have used. Call it between records.
    #[inline]
    pub fn reset(&mut self) {
        self.0.reset();
    }
}

/// What reading one record has to hand.
pub(crate) struct Pass<'a> {
    pub arena: &'a Bump,
    values_left: Cell<usize>,
    /// How much more JSON its fields may become.
    pub json_bytes_left: Cell<usize>,
}

impl<'a> Pass<'a> {
    #[inline]
    pub fn new(payload: &[u8], scratch: &'a Scratch) -> Self {
        let values = FREE_VALUES + VALUES_PER_BYTE * payload.len();
        let json_bytes = MAX_JSON_BYTES.min(FREE_JSON_BYTES + JSON_BYTES_PER_BYTE * payload.len());
        Self { arena: &scratch.0, values_left: values.into(), json_bytes_left: json_bytes.into() }
    }

    /// Accounts for values that are about to be read, so that no record takes long for its size.
    #[inline]
    pub fn count(&self, values: usize) -> Result<()> {
        let left = self.values_left.get().checked_sub(values);
        left.map(|it| self.values_left.set(it)).ok_or(DecodeError::TooManyValues)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Value<'a> {
    Null,
    Bool(bool),
    Signed(i64),
    Unsigned(u64),
    Float(f32),
    Double(f64),
    /// It is checked to be UTF-8 only when it is used.
    Text(&'a [u8]),
    /// A Protobuf enum's name and number.
    Symbol(&'a str, i32),
    Bytes(&'a [u8]),
    Uuid(&'a [u8]),
    /// The unscaled number and the scale.
    Decimal(&'a [u8], i64),
    Time(Time),
    /// A number that only its name in Kafka Connect makes a time.
    ConnectsTime(Time),
    /// The text of a JSON value other than an object or an array.
    Json(&'a str),
    Nested(Nested<'a>),
}

/// A record, message, map or array, whose members have not been read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Nested<'a> {
    pub ty: TypeId,
    pub bytes: &'a [u8],
    pub is_array: bool,
    /// Its members' depth.
    pub depth: u8,
}

/// The depth of the members of a value at this one.
#[inline]
pub(crate) fn deeper(depth: u8) -> Result<u8> {
    if depth < MAX_DEPTH { Ok(depth + 1) } else { Err(DecodeError::TooDeep) }
}

#[inline]
pub(crate) fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).or(Err(DecodeError::NotUtf8))
}

#[inline]
pub(crate) fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N]> {
    let array;
    (array, *input) = input.split_first_chunk().ok_or(DecodeError::Malformed)?;
    Ok(*array)
}

/// Which member a value is.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Key<'a> {
    /// What the table of picks has for its field.
    Picked(u32),
    Name(&'a str),
    Index(usize),
}

/// The wanted fields of one type.
#[derive(Debug)]
pub(crate) struct Picks {
    pub ty: TypeId,
    /// For each field, its number among the wanted, or [`UNWANTED`].
    pub by_field: Box<[u32]>,
    /// The inverse. A name that the type lacks has an index past its fields.
    pub by_pick: Box<[u32]>,
}

/// A compiled schema.
pub(crate) trait Layout {
    /// The type of a record with this path.
    fn root_type(&self, message: &MessagePath) -> Option<TypeId>;

    fn root<'a>(&'a self, ty: TypeId, payload: &'a [u8], pass: &Pass<'a>) -> Result<Value<'a>>;

    /// If a value of this type has fixed fields unless it is null: the type that [`Nested`] then names, and each
    /// field's name and type.
    fn fields(&self, ty: TypeId) -> Option<(TypeId, Vec<(&str, TypeId)>)>;

    /// Visits the members in order. With `picks`, which must be for this type, it visits only those.
    fn members<'a>(
        &'a self,
        of: Nested<'a>,
        picks: Option<&Picks>,
        pass: &Pass<'a>,
        visit: impl FnMut(Key<'a>, Value<'a>) -> Result<()>,
    ) -> Result<()>;

    /// Whether it is a record of a decimal's scale and then its unscaled number.
    fn is_scaled_decimal(&self, _: TypeId) -> bool {
        false
    }

    /// The value's own bytes, if those are JSON.
    fn as_json<'a>(&self, _: Nested<'a>) -> Option<&'a [u8]> {
        None
    }
}
