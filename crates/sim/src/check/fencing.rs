//! A writer's instances take turns: each saves a prefix of its records, in order, between its own
//! fence and the next, and each fence knows the last record before it.

use std::collections::BTreeMap;

use tagline_log::{Fence, Stamp};

use super::{Evidence, Verdict, require};
use crate::history::Instance;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut writers = BTreeMap::<_, Vec<_>>::new();
    for instance in &evidence.history.instances {
        saves_a_prefix(evidence, instance)?;
        let turns = writers.entry((instance.spec.home, instance.spec.id)).or_default();
        turns.extend(instance.fence.map(|fence| (fence, instance)));
    }
    for (writer, mut turns) in writers {
        turns.sort_by_key(|(fence, _)| fence.position);
        let (mut last, mut before) = (None, None::<(Fence, u64)>);
        for (fence, instance) in turns {
            let claim = instance.spec.claim;
            require!(last < Some(fence.position), "{writer:?} saved {last:?} after {fence:?}");
            require!(last <= fence.last, "{fence:?} of {writer:?} overlooks {last:?}");
            require!(
                before.is_none_or(
                    |(it, its_claim)| it.instance < fence.instance && its_claim <= claim
                ),
                "{writer:?} went from {before:?} to {fence:?} with claim {claim}"
            );
            before = Some((fence, claim));
            last = last.max(
                instance.records.iter().filter_map(|it| evidence.positions.get(it)).max().copied(),
            );
        }
    }
    Ok(())
}

fn saves_a_prefix(evidence: &Evidence, instance: &Instance) -> Verdict {
    let (mut latest, mut gap) = (instance.fence.map(|fence| fence.position), None);
    for &id in &instance.records {
        if let Some(&position) = evidence.positions.get(&id) {
            require!(latest.is_some_and(|it| it < position), "{id:?} is not after {latest:?}");
            require!(gap.is_none(), "{id:?} was saved, and {gap:?} before it was not");
            latest = Some(position);
        } else if evidence.history.audit.is_some() {
            // Nobody has read it. It was not saved, unless all its slices may have been trimmed.
            let floor = latest.map_or(Stamp::ZERO, |position| position.stamp);
            let mut lanes = evidence.history[id].slices.iter().map(|it| (it.0, instance.spec.home));
            gap = gap.or(lanes.any(|lane| evidence.trimmable(lane) <= floor).then_some(id));
        }
    }
    Ok(())
}
