//! A read keeps its order and its bounds, and has been given everything up to each frontier.

use std::collections::BTreeMap;

use tagline_log::{Order, Stamp};

use super::evidence::Skip;
use super::{Evidence, Verdict, require};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for (id, read) in evidence.reads() {
        let (mut frontier, mut latest) = (Stamp::ZERO, BTreeMap::new());
        for batch in &read.batches {
            for position in batch.slices.iter().map(|slice| slice.position()) {
                let (stamp, shard) = (position.stamp, position.shard);
                require!(stamp > frontier, "{id:?} got {position} after frontier {frontier}");
                let is_within = read.start(shard).is_none_or(|start| stamp > start)
                    && read.spec.through.is_none_or(|through| stamp <= through);
                require!(is_within, "{id:?} got {position}, outside {:?}", read.spec);
                // An ordered read is one sequence; one that runs ahead is one for each shard.
                let sequence = (read.spec.order == Order::Ahead).then_some(shard);
                let before = latest.insert(sequence, position);
                require!(before <= Some(position), "{id:?} got {position} after {before:?}");
            }
            frontier = frontier.max(batch.frontier);
            let is_early = batch.ended && read.spec.through.is_none_or(|it| frontier < it);
            require!(!is_early, "{id:?} ended at {frontier}, short of {:?}", read.spec.through);
        }
    }
    for Skip { read, lane, stamp } in evidence.skips() {
        require!(stamp <= evidence.trimmable(lane), "{read:?} never got {stamp} of {lane:?}");
    }
    Ok(())
}
