//! Rows as bytes, which is how they are shuffled and kept.
//!
//! The engine copies, hashes and reads back all that it stores. For bytes each of those is one quick pass, where a
//! vector of values takes a branch for each value and an allocation for each long text. This is a stored format.
//!
//! ```text
//! row   = value*
//! value = NULL | FALSE | TRUE | INTEGER, varint | DECIMAL, varint, varint | DOUBLE, 8 bytes | TEXT, varint, bytes
//! ```

use std::fmt;

use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{Double, Row, Value};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INTEGER: u8 = 3;
const DECIMAL: u8 = 4;
const DOUBLE: u8 = 5;
const TEXT: u8 = 6;

/// Two are equal if their values are. Their order is not that of their values.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PackedRow(SmallVec<[u8; 40]>);

impl PackedRow {
    #[inline]
    pub fn new(values: &[Value]) -> Self {
        let mut row = Self::default();
        for (at, value) in values.iter().enumerate() {
            if let Value::Text(text) = value
                && row.0.len() + text.len() + 2 > row.0.capacity()
            {
                row.0.reserve_exact(super::text_bytes(&values[at..]) + 8 * (values.len() - at));
            }
            row.push(value);
        }
        row
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// A row of one text.
    pub fn of_text(text: &str) -> Self {
        let mut row = Self::default();
        row.push_text(text);
        row
    }

    #[inline]
    pub fn push(&mut self, value: &Value) {
        match *value {
            Value::Null => self.0.push(NULL),
            Value::Boolean(value) => self.0.push(if value { TRUE } else { FALSE }),
            Value::Integer(value) => {
                self.0.push(INTEGER);
                self.push_varint((value << 1 ^ value >> 63) as u64);
            }
            Value::Decimal(digits) => {
                let unsigned = (digits << 1 ^ digits >> 127) as u128;
                self.0.push(DECIMAL);
                self.push_varint(unsigned as u64);
                self.push_varint((unsigned >> 64) as u64);
            }
            Value::Double(Double(value)) => {
                self.0.push(DOUBLE);
                self.0.extend_from_slice(&value.to_le_bytes());
            }
            Value::Text(ref text) => self.push_text(text),
        }
    }

    fn push_text(&mut self, text: &str) {
        self.0.push(TEXT);
        self.push_varint(text.len() as u64);
        self.0.extend_from_slice(text.as_bytes());
    }

    #[inline]
    fn push_varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Adds its values to a row.
    #[inline]
    pub fn unpack_into(&self, row: &mut Row) {
        self.values().for_each(|value| row.push(value));
    }

    /// Its values, in a row with room for so many.
    pub fn unpack(&self, capacity: usize) -> Row {
        let mut row = Row::with_capacity(capacity);
        self.unpack_into(&mut row);
        row
    }

    /// The value of one column.
    pub fn get(&self, column: usize) -> Value {
        self.values_from(column).next().expect("the row has that column")
    }

    /// The values of this column and those after it.
    #[inline]
    pub fn values_from(&self, column: usize) -> Values<'_> {
        let mut values = self.values();
        for _ in 0..column {
            values.pass();
        }
        values
    }

    #[inline]
    pub fn values(&self) -> Values<'_> {
        Values(&self.0)
    }
}

pub(crate) struct Values<'a>(&'a [u8]);

impl<'a> Values<'a> {
    #[inline]
    fn take_varint(&mut self) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f).wrapping_shl(shift);
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
    }

    #[inline]
    fn pass(&mut self) -> Option<()> {
        let bytes = match *self.0.split_off_first()? {
            INTEGER => self.take_varint().and(Some(0))?,
            DECIMAL => self.take_varint().and(self.take_varint()).and(Some(0))?,
            DOUBLE => 8,
            TEXT => self.take_varint()? as usize,
            _ => 0,
        };
        self.0.split_off(..bytes).map(drop)
    }

    /// Takes the next value if it is text.
    #[inline]
    fn next_text(&mut self) -> Option<&'a [u8]> {
        self.0 = self.0.strip_prefix(&[TEXT])?;
        let length = self.take_varint()? as usize;
        self.0.split_off(..length)
    }
}

