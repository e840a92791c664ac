//! Reading postcard's bytes, with a number of up to 56 bits in one load.

use postcard::{Error, Result};
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use super::as_text;

/// The bytes that are left.
pub(super) struct Reader<'de>(pub &'de [u8]);

/// The number at the start of `bytes`, if it has at most eight, and how many it has.
#[inline]
fn long_varint(bytes: &[u8]) -> (u64, u32) {
    let word = bytes.first_chunk().map_or_else(|| word_of_few(bytes), |&it| u64::from_le_bytes(it));
    let ends = !word & 0x8080_8080_8080_8080;
    // Each step joins neighbouring groups of bits.
    let word = word & (ends ^ ends.wrapping_sub(1));
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    (word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4, ends.trailing_zeros() / 8 + 1)
}

#[inline(never)]
fn word_of_few(bytes: &[u8]) -> u64 {
    let Some((&low, &high)) = bytes.first_chunk().zip(bytes.last_chunk()) else {
        return bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    };
    u64::from(u32::from_le_bytes(low))
        | u64::from(u32::from_le_bytes(high)) << (8 * (bytes.len() - 4))
}

impl<'de> Reader<'de> {
    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Error::DeserializeUnexpectedEnd)?;
        self.0 = rest;
        Ok(*array)
    }

    /// A number of at most so many bits.
    #[inline(always)]
    fn varint<const BITS: u32>(&mut self) -> Result<u64> {
        let (number, len) = match *self.0 {
            [number @ ..0x80, ..] => (number.into(), 1),
            _ => long_varint(self.0),
        };
        let Some(rest) = self.0.get(len as usize..).filter(|_| len <= 8.min(BITS / 7)) else {
            return self.wide_varint(BITS).map(|number| number as u64);
        };
        self.0 = rest;
        Ok(number)
    }

    #[inline(never)]
    fn wide_varint(&mut self, bits: u32) -> Result<u128> {
        let mut number = 0;
        for shift in (0..bits).step_by(7) {
            let [byte] = self.array()?;
            number |= u128::from(byte & 0x7f) << shift;
            if byte >> (bits - shift).min(7) == 0 {
                return Ok(number);
            }
        }
        Err(Error::DeserializeBadVarint)
    }

    #[inline(always)]
    fn signed<const BITS: u32>(&mut self) -> Result<i64> {
        self.varint::<BITS>().map(|it| (it >> 1) as i64 ^ -((it & 1) as i64))
    }

    fn wide_signed(&mut self) -> Result<i128> {
        self.wide_varint(128).map(|it| (it >> 1) as i128 ^ -((it & 1) as i128))
    }

    #[inline(always)]
    fn length(&mut self) -> Result<usize> {
        self.varint::<{ usize::BITS }>().map(|len| len as usize)
    }

    #[inline(always)]
    fn flag(&mut self, error: Error) -> Result<bool> {
        let [byte @ (0 | 1)] = self.array()? else { return Err(error) };
        Ok(byte == 1)
    }

    #[inline(always)]
    fn bytes(&mut self) -> Result<&'de [u8]> {
        let len = self.length()?;
        self.0.split_off(..len).ok_or(Error::DeserializeUnexpectedEnd)
    }

    #[inline]
    fn text(&mut self) -> Result<&'de str> {
        as_text(self.bytes()?).ok_or(Error::DeserializeBadUtf8)
    }

    fn character(&mut self) -> Result<char> {
        as_text(self.bytes()?).and_then(|text| text.parse().ok()).ok_or(Error::DeserializeBadChar)
    }
}

/// Methods that each give their visitor what follows the arrow.
macro_rules! values {
    ($reader:ident; $($method:ident $visit:ident => $value:expr,)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            let $reader = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    values! {
        reader;
        deserialize_bool visit_bool => reader.flag(Error::DeserializeBadBool)?,
        deserialize_u8 visit_u8 => u8::from_le_bytes(reader.array()?),
        deserialize_i8 visit_i8 => i8::from_le_bytes(reader.array()?),
        deserialize_u16 visit_u16 => reader.varint::<16>()? as u16,
        deserialize_u32 visit_u32 => reader.varint::<32>()? as u32,
        deserialize_u64 visit_u64 => reader.varint::<64>()?,
        deserialize_u128 visit_u128 => reader.wide_varint(128)?,
        deserialize_i16 visit_i16 => reader.signed::<16>()? as i16,
        deserialize_i32 visit_i32 => reader.signed::<32>()? as i32,
        deserialize_i64 visit_i64 => reader.signed::<64>()?,
        deserialize_i128 visit_i128 => reader.wide_signed()?,
        deserialize_f32 visit_f32 => f32::from_le_bytes(reader.array()?),
        deserialize_f64 visit_f64 => f64::from_le_bytes(reader.array()?),
        deserialize_char visit_char => reader.character()?,
        deserialize_str visit_borrowed_str => reader.text()?,
        deserialize_string visit_borrowed_str => reader.text()?,
        deserialize_bytes visit_borrowed_bytes => reader.bytes()?,
        deserialize_byte_buf visit_borrowed_bytes => reader.bytes()?,
        deserialize_seq visit_seq => Parts { left: reader.length()?, reader },
        deserialize_map visit_map => Parts { left: reader.length()?, reader },
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::WontImplement)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::WontImplement)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::WontImplement)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.flag(Error::DeserializeBadOption)? {
            true => visitor.visit_some(self),
            false => visitor.visit_none(),
        }
    }

    #[inline]
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Parts { left: len, reader: self })
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index = self.varint::<32>()? as u32;
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Error;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

/// The items of a list, or the entries of a map.
struct Parts<'a, 'de> {
    left: usize,
    reader: &'a mut Reader<'de>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    /// A damaged length must not make its reader allocate.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left).filter(|&left| left <= self.reader.0.len())
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.reader)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self)
    }
}
