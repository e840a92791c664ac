//! Decoding the values of formats 14 and 15.
//!
//! This crate declares each type that has changed since. A field that format 15 added is marked
//! `FieldSince::<15>`. One that format 18 has as well is marked `skip_deserializing`, so that writing the
//! value again gives the bytes of that format. Types that have not changed are used as they are.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tagline_log::format::in_format;
use tagline_log::{ClockLead, SliceMeta, Stamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldFormat {
    V14 = 14,
    V15 = 15,
}

impl OldFormat {
    /// Takes a value from the front of `input`.
    pub fn take<'a, T: Deserialize<'a>>(self, input: &mut &'a [u8]) -> Result<T> {
        let (value, rest) = in_format(self as u32, || postcard::take_from_bytes(input))
            .with_context(|| format!("a {} cannot be decoded", std::any::type_name::<T>()))?;
        *input = rest;
        Ok(value)
    }

    pub fn decode<'a, T: Deserialize<'a>>(self, mut bytes: &'a [u8]) -> Result<T> {
        self.take(&mut bytes)
    }
}

/// How the old formats stored a [`SliceMeta`].
#[derive(Serialize, Deserialize)]
#[serde(remote = "SliceMeta")]
pub struct OldSliceMeta {
    stamp: Stamp,
    offset: u64,
    count: u32,
    logged_ms: u64,
    peak_ms: u64,
    bytes_before: u64,
    #[serde(skip_deserializing)]
    lead: ClockLead,
}
