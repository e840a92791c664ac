//! A digest of a shard's state that does not depend on the order of its hash maps.
//!
//! It walks the state as serde does, so it covers every field that a checkpoint has, and a new
//! field needs no code here. Of a large map, one round takes in the length and a share of the
//! entries, picked by their keys. Successive rounds take successive shares. So a round costs little
//! more than a walk over the keys, and applying an entry costs nothing.

use postcard::Error;
use serde::ser::{self, Serialize};

/// A map is split into a power of two of shares, of at most about this many entries each.
const SHARE_ENTRIES: usize = 4096;

pub(super) fn digest(value: &impl Serialize, round: u64) -> u64 {
    crate::format::in_oldest_format(|_| hash(value, round)).0
}

fn hash(value: &impl Serialize, round: u64) -> Result<u64, Error> {
    let mut hasher = Hasher { hash: 0, round };
    value.serialize(&mut hasher).map(|()| hasher.hash)
}

struct Hasher {
    hash: u64,
    round: u64,
}

impl Hasher {
    /// Each step is a bijection, so a change to one word always changes the hash.
    #[inline]
    fn add(&mut self, word: u64) -> Result<(), Error> {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let mixed = (self.hash ^ word).wrapping_add(ODD).wrapping_mul(ODD);
        let mixed = (mixed ^ (mixed >> 32)).wrapping_mul(ODD);
        self.hash = mixed ^ (mixed >> 32);
        Ok(())
    }

    fn begin(&mut self, word: u64) -> Result<&mut Self, Error> {
        self.add(word).map(|()| self)
    }
}

/// Adds up the hashes of the entries in this round's share.
struct MapHasher<'a> {
    outer: &'a mut Hasher,
    share_mask: u64,
    key_hash: u64,
    sum: u64,
}

impl ser::SerializeMap for MapHasher<'_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key_hash = hash(&key, self.outer.round)?;
        Ok(())
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        if (self.key_hash ^ self.outer.round) & self.share_mask == 0 {
            // A map within this one sees only some rounds, so it counts those.
            let round = self.outer.round >> self.share_mask.count_ones();
            let mut entry = Hasher { hash: self.key_hash, round };
            value.serialize(&mut entry)?;
            self.sum = self.sum.wrapping_add(entry.hash);
        }
        Ok(())
    }

    fn end(self) -> Result<(), Error> {
        self.outer.add(self.sum)
    }
}

/// Methods of a serializer that take in one number.
macro_rules! hash_words {
    ($($method:ident($($name:tt: $type:ty),*) => $word:expr;)*) => {$(
        #[inline]
        fn $method(self, $($name: $type),*) -> Result<(), Error> {
            self.add($word)
        }
    )*};
}

/// Methods of a serializer that take in one number, and then the parts of a compound value.
macro_rules! begin_compounds {
    ($($method:ident($($name:tt: $type:ty),*) => $word:expr;)*) => {$(
        #[inline]
        fn $method(self, $($name: $type),*) -> Result<Self, Error> {
            self.begin($word)
        }
    )*};
}

