//! A hash of all that a value shows to serde, by which two values of any type can be compared.
//!
//! Their encodings cannot be compared instead. Two equal hash maps list their entries in different
//! orders, and two different values have the same bytes if one of them leaves out a field. For the sake
//! of hash sets, which look like any other list, the order of a list's items does not count.

use std::fmt::Display;

use serde::ser::{self, Serialize, Serializer};

/// The fractional part of the golden ratio. Any odd number with well-mixed bits would do.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Debug, thiserror::Error)]
pub(crate) enum DigestError {
    #[error("it leaves out its field {0} for some values")]
    Skipped(&'static str),
    #[error("it refuses to be written ({0})")]
    Refused(String),
}

impl ser::Error for DigestError {
    fn custom<T: Display>(message: T) -> Self {
        Self::Refused(message.to_string())
    }
}

type Outcome<T = ()> = Result<T, DigestError>;

#[inline]
pub(crate) fn digest<T: Serialize + ?Sized>(value: &T) -> Outcome<u64> {
    let mut digest = Digest(0);
    value.serialize(&mut digest)?;
    Ok(digest.0)
}

struct Digest(u64);

impl Digest {
    #[inline]
    fn mix(&mut self, word: u64) -> &mut Self {
        let product = u128::from(self.0.wrapping_add(MULTIPLIER) ^ word) * u128::from(MULTIPLIER);
        self.0 = product as u64 ^ (product >> 64) as u64;
        self
    }
}

macro_rules! numbers {
    ($($method:ident $type:ty,)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Outcome {
            self.serialize_u64(value as u64)
        }
    )*};
}

impl<'a> Serializer for &'a mut Digest {
    type Ok = ();
    type Error = DigestError;
    type SerializeSeq = Unordered<'a>;
    type SerializeMap = Unordered<'a>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    numbers! {
        serialize_bool bool, serialize_char char,
        serialize_u8 u8, serialize_u16 u16, serialize_u32 u32,
        serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64,
    }

    #[inline]
    fn serialize_u64(self, value: u64) -> Outcome {
        self.mix(value);
        Ok(())
    }

    #[inline]
    fn serialize_u128(self, value: u128) -> Outcome {
        self.mix((value >> 64) as u64).serialize_u64(value as u64)
    }

    fn serialize_i128(self, value: i128) -> Outcome {
        self.serialize_u128(value as u128)
    }

    fn serialize_f32(self, value: f32) -> Outcome {
        self.serialize_u32(value.to_bits())
    }

    fn serialize_f64(self, value: f64) -> Outcome {
        self.serialize_u64(value.to_bits())
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Outcome {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Outcome {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|&word| _ = self.mix(u64::from_le_bytes(word)));
        let last = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        self.mix(last).serialize_u64(bytes.len() as u64)
    }

    #[inline]
    fn serialize_none(self) -> Outcome {
        self.serialize_u64(0)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Outcome {
        value.serialize(self.mix(1))
    }

    #[inline]
    fn serialize_unit(self) -> Outcome {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Outcome {
        Ok(())
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Outcome {
        self.serialize_u32(index)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Outcome {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T>(self, _: &str, index: u32, _: &str, value: &T) -> Outcome
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.mix(index.into()))
    }

    fn serialize_seq(self, _: Option<usize>) -> Outcome<Unordered<'a>> {
        Ok(Unordered { outer: self, sum: 0, key: 0 })
    }

    fn serialize_map(self, _: Option<usize>) -> Outcome<Unordered<'a>> {
        self.serialize_seq(None)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Outcome<Self> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Outcome<Self> {
        Ok(self.mix(length as u64))
    }

    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, length: usize) -> Outcome<Self> {
        Ok(self.mix(index.into()).mix(length as u64))
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Outcome<Self> {
        Ok(self)
    }

    fn serialize_struct_variant(self, _: &str, index: u32, _: &str, _: usize) -> Outcome<Self> {
        Ok(self.mix(index.into()))
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Serde has a trait for each kind of value whose parts come in a fixed order.
macro_rules! in_order {
    ($($kind:ident $method:ident $(($name:ty) $skip:ident)?,)*) => {$(
        impl ser::$kind for &mut Digest {
            type Ok = ();
            type Error = DigestError;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Outcome {
                part.serialize(&mut **self)
            }

            $(fn $skip(&mut self, name: $name) -> Outcome {
                Err(DigestError::Skipped(name))
            })?

            #[inline]
            fn end(self) -> Outcome {
                Ok(())
            }
        }
    )*};
}

in_order! {
    SerializeTuple serialize_element,
    SerializeTupleStruct serialize_field,
    SerializeTupleVariant serialize_field,
    SerializeStruct serialize_field (&'static str) skip_field,
    SerializeStructVariant serialize_field (&'static str) skip_field,
}

/// A list or a map, of which the digests of the items are summed.
struct Unordered<'a> {
    outer: &'a mut Digest,
    sum: u64,
    /// In a map, the digest of the key whose value is next.
    key: u64,
}

impl ser::SerializeSeq for Unordered<'_> {
    type Ok = ();
    type Error = DigestError;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, item: &T) -> Outcome {
        self.sum = self.sum.wrapping_add(digest(&(self.key, item))?);
        Ok(())
    }

    fn end(self) -> Outcome {
        self.outer.serialize_u64(self.sum)
    }
}

impl ser::SerializeMap for Unordered<'_> {
    type Ok = ();
    type Error = DigestError;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Outcome {
        self.key = digest(key)?;
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Outcome {
        ser::SerializeSeq::serialize_element(self, value)
    }

    fn end(self) -> Outcome {
        ser::SerializeSeq::end(self)
    }
}
