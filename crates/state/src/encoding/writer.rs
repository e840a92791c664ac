//! Writing postcard's bytes, with a number of up to 56 bits in one store.

use std::fmt::Display;

use postcard::{Error, Result};
use serde::ser::{self, Serialize, Serializer};

pub(super) struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    fn varint(self, number: u64) -> Self {
        match number {
            ..0x80 => self.0.push(number as u8),
            0x80..0x4000 => self.0.extend_from_slice(&[number as u8 | 0x80, (number >> 7) as u8]),
            _ => put_long_varint(self.0, number),
        }
        self
    }

    #[inline(always)]
    fn byte(self, byte: u8) -> Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn bytes(self, bytes: &[u8]) -> Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }
}

#[inline(never)]
fn put_long_varint(out: &mut Vec<u8>, number: u64) {
    if number >> 56 != 0 || out.capacity() - out.len() < 8 {
        return put_wide_varint(out, number.into());
    }
    // Each step splits the groups of bits in two, until each byte has seven.
    let word = number & 0x0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let (last, start) = ((word | 1).ilog2() as usize / 8, out.len());
    let continued = 0x8080_8080_8080_8080 & ((1 << (8 * last)) - 1);
    out.extend_from_slice(&(word | continued).to_le_bytes());
    out.truncate(start + last + 1);
}

#[inline(never)]
fn put_wide_varint(out: &mut Vec<u8>, mut number: u128) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Methods that each take one value, and do with it what follows the arrow.
macro_rules! values {
    ($writer:ident, $value:ident; $($method:ident $type:ty => $write:expr,)*) => {$(
        #[inline(always)]
        fn $method(self, $value: $type) -> Result<()> {
            let $writer = self;
            $write
        }
    )*};
}

impl Serializer for Writer<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    values! {
        writer, value;
        serialize_bool bool => writer.byte(value.into()),
        serialize_u8 u8 => writer.byte(value),
        serialize_i8 i8 => writer.byte(value as u8),
        serialize_u16 u16 => writer.serialize_u64(value.into()),
        serialize_u32 u32 => writer.serialize_u64(value.into()),
        serialize_u64 u64 => writer.varint(value).serialize_unit(),
        serialize_i16 i16 => writer.serialize_i64(value.into()),
        serialize_i32 i32 => writer.serialize_i64(value.into()),
        serialize_i64 i64 => writer.serialize_u64((value << 1 ^ value >> 63) as u64),
        serialize_i128 i128 => writer.serialize_u128((value << 1 ^ value >> 127) as u128),
        serialize_f32 f32 => writer.bytes(&value.to_le_bytes()),
        serialize_f64 f64 => writer.bytes(&value.to_le_bytes()),
        serialize_char char => writer.serialize_str(value.encode_utf8(&mut [0; 4])),
        serialize_str &str => writer.serialize_bytes(value.as_bytes()),
        serialize_bytes &[u8] => writer.varint(value.len() as u64).bytes(value),
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_u128(self, value: u128) -> Result<()> {
        put_wide_varint(self.0, value);
        Ok(())
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<()> {
        let mut text = String::new();
        std::fmt::write(&mut text, format_args!("{value}")).or(Err(Error::CollectStrError))?;
        self.serialize_str(&text)
    }

    #[inline]
    fn serialize_none(self) -> Result<()> {
        self.byte(0)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self.varint(1))
    }

    #[inline]
    fn serialize_unit(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Result<()> {
        self.serialize_u32(index)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Result<()> {
        value.serialize(self.varint(index.into()))
    }

    #[inline]
    fn serialize_seq(self, len: Option<usize>) -> Result<Self> {
        Ok(self.varint(len.ok_or(Error::SerializeSeqLengthUnknown)? as u64))
    }

    #[inline]
    fn serialize_map(self, len: Option<usize>) -> Result<Self> {
        self.serialize_seq(len)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self> {
        Ok(self.varint(index.into()))
    }

    #[inline]
    fn serialize_struct_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self> {
        Ok(self.varint(index.into()))
    }
}

/// The parts of any compound simply follow each other.
macro_rules! compounds {
    ($($compound:ident $($method:ident($($name:ty)?))+,)*) => {$(
        impl ser::$compound for Writer<'_> {
            type Ok = ();
            type Error = Error;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result<()> {
                    part.serialize(Writer(self.0))
                }
            )+

            #[inline]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq serialize_element(),
    SerializeTuple serialize_element(),
    SerializeTupleStruct serialize_field(),
    SerializeTupleVariant serialize_field(),
    SerializeMap serialize_key() serialize_value(),
    SerializeStruct serialize_field(&str),
    SerializeStructVariant serialize_field(&str),
}
