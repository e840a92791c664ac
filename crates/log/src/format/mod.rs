//! Versions of what is stored, and how a build reads what earlier releases wrote.
//!
//! A build reads every disk format from [`OLDEST_FORMAT`] to [`FORMAT`]. Stored types only grow: a
//! later format adds [fields](FieldSince) and [variants](VariantSince), and a value is written in the
//! oldest format that can express it. A value with nothing new in it therefore keeps its bytes, and
//! no data directory is ever converted. `docs/formats.md` has the recipe.
//!
//! ```text
//! value  = [prefix] postcard             without a prefix, it is of format 18
//! prefix = 0x80 + (format - 18), 0x00    a padded varint, which postcard never writes
//! ```

mod since;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::BufferFlavor;

pub use since::{FieldSince, VariantSince, in_format};
pub(crate) use since::{in_oldest_format, in_oldest_format_from};

/// The newest disk format that this build reads and writes.
pub const FORMAT: u32 = 23;
/// The oldest disk format that this build reads.
pub const OLDEST_FORMAT: u32 = 18;
/// The lowest format that a cluster runs, which is that of the release before this one. A cluster whose data is of an
/// earlier format uses this one as soon as it starts.
pub const LOWEST_RUNNING_FORMAT: u32 = 22;
/// The format of a message between Tagline's own processes, unless it needs a later one and says so. Both
/// ends must have the same.
pub const WIRE_VERSION: u32 = 19;
/// If this variable names an earlier format, a process acts as a release that knew no later one. That lets one
/// build test a rolling upgrade, and has no other use. See `journal/rolling-upgrades.md`.
pub const NEWEST_VARIABLE: &str = "TAGLINE_NEWEST_FORMAT";

/// The newest format that this process can work in.
pub fn newest() -> u32 {
    static NEWEST: LazyLock<u32> = LazyLock::new(|| {
        let named = std::env::var(NEWEST_VARIABLE).ok().and_then(|it| it.parse::<u32>().ok());
        named.map_or(FORMAT, |format| format.clamp(LOWEST_RUNNING_FORMAT, FORMAT))
    });
    *NEWEST
}

/// An upgrade has been finished without this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster has been upgraded to format {0}, which this build of Tagline does not know, and there \
     is no way back. Use the newer release"
)]
pub struct Outdated(pub u32);

/// A running node is of a release beside which this build cannot run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster is running in a format before {LOWEST_RUNNING_FORMAT}, which this build of Tagline cannot join. \
     Either upgrade it to release 0.6.0 and run `tagline upgrade finish`, or stop all of its nodes and workers \
     before you start this build. See docs/upgrading.md"
)]
pub struct TooOldToJoin;

/// The format of a value that has no prefix.
const PLAIN_FORMAT: u32 = 18;
const PREFIX_BYTES: usize = 2;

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

/// The bytes of `value`, in the oldest format that can express it.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// Adds what [`encode`] would give to the end of `bytes`.
#[inline]
pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    append_from(PLAIN_FORMAT, value, bytes);
}

/// The same for a reader that takes a value without a prefix to be of format `plain`.
#[inline]
pub(crate) fn append_from(plain: u32, value: &impl Serialize, bytes: &mut Vec<u8>) {
    append_with(plain, bytes, |bytes| postcard::serialize_with_flavor(value, BufferFlavor(bytes)));
}

/// The same for the value that `serialize` adds. That is called again for each format that is tried.
#[inline]
pub(crate) fn append_with(
    plain: u32,
    bytes: &mut Vec<u8>,
    mut serialize: impl FnMut(&mut Vec<u8>) -> postcard::Result<()>,
) {
    let start = bytes.len();
    let ((), format) = in_oldest_format_from(plain, |format| {
        bytes.truncate(start);
        if format > plain {
            bytes.extend(prefix(format));
        }
        serialize(bytes)
    });
    // Only a value that begins with raw bytes can look as if it had a prefix.
    if format == plain && split_prefix(&bytes[start..]).is_some() {
        bytes.splice(start..start, prefix(format));
    }
}

/// Adds `value` in a format that can express it. That is one pass, however late a new field comes in it.
#[inline]
pub fn append_in(format: u32, value: &impl Serialize, bytes: &mut Vec<u8>) {
    bytes.extend(prefix(format));
    in_format(format, || postcard::serialize_with_flavor(value, BufferFlavor(bytes)))
        .expect("nothing of a format is used before the cluster uses that format");
}

/// The oldest format that can express `value`.
pub fn needed_for(value: &impl Serialize) -> u32 {
    in_oldest_format::<usize>(|_| postcard::serialize_with_flavor(value, Size::default())).1
}

/// About how many bytes [`encode`] would give.
pub fn encoded_len(value: &impl Serialize) -> usize {
    let (len, format): (usize, _) =
        in_oldest_format(|_| postcard::serialize_with_flavor(value, Size::default()));
    len + if format > PLAIN_FORMAT { PREFIX_BYTES } else { 0 }
}

/// The format of the value at the start of `bytes`.
#[inline]
pub fn of(bytes: &[u8]) -> u32 {
    split_prefix(bytes).map_or(PLAIN_FORMAT, |(format, _)| format)
}

/// The value at the start of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    take(bytes).map(|(value, _)| value)
}

/// The value at the start of `bytes`, and what follows it.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    take_from(PLAIN_FORMAT, FORMAT, bytes)
}

/// The same, where a value without a prefix is of format `plain`, and none after `newest` is known.
#[inline]
pub(crate) fn take_from<'a, T: Deserialize<'a>>(
    plain: u32,
    newest: u32,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    let (format, body) = split_prefix(bytes).unwrap_or((plain, bytes));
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
