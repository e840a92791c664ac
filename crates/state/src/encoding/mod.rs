//! The compact form in which events and state travel through shuffles and changelogs.
//!
//! The bytes are postcard's. They are written and read here, because postcard takes a loop and a check for
//! each byte of a number, which was a fifth of some jobs' time (`journal/cost-of-an-event.md`).

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::any::Any;
use std::fmt::Display;
use std::io::Write;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::id::Id;
use reader::Reader;
use writer::Writer;

/// Anything that can be shuffled or kept as state. Deriving serde's two traits is enough.
///
/// It is stored as [postcard](https://docs.rs/postcard), which does not describe itself. So a job is
/// refused if such a type has `#[serde(flatten)]`, `skip_serializing_if`, an enum that is untagged or
/// has a `tag`, or a `serde_json::Value`. Each value is also read back before it is committed, and its
/// task stops if it comes back different.
pub trait Data: Serialize + DeserializeOwned + 'static {}

impl<T: Serialize + DeserializeOwned + 'static> Data for T {}

/// What events are grouped by. A key's text decides its partition, as Kafka's Java client would.
pub trait Key: Data + Clone + Display {}

impl<T: Data + Clone + Display> Key for T {}

/// Bytes from the log that are not what this job would have written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "stored data does not fit the job's types; did they change since the job was started? If not, \
     it is damaged"
)]
pub struct DecodeError;

/// Adds `value` to the end of `out`. A type that cannot be encoded is a bug in the job.
#[inline(always)]
pub fn put<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) {
    if let Err(error) = value.serialize(Writer(out)) {
        refuse(std::any::type_name::<T>(), error);
    }
}

#[cold]
fn refuse(type_name: &str, error: postcard::Error) -> ! {
    panic!("a {type_name} cannot be stored: {error}");
}

/// The bytes as text, if they are UTF-8.
#[inline]
#[expect(
    unsafe_code,
    reason = "the general check takes 170 instructions for 80 bytes, and this one 50"
)]
pub fn as_text(bytes: &[u8]) -> Option<&str> {
    let ((words, rest), or) =
        (bytes.as_chunks(), |all, word: &[u8; 8]| all | u64::from_le_bytes(*word));
    let last = match bytes.last_chunk() {
        Some(word) => or(0, word),
        None => rest.iter().fold(0, |all, &byte| all | u64::from(byte)),
    };
    if words.iter().fold(last, or) & 0x8080_8080_8080_8080 == 0 {
        // SAFETY: no byte has its top bit set, and ASCII is UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).ok()
}

/// Adds bytes that [`take`] gives back as a `&[u8]`.
#[inline]
pub(crate) fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, &bytes.len());
    out.extend_from_slice(bytes);
}

/// Takes one value from the front of `input`.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    try_take(input).map_err(|_| DecodeError)
}

/// The same with the reason for a failure.
#[inline]
pub(crate) fn try_take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> postcard::Result<T> {
    let mut reader = Reader(input);
    let value = T::deserialize(&mut reader)?;
    *input = reader.0;
    Ok(value)
}

/// As [`take`], and quicker for the few bytes of a key.
#[inline]
pub(crate) fn take_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    match **input {
        [length @ ..0x80, ref rest @ ..] => {
            let (bytes, rest) = rest.split_at_checked(length.into()).ok_or(DecodeError)?;
            *input = rest;
            Ok(bytes)
        }
        _ => take(input),
    }
}

/// Reads a value that this job's own code wrote. Failing fails the task.
#[inline]
pub fn recall<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> T {
    take(&mut bytes).unwrap_or_else(|misfit| panic!("{misfit}"))
}

/// Replaces the contents of `out` with the key's text.
pub fn spell(out: &mut Vec<u8>, key: &impl Display) {
    out.clear();
    write!(out, "{key}").expect("a key can be displayed");
}

/// The same, without the formatter for the usual types of key.
#[inline]
pub fn spell_key(out: &mut Vec<u8>, key: &impl Key) {
    let (any, mut digits): (&dyn Any, _) = (key, itoa::Buffer::new());
    let text: &str = if let Some(&number) = any.downcast_ref::<u64>() {
        digits.format(number)
    } else if let Some(&number) = any.downcast_ref::<i64>() {
        digits.format(number)
    } else if let Some(text) = any.downcast_ref::<String>() {
        text
    } else if let Some(id) = any.downcast_ref::<Id>() {
        id
    } else {
        return spell(out, key);
    };
    text.as_bytes().clone_into(out);
}

/// The number that Kafka's Java client divides by a topic's partitions.
pub fn partition_hash(key: &[u8]) -> u32 {
    murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff
}

/// Event time: milliseconds since the Unix epoch. A watermark of `t` says that events before `t`
/// are no longer waited for; it is `Time::MIN` until there is one.
pub type Time = i64;
