//! Formats: how builds of Tagline that differ in what they can encode work together.
//!
//! A format is a number that covers all that is stored or sent. A build reads every format from
//! [`OLDEST_FORMAT`] to [`FORMAT`], and a cluster *uses* the one that its operator last raised it to.
//!
//! Types only grow. A later format adds [fields](FieldSince) and [variants](VariantSince), and a
//! value is always written in the oldest format that can express it. So a value that has nothing new
//! in it has the same bytes as ever, and nobody needs to know which build will read it. What is new
//! must stay unused until the cluster's format has been raised. `docs/formats.md` has the recipe.
//!
//! ```text
//! value  = [prefix] postcard             without a prefix, it is of the oldest format
//! prefix = 0x80 + (format - 16), 0x00    a padded varint, which postcard never writes
//! ```

mod since;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

pub(crate) use since::in_format;
use since::in_oldest_format;
pub use since::{FieldSince, VariantSince};

use crate::Appender;

/// The newest format that this build can read and write.
pub const FORMAT: u32 = 17;
/// The oldest format that this build can read and write.
pub const OLDEST_FORMAT: u32 = 16;

/// The format of a value that has no prefix. It stays the same if old formats are given up.
const PLAIN_FORMAT: u32 = 16;
const PREFIX_BYTES: usize = 2;

static NEWEST: AtomicU32 = AtomicU32::new(FORMAT);

/// Why bytes are not a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// A later build wrote them.
    #[error("it is in format {0}, which only a newer build of Tagline reads")]
    TooNew(u32),
    /// No build wrote them.
    #[error("it is malformed")]
    Malformed,
}

/// This process cannot take part in a cluster that uses this format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this build of Tagline is too old: the cluster uses format {0}, and it reads formats up to {newest}. \
     Install a newer build, or rebuild the job's program with a newer library",
    newest = newest()
)]
pub struct TooOld(pub u32);

/// The newest format that this process reads: [`FORMAT`], unless it was [limited](limit_to).
#[inline]
pub fn newest() -> u32 {
    NEWEST.load(Relaxed)
}

/// Has this process behave as a build that knows no format after this one. Call it first of all.
pub fn limit_to(format: u32) {
    NEWEST.fetch_min(format.max(OLDEST_FORMAT), Relaxed);
}

/// The bytes of `value`, in the oldest format that can express it.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// Adds what [`encode`] would give to the end of `bytes`, and returns its format.
#[inline]
pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) -> u32 {
    let start = bytes.len();
    let ((), format) = in_oldest_format(|format| {
        bytes.truncate(start);
        if format > PLAIN_FORMAT {
            bytes.extend(prefix(format));
        }
        postcard::serialize_with_flavor(value, Appender(bytes))
    });
    // Only a value that begins with raw bytes can look as if it had a prefix.
    if format == PLAIN_FORMAT && split_prefix(&bytes[start..]).is_some() {
        bytes.splice(start..start, prefix(format));
    }
    format
}

/// About how many bytes [`encode`] would give.
pub fn encoded_len(value: &impl Serialize) -> usize {
    let (len, format) = measure(value);
    len + if format > PLAIN_FORMAT { PREFIX_BYTES } else { 0 }
}

/// The oldest format that can express `value`.
pub fn needed(value: &impl Serialize) -> u32 {
    measure(value).1
}

fn measure(value: &impl Serialize) -> (usize, u32) {
    in_oldest_format(|_| postcard::serialize_with_flavor(value, Size::default()))
}

/// The value at the start of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    take(bytes).map(|(value, _)| value)
}

/// The value at the start of `bytes`, and what follows it.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    take_up_to(newest(), bytes)
}

/// The same for a reader that accepts no format after `newest`.
#[inline]
pub(crate) fn take_up_to<'a, T: Deserialize<'a>>(
    newest: u32,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    let (format, body) = split_prefix(bytes).unwrap_or((PLAIN_FORMAT, bytes));
    if format > newest {
        return Err(DecodeError::TooNew(format));
    }
    in_format(format, || postcard::take_from_bytes(body)).or(Err(DecodeError::Malformed))
}

fn prefix(format: u32) -> [u8; PREFIX_BYTES] {
    const _: () = assert!(FORMAT - PLAIN_FORMAT < 0x80);
    [0x80 + (format - PLAIN_FORMAT) as u8, 0]
}

#[inline]
fn split_prefix(bytes: &[u8]) -> Option<(u32, &[u8])> {
    match bytes {
        [first @ 0x80..=0xff, 0, body @ ..] => Some((PLAIN_FORMAT + u32::from(first - 0x80), body)),
        _ => None,
    }
}
