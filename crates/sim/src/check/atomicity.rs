//! A batch that has one slice of a record has all of them that the read asked for.

use std::collections::BTreeSet;

use super::evidence::record_of;
use super::{Evidence, Verdict, require};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let history = evidence.history;
    for (read_id, read) in evidence.reads() {
        for batch in &read.batches {
            let records = batch.slices.iter().filter_map(|it| Some((record_of(history, it)?, it)));
            let given: BTreeSet<_> = records.clone().map(|(id, slice)| (id, slice.tag)).collect();
            for (id, slice) in records {
                for &(tag, ..) in &history[id].slices {
                    let may_be_gone = read.start(slice.shard).is_none()
                        && slice.mark.stamp <= evidence.trimmable((tag, slice.shard));
                    require!(
                        !read.spec.tags.contains(&tag) || may_be_gone || given.contains(&(id, tag)),
                        "{read_id:?} got {id:?} in {} but not in {tag}",
                        slice.tag
                    );
                }
            }
        }
    }
    Ok(())
}
