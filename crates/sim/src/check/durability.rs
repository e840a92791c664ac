//! Whatever was acknowledged, or read by anyone, is on every replica in the end, unless trimmed
//! or retired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::evidence::{lane, record_of};
use super::{Evidence, Verdict, require};
use crate::{Fate, RecordId};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let history = evidence.history;
    let Some(audit) = &history.audit else { return Ok(()) };
    for (replica, &read) in audit.reads.iter().enumerate() {
        let (mut kept, mut first_offsets) = (BTreeSet::new(), BTreeMap::new());
        for slice in history[read].slices() {
            kept.extend(record_of(history, slice).map(|id| (id, slice.tag)));
            first_offsets.entry(lane(slice)).or_insert(slice.mark.offset);
        }
        for (id, sent) in (0..).map(RecordId).zip(&history.records) {
            for &(tag, ..) in &sent.slices {
                let (lane, info) = ((tag, sent.home), &audit.tags[&(tag, sent.home)]);
                let is_due = match (evidence.positions.get(&id), sent.fate) {
                    (Some(position), _) => position.stamp > info.trimmed,
                    (None, _) if evidence.may_be_retired_by(lane, Duration::MAX) => false,
                    (None, Fate::Published(at)) => {
                        at.offset >= first_offsets.get(&lane).copied().unwrap_or(info.end_offset())
                    }
                    (None, _) => false,
                };
                require!(
                    !is_due || kept.contains(&(id, tag)),
                    "replica {replica} of {lane:?} lacks {id:?}, {:?}, seen at {:?}",
                    sent.fate,
                    evidence.positions.get(&id)
                );
            }
        }
    }
    Ok(())
}