/// The traits by which those parts come, one after the other.
macro_rules! hash_parts {
    ($($compound:ident::$method:ident($($key:ty)?);)*) => {$(
        impl ser::$compound for &mut Hasher {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $key,)? part: &T) -> Result<(), Error> {
                part.serialize(&mut **self)
            }

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

type Name = &'static str;

hash_parts! {
    SerializeSeq::serialize_element();
    SerializeTuple::serialize_element();
    SerializeTupleStruct::serialize_field();
    SerializeTupleVariant::serialize_field();
    SerializeStruct::serialize_field(Name);
    SerializeStructVariant::serialize_field(Name);
}

impl<'a> ser::Serializer for &'a mut Hasher {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;
    type SerializeMap = MapHasher<'a>;

    hash_words! {
        serialize_bool(value: bool) => value.into();
        serialize_char(value: char) => value.into();
        serialize_u8(value: u8) => value.into();
        serialize_u16(value: u16) => value.into();
        serialize_u32(value: u32) => value.into();
        serialize_u64(value: u64) => value;
        serialize_i8(value: i8) => value as u64;
        serialize_i16(value: i16) => value as u64;
        serialize_i32(value: i32) => value as u64;
        serialize_i64(value: i64) => value as u64;
        serialize_f32(value: f32) => value.to_bits().into();
        serialize_f64(value: f64) => value.to_bits();
        serialize_none() => 0;
        serialize_unit() => 0;
        serialize_unit_variant(_: Name, variant: u32, _: Name) => variant.into();
    }

    begin_compounds! {
        serialize_seq(len: Option<usize>) => len.unwrap_or(0) as u64;
        serialize_tuple(_: usize) => 0;
        serialize_tuple_struct(_: Name, _: usize) => 0;
        serialize_struct(_: Name, _: usize) => 0;
        serialize_tuple_variant(_: Name, variant: u32, _: Name, _: usize) => variant.into();
        serialize_struct_variant(_: Name, variant: u32, _: Name, _: usize) => variant.into();
    }

    /// An unused [later field](crate::FieldSince) adds nothing, or an older build would get another digest.
    fn serialize_unit_struct(self, name: Name) -> Result<(), Error> {
        if name == "Absent" { Ok(()) } else { self.add(0) }
    }

    fn serialize_u128(self, value: u128) -> Result<(), Error> {
        self.begin((value >> 64) as u64)?.add(value as u64)
    }

    fn serialize_str(self, value: &str) -> Result<(), Error> {
        self.serialize_bytes(value.as_bytes())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result<(), Error> {
        let (words, rest) = value.as_chunks();
        words.iter().try_for_each(|&word| self.add(u64::from_le_bytes(word)))?;
        self.begin(value.len() as u64)?.collect_seq(rest)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self.begin(1)?)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        variant: u32,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.begin(variant.into())?)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<MapHasher<'a>, Error> {
        let len = len.unwrap_or(0);
        let share_mask = len.div_ceil(SHARE_ENTRIES).next_power_of_two() as u64 - 1;
        Ok(MapHasher { outer: self.begin(len as u64)?, share_mask, key_hash: 0, sum: 0 })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    /// Each of these maps has its own random order.
    fn map(len: u64) -> HashMap<u64, (u64, Vec<u32>)> {
        (0..len).map(|key| (key, (key / 2, vec![7]))).collect()
    }

    #[test]
    fn the_order_of_a_map_does_not_matter_but_which_key_has_which_value_does() {
        assert_eq!(digest(&map(100), 0), digest(&map(100), 0));
        let mut swapped = map(100);
        swapped.extend([(0, (1, vec![7])), (2, (0, vec![7]))]);
        assert_ne!(digest(&swapped, 0), digest(&map(100), 0));
    }

    #[test]
    fn a_change_to_one_entry_of_a_large_map_shows_in_one_round_of_each_cycle() {
        let whole = map(250_000);
        for key in [0, 1, 77_777, 249_999] {
            let mut changed = whole.clone();
            changed.get_mut(&key).unwrap().1[0] ^= 1;
            let differs = |&round: &u64| digest(&changed, round) != digest(&whole, round);
            assert_eq!((100..164).filter(differs).count(), 1);
        }
    }

    #[test]
    fn a_field_that_format_20_lacks_changes_no_digest_until_it_is_used() {
        #[derive(serde::Serialize)]
        struct Released(u64, ());
        #[derive(serde::Serialize)]
        struct Grown(
            u64,
            #[serde(with = "crate::FieldSince::<20>")] u64,
            #[serde(with = "crate::FieldSince::<21>")] u64,
        );
        assert_eq!(digest(&Grown(7, 0, 0), 0), digest(&Released(7, ()), 0));
        assert_ne!(digest(&Grown(7, 0, 1), 0), digest(&Grown(7, 0, 0), 0));
    }

    #[test]
    fn a_missing_entry_shows_in_every_round() {
        let (whole, short) = (map(20_000), map(19_999));
        assert!((0..8).all(|round| digest(&whole, round) != digest(&short, round)));
    }
}
