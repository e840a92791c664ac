//! "Refused" is final: nobody ever reads such a record.

use super::{Evidence, Verdict, require};
use crate::Fate;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for (&id, position) in &evidence.positions {
        let fate = evidence.history[id].fate;
        require!(fate != Fate::Refused, "{id:?} was refused, and read at {position}");
    }
    Ok(())
}
