//! A type that a job shuffles or keeps, and whether it can be stored at all.
//!
//! This is decided before the job starts, from the type's anatomy and from the values that probing it
//! makes up. What only other values show is caught as each is [read back](crate::round_trip).

use std::any::{TypeId, type_name};
use std::collections::BTreeMap;
use std::sync::Mutex;

use super::probe::{SELF_DESCRIBING, findings, samples, samples_without};
use super::sample_values::quietly;
use super::unreached_parts::Findings;
use crate::digest::DigestError;
use crate::encoding::Data;
use crate::round_trip::{Unreadable, read_back};

#[derive(Clone, Copy)]
pub struct StoredType {
    pub findings: fn() -> Findings,
    /// Says why the type cannot be stored, if it cannot.
    pub check: fn() -> Result<(), String>,
    pub samples_without: fn(&str) -> Vec<Vec<u8>>,
}

impl StoredType {
    pub fn of<T: Data>() -> Self {
        Self {
            findings: probed_once::<T>,
            check: check::<T>,
            samples_without: samples_without::<T>,
        }
    }
}

/// A probe can take tens of milliseconds. A thread checks a job's types whenever it is given a task,
/// and its other tasks wait meanwhile.
fn probed_once<T: Data>() -> Findings {
    static KNOWN: Mutex<BTreeMap<TypeId, Findings>> = Mutex::new(BTreeMap::new());
    let known = || KNOWN.lock().expect("nothing panics while it is locked");
    if let Some(found) = known().get(&TypeId::of::<T>()) {
        return found.clone();
    }
    let found = findings::<T>();
    known().insert(TypeId::of::<T>(), found.clone());
    found
}

fn check<T: Data>() -> Result<(), String> {
    let (name, anatomy) = (type_name::<T>(), probed_once::<T>().anatomy);
    if let Some((path, _)) = anatomy.into_iter().find(|(_, fact)| fact == SELF_DESCRIBING) {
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde::{Deserialize, Deserializer, Serialize};

    use super::*;

    thread_local!(static READS: Cell<usize> = const { Cell::new(0) });

    #[derive(Serialize)]
    struct Counted(u8);

    impl<'de> Deserialize<'de> for Counted {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            READS.set(READS.get() + 1);
            u8::deserialize(deserializer).map(Self)
        }
    }

    #[test]
    fn a_type_is_probed_only_once() {
        let stored = StoredType::of::<Counted>();
        let (first, reads) = ((stored.findings)(), READS.get());
        assert_eq!(((stored.findings)().anatomy, READS.get()), (first.anatomy, reads));
        assert!(reads > 0);
    }
}
