//! However often a record is sent, it has one position, and a read is given it once.

use std::collections::BTreeSet;

use super::evidence::sightings;
use super::{Evidence, Verdict, require};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut given = BTreeSet::new();
    for (read, id, slice) in sightings(evidence.history) {
        let (here, there) = (slice.position(), evidence.positions[&id]);
        require!(here == there, "{id:?} is at {there}, and {read:?} found it at {here}");
        require!(given.insert((read, id, slice.tag)), "{read:?} was given {id:?} twice");
    }
    Ok(())
}
