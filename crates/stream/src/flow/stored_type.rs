//! A type that a job shuffles or keeps, and whether it can be stored at all.
//!
//! This is decided before the job starts, from the type's anatomy and from the values that probing it
//! makes up. What only other values show is caught as each is [read back](crate::read_back).

use std::any::type_name;

use super::anatomy::{SELF_DESCRIBING, anatomy, findings, samples};
use super::guesses::quietly;
use super::hidden_parts::Findings;
use crate::Data;
use crate::digest::DigestError;
use crate::read_back::{Unreadable, read_back};

#[derive(Clone, Copy)]
pub(crate) struct StoredType {
    pub findings: fn() -> Findings,
    /// Says why the type cannot be stored, if it cannot.
    pub check: fn() -> Result<(), String>,
}

impl StoredType {
    pub fn of<T: Data>() -> Self {
        Self { findings: findings::<T>, check: check::<T> }
    }
}

fn check<T: Data>() -> Result<(), String> {
    let name = type_name::<T>();
    if let Some((path, _)) = anatomy::<T>().into_iter().find(|(_, fact)| fact == SELF_DESCRIBING) {
        return Err(format!("{name}{path} can be read only from a format that describes itself"));
    }
    let flaw = |sample: &T| quietly(|| flaw(sample)).flatten();
    samples::<T>().iter().find_map(flaw).map_or(Ok(()), |flaw| Err(format!("{name}: {flaw}")))
}

fn flaw<T: Data>(sample: &T) -> Option<String> {
    match postcard::to_stdvec(sample).map(|bytes| read_back(sample, &bytes)) {
        Ok(Ok(()) | Err(Unreadable::Digest(DigestError::Refused(_)))) => None,
        Ok(Err(unreadable)) => Some(unreadable.to_string()),
        Err(postcard::Error::SerdeSerCustom) => None,
        Err(error) => Some(format!("it cannot be written ({error})")),
    }
}
