//! A record is stamped above everything that its sender had read or saved, on any shard.

use super::{Evidence, Verdict, require};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for (&id, position) in &evidence.positions {
        let cause = evidence.history[id].cause;
        require!(position.stamp > cause, "{id:?} is at {position}, before its cause at {cause}");
    }
    Ok(())
}
