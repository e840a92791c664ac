//! Making sure that what a task stores can be read again, before anything is committed with it.
//!
//! A type's `Serialize` and `Deserialize` are the job's own code, and may disagree for some values
//! only. So each value is decoded from its bytes, and must have the digest that it had.

use std::any::type_name;

use crate::digest::{DigestError, digest};
use crate::encoding::{Data, put, try_take};

/// What a job's author can do about a type that cannot be stored.
pub const ADVICE: &str = "stored types must read back just what they write, without \
    skip_serializing_if, flatten, tag, untagged or serde_json::Value; keep such data as a String of JSON";

/// Why a value does not survive being stored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unreadable {
    #[error(transparent)]
    Digest(#[from] DigestError),
    #[error("what it writes cannot be read ({0})")]
    Undecodable(postcard::Error),
    #[error("it reads less than it writes")]
    LeftOver,
    #[error("it reads back as another value than it wrote")]
    Changed,
}

/// Whether `bytes`, which `value` was encoded as, give that value again.
#[inline]
pub(crate) fn read_back<T: Data>(value: &T, mut bytes: &[u8]) -> Result<(), Unreadable> {
    let written = digest(value)?;
    let copy = try_take::<T>(&mut bytes).map_err(Unreadable::Undecodable)?;
    if !bytes.is_empty() {
        return Err(Unreadable::LeftOver);
    }
    if digest(&copy)? == written { Ok(()) } else { Err(Unreadable::Changed) }
}

/// Fails the task unless `bytes` give `value` again.
#[inline]
pub(crate) fn assert_readable<T: Data>(value: &T, bytes: &[u8]) {
    if let Err(reason) = read_back(value, bytes) {
        panic!(
            "a value of {} cannot be stored, so nothing was committed with it: {reason}; {ADVICE}. \
             Mend the type, and upgrade the job",
            type_name::<T>()
        );
    }
}

/// As [`put`], for a value of one of the job's own types.
#[inline]
pub fn put_readable<T: Data>(out: &mut Vec<u8>, value: &T) {
    let start = out.len();
    put(out, value);
    assert_readable(value, &out[start..]);
}
