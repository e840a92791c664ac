//! Every reader gets the bytes that were sent, with the same marks as every other reader and as
//! the sender was told. Offsets have no gaps but those of
//! recoveries, and no two records of writers share a position.

use std::collections::BTreeMap;

use tagline_log::{Published, Slice, offset_floor};

use super::evidence::{lane, record_of};
use super::{Evidence, Verdict, require};
use crate::Fate;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for (id, read) in evidence.reads() {
        let mut ends = BTreeMap::new();
        for slice @ Slice { mark, data, .. } in read.slices() {
            is_genuine(evidence, slice)?;
            require!(read.spec.tags.contains(&slice.tag), "{id:?} did not ask for {slice:?}");
            let end = (mark.end_offset(), mark.bytes_before + data.len() as u64);
            let expected = ends.insert(lane(slice), end);
            let mut recoveries = evidence.history.recoveries.iter();
            let is_first_after_gap = !slice.tag.is_shared()
                && recoveries
                    .any(|it| (it.shard, offset_floor(it.at_ms)) == (slice.shard, mark.offset));
            let follows =
                |offset| offset == mark.offset || offset < mark.offset && is_first_after_gap;
            require!(
                expected
                    .is_none_or(|(offset, bytes)| follows(offset) && bytes == mark.bytes_before),
                "{id:?} expected offset and bytes {expected:?} in {:?}, and got {mark:?}",
                lane(slice)
            );
        }
    }
    let mut owners = BTreeMap::new();
    for id in evidence.history.instances.iter().flat_map(|instance| &instance.records) {
        let rival = evidence.positions.get(id).and_then(|position| owners.insert(position, id));
        require!(rival.is_none(), "{id:?} has the position of {rival:?}");
    }
    Ok(())
}

/// Whether a slice is what was sent, and what everyone else got.
pub(super) fn is_genuine(evidence: &Evidence, slice: &Slice) -> Verdict {
    let Slice { tag, shard, mark, data } = slice;
    let id = record_of(evidence.history, slice).ok_or_else(|| format!("nobody sent {slice:?}"))?;
    let sent = &evidence.history[id];
    let is_as_sent = sent.slices.iter().any(|it| (it.0, it.1, &it.2) == (*tag, mark.count, data));
    require!(is_as_sent && sent.home == *shard, "{id:?} was not sent as {slice:?}");

    let known = evidence.marks.get(&lane(slice)).and_then(|marks| marks.get(&mark.stamp));
    require!(known.is_none_or(|it| it == mark), "{id:?} was read as {known:?} and as {mark:?}");
    let owner = evidence.lanes.get(&lane(slice)).and_then(|slices| slices.get(&mark.stamp));
    require!(owner.is_none_or(|&it| it == id), "{id:?} and {owner:?} are both at {mark:?}");
    if let Fate::Published(told) = sent.fate {
        let found = Published { offset: mark.offset, logged_ms: mark.logged_ms };
        require!(told == found, "{id:?} was {told:?}, and read as {found:?}");
    }
    Ok(())
}
