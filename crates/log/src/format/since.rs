//! Fields and variants that a later format has added to a type.
//!
//! Serde passes no context to the parts of a value. So the format in which a value is being encoded
//! or decoded is kept in a thread-local variable, for just as long as that takes.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use super::PLAIN_FORMAT;

thread_local! {
    /// The format of the value at hand. None outside this module's functions.
    static CURRENT: Cell<Option<u32>> = const { Cell::new(None) };
    /// The later format that a part of that value has just turned out to need.
    static WANTED: Cell<u32> = const { Cell::new(0) };
}

/// Marks a field that format `N` added: `#[serde(with = "FieldSince::<19>")]`.
///
/// A value in which the field has its default can still be written in an earlier format, and one
/// that is read from an earlier format gets that default.
pub struct FieldSince<const N: u32>;

/// Marks a variant that format `N` added: `#[serde(with = "VariantSince::<19>")]`.
///
/// It must have one unnamed field, and come after the variants of earlier formats.
pub struct VariantSince<const N: u32>;

impl<const N: u32> FieldSince<N> {
    /// For serde.
    pub fn serialize<T, S>(field: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if !is_current(N, serializer.is_human_readable()) && *field == T::default() {
            // Released builds take such a field of their own formats into a shard's digest.
            return serializer.serialize_unit_struct(if N <= 20 {
                "Placeholder"
            } else {
                "Absent"
            });
        }
        VariantSince::<N>::serialize(field, serializer)
    }

    /// For serde.
    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        match is_current(N, deserializer.is_human_readable()) {
            true => T::deserialize(deserializer),
            false => Ok(T::default()),
        }
    }
}

impl<const N: u32> VariantSince<N> {
    /// For serde.
    pub fn serialize<T: Serialize, S: Serializer>(
        field: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if is_current(N, serializer.is_human_readable()) {
            return field.serialize(serializer);
        }
        WANTED.set(N);
        Err(ser::Error::custom("the value needs a later format"))
    }

    /// For serde.
    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de>,
        D: Deserializer<'de>,
    {
        match is_current(N, deserializer.is_human_readable()) {
            true => T::deserialize(deserializer),
            false => Err(de::Error::custom("the variant is of a later format")),
        }
    }
}

/// Whether what format `since` added is part of the value at hand. Text, such as JSON, has it all.
/// Bare postcard has none of it, so a type that has grown fails there at once, and not in an upgrade.
#[inline]
fn is_current(since: u32, is_text: bool) -> bool {
    CURRENT.get().map_or(is_text, |format| format >= since)
}

/// Does `work`, which encodes or decodes one value, in this format.
#[inline]
pub fn in_format<T>(format: u32, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<u32>);
    impl Drop for Restore {
        #[inline]
        fn drop(&mut self) {
            CURRENT.set(self.0);
        }
    }
    let _outer = Restore(CURRENT.replace(Some(format)));
    work()
}

/// Has `encode` start again in a later format whenever it meets something that needs one.
#[inline]
pub(crate) fn in_oldest_format<T>(encode: impl FnMut(u32) -> postcard::Result<T>) -> (T, u32) {
    in_oldest_format_from(PLAIN_FORMAT, encode)
}

/// The same, beginning with this format.
#[inline]
pub(crate) fn in_oldest_format_from<T>(
    mut format: u32,
    mut encode: impl FnMut(u32) -> postcard::Result<T>,
) -> (T, u32) {
    loop {
        match in_format(format, || encode(format)) {
            Ok(output) => return (output, format),
            Err(error) => {
                let wanted = WANTED.take();
                assert!(wanted > format, "a value of ours cannot be encoded: {error}");
                format = wanted;
            }
        }
    }
}