fn as_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("it was packed from text")
}

impl Iterator for Values<'_> {
    type Item = Value;

    #[inline(always)]
    fn next(&mut self) -> Option<Value> {
        if let Some(text) = self.next_text() {
            return Some(Value::text(as_text(text)));
        }
        Some(match *self.0.split_off_first()? {
            NULL => Value::Null,
            INTEGER => {
                self.take_varint().map(|it| Value::Integer((it >> 1) as i64 ^ -(it as i64 & 1)))?
            }
            DECIMAL => {
                let unsigned =
                    u128::from(self.take_varint()?) | u128::from(self.take_varint()?) << 64;
                Value::Decimal((unsigned >> 1) as i128 ^ -(unsigned as i128 & 1))
            }
            DOUBLE => {
                Value::Double(Double(f64::from_le_bytes(self.0.split_off(..8)?.try_into().ok()?)))
            }
            tag => Value::Boolean(tag == TRUE),
        })
    }
}

impl Clone for PackedRow {
    /// A `SmallVec` would clone each byte by itself.
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for PackedRow {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_seq(self.values()),
            false => serializer.serialize_bytes(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for PackedRow {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Bytes;

        impl Visitor<'_> for Bytes {
            type Value = PackedRow;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a packed row")
            }

            #[inline]
            fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<PackedRow, E> {
                Ok(PackedRow(SmallVec::from_slice(bytes)))
            }
        }

        match deserializer.is_human_readable() {
            true => Row::deserialize(deserializer).map(|row| Self::new(&row)),
            false => deserializer.deserialize_bytes(Bytes),
        }
    }
}

/// The values by which rows are brought together. Its text decides its task, so that must never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct GroupKey(pub PackedRow);

impl GroupKey {
    pub fn has_null(&self) -> bool {
        self.0.values().any(|it| it.is_null())
    }

    #[inline]
    pub fn new(values: &[Value]) -> Self {
        Self(PackedRow::new(values))
    }
}

impl fmt::Display for GroupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut values = self.0.values();
        loop {
            match values.next_text().ok_or_else(|| values.next()) {
                Ok(text) => f.write_str(as_text(text)),
                Err(Some(Value::Null)) => f.write_str("null"),
                Err(Some(Value::Boolean(value))) => value.fmt(f),
                Err(Some(Value::Integer(value))) => f.write_str(itoa::Buffer::new().format(value)),
                Err(Some(Value::Decimal(value))) => value.fmt(f),
                Err(Some(Value::Double(value))) => value.0.to_bits().fmt(f),
                Err(Some(Value::Text(_)) | None) => Ok(()),
            }?;
            if values.0.is_empty() {
                return Ok(());
            }
            f.write_str(",")?;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_packed_row_gives_back_its_values() {
        let mut rng = SmallRng::seed_from_u64(1);
        for width in (0..6).cycle().take(10_000) {
            let row = Row::from_iter((0..width).map(|_| match rng.random_range(0..6) {
                0 => Value::Null,
                1 => Value::Boolean(rng.random()),
                2 => Value::Integer(rng.random::<i64>() >> rng.random_range(0..64)),
                3 => Value::Decimal(rng.random::<i128>() >> rng.random_range(0..128)),
                4 => Value::Double(Double(rng.random_range(-1e9..1e9))),
                _ => Value::text("é\u{6}".repeat(rng.random_range(0..70))),
            }));
            let packed = PackedRow::new(&row);
            assert_eq!(packed.unpack(0), row);
            assert_eq!(Row::from_iter((0..width).map(|at| packed.get(at))), row);
        }
        let key =
            GroupKey::new(&[Value::text(""), Value::Integer(-7), Value::Null, Value::text("a")]);
        assert_eq!(key.to_string(), ",-7,null,a");
    }
}
