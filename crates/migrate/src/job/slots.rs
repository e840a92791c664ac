//! The deltas of tables, timers and panes. Their layout has not changed.
//!
//! ```text
//! delta = (step * 4 + CHANGE, value | step * 4 + WHOLE, key, value | step * 4 + REMOVE)*
//! ```

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use tagline_log::format::encode;
use tagline_state::encoding::{put, take};

use super::widening::Widening;

const CHANGE: u64 = 0;
const WHOLE: u64 = 1;

/// The same delta, with each value converted.
pub fn widen(mut delta: &[u8], values: &Widening) -> Result<Vec<u8>> {
    if values.is_same() {
        return Ok(delta.into());
    }
    let mut out = Vec::new();
    while !delta.is_empty() {
        let head: u64 = take(&mut delta)?;
        put(&mut out, &head);
        if head & 3 == WHOLE {
            put(&mut out, take::<&[u8]>(&mut delta)?);
        }
        if matches!(head & 3, CHANGE | WHOLE) {
            values.convert(&mut delta, &mut out)?;
        }
    }
    Ok(out)
}

/// Applies a delta to the encoded key and the value of each slot.
pub fn apply<V>(
    slots: &mut BTreeMap<u64, (Vec<u8>, V)>,
    mut delta: &[u8],
    take_value: impl Fn(&mut &[u8]) -> Result<V>,
) -> Result<()> {
    let mut slot = 0;
    while !delta.is_empty() {
        let head: u64 = take(&mut delta)?;
        slot += head >> 2;
        let old_key = slots.remove(&slot).map(|(key, _)| key);
        let key = match head & 3 {
            CHANGE => old_key,
            WHOLE => Some(take(&mut delta)?),
            _ => continue,
        };
        let value = take_value(&mut delta)?;
        slots.extend(key.map(|key| (slot, (key, value))));
    }
    Ok(())
}

/// The delta that fills an empty table with these entries.
pub fn whole(entries: impl Iterator<Item = (impl Serialize, impl Serialize)>) -> Vec<u8> {
    let mut delta = Vec::new();
    for (key, value) in entries {
        let step = u64::from(!delta.is_empty());
        put(&mut delta, &(step << 2 | WHOLE, encode(&key), value));
    }
    delta
}
