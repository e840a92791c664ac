//! The admissions that a recovery may lose.
//!
//! A reader learns from a shared tag's anchor which other shards write it. Such a guest remembers that it has
//! joined, and never asks again. So an anchor that has lost the admission gets it back with its rewrite, before
//! any reader can pass the guest's records.

use std::collections::{BTreeMap, BTreeSet};

use super::Survey;
use crate::{ShardId, Tag};

/// For each anchor, its shared tags and the shards that have joined them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct KnownGuests(BTreeMap<ShardId, BTreeSet<(Tag, ShardId)>>);

impl KnownGuests {
    /// Those that the surveyed replicas know of.
    pub fn of(surveys: &[Survey]) -> Self {
        let mut known = Self::default();
        for log in surveys.iter().flat_map(|it| &it.logs) {
            for &tag in &log.joined {
                known.0.entry(tag.anchor()).or_default().insert((tag, log.shard));
            }
        }
        known
    }

    /// What `anchor` must have admitted.
    pub fn at(&self, anchor: ShardId) -> Vec<(Tag, ShardId)> {
        self.0.get(&anchor).into_iter().flatten().copied().collect()
    }
}
